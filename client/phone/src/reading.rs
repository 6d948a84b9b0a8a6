//! From a view to a checked offer: gathering what the offer names, each piece proven against the checkpoint.
//!
//! Nothing here can see the phone's warnings, so no request depends on them (P7).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use protocol::{
    CheckedJob, CheckedKey, CheckedOffer, Entry, Offer, OfferError, ProvenEntry, PublicKey, Slot, View,
    decode, pick,
};
use tlog::Hash;

use crate::{
    Config, File, Refusal, Request, Response, attachments, endorsements,
    head::Head,
    known::{Known, Sources, check_job, lists_of},
    map_of, random,
    upload::keys_that_lost,
};

/// The most requests in one step.
const MAX_REQUESTS: usize = 32;
/// How many chips' certificates a phone keeps. With more groups than this, it often fetches one again.
const MAX_CHIPS: usize = 32;
/// The most that one offer may make a phone download, besides the view, and the most that it may make it keep.
pub const MAX_OFFER_BYTES: usize = 32 << 20;

/// An offer that is proven to be in the ledger, and as much of what it names as the phone has so far.
pub(crate) struct Reading {
    head: Arc<Head>,
    offer: Offer,
    /// Where the offer is in the log.
    index: u64,
    /// `None` if the lot fell on a vacant place. The rest of the offer is then still checked, for its models and issuer keys.
    key: Option<Hash>,
    /// The chip that quoted the key, once the key is here.
    chip: Option<Hash>,
    known: Arc<Known>,
    new: Sources,
    fetched_bytes: usize,
    /// The view's entries that the offer does not name, unproven. Some may be attached.
    others: BTreeMap<Hash, ProvenEntry>,
    /// Whether an attachment has failed to come. The rest then wait for the next reading.
    lacks_attachment: bool,
    lost_keys: Vec<PublicKey>,
}

/// Something that a [`Reading`] lacks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Want {
    Entry(Hash),
    List(Hash),
    Attachment(Hash),
}

/// An offer that passed every check. Nothing else can be sealed to.
pub(crate) struct Verified {
    pub slot: Slot,
    pub offer: CheckedOffer,
    pub known: Arc<Known>,
    /// Those that take no upload in this slot.
    pub lost_keys: Vec<PublicKey>,
}

impl Reading {
    /// `lot` picks which of the offer's keys to use. If it gives none, one is drawn at random.
    pub fn begin(
        view: View,
        head: Arc<Head>,
        known: Arc<Known>,
        lot: impl FnOnce(&Offer) -> Option<u64>,
    ) -> Result<Self, Refusal> {
        let id = head.includes(&view.offer)?;
        let Ok(Entry::Offer(offer)) = decode(&view.offer.entry) else {
            return Err(OfferError::Missing(id).into());
        };
        if !offer.slots.contains(Slot::at(head.time)) {
            return Err(Refusal::OutOfDate);
        }
        // Before looking at what the view holds, so that a front cannot steer the phone by what it leaves out.
        let lot = lot(&offer).unwrap_or_else(|| u64::from_le_bytes(*random()));
        let place = offer.keys[pick(&offer.keys, lot).ok_or(OfferError::Keys)?];
        let key = place.vacated_by().is_none().then_some(place.id);
        let index = view.offer.index;
        let mut reading = Self {
            lost_keys: keys_that_lost(Slot::at(head.time), &view, &head),
            head,
            offer,
            index,
            key,
            chip: None,
            known,
            new: Sources::default(),
            fetched_bytes: 0,
            others: BTreeMap::new(),
            lacks_attachment: false,
        };
        let mut lacking: BTreeSet<_> = reading.lacking_entries().collect();
        for inlined in view.entries {
            let id = Hash::leaf(&inlined.entry);
            if lacking.remove(&id) {
                reading.keep(reading.head.includes(&inlined)?, inlined);
                lacking.extend(reading.chip.filter(|chip| Some(id) == key && reading.entry(chip).is_none()));
            } else {
                reading.others.insert(id, inlined);
            }
        }
        Ok(reading)
    }

    /// What to fetch next: entries, then the lists that they name, and last what they attach.
    pub fn wants(&mut self, config: &Config) -> Result<Vec<Want>, Refusal> {
        let mut wants: BTreeSet<_> = self.lacking_entries().map(Want::Entry).collect();
        if wants.is_empty() {
            let lists = self.lists(config)?.into_iter();
            wants.extend(lists.filter(|blob| self.list(blob).is_none()).map(Want::List));
        }
        if wants.is_empty() && !self.lacks_attachment {
            wants.extend(self.attachments_to_fetch(config)?.into_iter().map(Want::Attachment));
        }
        Ok(wants.into_iter().take(MAX_REQUESTS).collect())
    }

