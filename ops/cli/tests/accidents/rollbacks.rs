//! Every disk of a group goes back to an earlier time, and only the witnesses and the ledger can tell.

use std::{
    fs,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Context, ensure};
use deployment::{Process, Role, Service, Survey};
use futures_util::future::join_all;
use phone::Verdict;
use protocol::{Closing, Entry, GroupId, Weight, decode};
use tokio::time::{Instant, sleep};
use transport::{Bytes, Method, Problem};

use crate::{
    disks::{back_up, copy, restore},
    stage::{PATIENCE, Stage, cut_power, eventually, hours, slot},
    tap::Link,
};

/// For how long a test looks for something that must not happen. It is twice what a group waits before a close.
const WATCH_FOR: Duration = Duration::from_secs(4);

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
    let began = Instant::now();
    while began.elapsed() < WATCH_FOR {
        assert_eq!(stage.send(&retried_late).await, None);
        sleep(Duration::from_millis(100)).await;
    }
    stage.until_waiting_for(stage.all(Role::Aggregator), "the ledger").await;

    stage.tap.set(Link::Open);
    assert_eq!(stage.deliver(&retried_late).await, Verdict::Closed);
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_rollback_of_over_ten_minutes_is_found_in_the_ledger_though_no_witness_remembers() {
    let stage = Stage::start().await;
    back_up(&stage, Role::Aggregator, "empty").await;
    stage.save_some().await;
    let size = eventually("the log", async || stage.log().await).await.entries().len();
    stage.set_time(slot(1).time() + 15 * 60);
    eventually("a watermark in the ledger", async || {
        let log = stage.log().await?;
        ensure!(log.entries()[size..].iter().any(|entry| matches!(decode(entry), Ok(Entry::Watermark(_)))));
        Ok(())
    })
    .await;

    cut_power(stage.all(Role::Aggregator));
    forget_watermarks(&stage.all(Role::Witness));
    restore(&stage, Role::Aggregator, "empty");
    stage.recover().await;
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
    stage.until_waiting_for(aggregators.clone(), "the witnesses").await;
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
    let stage = Stage::start().await;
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

/// Only three witnesses hold the watermark. One of those loses it, and another is away when the group comes back.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_rollback_is_reported_though_only_one_witness_that_answers_knows_of_it() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    until_each_has_a_register(&witnesses).await;
    cut_power(witnesses[..1].to_vec());
    snapshot(&stage, "empty");
    save_some_unseen_by_the_ledger(&stage).await;
    forget_watermarks(&witnesses[1..2]);
    witnesses[2].pause();
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "empty");
    stage.deliver(&stage.seal().await).await;
    stage.go_to(3).await;
    assert_lost(&stage, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn k5_a_rollback_of_two_disks_loses_nothing_though_the_good_one_is_away_at_first() {
    let stage = Stage::start().await;
    roll_back_two_disks_while_the_third_is_away(&stage).await;
    stage.recover().await;
    stage.save_some().await;
    stage.go_to(4).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn k5_a_rollback_of_two_disks_is_reported_if_the_third_is_declared_lost() {
    let stage = Stage::start().await;
    let away = roll_back_two_disks_while_the_third_is_away(&stage).await;
    let line = format!("machine lost {}", away.node().machine);
    eventually(&line, async || stage.tally(&line)).await;
    stage.deliver(&stage.seal().await).await;
    stage.go_to(4).await;
    assert_lost(&stage, 1).await;
}

/// Returns the third, once the others are waiting for it.
async fn roll_back_two_disks_while_the_third_is_away(stage: &Stage) -> &Process {
    let [a, b, c] = stage.aggregators().await;
    c.kill();
    stage.until_two_vote([a, b]).await;
    stage.save_some().await;
    cut_power([a, b]);
    let old_disks = [a, b].map(|it| (it.data_folder(), it.data_folder().with_extension("old")));
    for (disk, copy) in &old_disks {
        assert!(std::process::Command::new("cp").arg("-a").args([disk, copy]).status().unwrap().success());
    }
    stage.recover().await;
    save_some_unseen_by_the_ledger(stage).await;

    cut_power([a, b, c, stage.all(Role::Front)[0]]);
    for (disk, copy) in &old_disks {
        fs::remove_dir_all(disk).unwrap();
        fs::rename(copy, disk).unwrap();
    }
    [a, b, stage.all(Role::Front)[0]].iter().for_each(|process| process.start().unwrap());
    stage.until_waiting_for(vec![a, b], "the witnesses know of what these disks lack").await;
    c
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_no_receipt_is_given_while_two_witnesses_are_down_and_no_upload_is_lost() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let upload = stage.seal().await;
    cut_power(stage.all(Role::Witness)[..2].to_vec());
    assert_eq!(stage.send(&upload).await, None);
    stage.until_waiting_for(stage.all(Role::Aggregator), "the witnesses").await;

    stage.recover().await;
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// Two witnesses answer every question, so the upload's watermark is cleared. But no write of a further one reaches them.
#[tokio::test(flavor = "multi_thread")]
async fn f13_no_receipt_is_given_for_a_watermark_that_is_cleared_and_not_stored() {
    let stage = Stage::start().await;
    let (aggregators, witnesses) = (stage.all(Role::Aggregator), stage.all(Role::Witness));
    let (is_shut, has_dropped) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(false)));
    let furthest = Arc::new(AtomicU64::new(0));
    let mut moves = String::new();
    for witness in &witnesses[..2] {
        let address = witness.node().address(Service::Main);
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        moves += &format!("{address} {}\n", listener.local_addr().unwrap());
        let (is_shut, has_dropped, furthest) = (is_shut.clone(), has_dropped.clone(), furthest.clone());
        let identity = stage.cluster.deployment().identity(witness.node()).unwrap();
        let client = identity.client();
        let relay = async move |body: Bytes| {
            // The register's name, the writer's certificate, the signed write and a nonce.
            type Write = (witness_client::Watermark, Option<witness_client::Watermark>, Vec<u8>);
            let (.., (written, ..), _): ([u8; 32], u32, Vec<u8>, Write, [u8; 32]) = decode(&body).unwrap();
            if !is_shut.load(SeqCst) {
                furthest.fetch_max(written.batches, SeqCst);
            } else if written.batches > furthest.load(SeqCst) {
                has_dropped.store(true, SeqCst);
                return Err(Problem::unavailable("no_witness", "the write is dropped"));
            }
            let answer = client.call(Method::POST, &address, "/watermark", body, PATIENCE).await;
            let answer = answer.map_err(|error| Problem::unavailable("no_witness", error))?;
            Ok((answer.status, answer.body))
        };
        tokio::spawn(transport::serve_as(listener, identity, axum::Router::new().fallback(relay)));
    }
    cut_power(aggregators.clone());
    for process in &aggregators {
        let folder = stage.cluster.deployment().machine(&process.node().machine);
        fs::write(folder.path().join(transport::MOVES_FILE), &moves).unwrap();
    }
    stage.recover().await;
    stage.save_some().await;

    let upload = stage.seal().await;
    is_shut.store(true, SeqCst);
    eventually("a cleared watermark to be written", async || {
        assert_eq!(stage.send(&upload).await, None);
        ensure!(has_dropped.load(SeqCst), "none has been");
        Ok(())
    })
    .await;

    is_shut.store(false, SeqCst);
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_power_cut_is_not_taken_for_a_rollback_though_a_witness_holds_an_old_watermark() {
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
async fn f13_a_leader_that_cannot_reach_the_witnesses_makes_way_for_one_that_can() {
    let stage = Stage::start().await;
    let (aggregators, witnesses) = (stage.all(Role::Aggregator), stage.all(Role::Witness));
    let addresses = || witnesses.iter().map(|it| it.node().address(Service::Main));
    stage.save_some().await;
    cut_power(aggregators.clone());
    stage.block(&aggregators, addresses().take(2));
    stage.cluster.start_all().unwrap();
    stage.until_waiting_for(aggregators, "the witnesses").await;

    // It cannot take over the register.
    let [_, second, third] = stage.aggregators().await;
    stage.block(&[second, third], []);
    stage.save_some().await;

    // The next can keep no watermark, and would take that for an outage of the whole group.
    let [leader, second, third] = stage.aggregators().await;
    stage.block(&[second, third], []);
    stage.block(&[leader], addresses());
    witnesses.iter().for_each(|witness| witness.restart().unwrap());
    eventually("another leader", async || {
        ensure!(stage.aggregators().await[0].node() != leader.node(), "the same machine leads");
        Ok(())
    })
    .await;
    stage.save_some().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_an_address_that_leads_to_another_group_after_a_power_cut_loses_no_slot() {
    let stage = Stage::start().await;
    let mut survey = Survey::of(stage.cluster.deployment()).await.unwrap();
    survey.add_group(&[], Weight::default()).await.unwrap();
    stage.cluster.follow_topology().unwrap().into_iter().for_each(|process| process.start().unwrap());
    eventually("an offer of both groups", async || {
        let log = stage.log().await?;
        ensure!(log.current_offer(slot(1)).context("there is none")?.keys().len() == 2, "it has one key");
        Ok(())
    })
    .await;
    stage.recover().await;
    stage.look_again(1).await;
    stage.save_some().await;
    cut_power(stage.all(Role::Aggregator));
    stage.recover().await;
    stage.save_some().await;

    let [meant, reached] = [0, 1].map(|group| {
        stage.all(Role::Aggregator).into_iter().find(|it| it.node().group == Some(GroupId(group))).unwrap()
    });
    let (front, main) = (stage.all(Role::Front)[0], |it: &Process| it.node().address(Service::Main));
    let moves = stage.cluster.deployment().machine(&front.node().machine).path().join(transport::MOVES_FILE);
    fs::write(&moves, format!("{} {}\n", main(meant), main(reached))).unwrap();
    meant.kill();
    eventually("the front to reach the wrong group", async || {
        ensure!(fs::read_to_string(front.log_path())?.contains("a replica of group 1, not of group 0"));
        Ok(())
    })
    .await;
    fs::write(&moves, "").unwrap();
    reached.kill();
    stage.recover().await;
    stage.go_to(4).await;
    stage.assert_whole(1).await;
}

/// Two witnesses are down while the uploads are sent. Of the two that hold the watermark, one loses it and one is silent.
#[tokio::test(flavor = "multi_thread")]
async fn f13_no_release_is_short_though_all_four_witnesses_fail_in_turn() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    until_each_has_a_register(&witnesses).await;
    cut_power(witnesses[..2].to_vec());
    snapshot(&stage, "empty");
    stage.tap.set(Link::Cut);
    join_all((0..10).map(async |_| stage.send(&stage.seal().await).await)).await;
    cut_power(stage.all(Role::Aggregator));
    stage.tap.set(Link::Open);
    forget_watermarks(&witnesses[2..3]);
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

/// Three witnesses hold the watermark. Two of those lose it, and the third is silent when the group comes back.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_group_that_finds_two_empty_registers_waits_for_the_fourth_witness() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    stage.save_some().await;
    cut_power(witnesses[..1].to_vec());
    snapshot(&stage, "earlier");
    save_some_unseen_by_the_ledger(&stage).await;
    forget_watermarks(&witnesses[1..3]);
    witnesses[3].pause();
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "earlier");
    let upload = stage.seal().await;
    // A second cold start must not take what the first one wrote for evidence.
    for _ in 0..2 {
        stage.until_waiting_for(stage.all(Role::Aggregator), "the witnesses").await;
        let began = Instant::now();
        while began.elapsed() < WATCH_FOR {
            assert_eq!(stage.send(&upload).await, None);
            sleep(Duration::from_millis(100)).await;
        }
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
    forget_watermarks(&witnesses[1..3]);
    let stranger = transport::listen("127.0.0.1:0").await.unwrap();
    let moved =
        format!("{} {}\n", witnesses[3].node().address(Service::Main), stranger.local_addr().unwrap());
    for process in stage.all(Role::Aggregator) {
        let folder = stage.cluster.deployment().machine(&process.node().machine);
        fs::write(folder.path().join(transport::MOVES_FILE), &moved).unwrap();
    }
    let identity = stage.cluster.deployment().identity(witnesses[3].node()).unwrap();
    tokio::spawn(transport::serve_as(stranger, identity, axum::Router::new()));
    assert_a_restore_waits_for_the_fourth_witness(&stage).await;
}

/// The same, but the two come back while a replica runs that was frozen during those uploads.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_replica_that_is_behind_does_not_refill_empty_registers_with_an_old_watermark() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    stage.save_some().await;
    cut_power(witnesses[..1].to_vec());
    snapshot(&stage, "earlier");
    let [leader, second, behind] = stage.aggregators().await;
    behind.pause();
    stage.until_two_vote([leader, second]).await;
    stage.tap.set(Link::Cut);
    stage.save_some().await;
    cut_power([leader, second]);
    forget_watermarks(&witnesses[1..3]);
    // All four answer, so nothing but its own group can tell it that it is behind.
    witnesses[..3].iter().for_each(|witness| witness.start().unwrap());
    behind.resume();
    sleep(WATCH_FOR).await;
    behind.kill();
    stage.tap.set(Link::Open);
    stage.block(&stage.all(Role::Aggregator), Some(witnesses[3].node().address(Service::Main)));
    assert_a_restore_waits_for_the_fourth_witness(&stage).await;
}

/// The same, but the writes with which the group had once refilled the two arrive again, the latest first. One gets them while its
/// register is empty, and the other when the restored group has asked what it holds.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_late_write_does_not_refill_an_empty_register_with_an_old_watermark() {
    let stage = Stage::start().await;
    let (aggregators, witnesses) = (stage.all(Role::Aggregator), stage.all(Role::Witness));
    stage.save_some().await;
    until_each_has_a_register(&witnesses).await;
    let (mut moves, mut recordings) = (String::new(), Vec::new());
    for witness in &witnesses[1..3] {
        let (address, writes) = (witness.node().address(Service::Main), Arc::new(Mutex::new(Vec::new())));
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        moves += &format!("{address} {}\n", listener.local_addr().unwrap());
        recordings.push(writes.clone());
        let identity = stage.cluster.deployment().identity(witness.node()).unwrap();
        let client = identity.client();
        let relay = async move |body: Bytes| {
            writes.lock().unwrap().push(body.clone());
            let answer = client.call(Method::POST, &address, "/watermark", body, PATIENCE).await;
            let answer = answer.map_err(|error| Problem::unavailable("no_witness", error))?;
            Ok::<_, Problem>((answer.status, answer.body))
        };
        tokio::spawn(transport::serve_as(listener, identity, axum::Router::new().fallback(relay)));
    }
    for process in &aggregators {
        let folder = stage.cluster.deployment().machine(&process.node().machine);
        fs::write(folder.path().join(transport::MOVES_FILE), &moves).unwrap();
    }
    forget_watermarks(&witnesses[1..3]);
    stage.recover().await;
    stage.save_some().await;
    cut_power(witnesses[..1].to_vec());
    stage.save_some().await;
    let late: Vec<Vec<Bytes>> = recordings.iter().map(|writes| writes.lock().unwrap().clone()).collect();
    snapshot(&stage, "earlier");
    save_some_unseen_by_the_ledger(&stage).await;
    forget_watermarks(&witnesses[1..3]);
    witnesses[1..3].iter().for_each(|witness| witness.start().unwrap());

    let deliver = async |witness: &Process, writes: &[Bytes]| {
        let (client, address) = (
            stage.cluster.deployment().identity(witness.node()).unwrap().client(),
            witness.node().address(Service::Main),
        );
        for write in writes.iter().rev() {
            eventually("the witness to answer", async || {
                let answer =
                    client.call(Method::POST, &address, "/watermark", write.clone(), PATIENCE).await?;
                ensure!(!answer.status.is_server_error(), "it is starting");
                Ok(())
            })
            .await;
        }
    };
    deliver(witnesses[1], &late[0]).await;
    stage.block(&aggregators, Some(witnesses[3].node().address(Service::Main)));
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "earlier");
    until_each_has_a_register(&witnesses).await;
    deliver(witnesses[2], &late[1]).await;
    assert_it_waits_for_the_fourth_witness(&stage).await;
}

