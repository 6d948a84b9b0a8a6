//! What a group's replicas agree on. Every change is a [`Command`], applied in Raft's order.
//!
//! The counts and the ids are inside the enclave, which each command is passed on to as far as it concerns them. All the rest
//! is here, and is public.

mod checkpoint;
mod closing;
mod digests;
mod enclave_state;
mod history;
mod holdings;
mod kept;
mod keys;
mod outages;
mod releases;
#[cfg(test)]
mod tests;
mod uploads;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use aggregator::{Request, api::Sealed};
use bytes::Bytes;
use enclave_host::Enclave;
use protocol::{
    Advance, Catalog, Day, Entry, Generation, GroupId, Hash, LogUpdate, PublicKey, ReleaseEntry, Slot, Slots,
    Trust, Watermark, decode,
};
use replica::{Loss, Part, StateMachine};
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    closing::CloseStatus,
    digests::Digests,
    enclave_state::role_of_cells,
    holdings::Holdings,
    keys::{DayInUse, MAX_MINTS_PER_DAY, NewKey},
    releases::{HeldDraft, Piece},
    uploads::BatchDigests,
};
use self::{
    closing::Doubt,
    enclave_state::EnclaveState,
    history::History,
    kept::Kept,
    keys::{HeldKey, SealingKeys},
};
use crate::{keyring::Keyring, register::Record};

pub(crate) struct State {
    group: GroupId,
    enclave: Enclave,
    day_in_use: DayInUse,
    /// Made when the group gets its first sealing key.
    inside: Option<EnclaveState>,
    /// Our own copy. The enclave trusts only the one that it has checked itself.
    catalog: Catalog,
    sealing_keys: SealingKeys,
    keys: BTreeMap<PublicKey, HeldKey>,
    /// Upload keys made since witnessed time entered its day.
    minted_today: u32,
    /// By job and range.
    drafts: BTreeMap<(Hash, Slots), HeldDraft>,
    kept: Kept,
    pub digests: Digests,
    /// Acknowledged uploads may be missing, and the slots that they were in have not been marked yet.
    doubt: Doubt,
    history: History,
    /// See [`outages`].
    is_in_outage: bool,
    /// Something has been dropped whose files only a checkpoint will delete. This is not replicated.
    has_stale_files: bool,
    /// How many uploads this replica has counted since it started or was restored. This is not replicated either.
    counted_uploads: u64,
    /// The last witnessed checkpoint that it has taken in, for a ledger that has lost those entries.
    pub witnessed: String,
}

#[derive(Clone)]
pub(crate) struct Context {
    pub trust: Arc<Trust>,
    pub group: GroupId,
    pub enclave: Enclave,
    pub keyring: Arc<Keyring>,
    pub day_in_use: DayInUse,
    /// Only tests of the state alone have none.
    pub record: Option<Record>,
}

/// Each is idempotent: applying it a second time does no harm.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Begins to use a key. It comes first, so that its first byte tells it from other commands.
    AddKey(NewKey),
    /// Counts uploads, which are for `keys`. It comes second, and is known by its first byte too.
    Count { keys: BTreeSet<PublicKey>, records: Sealed, digests: BatchDigests },
    /// Takes in news from the ledger. Its last page comes with the witnessed checkpoint, for the enclave.
    Follow(Advance, Option<String>),
    /// Freezes every open slot before `before`, and forgets the ids of the days whose keys have expired.
    Close { before: Slot, mark: Hash },
    /// Counts more of the records that were waiting for a block when their slots closed, if there were too many for one command.
    CountLeftovers,
    /// Rollback detection. If the state lacks this watermark, which a witness holds, the group was rolled back, and it
    /// stops counting until the slots that may be short are marked lost.
    CheckWatermark(Watermark),
    /// Says that this generation has judged and replaced what a quorum of the witnesses held.
    TookOverRegister(Generation),
    /// Only version 0.1 proposes this: see [`outages`].
    BeginOutage,
    /// The same.
    EndOutage,
    /// Ends a doubt, by marking every slot that it touches as lost.
    GiveUpDoubtfulSlots,
    /// Stores part of a release that has not been charged.
    Draft(Piece),
    /// Keeps piece `number` of the revealed `numbers`.
    Keep { numbers: Hash, number: usize, bytes: Bytes },
    /// Forgets the draft of a release whose numbers the blob store now holds, and this state too.
    Published(ReleaseEntry),
    /// Says that a quorum of the witnesses held no later generation after this watermark was committed, so they may be told of it.
    ClearWatermark(Watermark),
    /// Changes nothing. Version 0.1 noted with it how long service had been broken.
    Nothing(u64),
}

