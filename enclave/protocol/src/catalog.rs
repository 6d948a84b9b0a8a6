//! What the ledger's entries add up to. Everyone who replays the same log gets the same catalog.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use attest::{ChipCertificate, QuoteError, Requirements};
use bytes::Bytes;
use privacy::{Accountant, Charge};
use tlog::{Ed25519, Hash};

use crate::{
    Advance, Build, CheckedEndorsement, CheckedJob, CheckedKey, CheckedOffer, Close, Closing, Day,
    EndorsementError, Entry, JobError, Key, KeyError, LogPosition, Malformed, Model, Offer, OfferError,
    PublicKey, ReleaseEntry, ReleaseStatus, Slot, Slots, Trust, Withdrawal, coordinator, decode, keys_digest,
    offer::find_all,
};

/// The log, replayed. An entry that fails its check stays in the log and has no effect.
#[derive(Clone)]
pub struct Catalog {
    trust: Arc<Trust>,
    position: LogPosition,
    entries: Vec<Bytes>,
    indexes: HashMap<Hash, u64>,
    ignored: BTreeMap<u64, Ignored>,
    builds: BTreeMap<Hash, Build>,
    chips: BTreeMap<Hash, ChipCertificate>,
    endorsements: BTreeMap<Hash, CheckedEndorsement>,
    models: BTreeMap<Hash, Model>,
    jobs: BTreeMap<Hash, LoggedJob>,
    /// These four only spare readers a walk over all that was ever logged.
    jobs_by_index: BTreeMap<u64, Hash>,
    jobs_by_end: BTreeMap<(Slot, u64), Hash>,
    jobs_by_name: BTreeMap<String, Vec<Arc<CheckedJob>>>,
    releases_by_numbers: HashMap<Hash, Vec<(Hash, Slots)>>,
    key_entries: HashMap<Hash, Arc<CheckedKey>>,
    keys: BTreeMap<PublicKey, LoggedKey>,
    offers: HashMap<Hash, Arc<CheckedOffer>>,
    /// In the order logged.
    offers_by_day: BTreeMap<Day, Vec<Arc<CheckedOffer>>>,
    /// For each slot that had uploads: the index of each close that froze some, and their number.
    uploads: BTreeMap<Slot, Vec<(u64, u64)>>,
    /// Builds by their measurements, and jobs and models by their ids.
    retired: BTreeSet<Hash>,
    job_entries: u64,
    offer_entries: u64,
}

/// A job and what it has spent.
#[derive(Clone)]
pub struct LoggedJob {
    /// The job.
    pub job: Arc<CheckedJob>,
    /// The entries that were charged: for each range, the first that fitted the budget.
    pub releases: BTreeMap<Slots, ReleaseEntry>,
    /// For each of those that was ready when it was charged: its coordinator, and the digest of all its keys.
    pub(crate) drafters: BTreeMap<Slots, (Arc<CheckedKey>, Hash)>,
    pub(crate) accountant: Accountant,
}

#[derive(Clone)]
struct LoggedKey {
    /// The ids of its entries, in the order logged.
    entries: Vec<Hash>,
    key: Arc<CheckedKey>,
    /// Each with the index of the slot's first close.
    closings: BTreeMap<Slot, (Closing, u64)>,
}