/// Two witnesses lose their disks while the group runs, and the fourth cannot say whether another copy has taken over.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_running_group_refills_two_empty_registers_only_when_it_has_heard_the_fourth_witness() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    stage.save_some().await;
    let upload = stage.seal().await;
    cut_power(witnesses[3..].to_vec());
    forget_watermarks(&witnesses[1..3]);
    witnesses[1..3].iter().for_each(|witness| witness.start().unwrap());
    stage.until_waiting_for(stage.all(Role::Aggregator), "its register is empty").await;
    assert_eq!(stage.send(&upload).await, None);

    stage.recover().await;
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    // One that is emptied while another is down stops nothing.
    cut_power(witnesses[3..].to_vec());
    stage.save_some().await;
    forget_watermarks(&witnesses[..1]);
    witnesses[0].start().unwrap();
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// To the group, the fourth witness answers as one that is not Tally's own program. Two others have lost their disks.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_group_does_not_wait_for_a_witness_whose_address_is_none() {
    let stage = Stage::start().await;
    let (aggregators, witnesses) = (stage.all(Role::Aggregator), stage.all(Role::Witness));
    stage.save_some().await;
    cut_power(aggregators.clone());
    forget_watermarks(&witnesses[1..3]);
    let stranger = transport::listen("127.0.0.1:0").await.unwrap();
    let set_address = |address: &str| {
        for process in &aggregators {
            let folder = stage.cluster.deployment().machine(&process.node().machine);
            let path = folder.path().join("aggregator-host.json");
            let mut host: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
            host["witnesses"][&witnesses[3].node().machine] = address.into();
            fs::write(path, host.to_string()).unwrap();
        }
    };
    set_address(&stranger.local_addr().unwrap().to_string());
    let identity = stage.cluster.deployment().identity(witnesses[3].node()).unwrap();
    tokio::spawn(transport::serve_as(stranger, identity, axum::Router::new()));
    stage.cluster.start_all().unwrap();
    stage.until_waiting_for(aggregators.clone(), &witnesses[3].node().machine).await;

    set_address("none");
    cut_power(aggregators.clone());
    stage.recover().await;
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// Restores the aggregators to "earlier". They cannot reach the one witness that knows better, until their way is opened again.
async fn assert_a_restore_waits_for_the_fourth_witness(stage: &Stage) {
    cut_power(stage.all(Role::Front));
    restore(stage, Role::Aggregator, "earlier");
    assert_it_waits_for_the_fourth_witness(stage).await;
}

