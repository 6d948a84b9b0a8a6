//! What only a replica of a Raft group does with a state. Honest hosts give every replica the same commands in the same
//! order, so that all hold the same state. Privacy does not depend on that.

use id_table::Use;
use protocol::{Day, Hash, LogUpdate, PublicKey, Slot, Verdict};
use zeroize::Zeroizing;

use super::{Chunk, Counts, Records, State, is_closed};
use crate::{
    api::{Refusal, StateSummary},
    groups::budget::{Budget, work_of},
};

impl State {
    pub fn summary(&self, dropped_chunks: bool) -> StateSummary {
        let has_leftovers = |(key, counts): (_, &Counts)| {
            counts.waiting_slots().any(|slot| is_closed(&self.closed, &self.ids, key, slot))
        };
        StateSummary {
            log_size: self.log.catalog().position().size(),
            remembered_ids: self.ids.len(),
            late_uploads: self.late.total,
            has_leftovers: self.keys.iter().any(has_leftovers),
            dropped_chunks,
        }
    }

    pub fn follow(&mut self, update: LogUpdate) -> Result<StateSummary, Refusal> {
        let has_entries = !update.entries.is_empty();
        self.checkpoint = self.log.follow(update)?;
        let dropped_chunks = has_entries && self.forget_what_no_release_needs();
        Ok(self.summary(dropped_chunks))
    }

    /// The host decides when to close. Closing early or late only changes which uploads are counted, as dropping them would.
    pub fn close(&mut self, slots: Vec<(PublicKey, Slot)>, forget_before: Option<Day>) -> StateSummary {
        for (key, slot) in slots {
            self.closed.insert((slot, key));
            self.keys.get_mut(&key).into_iter().for_each(|counts| counts.close(slot));
        }
        let dropped_chunks = forget_before.is_some_and(|day| self.ids.forget_before(day));
        self.closed.retain(|(slot, _)| !self.ids.has_forgotten(slot.day()));
        let mut budget = Budget::default();
        for (key, counts) in &mut self.keys {
            counts.count_leftovers(|slot, offer| {
                is_closed(&self.closed, &self.ids, key, slot) && budget.take(work_of(offer, 0))
            });
        }
        self.summary(dropped_chunks)
    }

    /// Counts each upload that is new to its day and whose token, if it needs one, is too. If their slot is open, `uses` says which.
    /// Returns each upload's verdict, or none at all if this state has not seen their offer.
    pub fn count(&mut self, records: Records, uses: &mut Vec<Use>) -> Result<Vec<Verdict>, Refusal> {
        let Records { header, readers, storage_secret, bytes } = records;
        let offer = self.offer_of(&header);
        let Some(offer) = &offer else { return Ok(Vec::new()) };
        let mut bytes = Zeroizing::new(Vec::from(bytes));
        let uploads: Vec<_> =
            bytes.chunks_exact_mut(Records::stride(offer)).map(|it| Records::split(offer, it)).collect();
        if is_closed(&self.closed, &self.ids, &header.key, header.slot) {
            for (id, nullifier, _) in &uploads {
                self.late.note(nullifier.map_or(&id[..], |nullifier| &nullifier[..]));
            }
            return Ok(vec![Verdict::Closed; uploads.len()]);
        }
        let ids = self.ids.on(header.slot.day(), &storage_secret)?;
        *uses = ids.insert(uploads.iter().map(|(id, nullifier, _)| (*id, *nullifier)));
        let mut verdicts = Vec::with_capacity(uploads.len());
        let mut fresh = Vec::with_capacity(uploads.len());
        for ((id, _, record), known) in uploads.into_iter().zip(uses.iter().copied()) {
            // Exactly once: a retry is acknowledged again, but not counted again.
            if known == Use::First {
                fresh.push((id, record));
            }
            verdicts.push(if known == Use::Second { Verdict::Refused } else { Verdict::Saved });
        }
        let counts = self.keys.entry(header.key).or_insert_with(|| Counts::new(readers));
        counts.add(offer, &header, &storage_secret, &fresh);
        Ok(verdicts)
    }

    /// Says of each upload whether it was counted, if their slot is closed. `Closed` means that their day's ids are forgotten.
    pub fn look_up(&self, Records { header, bytes, .. }: Records) -> Result<Vec<Verdict>, Refusal> {
        let mut bytes = Zeroizing::new(Vec::from(bytes));
        let offer = self.offer_of(&header);
        let offer = offer.filter(|_| is_closed(&self.closed, &self.ids, &header.key, header.slot));
        let Some(offer) = &offer else { return Ok(Vec::new()) };
        let verdict = |upload| {
            let (id, nullifier, _) = Records::split(offer, upload);
            Ok(match self.ids.holds(header.slot.day(), id, nullifier)? {
                Some(true) => Verdict::Saved,
                Some(false) => Verdict::Refused,
                None => Verdict::Closed,
            })
        };
        bytes.chunks_exact_mut(Records::stride(offer)).map(verdict).collect()
    }

    pub fn chunk_of_cells(&self, name: Hash) -> Option<Chunk> {
        self.keys.values().flat_map(Counts::chunks).find(|chunk| chunk.name == name).cloned()
    }
}
