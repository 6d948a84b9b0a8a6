//! A replica's sealed log and checkpoints, and voters that come back empty.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use deployment::{Process, Role};
use phone::Verdict;

use crate::{
    disks::{edit, has_set_data_aside, lose_disks_in_hour_3},
    stage::{cut_power, eventually, slot},
};

/// No test here gets as far as a checkpoint, so log segments are small and are numbered in order.
const NO_CHECKPOINT: u64 = 1 << 20;
const FRAME_BLOCK: usize = 4096;

#[tokio::test(flavor = "multi_thread")]
async fn f12_two_voters_that_are_wiped_lose_the_open_slots_though_one_disk_is_left() {
    lose_disks_in_hour_3(super::stage().await, async |stage| {
        stage.recover().await;
        let [a, b, c] = stage.aggregators().await;
        cut_power([a, b, c]);
        for wiped in [b, c] {
            fs::remove_dir_all(wiped.data_folder()).unwrap();
            wiped.start().unwrap();
        }
        for wiped in [b, c] {
            stage.until_waiting_for(vec![wiped], &format!("for {} to answer", a.node().machine)).await;
        }
        stage.recover().await;
        let is_logged = async || {
            let log = stage.log().await?;
            ensure!(log.keys().any(|key| log.closing(&key.public, slot(3)) == Some(protocol::Closing::Lost)));
            Ok(())
        };
        eventually("the loss to be logged", is_logged).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f8_two_wiped_disks_lose_nothing_if_one_machine_had_been_dropped_and_is_still_away() {
    let stage = super::stage().await;
    let [a, b, c] = stage.aggregators().await;
    c.kill();
    super::until_two_vote(&stage, [a, b]).await;
    // From here every receipt needs A's word, so its disk is known to hold them all.
    stage.save_some().await;
    b.kill();
    [b, c].iter().for_each(|wiped| fs::remove_dir_all(wiped.data_folder()).unwrap());
    b.start().unwrap();
    // A's disk could be an old copy, from before C was taken in again. Only the operator can say that C's will not show it.
    stage.until_waiting_for(vec![b], &format!("for {} to answer", c.node().machine)).await;
    let line = format!("machine lost {}", c.node().machine);
    eventually(&line, async || stage.tally(&line)).await;
    stage.save_some().await;
    stage.recover().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f11_an_aggregator_whose_disk_fills_stops_and_holds_all_that_it_acknowledged() {
    let stage = super::stage_with(NO_CHECKPOINT, None, false).await;
    let [a, b, c] = stage.aggregators().await;
    // From here every receipt needs B's word.
    c.kill();
    stage.save_some().await;
    let full = segment(b, newest_segment(b) + 2);
    symlink("/dev/full", &full).unwrap();
    let mut upload = stage.seal().await;
    let ending = eventually("a full disk", async || {
        while stage.send(&upload).await.is_some() {
            upload = stage.seal().await;
            assert!(upload.serial < 10_000, "receipts go on");
        }
        b.check_alive().err().context("it still runs")
    })
    .await;
    assert!(ending.to_string().contains("No space left on device"), "{ending}");
    assert_eq!(stage.send(&upload).await, None);

    // With A's disk gone and C's far behind, what was acknowledged can come only from B's.
    a.kill();
    fs::remove_dir_all(a.data_folder()).unwrap();
    fs::remove_file(&full).unwrap();
    fs::write(&full, []).unwrap();
    stage.recover().await;
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f11_an_aggregator_with_a_flipped_bit_rebuilds_from_its_peers() {
    let stage = super::stage().await;
    type IsHit = fn(&str) -> bool;
    let is_number: IsHit = |name| name.parse::<u64>().is_ok();
    let damage: [(&str, IsHit); 3] =
        [("log", is_number), ("log", |name| name == "head"), ("checkpoint", |name| name != "manifest")];
    // Each replica in turn, so that in the end every copy is a rebuilt one.
    for (victim, (folder, is_hit)) in stage.all(Role::Aggregator).into_iter().zip(damage) {
        let sealed = victim.data_folder().join("sealed");
        stage.save_some().await;
        let has_checkpoint = async || fs::metadata(sealed.join("checkpoint/manifest"));
        eventually("a checkpoint", has_checkpoint).await;
        cut_power(stage.all(Role::Aggregator));
        for name in names(&sealed.join(folder)).iter().filter(|name| is_hit(name)) {
            edit(&sealed.join(folder).join(name), |bytes| {
                bytes.iter_mut().skip(30).take(1).for_each(|b| *b ^= 1)
            });
        }
        stage.recover().await;
        assert!(has_set_data_aside(victim), "{}", victim.log_tail());
    }
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f11_an_aggregator_whose_last_write_is_torn_keeps_the_rest_of_its_log() {
    let stage = super::stage_with(NO_CHECKPOINT, None, false).await;
    for victim in stage.all(Role::Aggregator) {
        stage.save_some().await;
        cut_power(stage.all(Role::Aggregator));
        let newest = segment(victim, newest_segment(victim));
        edit(&newest, |bytes| bytes.truncate(bytes.len().saturating_sub(FRAME_BLOCK - 30)));
        stage.recover().await;
        assert!(!has_set_data_aside(victim), "{}", victim.log_tail());
    }
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

fn names(folder: &Path) -> Vec<String> {
    fs::read_dir(folder).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap()).collect()
}

fn segment(process: &Process, number: u64) -> PathBuf {
    process.data_folder().join(format!("sealed/log/{number}"))
}

fn newest_segment(process: &Process) -> u64 {
    names(&process.data_folder().join("sealed/log"))
        .iter()
        .filter_map(|name| name.parse().ok())
        .max()
        .unwrap()
}
