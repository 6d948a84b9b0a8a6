//! Files that survive a power cut, in a folder that one process owns.

use std::{
    fs::{self, File, Permissions, TryLockError},
    io::{ErrorKind, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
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

/// Replaces the file at `path`. Once this returns, the new bytes are on the disk; a crash or an error before then leaves the old
/// file or the new one, never a mixture.
///
/// It keeps its owner and permissions, since root may do this for the user that the roles run as. A new file is readable by
/// the owner of its folder alone.
pub fn replace_file(path: impl AsRef<Path>, bytes: &[u8]) -> Result<()> {
    replace(path.as_ref(), bytes, 0o600)
}

/// The same, but the umask says who may read a new file, as for one that a shell makes.
pub fn replace_ordinary_file(path: impl AsRef<Path>, bytes: &[u8]) -> Result<()> {
    replace(path.as_ref(), bytes, 0o666)
}

fn replace(path: &Path, bytes: &[u8], new_mode: u32) -> Result<()> {
    let replace = || {
        let (folder, old) = (File::open(parent(path))?, if_present(fs::metadata(path))?);
        let mode = Permissions::from_mode(if old.is_some() { 0o600 } else { new_mode });
        let mut file =
            tempfile::Builder::new().prefix(UNFINISHED).permissions(mode).tempfile_in(parent(path))?;
        let (new, like) = (file.as_file().metadata()?, old.clone().map_or_else(|| folder.metadata(), Ok)?);
        if new.uid() == 0 && (like.uid(), like.gid()) != (0, new.gid()) {
            // Root cannot do this within a user namespace, or on some network disks.
            _ = fchown(file.as_file(), Some(like.uid()), Some(like.gid()));
        }
        if let Some(old) = old.filter(|old| old.permissions() != new.permissions()) {
            file.as_file().set_permissions(old.permissions())?;
        }
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        folder.sync_all()
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

/// As [`replace_file`], for a file that is no secret, and that every user may read.
pub fn replace_public_file(path: impl AsRef<Path>, bytes: &[u8]) -> Result<()> {
    let path = path.as_ref();
    replace_file(path, bytes)?;
    fs::set_permissions(path, Permissions::from_mode(0o644))
        .with_context(|| format!("cannot share {}", path.display()))
}

/// Renames a file within its folder. Once this returns, that outlives a power cut.
pub fn rename_file(from: &Path, to: &Path) -> Result<()> {
    let rename = || fs::rename(from, to).and_then(|()| File::open(parent(to))?.sync_all());
    rename().with_context(|| format!("cannot rename {}", from.display()))
}

/// The bytes of a file, or `None` if there is no such file. One that cannot be read is an error.
pub fn read_if_present(path: &Path) -> Result<Option<Vec<u8>>> {
    if_present(fs::read(path)).with_context(|| format!("cannot read {}", path.display()))
}

fn if_present<T>(outcome: std::io::Result<T>) -> std::io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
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
        load_checked(&self.path.join(name))
    }
}

/// As [`DataFolder::load`], for a reader who has not claimed the folder.
pub fn load_checked(path: &Path) -> Result<Option<Vec<u8>>> {
    let Some(file) = read_if_present(path)? else { return Ok(None) };
    match file.split_at_checked(checksum_line(&[]).len()) {
        Some((line, bytes)) if line == checksum_line(bytes).as_bytes() => Ok(Some(bytes.to_vec())),
        _ => {
            tracing::warn!("{} is corrupt, and counts as missing", path.display());
            Ok(None)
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