    pub fn request(&self, want: Want) -> Request {
        match want {
            Want::Entry(id) | Want::Attachment(id) => Request::entry(&id, self.head.checkpoint.size),
            Want::List(blob) => Request::list(&blob),
        }
    }

    pub fn take(&mut self, want: Want, response: Response) -> Result<(), Refusal> {
        match (want, response) {
            (Want::Attachment(id), response) => {
                let proven = response.and_then(|body| decode(&body).ok());
                self.lacks_attachment |= !self.attach(id, proven);
            }
            (_, None) => return Err(Refusal::Unreachable),
            (Want::Entry(id), Some(body)) => {
                let proven: ProvenEntry = decode(&body).map_err(|_| Refusal::Malformed)?;
                if self.head.includes(&proven)? != id {
                    return Err(Refusal::NotLogged(id));
                }
                self.fetched_bytes +=
                    if [self.key, self.chip].contains(&Some(id)) { 0 } else { proven.entry.len() };
                self.keep(id, proven);
            }
            (Want::List(blob), Some(body)) if Hash::of(&body) == blob => {
                self.fetched_bytes += body.len();
                self.new.lists.insert(blob, body);
            }
            (Want::List(blob), _) => return Err(Refusal::NotLogged(blob)),
        }
        // Only bytes that the phone would keep are counted. If proofs were too, an offer could pass on the phones
        // that hold its entries already and fail on the others, and so tell them apart.
        if self.fetched_bytes > MAX_OFFER_BYTES {
            return Err(OfferError::TooLarge.into());
        }
        Ok(())
    }

    /// Checks the offer, once the reading wants nothing more.
    pub fn finish(self, config: &Config) -> Result<Verified, Refusal> {
        self.check_order()?;
        let key = self.key.map(|id| self.check_key(id, config)).transpose()?;
        self.new.entries.values().try_for_each(|entry| endorsements::check_if_endorsement(entry, config))?;
        let known = self.known_now(config)?;
        known.index_lists()?;
        if let Some(id) = self.offer.models.iter().find(|id| !known.models.contains_key(id)) {
            return Err(OfferError::Missing(*id).into());
        }
        let job = |id: &Hash| known.jobs.get(id).map(|(job, _)| job.clone());
        let offer = self.offer.check(Vec::from_iter(key.clone()), |id| known.builds.get(id).cloned(), job)?;
        key.iter().try_for_each(|key| endorsements::require(offer.offer(), key, &known, config))?;
        Ok(Verified { lost_keys: self.lost_keys, slot: Slot::at(self.head.time), offer, known })
    }

    /// The attachments that neither the phone nor the view holds.
    fn attachments_to_fetch(&mut self, config: &Config) -> Result<Vec<Hash>, Refusal> {
        loop {
            let mut lacking = self.attachments(config)?;
            lacking.retain(|id| self.attachment(id).is_none());
            let count = lacking.len();
            lacking.retain(|id| {
                let inlined = self.others.remove(id);
                !self.attach(*id, inlined)
            });
            if lacking.len() == count {
                return Ok(lacking);
            }
        }
    }

    fn attachments(&self, config: &Config) -> Result<Vec<Hash>, Refusal> {
        let mut first = Vec::new();
        for id in &self.offer.jobs {
            match self.known.attachments.get(id) {
                Some(ids) => first.extend(ids),
                None => first.extend(question::attachments(&self.job(id, config)?.question)),
            }
        }
        Ok(attachments::wanted(&first, |id| self.attachment(id)))
    }

    /// Keeps `proven` if it is the entry `id` and is in the checkpoint, and says whether it did.
    fn attach(&mut self, id: Hash, proven: Option<ProvenEntry>) -> bool {
        let proven = proven.filter(|it| self.head.includes(it).is_ok_and(|found| found == id));
        proven.map(|it| self.new.attached.insert(id, it.entry)).is_some()
    }

    fn attachment(&self, id: &Hash) -> Option<&Bytes> {
        self.known.sources.attached.get(id).or_else(|| self.new.attached.get(id))
    }

    fn check_key(&self, id: Hash, config: &Config) -> Result<Arc<CheckedKey>, Refusal> {
        let missing = OfferError::Missing(id);
        let key = self.entry(&id).ok_or(missing)?;
        // Whoever replays the log ignores a key that comes before its chip.
        let chip = self.chip.filter(|chip| self.index_of(chip) < self.index_of(&id));
        let chip = chip.and_then(|chip| self.entry(&chip)).map_or(&[][..], |entry| entry);
        config.cache().keys.try_get(&[&id.0, chip], || {
            let Ok(Entry::Key(key)) = decode(key) else { return Err(missing.into()) };
            let certificate =
                if let Ok(Entry::Chip(certificate)) = decode(chip) { Some(certificate) } else { None };
            Ok(Arc::new(key.check(config.trust(), certificate.as_ref())?))
        })
    }

