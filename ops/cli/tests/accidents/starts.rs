//! Accidents before a cluster has come to rest, which the other tests wait for.

use anyhow::{Context, ensure};
use deployment::{Options, Role};

use crate::stage::{Stage, cut_power, eventually};

fn kill_all(stage: &Stage) {
    cut_power(Vec::from_iter(stage.cluster.present()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_start_that_is_interrupted_at_each_step_needs_no_operator() {
    let mut stage = Stage::unstarted(&Options::default(), false, |topology| topology);
    stage.cluster.start_all().unwrap();
    let ledger = stage.all(Role::Ledger)[0];
    eventually("a first answer", async || stage.cluster.status(ledger).await).await;
    kill_all(&stage);

    stage.cluster.start_all().unwrap();
    eventually("a first entry", async || {
        ensure!(stage.log().await?.position().size() > 0, "the log is empty");
        Ok(())
    })
    .await;
    kill_all(&stage);

    stage.cluster.start_all().unwrap();
    let opened = async || stage.segments().await?.unsealed().next().map(drop).context("there is none");
    eventually("a first segment", opened).await;
    kill_all(&stage);

    stage.open().await;
    stage.save_some().await;
    kill_all(&stage);

    stage.recover().await;
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_that_die_as_an_hour_begins_lose_nothing() {
    let mut stage = Stage::unstarted(&Options::default(), false, |topology| topology);
    stage.open().await;
    let (nodes, ledger) = (stage.all(Role::Aggregator), stage.all(Role::Ledger));
    for (hour, victims) in (1..).step_by(2).zip([&ledger[..], &nodes[..1], &nodes[1..], &nodes[..]]) {
        stage.save_some().await;
        cut_power(victims.iter().copied());
        stage.recover().await;
        stage.save_some().await;
        stage.go_to(hour + 2).await;
    }
    for hour in [1, 3, 5, 7] {
        stage.assert_whole(hour).await;
    }
}
