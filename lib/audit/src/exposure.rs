//! Which builds can get a phone's upload. No I/O.
//!
//! A phone sees only an offer and what it names, and checks only the key that it picks. So it can accept an offer
//! that has no effect in the catalog, and nothing here may rely on an entry having had an effect.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use log_copy::LogCopy;
use protocol::{Entry, Hash, KeyTerms, PublicKey, Slots, decode};
use serde::{Deserialize, Serialize};

/// A build that logged keys name as a reader. It can read whatever phones send to those keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reader {
    /// The hash of its binary.
    pub measurement: Hash,
    /// Whether it has a `build` entry. Until then, phones refuse every key that names it.
    pub published: bool,
    /// How many distinct keys name it.
    pub keys: usize,
    /// From the first slot of any of those keys to the last.
    pub slots: Slots,
}

/// The readers of every `key` entry, including those that have no effect, in the order of their first slots.
///
/// The `earlier` ones are those of the log's first `size` entries.
pub(crate) fn readers(log: &LogCopy, size: u64, earlier: &[Reader]) -> Vec<Reader> {
    let catalog = &log.catalog;
    let ignored = log.ignored().range(size..).filter_map(|(&index, _)| match entry_at(log, index)? {
        Entry::Key(key) => Some(key.terms),
        _ => None,
    });
    let is_new =
        |key: &KeyTerms| catalog.key(&key.public).and_then(|(_, id)| log.index_of(&id)) >= Some(size);
    let mut named: BTreeMap<_, (BTreeSet<PublicKey>, _)> =
        earlier.iter().map(|it| (it.measurement, (BTreeSet::new(), it.clone()))).collect();
    for key in catalog.keys().map(|key| KeyTerms::clone(key)).filter(is_new).chain(ignored) {
        for &measurement in &key.readers {
            let first = Reader { measurement, published: false, keys: 0, slots: key.slots };
            let (seen, Reader { keys, slots, .. }) =
                named.entry(measurement).or_insert((BTreeSet::new(), first));
            *keys += usize::from(seen.insert(key.public));
            *slots = Slots { start: slots.start.min(key.slots.start), end: slots.end.max(key.slots.end) };
        }
    }
    let published: BTreeSet<_> = catalog.builds().values().map(|build| build.measurement).collect();
    let reader = |(_, it): (_, Reader)| Reader { published: published.contains(&it.measurement), ..it };
    let mut readers: Vec<_> = named.into_values().map(reader).collect();
    readers.sort_by_key(|reader| reader.slots.start);
    readers
}

/// The builds to which phones can send uploads under the entry at `index`, if that is an offer with no effect.
///
/// It makes a phone's checks once for each of the offer's keys.
pub(crate) fn readers_under_ignored_offer(log: &LogCopy, index: u64) -> BTreeSet<Hash> {
    let catalog = &log.catalog;
    let offer = match entry_at(log, index) {
        Some(Entry::Offer(offer)) if catalog.offer(&Entry::Offer(offer.clone()).id()).is_none() => offer,
        _ => return BTreeSet::new(),
    };
    let earlier = |id: &Hash| entry_at(log, catalog.index_of(id).filter(|at| *at < index)?);
    let is_genuine = |id: &Hash| earlier(id).is_some() && catalog.endorsements().contains_key(id);
    if !offer.models.iter().all(|id| matches!(earlier(id), Some(Entry::Model(_))))
        || !offer.endorsements.iter().all(is_genuine)
    {
        return BTreeSet::new();
    }
    let build = |id: &Hash| if let Entry::Build(build) = earlier(id)? { Some(build) } else { None };
    let job = |id: &Hash| match earlier(id)? {
        Entry::Job(job) => Some((*id, Arc::new(job.check(catalog.trust()).ok()?))),
        _ => None,
    };
    let jobs: BTreeMap<_, _> = offer.jobs.iter().filter_map(job).collect();
    let readers_if_picked = |id: &Hash| {
        let Entry::Key(key) = earlier(id)? else { return None };
        // A phone can be shown any copy of the key's entry, so the chip need only come before the last.
        let copies = log.ignored().range(..index).map(|(at, _)| *at);
        let last = copies.rev().find(|at| log.tree.leaf(*at) == Some(*id)).or(catalog.index_of(id));
        let certificate = catalog.chips().get(&key.chip).filter(|_| catalog.index_of(&key.chip) < last);
        let key = Arc::new(key.check(catalog.trust(), certificate).ok()?);
        offer.clone().check(vec![key.clone()], build, |id| jobs.get(id).cloned()).ok()?;
        Some(key.readers.clone())
    };
    offer.key_ids().filter_map(readers_if_picked).flatten().collect()
}

fn entry_at(log: &LogCopy, index: u64) -> Option<Entry> {
    decode(&log.entries().get(index)?).ok()
}
