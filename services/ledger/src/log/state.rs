//! The log's entries, what follows from them, and the [`Head`]. No I/O.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Instant};

use bytes::Bytes;
use configuration::{Configuration, Document, History};
use protocol::{Catalog, Endorsers, Entry, GroupId, MAX_ENTRY_BYTES, Slot, Slots, Trust, decode, encode};
use serde::{Deserialize, Serialize};
use tlog::{Checkpoint, Hash, Tree};
use transport::{Problem, StatusCode};

use super::{
    head::{Head, Published},
    quotas::{Account, Quotas},
    readers::require_no_doubtful_reader,
    rounds::{self, Rounds},
    shards,
};
use crate::{Config, Group};

/// A page ends with the entry that takes it past this.
const PAGE_BYTES: usize = 1 << 20;

/// Only the holder of the registers [applies commands](Self::accept). The other proposers get the entries and the head, so
/// everything else here must follow from those, or be this process's own.
#[derive(Clone)]
pub(crate) struct State {
    /// Every entry, witnessed or not.
    pub catalog: Catalog,
    /// Over the same entries.
    pub tree: Tree,
    /// The same entries as the log's register has them.
    pub chain: register::List,
    pub config: History,
    /// `None` if a later release has logged records that this one cannot read.
    pub segments: Option<Rounds>,
    config_key: Arc<configuration::Key>,
    pub head: Head,
    /// When this process learnt of the published checkpoint.
    pub published_at: Instant,
    /// Whether it has since found that to be from before a rollback.
    pub was_refilled: bool,
    /// Whether this holder has published a checkpoint. Until then its time may be a backup's, and phones may have seen a later one.
    has_published: bool,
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
    AppendJob { jobs: u64, entry: Bytes },
    /// Appends what a node decided about the shard `group` when it had read so many entries, unless that is outdated.
    AppendFenced { group: GroupId, read: u64, entries: Vec<Bytes> },
    /// Appends entries planned in the slot `now`, unless witnessed time has left it meanwhile, another offer
    /// has got ahead of theirs, or a renewal among them is no longer due.
    AppendPlanned { now: Slot, entries: Vec<Bytes> },
    /// Makes this the checkpoint that is served, unless that would be a step back or outrun an offer.
    Publish(Published),
    /// The operator says that this time has come. It replaces his last word, which may have been a slip.
    ConfirmTime(u64),
    /// Appends a version of the configuration and its withdrawals, unless `previous` is no longer the current one.
    Swap { previous: Hash, entries: Vec<Bytes> },
    /// Appends those of the records that have an effect.
    Record(segment::Round),
}

impl State {
    /// That of an empty log.
    pub fn new(trust: Arc<Trust>, config_key: Arc<configuration::Key>) -> Self {
        Self {
            catalog: Catalog::new(trust),
            tree: Tree::default(),
            chain: register::List::default(),
            config: History::default(),
            segments: Some(Default::default()),
            config_key,
            head: Head::default(),
            published_at: Instant::now(),
            was_refilled: false,
            has_published: false,
        }
    }

    /// The checkpoint of every entry.
    pub fn checkpoint(&self) -> Checkpoint {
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
        self.head.published.as_ref().map_or(0, |published| published.size)
    }

    /// The first of the entries with these numbers.
    pub fn page(&self, numbers: Range<u64>) -> Vec<Bytes> {
        let entries = self.catalog.entries().get(numbers.start as usize..numbers.end as usize);
        let mut bytes = 0;
        let fits = |entry: &&Bytes| {
            bytes += entry.len();
            bytes - entry.len() <= PAGE_BYTES
        };
        entries.unwrap_or_default().iter().take_while(fits).cloned().collect()
    }

    /// The current configuration, or why there is none to go by.
    pub fn configuration(&self) -> Result<&Configuration, String> {
        self.config.require_readable().map_err(|why| why.to_string())?;
        let none = || "no configuration is logged yet".to_owned();
        Some(self.config.current()).filter(|it| it.exists()).ok_or_else(none)
    }

    /// Whose endorsements offers need. Until there is a configuration, they are the deployment's first.
    pub fn endorsers(&self) -> &Endorsers {
        self.configuration().map_or(&self.catalog.trust().chip_endorsers, |it| &it.document.endorsers)
    }

    /// The shards, drained or not. A log that has lost its configuration is refilled from the file's.
    pub fn groups(&self, file: &Config) -> Vec<Group> {
        let Ok(config) = self.configuration() else { return file.groups.clone() };
        let dialled = |&id| {
            let hosts = config.document.hosts_of(id).into_iter();
            let hosts = hosts.map(|host| file.dial.get(&host).cloned().unwrap_or(host));
            Group { id, addresses: hosts.collect() }
        };
        config.document.groups.keys().map(dialled).collect()
    }

    /// The slot of witnessed time, once there is one.
    pub fn slot(&self) -> Option<Slot> {
        self.head.published.as_ref().map(|published| Slot::at(published.time))
    }

