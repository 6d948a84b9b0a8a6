//! The blobs that this front has served. Keeping them spares the ledger when a fleet fetches a new model, and lets
//! us give them back to a ledger that has lost its disks.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use bytes::Bytes;
use ledger_client::{Ledger, LedgerError, Shelf};
use protocol::Hash;

use crate::mirror::Mirror;

/// Beyond either of these, all are dropped.
const MAX_KEPT_BYTES: usize = 256 << 20;
const MAX_KEPT_BLOBS: usize = 4096;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Both shelves of the ledger. Clones share what is kept.
#[derive(Clone)]
pub struct Blobs {
    ledger: Ledger,
    kept: Arc<Mutex<HashMap<(Shelf, Hash), Bytes>>>,
}

impl Blobs {
    /// Starts a task that, each time `mirror` regains the ledger, stores again whatever is missing there.
    pub fn start(ledger: Ledger, mirror: &Mirror) -> Self {
        let (blobs, mut contact) = (Self { ledger, kept: Arc::default() }, mirror.contact());
        let keeper = blobs.clone();
        tokio::spawn(async move {
            while contact.changed().await.is_ok() {
                let regained = contact.borrow_and_update().is_some();
                while regained && keeper.give_back().await.is_err() {
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
        });
        blobs
    }

    /// Without asking the ledger.
    pub fn kept_copy(&self, shelf: Shelf, hash: &Hash) -> Option<Bytes> {
        self.kept().get(&(shelf, *hash)).cloned()
    }

    /// `None` if it is neither kept nor stored.
    pub async fn get(&self, shelf: Shelf, hash: &Hash) -> Result<Option<Bytes>, LedgerError> {
        if let Some(blob) = self.kept_copy(shelf, hash) {
            return Ok(Some(blob));
        }
        let Some(blob) = self.ledger.blob(shelf, hash).await? else { return Ok(None) };
        let mut kept = self.kept();
        if kept.len() == MAX_KEPT_BLOBS
            || kept.values().chain([&blob]).map(Bytes::len).sum::<usize>() > MAX_KEPT_BYTES
        {
            kept.clear();
        }
        // A copy, since a small body may be a slice of a connection's much larger buffer.
        kept.insert((shelf, *hash), Bytes::copy_from_slice(&blob));
        Ok(Some(blob))
    }

    async fn give_back(&self) -> Result<(), LedgerError> {
        let kept = self.kept().clone();
        for ((shelf, hash), blob) in kept {
            if !self.ledger.has_blob(shelf, &hash).await? {
                self.ledger.put_blob(shelf, blob).await?;
                tracing::warn!("the ledger had lost blob {}, and has it back", hash.short());
            }
        }
        Ok(())
    }

    fn kept(&self) -> MutexGuard<'_, HashMap<(Shelf, Hash), Bytes>> {
        self.kept.lock().expect("no holder panics")
    }
}
