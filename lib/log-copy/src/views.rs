//! The views of one checkpoint and one offer. A view depends only on the size of the phone's last checkpoint, so each
//! is made once and served to every phone that has that size.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use protocol::{
    CheckedKey, CheckedOffer, Closing, Day, Entry, Hash, MAX_ENDORSED_DAYS, ProvenEntry, Slot, Slots, View,
    decode, encode,
};

use crate::{LogCopy, memo::Memo};

/// With more keys than this, a phone fetches only the one that it picks. Each has about 2 KB, proof included.
const MAX_KEYS_INCLUDED: usize = 1;
/// The most bytes of entries and proofs that a view includes besides its offer. A phone fetches the rest one by one.
/// Anyone can ask for a view with a few bytes, so its cost must not grow with what the offer names.
const MAX_INCLUDED_BYTES: usize = 64 << 10;
/// Each has under 1 KB, proof included. A phone whose `close` is left out waits until its upload expires.
const MAX_CLOSES_INCLUDED: usize = 48;
/// Longer entries are of other kinds, and are not worth decoding.
const MAX_CLOSE_BYTES: usize = 256;

/// The answers to `GET /v1/view/{since}`. They must be made afresh whenever the log's copy advances.
pub struct Views {
    offer: ProvenEntry,
    /// Included in every view: a phone needs a new key each day, however long ago it was logged.
    keys: Vec<ProvenEntry>,
    /// Included in every view too, for the phones whose uploads can no longer get a receipt.
    closes: Vec<ProvenEntry>,
    /// Each is included for phones whose last checkpoint has at most so many entries.
    others: Vec<(u64, ProvenEntry)>,
    made: Memo,
}

impl Views {
    /// The views that show `offer`, unless that is not in `log`.
    pub fn of(log: &LogCopy, offer: &CheckedOffer) -> Option<Self> {
        let (named, prove) = (offer.offer(), |id: &Hash| log.prove(id, log.tree.size()));
        let keys = if named.keys.len() <= MAX_KEYS_INCLUDED { &named.keys[..] } else { &[] };
        let chips: Vec<_> = offer.keys().iter().take(keys.len()).map(|key| key.chip()).collect();
        let as_logged =
            chips.iter().chain(&named.builds).chain(&named.jobs).chain(&named.models).filter_map(prove);
        let as_logged = as_logged.map(|proven| (proven.index, proven));
        let endorsements = named.endorsements.iter().filter_map(|id| {
            let proven = prove(id)?;
            Some((proven.index.max(last_size_without(log, offer, id)), proven))
        });
        Some(Self {
            offer: prove(&offer.id())?,
            keys: keys.iter().filter_map(|key| prove(&key.id)).collect(),
            closes: closes_of_silent_keys(log, offer).iter().filter_map(prove).collect(),
            others: endorsements.chain(as_logged).collect(),
            made: Memo::default(),
        })
    }

    /// The encoded view for a phone whose checkpoint has `since` entries, unless that is more than `log` has.
    pub fn since(&self, log: &LogCopy, since: u64) -> Option<Bytes> {
        self.made.get_or_make(since, || {
            let consistency = log.tree.consistency(since, log.tree.size())?;
            let unseen = self.others.iter().filter(|(size, _)| since <= *size).map(|(_, proven)| proven);
            let mut bytes = 0;
            let included = self.keys.iter().chain(&self.closes).chain(unseen).take_while(|proven| {
                bytes += proven.entry.len() + size_of_val(&proven.proof[..]);
                bytes <= MAX_INCLUDED_BYTES
            });
            let (checkpoint, offer) = (log.note.clone(), self.offer.clone());
            Some(encode(&View { checkpoint, consistency, offer, entries: included.cloned().collect() }))
        })
    }
}

/// The `close` entries that let a phone give up an upload to a key that may never answer again: one whose group has lost
/// slots or has left the offer. Uploads to keys from before yesterday have expired. On most days there are none.
fn closes_of_silent_keys(log: &LogCopy, offer: &CheckedOffer) -> Vec<Hash> {
    let (catalog, today) = (&log.catalog, offer.slots().start.day());
    let recently = Slots { start: Day(today.0.saturating_sub(1)).slots().start, ..today.slots() };
    let may_be_silent = |key: &CheckedKey| {
        let is_lost =
            |slot| matches!(catalog.closing(&key.public, slot), Some(Closing::Lost | Closing::Unused));
        offer.keys().iter().all(|it| it.group != key.group) || key.slots.iter().any(is_lost)
    };
    let keys: BTreeMap<_, _> =
        catalog.offers_during(recently).flat_map(|it| it.keys()).map(|key| (key.public, key)).collect();
    // Each with the place of its entry, after which its closes come.
    let silent: BTreeMap<_, _> = keys
        .into_iter()
        .filter(|(_, key)| may_be_silent(key))
        .filter_map(|(public, _)| Some((public, catalog.index_of(&catalog.key(&public)?.1)?)))
        .collect();
    let Some(first) = silent.values().min() else { return Vec::new() };
    let mut frozen = BTreeSet::new();
    let latest_first = (*first..log.tree.size()).rev().map_while(|index| log.entries().get(index));
    let wanted =
        latest_first.filter(|entry| entry.len() <= MAX_CLOSE_BYTES).filter(|entry| match decode(entry) {
            // Slots are frozen in order, so a key's latest such entry stands for the rest.
            Ok(Entry::Close(close)) if silent.contains_key(&close.key) => {
                !matches!(close.closing, Closing::Frozen { .. }) || frozen.insert(close.key)
            }
            _ => false,
        });
    wanted.take(MAX_CLOSES_INCLUDED).map(|entry| Hash::leaf(&entry)).collect()
}

/// How large a phone's last checkpoint can be if the offer that it read then did not name the `endorsement`.
///
/// An endorsement is logged days before an offer first names it, so its own index does not say who lacks it. A
/// checkpoint's size gives a rough date, though: the first offer for a day is logged when the day before begins.
fn last_size_without(log: &LogCopy, offer: &CheckedOffer, endorsement: &Hash) -> u64 {
    let today = offer.slots().start.day();
    let recently =
        Slots { start: Day(today.0.saturating_sub(MAX_ENDORSED_DAYS)).slots().start, ..today.slots() };
    let lacking =
        log.catalog.offers_during(recently).rfind(|it| !it.offer().endorsements.contains(endorsement));
    let Some(last_day_without) = lacking.map(|offer| offer.slots().start.day()) else { return 0 };
    // After an outage some days have no offer, and the next that has one serves as well.
    let later = Slots { start: Day(last_day_without.0.saturating_add(2)).slots().start, end: Slot(u32::MAX) };
    let logged_next_day = log.catalog.offers_during(later).next();
    logged_next_day.and_then(|offer| log.catalog.index_of(&offer.id())).unwrap_or(u64::MAX)
}
