//! A power cut just before each sync that a replica makes.
//!
//! The group has one machine, so no peer can make good what its disk has lost.

use power_cut::{Disk, Survivors};
use tokio::runtime::Runtime;

use crate::harness::{Group, OFTEN};

/// Enough to fill several segments, take several checkpoints and reuse the files of purged segments.
const NOTES: usize = 14;
const NOTE_BYTES: usize = 100_000;

#[test]
fn f7_a_power_cut_before_any_sync_damages_nothing_and_loses_nothing_acknowledged() {
    let runtime = Runtime::new().unwrap();
    let group = runtime.block_on(Group::new(1, OFTEN));
    let disk = Disk::holding(&group.folder(0)).unwrap();

    // Each state that the disk could have been left in, with the notes that had been acknowledged before it.
    let (mut crash_points, mut in_first_start) = (Vec::new(), Vec::new());
    let write = async {
        disk.take_crash_points();
        group.start(0).await;
        group.read(0, |_| ()).await;
        in_first_start = disk.take_crash_points();
        for _ in 0..NOTES {
            let acknowledged = group.acknowledged.lock().unwrap().clone();
            group.try_write(0, NOTE_BYTES).await.unwrap();
            crash_points.extend(disk.take_crash_points().into_iter().map(|it| (it, acknowledged.clone())));
        }
        group.kill_all().await;
    };
    // The runtime's threads must be started from the one that uses the disk.
    disk.run(|| Runtime::new().unwrap().block_on(write)).unwrap();
    let recorded = crash_points.len();

    let restart = async {
        disk.lose_unsynced(Survivors::Nothing).unwrap();
        loop {
            group.start(0).await;
            assert_eq!(group.set_aside(0), 0, "it found damage at crash point {}", crash_points.len());
            group.check_nothing_lost().await;
            group.kill_all().await;
            let Some((image, acknowledged)) = crash_points.pop() else { return };
            disk.restore(&image).unwrap();
            *group.acknowledged.lock().unwrap() = acknowledged;
        }
    };
    runtime.block_on(restart);
    assert!(recorded > 3 * NOTES, "there were only {recorded} crash points");

    // A group that starts on empty disks always reports a possible loss, and so does one whose first start was cut short.
    for image in in_first_start {
        disk.restore(&image).unwrap();
        runtime.block_on(async {
            group.start(0).await;
            group.write(0, 1).await;
            assert_eq!(group.set_aside(0), 0, "it found damage after a cut in its first start");
            group.kill_all().await;
        });
    }
}
