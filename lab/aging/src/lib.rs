//! Makes up the log of a busy deployment, a day at a time. Every quote and endorsement in it is genuine, so every role takes
//! it for its own past. See journal/cost-that-follows-live-jobs.md.

use std::{collections::BTreeSet, sync::Arc};

use attest::Identity;
use bytes::Bytes;
use endorsing::Signer;
use protocol::{
    Attestation, AttestationTerms, AttestedRelease, Build, CheckedJob, CheckedKey, Close, Closing, Day,
    Entry, GroupId, Hash, Job, Key, KeyTerms, MlKemKey, Offer, OfferedKey, PublicKey, Release, ReleaseEntry,
    Row, Scheduled, Slot, Slots, Subject, Trust, chip_id, encode, keys_digest,
};
use rayon::prelude::*;
use register::{End, ProcessId, Vote};
use segment::{NodeId, Open, Record, Round, SegmentId};
use tee_emulator::Chip;

/// That makes 96,000 rounds of segments' records a year.
const ROUNDS_AN_HOUR: u64 = 11;
const ROWS: u64 = 20;
const UPLOADS_AN_HOUR: u64 = 1_600_000;

/// Who signs a made-up log.
pub struct Authors {
    /// The deployment's.
    pub trust: Arc<Trust>,
    /// It quotes every key and release.
    pub chip: Chip,
    /// They endorse each week.
    pub endorsers: Vec<Signer>,
    /// What they endorse besides the chip and the build.
    pub subjects: BTreeSet<Subject>,
    /// The build that holds the keys.
    pub build: Build,
    /// Each has three nodes, and a key a day.
    pub shards: u32,
}

/// A log in the making.
pub struct History {
    authors: Authors,
    day: Day,
    jobs: Vec<Arc<CheckedJob>>,
    keys: Vec<Arc<CheckedKey>>,
    endorsements: Vec<Hash>,
    offers: u64,
}

/// What a day adds.
#[derive(Default)]
pub struct Logged {
    /// In order.
    pub entries: Vec<Bytes>,
    /// The numbers of the releases that those charge.
    pub blobs: Vec<Vec<u8>>,
}

impl Logged {
    fn log(&mut self, entry: Entry) -> Hash {
        self.entries.push(encode(&entry).into());
        entry.id()
    }
}

impl History {
    /// From `day` on, with the `jobs` that start then, the job that measures coverage, and all their renewals.
    pub fn new(mut authors: Authors, day: Day, jobs: Vec<Job>) -> Self {
        let own =
            [Subject::Chip(chip_id(authors.chip.certificate())), Subject::Build(authors.build.measurement)];
        authors.subjects.extend(own);
        let schema = query::Schema::EXAMPLE.parse().expect("the example is sound");
        let jobs = jobs.into_iter().chain([query::coverage::job("coverage", day.slots().start, &schema)]);
        let jobs = jobs.map(|job| job.check(&authors.trust).expect("the job is sound").into()).collect();
        Self { authors, day, jobs, keys: Vec::new(), endorsements: Vec::new(), offers: 0 }
    }

    /// The next day, with all its slots closed and all its releases charged.
    pub fn next_day(&mut self) -> Logged {
        let mut logged = Logged::default();
        self.offer(&mut logged);
        let due = self
            .jobs
            .iter()
            .flat_map(|job| job.schedule_during(self.day.slots()).into_iter().map(move |it| (job, it)));
        let due = Vec::from_iter(due.filter(|(_, it)| it.slots.end <= self.day.slots().end));
        let releases: Vec<_>;
        (releases, logged.blobs) = due.par_iter().map(|(job, release)| self.release(job, release)).unzip();
        for slot in self.day.slots().iter() {
            logged.entries.extend(self.rounds(slot).flat_map(Round::entries).map(Bytes::from));
            for key in self.keys.iter().filter(|key| key.slots.contains(slot)) {
                let closing = Closing::Frozen { mark: Hash::of(&encode(&slot)), uploads: UPLOADS_AN_HOUR };
                logged.log(Entry::Close(Close { key: key.public, slots: Slots::starting(slot, 1), closing }));
            }
            for release in releases.iter().filter(|it| it.slots.end == slot.plus(1)) {
                logged.log(Entry::Release(*release));
            }
        }
        self.day.0 += 1;
        logged
    }

