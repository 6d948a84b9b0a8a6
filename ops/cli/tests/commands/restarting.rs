//! When a restarted server says that the next may be stopped.

use std::{fs, time::Duration};

use deployment::{Binaries, Cluster, Operator, Role, Service};
use transport::StatusCode;

use crate::{
    monitoring::until_answers,
    running::{open, persist},
    site::{PATIENCE, Site, TALLY},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_keeper_is_not_ready_until_every_nodes_segment_names_it() {
    let site = Site::initialised();
    let cluster = Cluster::start(site.deployment(), Binaries::beside(TALLY)).unwrap();
    open(&cluster).await;
    let (node, keeper) = (cluster.process("aggregator-0-1").unwrap(), cluster.process("witness-1").unwrap());
    let operator = Operator::new(&site.deployment()).unwrap();
    let until_it_names = async |count: usize| {
        persist(async || {
            let settling = operator.settling(node.node()).await?;
            anyhow::ensure!([settling.keepers.len(), settling.unnamed_keepers.len()] == [count, 4 - count]);
            Ok(())
        })
        .await
    };

    // Without the ledger, it can open no other segment.
    let (moves, mute) = (
        site.path("tally-local/machines/aggregator-0-1").join(transport::MOVES_FILE),
        transport::listen("127.0.0.1:0").await.unwrap(),
    );
    let divert = |from: String| format!("{from} {}\n", mute.local_addr().unwrap());
    let ledgers = cluster.with_role(Role::Ledger).map(|it| it.node().address(Service::Main));
    fs::write(&moves, String::from_iter(ledgers.map(divert))).unwrap();
    cluster.with_role(Role::Ledger).for_each(|it| it.restart().unwrap());
    until_it_names(4).await;
    keeper.restart().unwrap();
    until_it_names(3).await;
    site.wait_for("status", "segment does not name the keeper");

    // All else that a witness's readiness needs comes first.
    crate::running::grow(&site, 1..2).await;
    persist(async || {
        let (_, status) =
            crate::monitoring::get(&transport::Client::plain(), keeper.node(), "/status").await?;
        anyhow::ensure!(
            status.contains(r#""caught_up":true"#) && status.contains(r#""problems":[]"#),
            "{status}"
        );
        Ok(())
    })
    .await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    until_answers(keeper.node(), "/readyz", StatusCode::SERVICE_UNAVAILABLE).await;

    fs::write(&moves, "").unwrap();
    drop(mute);
    cluster.wait_until_ready(PATIENCE).await.unwrap();
    assert_eq!(persist(async || operator.settling(node.node()).await).await.unnamed_keepers, [].into());
    until_answers(keeper.node(), "/readyz", StatusCode::OK).await;
}
