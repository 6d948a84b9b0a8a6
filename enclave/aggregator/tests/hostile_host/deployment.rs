//! What every schedule begins with: three builds' keyrings, a ledger that offers two jobs, and sealed uploads.

use std::sync::Arc;

use aggregator::{
    Request,
    api::{KeyringSummary, SealingKeyId},
};
use aws_lc_rs::{
    rand::SystemRandom,
    rsa,
    signature::{Ed25519KeyPair, KeyPair, RSA_PSS_SHA384},
};
use bytes::Bytes;
use privacy::Fraction;
use protocol::{
    Build, Catalog, Cell, CheckedJob, CheckedOffer, Counter, Day, Dimension, Domain, Endorsement,
    EndorsementTerms, EndorserKey, Endorsers, Entry, GroupId, Hash, Header, IssuerKey, Job, Key, KeyTerms,
    Offer, PublicKey, RSA_BYTES, ReceiptKey, ReleaseKind, RunLength, Slot, Slots, Subject, Trust, chip_id,
    encode, seal, token_lot,
};
use tee_emulator::{Chip, Vendor};

use crate::{
    ledger::Ledger,
    machine::{Machine, View},
};

pub const TODAY: Day = Day(20_000);
const UPLOADS: usize = 24;
const HOURS: u32 = 4;

/// The enclaves of one build, which can share a keyring.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Family(pub Hash);

pub const FIRST_BUILD: Family = Family(Hash([1; 32]));
pub const SECOND_BUILD: Family = Family(Hash([3; 32]));
/// A build on a genuine chip that no key names as a reader.
pub const STRANGER: Family = Family(Hash([2; 32]));

/// What the phones counted. Either way upload number `n` is the only one to name cohort `n`, so a release shows which
/// uploads it holds, and how often.
#[derive(Clone, Copy)]
pub enum Contents {
    /// One cell, with a count of one.
    Least,
    /// As many cells as are allowed, with large counts.
    Most,
}

pub struct Upload {
    pub family: Family,
    pub key: PublicKey,
    pub slot: Slot,
    /// One for each kind of [`Contents`]. They were sealed with the same randomness, and so have the same id.
    sealed: [Bytes; 2],
    pub receipt_key: ReceiptKey,
}

pub struct Deployment {
    pub chip: Chip,
    pub chip_endorsement: Endorsement,
    pub trust: Arc<Trust>,
    pub ledger: Ledger,
    /// A small job and a large one, neither with noise.
    pub jobs: Vec<Arc<CheckedJob>>,
    pub keyrings: Vec<(Family, Bytes)>,
    pub sealing_keys: Vec<(Family, SealingKeyId)>,
    /// The first build serves a shard that has two keys in one day. The second serves another.
    pub upload_keys: Vec<(Family, PublicKey)>,
    pub uploads: Vec<Upload>,
}

/// The slots in which the jobs run.
pub fn hours() -> Slots {
    Slots::starting(TODAY.slots().start, HOURS)
}

impl Deployment {
    pub fn new() -> Self {
        let (vendor, signer) = (Vendor::for_tests(), Ed25519KeyPair::generate().unwrap());
        let endorser = EndorserKey(Hash(signer.public_key().as_ref().try_into().unwrap()));
        let trust = Arc::new(Trust {
            deployment: "test".into(),
            no_noise_jobs: true,
            days_per_token: RunLength::ONE_DAY,
            vendor: vendor.key(),
            chip_endorsers: Endorsers { quorum: 1, keys: [("endorser".into(), endorser)].into() },
            ledger: Ledger::policy(),
        });
        let ledger = Ledger { entries: Vec::new(), time: hours().start.time() };
        let (jobs, keyrings, sealing_keys, upload_keys, uploads) = Default::default();
        let chip = vendor.make_chip();
        let subjects = [Subject::Chip(chip_id(chip.certificate()))].into();
        let terms = EndorsementTerms { endorser, subjects, first_day: TODAY, last_day: Day(TODAY.0 + 44) };
        let signature =
            signer.sign(&terms.message(&trust.digest())).as_ref().as_chunks().0.try_into().unwrap();
        let chip_endorsement = Endorsement { terms, signature };
        let mut it = Self {
            chip,
            chip_endorsement,
            trust,
            ledger,
            jobs,
            keyrings,
            sealing_keys,
            upload_keys,
            uploads,
        };

        it.ledger.append(Entry::Chip(it.chip.certificate().clone()));
        let keys = [(FIRST_BUILD, &[0, 0][..]), (SECOND_BUILD, &[1]), (STRANGER, &[])]
            .map(|(family, shards)| it.begin_keyring(family, shards))
            .concat();
        let issuer = rsa::KeyPair::generate(rsa::KeySize::Rsa2048).unwrap();
        let offers = it.log_offers(&keys, &issuer);
        it.uploads = (0..UPLOADS).map(|number| it.upload(number, &offers, &issuer)).collect();
        it
    }

    pub fn family_of(&self, key: PublicKey) -> Family {
        self.upload_keys.iter().find(|(_, public)| *public == key).unwrap().0
    }

