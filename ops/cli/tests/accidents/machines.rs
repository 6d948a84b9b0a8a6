//! Power cuts, and machines that never come back.

use std::{
    cell::{Cell, RefCell},
    fs,
    process::Command,
    time::Duration,
};

use anyhow::ensure;
use deployment::{Process, Role, Service};
use futures_util::future::join_all;
use ledger_client::Visibility;
use phone::Verdict;
use power_cut::Syncs;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};
use transport::Bytes;

use crate::{
    disks::back_up,
    stage::{Stage, cut_power, eventually, hours, job, slot},
};

#[tokio::test(flavor = "multi_thread")]
async fn f7_power_cuts_under_load_and_during_recovery_lose_nothing() {
    let stage = Stage::start().await;
    // From before a process has read its disk to after it serves, on a quick machine or a slow one.
    let cut_again_and_again = async || {
        for running_ms in [0, 20, 50, 100, 200, 400, 800, 1600] {
            sleep(Duration::from_millis(running_ms)).await;
            cut_power(stage.cluster.processes());
            stage.cluster.start_all().unwrap();
        }
        stage.recover().await;
    };
    let (early, over) = (stage.save_some().await, Cell::new(false));
    let load = async |_| {
        while !over.get() {
            stage.save_some().await;
        }
    };
    tokio::join!(join_all((0..4).map(load)), async {
        cut_again_and_again().await;
        over.set(true);
    });
    for upload in &early {
        assert_eq!(stage.deliver(upload).await, Verdict::Saved);
    }
    stage.go_to(3).await;
    stage.assert_whole(1).await;

    let released = stage.release(stage.hourly, hours(1, 1)).await;
    stage.save_some().await;
    stage.set_clock(5);
    cut_again_and_again().await;
    // Hours that pass in an outage are no part of a slot's grace. So these cuts are the ones that meet its release.
    stage.set_clock(7);
    eventually("a close", async || {
        let log = stage.log().await?;
        ensure!(log.keys().any(|key| log.closing(&key.public, slot(3)).is_some()));
        Ok(())
    })
    .await;
    cut_again_and_again().await;
    stage.assert_whole(3).await;
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await, released);
}

