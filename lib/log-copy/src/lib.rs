//! A verified copy of the ledger's log, and the views and proofs that phones read from it. No I/O.
//!
//! Fronts and relays each keep one, so both give a phone the same bytes.

mod files;
mod memo;
mod views;

use std::sync::Arc;

use protocol::{Advance, Catalog, CheckedOffer, Hash, ProvenEntry, Slot, Trust};
use tlog::{Tree, Witnessed};

pub use files::{EntryTooLong, TilePath, decode_bundle, encode_bundle};
pub use views::Views;

/// The log as of one witnessed checkpoint.
#[derive(Clone)]
pub struct LogCopy {
    /// What the entries add up to.
    pub catalog: Catalog,
    /// Their hashes, from which proofs are made.
    pub tree: Tree,
    /// The signed checkpoint; empty before the first.
    pub note: String,
}

impl LogCopy {
    /// A copy of the empty log.
    pub fn new(trust: Arc<Trust>) -> Self {
        Self { catalog: Catalog::new(trust), tree: Tree::default(), note: String::new() }
    }

    /// Takes in `advance`, which was checked against `witnessed` from the catalog's present position. Returns whether
    /// it brought anything new.
    pub fn advance(&mut self, advance: Advance, witnessed: &Witnessed) -> bool {
        let is_new = advance.time() > self.catalog.position().time() || !advance.entries().is_empty();
        if is_new {
            advance.entries().iter().for_each(|entry| self.tree.push(Hash::leaf(entry)));
            self.catalog.advance(advance);
            self.note = witnessed.note().to_owned();
        }
        is_new
    }

    /// The offer that is current at the checkpoint's witnessed time.
    pub fn current_offer(&self) -> Option<&Arc<CheckedOffer>> {
        self.catalog.current_offer(Slot::at(self.catalog.position().time()))
    }

    /// The entry `id`, with its proof in the tree of `size` entries.
    pub fn prove(&self, id: &Hash, size: u64) -> Option<ProvenEntry> {
        let index = self.catalog.index_of(id)?;
        let proof = self.tree.inclusion(index, size)?;
        Some(ProvenEntry { index, entry: self.catalog.entries()[index as usize].clone(), proof })
    }
}
