//! What a group's replicas agree on. Every change is a [`Command`], applied in Raft's order. No I/O.

mod checkpoint;
mod closing;
mod counts;
#[cfg(fuzzing)]
#[path = "../../../../fuzz/inside/aggregator.rs"]
pub mod fuzzing;
mod history;
mod ids;
mod keys;
mod releases;
mod spent;
#[cfg(test)]
mod tests;
mod uploads;

use std::{collections::BTreeMap, error::Error, sync::Arc};

use bytes::Bytes;
use protocol::{
    Advance, Catalog, Entry, GroupId, Hash, PublicKey, ReleaseEntry, Slot, Slots, Trust, Verdict, decode,
    service::{Bookmark, KeyRequest},
};
use replica::{Part, StateMachine};
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    counts::{Counts, Totals},
    keys::{MAX_MINTS_PER_DAY, Secret},
    releases::{Charged, Due, PartialName, Piece, Withheld},
    uploads::{Recipient, Records},
};
use self::{history::History, keys::HeldKey, releases::HeldDraft, spent::Spent};

pub(crate) struct State {
    catalog: Catalog,
    keys: BTreeMap<PublicKey, HeldKey>,
    spent: Spent,
    /// Keys made since witnessed time entered its day.
    minted_today: u32,
    /// By job and range.
    drafts: BTreeMap<(Hash, Slots), HeldDraft>,
    /// Acknowledged uploads may be missing, and the slots that they were in have not been marked yet.
    in_doubt: bool,
    history: History,
}

#[derive(Clone)]
pub(crate) struct Context {
    pub trust: Arc<Trust>,
}

/// Each is harmless when applied a second time.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Counts uploads.
    Count(Vec<Records>),
    /// Takes in news from the ledger.
    Follow(Advance),
    /// Makes a key from `secret`, unless one that answers `request` is held or today's are all made.
    Mint { group: GroupId, request: KeyRequest, secret: Secret },
    /// Freezes every open slot before `before`, and drops its ids, and the spent tokens of days that are over.
    Close { before: Slot, mark: Hash },
    /// Begins a doubt if any of these bookmarks is from a history that was lost.
    Compare(Vec<Bookmark>),
    /// Ends a doubt, by marking every slot that it touches as lost.
    GiveUpDoubtfulSlots,
    /// Stores part of a release that has not been charged.
    Draft(Piece),
    /// Forgets a release that the blob store now holds.
    Published(ReleaseEntry),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Reply {
    /// To [`Command::Count`]: for each [`Records`], a verdict for each of its uploads, or none for "retry".
    pub verdicts: Vec<Vec<Verdict>>,
    /// Where the history stands with this command in it.
    pub bookmark: Bookmark,
}

impl State {
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    fn doubt_keys(&mut self) {
        // Keys that were lost whole need no flag: the ledger names them.
        self.in_doubt |= !self.keys.is_empty();
    }

    fn follow(&mut self, advance: Advance) {
        let entries = advance.entries().to_vec();
        let today = |catalog: &Catalog| Slot::at(catalog.position().time()).day();
        let (before, taken) = (today(&self.catalog), self.catalog.advance(advance));
        if today(&self.catalog) > before {
            self.minted_today = 0;
        }
        if taken && !entries.is_empty() {
            self.compare_closes_with_ledger();
            for entry in entries {
                if let Ok(Entry::Release(entry)) = decode(&entry) {
                    self.compare_charge_with_drafts(&entry);
                }
            }
            self.forget_what_no_release_needs();
        }
    }
}

impl StateMachine for State {
    type Context = Context;
    type Command = Command;
    type Reply = Reply;

    fn new(context: &Context) -> Self {
        let catalog = Catalog::new(context.trust.clone());
        Self {
            catalog,
            keys: BTreeMap::new(),
            spent: Spent::default(),
            minted_today: 0,
            drafts: BTreeMap::new(),
            in_doubt: false,
            history: History::default(),
        }
    }

    fn apply(&mut self, command: Command) -> Self::Reply {
        let mut verdicts = Vec::new();
        match command {
            Command::Count(records) => {
                verdicts.extend(records.iter().map(|records| self.count(records).unwrap_or_default()));
                self.history.step();
            }
            Command::Follow(advance) => self.follow(advance),
            Command::Mint { group, request, secret } => self.mint(group, request, secret),
            Command::Close { before, mark } => self.close(before, mark),
            Command::Compare(shown) => shown.into_iter().for_each(|shown| self.compare_with_bookmark(shown)),
            Command::GiveUpDoubtfulSlots => self.give_up_doubtful_slots(),
            Command::Draft(piece) => self.store_draft(piece),
            Command::Published(entry) => self.forget_draft(&entry),
        }
        Reply { verdicts, bookmark: self.bookmark() }
    }

    fn cold_started(&mut self, generation: u64, may_have_lost: bool) {
        self.history.begin(generation);
        if may_have_lost {
            self.doubt_keys();
        }
    }

    fn checkpoint(&self) -> Vec<Part> {
        checkpoint::write(self)
    }

    fn restore(context: &Context, parts: Vec<(String, Bytes)>) -> Result<Self, Box<dyn Error + Send + Sync>> {
        Ok(checkpoint::read(context, parts)?)
    }
}
