//! What the replicas agree on: the entries, the newest witnessed checkpoint and the blobs.

use std::{collections::BTreeSet, io, sync::Arc, time::Instant};

use bytes::Bytes;
use configuration::{Configuration, History, v0_1::Directory};
use protocol::{Catalog, Endorsers, Entry, GroupId, MAX_ENTRY_BYTES, Slot, Slots, Trust, decode, encode};
use replica::{Part, StateMachine};
use serde::{Deserialize, Serialize};
use tlog::{Checkpoint, Hash, Tree, Witnessed};
use tokio::sync::watch;
use transport::{Problem, StatusCode};

use crate::{
    blobs::{self, Blobs},
    clocks::Clocks,
    quotas::{Account, Quotas},
};

/// The replicated state.
pub(crate) struct State {
    /// Every committed entry, witnessed or not.
    pub catalog: Catalog,
    /// Over the same entries.
    pub tree: Tree,
    pub published: Option<Published>,
    /// When this process learnt of that. It is its own, and no command depends on it.
    pub published_at: Instant,
    pub gate: Gate,
    pub blobs: Blobs,
    /// It follows from the entries.
    pub config: History,
    /// So do they, unless a later release has logged records that this one cannot read.
    pub segments: Option<segment::Segments>,
    config_key: Arc<configuration::Key>,
    /// What release 0.1 kept beside the log. The first version of the configuration is made from it.
    pub directory: Directory,
    pub clocks: Clocks,
    /// A time that the operator says has come, or zero.
    pub confirmed: u64,
    quotas: Quotas,
    changes: watch::Sender<()>,
}

#[derive(Clone)]
pub(crate) struct Context {
    pub trust: Arc<Trust>,
    pub config_key: Arc<configuration::Key>,
    /// Wakes this process's waiters when anything but the blobs has changed.
    pub changes: watch::Sender<()>,
}

/// A witnessed checkpoint. The leader verified it, and the other replicas take its word.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Published {
    pub note: String,
    pub size: u64,
    pub time: u64,
    /// The same, less any lead that the witnesses had over the leader's reckoning.
    pub reckoned: u64,
    pub root: Hash,
}

/// Whether new entries are taken. Disks may have come from a backup, and entries added to a log that
/// was rolled back would fork it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Gate {
    /// There was a cold start, or another ledger has left entries with the witnesses, and too few witnesses have been heard since.
    Unchecked,
    /// A quorum of witnesses held nothing that the log lacks.
    Open,
    /// Witnesses hold what the log lacks, as the text explains.
    Shut(String),
}

/// Each is harmless to repeat.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Appends the entries that are not yet logged.
    Append(Vec<Bytes>),
    /// The same for a front: all of them if they fit their accounts' quotas, and otherwise none.
    AppendWithin(Vec<(Account, Bytes)>),
    /// Takes room for a blob of so many bytes from the fronts' quota. A repeat takes it again.
    Reserve(usize),
    /// Appends a job that was admitted beside `jobs` others, unless another has been logged meanwhile.
    AppendJob {
        jobs: u64,
        entry: Bytes,
    },
    /// Appends what `group` decided when it had read so many entries, unless one of its watermarks has been logged since.
    AppendFenced {
        group: GroupId,
        read: u64,
        entries: Vec<Bytes>,
    },
    /// Appends entries planned in the slot `now`, unless witnessed time has left it meanwhile, another offer
    /// has got ahead of theirs, or a renewal among them is no longer due.
    AppendPlanned {
        now: Slot,
        entries: Vec<Bytes>,
    },
    /// Puts back witnessed entries that a rollback took, the first of which was number `from`.
    Refill {
        from: u64,
        entries: Vec<Bytes>,
    },
    /// While the gate is not open, drops the entries from number `from` on, if the log still has this `root`. No checkpoint of them
    /// was published, so nobody has been told of them.
    DropEnd {
        from: u64,
        root: Hash,
    },
    /// Makes this the checkpoint that is served, unless that would be a step back or outrun an offer.
    Publish(Published),
    SetGate(Gate),
    /// The operator says that this time has come. It replaces his last word, which may have been a slip.
    ConfirmTime(u64),
    /// What a replica's clock says.
    Clock {
        machine: String,
        time: u64,
    },
    Store(blobs::Command),
    /// Frees these pieces, unless a blob has come to need them.
    Free(BTreeSet<Hash>),
    /// Only release 0.1 proposed this and the next.
    Amend(Directory),
    AmendChecked {
        withdrawals: u64,
        changes: Directory,
    },
    /// Appends a version of the configuration and its withdrawals, unless `previous` is no longer the current one.
    Swap {
        previous: Hash,
        entries: Vec<Bytes>,
    },
    /// Appends those of the records that have an effect.
    Record(segment::Round),
}