#[tokio::test(flavor = "multi_thread")]
async fn f8_with_one_machine_dead_another_restarts_without_an_operator() {
    let stage = Stage::start().await;
    let [a, b, c] = stage.aggregators().await;
    stage.save_some().await;
    c.kill();
    stage.until_segments_name(2).await;
    for survivor in [b, a] {
        stage.save_some().await;
        survivor.restart().unwrap();
    }
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f8_machines_that_die_in_a_power_cut_are_declared_lost_and_replaced() {
    let stage = Stage::start().await;
    stage.save_some().await;
    stage.recover().await;
    let gone = [stage.aggregators().await[0], stage.all(Role::Ledger)[0]];
    let refusal = stage.tally(&format!("machine lost {}", gone[0].node().machine)).unwrap_err();
    assert!(refusal.contains("is not lost"), "{refusal}");

    cut_power(stage.cluster.processes());
    let is_gone = |process: &Process| gone.iter().any(|gone| gone.node() == process.node());
    stage.cluster.present().filter(|process| !is_gone(process)).for_each(|process| process.start().unwrap());
    let (ledger, nonce) =
        (stage.cluster.deployment().ledger().unwrap(), [protocol::Entry::Nonce(Default::default())]);
    eventually("the ledger to go on by itself", async || ledger.append(&nonce).await).await;
    stage.save_some().await;
    stage.until_status_fails_with(&format!("machine lost {}", gone[0].node().machine)).await;
    let line = format!("machine lost {} {}", gone[0].node().machine, gone[1].node().machine);
    eventually(&line, async || stage.tally(&line)).await;
    stage.save_some().await;

    for process in gone {
        let config = stage.cluster.deployment().machine(&process.node().machine).config(process.node().role);
        let before = fs::read(&config).unwrap();
        stage.tally(&format!("machine replace {}", process.node().machine)).unwrap();
        assert!(!process.data_folder().exists());
        assert_eq!(
            fs::read(&config).unwrap() != before,
            process.node().role == Role::Aggregator,
            "a new chip"
        );
    }
    stage.recover().await;

    // From here no quorum is without a replacement.
    for process in gone {
        stage.all(process.node().role).iter().find(|other| other.node() != process.node()).unwrap().kill();
    }
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_goes_on_by_itself_after_a_power_cut_from_which_its_leader_never_returns() {
    let stage = Stage::start().await;
    stage.save_some().await;
    stage.recover().await;
    let [gone, ..] = stage.aggregators().await;
    cut_power(stage.all(Role::Aggregator));
    stage
        .all(Role::Aggregator)
        .iter()
        .filter(|it| it.node() != gone.node())
        .for_each(|it| it.start().unwrap());
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    assert!(!stage.is_unverified(1).await);

    stage.recover().await;
    stage.save_some().await;
    stage.go_to(5).await;
    stage.assert_whole(3).await;
}

/// It sees just the same if one aggregator and the witnesses were restored, and the absent disk is the only good one.
#[tokio::test(flavor = "multi_thread")]
async fn receipts_go_on_without_a_machine_though_the_keepers_lost_power_too_and_releases_wait_for_it() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let [gone, others @ ..] = stage.aggregators().await;
    cut_power(stage.cluster.processes());
    stage.cluster.present().filter(|it| it.node() != gone.node()).for_each(|it| it.start().unwrap());
    stage.save_some().await;
    eventually("the wait to be named", async || {
        let problems = stage.cluster.status(others[0]).await?.problems.concat();
        ensure!(
            problems.contains(&format!("releases wait for {}", gone.node().machine)),
            "it says {problems:?}"
        );
        Ok(())
    })
    .await;

    stage.recover().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// Only A and C have the last uploads. A's disk goes back, and C is late.
#[tokio::test(flavor = "multi_thread")]
async fn a_release_waits_if_the_absent_machine_has_the_only_copy_of_an_upload() {
    let stage = Stage::start().await;
    back_up(&stage, Role::Aggregator, "earlier").await;
    let [a, b, c] = stage.aggregators().await;
    b.kill();
    stage.save_some().await;
    cut_power([a, c]);
    fs::remove_dir_all(a.data_folder()).unwrap();
    fs::rename(a.data_folder().with_file_name("earlier"), a.data_folder()).unwrap();
    [a, b].iter().for_each(|process| process.start().unwrap());
    stage.go_to(3).await;
    stage.until_status_fails_with(&format!("it needs the store of {}", c.node().machine)).await;
    assert!(stage.api.raw_release(stage.hourly, hours(1, 1)).await.is_err());

    stage.recover().await;
    stage.assert_whole(1).await;
}

/// The disks of B and C are never touched. The front loses power too, so that no watermark can show a loss.
#[tokio::test(flavor = "multi_thread")]
async fn one_wiped_disk_leaves_no_release_short_after_a_frozen_machine_was_left_out() {
    let stage = Stage::start().await;
    stage.recover().await;
    let [a, b, c] = stage.aggregators().await;
    c.pause();
    stage.until_segments_name(2).await;
    stage.save_some().await;
    sleep(Duration::from_millis(500)).await;
    // B dies just as C wakes.
    b.kill();
    c.resume();
    let mut unanswered = None;
    let save_some = async {
        for _ in 0..10 {
            assert_eq!(stage.deliver(unanswered.insert(stage.seal().await)).await, Verdict::Saved);
            unanswered = None;
        }
    };
    _ = timeout(Duration::from_secs(10), save_some).await;

    cut_power([a, c]);
    cut_power(stage.all(Role::Front));
    fs::remove_dir_all(a.data_folder()).unwrap();
    [a, b].iter().for_each(|process| process.start().unwrap());
    sleep(Duration::from_secs(3)).await;
    stage.recover().await;
    // An upload without a receipt may or may not have counted. Its phone retries, and then it must count once.
    if let Some(upload) = unanswered {
        assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    }
    stage.go_to(4).await;
    stage.assert_whole(1).await;
}

/// Nodes that sealed one another's segments again and again would open hundreds.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes twenty minutes"]
async fn a_machine_that_cannot_dial_for_twenty_minutes_loses_no_slot() {
    leave_a_machine_unable_to_dial(Duration::from_secs(20 * 60)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_cannot_dial_does_not_keep_sealing_its_peers_segments() {
    leave_a_machine_unable_to_dial(Duration::from_secs(45)).await;
}

async fn leave_a_machine_unable_to_dial(period: Duration) {
    let stage = Stage::start().await;
    stage.save_some().await;
    stage.recover().await;
    sleep(Duration::from_secs(1)).await;
    cut_power(stage.all(Role::Aggregator));

    // Its calls to its peers go nowhere, and theirs reach it.
    let [a, b, c] = stage.all(Role::Aggregator)[..] else { panic!("there are three") };
    stage.block_peers(c, [a, b]);
    stage.cluster.start_all().unwrap();
    sleep(period).await;
    stage.block(&[c], []);
    stage.recover().await;
    let opened = stage.segments().await.unwrap().iter().count();
    assert!(opened < 20, "{opened} segments were opened");

    stage.go_to(4).await;
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await.err(), None, "no disk was lost");
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn releases_go_on_past_midnight_while_the_leaders_disk_hangs() {
    let stage = Stage::on_volatile_disks().await;
    let late = stage.publish(&job(22, 8, 1)).await;
    stage.go_to(23).await;
    stage.recover().await;
    let [leader, ..] = stage.aggregators().await;
    stage.disks.of_node(leader).unwrap().set_syncs(Syncs::Hang);
    stage.save_some().await;

    stage.go_to(24).await;
    stage.until_waiting_for(vec![leader], "its disk, which hangs").await;
    stage.go_to(27).await;
    assert_eq!(stage.counted(late, hours(23, 1)).await, stage.acknowledged(hours(23, 1)));
    assert!(stage.tally("status").is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_are_saved_after_a_restart_while_one_followers_disk_hangs() {
    let stage = Stage::on_volatile_disks().await;
    stage.recover().await;
    let [_, restarted, hung] = stage.aggregators().await;
    stage.disks.of_node(hung).unwrap().set_syncs(Syncs::Hang);
    stage.save_some().await;
    stage.until_segments_name(2).await;
    restarted.restart().unwrap();
    stage.save_some().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_are_saved_after_a_restart_just_as_the_leaders_disk_hangs() {
    let stage = Stage::on_volatile_disks().await;
    stage.save_some().await;
    stage.recover().await;
    let [hung, restarted, _] = stage.aggregators().await;
    stage.disks.of_node(hung).unwrap().set_syncs(Syncs::Hang);
    restarted.restart().unwrap();
    stage.save_some().await;
    stage.go_to(4).await;
    assert_eq!(stage.counted(stage.hourly, hours(1, 1)).await, stage.acknowledged(hours(1, 1)));
}

/// The disk of B is empty, and C lacks uploads.
#[tokio::test(flavor = "multi_thread")]
async fn uploads_are_saved_although_the_machine_with_the_only_good_store_cannot_dial() {
    let stage = Stage::start().await;
    stage.recover().await;
    let [a, b, c] = stage.aggregators().await;
    c.kill();
    stage.save_some().await;
    cut_power([a, b]);
    fs::remove_dir_all(b.data_folder()).unwrap();

    stage.block_peers(a, [b, c]);
    stage.cluster.start_all().unwrap();
    stage.save_some().await;
    stage.go_to(4).await;
    assert_eq!(stage.counted(stage.hourly, hours(1, 1)).await, stage.acknowledged(hours(1, 1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ledger_goes_on_after_a_restart_just_as_its_leaders_disk_hangs() {
    let stage = Stage::on_volatile_disks().await;
    stage.recover().await;
    let [hung, restarted, _] = ledger_replicas(&stage).await;
    with_the_ledger_under_load(&stage, async || {
        stage.disks.of_node(hung).unwrap().set_syncs(Syncs::Hang);
        restarted.restart().unwrap();
    })
    .await;
}

/// The disk of B is empty, and C lacks entries.
#[tokio::test(flavor = "multi_thread")]
async fn the_ledger_goes_on_although_the_machine_with_its_only_good_log_cannot_dial() {
    let stage = Stage::start().await;
    stage.recover().await;
    let [a, b, c] = ledger_replicas(&stage).await;
    c.kill();
    with_the_ledger_under_load(&stage, async || {
        cut_power([a, b]);
        fs::remove_dir_all(b.data_folder()).unwrap();
        stage.block(&[a], [b, c].map(|peer| peer.node().address(Service::Peers)));
        stage.cluster.start_all().unwrap();
    })
    .await;
}

/// The leader first.
async fn ledger_replicas(stage: &Stage) -> [&Process; 3] {
    let leader =
        eventually("a leader", async || stage.cluster.leader(None).await.ok_or("there is none")).await;
    let mut all = stage.all(Role::Ledger);
    all.sort_by_key(|other| other.node() != leader.node());
    [all[0], all[1], all[2]]
}

/// Stores blobs before, during and after `fault`. No entry names them, so no front has a spare copy to give back.
async fn with_the_ledger_under_load(stage: &Stage, fault: impl AsyncFnOnce()) {
    let (ledger, stored) = (stage.cluster.deployment().ledger().unwrap(), RefCell::new(Vec::new()));
    let (serial, over) = (Cell::new(0), Cell::new(false));
    let store = async || {
        let blob = Bytes::from(format!("blob {}", serial.replace(serial.get() + 1)));
        let name =
            eventually("storing a blob", async || ledger.put_blob(Visibility::Public, blob.clone()).await);
        let name = name.await;
        stored.borrow_mut().push((name, blob));
    };
    let load = async |_| {
        while !over.get() {
            store().await;
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::join!(join_all((0..4).map(load)), async {
        stage.save_some().await;
        store().await;
        fault().await;
        stage.publish(&job(22, 8, 1)).await;
        over.set(true);
    });
    for (name, blob) in stored.take() {
        let found = eventually("reading a blob", async || ledger.blob(Visibility::Public, &name).await).await;
        assert_eq!(found, Some(blob));
    }
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_replica_whose_disk_hangs_sends_its_callers_elsewhere() {
    let stage = Stage::on_volatile_disks().await;
    stage.recover().await;
    // Everyone begins by following this one.
    let hung = stage.all(Role::Ledger)[0];
    stage.disks.of_node(hung).unwrap().set_syncs(Syncs::Hang);
    stage.publish(&job(22, 8, 1)).await;
    stage.until_waiting_for(vec![hung], "its disk, which hangs").await;
    assert!(stage.tally("status").is_err());
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// With other parties as endorsers, a replacement runs for hours or days before `tally machine admit` can succeed.
#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_works_while_a_replacement_waits_for_its_endorsers() {
    let stage = Stage::start().await;
    stage.save_some().await;
    stage.recover().await;
    let [a, b, c] = stage.aggregators().await;
    c.kill();
    stage.until_segments_name(2).await;
    stage.tally(&format!("machine replace {}", c.node().machine)).unwrap();
    // The trial endorsers signed at once, which others would not have.
    stage.configure(c, "/chip_endorsements", serde_json::json!([]));
    c.start().unwrap();
    sleep(Duration::from_secs(2)).await;

    for survivor in [b, a] {
        survivor.restart().unwrap();
        stage.save_some().await;
    }
}

/// The disks of B and C are never touched.
#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_was_declared_lost_and_returns_on_its_old_disk_excuses_no_other() {
    bring_back_a_lost_machine(|_| {}).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_if_no_machine_remembers_that_it_was_declared_lost() {
    bring_back_a_lost_machine(|stage| stage.block(&stage.all(Role::Aggregator), [])).await;
}

async fn bring_back_a_lost_machine(meanwhile: impl FnOnce(&Stage)) {
    let stage = Stage::start().await;
    stage.recover().await;
    let [a, b, c] = stage.aggregators().await;
    c.kill();
    stage.until_segments_name(2).await;
    stage.save_some().await;
    sleep(Duration::from_millis(500)).await;
    cut_power([a, b]);
    let backup = a.data_folder().with_file_name("backup");
    assert!(Command::new("cp").arg("-R").args([&a.data_folder(), &backup]).status().unwrap().success());

    // A and C go on without B.
    [a, c].iter().for_each(|process| process.start().unwrap());
    let line = format!("machine lost {}", b.node().machine);
    eventually(&line, async || stage.tally(&line)).await;
    stage.save_some().await;

    cut_power([a, c]);
    fs::remove_dir_all(a.data_folder()).unwrap();
    fs::rename(backup, a.data_folder()).unwrap();
    meanwhile(&stage);
    [a, b].iter().for_each(|process| process.start().unwrap());
    stage.until_waiting_for(vec![b], "declared lost").await;
    sleep(Duration::from_secs(3)).await;
    stage.cluster.start_all().unwrap();
    stage.go_to(4).await;
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await.err(), None, "only one disk was put back");
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_that_was_declared_lost_before_it_started_need_not_count_as_lost_for_good() {
    let stage = Stage::start().await;
    stage.recover().await;
    let [a, b, c] = stage.aggregators().await;
    c.kill();
    stage.until_segments_name(2).await;
    let [lost, replace] = ["lost", "replace"].map(|verb| format!("machine {verb} {}", c.node().machine));
    for line in [&lost, &replace, &lost] {
        eventually(line, async || stage.tally(line)).await;
    }
    c.start().unwrap();
    stage.until_waiting_for(vec![c], &replace).await;
    assert!(stage.tally(&replace).unwrap_err().contains("still answers"));
    assert!(c.data_folder().exists(), "a machine that runs was replaced");
    c.stop();
    stage.tally(&replace).unwrap();
    stage.recover().await;

    // From here every receipt needs the store of C.
    a.kill();
    stage.until_segments_name(2).await;
    stage.save_some().await;
    b.restart().unwrap();
    stage.save_some().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_whose_enclave_freezes_replaces_it_while_its_group_goes_on() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let [leader, others @ ..] = stage.aggregators().await;
    let children = || {
        let threads = fs::read_dir(format!("/proc/{}/task", leader.pid().unwrap())).unwrap().flatten();
        let children: String =
            threads.flat_map(|it| fs::read_to_string(it.path().join("children"))).collect();
        Vec::from_iter(children.split_whitespace().map(|id| id.parse::<i32>().unwrap()))
    };
    let frozen = children()[0];
    kill_process(Pid::from_raw(frozen).unwrap(), Signal::STOP).unwrap();

    stage.save_some().await;
    eventually("one new enclave", async || {
        leader.check_alive().unwrap();
        let now = children();
        (now.len() == 1 && now[0] != frozen).then_some(()).ok_or(format!("it has {now:?}, and had {frozen}"))
    })
    .await;
    // Only the new enclave can open these.
    stage.block(&stage.all(Role::Front), others.map(|it| it.node().address(deployment::Service::Main)));
    stage.all(Role::Front).iter().for_each(|front| front.restart().unwrap());
    stage.save_some().await;
    stage.block(&stage.all(Role::Front), []);
    stage.recover().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f10_a_replacement_takes_its_build_from_a_peer_after_the_ledger_has_lost_every_disk() {
    let stage = Stage::start().await;
    let installed = fs::read(deployment::Binaries::beside(env!("CARGO_BIN_EXE_tally")).aggregator).unwrap();
    fs::write(stage.folder.path().join("new"), [&installed[..], b"!"].concat()).unwrap();
    stage.tally("upgrade new --commit two").unwrap();
    stage.look_again(1).await;
    stage.save_some().await;
    stage.recover().await;

    let [replaced, other, _] = stage.aggregators().await;
    let wiped = [stage.all(Role::Ledger), vec![replaced]].concat();
    cut_power(wiped.clone());
    wiped.iter().for_each(|process| fs::remove_dir_all(process.data_folder()).unwrap());
    fs::remove_dir_all(replaced.data_folder().with_extension("builds")).unwrap();
    stage.recover().await;
    other.kill();
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}
