//! The views of one checkpoint and one offer. A view depends only on the size of the phone's last checkpoint, so each
//! is made once and served to every phone that has that size.

use bytes::Bytes;
use protocol::{CheckedOffer, Hash, ProvenEntry, View, encode};

use crate::{LogCopy, memo::Memo};

/// With more keys than this, a phone fetches only the one that it picks.
const MAX_KEYS_INCLUDED: usize = 2;
/// The most bytes of entries and proofs that a view includes besides its offer. A phone fetches the rest one by one.
/// Anyone can ask for a view with a few bytes, so its cost must not grow with what the offer names.
const MAX_INCLUDED_BYTES: usize = 64 << 10;

/// The answers to `GET /v1/view/{since}`. They must be made afresh whenever the log's copy advances.
pub struct Views {
    offer: ProvenEntry,
    /// Included in every view: a phone needs a new key each day, however long ago it was logged.
    keys: Vec<ProvenEntry>,
    /// Included if they were logged after the phone's last checkpoint.
    others: Vec<ProvenEntry>,
    made: Memo,
}

impl Views {
    /// The views that show `offer`, unless that is not in `log`.
    pub fn of(log: &LogCopy, offer: &CheckedOffer) -> Option<Self> {
        let (named, prove) = (offer.offer(), |id: &Hash| log.prove(id, log.tree.size()));
        let keys = if named.keys.len() <= MAX_KEYS_INCLUDED { &named.keys[..] } else { &[] };
        Some(Self {
            offer: prove(&offer.id())?,
            keys: keys.iter().filter_map(|key| prove(&key.id)).collect(),
            others: named.builds.iter().chain(&named.jobs).chain(&named.models).filter_map(prove).collect(),
            made: Memo::default(),
        })
    }

    /// The encoded view for a phone whose checkpoint has `since` entries, unless that is more than `log` has.
    pub fn since(&self, log: &LogCopy, since: u64) -> Option<Bytes> {
        self.made.get_or_make(since, || {
            let consistency = log.tree.consistency(since, log.tree.size())?;
            let unseen = self.others.iter().filter(|entry| entry.index >= since);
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