/// Why an entry has no effect.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Ignored {
    /// It does not decode.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// It is a bad job.
    #[error(transparent)]
    Job(#[from] JobError),
    /// It is a bad key.
    #[error(transparent)]
    Key(#[from] KeyError),
    /// It is a bad chip.
    #[error("the chip's certificate is refused: {0}")]
    Chip(#[from] QuoteError),
    /// It is a bad endorsement.
    #[error(transparent)]
    Endorsement(#[from] EndorsementError),
    /// It is a bad offer.
    #[error(transparent)]
    Offer(#[from] OfferError),
    /// It does not fit the entries before it, for the reason given.
    #[error("{0}")]
    Conflict(&'static str),
}

impl Catalog {
    /// The catalog of an empty log.
    pub fn new(trust: Arc<Trust>) -> Self {
        Self {
            trust,
            position: LogPosition::default(),
            entries: Vec::new(),
            indexes: HashMap::new(),
            ignored: BTreeMap::new(),
            builds: BTreeMap::new(),
            chips: BTreeMap::new(),
            endorsements: BTreeMap::new(),
            models: BTreeMap::new(),
            jobs: BTreeMap::new(),
            jobs_by_index: BTreeMap::new(),
            jobs_by_end: BTreeMap::new(),
            jobs_by_name: BTreeMap::new(),
            releases_by_numbers: HashMap::new(),
            key_entries: HashMap::new(),
            keys: BTreeMap::new(),
            offers: HashMap::new(),
            offers_by_day: BTreeMap::new(),
            uploads: BTreeMap::new(),
            retired: BTreeSet::new(),
            job_entries: 0,
            offer_entries: 0,
        }
    }

    /// Takes in a checked update, unless the catalog has moved on since the check. Returns whether it did.
    pub fn advance(&mut self, advance: Advance) -> bool {
        let follows = advance.from == self.position.size();
        if follows {
            advance.entries.into_iter().for_each(|entry| drop(self.push(entry)));
            self.witness(advance.time);
        }
        follows
    }

    /// Appends the log's next entry, on the caller's word, and says if it has no effect.
    pub fn push(&mut self, entry: Bytes) -> Result<(), Ignored> {
        let index = self.position.size();
        self.apply(index, entry).inspect_err(|why| _ = self.ignored.insert(index, why.clone()))
    }

    fn apply(&mut self, index: u64, entry: Bytes) -> Result<(), Ignored> {
        let id = Hash::leaf(&entry);
        self.position.frontier.push(id);
        self.entries.push(entry.clone());
        if *self.indexes.entry(id).or_insert(index) != index {
            return Err(Ignored::Conflict("the same entry was logged before"));
        }
        let entry = decode(&entry)?;
        self.job_entries += u64::from(matches!(entry, Entry::Job(_)));
        self.offer_entries += u64::from(matches!(entry, Entry::Offer(_)));
        match entry {
            Entry::Build(build) => drop(self.builds.insert(id, build)),
            Entry::Model(model) => drop(self.models.insert(id, model)),
            Entry::Job(job) => self.add_job(index, id, LoggedJob::new(job.check(&self.trust)?)),
            Entry::Key(key) => self.add_key(id, key)?,
            Entry::Offer(offer) => self.add_offer(offer)?,
            Entry::Close(close) => self.add_close(index, close)?,
            Entry::Release(release) => self.add_release(release)?,
            Entry::Withdrawal(Withdrawal::Retired(id)) => drop(self.retired.insert(id)),
            Entry::Watermark(_) | Entry::Nonce(_) | Entry::Withdrawal(_) | Entry::Config(_) => {}
            Entry::Chip(certificate) => {
                certificate.verify(&self.trust.vendor)?;
                self.chips.insert(id, certificate);
            }
            Entry::Endorsement(endorsement) => {
                self.endorsements.insert(id, endorsement.check(&self.trust.digest(), &Ed25519)?);
            }
        }
        Ok(())
    }

    /// Moves witnessed time forward to `time`, on the caller's word.
    pub fn witness(&mut self, time: u64) {
        self.position.time = self.position.time.max(time);
    }

    /// The trust configuration under which entries are checked.
    pub fn trust(&self) -> &Arc<Trust> {
        &self.trust
    }

    /// How far the log has been read.
    pub fn position(&self) -> &LogPosition {
        &self.position
    }

    /// The chips that the vendor has certified, by id.
    pub fn chips(&self) -> &BTreeMap<Hash, ChipCertificate> {
        &self.chips
    }

    /// Every entry, as logged.
    pub fn entries(&self) -> &[Bytes] {
        &self.entries
    }

    /// The index of each entry that has no effect, and the reason.
    pub fn ignored(&self) -> &BTreeMap<u64, Ignored> {
        &self.ignored
    }

    /// Where the entry `id` is in the log.
    pub fn index_of(&self, id: &Hash) -> Option<u64> {
        self.indexes.get(id).copied()
    }

    /// `entries`, which are by id, oldest first.
    pub fn in_log_order<'a, T>(
        &self,
        entries: &'a BTreeMap<Hash, T>,
    ) -> impl Iterator<Item = (&'a Hash, &'a T)> + use<'a, T> {
        let mut entries: Vec<_> = entries.iter().collect();
        entries.sort_by_cached_key(|(id, _)| self.index_of(id));
        entries.into_iter()
    }

    /// Builds, by id.
    pub fn builds(&self) -> &BTreeMap<Hash, Build> {
        &self.builds
    }

    /// Whether the build with this measurement has been retired. It is then given no upload, whenever that was sealed.
    pub fn is_retired(&self, build: &Hash) -> bool {
        self.retired.contains(build)
    }

    /// Endorsements by anyone at all, by id. Which of them count is a question for [`Endorsers`](crate::Endorsers).
    pub fn endorsements(&self) -> &BTreeMap<Hash, CheckedEndorsement> {
        &self.endorsements
    }

    /// Models, by id.
    pub fn models(&self) -> &BTreeMap<Hash, Model> {
        &self.models
    }

    /// Jobs, by id.
    pub fn jobs(&self) -> &BTreeMap<Hash, LoggedJob> {
        &self.jobs
    }

    /// The jobs from the log's entry number `first` on, in the order logged.
    pub fn jobs_logged_from(&self, first: u64) -> impl Iterator<Item = &LoggedJob> {
        self.jobs_by_index.range(first..).map(|(_, id)| &self.jobs[id])
    }

    /// The jobs that run in `slot` or later, in the order logged.
    pub fn jobs_ending_after(&self, slot: Slot) -> impl Iterator<Item = &LoggedJob> {
        let later = self.jobs_by_end.range((slot, u64::MAX)..).map(|((_, index), id)| (index, id));
        BTreeMap::from_iter(later).into_values().map(|id| &self.jobs[id])
    }

    /// The jobs that run in any of `slots`, by id.
    pub fn jobs_during(&self, slots: Slots) -> impl Iterator<Item = &Arc<CheckedJob>> {
        let later = self.jobs_by_end.range((slots.start, u64::MAX)..).map(|(_, id)| (id, &self.jobs[id].job));
        BTreeMap::from_iter(later.filter(|(_, job)| job.slots.overlaps(slots))).into_values()
    }

    /// Each name's jobs, in the order logged.
    pub fn jobs_by_name(&self) -> &BTreeMap<String, Vec<Arc<CheckedJob>>> {
        &self.jobs_by_name
    }

    /// The same for one name.
    pub fn jobs_named(&self, name: &str) -> &[Arc<CheckedJob>] {
        self.jobs_by_name.get(name).map_or(&[], Vec::as_slice)
    }

    /// The charged entries that name the blob `numbers`.
    pub fn releases_of(&self, numbers: &Hash) -> impl Iterator<Item = &ReleaseEntry> + use<'_> {
        let charged = self.releases_by_numbers.get(numbers).into_iter().flatten();
        charged.map(|(job, slots)| &self.jobs[job].releases[slots])
    }

    /// Every distinct key.
    pub fn keys(&self) -> impl Iterator<Item = &Arc<CheckedKey>> {
        self.keys.values().map(|logged| &logged.key)
    }

    /// A key, and the id of its first entry.
    pub fn key(&self, public: &PublicKey) -> Option<(&Arc<CheckedKey>, Hash)> {
        self.keys.get(public).map(|logged| (&logged.key, logged.entries[0]))
    }

    /// A key as each of its entries has it, with that entry's id, oldest first. They differ only in their chips.
    pub fn quotes_of(&self, public: &PublicKey) -> impl Iterator<Item = (&Arc<CheckedKey>, Hash)> + use<'_> {
        let ids = self.keys.get(public).into_iter().flat_map(|logged| &logged.entries);
        ids.map(|id| (&self.key_entries[id], *id))
    }

    /// How `key` closed `slot`, if it has.
    pub fn closing(&self, key: &PublicKey, slot: Slot) -> Option<Closing> {
        self.keys.get(key)?.closings.get(&slot).map(|it| it.0)
    }

    /// The index of the entry that first closed that slot.
    pub fn closed_at(&self, key: &PublicKey, slot: Slot) -> Option<u64> {
        self.keys.get(key)?.closings.get(&slot).map(|it| it.1)
    }

    /// Each slot up to `last` that had uploads, latest first, with their number by the log's first `size` entries.
    pub fn uploads_until(&self, last: Slot, size: u64) -> impl Iterator<Item = (Slot, u64)> {
        self.uploads.range(..=last).rev().filter_map(move |(slot, closes)| {
            let logged = closes.iter().filter(|(index, _)| *index < size).map(|(_, uploads)| *uploads);
            Some((*slot, logged.reduce(u64::saturating_add)?))
        })
    }

    /// The offer `id`.
    pub fn offer(&self, id: &Hash) -> Option<&Arc<CheckedOffer>> {
        self.offers.get(id)
    }

    /// How many offers there are.
    pub fn offer_count(&self) -> u64 {
        self.offers.len() as u64
    }

    /// How many `job` entries there are, with an effect or not. Two versions of this code agree on that even if their
    /// checks differ, so the ledger's replicas may decide by it.
    pub fn job_entries(&self) -> u64 {
        self.job_entries
    }

    /// The same for `offer` entries. It is the next offer's serial.
    pub fn offer_entries(&self) -> u64 {
        self.offer_entries
    }

    /// The offer that is current for `slot`.
    pub fn current_offer(&self, slot: Slot) -> Option<&Arc<CheckedOffer>> {
        self.offers_during(Slots::starting(slot, 1)).next_back()
    }

    /// The first offer for `day` that needs tokens. It gives each token its group for the whole day.
    pub fn first_token_offer(&self, day: Day) -> Option<&Arc<CheckedOffer>> {
        self.offers_by_day.get(&day)?.iter().find(|offer| offer.needs_token())
    }

    /// Every offer that applies to any of `slots`, current or not.
    pub fn offers_during(&self, slots: Slots) -> impl DoubleEndedIterator<Item = &Arc<CheckedOffer>> {
        let days = self.offers_by_day.range(slots.start.day()..=slots.end.max(slots.start).day());
        days.flat_map(|(_, offers)| offers).filter(move |offer| offer.slots().overlaps(slots))
    }

    fn add_job(&mut self, index: u64, id: Hash, logged: LoggedJob) {
        self.jobs_by_index.insert(index, id);
        self.jobs_by_end.insert((logged.job.slots.end, index), id);
        self.jobs_by_name.entry(logged.job.name.clone()).or_default().push(logged.job.clone());
        self.jobs.insert(id, logged);
    }

    fn add_key(&mut self, id: Hash, key: Key) -> Result<(), Ignored> {
        let certificate = self.chips.get(&key.chip);
        // Phones may have sealed to it under the floor of an earlier build, and its releases must still sum it.
        let key = Arc::new(key.check_against(&Requirements::ANY_FIRMWARE, &self.trust, certificate)?);
        let first = LoggedKey { entries: Vec::new(), key: key.clone(), closings: BTreeMap::new() };
        // Each node's chip quotes a key differently, so one key can have several entries. It is still one key.
        let logged = self.keys.entry(key.public).or_insert(first);
        if **logged.key != **key || logged.key.build() != key.build() {
            return Err(Ignored::Conflict("the key was logged before with other terms"));
        }
        logged.entries.push(id);
        self.key_entries.insert(id, key);
        Ok(())
    }

    fn add_offer(&mut self, offer: Offer) -> Result<(), Ignored> {
        let keys = find_all(offer.key_ids(), |id| self.key_entries.get(id).cloned())?;
        // Phones refuse an offer whose models or endorsements they cannot prove, so it must not become the current one.
        find_all(&offer.models, |id| self.models.get(id))?;
        find_all(&offer.endorsements, |id| self.endorsements.get(id))?;
        let job = |id: &Hash| self.jobs.get(id).map(|logged| logged.job.clone());
        let mut offer = offer.check(keys, |id| self.builds.get(id).cloned(), job)?;
        offer.first = self.first_token_offer(offer.slots().start.day()).cloned();
        let offer = Arc::new(offer);
        self.offers_by_day.entry(offer.slots().start.day()).or_default().push(offer.clone());
        self.offers.insert(offer.id(), offer);
        Ok(())
    }

    fn add_close(&mut self, index: u64, close: Close) -> Result<(), Ignored> {
        let logged = self.keys.get_mut(&close.key).ok_or(Ignored::Conflict("it closes an unknown key"))?;
        for slot in close.slots.within(logged.key.slots).iter() {
            if let Closing::Frozen { uploads: uploads @ 1.., .. } = close.closing
                && !logged.closings.contains_key(&slot)
            {
                self.uploads.entry(slot).or_default().push((index, uploads));
            }
            let (closing, _) = logged.closings.entry(slot).or_insert((close.closing, index));
            if close.closing == Closing::Lost {
                *closing = Closing::Lost;
            }
        }
        Ok(())
    }

    fn add_release(&mut self, release: ReleaseEntry) -> Result<(), Ignored> {
        let logged = self.jobs.get(&release.job).ok_or(Ignored::Conflict("it releases an unknown job"))?;
        let windows = logged.job.windows_in(release.slots);
        let windows = windows.ok_or(Ignored::Conflict("it does not cover whole windows of its job"))?;
        let scheduled = logged.job.scheduled(release.slots).filter(|due| due.share == release.share);
        let drafter = match scheduled.map(|scheduled| self.standing_once_due(logged, &scheduled)) {
            // Engineers have been told that it will never come, and that must stay true.
            Some(ReleaseStatus::Lost) => return Err(Ignored::Conflict("some of its uploads may be lost")),
            Some(ReleaseStatus::Ready(keys)) => {
                coordinator(release.job, release.slots, &keys).map(|key| (key.clone(), keys_digest(&keys)))
            }
            _ => None,
        };
        let logged = self.jobs.get_mut(&release.job).expect("it was just found");
        match logged.accountant.charge(windows, release.share) {
            Charge::Accepted => {
                logged.releases.insert(release.slots, release);
                self.releases_by_numbers
                    .entry(release.numbers)
                    .or_default()
                    .push((release.job, release.slots));
                logged.drafters.extend(drafter.map(|drafter| (release.slots, drafter)));
            }
            Charge::Replayed => return Err(Ignored::Conflict("its range was released before")),
            Charge::Refused => return Err(Ignored::Conflict("it does not fit its job's budget")),
        }
        Ok(())
    }
}

impl LoggedJob {
    fn new(job: CheckedJob) -> Self {
        let accountant = Accountant::new(job.slots.len() / job.window());
        Self { job: Arc::new(job), releases: BTreeMap::new(), drafters: BTreeMap::new(), accountant }
    }
}
