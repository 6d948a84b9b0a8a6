//! Disks that are tampered with, damaged, full or someone else's.

use std::collections::HashSet;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use replica::{Config, StartError, Unavailable};
use tokio::runtime::Runtime;

use crate::harness::{Group, OFTEN, RARELY, SECRET, files};

fn log(folder: &Path) -> PathBuf {
    folder.join("sealed/log")
}

fn checkpoint(folder: &Path) -> PathBuf {
    folder.join("sealed/checkpoint")
}

fn parts(folder: &Path) -> Vec<PathBuf> {
    files(&checkpoint(folder)).into_iter().filter(|file| file.file_name().unwrap().len() > 20).collect()
}

fn segments(folder: &Path) -> Vec<PathBuf> {
    let numbered = |file: &PathBuf| file.file_name().unwrap().to_string_lossy().parse::<u64>().is_ok();
    files(&log(folder)).into_iter().filter(numbered).collect()
}

fn edit(file: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    change(&mut bytes);
    fs::write(file, bytes).unwrap();
}

#[tokio::test]
async fn a16_tampered_files_are_detected_and_the_replica_rebuilds() {
    // Each is given the victim's folder, and a copy of it from an earlier time.
    let attacks: [fn(&Path, &Path); 10] = [
        |now, _| fs::remove_file(log(now).join("head")).unwrap(),
        |now, _| fs::remove_dir_all(log(now)).unwrap(),
        |now, _| segments(now).iter().for_each(|file| fs::remove_file(file).unwrap()),
        |now, _| {
            segments(now)
                .iter()
                .for_each(|file| edit(file, |bytes| bytes.iter_mut().step_by(999).for_each(|b| *b ^= 1)))
        },
        |now, _| fs::remove_file(checkpoint(now).join("manifest")).unwrap(),
        |now, _| parts(now).iter().for_each(|file| fs::remove_file(file).unwrap()),
        |now, _| parts(now).iter().for_each(|file| edit(file, |bytes| bytes[3] ^= 1)),
        |now, then| parts(now).iter().for_each(|file| _ = fs::copy(&parts(then)[0], file).unwrap()),
        |now, _| _ = fs::copy(log(now).join("head"), checkpoint(now).join("manifest")).unwrap(),
        |now, then| {
            fs::remove_dir_all(checkpoint(now)).unwrap();
            fs::rename(checkpoint(then), checkpoint(now)).unwrap();
        },
    ];
    let group = Group::running(3, OFTEN).await;
    for (number, attack) in attacks.into_iter().enumerate() {
        group.write_past_a_purge(2).await;
        group.kill_all().await;
        let earlier = group.back_up(2);
        group.start_all().await;
        group.write_past_a_purge(2).await;
        group.kill_all().await;
        attack(&group.folder(2), earlier.path());
        group.start_all().await;
        group.check_nothing_lost().await;
        assert_eq!(group.set_aside(2), 1, "attack {number} went unnoticed");
        fs::remove_dir_all(group.folder(2).join("set-aside-first")).unwrap();
    }
}

#[tokio::test]
async fn a17_a_checkpoint_rewrites_what_is_not_frozen_even_if_it_is_unchanged() {
    let group = Group::running(1, 1).await;
    let part = async || {
        // Freezing the same bytes again changes nothing, but is enough to cause a checkpoint.
        let before = parts(&group.folder(0));
        group.freeze(0, vec![0; 5000]).await;
        let mut now = Vec::new();
        group
            .until("a checkpoint is written", || {
                now = parts(&group.folder(0))
                    .into_iter()
                    .filter_map(|file| Some((fs::read(&file).ok()?, file)))
                    .collect();
                now.sort_by_key(|(bytes, _)| bytes.len());
                now.len() == 2 && !now[0].0.is_empty() && now[1].0.len() > 5000 && !before.contains(&now[0].1)
            })
            .await;
        <[_; 2]>::try_from(now).unwrap()
    };
    let ([live, frozen], [live_again, frozen_again]) = (part().await, part().await);
    assert_eq!(frozen, frozen_again);
    assert_eq!(live.0.len(), live_again.0.len());
    assert_ne!(live.0, live_again.0);
}

#[tokio::test]
async fn nothing_reaches_a_disk_in_the_clear() {
    let group = Group::running(1, OFTEN).await;
    group.freeze(0, SECRET.to_vec()).await;
    group.write_past_a_purge(0).await;
    group.kill_all().await;
    for file in files(&group.folder(0)) {
        assert!(!fs::read(&file).unwrap().windows(SECRET.len()).any(|bytes| bytes == SECRET), "{file:?}");
    }
}