    /// The quotas as they would be after `command`, or why it is refused however often it is tried today.
    pub fn admit(&self, command: &Command) -> Result<Quotas, Problem> {
        let (quotas, day) = (self.head.quotas.clone(), self.slot().map(Slot::day));
        let charge = |quotas: Quotas, account, entry: &Bytes| match self.catalog.index_of(&Hash::leaf(entry))
        {
            Some(_) => Ok(quotas),
            None => quotas.after(account, entry.len(), day),
        };
        if let Command::AppendWithin(all) = command {
            self.require_new_versions(all.iter().map(|(_, entry)| entry))?;
        }
        if let Command::Append(entries) = command {
            let offers = entries
                .iter()
                .filter_map(|it| if let Ok(Entry::Offer(it)) = decode(it) { Some(it) } else { None });
            for offer in offers {
                require_no_doubtful_reader(&self.catalog, self.endorsers(), &offer)?;
            }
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
                self.chain.extend([entry.clone()]);
                rounds::replay(&mut self.segments, &entry);
                if let Ok(entry) = decode(&entry) {
                    self.config.apply(&self.config_key, id, &entry);
                }
                if let Err(reason) = self.catalog.push(entry) {
                    tracing::debug!("entry {} is logged, and has no effect: {reason}", id.short());
                }
            }
        }
    }

    /// Makes `entries` those from number `from` on. False, and nothing changes, if that would leave a gap or drop one that is
    /// published.
    pub fn splice(&mut self, from: u64, entries: Vec<Bytes>) -> bool {
        if !(self.published_size()..=self.tree.size()).contains(&from) {
            return false;
        }
        if from < self.tree.size() {
            let mut shorter = Self::new(self.catalog.trust().clone(), self.config_key.clone());
            shorter.append(self.catalog.entries()[..from as usize].to_vec());
            shorter.adopt(&self.head);
            *self = shorter;
        }
        self.append(entries);
        true
    }

    /// Takes `head`, unless it is older than ours, or its checkpoint is not of this log.
    pub fn adopt(&mut self, head: &Head) {
        let is_ours = head.published.as_ref().is_none_or(|it| self.tree.root(it.size) == Some(it.root));
        if is_ours && head.order() >= self.head.order() {
            if let Some(new) = head.published.as_ref().filter(|_| head.published != self.head.published) {
                self.catalog.witness(new.time);
                (self.published_at, self.was_refilled) = (Instant::now(), false);
            }
            self.head = head.clone();
        }
    }

    /// False, and nothing changes, if this has anything that `later` lacks.
    pub fn catch_up_with(&mut self, later: &Self) -> bool {
        let is_behind = later.holds(&self.checkpoint()) && self.head.order() <= later.head.order();
        if is_behind {
            self.splice(self.tree.size(), later.catalog.entries()[self.tree.size() as usize..].to_vec());
            self.adopt(&later.head);
        }
        is_behind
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

    /// Whether `new` makes a slot due, and leaves out an offer for it that was logged while it was being cosigned.
    /// Readers would take that slot's keys for final. The next round covers the offer.
    fn would_outrun_an_offer(&self, new: &Published) -> bool {
        self.head.published.as_ref().is_some_and(|old| {
            let (start, end) = (Slot::first_not_due(old.time), Slot::first_not_due(new.time));
            let is_left_out = |id: Hash| self.catalog.index_of(&id) >= Some(new.size);
            start < end
                && self.catalog.offers_during(Slots { start, end }).any(|offer| is_left_out(offer.id()))
        })
    }

    fn publish(&mut self, new: Published) {
        let onward =
            self.head.published.as_ref().is_none_or(|old| old.size <= new.size && old.time <= new.time);
        if onward && !self.would_outrun_an_offer(&new) {
            self.adopt(&Head { published: Some(new), ..self.head.clone() });
            self.has_published = true;
        }
    }

    /// The last triple leaves segments open, which no later node could seal except as lost. If no shard has a slot left to
    /// count, nothing in them matters. So they are sealed with any change, and thus before a new shard can have a key.
    fn swap(&mut self, entries: Vec<Bytes>) {
        let (catalog, document) = (&self.catalog, &self.config.current().document);
        let is_all_counted = catalog
            .keys()
            .filter(|key| document.is_shard(key.group))
            .all(|key| key.slots.iter().all(|slot| catalog.closing(&key.public, slot).is_some()));
        self.append(entries);
        if let Some(rounds) = self.segments.as_ref().filter(|_| is_all_counted) {
            let nodes = self.config.current().document.nodes().map(|(id, _)| segment::NodeId(id)).collect();
            self.append(rounds.entries(rounds.seals_of_orphans(&nodes), self.catalog.position().time()));
        }
    }

    /// Gives a log that is known to be whole its first configuration, if it has none.
    pub fn begin_configuration(&mut self, document: Document) {
        if self.config.is_empty() {
            let first = Configuration { document, ..self.config.current().clone() };
            // Withdrawals that the log has are not logged again.
            let swap = Configuration::default().swap_for(first, Hash::default());
            let entries = self.config_key.seal(&swap).0;
            self.accept(Command::Append(entries.iter().map(|entry| encode(entry).into()).collect()));
        }
    }

    /// Applies `command`. Returns false if it is refused.
    pub(crate) fn accept(&mut self, command: Command) -> bool {
        let Ok(quotas) = self.admit(&command) else { return false };
        match command {
            Command::AppendJob { jobs, .. } if jobs != self.catalog.job_entries() => {
                return false;
            }
            Command::AppendJob { entry, .. } => self.append(vec![entry]),
            Command::AppendFenced { group, read, entries }
                if shards::is_outdated(&self.catalog, group, read, &entries) =>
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
            Command::Publish(published) => self.publish(published),
            Command::ConfirmTime(time) => self.head.confirmed = time,
            Command::Swap { previous, .. } if previous != self.config.current().version => return false,
            Command::Swap { entries, .. } => self.swap(entries),
            Command::Record(round) => match self.segments.as_ref().filter(|_| self.has_published) {
                Some(rounds) => self.append(rounds.entries(round.records, self.catalog.position().time())),
                None => return false,
            },
        }
        self.head.quotas = quotas;
        true
    }
}