async fn assert_it_waits_for_the_fourth_witness(stage: &Stage) {
    let upload = stage.seal().await;
    eventually("the group to wait for the witnesses", async || {
        assert_eq!(stage.send(&upload).await, None, "a receipt was given");
        let leader = stage.cluster.leader(Some(GroupId(0))).await.context("it has no leader")?;
        let status = stage.cluster.status(leader).await?;
        ensure!(status.waiting_for().is_some_and(|it| it.contains("the witnesses")), "it does not say so");
        Ok(())
    })
    .await;
    let began = Instant::now();
    while began.elapsed() < WATCH_FOR {
        assert_eq!(stage.send(&upload).await, None, "a receipt was given");
        sleep(Duration::from_millis(100)).await;
    }
    // A connection that is open would go on leading to the wrong place.
    cut_power(stage.all(Role::Aggregator));
    stage.block(&stage.all(Role::Aggregator), None);
    stage.cluster.start_all().unwrap();
    stage.deliver(&upload).await;
    stage.go_to(3).await;
    assert_lost(stage, 1).await;
}

/// The group then sees just what it would after a power cut, which must lose nothing.
#[tokio::test(flavor = "multi_thread")]
async fn k22c_a_release_is_unverified_if_every_witness_that_knew_of_it_has_forgotten() {
    let stage = Stage::start().await;
    snapshot(&stage, "empty");
    save_some_unseen_by_the_ledger(&stage).await;
    forget_watermarks(&stage.all(Role::Witness));
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "empty");
    stage.deliver(&stage.seal().await).await;
    stage.go_to(3).await;
    assert!(stage.is_unverified(1).await, "it is short in silence");
}