#[tokio::test]
async fn f11_a_damaged_log_counts_as_empty_rather_than_short() {
    let group = Group::running(3, RARELY).await;
    group.write(0, 20).await;
    group.check_nothing_lost().await;
    group.kill_all().await;
    for machine in [0, 1] {
        edit(&segments(&group.folder(machine))[0], |bytes| bytes[30] ^= 1);
    }
    group.start_all().await;
    assert_eq!(group.read(0, |it| it.losses().pop()).await, Some(Some(replica::Loss::Anything)));
    assert_eq!((group.set_aside(0), group.set_aside(1), group.set_aside(2)), (1, 1, 0));
}

#[tokio::test]
async fn f11_a_replica_whose_disk_fills_stops_and_acknowledges_nothing() {
    let group = Group::running(1, OFTEN).await;
    // The log's next segment will be a device that is always full.
    std::os::unix::fs::symlink("/dev/full", log(&group.folder(0)).join("1")).unwrap();
    let mut outcome = Ok(());
    for _ in 0..100 {
        outcome = outcome.and(group.try_write(0, 10_000).await);
    }
    assert_eq!(outcome, Err(Unavailable::Stopped));
    assert!(group.replica(0).failed().await.to_string().contains("log"));
    assert_eq!(group.replica(0).read(|_| ()), Err(Unavailable::Stopped));

    group.kill_all().await;
    fs::remove_file(log(&group.folder(0)).join("1")).unwrap();
    fs::write(log(&group.folder(0)).join("1"), []).unwrap();
    group.start_all().await;
    group.check_nothing_lost().await;
}

/// The machine is alone, so nothing could refill a disk that it set aside.
#[test]
fn f11_a_replica_starts_although_the_block_of_a_failed_write_cannot_be_read() {
    let runtime = Runtime::new().unwrap();
    let group = runtime.block_on(Group::running(1, RARELY));
    runtime.block_on(group.kill_all());
    let newest = segments(&group.folder(0)).pop().unwrap();
    let end = fs::metadata(&newest).unwrap().len();
    edit(&newest, |bytes| bytes.extend([1; 4096]));
    // The second start finds the block in a segment that is no longer the newest.
    for _ in 0..2 {
        let start = || {
            power_cut::fail_reads_of_this_thread(&newest, end).unwrap();
            assert!(fs::read(&newest).is_err());
            Runtime::new().unwrap().block_on(group.start(0));
        };
        std::thread::scope(|scope| _ = scope.spawn(start));
        runtime.block_on(async {
            let replica = group.replica(0);
            tokio::select! {
                () = group.check_nothing_lost() => {}
                failure = replica.failed() => panic!("{failure}"),
            }
            drop(replica);
            group.kill_all().await;
        });
    }
    assert_eq!(group.set_aside(0), 0);
}

