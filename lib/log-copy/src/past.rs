//! Making the catalog of some days from only the entries that bear on them.

use std::{
    collections::{BTreeMap, HashSet},
    ops::Deref,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use protocol::{Catalog, Entry, Hash, Job, Slots, decode};

use crate::{LogCopy, entries::WIDTH, horizon::reach};

/// A list's page, or a chart, spans few terms of a job.
const MAX_KEPT: usize = 3;

/// The catalogs of the past that were made last, each with its slots and the log's size then.
pub(crate) type Kept = Arc<Mutex<Vec<((Slots, u64), Arc<Catalog>)>>>;

/// A catalog that knows all about some job's releases.
pub enum About<'a> {
    /// The log's own.
    Present(&'a Catalog),
    /// One that has only the jobs, endorsements, keys and offers of that time.
    Past(Arc<Catalog>),
}

impl Deref for About<'_> {
    type Target = Catalog;

    fn deref(&self) -> &Catalog {
        match self {
            Self::Present(catalog) => catalog,
            Self::Past(catalog) => catalog,
        }
    }
}

impl LogCopy {
    /// A catalog for `job`. If that ended long ago, this reads the disk, and is `None` if it cannot.
    pub fn about(&self, job: &Job) -> Option<About<'_>> {
        let wanted @ (slots, size) = (reach(job), self.tree.size());
        if self.catalog.horizon() <= slots.start {
            return Some(About::Present(&self.catalog));
        }
        let mut kept = self.past.lock().expect("no holder panics");
        if let Some((_, catalog)) = kept.iter().find(|((had, then), _)| had.covers(slots) && *then == size) {
            return Some(About::Past(catalog.clone()));
        }
        let mut entries = self.bearing_on(slots)?;
        let offers = entries
            .values()
            .filter_map(|it| if let Ok(Entry::Offer(it)) = decode(it) { Some(it) } else { None });
        let named: HashSet<_> = offers.flat_map(|offer| [offer.jobs, offer.endorsements].concat()).collect();
        entries.retain(|_, entry| {
            let id = Hash::leaf(entry);
            let is_of_other_days =
                self.catalog.jobs().get(&id).is_some_and(|it| !it.job.slots.overlaps(slots));
            named.contains(&id) || !(is_of_other_days || self.catalog.endorsements().contains_key(&id))
        });
        let catalog = Arc::new(self.replayed(slots, entries)?);
        kept.insert(0, (wanted, catalog.clone()));
        kept.truncate(MAX_KEPT);
        Some(About::Past(catalog))
    }

    /// The entries that are never forgotten, such as the configuration's, by their numbers.
    pub fn lasting(&self) -> Option<BTreeMap<u64, Bytes>> {
        self.bearing_on(crate::NO_SLOTS)
    }

    /// Those, and the entries whose spans overlap `slots`.
    pub(crate) fn bearing_on(&self, slots: Slots) -> Option<BTreeMap<u64, Bytes>> {
        let (entries, mut found) = (self.entries(), BTreeMap::new());
        for volume in &entries.volumes {
            found.extend(volume.lasting()?);
        }
        let mut sift = |first: u64, all: &[Bytes]| {
            // Why a charge was refused may lie before these slots.
            let all = (first..).zip(all.iter().cloned()).filter(|(index, _)| !self.refused.contains(index));
            let bears = |entry: Entry| match entry {
                // Its span is its job's, and a copy that is being opened knows no jobs yet.
                Entry::Release(it) if !self.catalog.jobs().contains_key(&it.job) => !slots.is_empty(),
                entry => Some(self.catalog.span(&entry))
                    .is_some_and(|span| span == Slots::ALL || span.overlaps(slots)),
            };
            let bearing = all.filter(|(_, entry)| decode(entry).is_ok_and(bears));
            found.extend(bearing.map(|(index, entry)| (index, Bytes::copy_from_slice(&entry))));
        };
        for (number, _) in (0..).zip(entries.index()).filter(|(_, tile)| tile.span.overlaps(slots)) {
            sift(number * WIDTH, &entries.tile(number)?.entries);
        }
        sift(entries.on_disk(), &entries.tail);
        Some(found)
    }

    /// A catalog at this log's end that has seen only `entries`, and forgets all before `slots`.
    pub(crate) fn replayed(&self, slots: Slots, entries: BTreeMap<u64, Bytes>) -> Option<Catalog> {
        let old_offers: u64 = self.entries().index().map(|tile| u64::from(tile.offers)).sum();
        let offers = old_offers + u64::from(offers_among(&self.entries().tail));
        let mut catalog = Catalog::new(self.catalog.trust().clone());
        catalog.forget_before(slots.start.day());
        catalog.restore(entries, self.tree.frontier(self.tree.size())?, offers);
        catalog.witness(self.catalog.position().time());
        Some(catalog)
    }

    pub(crate) fn span(&self, entry: &[u8]) -> Option<Slots> {
        Some(self.catalog.span(&decode(entry).ok()?))
    }
}

pub(crate) fn offers_among(entries: &[Bytes]) -> u32 {
    entries.iter().filter(|entry| matches!(decode(entry), Ok(Entry::Offer(_)))).count() as u32
}