/// The checkpoint's first part. The blobs' pieces follow it.
#[derive(Serialize, Deserialize)]
struct Saved {
    entries: Vec<Bytes>,
    published: Option<Published>,
    gate: Gate,
    blobs: blobs::Index,
    directory: Directory,
    clocks: Clocks,
    confirmed: u64,
    quotas: Quotas,
}

impl State {
    /// The checkpoint of every committed entry.
    pub fn head(&self) -> Checkpoint {
        let (origin, size) = (self.catalog.trust().ledger.log.name().to_owned(), self.tree.size());
        Checkpoint { origin, size, root: self.tree.root(size).expect("a tree has a root at its own size") }
    }

    /// Whether `checkpoint` is of this log, now or earlier.
    pub fn holds(&self, checkpoint: &Checkpoint) -> bool {
        self.tree.root(checkpoint.size) == Some(checkpoint.root)
    }

    /// Whether the published checkpoint covers the entry `id`.
    pub fn is_witnessed(&self, id: &Hash) -> bool {
        self.catalog.index_of(id).is_some_and(|index| index < self.published_size())
    }

    /// How many entries the published checkpoint covers.
    pub fn published_size(&self) -> u64 {
        self.published.as_ref().map_or(0, |published| published.size)
    }

    /// The current configuration, or why there is none to go by.
    pub fn configuration(&self) -> Result<&Configuration, String> {
        self.config.require_readable().map_err(|why| why.to_string())?;
        let none = || self.gate.refusal().unwrap_or("no configuration is logged yet").to_owned();
        Some(self.config.current()).filter(|it| it.exists()).ok_or_else(none)
    }

    /// Whose endorsements offers need. Until there is a configuration, they are the deployment's first.
    pub fn endorsers(&self) -> &Endorsers {
        self.configuration().map_or(&self.catalog.trust().chip_endorsers, |it| &it.document.endorsers)
    }

    /// The slot of witnessed time, once there is one.
    pub fn slot(&self) -> Option<Slot> {
        self.published.as_ref().map(|published| Slot::at(published.time))
    }

    /// The quotas as they would be after `command`, or why it is refused however often it is tried today.
    pub fn admit(&self, command: &Command) -> Result<Quotas, Problem> {
        let (quotas, day) = (self.quotas.clone(), self.slot().map(Slot::day));
        let charge = |quotas: Quotas, account, entry: &Bytes| match self.catalog.index_of(&Hash::leaf(entry))
        {
            Some(_) => Ok(quotas),
            None => quotas.after(account, entry.len(), day),
        };
        if let Command::AppendWithin(all) = command {
            self.require_new_versions(all.iter().map(|(_, entry)| entry))?;
        }
        match command {
            Command::AppendWithin(all) => {
                all.iter().try_fold(quotas, |left, (account, it)| charge(left, *account, it))
            }
            Command::AppendJob { entry, .. } => charge(quotas, Account::Jobs, entry),
            Command::Reserve(bytes) => quotas.after(Account::Blobs, *bytes, day),
            _ => Ok(quotas),
        }
    }

