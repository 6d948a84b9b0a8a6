//! Claiming a data folder, and setting aside contents that cannot be used.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use aws_lc_rs::digest;

use super::seal::Sealer;
use super::{read_if_present, replace, sync};
use crate::StartError;

/// A predecessor that was just stopped may take a moment to let go.
const LOCK_WAIT: Duration = Duration::from_secs(2);

/// A folder that is labelled as ours, and locked for as long as this lives.
pub(crate) struct Folder {
    path: PathBuf,
    pub sealer: Sealer,
    _lock: File,
}

impl Folder {
    pub fn claim(path: &Path, label: &str, sealing_key: &[u8; 32]) -> Result<Self, StartError> {
        let disk = |source| StartError::Disk { folder: path.into(), source };
        create_durably(path).map_err(disk)?;
        let lock = lock(path).map_err(disk)?.ok_or_else(|| StartError::Locked(path.into()))?;

        let file = read_if_present(&path.join("label")).map_err(disk)?.unwrap_or_default();
        let file = String::from_utf8_lossy(&file);
        // A label that fails its checksum is nobody's; the seals then show whose the files are.
        match file.lines().next().filter(|found| file == label_file(found)) {
            Some(found) if found == label => {}
            Some(found) => {
                return Err(StartError::Foreign {
                    folder: path.into(),
                    found: found.into(),
                    expected: label.into(),
                });
            }
            None => {
                replace(path, "label", label_file(label).as_bytes()).map_err(disk)?;
                sync(&path.join("..")).map_err(disk)?;
            }
        }
        Ok(Self { path: path.into(), sealer: Sealer::new(sealing_key, label), _lock: lock })
    }

    pub fn log(&self) -> PathBuf {
        self.sealed().join("log")
    }

    pub fn checkpoint(&self) -> PathBuf {
        self.sealed().join("checkpoint")
    }

    /// Makes the inner folders, and makes durable whatever a killed predecessor renamed in them.
    pub fn prepare(&self) -> io::Result<()> {
        let folders = [self.log(), self.checkpoint(), self.sealed(), self.path.clone()];
        folders.iter().try_for_each(|folder| fs::create_dir_all(folder).and_then(|()| sync(folder)))
    }

    /// Leaves the folder empty. The cause may be only a wrong key, so the first data to be set aside is
    /// never deleted. Of any after that, only the latest is kept.
    pub fn set_aside(&self, reason: &dyn std::fmt::Display) -> io::Result<()> {
        let mut aside = self.path.join("set-aside-first");
        if aside.try_exists()? {
            aside.set_file_name("set-aside-latest");
        }
        if aside.try_exists()? {
            fs::remove_dir_all(&aside)?;
        }
        fs::rename(self.sealed(), &aside)?;
        tracing::warn!(
            "this replica's data cannot be used: {reason}. It will rebuild from its peers; once it has, delete {}",
            aside.display()
        );
        Ok(())
    }

    fn sealed(&self) -> PathBuf {
        self.path.join("sealed")
    }
}

/// A power cut loses even synced files, unless the name of every new folder above them was synced too.
fn create_durably(path: &Path) -> io::Result<()> {
    let missing = path.ancestors().take_while(|folder| !folder.as_os_str().is_empty() && !folder.exists());
    let missing: Vec<_> = missing.collect();
    fs::create_dir_all(path)?;
    missing.into_iter().try_for_each(|folder| sync(&folder.join("..")))
}

fn label_file(label: &str) -> String {
    let checksum = digest::digest(&digest::SHA256, label.as_bytes());
    format!("{label}\n{}\n", hex::encode(&checksum.as_ref()[..8]))
}

fn lock(path: &Path) -> io::Result<Option<File>> {
    let folder = File::open(path)?;
    let began = Instant::now();
    while began.elapsed() < LOCK_WAIT {
        match folder.try_lock() {
            Ok(()) => return Ok(Some(folder)),
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(10)),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_and_the_latest_data_to_be_set_aside_are_kept() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::claim(root.path(), "ours", &[0; 32]).unwrap();
        for round in ["1", "2", "3", "4"] {
            folder.prepare().unwrap();
            fs::write(folder.log().join("round"), round).unwrap();
            folder.set_aside(&"a test").unwrap();
        }
        let round = |aside: fs::DirEntry| fs::read_to_string(aside.path().join("log/round")).ok();
        let mut kept: Vec<_> = fs::read_dir(root.path()).unwrap().flatten().filter_map(round).collect();
        kept.sort();
        assert_eq!(kept, ["1", "4"]);
    }
}
