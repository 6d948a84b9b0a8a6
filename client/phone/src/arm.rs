//! Taking part in a [rollout](question::Stage).
//!
//! The arm follows from a seed that never leaves the phone, so the operator can neither choose it nor know it. Both arms make the same
//! requests and writes, and the arm is sent only inside the sealed record.

use protocol::{Cell, Entry, Model, Slot, decode};
use question::Stage;
use serde::{Deserialize, Serialize};
use tlog::Hash;
use zeroize::Zeroize;

use crate::{
    CheckedModel, File, Meter, Phone, Squares, Storage, StorageError, agenda::Answered, known::Known, random,
    reading::Verified, storage::unless_damaged, tables::Row,
};

/// What [`File::Arm`] holds.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Enrolment {
    seed: [u8; 32],
    /// The last stage that the phone joined. It has no effect once the offer leaves that out, so a rollback needs no write.
    job: Hash,
    /// When it did.
    since: Slot,
}

impl Enrolment {
    pub fn read(storage: &mut impl Storage) -> Result<Option<Box<Self>>, StorageError> {
        unless_damaged(File::Arm.unframe(&File::Arm.read(storage)?.unwrap_or_default()))
    }

    /// The phone's answer to a job that has a `rollout`. Rows from before it joined say nothing of its arm.
    pub fn cell<'a>(
        &self,
        Answered { job, question, tariff, .. }: &Answered<'_>,
        verified: &Verified,
        rows: impl Iterator<Item = &'a Row<'a>>,
        meter: &Meter,
    ) -> Option<Cell> {
        let stage = question.stage(job).filter(|_| job.id() == self.job)?;
        let is_since = |row: &&Row<'_>| match row {
            Row::Event { row, .. } => row.event.hour.unwrap_or(verified.slot) > self.since,
            Row::CheckIn { .. } => false,
        };
        let counted = question.touched(job, rows.filter(is_since), &*verified.known);
        let without_rows = Squares::of(job, &[Stage::cell(job, false, None, 0)]);
        let earlier_days = tariff.as_ref().map_or(0, |tariff| meter.days_dearer_than(tariff, &without_rows));
        Some(Stage::cell(job, stage.picks(&self.seed), counted.first().map(|it| &it.cell), earlier_days))
    }
}

impl Known {
    /// The stage that the offered `job` is, and its candidate's manifest, if that has been proven (P3).
    fn stage(&self, job: &Hash) -> Option<(Stage, Model)> {
        let stage = self.questions.get(job)?.stage(&self.jobs.get(job)?.0)?;
        match decode(self.sources.attached.get(&stage.candidate)?) {
            Ok(Entry::Model(model)) => Some((stage, model)),
            _ => None,
        }
    }
}

impl<S: Storage> Phone<S> {
    /// The model that a rollout gives this phone in place of the offered ones, if its files are whole. `read` is as for
    /// [`load_model`](Self::load_model). Phones in the other arm read and hash those files too, and so take as long.
    pub fn load_candidate(&self, read: impl FnMut(&str, &Hash) -> Option<Vec<u8>>) -> Option<CheckedModel> {
        let enrolment = self.enrolment.as_ref().filter(|_| !self.state.opted_out)?;
        let (stage, manifest) = self.known.stage(&enrolment.job)?;
        CheckedModel::of(&manifest, read).ok().filter(|_| stage.picks(&enrolment.seed))
    }

    /// Joins the first stage that runs in a `verified` offer, so that there is one at a time.
    pub(crate) fn enrol(&mut self, verified: &Verified) -> Result<(), StorageError> {
        let Verified { known, slot, offer, .. } = verified;
        let runs = |id: &&Hash| known.stage(id).is_some() && known.jobs[*id].0.slots.contains(*slot);
        let Some(&job) = offer.offer().jobs.iter().find(runs) else { return Ok(()) };
        if self.state.opted_out || self.enrolment.as_ref().is_some_and(|it| it.job == job) {
            return Ok(());
        }
        let seed = self.enrolment.as_ref().map_or_else(|| *random(), |it| it.seed);
        let enrolment = Enrolment { seed, job, since: *slot };
        File::Arm.write(&mut self.storage, File::Arm.frame(&enrolment))?;
        self.enrolment = Some(enrolment.into());
        Ok(())
    }

    /// Wipes the seed. That needs no room.
    pub(crate) fn forget_arm(&mut self) -> Result<(), StorageError> {
        if self.enrolment.is_some() {
            File::Arm.write(&mut self.storage, bytes::Bytes::new())?;
            self.enrolment = None;
        }
        Ok(())
    }
}

impl Drop for Enrolment {
    fn drop(&mut self) {
        self.seed.zeroize();
    }
}
