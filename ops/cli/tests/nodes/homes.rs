//! Groups with several shards, and which triple does what.

use anyhow::ensure;
use deployment::{Options, Role};
use protocol::GroupId;

use crate::{
    removing::{LISTS_END, two_groups},
    stage::{Stage, eventually, slot},
    stalls::save_nonsense,
    triple::{give, live_through, until_status_passes},
};

async fn until_offered(stage: &Stage, hour: u32, shards: &[u32]) {
    eventually("those shards' offer", async || {
        let log = stage.log().await?;
        let offered = log.current_offer(slot(hour)).into_iter().flat_map(|offer| offer.keys());
        let offered = Vec::from_iter(offered.map(|key| key.group.0));
        ensure!(offered == shards, "{offered:?} are offered");
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_groups_shards_are_all_counted_and_leave_with_it() {
    let stage = Stage::shaped(Options::default(), false, two_groups).await;
    stage.save_some().await;
    assert!(give(&stage, "group split 3").await.contains("has 3 shard"));
    assert!(stage.tally("group split 2").unwrap_err().contains("cannot be joined"));
    until_offered(&stage, 1, &[0, 1, 10_000, 10_001, 20_000, 20_001]).await;
    stage.go_to(2).await;
    let mut used = std::collections::BTreeSet::new();
    while used.len() < 6 {
        used.extend(stage.save_some().await.iter().map(|upload| upload.header.key));
    }
    stage.go_to(4).await;
    stage.assert_whole(1).await;
    stage.assert_whole(2).await;
    until_status_passes(&stage).await;

    give(&stage, "group drain 1").await;
    until_offered(&stage, 4, &[0, 10_000, 20_000]).await;
    live_through(&stage, (20..LISTS_END).step_by(20).chain([LISTS_END])).await;
    give(&stage, "group remove 1").await;
    let document = stage.cluster.deployment().configuration().await.unwrap().document;
    assert_eq!(Vec::from_iter(document.groups.into_keys()), [0, 10_000, 20_000].map(GroupId));
    assert_eq!(document.removed, [1, 10_001, 20_001].map(GroupId).into());
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_shards_home_must_have_failed_before_its_slot_is_given_up() {
    let stage = Stage::shaped(Options::default(), false, two_groups).await;
    let header = stage.save_some().await[0].header;
    let log = eventually("the log", async || stage.log().await).await;
    let shard = log.key(&header.key).unwrap().0.group;
    save_nonsense(&stage, header).await;
    stage.all(Role::Aggregator).iter().rfind(|it| it.node().group != Some(shard)).unwrap().kill();
    stage.go_to(3).await;
    give(&stage, &format!("group give-up {shard} {}", slot(1).0)).await;
    stage.save_some().await;
    stage.go_to(5).await;
    stage.assert_whole(3).await;
}