    /// Jobs and phones tell models apart by version alone.
    fn require_new_versions<'a>(&self, entries: impl Iterator<Item = &'a Bytes>) -> Result<(), Problem> {
        let mut taken: BTreeSet<_> = self.catalog.models().values().map(|model| model.version).collect();
        for entry in entries.filter(|entry| self.catalog.index_of(&Hash::leaf(entry)).is_none()) {
            if let Ok(Entry::Model(model)) = decode(entry)
                && !taken.insert(model.version)
            {
                let detail =
                    format!("version {} is logged with other files; choose a new version", model.version);
                return Err(Problem::new(StatusCode::CONFLICT, "version_taken", detail));
            }
        }
        Ok(())
    }

    fn append(&mut self, entries: Vec<Bytes>) {
        for entry in entries {
            let id = Hash::leaf(&entry);
            // No witness would keep an entry of another length, and the log could never be signed again.
            if self.catalog.index_of(&id).is_none() && (1..=MAX_ENTRY_BYTES).contains(&entry.len()) {
                self.tree.push(id);
                crate::segments::replay(&mut self.segments, &entry);
                if let Ok(entry) = decode(&entry) {
                    self.config.apply(&self.config_key, id, &entry);
                }
                if let Err(reason) = self.catalog.push(entry) {
                    tracing::debug!("entry {} is logged, and has no effect: {reason}", id.short());
                }
            }
        }
    }

    fn drop_end(&mut self, from: u64) {
        let kept = self.catalog.entries().iter().take(from as usize).cloned().collect();
        let time = self.catalog.position().time();
        (self.catalog, self.tree) = (Catalog::new(self.catalog.trust().clone()), Tree::default());
        self.config = History::default();
        self.segments = Some(Default::default());
        self.amend(Directory::default());
        self.append(kept);
        self.catalog.witness(time);
    }

    /// Whether the offers among `entries` were planned without knowing of the newest. That one may have settled
    /// its day's weights.
    fn is_overtaken(&self, entries: &[Bytes]) -> bool {
        let serial = |entry: &Bytes| match decode(entry) {
            Ok(Entry::Offer(offer)) => Some(offer.serial),
            _ => None,
        };
        entries.iter().find_map(serial).is_some_and(|first| first != self.catalog.offer_entries())
    }

    /// Whether a job among `entries` is no longer due in the slot `now`, as when a successor has been logged for its hours.
    fn has_stale_renewal(&self, now: Slot, entries: &[Bytes]) -> bool {
        let mut due = None;
        let renewals_due =
            || admission::renewals_due(&self.catalog, &self.config.current().retired, now.day());
        entries.iter().any(|entry| {
            matches!(decode(entry), Ok(Entry::Job(job)) if !due.get_or_insert_with(renewals_due).contains(&job))
        })
    }

    /// Its withdrawals took effect before they were logged, and later commands were judged by them.
    fn amend(&mut self, changes: Directory) {
        self.directory.amend(changes);
        self.directory.withdrawals().into_iter().for_each(|withdrawal| self.config.withdraw(withdrawal));
    }

    /// Whether a watermark of `group` comes after the first `read` entries. Another start of that group may have logged it.
    fn has_watermark_since(&self, group: GroupId, read: u64) -> bool {
        let mut later = self.catalog.entries().iter().skip(read as usize);
        later.any(|entry| matches!(decode(entry), Ok(Entry::Watermark(it)) if it.group == group))
    }

    /// Whether `new` makes a slot due, and leaves out an offer for it that was logged while it was being cosigned.
    /// Readers would take that slot's keys for final. The next round covers the offer.
    fn would_outrun_an_offer(&self, new: &Published) -> bool {
        self.published.as_ref().is_some_and(|old| {
            let (start, end) = (Slot::first_not_due(old.time), Slot::first_not_due(new.time));
            let is_left_out = |id: Hash| self.catalog.index_of(&id) >= Some(new.size);
            start < end
                && self.catalog.offers_during(Slots { start, end }).any(|offer| is_left_out(offer.id()))
        })
    }

    fn publish(&mut self, new: Published) {
        let onward = self.published.as_ref().is_none_or(|old| old.size <= new.size && old.time <= new.time);
        if onward && self.tree.root(new.size) == Some(new.root) && !self.would_outrun_an_offer(&new) {
            self.catalog.witness(new.time);
            (self.published, self.published_at) = (Some(new), Instant::now());
        }
    }
}

impl State {
    /// Applies `command`. Returns false if it is refused.
    pub(crate) fn accept(&mut self, command: Command) -> bool {
        let Ok(quotas) = self.admit(&command) else { return false };
        match command {
            Command::Append(_)
            | Command::AppendWithin(_)
            | Command::AppendPlanned { .. }
            | Command::Swap { .. }
                if self.gate != Gate::Open =>
            {
                return false;
            }
            Command::AppendJob { jobs, .. }
                if self.gate != Gate::Open || jobs != self.catalog.job_entries() =>
            {
                return false;
            }
            Command::AppendJob { entry, .. } => self.append(vec![entry]),
            Command::AppendFenced { group, read, .. }
                if self.gate != Gate::Open || self.has_watermark_since(group, read) =>
            {
                return false;
            }
            Command::AppendFenced { group, read, entries }
                if self.config.current().document.is_shard(group)
                    && crate::shards::is_outdated(&self.catalog, group, read, &entries) =>
            {
                return false;
            }
            Command::AppendFenced { entries, .. } => self.append(entries),
            Command::AppendPlanned { now, .. } if self.slot() != Some(now) => return false,
            Command::AppendPlanned { entries, .. } if self.is_overtaken(&entries) => return false,
            Command::AppendPlanned { now, entries } if self.has_stale_renewal(now, &entries) => return false,
            Command::Append(entries) | Command::AppendPlanned { entries, .. } => self.append(entries),
            Command::AppendWithin(all) => self.append(all.into_iter().map(|(_, entry)| entry).collect()),
            Command::Reserve(_) => {}
            Command::Refill { from, .. } if from != self.tree.size() => return false,
            Command::Refill { entries, .. } => {
                self.append(entries);
                // Its time is from before the rollback, and offers must not be planned by it.
                self.published = None;
            }
            Command::DropEnd { from, root }
                if self.gate == Gate::Open || root != self.head().root || from < self.published_size() =>
            {
                return false;
            }
            Command::DropEnd { from, .. } => self.drop_end(from),
            Command::Publish(published) => self.publish(published),
            Command::SetGate(gate) => self.gate = gate,
            Command::Clock { machine, time } => drop(self.clocks.insert(machine, time)),
            Command::ConfirmTime(time) => self.confirmed = time,
            Command::Store(command) => return self.blobs.apply(command),
            Command::Free(pieces) => self.blobs.free(&pieces),
            Command::AmendChecked { withdrawals, changes }
                if withdrawals != self.config.current().withdrawals().count() as u64
                    || !self.directory.has_schema_behind(&changes) =>
            {
                return false;
            }
            Command::Amend(changes) | Command::AmendChecked { changes, .. } => self.amend(changes),
            Command::Swap { previous, .. } if previous != self.config.current().version => return false,
            Command::Swap { entries, .. } => self.append(entries),
            Command::Record(round) => match self.segments.as_ref().filter(|_| self.gate == Gate::Open) {
                Some(segments) => self.append(crate::segments::entries(segments, round)),
                None => return false,
            },
        }
        self.quotas = quotas;
        self.changes.send_replace(());
        true
    }
}

