//! The blobs on this proposer's own disk: a store for each shelf.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, MutexGuard},
};

use bytes::Bytes;
use ledger_client::Visibility;
use platform::DataFolder;
use protocol::encode;
use store::{Error, Store};
use tlog::Hash;

use crate::Config;

/// A blob's shelf and hash.
pub(crate) type Name = (Visibility, Hash);

pub(super) const ALL: [Visibility; 2] = [Visibility::Public, Visibility::Private];

/// Clones are the same shelves.
#[derive(Clone)]
pub(crate) struct Shelves {
    stores: [Store; 2],
    index: Arc<Mutex<Index>>,
}

/// A put that was cancelled may have stored its blob all the same. Repair then adds it here.
#[derive(Default)]
struct Index {
    names: BTreeSet<Name>,
    /// The exclusive or of their hashes.
    digest: Hash,
    /// How often one has turned out to be damaged.
    losses: u64,
}

impl Shelves {
    /// It blocks.
    pub fn open(config: &Config) -> anyhow::Result<Self> {
        let mut index = Index::default();
        let [public, private] = ALL.map(|shelf| {
            let store = Store::open(
                DataFolder::claim(config.folder.join(shelf.name()), &config.trust.deployment)?,
                0,
            )?;
            store.list_blobs().into_iter().for_each(|hash| index.note((shelf, hash), true));
            anyhow::Ok(store)
        });
        Ok(Self { stores: [public?, private?], index: Arc::new(index.into()) })
    }

    pub fn has(&self, shelf: Visibility, hash: Hash) -> bool {
        self.index().names.contains(&(shelf, hash))
    }

    pub async fn put(&self, shelf: Visibility, blob: Bytes) -> Result<(), Error> {
        let hash = self.stores[shelf as usize].put_blob(blob).await?;
        self.index().note((shelf, hash), true);
        Ok(())
    }

    /// A blob that turns out to be damaged is missing from then on.
    pub(super) async fn get(&self, (shelf, hash): Name) -> Result<Option<Bytes>, Error> {
        if !self.has(shelf, hash) {
            return Ok(None);
        }
        let blob = self.stores[shelf as usize].get_blob(hash).await;
        if matches!(blob, Ok(None) | Err(Error::Damaged)) {
            self.index().note((shelf, hash), false);
        }
        blob
    }

    pub(super) async fn length(&self, (shelf, hash): Name) -> Result<Option<u64>, Error> {
        if self.has(shelf, hash) { self.stores[shelf as usize].blob_length(hash).await } else { Ok(None) }
    }

    /// Equal on two proposers that have the same blobs.
    pub(super) fn digest(&self) -> Hash {
        self.index().digest
    }

    /// While this stays the same, every blob that it had is still there.
    pub(super) fn losses(&self) -> u64 {
        self.index().losses
    }

    /// The digest, and the names in order.
    pub(super) fn list(&self) -> (Hash, Vec<Name>) {
        let index = self.index();
        (index.digest, index.names.iter().copied().collect())
    }

    fn index(&self) -> MutexGuard<'_, Index> {
        self.index.lock().expect("no holder panics")
    }
}

impl Index {
    fn note(&mut self, name: Name, is_here: bool) {
        let is_news = if is_here { self.names.insert(name) } else { self.names.remove(&name) };
        if is_news {
            self.losses += u64::from(!is_here);
            self.digest.0.iter_mut().zip(Hash::of(&encode(&name)).0).for_each(|(ours, byte)| *ours ^= byte);
        }
    }
}
