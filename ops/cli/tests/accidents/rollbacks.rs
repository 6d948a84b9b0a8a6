//! Every disk of a group goes back to an earlier time, and only the witnesses and the ledger can tell.

use std::{fs, time::Duration};

use anyhow::ensure;
use deployment::{Process, Role, Service};
use futures_util::future::join_all;
use phone::Verdict;
use protocol::Closing;
use tokio::time::{Instant, sleep};

use crate::{
    disks::{back_up, copy, restore},
    stage::{Stage, Upload, cut_power, eventually, hours, slot},
    tap::Link,
};

/// For how long a test looks for something that must not happen. It is twice what a group waits before a close.
pub const WATCH_FOR: Duration = Duration::from_secs(4);

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_restored_group_gives_no_receipt_until_it_has_read_what_was_released_since() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let retried_late = stage.seal().await;
    back_up(&stage, Role::Aggregator, "hour 1").await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;

    // Only the ledger knows that the hour is out.
    stage.tap.set(Link::Cut);
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "hour 1");
    stage.aggregators().await;
    assert_no_receipt(&stage, &retried_late).await;
    stage.until_waiting_for(stage.all(Role::Aggregator), "the ledger").await;

    stage.tap.set(Link::Open);
    stage.save_some().await;
    // The list of that hour's uploads went with the disks, so no verdict can be given.
    assert_no_receipt(&stage, &retried_late).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_rollback_of_over_ten_minutes_is_found_in_the_ledger_though_no_witness_remembers() {
    let stage = Stage::start().await;
    back_up(&stage, Role::Aggregator, "empty").await;
    stage.save_some().await;
    stage.set_time(slot(1).time() + 15 * 60);
    eventually("marks of all ten batches in the ledger", async || {
        // Probes make batches too, but only an upload takes a chain to this hour.
        let marks = Vec::from_iter(stage.segments().await?.iter().map(|it| it.mark().end));
        ensure!(
            marks.iter().filter(|it| it.slot == u64::from(slot(1).0)).map(|it| it.length - 1).sum::<u64>()
                >= 10
        );
        Ok(())
    })
    .await;

    restore_while_keepers_forget(&stage, "empty").await;
    stage.go_to(2).await;
    stage.save_some().await;
    stage.go_to(4).await;
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await, Err("lost".into()));
    stage.assert_whole(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_restored_group_closes_its_slot_only_as_lost_while_the_front_is_cut_off() {
    let stage = Stage::start().await;
    back_up(&stage, Role::Aggregator, "empty").await;
    stage.save_some().await;

    let front = stage.all(Role::Front)[0];
    front.pause();
    cut_power(stage.all(Role::Aggregator));
    stage.set_clock(3);
    restore(&stage, Role::Aggregator, "empty");
    stage.aggregators().await;
    sleep(2 * WATCH_FOR).await;
    let log = eventually("the log", async || stage.log().await).await;
    // The witnesses tell it of the rollback, so it need not wait for the front to say that.
    let mut closings = log.keys().filter_map(|key| log.closing(&key.public, slot(1)));
    assert!(closings.all(|closing| matches!(closing, Closing::Lost)));

    front.resume();
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await, Err("lost".into()));
}

/// The ledger reaches every witness, so time passes. The group reaches only two.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_restored_group_closes_nothing_before_witnesses_that_were_cut_off_have_spoken() {
    let stage = Stage::start().await;
    back_up(&stage, Role::Aggregator, "empty").await;
    save_some_unseen_by_the_ledger(&stage).await;

    let (aggregators, witnesses) = (stage.all(Role::Aggregator), stage.all(Role::Witness));
    stage.block(&aggregators, witnesses[..2].iter().map(|it| it.node().address(Service::Main)));
    stage.set_clock(3);
    restore(&stage, Role::Aggregator, "empty");
    stage.until_waiting_for(aggregators.clone(), "the keepers").await;
    sleep(2 * WATCH_FOR).await;
    let log = eventually("the log", async || stage.log().await).await;
    assert!(log.keys().all(|key| log.closing(&key.public, slot(1)).is_none()));

    stage.block(&aggregators, []);
    assert_lost(&stage, 1).await;
}

