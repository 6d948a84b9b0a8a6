//! What the phone has verified, for a screen that shows its owner. All of it is public.

use std::sync::Arc;

use protocol::{Build, CheckedJob, Slot, Subject};
use tlog::Signed;

use crate::{Config, Phone, Storage, head::Head, known::Known};

/// The phone's checkpoint, and the last offer that it verified. The operator chooses how long they take to read, so that needs no phone.
pub struct Facts {
    config: Config,
    head: Arc<Head>,
    known: Arc<Known>,
}

impl<S: Storage> Phone<S> {
    /// `None` until it has verified an offer, and after an opt-out.
    pub fn facts(&self) -> Option<Facts> {
        let head = self.head.clone().filter(|_| self.knows_an_offer())?;
        Some(Facts { config: self.config.clone(), head, known: self.known.clone() })
    }
}

impl Facts {
    /// Whether the deployment allows jobs without noise, as only one for tests does.
    pub fn is_for_tests(&self) -> bool {
        self.config.trust().no_noise_jobs
    }

    /// When the witnesses signed the checkpoint, in Unix seconds.
    pub fn time(&self) -> u64 {
        self.head.time
    }

    /// The names of those of the app's witnesses who did.
    pub fn witnesses(&self) -> Vec<String> {
        let (note, policy, check) = (&self.head.note, &self.config.trust().ledger, self.config.cache());
        let Ok(signed) = Signed::verify(note, &policy.log, check) else { return Vec::new() };
        let lines = note.strip_prefix(signed.note()).unwrap_or_default();
        let cosigners = policy.witnesses.iter().filter(|it| signed.cosignature(lines, it, check).is_ok());
        cosigners.map(|it| it.name().to_owned()).collect()
    }

    /// Each with the names of those of the app's endorsers who vouch for it on the checkpoint's day.
    pub fn builds(&self) -> impl Iterator<Item = (&Build, Vec<String>)> {
        self.known.builds.values().map(|build| {
            let (subject, day) = (Subject::Build(build.measurement), Slot::at(self.head.time).day());
            let covering = || self.known.endorsements.values().filter(|it| it.covers(subject, day));
            let endorsers = self.config.endorsers().keys.iter();
            let endorsers = endorsers.filter(|(_, key)| covering().any(|it| it.endorser == **key));
            (build, endorsers.map(|(name, _)| name.clone()).collect())
        })
    }

    /// The jobs on offer.
    pub fn jobs(&self) -> impl Iterator<Item = &CheckedJob> {
        self.known.jobs.values().map(|(job, _)| &**job)
    }
}