impl StateMachine for State {
    type Context = Context;
    type Command = Command;
    /// False if the command was refused.
    type Reply = bool;

    fn new(context: &Context) -> Self {
        Self {
            catalog: Catalog::new(context.trust.clone()),
            tree: Tree::default(),
            published: None,
            published_at: Instant::now(),
            gate: Gate::Unchecked,
            blobs: Blobs::default(),
            config: History::default(),
            segments: Some(Default::default()),
            config_key: context.config_key.clone(),
            directory: Directory::default(),
            clocks: Clocks::new(),
            confirmed: 0,
            quotas: Quotas::default(),
            changes: context.changes.clone(),
        }
    }

    fn apply(&mut self, command: Command) -> io::Result<bool> {
        Ok(self.accept(command))
    }

    fn cold_started(&mut self, _: replica::Generation, _: Option<replica::Loss>) {
        // Three old disks look as whole as three current ones, so the witnesses are asked either way.
        self.gate = Gate::Unchecked;
    }

    fn checkpoint(&self) -> Vec<Part> {
        let saved = Saved {
            entries: self.catalog.entries().to_vec(),
            published: self.published.clone(),
            gate: self.gate.clone(),
            blobs: self.blobs.index().clone(),
            directory: self.directory.clone(),
            clocks: self.clocks.clone(),
            confirmed: self.confirmed,
            quotas: self.quotas.clone(),
        };
        let log = Part {
            role: "log".to_owned(),
            frozen: false,
            bytes: Box::new(move || Ok(encode(&saved).into())),
        };
        [log].into_iter().chain(self.blobs.parts()).collect()
    }

    fn restore(context: &Context, parts: Vec<(String, Bytes)>) -> io::Result<Self> {
        let saved: Saved = decode(&parts.first().ok_or(io::Error::other("the checkpoint has no parts"))?.1)
            .map_err(io::Error::other)?;
        let pieces = parts.iter().filter_map(|(role, _)| blobs::piece_in(role));
        let blobs = Blobs::restore(saved.blobs, pieces)
            .ok_or(io::Error::other("the checkpoint lacks a piece of a blob"))?;
        let mut state = Self {
            gate: saved.gate,
            blobs,
            clocks: saved.clocks,
            confirmed: saved.confirmed,
            quotas: saved.quotas,
            ..Self::new(context)
        };
        state.amend(saved.directory);
        state.append(saved.entries);
        if let Some(published) = saved.published {
            state.publish(published);
        }
        Ok(state)
    }

    fn stays_on_disk(role: &str) -> bool {
        blobs::piece_in(role).is_some()
    }

    fn shelved(&mut self, roles: &[&str]) {
        let roles: BTreeSet<_> = roles.iter().copied().collect();
        self.blobs.shelved(&|role| roles.contains(role));
    }
}

impl Published {
    pub fn of(witnessed: &Witnessed, reckoned: u64) -> Self {
        let Checkpoint { size, root, .. } = *witnessed.checkpoint();
        Self { note: witnessed.note().to_owned(), size, time: witnessed.time(), reckoned, root }
    }
}

impl Gate {
    /// Why entries are refused, if they are.
    pub fn refusal(&self) -> Option<&str> {
        match self {
            Self::Unchecked => Some("the ledger has just started, and waits to hear what its witnesses hold"),
            Self::Open => None,
            Self::Shut(reason) => Some(reason),
        }
    }
}