impl Command {
    /// What a probe has committed.
    pub const PROBE: Self = Self::Nothing(0);
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Reply {
    /// To [`Command::Count`]: the enclave's verdicts, or none for "retry".
    pub verdicts: Option<Sealed>,
    /// Where the history stands with this command in it.
    pub watermark: Watermark,
}

impl State {
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// The day, by witnessed time.
    pub fn today(&self) -> Day {
        Slot::at(self.catalog.position().time()).day()
    }

    /// The enclave's name for the counts that belong to this state.
    pub fn enclave_state(&self) -> Option<aggregator::api::StateId> {
        self.inside.as_ref().map(|inside| inside.id)
    }

    fn follow(&mut self, advance: Advance, checkpoint: Option<String>) -> io::Result<()> {
        let entries = advance.entries().to_vec();
        let day_before = self.today();
        if !self.catalog.advance(advance) {
            return Ok(());
        }
        checkpoint.iter().for_each(|note| self.witnessed.clone_from(note));
        if self.today() > day_before {
            self.minted_today = 0;
            self.forget_old_numbers();
        }
        if !entries.is_empty() {
            self.compare_closes_with_ledger();
            entries.iter().for_each(|entry| self.read_entry(entry));
            self.forget_what_no_release_needs();
        }
        let (Some(checkpoint), Some(inside)) = (checkpoint, &self.inside) else { return Ok(()) };
        let entries = self.catalog.entries()[inside.summary.log_size as usize..].to_vec();
        let update = LogUpdate { checkpoint, size: self.catalog.position().size(), entries };
        self.tell_enclave(|state| Request::Follow(state, update))?;
        self.note_fresh_checkpoint();
        Ok(())
    }

    fn read_entry(&mut self, entry: &[u8]) {
        match decode(entry) {
            Ok(Entry::Release(entry)) => self.compare_charge_with_drafts(&entry),
            Ok(Entry::Watermark(entry)) if entry.group == self.group => self.read_watermark(entry.watermark),
            // We will call its later slots unused, and can never add it now. So a later start that holds it lacks this watermark,
            // and reads the ledger again before it counts.
            Ok(Entry::Key(key)) if key.terms.group == self.group && !self.has_key(&key.terms.public) => {
                self.history.step()
            }
            _ => {}
        }
    }

    /// Tells the enclave which slots the command in hand has closed, if there are any or `anyway`.
    fn close_in_enclave(&mut self, forget_before: Option<Day>, anyway: bool) -> io::Result<()> {
        let mut slots = Vec::new();
        for (public, key) in &mut self.keys {
            slots.extend(key.just_closed.drain(..).map(|slot| (*public, slot)));
        }
        if slots.is_empty() && !anyway {
            return Ok(());
        }
        self.tell_enclave(|state| Request::Close { state, slots, forget_before })
    }

    fn tell_enclave(&mut self, request: impl FnOnce(aggregator::api::StateId) -> Request) -> io::Result<()> {
        if let Some(inside) = &mut self.inside {
            inside.summary = inside.call(request(inside.id))?;
            self.has_stale_files |= inside.summary.dropped_chunks;
        }
        Ok(())
    }
}

/// What the ledger and the witnesses call a generation.
fn name(replica::Generation { number, tag }: replica::Generation) -> Generation {
    Generation { number, nonce: tag }
}

impl StateMachine for State {
    type Context = Context;
    type Command = Command;
    type Reply = Reply;

    const RECORD: Option<replica::record::Consult<Self>> = Some(|state, context, candidate| {
        let (record, holdings) = (context.record.clone(), Holdings::of(state, candidate));
        Box::pin(async move {
            record.ok_or("it has no witnesses")?.check(holdings).await.map_err(|why| why.to_string())
        })
    });

    fn new(context: &Context) -> Self {
        context.day_in_use.set(None);
        Self {
            day_in_use: context.day_in_use.clone(),
            group: context.group,
            enclave: context.enclave.clone(),
            inside: None,
            catalog: Catalog::new(context.trust.clone()),
            sealing_keys: SealingKeys::default(),
            keys: BTreeMap::new(),
            minted_today: 0,
            drafts: BTreeMap::new(),
            kept: Kept::default(),
            digests: Digests::default(),
            doubt: Doubt::None,
            history: History::default(),
            is_in_outage: false,
            has_stale_files: false,
            counted_uploads: 0,
            witnessed: String::new(),
        }
    }

