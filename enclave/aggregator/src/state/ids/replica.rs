//! A replica of a Raft group tells a retry from a token's second use, so 44 bits of its fingerprints name the upload.

use id_table::{Fingerprint, Use};
use protocol::{Day, Nullifier, UploadId};

use super::{DayIds, Ids};
use crate::api::Refusal;

impl Ids {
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
