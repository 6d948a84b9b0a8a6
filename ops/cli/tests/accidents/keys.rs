//! New keys that cannot be passed on, or committed.

use deployment::{Role, Service};
use protocol::{
    encode,
    service::{KEYS_PATH, KeyRequest},
};
use transport::{Client, Method, Party};

use crate::stage::{PATIENCE, Stage, hours, job};

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_peers_cannot_fetch_its_keys_stops_nothing_at_midnight() {
    let stage = Stage::start().await;
    let job = stage.publish(&job(48, 4, 1)).await;
    let [leader, second, third] = stage.aggregators().await;
    stage.block(&[second, third], Some(leader.node().address(Service::Partials)));
    for hour in [24, 48] {
        stage.go_to(hour).await;
        stage.save_some().await;
    }
    stage.go_to(51).await;
    assert_eq!(stage.counted(job, hours(48, 1)).await, stage.acknowledged(hours(48, 1)));
    // A group that stalls also recovers, but only once its leader has given way.
    let log = std::fs::read_to_string(leader.log_path()).unwrap();
    assert!(!log.contains("it can commit nothing"), "the group stalled:\n{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_no_peer_can_be_given_holds_up_no_other_entry() {
    let stage = Stage::start().await;
    let job = stage.publish(&job(24, 4, 1)).await;
    stage.go_to(23).await;
    let all = stage.all(Role::Aggregator);
    stage.block(&all, all.iter().map(|it| it.node().address(Service::Partials)));
    stage.go_to(24).await;
    stage.save_some().await;
    stage.go_to(27).await;
    assert_eq!(stage.counted(job, hours(24, 1)).await, stage.acknowledged(hours(24, 1)));

    stage.block(&all, None);
    stage.go_to(48).await;
    stage.save_some().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn asking_again_for_a_key_that_cannot_be_committed_draws_no_other() {
    let stage = Stage::start().await;
    let all = stage.aggregators().await;
    stage.block(&all, all.iter().map(|it| it.node().address(Service::Partials)));
    let token = stage.cluster.deployment().operator_token().unwrap().shown_to(Party::Aggregator);
    let (client, address) = (Client::holding(token), all[0].node().address(Service::Main));
    let request = encode(&KeyRequest { slots: hours(72, 24), readers: Default::default() });
    let keyring_bytes = || std::fs::metadata(all[0].data_folder().join("keyring")).unwrap().len();
    let before = keyring_bytes();
    for _ in 0..50 {
        client.call(Method::POST, &address, KEYS_PATH, request.clone().into(), PATIENCE).await.unwrap();
    }
    // A key takes 1,290 bytes. The first request may be made before the block takes effect.
    assert!(keyring_bytes() < before + 2 * 1290, "it went from {before} to {} bytes", keyring_bytes());
}