/// By hour 27 no grace is left, so a group that had missed the rollback would freeze the slot, although no front has reached it.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_rollback_is_reported_while_the_front_is_out_of_touch() {
    let stage = Stage::start().await;
    back_up(&stage, Role::Aggregator, "empty").await;
    save_some_unseen_by_the_ledger(&stage).await;

    let front = stage.all(Role::Front)[0];
    front.pause();
    restore(&stage, Role::Aggregator, "empty");
    stage.aggregators().await;
    stage.set_clock(27);
    eventually("a close", async || {
        let log = stage.log().await?;
        ensure!(log.keys().any(|key| log.closing(&key.public, slot(1)).is_some()));
        Ok(())
    })
    .await;
    front.resume();
    assert_lost(&stage, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_short_rollback_is_reported_though_every_process_has_restarted() {
    roll_back_in_a_power_cut(Stage::start().await).await;
}

pub async fn roll_back_in_a_power_cut(stage: Stage) {
    back_up(&stage, Role::Aggregator, "earlier").await;
    save_some_unseen_by_the_ledger(&stage).await;
    cut_power(stage.cluster.present().collect::<Vec<_>>());
    restore(&stage, Role::Aggregator, "earlier");
    stage.recover().await;
    stage.deliver(&stage.seal().await).await;
    stage.go_to(2).await;
    stage.save_some().await;
    stage.go_to(4).await;
    assert_lost(&stage, 1).await;
    stage.assert_whole(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_rollback_of_hours_is_reported_though_the_group_could_not_reach_the_ledger() {
    let stage = Stage::start().await;
    back_up(&stage, Role::Aggregator, "empty").await;
    stage.tap.set(Link::Cut);
    for hour in 1..=3 {
        stage.go_to(hour).await;
        stage.save_some().await;
    }
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "empty");
    stage.tap.set(Link::Open);
    stage.recover().await;
    stage.go_to(6).await;
    for hour in 1..=3 {
        assert_lost(&stage, hour).await;
    }
}

/// Only three witnesses hold the vote. One of those loses it, and another is away when the group comes back.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_rollback_is_reported_though_only_one_witness_that_answers_knows_of_it() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    cut_power(witnesses[..1].to_vec());
    snapshot(&stage, "empty");
    save_some_unseen_by_the_ledger(&stage).await;
    forget_registers(&witnesses[1..2]);
    witnesses[2].pause();
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "empty");
    stage.deliver(&stage.seal().await).await;
    stage.go_to(3).await;
    assert_lost(&stage, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_rollback_of_two_disks_loses_nothing_though_the_good_one_is_away_at_first() {
    let stage = Stage::start().await;
    let [a, b, c] = stage.aggregators().await;
    c.kill();
    stage.until_segments_name(2).await;
    stage.save_some().await;
    cut_power([a, b]);
    let old_disks = [a, b].map(|it| (it.data_folder(), it.data_folder().with_extension("old")));
    for (disk, copy) in &old_disks {
        assert!(std::process::Command::new("cp").arg("-a").args([disk, copy]).status().unwrap().success());
    }
    stage.recover().await;
    stage.until_segments_name(3).await;
    stage.tap.set(Link::Cut);
    stage.save_some().await;
    // A batch need not have reached it, but it is refilled before it is ready.
    c.kill();
    stage.recover().await;

    cut_power([a, b, c, stage.all(Role::Front)[0]]);
    stage.tap.set(Link::Open);
    for (disk, copy) in &old_disks {
        fs::remove_dir_all(disk).unwrap();
        fs::rename(copy, disk).unwrap();
    }
    [a, b, stage.all(Role::Front)[0]].iter().for_each(|process| process.start().unwrap());
    stage.deliver(&stage.seal().await).await;
    stage.recover().await;
    stage.go_to(4).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_no_receipt_is_given_while_two_witnesses_are_down_and_no_upload_is_lost() {
    stop_two_witnesses(Stage::start().await, "the keepers").await;
}

pub async fn stop_two_witnesses(stage: Stage, awaited: &str) {
    stage.save_some().await;
    let upload = stage.seal().await;
    cut_power(stage.all(Role::Witness)[..2].to_vec());
    assert_eq!(stage.send(&upload).await, None);
    stage.until_waiting_for(stage.all(Role::Aggregator), awaited).await;

    stage.recover().await;
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_power_cut_is_not_taken_for_a_rollback_though_a_witness_holds_an_old_vote() {
    let stage = Stage::start().await;
    stage.save_some().await;
    stage.all(Role::Witness)[0].kill();
    stage.save_some().await;
    cut_power(stage.all(Role::Aggregator));
    stage.all(Role::Aggregator).iter().for_each(|process| process.start().unwrap());
    stage.save_some().await;
    cut_power(stage.cluster.present().collect::<Vec<_>>());
    stage.recover().await;
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_node_that_cannot_reach_the_keepers_makes_way_for_one_that_can() {
    let stage = Stage::start().await;
    let (aggregators, witnesses) = (stage.all(Role::Aggregator), stage.all(Role::Witness));
    let addresses = || witnesses.iter().map(|it| it.node().address(Service::Main));
    stage.save_some().await;
    cut_power(aggregators.clone());
    stage.block(&aggregators, addresses().take(2));
    stage.cluster.start_all().unwrap();
    stage.until_waiting_for(aggregators, "the keepers").await;

    // It cannot take over the register.
    let [_, second, third] = stage.aggregators().await;
    stage.block(&[second, third], []);
    stage.save_some().await;

    // The next can commit nothing, and would take that for an outage of the whole group.
    let [leader, second, third] = stage.aggregators().await;
    stage.block(&[second, third], []);
    stage.block(&[leader], addresses());
    witnesses.iter().for_each(|witness| witness.restart().unwrap());
    eventually("another writer", async || {
        stage.save_some().await;
        ensure!(stage.aggregators().await[0].node() != leader.node(), "the same machine writes");
        Ok(())
    })
    .await;
    stage.save_some().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_an_address_that_leads_to_another_node_makes_no_store_count_twice_and_loses_no_slot() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let [a, b, c] = stage.aggregators().await;
    let main = |it: &Process| it.node().address(Service::Main);
    stage.divert(&[a], [b, c].map(|meant| (main(meant), main(a))));
    cut_power([b, c]);
    let upload = stage.seal().await;
    assert_no_receipt(&stage, &upload).await;

    stage.block(&[a], []);
    // A connection that is open would go on leading to the wrong place.
    a.kill();
    stage.recover().await;
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    stage.go_to(4).await;
    stage.assert_whole(1).await;
}

/// Two witnesses are down while the uploads are sent. Of the two that hold the vote, one loses it and one is silent.
#[tokio::test(flavor = "multi_thread")]
async fn f13_no_release_is_short_though_all_four_witnesses_fail_in_turn() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    cut_power(witnesses[..2].to_vec());
    snapshot(&stage, "empty");
    stage.tap.set(Link::Cut);
    join_all((0..10).map(async |_| stage.send(&stage.seal().await).await)).await;
    cut_power(stage.all(Role::Aggregator));
    stage.tap.set(Link::Open);
    forget_registers(&witnesses[2..3]);
    witnesses[3].pause();
    restore(&stage, Role::Aggregator, "empty");
    stage.go_to(2).await;
    stage.deliver(&stage.seal().await).await;
    stage.go_to(4).await;
    if !stage.acknowledged(hours(1, 1)).is_empty() {
        assert_lost(&stage, 1).await;
    }
    stage.assert_whole(2).await;
}

/// Three witnesses hold the vote. Two of those lose it, and the third is silent when the group comes back.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_group_that_finds_two_empty_registers_waits_for_the_fourth_witness() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    stage.save_some().await;
    cut_power(witnesses[..1].to_vec());
    snapshot(&stage, "earlier");
    save_some_unseen_by_the_ledger(&stage).await;
    forget_registers(&witnesses[1..3]);
    witnesses[3].pause();
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "earlier");
    let upload = stage.seal().await;
    // A second cold start must not take what the first one wrote for evidence.
    for _ in 0..2 {
        stage.until_waiting_for(stage.all(Role::Aggregator), "the keepers").await;
        assert_no_receipt(&stage, &upload).await;
        cut_power(stage.all(Role::Aggregator));
        stage.all(Role::Aggregator).iter().for_each(|process| process.start().unwrap());
    }
    witnesses[3].resume();
    stage.deliver(&upload).await;
    stage.go_to(3).await;
    assert_lost(&stage, 1).await;
}

/// The same, but something that is no witness answers at the third one's address.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_stranger_that_knows_of_no_register_does_not_pass_for_the_fourth_witness() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    stage.save_some().await;
    cut_power(witnesses[..1].to_vec());
    snapshot(&stage, "earlier");
    save_some_unseen_by_the_ledger(&stage).await;
    forget_registers(&witnesses[1..3]);
    let stranger = transport::listen("127.0.0.1:0").await.unwrap();
    let callers = [stage.all(Role::Aggregator), witnesses[..3].to_vec()].concat();
    stage.divert(
        &callers,
        [(witnesses[3].node().address(Service::Main), stranger.local_addr().unwrap().to_string())],
    );
    let identity = stage.cluster.deployment().identity(witnesses[3].node()).unwrap();
    tokio::spawn(transport::serve_as(stranger, identity, axum::Router::new()));
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "earlier");
    let upload = stage.seal().await;
    stage.until_waiting_for(stage.all(Role::Aggregator), "the keepers").await;
    assert_no_receipt(&stage, &upload).await;

    // A connection that is open would go on leading to the wrong place.
    cut_power(callers.clone());
    stage.block(&callers, None);
    stage.cluster.start_all().unwrap();
    stage.deliver(&upload).await;
    stage.go_to(3).await;
    assert_lost(&stage, 1).await;
}

