//! All that surrounds an aggregator: a vendor, a witnessed log, a blob store and phones.

use std::{collections::BTreeMap, sync::Arc};

use attest::{Hardware, Identity};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use bytes::Bytes;
use privacy::{Budget, Fraction};
use protocol::{
    Build, Catalog, Cell, CheckedJob, Counter, Day, Dimension, Domain, Endorsement, EndorsementTerms,
    EndorserKey, Endorsers, Entry, GRACE_SECONDS, GroupId, Hash, Header, IssuerKey, Job, Key, KeyTerms,
    LogUpdate, Offer, ReceiptKey, Release, ReleaseKind, ReleaseStatus, Slot, Slots, Subject, Trust, decode,
    encode, seal,
};
use tee_emulator::{Chip, Vendor};
use tlog::{Checkpoint, Policy, Signer, Tree};

pub const TODAY: Day = Day(20_000);
pub const GENUINE: Hash = Hash([1; 32]);
/// A build of the operator's own, which does whatever he likes.
pub const ROGUE: Hash = Hash([2; 32]);
/// Numbers of cohorts that make a job small, and large.
pub const DENSE: u64 = 10;
pub const SPARSE: u64 = 1 << 40;
/// The bounds of [`job`].
pub const MAX_COHORTS: usize = 3;
pub const CAP: u32 = 5;

/// Things that the target of an attack might have sent.
pub const SECRETS: [&[(u64, u32)]; 4] = [&[], &[(0, 1)], &[(0, CAP), (5, CAP), (9, CAP)], &[(7, 1)]];

/// A release's rows: for each cohort, the uploads that named it and its counter.
pub type Table = BTreeMap<u64, [i64; 2]>;

pub(crate) struct World {
    pub catalog: Catalog,
    /// Every release that has left an aggregator, by hash.
    pub blobs: BTreeMap<Hash, Release>,
    /// What the next offer will name.
    pub issuers: Vec<IssuerKey>,
    /// The day that the next key and offer will be for.
    pub day: Day,
    chip: Chip,
    log: Signer,
    witnesses: [Signer; 4],
}

/// An upload, and what its phone keeps.
#[derive(Clone)]
pub struct Sealed {
    pub bytes: Bytes,
    pub receipt_key: ReceiptKey,
}

pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).unwrap();
    bytes
}

/// The slot `number` hours into [`TODAY`].
pub fn slot(number: u32) -> Slot {
    TODAY.slots().start.plus(number)
}

/// That slot alone.
pub fn hour(number: u32) -> Slots {
    Slots::starting(slot(number), 1)
}

/// A job with no noise and no threshold, released for each of today's first four hours and for all four.
pub fn job(cohorts: u64) -> Job {
    let half = Fraction::new(1, 2).unwrap();
    Job {
        name: "warnings".into(),
        question: String::new(),
        notes: String::new(),
        dimensions: vec![Dimension {
            column: "site".into(),
            domain: Domain::Range { first: 0, count: cohorts },
        }],
        counters: vec![Counter { name: "shown".into(), cap: CAP }],
        max_cohorts: MAX_COHORTS as u32,
        k: 1,
        slots: Slots::starting(slot(0), 4),
        budget: None,
        releases: vec![ReleaseKind::new(1, half), ReleaseKind::new(4, half)],
    }
}

/// The same with noise.
pub fn noisy_job(cohorts: u64) -> Job {
    Job { budget: Some(Budget { epsilon: 20.0, delta: 1e-6 }), ..job(cohorts) }
}

fn endorser() -> (Ed25519KeyPair, EndorserKey) {
    let pair = Ed25519KeyPair::from_seed_unchecked(&[5; 32]).unwrap();
    let key = EndorserKey(Hash(pair.public_key().as_ref().try_into().unwrap()));
    (pair, key)
}

