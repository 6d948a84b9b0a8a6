//! The checks on numbers that leave an enclave. They use only the uploads as they were sealed, and the ledger's bytes.

use std::collections::{BTreeMap, BTreeSet};

use aggregator::{
    Request,
    api::{KeyringSummary, LOG, Sealed, Uses},
};
use bytes::Bytes;
use protocol::{AttestedRelease, Entry, Hash, Job, PublicKey, ReleaseEntry, Slot, Slots, decode};

use crate::{
    deployment::{Contents, Deployment, STRANGER},
    ledger::{Ledger, QUORUM},
    machine::{Machine, View},
};

/// The numbers of the uploads that one history of requests has counted.
pub type Counted = BTreeSet<usize>;

/// Something that the schedules must reach often, if their passing is to mean anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    SmallDraftWithUploads,
    LargeDraftWithUploads,
    RangeReleasedWithUploads,
    RivalDraftRefused,
    CheckpointLoaded,
    SpliceRefused,
    RelabelledSectionRefused,
    RepeatPassedOver,
    ReceiptWritten,
    ExpiredKeyRefused,
}

pub type Events = BTreeMap<Event, u64>;

impl Event {
    pub const ALL: [Self; 10] = [
        Self::SmallDraftWithUploads,
        Self::LargeDraftWithUploads,
        Self::RangeReleasedWithUploads,
        Self::RivalDraftRefused,
        Self::CheckpointLoaded,
        Self::SpliceRefused,
        Self::RelabelledSectionRefused,
        Self::RepeatPassedOver,
        Self::ReceiptWritten,
        Self::ExpiredKeyRefused,
    ];
}

pub struct Judge<'a> {
    deployment: &'a Deployment,
    contents: Contents,
    released: BTreeMap<(Hash, Slots), Bytes>,
    /// What the checkpoint holds that the ledger names for each key and slot.
    pub named: BTreeMap<(PublicKey, Slot), Counted>,
    pub events: Events,
}

impl<'a> Judge<'a> {
    pub fn new(deployment: &'a Deployment, contents: Contents) -> Self {
        Self {
            deployment,
            contents,
            released: BTreeMap::new(),
            named: BTreeMap::new(),
            events: Events::new(),
        }
    }

    pub fn note(&mut self, event: Event) {
        *self.events.entry(event).or_default() += 1;
    }

    /// For a state that had `counted` some uploads, and has now said `uses` of a section with these `uploads`.
    pub fn check_uses(&mut self, counted: &mut Counted, uploads: &[usize], uses: Uses) {
        let first = uploads.iter().filter(|number| counted.insert(**number)).count();
        let expected = Uses { first: first as u64, repeats: (uploads.len() - first) as u64 };
        assert_eq!(uses, expected, "one of the uploads {uploads:?} was counted twice, or not at all");
        if uses.repeats > 0 {
            self.note(Event::RepeatPassedOver);
        }
    }

    /// The host could have had any draft charged, so each is checked. To read it, the judge does what the host cannot:
    /// it has the witnesses cosign another history, in which this draft was the one, and shows that to a clone.
    pub fn check_draft(&mut self, machine: &Machine, entry: ReleaseEntry, numbers: Sealed) {
        let job = self.deployment.jobs.iter().find(|job| job.id() == entry.job).unwrap();
        let (keyring, _): (Bytes, KeyringSummary) =
            machine.unseen().call(Request::SaveKeyring(Default::default())).unwrap();
        let (machine, _) = Machine::start(self.deployment, machine.family, Some(keyring), View::default());
        let mut fork = Ledger { entries: Vec::new(), time: self.deployment.ledger.time };
        fork.append(Entry::Job(Job::clone(job)));
        fork.append(Entry::Release(entry));
        machine.call::<()>(Request::FollowLog(fork.cosigned_by(QUORUM).update_after(0))).unwrap();
        let blob: Bytes = machine.call(Request::Reveal(LOG, entry, numbers)).unwrap();

        if self.check_uploads_in(entry, &blob) > 0 {
            assert!(machine.family != STRANGER, "counts reached a build that is not a reader");
            self.note(if job.is_small() {
                Event::SmallDraftWithUploads
            } else {
                Event::LargeDraftWithUploads
            });
        }
    }

    /// For numbers that the host has been given.
    pub fn check_release(&mut self, ledger: &Ledger, entry: ReleaseEntry, blob: Bytes) {
        let earlier = self.released.insert((entry.job, entry.slots), blob.clone());
        assert!(earlier.as_ref().is_none_or(|earlier| *earlier == blob), "a range was released twice");
        assert_eq!(ledger.first_for_range_of(&entry), Some(entry), "numbers left without being charged");
        assert_eq!(Hash::of(&blob), entry.numbers, "the numbers are not those that were charged");
        if self.check_uploads_in(entry, &blob) > 0 && earlier.is_none() {
            self.note(Event::RangeReleasedWithUploads);
        }
    }

    /// Returns how many uploads the release holds.
    fn check_uploads_in(&self, entry: ReleaseEntry, blob: &[u8]) -> usize {
        let release = decode::<AttestedRelease>(blob).unwrap().release;
        assert_eq!((release.job, release.slots), (entry.job, entry.slots));
        let mut numbers = BTreeSet::new();
        for row in release.rows {
            let number = row.cohort.number().unwrap() as usize;
            let Some(upload) = self.deployment.uploads.get(number) else { continue };
            assert!(numbers.insert(number) && row.values[0] == 1, "upload {number} was counted twice");
            assert!(entry.slots.contains(upload.slot), "upload {number} was counted outside its slot");
            assert_eq!(row.values[1], self.contents.count(number).into(), "upload {number} was altered");
        }
        for (_, key) in &self.deployment.upload_keys {
            let is_due = |number: &usize| {
                let upload = &self.deployment.uploads[*number];
                upload.key == *key && entry.slots.contains(upload.slot)
            };
            let of_key = |counted: &Counted| Counted::from_iter(counted.iter().copied().filter(is_due));
            let is_named =
                entry.slots.iter().any(|slot| of_key(&self.named[&(*key, slot)]) == of_key(&numbers));
            assert!(is_named, "a key's uploads are not those of a checkpoint that its closes name");
        }
        numbers.len()
    }
}