/// Two witnesses lose their disks while the group runs, and the fourth cannot say whether another copy has taken over.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_running_group_refills_two_empty_registers_only_when_it_has_heard_the_fourth_witness() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    stage.save_some().await;
    let upload = stage.seal().await;
    cut_power(witnesses[3..].to_vec());
    forget_registers(&witnesses[1..3]);
    witnesses[1..3].iter().for_each(|witness| witness.start().unwrap());
    stage.until_waiting_for(stage.all(Role::Aggregator), "it has not caught up").await;
    assert_eq!(stage.send(&upload).await, None);

    stage.recover().await;
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    // One that is emptied while another is down stops nothing.
    cut_power(witnesses[3..].to_vec());
    stage.save_some().await;
    forget_registers(&witnesses[..1]);
    witnesses[0].start().unwrap();
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// The group then sees just what it would after a power cut, which must lose nothing.
#[tokio::test(flavor = "multi_thread")]
async fn a_release_is_unverified_if_every_witness_that_knew_of_it_has_forgotten() {
    let stage = Stage::start().await;
    // First, since any record of a later segment or batch would give the rollback away.
    stage.tap.set(Link::Cut);
    snapshot(&stage, "empty");
    save_some_unseen_by_the_ledger(&stage).await;
    forget_registers(&stage.all(Role::Witness));
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "empty");
    stage.deliver(&stage.seal().await).await;
    stage.go_to(3).await;
    assert!(stage.is_unverified(1).await, "it is short in silence");
}

