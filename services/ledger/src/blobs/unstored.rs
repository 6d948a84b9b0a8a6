//! Which charged releases have no numbers in the blob store. Every node and front asks that every few seconds.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

use ledger_client::Visibility::Private;
use protocol::{Entry, decode};
use tlog::Hash;
use transport::Problem;

use super::{shelves::Shelves, store::BlobStore};
use crate::{
    errors::{in_background, unavailable},
    log::{local::LocalLog, state::State},
};

pub(crate) struct Unstored {
    log: Arc<LocalLog>,
    store: Arc<BlobStore>,
    lacked: Mutex<Lacked>,
}

/// The charged numbers that our own shelves lack, as of some of the log.
#[derive(Default)]
struct Lacked {
    numbers: BTreeSet<Hash>,
    /// How many entries they follow from.
    read: u64,
    /// The root of those entries, and the shelves' losses. If either changes, all is read again.
    basis: (Option<Hash>, u64),
}

impl Unstored {
    pub fn new(log: Arc<LocalLog>, store: Arc<BlobStore>) -> Self {
        Self { log, store, lacked: Mutex::default() }
    }

    /// As [`BlobStore::absent_among`] all the charged numbers. While the proposers have the same blobs, it looks only at the newest releases.
    pub async fn releases(self: &Arc<Self>) -> Result<Vec<Hash>, Problem> {
        let (digest, reader) = (self.store.shelves.digest(), self.clone());
        let update = move || {
            let mut lacked = reader.lacked.lock().expect("no holder panics");
            reader.log.read(|state| lacked.update(state, &reader.store.shelves))
        };
        let lacked = in_background(update).await?.map_err(unavailable)?;
        // A blob that has come meanwhile may be on our disk alone.
        if self.store.shelves.digest() == digest {
            let theirs = self.store.names_at_peers(digest).await?;
            if theirs.iter().all(Option::is_none) && self.store.elector.is_majority(1 + theirs.len()) {
                return Ok(lacked);
            }
        }
        let reader = self.clone();
        let charged = in_background(move || reader.log.read(charged)).await?.map_err(unavailable)?;
        self.store.absent_among(Private, charged).await
    }
}

fn charged(state: &State) -> Vec<Hash> {
    let charged = state.catalog.jobs().values().flat_map(|logged| logged.releases.values());
    charged.map(|entry| entry.numbers).collect()
}

impl Lacked {
    fn update(&mut self, state: &State, shelves: &Shelves) -> Vec<Hash> {
        let (catalog, losses) = (&state.catalog, shelves.losses());
        if self.basis != (state.tree.root(self.read), losses) {
            *self = Self::default();
        }
        for entry in &catalog.entries()[self.read as usize..] {
            if let Ok(Entry::Release(release)) = decode(entry) {
                self.numbers.extend(catalog.releases_of(&release.numbers).next().map(|it| it.numbers));
            }
        }
        self.numbers.retain(|numbers| !shelves.has(Private, *numbers));
        self.read = state.tree.size();
        self.basis = (state.tree.root(self.read), losses);
        self.numbers.iter().copied().collect()
    }
}
