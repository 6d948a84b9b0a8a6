//! Disks that fill, rot, tear, go back in time or come back empty.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, ensure};
use deployment::{Process, Role};
use ledger_client::Visibility;
use phone::Verdict;
use protocol::{Entry, ReleaseEntry, decode, service::KeyRequest};

use crate::{
    keys::{ask_for_a_key, keyring_of},
    stage::{Stage, cut_power, eventually, hours, job, slot},
};

/// Each record in a store begins on such a boundary.
const BLOCK: usize = 4096;

#[tokio::test(flavor = "multi_thread")]
async fn f10_a_ledger_restored_from_a_backup_signs_nothing_until_its_newest_disks_are_back() {
    let stage = Stage::start().await;
    back_up(&stage, Role::Ledger, "old").await;
    stage.save_some().await;
    // The group never sees this entry, so it cannot give it back.
    cut_power(stage.all(Role::Aggregator));
    let forgotten = stage.publish(&job(2, 2, 2)).await;
    let witnessed = eventually("the log", async || stage.log().await).await;

    stop_and_copy(&stage, Role::Ledger, "newest");
    // Nor can the witnesses.
    cut_power(stage.all(Role::Witness));
    for witness in stage.all(Role::Witness) {
        fs::remove_file(witness.data_folder().join("registers")).unwrap();
    }
    restore(&stage, Role::Ledger, "old");
    stage.until_waiting_for(stage.all(Role::Ledger), "rolled back").await;
    let rival = job(2, 3, 3);
    eventually("a refusal that says why", async || {
        let refusal =
            stage.api.create_job(&rival).await.expect_err("it would take a witnessed entry's place");
        refusal.to_string().contains("rolled back").then_some(()).ok_or(refusal)
    })
    .await;
    // The group has cold-started too, and cannot tell that its own disks are the newest.
    let waiting = stage.seal().await;
    assert_eq!(stage.send(&waiting).await, None);

    restore(&stage, Role::Ledger, "newest");
    assert_eq!(stage.deliver(&waiting).await, Verdict::Saved);
    stage.save_some().await;
    stage.go_to(2).await;
    stage.save_some().await;
    stage.go_to(5).await;
    stage.assert_whole(1).await;
    assert_eq!(stage.counted(forgotten, hours(2, 2)).await, stage.acknowledged(hours(2, 2)));
    let log = eventually("the log", async || stage.log().await).await;
    assert!(log.entries().starts_with(witnessed.entries()));
    assert_eq!(log.jobs().len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn f10_a_restored_ledger_gets_back_an_entry_that_no_group_read_and_a_release_that_nobody_asked_for() {
    let stage = Stage::start().await;
    back_up(&stage, Role::Ledger, "old").await;
    stage.save_some().await;
    stage.go_to(4).await;
    let unread = stored(&stage, 1).await;
    // Once the group has published a later release, it has forgotten that one.
    stage.go_to(5).await;
    stored(&stage, 3).await;
    eventually("a spare copy", async || fs::metadata(spare(&stage, &unread))).await;
    cut_power(stage.all(Role::Aggregator));
    let retired = stage.publish(&job(8, 2, 2)).await;
    let ledger = stage.cluster.deployment().ledger().unwrap();
    eventually("a retirement", async || ledger.edit(|config| _ = config.retired.insert(retired)).await).await;
    let changed = eventually("the configuration", async || ledger.configuration().await).await;
    assert_eq!(changed.retired, [retired].into());
    let witnessed = eventually("the log", async || stage.log().await).await;

    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Ledger, "old");
    stage.go_to(6).await;
    assert_eq!(stored(&stage, 1).await, unread);
    assert_eq!(eventually("the configuration", async || ledger.configuration().await).await, changed);
    stage.assert_whole(1).await;
    let log = eventually("the log", async || stage.log().await).await;
    assert!(log.entries().starts_with(witnessed.entries()));
}

#[tokio::test(flavor = "multi_thread")]
async fn f10_a_restored_ledger_is_refilled_and_a_release_that_no_front_kept_comes_back_from_its_group() {
    let stage = Stage::start().await;
    back_up(&stage, Role::Ledger, "old").await;
    stage.save_some().await;
    stage.go_to(4).await;
    let (_, unread) = (stored(&stage, 1).await, stored(&stage, 2).await);
    stage.assert_whole(1).await;
    // Once the group has published a later release, it has forgotten the drafts of these two, and has read the whole log.
    stage.go_to(5).await;
    stored(&stage, 3).await;
    stage.save_some().await;
    eventually("a spare copy to destroy", async || fs::remove_file(spare(&stage, &unread))).await;

    // The group restarts too, so the numbers come from its disks.
    cut_power(stage.all(Role::Aggregator));
    restore(&stage, Role::Ledger, "old");
    stage.go_to(7).await;
    stage.deliver(&stage.seal().await).await;
    stage.go_to(9).await;
    stage.assert_whole(5).await;
    let numbers = stage.release(stage.hourly, hours(2, 1)).await;
    assert_eq!(numbers.map(|numbers| protocol::Hash::of(&numbers)), Ok(unread.numbers));
    stored(&stage, 1).await;
    stage.assert_whole(1).await;
    let log = eventually("the log", async || stage.log().await).await;
    let redrawn = |entry| matches!(entry, Entry::Release(it) if it.slots == unread.slots && it != unread);
    assert!(!log.entries().iter().filter_map(|entry| decode(entry).ok()).any(redrawn));
}

#[tokio::test(flavor = "multi_thread")]
async fn f11_a_node_whose_disk_fills_gives_no_receipt_and_holds_all_that_it_acknowledged() {
    let stage = Stage::start().await;
    let [a, b, c] = stage.aggregators().await;
    // From here every receipt needs B's word.
    c.kill();
    stage.save_some().await;
    stage.configure(b, "/reserve_bytes", u64::MAX);
    b.restart().unwrap();
    stage.until_status_fails_with("disk is full").await;
    let upload = stage.seal().await;
    assert_eq!(stage.send(&upload).await, None);

    // With A's disk gone and C's far behind, what was acknowledged can come only from B's.
    cut_power([a, b]);
    fs::remove_dir_all(a.data_folder()).unwrap();
    stage.configure(b, "/reserve_bytes", 0);
    stage.recover().await;
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f11_a_node_with_a_flipped_bit_in_every_file_rebuilds_from_its_peers() {
    let stage = Stage::start().await;
    // Each node in turn, so that in the end every copy is a rebuilt one.
    for victim in stage.all(Role::Aggregator) {
        stage.save_some().await;
        cut_power(stage.all(Role::Aggregator));
        let small = ["log", "configuration"].map(|name| victim.data_folder().join(name));
        for file in small.into_iter().chain([keyring_of(victim)]).chain(batch_files(victim)) {
            edit(&file, |bytes| bytes.iter_mut().skip(150).step_by(BLOCK).for_each(|byte| *byte ^= 1));
        }
        stage.recover().await;
        assert!(has_set_data_aside(victim), "{}", victim.log_tail());
    }
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f11_a_node_whose_last_writes_are_torn_keeps_the_rest_of_its_store() {
    let stage = Stage::start().await;
    for victim in stage.all(Role::Aggregator) {
        stage.save_some().await;
        cut_power(stage.all(Role::Aggregator));
        for file in batch_files(victim).chain([victim.data_folder().join("log")]) {
            let last = |bytes: &[u8]| bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0);
            edit(&file, |bytes| bytes.truncate(last(bytes).saturating_sub(30)));
        }
        stage.recover().await;
        assert!(!has_set_data_aside(victim), "{}", victim.log_tail());
    }
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f12_disks_restored_to_before_a_close_lose_the_open_slots_and_count_the_later_ones() {
    lose_disks_in_hour_3(Stage::start().await, async |stage| {
        // The keepers forget their votes, so only the ledger can show the rollback.
        crate::rollbacks::restore_while_keepers_forget(stage, "hour 1").await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f12_disks_that_are_all_wiped_lose_the_open_slots_and_count_the_later_ones() {
    lose_disks_in_hour_3(Stage::start().await, async |stage| {
        let old_key = stage.seal().await.header.key;
        cut_power(stage.all(Role::Aggregator));
        stage
            .all(Role::Aggregator)
            .iter()
            .for_each(|process| fs::remove_dir_all(process.data_folder()).unwrap());
        stage.recover().await;
        eventually("a new key on offer", async || {
            let log = stage.log().await?;
            ensure!(log.current_offer(slot(4)).is_some_and(|offer| offer.keys()[0].public != old_key));
            Ok(())
        })
        .await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f12_two_wiped_disks_lose_nothing_that_the_third_has() {
    let stage = Stage::start().await;
    let [a, b, c] = stage.aggregators().await;
    stage.save_some().await;
    // It is refilled before it is ready.
    a.kill();
    stage.recover().await;
    cut_power([a, b, c]);
    for wiped in [b, c] {
        fs::remove_dir_all(wiped.data_folder()).unwrap();
        wiped.start().unwrap();
    }
    stage.go_to(3).await;
    eventually("the release to wait for the third disk", async || {
        let problems = stage.cluster.status(b).await?.problems;
        ensure!(problems.iter().any(|it| it.contains("cannot count")), "it says {problems:?}");
        Ok(())
    })
    .await;
    stage.recover().await;
    stage.assert_whole(1).await;
    stage.look_again(3).await;
    stage.save_some().await;
    stage.go_to(5).await;
    stage.assert_whole(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f8_two_wiped_disks_lose_nothing_if_one_machine_had_been_dropped_and_is_still_away() {
    let stage = Stage::start().await;
    let [_, b, c] = stage.aggregators().await;
    c.kill();
    stage.until_segments_name(2).await;
    // From here every receipt needs A's word, so its disk is known to hold them all.
    stage.save_some().await;
    b.kill();
    [b, c].iter().for_each(|wiped| fs::remove_dir_all(wiped.data_folder()).unwrap());
    b.start().unwrap();
    stage.save_some().await;
    stage.recover().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

pub async fn lose_disks_in_hour_3(stage: Stage, accident: impl AsyncFnOnce(&Stage)) {
    let long = stage.publish(&job(2, 4, 2)).await;
    stage.save_some().await;
    back_up(&stage, Role::Aggregator, "hour 1").await;
    for hour in 1..=3 {
        stage.go_to(hour).await;
        stage.save_some().await;
    }
    stage.assert_whole(1).await;
    let released = stage.release(stage.hourly, hours(1, 1)).await;

    accident(&stage).await;
    for hour in 4..=5 {
        stage.go_to(hour).await;
        stage.save_some().await;
    }
    stage.go_to(7).await;

    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await, released, "what was out stays out");
    for (job, slots) in [(stage.hourly, hours(2, 1)), (stage.hourly, hours(3, 1)), (long, hours(2, 2))] {
        assert_eq!(stage.release(job, slots).await, Err("lost".into()), "{slots}");
    }
    let complaint = stage.tally("release get every-2h 1").unwrap_err();
    assert!(complaint.contains("will never be released"), "{complaint}");
    stage.assert_whole(4).await;
    assert_eq!(stage.counted(long, hours(4, 2)).await, stage.acknowledged(hours(4, 2)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_keyring_is_older_than_its_log_gets_the_missing_upload_key_from_a_peer() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let victim = stage.all(Role::Aggregator)[2];
    let keyring = keyring_of(victim);
    let older = fs::read(&keyring).unwrap();
    let late = stage.publish(&job(48, 1, 1)).await;
    stage.go_to(24).await;
    stage.go_to(48).await;
    let public = stage.save_some().await[0].header.key;
    let key = eventually("the log", async || stage.log().await).await.key(&public).unwrap().0.clone();
    let request = KeyRequest { slots: key.slots, readers: key.readers.clone() };
    let ask_for_the_key = async || ask_for_a_key(&stage, victim, &request).await;
    stage.recover().await;

    cut_power(stage.all(Role::Aggregator));
    assert_ne!(fs::read(&keyring).unwrap(), older);
    fs::write(&keyring, older).unwrap();
    stage.recover().await;
    assert_eq!(eventually("the same key", ask_for_the_key).await.public, public);
    stage.save_some().await;
    stage.go_to(50).await;
    stage.assert_whole(1).await;
    assert_eq!(stage.counted(late, hours(48, 1)).await, stage.acknowledged(hours(48, 1)));
}

/// Stops every node of `role` for as long as it takes to copy its disk.
pub async fn back_up(stage: &Stage, role: Role, backup: &str) {
    stop_and_copy(stage, role, backup);
    stage.recover().await;
}

fn stop_and_copy(stage: &Stage, role: Role, backup: &str) {
    cut_power(stage.all(role));
    stage.all(role).iter().for_each(|process| copy(&process.data_folder(), &copy_of(process, backup)));
}

pub fn restore(stage: &Stage, role: Role, backup: &str) {
    cut_power(stage.all(role));
    for process in stage.all(role) {
        fs::remove_dir_all(process.data_folder()).unwrap();
        copy(&copy_of(process, backup), &process.data_folder());
    }
    stage.cluster.start_all().unwrap();
}

fn copy_of(process: &Process, backup: &str) -> PathBuf {
    process.data_folder().with_file_name(backup)
}

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}

pub fn edit(file: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    change(&mut bytes);
    fs::write(file, bytes).unwrap();
}

pub fn batch_files(node: &Process) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(node.data_folder().join("store/batches")).unwrap().map(|file| file.unwrap().path())
}

pub fn has_set_data_aside(process: &Process) -> bool {
    let mut files = walkdir::WalkDir::new(process.data_folder()).into_iter().flatten();
    files.any(|file| file.file_name().to_string_lossy().contains("set-aside"))
}

/// Waits until the ledger holds the numbers of the hourly job for `hour`. It does not ask a front for them.
async fn stored(stage: &Stage, hour: u32) -> ReleaseEntry {
    eventually("a stored release", async || {
        let log = stage.log().await?;
        let job = log.jobs().get(&stage.hourly).context("no job")?;
        let entry = *job.releases.get(&hours(hour, 1)).context("not logged")?;
        let ledger = stage.cluster.deployment().ledger()?;
        ensure!(ledger.has_blob(Visibility::Private, &entry.numbers).await?, "not stored");
        Ok(entry)
    })
    .await
}

/// Where the front keeps its copy of a release.
fn spare(stage: &Stage, release: &ReleaseEntry) -> PathBuf {
    stage.all(Role::Front)[0].data_folder().join(format!("private-{}", release.numbers))
}
