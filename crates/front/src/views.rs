//! The views of one checkpoint. A view depends only on the size of the phone's last checkpoint, so each is made
//! once and served to every phone that has that size.

use std::{collections::HashMap, sync::RwLock};

use bytes::Bytes;
use protocol::{Hash, ProvenEntry, Slot, View, encode};

use crate::mirror::Log;

/// With more keys than this, a phone fetches only the one that it picks.
const MAX_KEYS_INCLUDED: usize = 2;
const MAX_KEPT_VIEWS: usize = 4096;
/// Anyone can ask for the view of every size, and one view can hold every job.
const MAX_KEPT_BYTES: usize = 64 << 20;

pub struct Views {
    offer: ProvenEntry,
    /// Included in every view: a phone needs a new key each day, however long ago it was logged.
    keys: Vec<ProvenEntry>,
    /// Included if they were logged after the phone's last checkpoint.
    others: Vec<ProvenEntry>,
    made: RwLock<Made>,
}

#[derive(Default)]
struct Made {
    views: HashMap<u64, Bytes>,
    bytes: usize,
}

impl Views {
    /// The views of `log` at witnessed time `time`, if an offer is current then.
    pub fn at(log: &Log, time: u64) -> Option<Self> {
        let current = log.catalog.current_offer(Slot::at(time))?;
        let (offer, prove) = (current.offer(), |id: &Hash| log.prove(id, log.tree.size()));
        let keys = if offer.keys.len() <= MAX_KEYS_INCLUDED { &offer.keys[..] } else { &[] };
        Some(Self {
            offer: prove(&current.id())?,
            keys: keys.iter().filter_map(prove).collect(),
            others: offer.builds.iter().chain(&offer.jobs).chain(&offer.models).filter_map(prove).collect(),
            made: RwLock::default(),
        })
    }

    /// The encoded view for a phone whose checkpoint has `since` entries, unless that is more than `log` has.
    pub fn since(&self, log: &Log, since: u64) -> Option<Bytes> {
        if let Some(view) = self.made.read().expect("no writer panics").views.get(&since) {
            return Some(view.clone());
        }
        let unseen = self.others.iter().filter(|entry| entry.index >= since);
        let view = Bytes::from(encode(&View {
            consistency: log.tree.consistency(since, log.tree.size())?,
            checkpoint: log.note.clone(),
            offer: self.offer.clone(),
            entries: self.keys.iter().chain(unseen).cloned().collect(),
        }));
        let mut made = self.made.write().expect("no writer panics");
        if made.views.len() < MAX_KEPT_VIEWS && made.bytes < MAX_KEPT_BYTES {
            made.bytes += view.len();
            made.views.insert(since, view.clone());
        }
        Some(view)
    }
}
