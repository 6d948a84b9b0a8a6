//! The views of one checkpoint and one offer. A view depends only on the size of the phone's last checkpoint, so each
//! is made once and served to every phone that has that size.

use bytes::Bytes;
use protocol::{CheckedOffer, Day, Hash, MAX_ENDORSED_DAYS, ProvenEntry, Slot, Slots, View, encode};

use crate::{LogCopy, memo::Memo};

/// With more keys than this, a phone fetches only the one that it picks. Each has about 2 KB, proof included.
const MAX_KEYS_INCLUDED: usize = 1;
/// The most bytes of entries and proofs that a view includes besides its offer. A phone fetches the rest one by one.
/// Anyone can ask for a view with a few bytes, so its cost must not grow with what the offer names.
const MAX_INCLUDED_BYTES: usize = 64 << 10;

/// The answers to `GET /v1/view/{since}`. They must be made afresh whenever the log's copy advances.
pub struct Views {
    offer: ProvenEntry,
    /// Included in every view: a phone needs a new key each day, however long ago it was logged.
    keys: Vec<ProvenEntry>,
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
            let included = self.keys.iter().chain(unseen).take_while(|proven| {
                bytes += proven.entry.len() + size_of_val(&proven.proof[..]);
                bytes <= MAX_INCLUDED_BYTES
            });
            let (checkpoint, offer) = (log.note.clone(), self.offer.clone());
            Some(encode(&View { checkpoint, consistency, offer, entries: included.cloned().collect() }))
        })
    }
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