    fn apply(&mut self, command: Command) -> io::Result<Reply> {
        let mut verdicts = None;
        match command {
            Command::AddKey(NewKey::Sealing(key)) => self.add_sealing_key(key)?,
            // The enclave's state must miss nothing, and there is none yet. Whoever proposed these will do so again.
            Command::AddKey(_) | Command::Follow(..) if self.inside.is_none() => {}
            Command::AddKey(NewKey::Upload(terms, drawn_for)) => self.add_upload_key(*terms, drawn_for),
            Command::Count { keys, records, digests } => verdicts = self.count(&keys, records, digests)?,
            Command::Follow(advance, checkpoint) => {
                self.follow(advance, checkpoint)?;
                self.close_in_enclave(None, false)?;
            }
            Command::Close { .. } if !self.is_current() => {}
            Command::Close { before, mark } => {
                self.close(before, mark);
                self.digests.close(before, self.catalog.position().time());
                // A late upload is looked up among its day's ids for as long as its key can open it.
                let oldest_in_use = Slot::first_not_overdue(self.catalog.position().time());
                self.close_in_enclave(Some(before.min(oldest_in_use).day()), true)?;
            }
            Command::CountLeftovers => self.close_in_enclave(None, true)?,
            Command::CheckWatermark(held) => self.check_watermark(held),
            Command::TookOverRegister(generation) => self.history.note_take_over(generation),
            Command::ClearWatermark(watermark) => self.history.clear(watermark),
            Command::BeginOutage => self.is_in_outage = true,
            Command::EndOutage => self.end_outage(),
            Command::Nothing(_) => {}
            Command::GiveUpDoubtfulSlots => {
                self.give_up_doubtful_slots();
                self.close_in_enclave(None, false)?;
            }
            Command::Draft(piece) => self.store_draft(piece),
            Command::Keep { numbers, number, bytes } => self.keep(numbers, number, bytes),
            Command::Published(entry) => self.forget_draft(&entry),
        }
        Ok(Reply { verdicts, watermark: self.watermark() })
    }

    async fn prepare_for_command(context: &Context, encoded: &[u8]) -> io::Result<()> {
        match encoded.starts_with(&[0]).then(|| postcard::from_bytes(encoded)) {
            // Applying it will change nothing, and every peer may have erased it already.
            Some(Ok(Command::AddKey(NewKey::Sealing(key)))) if context.day_in_use.is_after(key.day) => Ok(()),
            Some(Ok(Command::AddKey(key))) => context.keyring.secure(key.name()).await,
            _ => Ok(()),
        }
    }

    async fn prepare_for_part(context: &Context, role: &str) -> io::Result<()> {
        for key in checkpoint::keys_named_by(role)? {
            context.keyring.secure(key).await?;
        }
        Ok(())
    }

    /// `Count`, `Close` and `GiveUpDoubtfulSlots`, whose loss costs open slots. A copy that is sent no upload and has not taken
    /// over the register commits none of them. A key or a charge matters once the ledger has it, and then the ledger shows its loss.
    fn is_vital(encoded: &[u8]) -> bool {
        matches!(encoded, [1 | 3 | 9, ..])
    }

    fn writing_since(context: &Context) -> Option<std::time::Instant> {
        context.keyring.file.writing_since()
    }

    fn cold_started(&mut self, generation: replica::Generation, loss: Option<Loss>) {
        self.history.begin(name(generation));
        if !self.keys.is_empty() {
            self.history.note_inherited_keys();
        }
        self.is_in_outage = false;
        match loss {
            Some(Loss::Of(lost)) => self.history.suspect(lost.into_iter().map(name)),
            Some(Loss::Anything) => self.doubt_generations_up_to(u64::MAX),
            None => {}
        }
    }

    fn leader_changed(&mut self) {
        self.history.note_new_leader();
    }

    fn checkpoint(&self) -> Vec<Part> {
        checkpoint::write(self)
    }

    fn restore(context: &Context, parts: Vec<(String, Bytes)>) -> io::Result<Self> {
        checkpoint::read(context, parts)
    }

    fn stays_on_disk(role: &str) -> bool {
        enclave_state::is_chunk(role) || Kept::is_role(role) || Digests::is_page(role)
    }

    fn shelved(&mut self, roles: &[&str]) {
        self.kept.shelved(roles);
        self.digests.shelved(roles);
        // If the enclave has stopped, so will this process.
        _ = self.inside.as_ref().filter(|_| !roles.is_empty()).map(|inside| inside.free_chunks(roles));
    }

    fn index_part(&self, role: &str, bytes: &[u8]) -> io::Result<()> {
        self.inside.as_ref().map_or(Ok(()), |inside| inside.index(role, bytes))
    }

    fn era(&self) -> u64 {
        self.sealing_key().map_or(0, |key| key.day.0.into())
    }

    fn take_checkpoint_request(&mut self) -> bool {
        std::mem::take(&mut self.has_stale_files)
    }
}
