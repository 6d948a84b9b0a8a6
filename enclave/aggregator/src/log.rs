//! What the enclave knows of the ledger. It checks the witnesses' signatures itself, so the host cannot make up an entry or a time.

use std::sync::{Arc, RwLock, RwLockReadGuard};

use protocol::{Catalog, LogUpdate, Trust};

use crate::api::Refusal;

/// A catalog that moves only from one witnessed checkpoint to another. Its clones share it.
#[derive(Clone)]
pub(crate) struct Log(pub Arc<RwLock<Catalog>>);

impl Log {
    pub fn new(trust: Arc<Trust>) -> Self {
        Self(Arc::new(Catalog::new(trust).into()))
    }

    /// Uploads can come to wait for this guard. So hold it briefly, and never two at once.
    pub fn catalog(&self) -> RwLockReadGuard<'_, Catalog> {
        self.0.read().expect("no holder panics")
    }

    pub fn follow(&self, update: LogUpdate) -> Result<(), Refusal> {
        let mut catalog = self.0.write().expect("no holder panics");
        let checked = catalog.position().clone().check(update, &catalog.trust().ledger);
        let (advance, _) = checked.map_err(Refusal::because)?;
        catalog.advance(advance);
        Ok(())
    }
}
