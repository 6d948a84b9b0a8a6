use std::{collections::BTreeMap, sync::Arc};

use attest::Identity;
use configuration::{Configuration, Group};
use privacy::Fraction;
use protocol::{
    Build, Catalog, Close, Closing, Day, Entry, GroupId, Hash, Job, Key, KeyTerms, MlKemKey, Offer,
    PublicKey, ReleaseEntry, ReleaseKind, RunLength, Slot, Slots, Trust, encode,
};
use segment::{End, NodeId, Open, ProcessId, Record, SegmentId, Segments, Vote};
use tee_emulator::{Chip, Vendor};
use tlog::{Policy, Signer};

use crate::counter::{
    agenda::{Agenda, Count, Task},
    files::RootName,
};

pub const DAY: Day = Day(20_000);
pub const SHARD: GroupId = GroupId(0);
pub const BUILDS: [Hash; 2] = [Hash([0xb1; 32]), Hash([0xb2; 32])];

pub struct World {
    pub catalog: Catalog,
    pub segments: Segments,
    pub configuration: Configuration,
    /// By the length of their releases.
    pub jobs: BTreeMap<u32, Hash>,
    pub stuck: Vec<(PublicKey, Slot)>,
    builds: Vec<Hash>,
    chip: Chip,
    last: Arc<Agenda>,
}

impl World {
    /// One shard, whose key 1 is on offer all day, and for each of `lengths` a job of two days with such releases.
    pub fn new(lengths: &[u32]) -> Self {
        let (vendor, witnesses) = (Vendor::for_tests(), vec![Signer::witness("witness", &[1; 32]).vkey()]);
        let trust = Trust {
            deployment: "test".into(),
            no_noise_jobs: true,
            days_per_token: RunLength::ONE_DAY,
            vendor: vendor.key(),
            chip_endorsers: endorsing::policy_of(&[1, 2, 3].map(|it| endorsing::Signer::new(&[it; 32]))),
            ledger: Policy { log: Signer::log("log", &[0; 32]).vkey(), witnesses, quorum: 1 },
        };
        let (segments, configuration, jobs, stuck, builds, last) = Default::default();
        let (catalog, chip) = (Catalog::new(trust.into()), vendor.make_chip());
        let mut world = Self { catalog, segments, configuration, jobs, stuck, builds, chip, last };
        world.configuration.document.groups.insert(SHARD, Group::default());
        world.log(Entry::Chip(world.chip.certificate().clone()));
        let build = |measurement| Build { measurement, commit: "first".into(), compilers: Vec::new() };
        world.builds = BUILDS.map(|it| world.log(Entry::Build(build(it)))).into();
        world.jobs = lengths.iter().map(|length| (*length, world.log(Entry::Job(job(*length))))).collect();
        world.offer(1, SHARD, BUILDS[0], 0);
        world
    }

    /// Logs a key, and offers it from hour `first` to the end of that day.
    pub fn offer(&mut self, name: u8, group: GroupId, build: Hash, first: u32) {
        let (slots, ml_kem) = (hour(first).day().slots(), MlKemKey([0; _].into()));
        let terms = KeyTerms { public: key(name), ml_kem, group, slots, readers: BUILDS.into() };
        let identity = Identity { measurement: build, trust: self.catalog.trust().digest() };
        let id = self.log(Entry::Key(Key::new(terms.clone(), self.chip.quote(identity, &terms.digest()))));
        self.log(Entry::Offer(Offer {
            serial: self.catalog.offer_entries(),
            slots: Slots { start: hour(first), ..slots },
            builds: self.builds.clone(),
            endorsements: Vec::new(),
            keys: vec![id.into()],
            jobs: self.jobs.values().copied().collect(),
            models: Vec::new(),
            gateway: None,
            issuers: Vec::new(),
        }));
    }