impl World {
    /// At the start of [`TODAY`], with only the genuine build logged.
    pub fn new() -> Self {
        let (vendor, log) = (Vendor::for_tests(), Signer::log("log", &[0; 32]));
        let witnesses = [1, 2, 3, 4].map(|n| Signer::witness(&format!("witness{n}"), &[n; 32]));
        let ledger =
            Policy { log: log.vkey(), witnesses: witnesses.iter().map(Signer::vkey).collect(), quorum: 3 };
        let trust = Trust {
            deployment: "test".into(),
            no_noise_jobs: true,
            days_per_token: protocol::RunLength::ONE_DAY,
            vendor: vendor.key(),
            chip_endorsers: Endorsers { quorum: 1, keys: [("endorser".into(), endorser().1)].into() },
            ledger,
        };
        let catalog = Catalog::new(Arc::new(trust));
        let mut world = Self {
            catalog,
            blobs: BTreeMap::new(),
            issuers: Vec::new(),
            day: TODAY,
            chip: vendor.make_chip(),
            log,
            witnesses,
        };
        world.catalog.witness(slot(0).time());
        world.log(Entry::Chip(world.chip.certificate().clone()));
        world.log_build(GENUINE);
        world
    }

    /// A world with the same past, and a future of its own.
    pub fn fork(&self) -> Self {
        let catalog = Catalog::new(self.catalog.trust().clone());
        let mut fork = Self { catalog, chip: self.chip.clone(), ..Self::new() };
        self.catalog.entries().iter().for_each(|entry| _ = fork.catalog.push(entry.clone()));
        fork.catalog.witness(self.catalog.position().time());
        fork
    }

    /// The chip as `build` finds it.
    pub fn hardware(&self, build: Hash) -> Hardware {
        self.chip.pretend(build, &encode(&**self.catalog.trust())).unwrap()
    }

    /// What that chip must show its peers.
    pub fn chip_endorsements(&self) -> Vec<Endorsement> {
        self.chip_endorsements_until(Day(TODAY.0 + 1000))
    }

    /// The same, with an end.
    pub fn chip_endorsements_until(&self, last_day: Day) -> Vec<Endorsement> {
        let ((pair, endorser), subjects) =
            (endorser(), [Subject::Chip(protocol::chip_id(self.chip.certificate()))].into());
        let terms = EndorsementTerms { endorser, subjects, first_day: last_day, last_day };
        let signature = pair.sign(&terms.message(&self.catalog.trust().digest()));
        vec![Endorsement { terms, signature: signature.as_ref().as_chunks().0.try_into().unwrap() }]
    }

    /// Appends `entry` unless it is there already, as the ledger does.
    pub fn log(&mut self, entry: Entry) -> Hash {
        if self.catalog.index_of(&entry.id()).is_none() {
            _ = self.catalog.push(encode(&entry).into());
        }
        entry.id()
    }

    pub fn log_build(&mut self, measurement: Hash) -> Hash {
        self.log(Entry::Build(Build { measurement, commit: "unknown".into(), compilers: Vec::new() }))
    }

    pub fn log_job(&mut self, job: Job) -> Arc<CheckedJob> {
        let id = self.log(Entry::Job(job.calibrated().unwrap()));
        self.catalog.jobs()[&id].job.clone()
    }

    /// `terms`, quoted for `build` by the chip of another machine each time.
    pub fn log_key(&mut self, build: Hash, terms: KeyTerms) -> Hash {
        let identity = Identity { measurement: build, trust: self.catalog.trust().digest() };
        self.log(Entry::Key(Key::new(terms.clone(), self.chip.quote(identity, &terms.digest()))))
    }

    /// Offers `jobs` under `keys` for all of today, and names every build.
    pub fn log_offer(&mut self, keys: &[Hash], jobs: &[&CheckedJob]) -> Hash {
        self.log(Entry::Offer(Offer {
            endorsements: Vec::new(),
            serial: self.catalog.offer_count(),
            gateway: None,
            issuers: self.issuers.clone(),
            slots: self.day.slots(),
            builds: self.catalog.builds().keys().copied().collect(),
            keys: keys.iter().copied().map(Into::into).collect(),
            jobs: jobs.iter().map(|job| job.id()).collect(),
            models: vec![],
        }))
    }

