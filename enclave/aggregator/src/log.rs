//! What the enclave knows of the ledger. It checks the witnesses' signatures itself, so the host cannot make up an entry or a time.

use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard};

use bytes::Bytes;
use protocol::{Catalog, Day, LogUpdate, Trust};

use crate::api::Refusal;

/// A catalog that moves only from one witnessed checkpoint to another. Its clones share it.
#[derive(Clone)]
pub(crate) struct Log(pub Arc<RwLock<Catalog>>);

/// A copy of that catalog, with further entries that no checkpoint has proven yet. Nothing reads it.
pub(crate) type Unproven = Mutex<Option<Catalog>>;

impl Log {
    pub fn new(trust: Arc<Trust>) -> Self {
        Self(Arc::new(Catalog::new(trust).into()))
    }

    /// Uploads can come to wait for this guard. So hold it briefly, and never two at once.
    pub fn catalog(&self) -> RwLockReadGuard<'_, Catalog> {
        self.0.read().expect("no holder panics")
    }

    /// Takes in a page of a log that is too long to hold.
    pub fn read_ahead(&self, unproven: &Unproven, forget_before: Day, entries: Vec<Bytes>) {
        let mut unproven = unproven.lock().expect("no holder panics");
        let catalog = unproven.get_or_insert_with(|| self.catalog().clone());
        catalog.forget_before(forget_before);
        entries.into_iter().for_each(|entry| drop(catalog.push(entry)));
    }

    /// Returns the checkpoint, as a signed note. It must prove all that was read `ahead`, too.
    pub fn follow(&self, ahead: Option<Catalog>, update: LogUpdate) -> Result<String, Refusal> {
        let mut catalog = self.0.write().expect("no holder panics");
        let checked =
            ahead.as_ref().unwrap_or(&catalog).position().clone().check(update, &catalog.trust().ledger);
        let (advance, witnessed) = checked.map_err(Refusal::because)?;
        ahead.into_iter().for_each(|ahead| *catalog = ahead);
        catalog.advance(advance);
        Ok(witnessed.note().to_owned())
    }
}