    /// Raises the floor to that hour, an hour after it.
    pub fn pass(&mut self, floor: u32) {
        self.catalog.witness(hour(floor + 1).time());
        self.record(Record::Floor(hour(floor)));
    }

    pub fn open(&mut self, first: u32) -> Open {
        let segment = SegmentId { first_slot: hour(first), nonce: [first as u8; 16] };
        let (writer, stores) = (ProcessId(1), (0..3).map(NodeId).collect());
        let open =
            Open { segment, node: NodeId(0), writer, stores, copies: 2, keepers: vec![Some(writer); 4] };
        self.record(Record::Open(open.clone()));
        open
    }

    /// With uploads up to the hour `last`, or as lost.
    pub fn seal(&mut self, open: &Open, last: Option<u32>) {
        let end = |last| End { length: 9, hash: Hash::default(), slot: hour(last).0.into() };
        self.record(Record::Seal(open.segment, last.map(|last| Vote { end: end(last), ..open.first_tip() })));
    }

    pub fn close(&mut self, name: u8, slots: Slots, closing: Closing) {
        self.log(Entry::Close(Close { key: key(name), slots, closing }));
    }

    pub fn charge(&mut self, slots: Slots, numbers: u8) -> ReleaseEntry {
        let (job, numbers) = (self.jobs[&slots.len()], Hash([numbers; 32]));
        let entry = ReleaseEntry { job, slots, share: Fraction::ONE, numbers, is_too_large: false };
        self.log(Entry::Release(entry));
        entry
    }

    /// A node that has run all along and one that has just started must agree on it.
    pub fn agenda(&mut self) -> Arc<Agenda> {
        let next = |last: &Agenda| last.next(&self.catalog, &self.segments, &self.configuration, &self.stuck);
        let (running, started) = (next(&self.last), next(&Agenda::default()));
        assert_eq!(running, started);
        self.last = running.into();
        self.last.clone()
    }

    /// All but the checks.
    pub fn tasks(&mut self) -> Vec<Task> {
        self.agenda().tasks.iter().filter(|task| !matches!(task, Task::Check(_))).cloned().collect()
    }

    /// Those of them that may log their results.
    pub fn due_tasks(&mut self) -> Vec<Task> {
        let agenda = self.agenda();
        self.tasks().into_iter().filter(|task| agenda.is_due(task)).collect()
    }

    fn record(&mut self, record: Record) {
        assert!(self.segments.apply(&record, Slot::at(self.catalog.position().time())));
    }

    fn log(&mut self, entry: Entry) -> Hash {
        self.catalog.push(encode(&entry).into()).unwrap();
        entry.id()
    }
}

pub fn hour(hour: u32) -> Slot {
    DAY.slots().start.plus(hour)
}

pub fn hours(start: u32, end: u32) -> Slots {
    Slots { start: hour(start), end: hour(end) }
}

pub fn key(name: u8) -> PublicKey {
    PublicKey([name; 32])
}

/// The mark 0 names no checkpoint.
pub fn frozen(mark: u8) -> Closing {
    Closing::Frozen { mark: root(mark).mark, uploads: 0 }
}

pub fn root(mark: u8) -> RootName {
    RootName { shard: SHARD, day: DAY, mark: Hash([mark; 32]) }
}

pub fn count(slot: u32, keys: &[u8], previous: Option<u8>) -> Task {
    let keys = keys.iter().copied().map(key).collect();
    Task::Count(Count {
        shard: SHARD,
        slot: hour(slot),
        keys,
        previous: previous.map(root),
        passes_over: false,
    })
}

fn job(length: u32) -> Job {
    let job = Job {
        name: format!("every-{length}h"),
        question: String::new(),
        notes: String::new(),
        dimensions: Vec::new(),
        counters: Vec::new(),
        max_cohorts: 1,
        k: 1,
        slots: hours(0, 48),
        budget: None,
        releases: vec![ReleaseKind::new(length, Fraction::ONE)],
    };
    job.calibrated().unwrap()
}