#[tokio::test]
async fn a_folder_in_use_or_of_another_deployment_is_left_alone() {
    let group = Group::running(1, RARELY).await;
    assert!(matches!(group.start_with(0, group.config(0)).await, Err(StartError::Locked(_))));
    group.kill_all().await;
    let error =
        group.start_with(0, Config { deployment: "other".into(), ..group.config(0) }).await.unwrap_err();
    assert!(matches!(error, StartError::Foreign { .. }), "{error}");

    edit(&group.folder(0).join("label"), |bytes| bytes[9] ^= 1);
    group.start_all().await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn a_folder_sealed_under_another_key_is_set_aside() {
    let group = Group::running(3, RARELY).await;
    group.kill(&[1]).await;
    group.start_with(1, Config { sealing_key: [99; 32].into(), ..group.config(1) }).await.unwrap();
    group.check_nothing_lost().await;
    assert_eq!(group.set_aside(1), 1);
}

#[tokio::test]
async fn the_disk_levels_off() {
    let group = Group::running(3, OFTEN).await;
    group.write(0, 1500).await;
    let used =
        |machine| files(&group.folder(machine)).iter().flat_map(fs::metadata).map(|it| it.len()).sum::<u64>();
    group.until("old segments are gone", || (0..3).all(|machine| used(machine) < 12 * OFTEN)).await;
}

/// Two clones write the same notes, so any key and nonce that they both use, or that one uses twice, gives equal bytes.
#[tokio::test]
async fn no_keystream_is_used_twice_not_even_by_a_disk_that_was_rolled_back() {
    let group = Group::running(1, OFTEN).await;
    group.kill_all().await;
    let (backup, mut seen) = (group.back_up(0), HashSet::new());
    let sealed =
        |folder: &Path| files(&folder.join("sealed")).into_iter().map(|file| fs::read(file).unwrap());
    // Padding and the headers in the clear have zeros.
    let is_ciphertext = |bytes: &&[u8; 16]| !bytes.contains(&0);
    let old: HashSet<[u8; 16]> =
        sealed(backup.path()).flat_map(|file| Vec::from_iter(file.array_windows().copied())).collect();
    for _ in 0..2 {
        group.restore(0, &backup);
        group.start(0).await;
        group.write(0, 40).await;
        group.kill_all().await;
        for file in sealed(&group.folder(0)) {
            let mut new = file.array_windows().filter(is_ciphertext).filter(|bytes| !old.contains(*bytes));
            assert!(new.all(|bytes| seen.insert(*bytes)), "the same ciphertext was written twice");
        }
    }
    assert!(seen.len() > 100_000);
}

#[tokio::test]
async fn old_commands_leave_the_disk_however_little_is_written() {
    let group = Group::running(3, RARELY).await;
    group.write(0, 100).await;
    let (written, mut days) = (group.status(0).applied, 0..10);
    let log_bytes = |machine| {
        segments(&group.folder(machine)).iter().flat_map(fs::metadata).map(|it| it.len()).sum::<u64>()
    };
    while !(0..3).all(|machine| group.replica(machine).has_deleted(written) && log_bytes(machine) < 500_000) {
        let day = days.next().expect("the notes are still on a disk after ten days");
        group.freeze(0, format!("a new day {day}").into()).await;
        let has_a_checkpoint = |machine| parts(&group.folder(machine)).len() == day + 2;
        group.until("each has a checkpoint", || (0..3).all(has_a_checkpoint)).await;
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    }
    group.kill_all().await;
    group.start_all().await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn f11_a_bit_that_flips_in_an_old_part_is_mended_from_a_peer_before_another_machine_needs_it() {
    const LENGTH: usize = 300_000;
    let group = Group::running(3, OFTEN).await;
    let [leader, follower, _] = group.by_role().await;
    group.freeze(leader, vec![7; LENGTH]).await;
    for machine in 0..3 {
        group.write_past_a_purge(machine).await;
    }
    let is_it = |file: &PathBuf| {
        fs::metadata(file).is_ok_and(|it| (LENGTH..LENGTH + 100).contains(&(it.len() as usize)))
    };
    let copies = || parts(&group.folder(leader)).into_iter().filter(is_it);
    let damaged = copies().next().unwrap();
    edit(&damaged, |bytes| bytes[3] ^= 1);
    group
        .until("the damaged part is written anew", || {
            copies().any(|file| file != damaged) && !damaged.exists()
        })
        .await;

    group.kill(&[follower]).await;
    group.wipe(follower);
    group.start(follower).await;
    group.until_voters(&[0, 1, 2]).await;
    group.kill_all().await;
    group.start_all().await;
    group.check_nothing_lost().await;
    for machine in 0..3 {
        assert_eq!(group.set_aside(machine), 0);
        assert_eq!(group.read(machine, |notebook| notebook.frozen.clone()).await, [vec![7; LENGTH]]);
    }
}

/// Unless each is mended, the next start finds all three disks damaged.
#[tokio::test]
async fn q2_bits_that_flip_in_a_log_its_head_and_a_manifest_are_mended_before_the_next_start() {
    let group = Group::running(3, RARELY).await;
    group.freeze(0, b"a new day".into()).await;
    let manifest = checkpoint(&group.folder(2)).join("manifest");
    group.until("there is a checkpoint", || manifest.exists()).await;
    group.write(0, 5).await;
    group.check_nothing_lost().await;

    let victims = [segments(&group.folder(0)).pop().unwrap(), log(&group.folder(1)).join("head"), manifest];
    let first_block = |file: &PathBuf| fs::read(file).ok().map(|bytes| bytes[..bytes.len().min(40)].to_vec());
    let damaged = victims.each_ref().map(|file| {
        let mut bytes = first_block(file).unwrap();
        bytes[30] ^= 1;
        fs::File::options().write(true).open(file).unwrap().write_all(&bytes).unwrap();
        Some(bytes)
    });
    let are_mended = || victims.iter().zip(&damaged).skip(1).all(|(file, bytes)| first_block(file) != *bytes);
    group.until("the head and the manifest are written anew", are_mended).await;
    let last = group.status(0).applied;
    group.until("the segment is given up", || group.replica(0).has_deleted(last)).await;

    group.kill_all().await;
    group.start_all().await;
    group.check_nothing_lost().await;
    assert_eq!([0, 1, 2].map(|machine| group.set_aside(machine)), [0; 3]);
}
