//! A spare copy, on this front's disk, of the directory and of blobs. They are for a ledger
//! that has lost its disks. A front that loses its own fetches them again.

use std::{fs, path::Path, sync::Arc};

use anyhow::Result;
use bytes::Bytes;
use host::DataFolder;
use ledger_client::{DirectoryCopy, Shelf};
use protocol::{Hash, decode, encode};
use tokio::{sync::watch, task::spawn_blocking};

const DIRECTORY_FILE: &str = "directory";

/// A blob's shelf and hash.
pub type Name = (Shelf, Hash);

/// One file for each. Clones share the folder.
#[derive(Clone)]
pub struct Spares {
    folder: Arc<DataFolder>,
    /// Why the last write failed, if it did.
    failure: watch::Sender<Option<String>>,
}

impl Spares {
    pub fn open(folder: &Path, deployment: &str) -> Result<Self> {
        Ok(Self {
            folder: Arc::new(DataFolder::claim(folder, deployment)?),
            failure: watch::Sender::default(),
        })
    }

    /// Once this returns, the blob outlives a power cut.
    pub async fn store(&self, name: Name, blob: Bytes) -> Result<()> {
        self.write(file_name(name), blob).await
    }

    /// `None` if it is missing, damaged or unreadable.
    pub async fn load(&self, name: Name) -> Option<Bytes> {
        let blob = self.on_disk(move |folder| {
            Ok(folder.load(&file_name(name))?.filter(|blob| Hash::of(blob) == name.1))
        });
        blob.await.inspect_err(|why| tracing::warn!("{why:#}")).ok()?.map(Bytes::from)
    }

    /// The blobs that have a file.
    pub async fn names(&self) -> Result<Vec<Name>> {
        self.on_disk(|folder| {
            Ok(fs::read_dir(folder.path())?
                .filter_map(|file| parse(file.ok()?.file_name().to_str()?))
                .collect())
        })
        .await
    }

    pub async fn store_directory(&self, copies: &[DirectoryCopy]) -> Result<()> {
        self.write(DIRECTORY_FILE.to_owned(), encode(&copies).into()).await
    }

    /// Empty if it is missing, damaged or unreadable.
    pub async fn directory(&self) -> Vec<DirectoryCopy> {
        let bytes = self.on_disk(|folder| folder.load(DIRECTORY_FILE)).await;
        bytes.ok().flatten().and_then(|bytes| decode(&bytes).ok()).unwrap_or_default()
    }

    /// For the status. Writes that fail are tried again, so this ends when the disk is mended.
    pub fn problem(&self) -> Option<String> {
        self.failure
            .borrow()
            .as_ref()
            .map(|why| format!("it cannot write its spare copies of releases: {why}"))
    }

    async fn write(&self, file: String, bytes: Bytes) -> Result<()> {
        let outcome = self.on_disk(move |folder| folder.store(&file, &bytes)).await;
        self.failure.send_replace(outcome.as_ref().err().map(|why| why.root_cause().to_string()));
        outcome
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&DataFolder) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let folder = self.folder.clone();
        spawn_blocking(move || work(&folder)).await?
    }
}

fn file_name((shelf, hash): Name) -> String {
    format!("{}-{hash}", shelf.name())
}

fn parse(file_name: &str) -> Option<Name> {
    let (shelf, hash) = file_name.split_once('-')?;
    Some(([Shelf::Public, Shelf::Private].into_iter().find(|it| it.name() == shelf)?, hash.parse().ok()?))
}
