//! A replica of a Raft group tells a retry from a token's second use, so 44 bits of its fingerprints name the upload.

use id_table::{Fingerprint, Use};
use protocol::{Day, Nullifier, UploadId};

use super::{DayIds, Ids};
use crate::api::Refusal;

/// A table with more fingerprints than this takes milliseconds to free.
const MAX_FREED_IN_LINE: usize = 1 << 20;

impl Ids {
    /// How many uploads it remembers.
    pub fn len(&self) -> usize {
        self.days.values().map(|day| day.count).sum()
    }

    /// Forgets the days before `day`, and returns whether there were any. It is called whenever a slot has ended.
    pub fn forget_before(&mut self, day: Day) -> bool {
        self.first_day = self.first_day.max(Some(day));
        let kept = self.days.split_off(&day);
        let forgotten = std::mem::replace(&mut self.days, kept);
        // Until they are in a chunk, the newest fingerprints are written again by every snapshot.
        self.days.values_mut().for_each(|day| day.log.end_chunk());
        let were_any = !forgotten.is_empty();
        if forgotten.values().any(|day| day.count > MAX_FREED_IN_LINE) {
            // On a thread of its own, if one can be had, so that counting does not wait.
            _ = std::thread::Builder::new().spawn(move || drop(forgotten));
        }
        were_any
    }

    /// Whether that very upload was counted on `day`, unless the day has been forgotten.
    pub fn holds(
        &self,
        day: Day,
        id: &UploadId,
        nullifier: Option<&Nullifier>,
    ) -> Result<Option<bool>, Refusal> {
        self.require_every_chunk()?;
        let is_in = |ids: &DayIds| ids.table.contains(ids.fingerprint(id, nullifier));
        Ok((!self.has_forgotten(day)).then(|| self.days.get(&day).is_some_and(is_in)))
    }
}

impl DayIds {
    /// Remembers each of `uploads`, with its token's nullifier if it has one. Says of each, in order, whether it is the
    /// first use of its token, a retry of that, or a second use. Without a token, an upload can only be new or a retry.
    pub fn insert<'a>(
        &mut self,
        uploads: impl Iterator<Item = (&'a UploadId, Option<&'a Nullifier>)>,
    ) -> Vec<Use> {
        // All the hashing comes first, so that the processor can overlap the table's cache misses.
        let fingerprints: Vec<_> = uploads.map(|(id, nullifier)| self.fingerprint(id, nullifier)).collect();
        let uses: Vec<_> = fingerprints.iter().map(|fingerprint| self.table.insert(*fingerprint)).collect();
        let new = fingerprints.iter().zip(&uses).filter(|(_, known)| **known == Use::First);
        self.remember(new.map(|(fingerprint, _)| fingerprint.to_bytes()).collect());
        uses
    }

    fn fingerprint(&self, id: &UploadId, nullifier: Option<&Nullifier>) -> Fingerprint {
        Fingerprint::from_hashes(&self.name(id, nullifier), &self.hash(b'c', id))
    }
}