/// The group then sees just what it would after a power cut with one witness down.
#[tokio::test(flavor = "multi_thread")]
async fn a_release_is_unverified_if_two_witnesses_go_back_and_the_third_is_silent() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    stage.save_some().await;
    cut_power(witnesses[..1].to_vec());
    let registers = |witness: &Process| witness.data_folder().join("registers");
    let backup = |witness: &Process| witness.data_folder().with_file_name("earlier");
    for witness in &witnesses[1..3] {
        witness.kill();
        copy(&registers(witness), &backup(witness));
        witness.start().unwrap();
    }
    stage.save_some().await;
    stage.tap.set(Link::Cut);
    snapshot(&stage, "earlier");
    save_some_unseen_by_the_ledger(&stage).await;
    forget_registers(&witnesses[1..3]);
    witnesses[1..3].iter().for_each(|witness| copy(&backup(witness), &registers(witness)));
    witnesses[3].pause();
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "earlier");
    stage.deliver(&stage.seal().await).await;
    stage.go_to(3).await;
    assert!(stage.is_unverified(1).await, "it is short in silence");
}

/// Two witnesses keep running, and know that no receipt is missing.
#[tokio::test(flavor = "multi_thread")]
async fn a_power_cut_that_spares_two_witnesses_leaves_nothing_unverified() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    witnesses[0].restart().unwrap();
    stage.recover().await;
    cut_power(witnesses[3..].to_vec());
    stage.save_some().await;
    cut_power([stage.all(Role::Aggregator), vec![witnesses[2]]].concat());
    [stage.all(Role::Aggregator), vec![witnesses[2]]].concat().iter().for_each(|it| it.start().unwrap());
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    assert!(!stage.is_unverified(1).await);
}

