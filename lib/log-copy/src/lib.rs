//! A verified copy of the ledger's log, and the views and proofs that phones read from it.
//!
//! Every role that follows the log keeps one. Its old entries are in files, and its catalog forgets the days that are finished,
//! so memory and the time to start follow the live jobs. See journal/cost-that-follows-live-jobs.md.

mod entries;
mod files;
mod horizon;
mod memo;
mod past;
mod snapshot;
mod tile;
mod views;
mod volume;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use admission::spending::{Spending, spending};
use bytes::Bytes;
use merkle_tree::Tree;
use protocol::{
    Advance, Catalog, CheckedOffer, Entry, Hash, Ignored, LoggedJob, ProvenEntry, Slot, Slots, Trust, decode,
};
use segment::Round;
use serde::{Deserialize, Serialize};
use tlog::Witnessed;

pub use entries::Entries;
pub use files::{EntryTooLong, TilePath, decode_bundle, encode_bundle};
pub use past::About;
pub use snapshot::{Saved, keep_saving};
pub use tile::{TILE_WIDTH, TileId};
pub use views::Views;
pub use volume::VOLUME_ENTRIES;

const NO_SLOTS: Slots = Slots { start: Slot(0), end: Slot(0) };

/// The log as of one witnessed checkpoint.
#[derive(Clone)]
pub struct LogCopy {
    /// What the entries add up to, from its horizon on. [`about`](Self::about) knows of earlier days.
    pub catalog: Catalog,
    /// Their hashes, from which proofs are made.
    pub tree: Tree<Entries>,
    /// The signed checkpoint; empty before the first.
    pub note: String,
    /// Since it was last saved.
    ignored: BTreeMap<u64, Ignored>,
    /// The numbers of the `release` entries that charged nothing.
    refused: BTreeSet<u64>,
    /// Where those entries of the tail are that the catalog does not know.
    others: HashMap<Hash, u64>,
    /// Of the jobs whose charges the catalog has forgotten.
    accounts: Arc<Accounts>,
    past: past::Kept,
}

type Accounts = BTreeMap<Hash, Account>;

/// What the log has charged to a job.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Account {
    /// How many releases.
    pub releases: usize,
    /// `None` for a job without noise.
    pub spending: Option<Spending>,
}

impl Account {
    fn of(LoggedJob { job, releases, .. }: &LoggedJob) -> Self {
        Self {
            releases: releases.len(),
            spending: spending(job, releases.values().map(|it| (it.slots, it.share))),
        }
    }
}

impl LogCopy {
    /// A copy of the empty log.
    pub fn new(trust: Arc<Trust>) -> Self {
        let mut log = Self::whole(trust);
        log.catalog.forget_before(Slot(0).day());
        log
    }

    /// The same, with a catalog that also has [every entry](Catalog::entries), until it is saved and sheds them.
    pub fn whole(trust: Arc<Trust>) -> Self {
        let (entries, note, ignored, refused, others, accounts, past) = Default::default();
        Self {
            catalog: Catalog::new(trust),
            tree: Tree(entries),
            note,
            ignored,
            refused,
            others,
            accounts,
            past,
        }
    }

    /// Takes in `advance`, which was checked against `witnessed` from the catalog's present position. Returns whether
    /// it brought anything new.
    pub fn advance(&mut self, advance: Advance, witnessed: &Witnessed) -> bool {
        let is_new = advance.time() > self.catalog.position().time() || !advance.entries().is_empty();
        if is_new {
            advance.entries().iter().for_each(|entry| self.push(entry.clone()));
            self.catalog.witness(advance.time());
            self.note = witnessed.note().to_owned();
        }
        is_new
    }

    /// Appends the log's next entry, on the caller's word.
    pub fn push(&mut self, entry: Bytes) {
        let (index, id) = (self.tree.size(), Hash::leaf(&entry));
        self.tree.0.push(id, entry.clone());
        // Enclaves and phones pass over the records about segments, which bear on no privacy.
        if let Err(why) = self.catalog.push(entry.clone())
            && !matches!(Round::decode(&entry), Ok(Some(_)))
        {
            self.ignored.insert(index, why);
            self.refused.extend(matches!(decode(&entry), Ok(Entry::Release(_))).then_some(index));
        }
        if self.catalog.index_of(&id).is_none() {
            self.others.entry(id).or_insert(index);
        }
    }

    /// Every entry, as logged.
    pub fn entries(&self) -> &Entries {
        &self.tree.0
    }

    /// Where the entry `id` is, if it is recent or its catalog still needs it.
    pub fn index_of(&self, id: &Hash) -> Option<u64> {
        self.catalog.index_of(id).or_else(|| self.others.get(id).copied())
    }

    /// Where `entry` is, even if it is about days that the catalog has forgotten. That may read the disk.
    pub fn find(&self, entry: &[u8]) -> Option<u64> {
        self.index_of(&Hash::leaf(entry)).or_else(|| {
            let span = self.span(entry).filter(|it| !it.is_empty() && it.end <= self.catalog.horizon())?;
            self.bearing_on(span)?.into_iter().find(|(_, it)| it == entry).map(|(index, _)| index)
        })
    }

    /// Why entries have had no effect since it was last saved, by their numbers.
    pub fn ignored(&self) -> &BTreeMap<u64, Ignored> {
        &self.ignored
    }

    /// What a job of its catalog has been charged, however long ago.
    pub fn account(&self, logged: &LoggedJob) -> Account {
        self.accounts.get(&logged.job.id()).copied().unwrap_or_else(|| Account::of(logged))
    }

    /// The offer that is current at the checkpoint's witnessed time.
    pub fn current_offer(&self) -> Option<&Arc<CheckedOffer>> {
        self.catalog.current_offer(Slot::at(self.catalog.position().time()))
    }

    /// The entry `id`, with its proof in the tree of `size` entries.
    pub fn prove(&self, id: &Hash, size: u64) -> Option<ProvenEntry> {
        let index = self.index_of(id)?;
        Some(ProvenEntry {
            index,
            proof: self.tree.inclusion(index, size)?,
            entry: self.entries().get(index)?,
        })
    }
}

impl From<&Catalog> for LogCopy {
    /// Of a catalog that has every entry.
    fn from(catalog: &Catalog) -> Self {
        let mut log = Self::new(catalog.trust().clone());
        catalog.entries().iter().for_each(|entry| log.push(entry.clone()));
        log.catalog.witness(catalog.position().time());
        log
    }
}
