//! What a group's replicas agree on. Every change is a [`Command`], applied in Raft's order. No I/O.

mod budget;
mod checkpoint;
mod chunks;
mod closing;
mod counts;
mod fronts;
#[cfg(fuzzing)]
#[path = "../../../../fuzz/inside/aggregator.rs"]
pub mod fuzzing;
mod grace;
mod history;
mod ids;
mod keys;
mod releases;
#[cfg(feature = "taint-check")]
#[path = "tests"]
#[allow(dead_code, missing_docs, reason = "the check borrows the tests' helpers")]
pub mod taint_check {
    mod group;
    pub mod taint;
    mod world;
}
#[cfg(test)]
mod tests;
mod uploads;

use std::{collections::BTreeMap, error::Error, sync::Arc};

use bytes::Bytes;
use protocol::{
    Advance, Catalog, Entry, Generation, GroupId, Hash, PublicKey, ReleaseEntry, Slot, Slots, Trust, Verdict,
    Watermark, decode,
    service::{KeyRequest, Reminder},
};
use replica::{Loss, Part, StateMachine};
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    budget::work_of,
    chunks::Chunk,
    counts::Partial,
    grace::Service,
    keys::{MAX_MINTS_PER_DAY, Secret},
    releases::{Charged, Due, PartialName, Piece, Withheld},
    uploads::{Recipient, Records},
};
use self::{
    closing::Doubt, counts::Counts, fronts::Fronts, grace::Grace, history::History, ids::Ids, keys::HeldKey,
    releases::HeldDraft,
};

pub(crate) struct State {
    group: GroupId,
    catalog: Catalog,
    keys: BTreeMap<PublicKey, HeldKey>,
    ids: Ids,
    /// Keys made since witnessed time entered its day.
    minted_today: u32,
    /// By job and range.
    drafts: BTreeMap<(Hash, Slots), HeldDraft>,
    /// Acknowledged uploads may be missing, and the slots that they were in have not been marked yet.
    doubt: Doubt,
    history: History,
    fronts: Fronts,
    grace: Grace,
    /// Chunks have been dropped, and only a checkpoint will delete their files. This is not replicated.
    has_stale_files: bool,
}

#[derive(Clone)]
pub(crate) struct Context {
    pub trust: Arc<Trust>,
    pub group: GroupId,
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
    /// Freezes every open slot before `before`, and forgets the ids of the days that are over.
    Close { before: Slot, mark: Hash },
    /// Rollback detection. If the state lacks one of this front's watermarks, the group was rolled back, and it
    /// stops counting until the slots that may be short are marked lost.
    HearFront(Reminder),
    /// Says that fronts cannot commit, so that the time which passes does not count towards slots' grace.
    InterruptService,
    /// Says that they can again.
    ResumeService,
    /// Ends a doubt, by marking every slot that it touches as lost.
    GiveUpDoubtfulSlots,
    /// Stores part of a release that has not been charged.
    Draft(Piece),
    /// Forgets a release that the blob store now holds.
    Published(ReleaseEntry),
    /// Counts more of the records that were waiting for a block when their slots closed, if there were too many for one command.
    CountLeftovers,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Reply {
    /// To [`Command::Count`]: for each [`Records`], a verdict for each of its uploads, or none for "retry".
    pub verdicts: Vec<Vec<Verdict>>,
    /// Where the history stands with this command in it.
    pub watermark: Watermark,
}

impl State {
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    fn follow(&mut self, advance: Advance) {
        let entries = advance.entries().to_vec();
        // Only the last page of a long update has a time.
        let (time_before, reaches_checkpoint) = (self.catalog.position().time(), advance.time() > 0);
        let today = |catalog: &Catalog| Slot::at(catalog.position().time()).day();
        let (before, taken) = (today(&self.catalog), self.catalog.advance(advance));
        if today(&self.catalog) > before {
            self.minted_today = 0;
        }
        self.erase_expired_secrets();
        if taken && !entries.is_empty() {
            self.compare_closes_with_ledger();
            for entry in entries {
                match decode(&entry) {
                    Ok(Entry::Release(entry)) => self.compare_charge_with_drafts(&entry),
                    Ok(Entry::Watermark(entry)) if entry.group == self.group => {
                        self.read_watermark(entry.watermark)
                    }
                    _ => {}
                }
            }
            self.forget_what_no_release_needs();
        }
        if taken && reaches_checkpoint {
            self.grace.pass(time_before, self.catalog.position().time());
            self.note_fresh_checkpoint();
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
            group: context.group,
            catalog,
            keys: BTreeMap::new(),
            ids: Ids::default(),
            minted_today: 0,
            drafts: BTreeMap::new(),
            doubt: Doubt::None,
            history: History::default(),
            fronts: Fronts::default(),
            grace: Grace::default(),
            has_stale_files: false,
        }
    }

    fn apply(&mut self, command: Command) -> Self::Reply {
        let mut verdicts = Vec::new();
        match command {
            Command::Count(records) => {
                verdicts.extend(records.iter().map(|records| self.count(records).unwrap_or_default()));
                if verdicts.iter().any(|verdicts| !verdicts.is_empty()) {
                    self.history.step();
                }
            }
            Command::Follow(advance) => self.follow(advance),
            Command::Mint { group, request, secret } => self.mint(group, request, secret),
            Command::Close { before, mark } => {
                self.close(before, mark);
                self.count_leftovers();
            }
            Command::CountLeftovers => self.count_leftovers(),
            Command::HearFront(reminder) => self.hear_front(reminder),
            Command::InterruptService => self.grace.service = Service::Interrupted,
            Command::ResumeService => self.resume_service(),
            Command::GiveUpDoubtfulSlots => self.give_up_doubtful_slots(),
            Command::Draft(piece) => self.store_draft(piece),
            Command::Published(entry) => self.forget_draft(&entry),
        }
        Reply { verdicts, watermark: self.watermark() }
    }

    fn cold_started(&mut self, generation: replica::Generation, loss: Option<Loss>) {
        self.history.begin(Generation { number: generation.number, nonce: generation.tag });
        self.fronts.await_all();
        self.grace.service = Service::Resuming(self.watermark());
        match loss {
            Some(Loss::UpTo(newest)) => self.doubt_generations_up_to(newest.number),
            Some(Loss::Anything) => self.doubt_generations_up_to(u64::MAX),
            None => {}
        }
    }

    fn checkpoint(&self) -> Vec<Part> {
        checkpoint::write(self)
    }

    fn restore(context: &Context, parts: Vec<(String, Bytes)>) -> Result<Self, Box<dyn Error + Send + Sync>> {
        Ok(checkpoint::read(context, parts)?)
    }

    fn stays_on_disk(role: &str) -> bool {
        Chunk::has_role(role)
    }

    fn shelved(&mut self, is_on_disk: &dyn Fn(&str) -> bool) {
        self.keys.values_mut().for_each(|key| key.counts.shelved(is_on_disk));
        self.ids.shelved(is_on_disk);
    }

    fn index_part(&self, role: &str, bytes: &[u8]) {
        self.ids.index(role, bytes);
    }

    fn take_checkpoint_request(&mut self) -> bool {
        std::mem::take(&mut self.has_stale_files)
    }
}
