//! A deployment whose every key comes from a fixed seed.

use attest::{ChipCertificate, Identity, Quote, Signature, VendorKey};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use privacy::{Budget, Fraction};
use protocol::{
    Counter, Day, Dimension, Domain, GroupId, Hash, Job, Key, KeyTerms, ReleaseKind, Slot, Slots, Trust,
    UploadSecret,
};
use tlog::{Checkpoint, Policy, Signer};

pub const DAY: Day = Day(20_000);
pub const BUILD: Hash = Hash([0xb1; 32]);
pub const ORIGIN: &str = "tally.example/log";
const VENDOR_SEED: u8 = 0x20;

pub fn trust() -> Trust {
    let ledger =
        Policy { log: log().vkey(), witnesses: (1..=4).map(|n| witness(n).vkey()).collect(), quorum: 3 };
    Trust {
        deployment: "example".into(),
        no_noise_jobs: false,
        days_per_token: 7.try_into().unwrap(),
        vendor: VendorKey(public(VENDOR_SEED)),
        ledger,
    }
}

/// Cosigned by one witness for each of `times`.
pub fn note(checkpoint: &Checkpoint, times: &[u64]) -> String {
    (1..)
        .zip(times)
        .fold(log().sign(checkpoint), |note, (n, time)| note + &witness(n).cosign(checkpoint, *time))
}

/// These hours, counted from the start of [`DAY`].
pub fn hours(start: u32, end: u32) -> Slots {
    Slots { start: hour(start), end: hour(end) }
}

pub fn hour(hour: u32) -> Slot {
    DAY.slots().start.plus(hour)
}

pub fn terms(secret: u8) -> KeyTerms {
    let secret = UploadSecret::new(&[secret; 32]);
    KeyTerms {
        public: secret.public(),
        ml_kem: secret.ml_kem(),
        group: GroupId(0),
        slots: DAY.slots(),
        readers: [BUILD].into(),
    }
}

/// As `BUILD` would have it quoted by the chip with this seed.
pub fn quoted(terms: KeyTerms, chip: u8) -> Key {
    Key { quote: quote(&terms.digest(), chip), terms }
}

/// The same for any `data`.
pub fn quote(data: &Hash, chip: u8) -> Quote {
    let sign = |seed, message: &[u8]| Signature::from_bytes(pair(seed).sign(message).as_ref()).unwrap();
    let identity = Identity { measurement: BUILD, trust: trust().digest() };
    let chip_key = public(chip);
    Quote {
        chip: ChipCertificate {
            chip_key,
            signature: sign(VENDOR_SEED, &ChipCertificate::message(&chip_key)),
        },
        identity,
        signature: sign(chip, &Quote::message(&identity, data)),
    }
}

pub fn range(column: &str, count: u64) -> Dimension {
    Dimension { column: column.into(), domain: Domain::Range { first: 0, count } }
}

pub fn counter(name: &str, cap: u32) -> Counter {
    Counter { name: name.into(), cap }
}

pub fn kind(length: u32, share: &str) -> ReleaseKind {
    ReleaseKind::new(length, share.parse::<Fraction>().unwrap())
}

/// One day of six-hourly and daily releases, not yet calibrated.
pub fn draft(change: impl FnOnce(&mut Job)) -> Job {
    let mut job = Job {
        name: "warnings".into(),
        question: String::new(),
        notes: String::new(),
        dimensions: vec![range("model_version", 10)],
        counters: vec![counter("warnings", 5)],
        max_cohorts: 2,
        k: 100,
        slots: DAY.slots(),
        budget: Some(Budget { epsilon: 1.0, delta: 1e-9 }),
        releases: vec![kind(6, "1/2"), kind(24, "1/2")],
    };
    change(&mut job);
    job
}

pub fn job(change: impl FnOnce(&mut Job)) -> Job {
    draft(change).calibrated().unwrap()
}

fn log() -> Signer {
    Signer::log(ORIGIN, &[0x10; 32])
}

fn witness(n: u8) -> Signer {
    Signer::witness(&format!("w{n}.example"), &[0x10 + n; 32])
}

fn pair(seed: u8) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).unwrap()
}

fn public(seed: u8) -> [u8; 32] {
    pair(seed).public_key().as_ref().try_into().unwrap()
}

pub fn endorsers() -> [endorsing::Signer; 3] {
    [0xe1, 0xe2, 0xe3].map(|seed| endorsing::Signer::new(&[seed; 32]))
}
