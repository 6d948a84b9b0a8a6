//! A write fails for lack of room, amid receipts.

use std::{env, fs, io, path::PathBuf, process::Command};

use deployment::{Process, Role};
use phone::Verdict;

use crate::stage::{Stage, cut_power, eventually};

const IN_A_NAMESPACE: &str = "MAY_MOUNT";
/// A batch fits into this, so the store tries to write. The zeros with which it lengthens its file do not.
const ROOM_LEFT: u64 = 64 << 10;

/// A small file system in memory, under a node's data.
struct SmallDisk<'a>(&'a Process);

impl<'a> SmallDisk<'a> {
    fn under(node: &'a Process) -> Self {
        let disk = Self(node);
        fs::create_dir_all(disk.folder()).unwrap();
        let mount =
            Command::new("mount").args(["-t", "tmpfs", "-o", "size=64m", "disk"]).arg(disk.folder()).status();
        assert!(mount.unwrap().success());
        disk
    }

    fn folder(&self) -> PathBuf {
        self.0.data_folder().with_file_name("")
    }

    /// Takes all but [`ROOM_LEFT`] for a file, which it returns.
    fn fill(&self) -> PathBuf {
        let path = self.folder().join("filler");
        let mut filler = fs::File::create(&path).unwrap();
        assert_eq!(io::copy(&mut io::repeat(1), &mut filler).unwrap_err().kind(), io::ErrorKind::StorageFull);
        filler.set_len(filler.metadata().unwrap().len() - ROOM_LEFT).unwrap();
        path
    }
}

impl Drop for SmallDisk<'_> {
    /// The stage's folder cannot be removed while a disk is mounted in it.
    fn drop(&mut self) {
        self.0.kill();
        Command::new("umount").arg(self.folder()).output().ok();
    }
}

/// To mount that disk, the test runs itself again in a namespace of its own.
#[tokio::test(flavor = "multi_thread")]
async fn f11_a_node_whose_write_fails_for_lack_of_room_holds_all_that_it_acknowledged() {
    if env::var_os(IN_A_NAMESPACE).is_some() {
        return fill_the_disk_that_every_receipt_needs().await;
    }
    let mut again = Command::new("unshare");
    again.args(["--map-root-user", "--mount"]).arg(env::current_exe().unwrap()).env(IN_A_NAMESPACE, "1");
    let output = again.args(["full_disk::", "--nocapture"]).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && said.contains("1 passed"), "{said}");
}

async fn fill_the_disk_that_every_receipt_needs() {
    let stage = Stage::start().await;
    let [a, b, c] = stage.all(Role::Aggregator)[..] else { panic!("a triple has three nodes") };
    // It gets its keys and batches back from the others.
    b.kill();
    let disk = SmallDisk::under(b);
    // With no reserve, nothing is refused before it has been tried.
    stage.configure(b, "/reserve_bytes", 0);
    stage.recover_wholly().await;

    // From here every receipt needs B's word.
    c.kill();
    stage.save_some().await;
    let filler = disk.fill();
    let mut upload = stage.seal().await;
    eventually("a write that fails", async || {
        while stage.send(&upload).await.is_some() {
            upload = stage.seal().await;
            assert!(upload.serial < 10_000, "receipts go on");
        }
        let complaint = stage.tally("status").err().unwrap_or_default();
        if complaint.contains("disk is full") { Ok(()) } else { Err(complaint) }
    })
    .await;

    // With A's disk gone and C's far behind, what was acknowledged can come only from B's.
    cut_power([a, b]);
    fs::remove_dir_all(a.data_folder()).unwrap();
    fs::remove_file(filler).unwrap();
    stage.recover().await;
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}
