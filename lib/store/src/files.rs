//! The store's folders, and the names in them.
//!
//! A file's version ends its name, so no damage to its contents can pass for a newer version, nor the reverse.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Result, ensure};
use platform::{DataFolder, create_folder, remove_unfinished};
use serde::{Serialize, de::DeserializeOwned};

const VERSION: u32 = 1;

/// A folder of files, each known by its name without the version: its *stem*.
pub(crate) struct Folder {
    path: PathBuf,
    handle: File,
    /// Keeps other processes out for as long as any thread may still write.
    _claim: Arc<DataFolder>,
}

impl Folder {
    pub fn open(parent: &Arc<DataFolder>, name: &str) -> Result<Self> {
        let path = parent.path().join(name);
        create_folder(&path)?;
        remove_unfinished(&path)?;
        let folder = Self { handle: File::open(&path)?, path, _claim: parent.clone() };
        // A process that was killed may have left names that are not yet durable.
        File::open(parent.path())?.sync_all()?;
        folder.sync()?;
        Ok(folder)
    }

    /// Fails if any file is of a newer version. Files that the store did not make are passed over.
    pub fn stems<T>(&self, parse: impl Fn(&str) -> Option<T>) -> Result<Vec<T>> {
        let mut stems = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            let Some((stem, version)) = name.rsplit_once(".v") else { continue };
            let Ok(version) = version.parse::<u32>() else { continue };
            ensure!(
                version <= VERSION,
                "{name} is of version {version}, and this program reads only up to {VERSION}: run a newer release"
            );
            stems.extend(parse(stem));
        }
        Ok(stems)
    }

    pub fn path_of(&self, stem: impl std::fmt::Display) -> PathBuf {
        self.path.join(format!("{stem}.v{VERSION}"))
    }

    /// The file may come back, until the next [`sync`](Self::sync).
    pub fn remove(&self, stem: impl std::fmt::Display) -> io::Result<()> {
        unless_missing(fs::remove_file(self.path_of(stem))).map(drop)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::fstatvfs(&self.handle)?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }
}

pub(crate) fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// A value as part of a file's name or a URL.
pub(crate) fn to_hex(value: &impl Serialize) -> String {
    hex::encode(protocol::encode(value))
}

/// Takes only what [`to_hex`] gives.
pub(crate) fn from_hex<T: Serialize + DeserializeOwned>(text: &str) -> Option<T> {
    protocol::decode(&hex::decode(text).ok()?).ok().filter(|value| to_hex(value) == text)
}
