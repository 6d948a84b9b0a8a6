//! Replicas whose chips the log does not vouch for.

use deployment::{Role, Service, replace_machine};

use crate::{
    stage::{Stage, eventually, hours, job},
    tap::Link,
};

/// Hashing chooses who drafts a release, so the new node is the first choice for about five of these.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_chip_is_not_logged_leaves_its_releases_to_another() {
    let stage = Stage::start().await;
    let [.., new] = stage.aggregators().await;
    new.kill();
    stage.block(&stage.all(Role::Ledger), Some(new.node().address(Service::Main)));
    replace_machine(stage.cluster.deployment(), &new.node().machine).unwrap();
    stage.recover().await;
    stage.save_some().await;
    stage.go_to(18).await;
    stage.assert_whole(1).await;
    for hour in 2..=16 {
        assert_eq!(stage.counted(stage.hourly, hours(hour, 1)).await, [].into());
    }
    stage.tally("audit").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_restart_without_the_ledger_after_their_first_endorsements_have_ended() {
    const LATER: u32 = 46 * 24;
    let stage = Stage::start().await;
    let job = stage.publish(&job(LATER, 4, 1)).await;
    stage.save_some().await;
    stage.go_to(LATER).await;
    stage.save_some().await;
    stage.assert_whole(1).await;

    let all = stage.all(Role::Aggregator);
    for replica in &all {
        eventually("a renewal", async || std::fs::metadata(replica.data_folder().join("endorsements"))).await;
    }
    stage.settle().await;
    stage.tap.set(Link::Cut);
    for replica in all {
        stage.recover().await;
        replica.stop();
    }
    stage.recover().await;
    stage.save_some().await;

    stage.tap.set(Link::Open);
    stage.go_to(LATER + 3).await;
    assert_eq!(stage.counted(job, hours(LATER, 1)).await, stage.acknowledged(hours(LATER, 1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_endorsed_day_is_saved_and_released_after_days_without_a_sealing_key() {
    const LAST: u32 = 24 * (protocol::MAX_ENDORSED_DAYS - 1);
    let stage = Stage::start().await;
    let job = stage.publish(&job(LAST, 4, 1)).await;
    for ledger in stage.all(Role::Ledger) {
        let path = stage.cluster.deployment().machine(&ledger.node().machine).config(Role::Ledger);
        let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        config.remove("trial_endorsers").unwrap();
        std::fs::write(path, config.to_string()).unwrap();
        ledger.stop();
        stage.recover().await;
    }
    stage.go_to(LAST).await;
    stage.save_some().await;
    stage.set_clock(LAST + 48);
    assert_eq!(stage.counted(job, hours(LAST, 1)).await, stage.acknowledged(hours(LAST, 1)));
}
