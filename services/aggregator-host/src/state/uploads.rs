//! When the enclave may count. It counts whatever it is given, so this is where an honest host holds back what would
//! earn a false receipt.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
};

use aggregator::{
    Request,
    api::{Counted, FirstUses, Sealed},
};
use bytes::Bytes;
use digests::Digest;
use protocol::{
    PublicKey, Slot, Upload,
    service::{Batch, Outcome},
};
use serde::{Deserialize, Deserializer, Serialize};

use super::State;

/// The digests of the uploads that a batch has to count. It comes last in a command, where earlier releases ignore it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct BatchDigests(
    #[serde(deserialize_with = "if_present")] BTreeMap<(PublicKey, Slot), Vec<Digest>>,
);

impl BatchDigests {
    /// `outcomes` are as the enclave gave them when it opened the `uploads`.
    pub fn of(uploads: &[Bytes], outcomes: &[Outcome]) -> Self {
        let mut digests = Self::default();
        for (bytes, outcome) in uploads.iter().zip(outcomes) {
            if let (Outcome::Retry, Ok(Upload { header, .. })) = (outcome, Upload::parse(bytes)) {
                digests.0.entry((header.key, header.slot)).or_default().push(Digest::of(bytes));
            }
        }
        digests
    }
}

/// The last field of a message, which an earlier release leaves out.
fn if_present<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(input: D) -> Result<T, D::Error> {
    Ok(T::deserialize(input).unwrap_or_default())
}

#[derive(Deserialize)]
struct CountAnswer(Counted, #[serde(deserialize_with = "if_present")] FirstUses);

impl State {
    /// The request that opens `uploads`, unless the group has only just begun.
    pub fn request_to_open(&self, uploads: Batch) -> Option<Request> {
        // The keyring may hold more, from a history that was rolled back. The group reports those keys as lost.
        let keys = self.live_keys().map(|key| key.terms.public).collect();
        Some(Request::Open {
            state: self.inside.as_ref()?.id,
            keys,
            sealing_key: self.sealing_key()?,
            uploads,
        })
    }

    /// Whether the log says that the build which holds our keys is retired.
    pub fn is_retired(&self) -> bool {
        let mut logged = self.keys.keys().filter_map(|public| self.catalog.key(public));
        logged.any(|(key, _)| self.catalog.is_retired(&key.build()))
    }

    /// How many uploads the open slots hold.
    pub fn open_ids(&self) -> usize {
        self.keys.values().flat_map(|key| key.uploads.values()).sum()
    }

    /// No open slot after this has an upload. A host of an earlier release took them for slots that had not begun.
    pub fn last_used_slot(&self) -> Slot {
        self.keys.values().flat_map(|key| key.uploads.keys().copied()).fold(Slot(0), Slot::max)
    }

    /// How many uploads the enclave remembers, of the days whose keys have not expired.
    pub fn remembered_ids(&self) -> usize {
        self.inside.as_ref().map_or(0, |inside| inside.summary.remembered_ids)
    }

    /// How many uploads this replica has seen come too late. Copies, and those that share a token, count as one.
    pub fn late_uploads(&self) -> u64 {
        self.inside.as_ref().map_or(0, |inside| inside.summary.late_uploads)
    }

    /// How many uploads this replica has seen come in time, reckoned in the same way.
    pub fn counted_uploads(&self) -> u64 {
        self.counted_uploads
    }

    /// Whether some closed slot has records that are not counted yet. Its releases wait for them.
    pub fn has_leftovers(&self) -> bool {
        self.inside.as_ref().is_some_and(|inside| inside.summary.has_leftovers)
    }

    /// Returns the sealed verdicts on `records`, which are for `keys`. `None` means "retry", and changes nothing.
    pub(super) fn count(
        &mut self,
        keys: &BTreeSet<PublicKey>,
        records: Sealed,
        mut digests: BatchDigests,
    ) -> io::Result<Option<Sealed>> {
        // A slot that is open here may have been released since a backup.
        let may_count = self.is_current()
            && self.sealing_keys.include(records.key)
            && keys.iter().all(|key| self.keys.contains_key(key));
        let Some(inside) = self.inside.as_mut().filter(|_| may_count) else { return Ok(None) };
        let CountAnswer(Counted { verdicts, new_uploads, summary }, first_uses) =
            inside.call(Request::Count(inside.id, records))?;
        inside.summary = summary;
        let mut first_uses = first_uses.into_iter();
        for (key, slot, count) in new_uploads {
            let ranks = first_uses.next();
            self.counted_uploads += count as u64;
            self.keys.entry(key).and_modify(|key| *key.uploads.entry(slot).or_default() += count);
            let Some(all) = digests.0.get_mut(&(key, slot)).filter(|_| count > 0) else { continue };
            let listed = match ranks {
                Some(ranks) => ranks.into_iter().map(|rank| all.get(rank).copied()).collect(),
                // An earlier release's build does not say which it has counted.
                None => Some(mem::take(all)),
            };
            listed.into_iter().for_each(|listed| self.digests.add(key, slot, count, listed));
        }
        self.history.step();
        Ok(Some(verdicts))
    }
}