    /// Draws an upload key for each of `shards`, and returns the ids of their entries.
    fn begin_keyring(&mut self, family: Family, shards: &[u32]) -> Vec<Hash> {
        let (machine, _) = Machine::start(self, family, None, View::default());
        self.sealing_keys.push((family, machine.call(Request::GenerateSealingKey(TODAY)).unwrap()));
        let mut entries = Vec::new();
        for shard in shards.iter().copied().map(GroupId) {
            let readers = [FIRST_BUILD.0, SECOND_BUILD.0].into();
            let generate = Request::GenerateShardKey { shard, slots: TODAY.slots(), readers };
            let terms: KeyTerms = machine.call(generate).unwrap();
            let key: Key = machine.call(Request::QuoteKey(terms.public)).unwrap();
            entries.push(self.ledger.append(Entry::Key(key)));
            self.upload_keys.push((family, terms.public));
            self.sealing_keys.push((family, SealingKeyId::of_checkpoints(&terms.public, TODAY)));
        }
        let (keyring, _): (Bytes, KeyringSummary) =
            machine.call(Request::SaveKeyring(Default::default())).unwrap();
        self.keyrings.push((family, keyring));
        entries
    }

    /// Two offers that share the second shard's key. Only the second asks for tokens.
    fn log_offers(&mut self, keys: &[Hash], issuer: &rsa::KeyPair) -> [Arc<CheckedOffer>; 2] {
        let builds = [FIRST_BUILD, SECOND_BUILD].map(|Family(measurement)| {
            let build = Build { measurement, commit: "unknown".into(), compilers: Vec::new() };
            self.ledger.append(Entry::Build(build))
        });
        let jobs = [job(32, 1), job(1 << 40, 2)].map(|job| self.ledger.append(Entry::Job(job)));
        // In PKCS #1's encoding, the modulus follows nine bytes of headers.
        let issuer = IssuerKey::new(&issuer.public_key().as_ref()[9..][..RSA_BYTES]).unwrap();
        let offers = [(0, Vec::new()), (1, vec![issuer])].map(|(serial, issuers)| {
            self.ledger.append(Entry::Offer(Offer {
                serial,
                slots: TODAY.slots(),
                builds: builds.into(),
                endorsements: Vec::new(),
                keys: vec![keys[serial as usize].into(), keys[2].into()],
                jobs: jobs.into(),
                models: Vec::new(),
                gateway: None,
                issuers,
            }))
        });
        let mut catalog = Catalog::new(self.trust.clone());
        self.ledger.entries.iter().for_each(|entry| catalog.push(entry.clone()).unwrap());
        self.jobs = jobs.iter().map(|id| catalog.jobs()[id].job.clone()).collect();
        assert!(self.jobs[0].is_small() && !self.jobs[1].is_small());
        offers.map(|id| catalog.offer(&id).unwrap().clone())
    }

    fn upload(&self, number: usize, offers: &[Arc<CheckedOffer>; 2], issuer: &rsa::KeyPair) -> Upload {
        let (offer, nonce) = (&offers[number / HOURS as usize % 2], [number as u8; 32]);
        let key = offer.picked(token_lot(&nonce, TODAY)).unwrap();
        let header =
            Header { offer: offer.id(), key: key.public, slot: hours().start.plus(number as u32 % HOURS) };
        let token = offer.token_terms(&self.trust).map_or(Vec::new(), |terms| {
            let (message, mut signature) = (terms.message(&nonce), vec![0; RSA_BYTES]);
            issuer.sign(&RSA_PSS_SHA384, &SystemRandom::new(), &message, &mut signature).unwrap();
            [message, signature].concat()
        });
        let [(least, receipt_key), (most, _)] = [Contents::Least, Contents::Most].map(|contents| {
            let plaintext = [&offer.layout().pack(|_| contents.cells(number))[..], &token].concat();
            seal(&self.trust.digest(), &header, &key.ml_kem, &plaintext, &[number as u8 + 1; 64]).unwrap()
        });
        let family = self.family_of(key.public);
        Upload {
            family,
            key: key.public,
            slot: header.slot,
            sealed: [least.into(), most.into()],
            receipt_key,
        }
    }

    pub fn encoded_trust(&self) -> Vec<u8> {
        encode(&*self.trust)
    }
}

impl Upload {
    pub fn with(&self, contents: Contents) -> Bytes {
        self.sealed[contents as usize].clone()
    }
}

impl Contents {
    /// What upload `number` counts in its own cohort.
    pub fn count(self, number: usize) -> u32 {
        match self {
            Self::Least => 1,
            Self::Most => 200 + number as u32,
        }
    }

    fn cells(self, number: usize) -> Vec<Cell> {
        let cohorts = match self {
            Self::Least => vec![number],
            Self::Most => vec![number, UPLOADS + number % 3, UPLOADS + 7],
        };
        let cell = |cohort| Cell { cohort: (cohort as u64).into(), counts: vec![self.count(number)] };
        cohorts.into_iter().map(cell).collect()
    }
}

/// A job that is released for each `window` of hours, and for all its hours together.
fn job(cohorts: u64, window: u32) -> Job {
    let half = Fraction::new(1, 2).unwrap();
    let job = Job {
        name: "warnings".into(),
        question: String::new(),
        notes: String::new(),
        dimensions: vec![Dimension {
            column: "upload".into(),
            domain: Domain::Range { first: 0, count: cohorts },
        }],
        counters: vec![Counter { name: "shown".into(), cap: 255 }],
        max_cohorts: 3,
        k: 1,
        slots: hours(),
        budget: None,
        releases: vec![ReleaseKind::new(window, half), ReleaseKind::new(HOURS, half)],
    };
    job.calibrated().unwrap()
}
