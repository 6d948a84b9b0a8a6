//! What an upload would hold if it were sealed now, and what the phone has verified of its readers. Nothing is sealed or charged.

use protocol::{Slot, Subject};
use tlog::{Hash, Signed};

use crate::{PaddedDisclosure, Phone, Refusal, Storage, reading::Verified};

/// See [`Phone::begin_preview`].
pub struct Preview {
    /// What the upload would say.
    pub disclosure: PaddedDisclosure,
    /// Those of the app's witnesses who signed the checkpoint.
    pub witnesses: Vec<String>,
    /// Those of the app's endorsers who vouch for the build that holds the key.
    pub build_endorsers: Vec<String>,
    /// The chip that holds it. With several groups, the upload may go to another.
    pub chip: Hash,
    /// Those who vouch for that chip.
    pub chip_endorsers: Vec<String>,
}

impl<S: Storage> Phone<S> {
    pub(crate) fn preview(&self, verified: &Verified, now: Slot) -> Result<Preview, Refusal> {
        let key = verified.offer.keys().first().ok_or(Refusal::NoGroup)?;
        let endorsers = |subject| {
            let covering = || {
                verified.known.endorsements.values().filter(|it| it.covers(subject, key.slots.start.day()))
            };
            let keys = self.config.endorsers().keys.iter();
            keys.filter(|(_, key)| covering().any(|it| it.endorser == **key))
                .map(|(name, _)| name.clone())
                .collect()
        };
        let (.., disclosure) = self.count(verified, now, true);
        Ok(Preview {
            disclosure: disclosure.expect("it was asked for"),
            witnesses: self.witnesses().ok_or(Refusal::OutOfStep)?,
            build_endorsers: endorsers(Subject::Build(key.build())),
            chip: key.chip(),
            chip_endorsers: endorsers(Subject::Chip(key.chip())),
        })
    }

    fn witnesses(&self) -> Option<Vec<String>> {
        let (note, policy, check) =
            (&self.head.as_ref()?.note, &self.config.trust().ledger, self.config.cache());
        let signed = Signed::verify(note, &policy.log, check).ok()?;
        let lines = note.strip_prefix(signed.note())?;
        let cosigners = policy.witnesses.iter().filter(|it| signed.cosignature(lines, it, check).is_ok());
        Some(cosigners.map(|it| it.name().to_owned()).collect())
    }
}