/// The group then sees just what it would after a power cut with one witness down.
#[tokio::test(flavor = "multi_thread")]
async fn k22c_a_release_is_unverified_if_two_witnesses_go_back_and_the_third_is_silent() {
    let stage = Stage::start().await;
    let witnesses = stage.all(Role::Witness);
    stage.save_some().await;
    cut_power(witnesses[..1].to_vec());
    let registers = |witness: &Process| witness.data_folder().join("watermarks");
    let backup = |witness: &Process| witness.data_folder().with_file_name("earlier");
    for witness in &witnesses[1..3] {
        witness.kill();
        copy(&registers(witness), &backup(witness));
        witness.start().unwrap();
    }
    stage.save_some().await;
    snapshot(&stage, "earlier");
    save_some_unseen_by_the_ledger(&stage).await;
    forget_watermarks(&witnesses[1..3]);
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
async fn k22c_a_power_cut_that_spares_two_witnesses_leaves_nothing_unverified() {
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
    forget_watermarks(&witnesses[1..2]);
    stage.cluster.start_all().unwrap();
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// Backs up the aggregators without a restart, which would by itself leave a trace at three witnesses.
fn snapshot(stage: &Stage, name: &str) {
    let aggregators = stage.all(Role::Aggregator);
    aggregators.iter().for_each(|process| process.pause());
    for disk in aggregators.iter().map(|process| process.data_folder()) {
        let copied =
            std::process::Command::new("cp").arg("-R").arg(&disk).arg(disk.with_file_name(name)).status();
        assert!(copied.unwrap().success());
    }
    aggregators.iter().for_each(|process| process.resume());
}

/// Leaves the aggregators killed. The ledger gets no watermark meanwhile, so only witnesses can know of these uploads.
async fn save_some_unseen_by_the_ledger(stage: &Stage) {
    stage.tap.set(Link::Cut);
    stage.save_some().await;
    cut_power(stage.all(Role::Aggregator));
    stage.tap.set(Link::Open);
}

/// A witness that is stopped before the group's first write is like one that has lost its disk.
async fn until_each_has_a_register(witnesses: &[&Process]) {
    eventually("a register at every witness", async || {
        for witness in witnesses {
            let mut files = fs::read_dir(witness.data_folder().join("watermarks"))?.flatten();
            ensure!(files.any(|file| file.file_name().to_string_lossy().ends_with("-0")), "one has none");
        }
        Ok(())
    })
    .await;
}

/// Kills the witnesses, and deletes their registers.
pub fn forget_watermarks(witnesses: &[&Process]) {
    cut_power(witnesses.to_vec());
    witnesses.iter().for_each(|it| fs::remove_dir_all(it.data_folder().join("watermarks")).unwrap());
}

async fn assert_lost(stage: &Stage, hour: u32) {
    if stage.release(stage.hourly, hours(hour, 1)).await != Err("lost".into()) {
        let (counted, saved) =
            (stage.counted(stage.hourly, hours(hour, 1)).await, stage.acknowledged(hours(hour, 1)));
        panic!("hour {hour} was released with {} of {} acknowledged uploads", counted.len(), saved.len());
    }
}
