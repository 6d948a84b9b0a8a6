//! What a phone learns of an upload whose key is gone.

use std::time::Duration;

use deployment::{Role, Service};
use futures_util::future::join_all;
use phone::{Fate, Verdict};
use protocol::{Hash, View, decode};
use tokio::{sync::watch, time::sleep};
use transport::{Bytes, Client, Method};

use crate::{
    stage::{PATIENCE, Stage, eventually},
    tap::losing,
    waits::reach,
};

#[tokio::test(flavor = "multi_thread")]
async fn s11_any_two_nodes_prove_a_verdict_through_the_relay_for_a_week_after_the_key_is_erased() {
    let stage = Stage::on_nodes().await;
    let (saved, lost) = (stage.save_some().await.remove(0), stage.seal().await);
    stage.go_to(2).await;
    let alone = stage.seal().await;
    stage.go_to(4).await;
    stage.assert_whole(1).await;
    stage.aggregators().await[0].kill();
    for hours in [&[20, 40, 50][..], &[70, 90, 110, 130, 150, 170]] {
        reach(&stage, hours.iter().copied()).await;
        let hour = hours[hours.len() - 1];
        eventually("the key's erasure", async || {
            stage.send(&saved).await.map_or(Ok(()), |_| Err("a receipt"))
        })
        .await;
        for (upload, verdict) in
            [(&saved, Verdict::Saved), (&lost, Verdict::Refused), (&alone, Verdict::Refused)]
        {
            assert_eq!(stage.fate_at(hour, upload).await, Fate::Answered(verdict));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_front_that_has_the_log_before_the_configuration_has_no_phone_give_up_on_its_verdict() {
    let stage = Stage::on_nodes().await;
    let (_, lost) = (stage.save_some().await, stage.seal().await);
    stage.go_to(4).await;
    stage.assert_whole(1).await;
    reach(&stage, [20, 40, 50]).await;
    eventually("the key's erasure", async || stage.send(&lost).await.map_or(Ok(()), |_| Err("a receipt")))
        .await;

    let (fronts, loses) = (stage.all(Role::Front), watch::Sender::new(true));
    let link = |to: String| {
        (to.clone(), losing("/v1/config", to.clone(), stage.identity_at(&to), loses.subscribe()))
    };
    stage.divert(&fronts, stage.all(Role::Ledger).iter().map(|it| link(it.node().address(Service::Main))));
    fronts.iter().for_each(|front| front.restart().unwrap());
    let let_through = async {
        sleep(Duration::from_secs(8)).await;
        loses.send_replace(false);
    };
    assert_eq!(tokio::join!(stage.fate_at(50, &lost), let_through).0, Fate::Answered(Verdict::Refused));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_front_refuses_nobody_in_a_crowd_that_asks_about_an_empty_hour() {
    let stage = Stage::on_nodes().await;
    let lost = stage.seal().await.header;
    stage.go_to(4).await;
    let https = Client::tls(stage.cluster.deployment().tls().unwrap());
    let front = stage.all(Role::Front)[0].node().address(Service::Main);
    let get = async |path: &str| {
        anyhow::Ok(https.call(Method::GET, &front, path, Bytes::new(), PATIENCE).await?.ok()?.body)
    };
    let (path, proof) = eventually("a proof", async || {
        let view: View = decode(&get("/v1/view/0").await?)?;
        let size = view.checkpoint.lines().nth(1).unwrap();
        let path = format!("/v1/verdict/{}/{}/{:032x}/{size}/0", Hash::from(lost.key), lost.slot.0, 0);
        get(&path).await.map(|proof| (path.clone(), proof))
    })
    .await;
    assert_ne!(proof, [0][..], "there will never be a proof");
    for answer in join_all((0..400).map(|_| get(&path))).await {
        assert_eq!(answer.unwrap(), proof);
    }
}
