//! Chunks on the disk of an issuer or a keeper: a file for each, with the chunk's name.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::ErrorKind,
    ops::Bound,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
};

use anyhow::{Context, Result};
use platform::{create_folder, remove_unfinished, replace_file};
use tokio::task::spawn_blocking;
use transport::Bytes;

use crate::ChunkName;

/// Clones are the same one.
#[derive(Clone)]
pub struct ChunkFolder {
    path: PathBuf,
    held: Arc<Mutex<Held>>,
}

struct Held {
    /// Those that would survive a power cut, and are not known to be damaged.
    names: BTreeSet<ChunkName>,
    last_scrubbed: Option<ChunkName>,
}

impl ChunkFolder {
    /// Its name within a data folder.
    pub const NAME: &str = "issuer-chunks";

    /// It blocks.
    pub fn open(data_folder: &Path) -> Result<Self> {
        let path = data_folder.join(Self::NAME);
        let list = || {
            create_folder(&path)?;
            remove_unfinished(&path)?;
            // A process that crashed may have named a file, and never synced the name.
            File::open(&path)?.sync_all()?;
            fs::read_dir(&path)?.collect::<Result<Vec<_>, _>>()
        };
        let files = list().with_context(|| format!("cannot use {}", path.display()))?;
        let names = files.iter().filter_map(|file| ChunkName::parse(file.file_name().to_str()?)).collect();
        Ok(Self { path, held: Mutex::new(Held { names, last_scrubbed: None }).into() })
    }

    /// Its chunks.
    pub fn names(&self) -> BTreeSet<ChunkName> {
        self.held().names.clone()
    }

    /// `None` if it lacks that chunk. One that cannot be read whole is lacking from then on, so that it is fetched again.
    pub async fn get(&self, name: ChunkName) -> Option<Bytes> {
        self.held().names.get(&name)?;
        let path = self.file(name);
        let read = move || fs::read(path).ok().filter(|bytes| ChunkName::of(name.run, bytes) == name);
        let bytes = spawn_blocking(read).await.ok()?;
        if bytes.is_none() {
            self.held().names.remove(&name);
        }
        bytes.map(Bytes::from)
    }

    /// Once this returns, the chunk outlives a power cut.
    pub async fn put(&self, name: ChunkName, bytes: Bytes) -> Result<()> {
        let path = self.file(name);
        spawn_blocking(move || replace_file(path, &bytes)).await??;
        self.held().names.insert(name);
        Ok(())
    }

    /// Reads the next of its chunks in turn, so that damage is found before they are needed.
    pub async fn scrub(&self) {
        let next = {
            let Held { names, last_scrubbed } = &mut *self.held();
            let after = last_scrubbed.map_or(Bound::Unbounded, Bound::Excluded);
            *last_scrubbed = names.range((after, Bound::Unbounded)).next().or(names.first()).copied();
            *last_scrubbed
        };
        if let Some(name) = next {
            self.get(name).await;
        }
    }

    /// Deletes the chunks of the runs that begin before `run`.
    pub async fn forget_before(&self, run: u32) -> Result<()> {
        let old = Vec::from_iter(self.held().names.iter().copied().take_while(|name| name.run < run));
        for name in old {
            let path = self.file(name);
            match spawn_blocking(move || fs::remove_file(path)).await? {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => self.held().names.remove(&name),
            };
        }
        Ok(())
    }

    fn file(&self, name: ChunkName) -> PathBuf {
        self.path.join(name.to_string())
    }

    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().expect("no holder panics")
    }
}