    fn offer(&mut self, logged: &mut Logged) {
        let (Authors { trust, chip, endorsers, subjects, build, shards }, slots) =
            (&self.authors, self.day.slots());
        if self.offers == 0 {
            logged.log(Entry::Chip(chip.certificate().clone()));
            logged.log(Entry::Build(build.clone()));
        }
        if self.offers.is_multiple_of(7) {
            let endorse =
                |it: &Signer| logged.log(Entry::Endorsement(it.endorse(trust, subjects.clone(), self.day)));
            self.endorsements = endorsers.iter().map(endorse).collect();
        }
        for job in &mut self.jobs {
            if job.slots.end == slots.start {
                *job = admission::next_term(trust, job).expect("the job can be renewed");
            }
            if job.slots.start == slots.start {
                logged.log(Entry::Job(Job::clone(job)));
            }
        }
        self.keys.retain(|key| self.jobs.iter().any(|job| job.slots.overlaps(key.slots)));
        let (mut keys, identity) = (Vec::new(), self.identity());
        for group in (0..*shards).map(GroupId) {
            let (public, ml_kem) = (PublicKey(Hash::of(&encode(&(slots, group))).0), MlKemKey([0; _].into()));
            let terms = KeyTerms { public, ml_kem, group, slots, readers: [build.measurement].into() };
            let key = Key::new(terms.clone(), chip.quote(identity, &terms.digest()));
            self.keys.push(
                key.clone().check(trust, Some(chip.certificate())).expect("the chip is genuine").into(),
            );
            keys.push(OfferedKey { id: logged.log(Entry::Key(key)), weight: Default::default() });
        }
        logged.log(Entry::Offer(Offer {
            serial: self.offers,
            slots,
            builds: vec![Entry::Build(build.clone()).id()],
            endorsements: self.endorsements.clone(),
            keys,
            jobs: self.jobs.iter().map(|job| job.id()).collect(),
            models: Vec::new(),
            gateway: None,
            issuers: Vec::new(),
        }));
        self.offers += 1;
    }

    /// Each node opens a segment, marks it, and seals it.
    fn rounds(&self, slot: Slot) -> impl Iterator<Item = Round> {
        let record = move |round: u64, node: u32| {
            let segment = SegmentId { first_slot: slot, nonce: u128::from(node).to_le_bytes() };
            let (writer, stores) =
                (ProcessId(u64::MAX), (0..3).map(|it| NodeId(node / 3 * 3 + it)).collect());
            let open = Open {
                segment,
                node: NodeId(node),
                writer,
                stores,
                copies: 2,
                keepers: vec![Some(writer); 4],
            };
            let first = open.first_tip();
            let tip = Vote { end: End { length: 10_000 * round, ..first.end }, ..first };
            match round {
                0 => Record::Open(open),
                _ if round + 1 < ROUNDS_AN_HOUR => Record::Mark(segment, tip),
                _ => Record::Seal(segment, Some(tip)),
            }
        };
        (0..ROUNDS_AN_HOUR).map(move |round| {
            let records = (0..3 * self.authors.shards).map(|node| record(round, node));
            Round {
                present: slot,
                records: (round == 0).then_some(Record::Floor(slot)).into_iter().chain(records).collect(),
            }
        })
    }

    fn release(
        &self,
        job: &CheckedJob,
        &Scheduled { slots, share, .. }: &Scheduled<'_>,
    ) -> (ReleaseEntry, Vec<u8>) {
        let row = |cohort: u64| Row { cohort: cohort.into(), values: vec![100_000; job.columns()] };
        let rows = (0..ROWS.min(job.cohorts())).map(row).filter(|row| job.has_cohort(row.cohort)).collect();
        let release = Release { salt: Hash::default(), job: job.id(), slots, rows };
        let keys = Vec::from_iter(self.keys.iter().filter(|key| key.slots.overlaps(slots)).cloned());
        let builds = [self.authors.build.measurement].into();
        let terms = AttestationTerms { keys: keys_digest(&keys), builds, is_too_large: false, raised_by: 0 };
        let quote = self.authors.chip.quote(self.identity(), &terms.digest(&Hash::of(&encode(&release))));
        let blob = encode(&AttestedRelease { release, attestation: Attestation { terms, quote } });
        (ReleaseEntry { job: job.id(), slots, share, numbers: Hash::of(&blob), is_too_large: false }, blob)
    }

    fn identity(&self) -> Identity {
        Identity { measurement: self.authors.build.measurement, trust: self.authors.trust.digest() }
    }
}