    /// Whoever replays the log ignores an offer that names an entry logged after it, so a phone must refuse it too.
    fn check_order(&self) -> Result<(), OfferError> {
        let is_earlier = |id: &Hash| self.index_of(id).is_some_and(|index| index < self.index);
        match self.lasting().chain(self.key).find(|id| !is_earlier(id)) {
            Some(id) => Err(OfferError::Missing(id)),
            None => Ok(()),
        }
    }

    fn keep(&mut self, id: Hash, proven: ProvenEntry) {
        if Some(id) == self.key
            && let Ok(Entry::Key(key)) = decode(&proven.entry)
        {
            self.chip = Some(key.chip);
        }
        self.new.indexes.insert(id, proven.index);
        self.new.entries.insert(id, proven.entry);
    }

    /// Exactly what this offer names, and some chips. Whatever else it leaves out is retired.
    fn known_now(&self, config: &Config) -> Result<Arc<Known>, Refusal> {
        let named: BTreeSet<_> = self.lasting().chain(self.chips_to_keep()).collect();
        let attached = gather(self.attachments(config)?.into_iter().collect(), |id| self.attachment(id));
        let old = &self.known.sources;
        if named.iter().eq(old.entries.keys()) && attached.keys().eq(old.attached.keys()) {
            return Ok(self.known.clone());
        }
        let indexes = map_of(named.iter().filter_map(|id| Some((*id, self.index_of(id)?))));
        let entries = gather(named, |id| self.entry(id));
        let lists = gather(self.lists(config)?, |blob| self.list(blob));
        // Chips are not counted, since phones hold different ones and an offer must pass on all or on none.
        let counted = self.lasting().collect::<BTreeSet<_>>().into_iter().filter_map(|id| entries.get(&id));
        if counted.chain(lists.values()).map(Bytes::len).sum::<usize>() > MAX_OFFER_BYTES {
            return Err(OfferError::TooLarge.into());
        }
        Known::load(File::Entries.frame(&Sources { entries, indexes, lists, attached }), config)
    }

    /// The entries worth keeping. A key lasts only a day.
    fn lasting(&self) -> impl Iterator<Item = Hash> {
        let Offer { builds, endorsements, jobs, models, .. } = &self.offer;
        builds.iter().chain(endorsements).chain(jobs).chain(models).copied()
    }

    /// Today's chip, and the most recently logged of those that the phone holds. Tomorrow's key may be from any of them.
    fn chips_to_keep(&self) -> impl Iterator<Item = Hash> {
        let mut others: Vec<_> =
            self.known.chips.keys().copied().filter(|id| Some(*id) != self.chip).collect();
        others.sort_by_key(|id| Reverse(self.index_of(id)));
        self.chip.into_iter().chain(others).take(MAX_CHIPS)
    }

    fn lacking_entries(&self) -> impl Iterator<Item = Hash> {
        self.lasting().chain(self.key).chain(self.chip).filter(|id| self.entry(id).is_none())
    }

    fn lists(&self, config: &Config) -> Result<BTreeSet<Hash>, Refusal> {
        let mut lists = BTreeSet::new();
        for id in &self.offer.jobs {
            let job = self.job(id, config)?;
            lists.extend(lists_of(&job).map(|(blob, ..)| blob));
        }
        Ok(lists)
    }

    fn job(&self, id: &Hash, config: &Config) -> Result<Arc<CheckedJob>, Refusal> {
        match self.known.jobs.get(id) {
            Some((job, _)) => Ok(job.clone()),
            None => check_job(*id, self.entry(id).ok_or(OfferError::Missing(*id))?, config),
        }
    }

    fn entry(&self, id: &Hash) -> Option<&Bytes> {
        self.known.sources.entries.get(id).or_else(|| self.new.entries.get(id))
    }

    fn index_of(&self, id: &Hash) -> Option<u64> {
        self.known.sources.indexes.get(id).or_else(|| self.new.indexes.get(id)).copied()
    }

    fn list(&self, blob: &Hash) -> Option<&Bytes> {
        self.known.sources.lists.get(blob).or_else(|| self.new.lists.get(blob))
    }
}

fn gather<'a>(hashes: BTreeSet<Hash>, find: impl Fn(&Hash) -> Option<&'a Bytes>) -> BTreeMap<Hash, Bytes> {
    map_of(hashes.into_iter().filter_map(|hash| Some((hash, find(&hash)?.clone()))))
}
