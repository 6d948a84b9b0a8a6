//! Drains and upgrades beside groups that are dead, have not started, or were called off.

use deployment::{Options, Role, Survey};
use protocol::{GroupId, Hash};

use crate::{
    keys::{another_build, installed},
    removing::two_groups,
    stage::{Stage, cut_power, eventually, job, slot},
    triple::{give, live_through, wipe},
};

async fn survey(stage: &Stage) -> Survey {
    Survey::of(stage.cluster.deployment()).await.unwrap()
}

async fn until_both_are_offered(stage: &Stage) {
    eventually("tomorrow's keys", async || {
        let keys = stage.log().await.ok().and_then(|log| Some(log.current_offer(slot(24))?.keys().len()));
        (keys == Some(2)).then_some(()).ok_or("they are not on offer")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_group_takes_no_hour_that_began_after_its_drain() {
    let stage = Stage::shaped(Options::default(), false, two_groups).await;
    let tomorrow = stage.publish(&job(24, 4, 4)).await;
    until_both_are_offered(&stage).await;
    stage.all(Role::Aggregator)[..3].iter().copied().for_each(wipe);
    give(&stage, "group drain 0").await;
    stage.go_to(3).await;
    stage.save_some().await;
    live_through(&stage, [14]).await;
    stage.go_to(24).await;
    stage.save_some().await;
    live_through(&stage, [30]).await;
    stage.recover().await;
    stage.assert_whole(3).await;
    let slots = job(24, 4, 4).slots;
    assert_eq!(stage.counted(tomorrow, slots).await, stage.acknowledged(slots));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_that_loses_its_disks_after_its_drain_takes_no_later_hour() {
    let stage = Stage::shaped(Options::default(), false, two_groups).await;
    until_both_are_offered(&stage).await;
    give(&stage, "group drain 0").await;
    stage.all(Role::Aggregator)[..3].iter().copied().for_each(wipe);
    for hour in [2, 3] {
        stage.go_to(hour).await;
        stage.save_some().await;
    }
    live_through(&stage, [5]).await;
    stage.recover().await;
    stage.assert_whole(2).await;
    stage.assert_whole(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_for_a_later_hour_is_put_off_and_a_drain_loses_no_hour_by_it() {
    let stage = Stage::shaped(Options::default(), false, two_groups).await;
    until_both_are_offered(&stage).await;
    stage.look_again(1).await;
    stage.save_some().await;
    assert!(!stage.takes_an_upload_for(3).await);
    give(&stage, "group drain 0").await;
    stage.go_to(3).await;
    stage.save_some().await;
    stage.go_to(5).await;
    stage.assert_whole(1).await;
    stage.assert_whole(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_group_that_runs_is_not_drained() {
    let stage = Stage::shaped(Options::default(), false, two_groups).await;
    until_both_are_offered(&stage).await;
    cut_power(stage.all(Role::Aggregator)[3..].to_vec());
    assert!(stage.tally("group drain 0").unwrap_err().contains("nowhere to upload"));
    stage.recover().await;
    give(&stage, "group drain 0").await;
}

/// No command does this, but a configuration that is applied by hand can.
pub async fn drain_the_only_group(stage: &Stage) {
    stage.cluster.deployment().configure(|config| Ok(config.drained.insert(GroupId(0)))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drained_triple_serves_until_another_has_started() {
    let stage = Stage::start().await;
    let upload = stage.seal().await;
    drain_the_only_group(&stage).await;
    let added = survey(&stage).await.add_group(&[], Default::default()).await.unwrap();
    // Only the drained triple can have drawn it.
    eventually("the new shard's key", async || {
        survey(&stage).await.is_ready(added.id).then_some(()).ok_or("none")
    })
    .await;
    assert_eq!(stage.deliver(&upload).await, phone::Verdict::Saved);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_are_added_do_not_run_the_build_of_an_upgrade_that_was_called_off() {
    let stage = Stage::start().await;
    let deployment = stage.cluster.deployment();
    // This is what such an upgrade leaves.
    let bad = Hash::of(&another_build());
    deployment.configure(|config| Ok(config.document.next_build.replace(bad))).await.unwrap();
    drain_the_only_group(&stage).await;
    let added = survey(&stage).await.add_group(&[], Default::default()).await.unwrap();
    assert_eq!(added.build, Some(Hash::of(&installed())));
    assert_eq!(deployment.configuration().await.unwrap().document.next_build, None);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "value: \"lost\"")]
async fn known_issue_jo8_one_groups_host_cannot_log_another_groups_saved_hour_as_lost() {
    let stage = Stage::shaped(Options::default(), false, two_groups).await;
    let key = stage.save_some().await[0].header.key;
    let group = eventually("the log", async || stage.log().await).await.key(&key).unwrap().0.group;
    let host = stage.all(Role::Aggregator).into_iter().find(|it| it.node().group != Some(group)).unwrap();
    let config = crate::triple::settings(&crate::triple::folder(&stage, host));
    let ledger = ledger_client::Ledger::new(config.ledger, &config.token);
    let close = protocol::Close { key, slots: crate::stage::hours(1, 1), closing: protocol::Closing::Lost };
    eventually("an answer", async || match ledger.append(&[protocol::Entry::Close(close)]).await {
        Err(ledger_client::LedgerError::Refused(why)) if why.status.is_client_error() => Ok(()),
        answer => answer,
    })
    .await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}
