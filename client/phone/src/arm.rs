//! Taking part in a [rollout](question::Rollout).
//!
//! The arm follows from a seed that never leaves the phone, so the operator can neither choose it nor know it. Both arms make the same
//! requests and writes, and the arm is sent only inside the sealed record.

use protocol::{Cell, Entry, Model, Slot, decode};
use question::Stage;
use serde::{Deserialize, Serialize};
use tlog::Hash;
use zeroize::Zeroize;

use crate::{
    CheckedModel, File, Phone, Storage, StorageError, agenda::Answered, known::Known, random,
    reading::Verified, storage::unless_damaged, tables::Row,
};

/// What [`File::Arm`] holds.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Enrolment {
    seed: [u8; 32],
    /// The last stage that the phone joined. It has no effect once the offer leaves that out, so a rollback needs no write.
    stage: Hash,
    /// When it did.
    since: Slot,
}

/// The model on trial in the rollout that a phone has joined. It has no `Debug`, since it holds the phone's arm.
pub struct Candidate {
    manifest: Model,
    is_picked: bool,
}

impl Candidate {
    /// The model, if this phone is to run it and its files are whole. `read` is as for [`Phone::load_model`]. Phones in the
    /// other arm read and hash those files too, and so take as long.
    pub fn load(&self, read: impl FnMut(&str, &Hash) -> Option<Vec<u8>>) -> Option<CheckedModel> {
        CheckedModel::load([&self.manifest], self.manifest.version, read).ok().filter(|_| self.is_picked)
    }
}

impl Enrolment {
    pub fn read(storage: &mut impl Storage) -> Result<Option<Box<Self>>, StorageError> {
        unless_damaged(File::Arm.unframe(&File::Arm.read(storage)?.unwrap_or_default()))
    }
}

/// The phone's answer to a job of a rollout. It is empty unless the phone has joined that.
pub(crate) fn cells<'a>(
    enrolment: Option<&Enrolment>,
    Answered { job, question, .. }: &Answered<'_>,
    verified: &Verified,
    rows: impl Iterator<Item = &'a Row<'a>>,
    coins: impl FnMut() -> u64,
) -> Vec<Cell> {
    let joined = enrolment.and_then(|it| Some((it, verified.known.stages.get(&it.stage)?)));
    let Some((Enrolment { seed, stage: id, since }, stage)) = joined else { return Vec::new() };
    let is_stage = job.id() == *id;
    if !is_stage && !stage.is_judged_by(job, question) {
        return Vec::new();
    }
    // What happened before the phone joined says nothing of its arm. A check-in tells of the time since the last one.
    let is_of_arm = |row: &&Row<'_>| match row {
        Row::Event { row, .. } => row.event.hour.unwrap_or(verified.slot) > *since,
        Row::CheckIn { .. } => is_stage || verified.slot.day() > since.day(),
    };
    stage.in_arm(seed, question.cells(job, rows.filter(is_of_arm), &*verified.known, coins))
}

impl Known {
    /// The stage that the offered `job` is, and its candidate's manifest, if that has been proven (P3).
    fn stage(&self, job: &Hash) -> Option<(Stage, Model)> {
        let stage = *self.stages.get(job)?;
        match decode(self.sources.attached.get(&stage.candidate)?) {
            Ok(Entry::Model(model)) => Some((stage, model)),
            _ => None,
        }
    }
}

impl<S: Storage> Phone<S> {
    /// The model that a rollout may give this phone in place of the offered ones.
    pub fn candidate(&self) -> Option<Candidate> {
        let enrolment = self.enrolment.as_ref().filter(|_| !self.state.opted_out)?;
        let (stage, manifest) = self.known.stage(&enrolment.stage)?;
        Some(Candidate { manifest, is_picked: stage.picks(&enrolment.seed) })
    }

    /// Joins the first stage that runs in a `verified` offer, so that there is one at a time. A phone that cannot store that is in
    /// neither arm, and checks in all the same.
    pub(crate) fn enrol(&mut self, verified: &Verified) {
        let Verified { known, slot, offer, .. } = verified;
        let runs = |id: &&Hash| known.stage(id).is_some() && known.jobs[*id].0.slots.contains(*slot);
        let Some(&stage) = offer.offer().jobs.iter().find(runs) else { return };
        // An app that passes over the candidate would run one model in both arms. So it joins no stage, and leaves any that it has joined.
        let passes_over = self
            .config
            .schema()
            .zip(known.stage(&stage))
            .is_some_and(|(it, (_, model))| it.lacks_model(model.version));
        let stage = if passes_over { Hash::default() } else { stage };
        let is_settled = self.enrolment.as_ref().map_or(passes_over, |it| it.stage == stage);
        if is_settled || self.state.opted_out || !self.config.loads_models() {
            return;
        }
        let seed = self.enrolment.as_ref().map_or_else(|| *random(), |it| it.seed);
        let enrolment = Enrolment { seed, stage, since: *slot };
        if File::Arm.write(&mut self.storage, File::Arm.frame(&enrolment)).is_ok() || passes_over {
            self.enrolment = Some(enrolment.into());
        }
    }

    /// Wipes the seed. That needs no room.
    pub(crate) fn forget_arm(&mut self) -> Result<(), StorageError> {
        self.enrolment = None;
        // A write that failed may have landed, so the file itself says whether there is one.
        match File::Arm.read(&mut self.storage) {
            Ok(None) => Ok(()),
            _ => File::Arm.write(&mut self.storage, bytes::Bytes::new()),
        }
    }
}

impl Drop for Enrolment {
    fn drop(&mut self) {
        self.seed.zeroize();
    }
}
