//! Files that survive a power cut, in a folder that one process owns.

use std::{
    fs::{self, File, TryLockError},
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tlog::Hash;

/// Says whose folder it is.
const OWNER_FILE: &str = "deployment";

/// Starts the name of a file that is still being written.
const UNFINISHED: &str = ".unfinished-";

/// A process that was just killed may hold its lock for a moment longer.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);

/// Replaces the file at `path`, readable by its owner alone. Once this returns, the new bytes are on
/// the disk; a crash before then leaves the old file or the new one, never a mixture.
pub fn replace_file(path: impl AsRef<Path>, bytes: &[u8]) -> Result<()> {
    let path = path.as_ref();
    let replace = || {
        let mut file = tempfile::Builder::new().prefix(UNFINISHED).tempfile_in(parent(path))?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(parent(path))?.sync_all()
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

/// A folder that belongs to one deployment and, until this is dropped, to this process.
#[derive(Debug)]
pub struct DataFolder {
    path: PathBuf,
    _lock: File,
}

impl DataFolder {
    /// Creates the folder if need be, and locks it. Fails if another process holds it, or another
    /// deployment has used it.
    pub fn claim(path: impl AsRef<Path>, deployment: &str) -> Result<Self> {
        let path = path.as_ref();
        let claim = || {
            create_folder(path)?;
            let folder = Self { path: path.to_owned(), _lock: lock(path)? };
            match folder.load(OWNER_FILE)? {
                None => folder.store(OWNER_FILE, deployment.as_bytes())?,
                Some(owner) => ensure!(
                    owner == deployment.as_bytes(),
                    "it belongs to another deployment, {}, not to {deployment}: choose another folder",
                    String::from_utf8_lossy(&owner)
                ),
            }
            remove_unfinished(path)?;
            Ok(folder)
        };
        claim().with_context(|| format!("cannot use the data folder {}", path.display()))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Replaces the file `name` as [`replace_file`] does, with a checksum on its first line.
    pub fn store(&self, name: &str, bytes: &[u8]) -> Result<()> {
        replace_file(self.path.join(name), &[checksum_line(bytes).as_bytes(), bytes].concat())
    }

    /// What was last [`store`](Self::store)d as `name`, or `None` if the file is missing or corrupt.
    pub fn load(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let path = self.path.join(name);
        let file = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        match file.split_at_checked(checksum_line(&[]).len()) {
            Some((line, bytes)) if line == checksum_line(bytes).as_bytes() => Ok(Some(bytes.to_vec())),
            _ => {
                tracing::warn!("{} is corrupt, and counts as missing", path.display());
                Ok(None)
            }
        }
    }
}

/// Deletes the copies that crashes in [`replace_file`] have left in `folder`. Nobody may be writing there.
pub fn remove_unfinished(folder: &Path) -> std::io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(UNFINISHED) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

fn checksum_line(bytes: &[u8]) -> String {
    format!("{}\n", Hash::of(bytes))
}

/// The lock is on the folder itself, so there is no lock file to go stale or to be restored.
fn lock(path: &Path) -> Result<File> {
    let (folder, started) = (File::open(path)?, Instant::now());
    loop {
        match folder.try_lock() {
            Ok(()) => return Ok(folder),
            Err(TryLockError::Error(error)) => return Err(error.into()),
            Err(TryLockError::WouldBlock) if started.elapsed() > LOCK_PATIENCE => {
                bail!("another process is using it: stop that one, or choose another folder")
            }
            Err(TryLockError::WouldBlock) => thread::sleep(Duration::from_millis(10)),
        }
    }
}

/// Creates a folder and any that are missing above it, and syncs their names. A power cut would otherwise lose even
/// the synced files in them.
pub fn create_folder(path: &Path) -> std::io::Result<()> {
    let missing = path.ancestors().take_while(|folder| !folder.as_os_str().is_empty() && !folder.exists());
    let missing: Vec<_> = missing.collect();
    fs::create_dir_all(path)?;
    missing.into_iter().try_for_each(|folder| File::open(parent(folder))?.sync_all())
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
