//! A deployment whose every key comes from a fixed seed.

use attest::Identity;
use privacy::{Budget, Fraction};
use protocol::{
    Counter, Day, Dimension, Domain, Entry, GroupId, Hash, Job, Key, KeyTerms, ReleaseKind, Slot, Slots,
    Trust, UploadSecret,
};
use tee_emulator::{Chip, Vendor};
use tlog::{Checkpoint, Policy, Signer};

pub const DAY: Day = Day(20_000);
pub const BUILD: Hash = Hash([0xb1; 32]);
pub const ORIGIN: &str = "tally.example/log";

pub fn trust() -> Trust {
    let ledger =
        Policy { log: log().vkey(), witnesses: (1..=4).map(|n| witness(n).vkey()).collect(), quorum: 3 };
    Trust {
        deployment: "example".into(),
        no_noise_jobs: false,
        days_per_token: 7.try_into().unwrap(),
        vendor: Vendor::for_tests().key(),
        chip_endorsers: endorsing::policy_of(&endorsers()),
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
pub fn quoted(terms: KeyTerms, seed: u8) -> Key {
    let quote = quote(&terms.digest(), seed);
    Key::new(terms, quote)
}

/// The same for any `data`.
pub fn quote(data: &Hash, seed: u8) -> attest::Quote {
    chip(seed).quote(Identity { measurement: BUILD, trust: trust().digest() }, data)
}

/// From a chip one step below the floor, which stands for one that was at the floor until this build raised it.
pub fn quote_before_an_update(data: &Hash) -> attest::Quote {
    let floor = attest::Requirements::CURRENT.turin;
    let level = attest::PatchLevel { microcode: floor.microcode - 1, ..floor };
    let identity = Identity { measurement: BUILD, trust: trust().digest() };
    Vendor::for_tests().make_chip_at(&[5; 32], level).quote_altered(identity, data, |report| {
        let bytes = [level.fmc, level.boot_loader, level.tee, level.snp, 0, 0, 0, level.microcode];
        report[attest::report::field::REPORTED_TCB..][..8].copy_from_slice(&bytes);
    })
}

pub fn chip(seed: u8) -> Chip {
    Vendor::for_tests().make_chip_from(&[seed; 32])
}

pub fn chip_entry(seed: u8) -> Entry {
    Entry::Chip(chip(seed).certificate().clone())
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

pub fn endorsers() -> [endorsing::Signer; 3] {
    [0xe1, 0xe2, 0xe3].map(|seed| endorsing::Signer::new(&[seed; 32]))
}
