//! The views of one checkpoint. A view depends only on the size of the phone's last checkpoint, so each is made
//! once and served to every phone that has that size.

use bytes::Bytes;
use protocol::{Hash, ProvenEntry, Slot, View, encode};
use serving::Memo;

use crate::mirror::Log;

/// With more keys than this, a phone fetches only the one that it picks.
const MAX_KEYS_INCLUDED: usize = 2;

pub struct Views {
    offer: ProvenEntry,
    /// Included in every view: a phone needs a new key each day, however long ago it was logged.
    keys: Vec<ProvenEntry>,
    /// Included if they were logged after the phone's last checkpoint.
    others: Vec<ProvenEntry>,
    made: Memo,
}

impl Views {
    /// The views of `log` at witnessed time `time`, if an offer is current then.
    pub fn at(log: &Log, time: u64) -> Option<Self> {
        let current = log.catalog.current_offer(Slot::at(time))?;
        let (offer, prove) = (current.offer(), |id: &Hash| log.prove(id, log.tree.size()));
        let keys = if offer.keys.len() <= MAX_KEYS_INCLUDED { &offer.keys[..] } else { &[] };
        Some(Self {
            offer: prove(&current.id())?,
            keys: keys.iter().filter_map(|key| prove(&key.id)).collect(),
            others: offer.builds.iter().chain(&offer.jobs).chain(&offer.models).filter_map(prove).collect(),
            made: Memo::default(),
        })
    }

    /// The encoded view for a phone whose checkpoint has `since` entries, unless that is more than `log` has.
    pub fn since(&self, log: &Log, since: u64) -> Option<Bytes> {
        self.made.get_or_make(since, || {
            let unseen = self.others.iter().filter(|entry| entry.index >= since);
            Some(encode(&View {
                consistency: log.tree.consistency(since, log.tree.size())?,
                checkpoint: log.note.clone(),
                offer: self.offer.clone(),
                entries: self.keys.iter().chain(unseen).cloned().collect(),
            }))
        })
    }
}