/// No disk is left that ever held those uploads, and nothing tells this from a power cut.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "hour 1 was released with")]
async fn known_issue_k22c_a_restore_of_a_group_with_all_its_keepers_is_reported_as_a_loss() {
    assert_lost(&crate::keepers::restored_together().await, 1).await;
}

/// Two registers are left to judge, and every quorum includes one of them.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_power_cut_loses_nothing_with_one_witness_emptied_and_another_silent() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    cut_power(witnesses[..1].to_vec());
    stage.save_some().await;
    witnesses[0].start().unwrap();
    witnesses[0].pause();
    cut_power(stage.all(Role::Aggregator));
    forget_registers(&witnesses[1..2]);
    stage.cluster.start_all().unwrap();
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// Backs up the aggregators without a restart, which would by itself leave a trace at three witnesses.
pub fn snapshot(stage: &Stage, name: &str) {
    let aggregators = stage.all(Role::Aggregator);
    aggregators.iter().for_each(|process| process.pause());
    for disk in aggregators.iter().map(|process| process.data_folder()) {
        let copied =
            std::process::Command::new("cp").arg("-R").arg(&disk).arg(disk.with_file_name(name)).status();
        assert!(copied.unwrap().success());
    }
    aggregators.iter().for_each(|process| process.resume());
}

/// Leaves the aggregators killed. The ledger gets no mark meanwhile, so only witnesses can know of these uploads.
pub async fn save_some_unseen_by_the_ledger(stage: &Stage) {
    stage.tap.set(Link::Cut);
    stage.save_some().await;
    cut_power(stage.all(Role::Aggregator));
    stage.tap.set(Link::Open);
}

/// Kills the witnesses, and deletes their keepers' registers.
pub fn forget_registers(witnesses: &[&Process]) {
    cut_power(witnesses.to_vec());
    witnesses.iter().for_each(|it| fs::remove_file(it.data_folder().join("registers")).unwrap());
}

pub async fn assert_lost(stage: &Stage, hour: u32) {
    if stage.release(stage.hourly, hours(hour, 1)).await != Err("lost".into()) {
        let (counted, saved) =
            (stage.counted(stage.hourly, hours(hour, 1)).await, stage.acknowledged(hours(hour, 1)));
        panic!("hour {hour} was released with {} of {} acknowledged uploads", counted.len(), saved.len());
    }
}

pub async fn assert_no_receipt(stage: &Stage, upload: &Upload) {
    let began = Instant::now();
    while began.elapsed() < WATCH_FOR {
        assert_eq!(stage.send(upload).await, None, "a receipt was given");
        sleep(Duration::from_millis(100)).await;
    }
}

/// Restores the nodes while every keeper forgets its votes, and waits until the segments that were open are sealed. One that is
/// lost may have held any hour up to its seal, so the clock must not leap before then.
pub async fn restore_while_keepers_forget(stage: &Stage, backup: &str) {
    cut_power(stage.all(Role::Aggregator));
    let opened = eventually("the log", async || stage.segments().await).await.iter().count();
    forget_registers(&stage.all(Role::Witness));
    restore(stage, Role::Aggregator, backup);
    eventually("the seals", async || {
        ensure!(stage.segments().await?.iter().take(opened).all(|it| it.seal().is_some()), "one is missing");
        Ok(())
    })
    .await;
    stage.recover().await;
}
