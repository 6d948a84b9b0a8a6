//! New keys that cannot be passed on, or committed.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::Result;
use axum::http::Request;
use deployment::{Process, Role, Service};
use protocol::{
    Key, KeyTerms, decode, encode,
    service::{GROUP_HEADER, KEYS_PATH, KeyRequest},
};
use transport::{Client, Party};

use crate::stage::{PATIENCE, Stage, hours, job};

/// A stall also ends by itself, so only its length shows it.
const STALL: Duration = Duration::from_secs(15);

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_peers_cannot_fetch_its_keys_stops_nothing_at_midnight() {
    let stage = Stage::start().await;
    let job = stage.publish(&job(48, 4, 1)).await;
    let [leader, second, third] = stage.aggregators().await;
    stage.block(&[second, third], Some(leader.node().address(Service::Partials)));
    for hour in [24, 48] {
        let began = Instant::now();
        stage.go_to(hour).await;
        stage.save_some().await;
        assert!(began.elapsed() < STALL, "the first receipts of hour {hour} took {:?}", began.elapsed());
    }
    stage.go_to(51).await;
    assert_eq!(stage.counted(job, hours(48, 1)).await, stage.acknowledged(hours(48, 1)));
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
    let request = KeyRequest { slots: hours(72, 24), readers: Default::default() };
    let keyring_bytes = || std::fs::metadata(keyring_of(all[0])).unwrap().len();
    let before = keyring_bytes();
    for _ in 0..50 {
        _ = ask_for_a_key(&stage, all[0], &request).await;
    }
    // A key takes 1,290 bytes. The first request may be made before the block takes effect.
    assert!(
        (before + 1..before + 2 * 1290).contains(&keyring_bytes()),
        "it went from {before} to {} bytes",
        keyring_bytes()
    );
}

/// Asks as the ledger does.
pub async fn ask_for_a_key(stage: &Stage, node: &Process, request: &KeyRequest) -> Result<KeyTerms> {
    let client = Client::holding(stage.cluster.deployment().operator_token()?.shown_to(Party::Aggregator));
    let request = Request::post(KEYS_PATH).header(GROUP_HEADER, "0").body(encode(request).into())?;
    Ok(decode::<Key>(&client.send(&node.node().address(Service::Main), request, PATIENCE).await?.ok()?.body)?
        .terms)
}

/// The file with the keys of its one build.
pub fn keyring_of(node: &Process) -> PathBuf {
    let mut entries = std::fs::read_dir(node.data_folder()).unwrap().flatten();
    entries.find(|it| it.file_name().to_string_lossy().starts_with("keyring-")).unwrap().path().join("sealed")
}