    /// Moves witnessed time to the first second at which the slot `number` is past its grace.
    pub fn pass(&mut self, number: u32) {
        self.catalog.witness(slot(number + 1).time() + GRACE_SECONDS);
    }

    /// The log after its first `known` entries, cosigned now by the first `witnesses`.
    pub fn update(&self, known: u64, witnesses: usize) -> LogUpdate {
        let entries = self.catalog.entries();
        let (tree, size) =
            (entries.iter().map(|entry| Hash::leaf(entry)).collect::<Tree>(), entries.len() as u64);
        let head = Checkpoint { origin: "log".into(), size, root: tree.root(size).unwrap() };
        let cosign = |witness: &Signer| witness.cosign(&head, self.catalog.position().time());
        let checkpoint =
            self.log.sign(&head) + &self.witnesses[..witnesses].iter().map(cosign).collect::<String>();
        LogUpdate { checkpoint, size, entries: entries[known as usize..].to_vec() }
    }

    /// What a phone would put on an upload to `group` in the slot `number`, by the latest offer.
    pub fn header(&self, group: impl Into<GroupId>, number: u32) -> Header {
        let (offer, group) = (self.catalog.current_offer(slot(number)).unwrap(), group.into());
        let key = offer.keys().iter().find(|key| key.group == group).unwrap();
        Header { offer: offer.id(), key: key.public, slot: slot(number) }
    }

    /// A record that says `cells`, each a cohort and its count, in every job of the offer.
    pub fn record(&self, header: &Header, cells: &[(u64, u32)]) -> Vec<u8> {
        let cell = |&(cohort, count): &(u64, u32)| Cell { cohort: cohort.into(), counts: vec![count] };
        self.catalog
            .offer(&header.offer)
            .unwrap()
            .layout()
            .pack(|_| cells.iter().map(cell).collect())
            .to_vec()
    }

    pub fn seal(&self, header: &Header, record: &[u8]) -> Sealed {
        self.seal_with(header, record, &random())
    }

    /// A key that is not logged is given some other ML-KEM half.
    pub fn seal_with(&self, header: &Header, record: &[u8], random: &[u8; 64]) -> Sealed {
        let logged = self.catalog.key(&header.key).map(|(key, _)| key.ml_kem.clone());
        let ml_kem = logged.unwrap_or_else(|| protocol::UploadSecret::new(&[0; 32]).ml_kem());
        let (bytes, receipt_key) =
            seal(&self.catalog.trust().digest(), header, &ml_kem, record, random).unwrap();
        Sealed { bytes: bytes.into(), receipt_key }
    }

    /// An honest phone's upload to `group` in the slot `number`.
    pub fn upload(&self, group: impl Into<GroupId>, number: u32, cells: &[(u64, u32)]) -> Sealed {
        let header = self.header(group, number);
        self.seal(&header, &self.record(&header, cells))
    }

    pub fn standing(&self, job: &CheckedJob, slots: Slots) -> ReleaseStatus {
        self.catalog.standing(&self.catalog.jobs()[&job.id()], &job.scheduled(slots).unwrap())
    }

    /// Stores numbers that an aggregator has let out.
    pub fn store(&mut self, numbers: &[u8]) {
        self.blobs.insert(Hash::of(numbers), decode::<protocol::AttestedRelease>(numbers).unwrap().release);
    }

    /// What an engineer would be shown.
    pub fn released(&self, job: &CheckedJob, slots: Slots) -> Option<Table> {
        let ReleaseStatus::Charged(entry) = self.standing(job, slots) else { return None };
        let rows = self.blobs.get(&entry.numbers)?.rows.iter();
        Some(rows.map(|row| (row.cohort.number().unwrap(), row.values[..].try_into().unwrap())).collect())
    }
}
