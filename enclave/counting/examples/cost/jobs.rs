//! Jobs of any shape, without noise.

use std::sync::Arc;

use privacy::Fraction;
use protocol::{CheckedJob, Counter, Dimension, Domain, Job, ReleaseKind, RunLength, Slot, Slots, Trust};
use tlog::{Policy, Signer};

/// A job of one hour with so many `cohorts`, or else with opaque ones.
pub fn exact(cohorts: Option<u64>, caps: &[u32], max_cohorts: u32, k: u64) -> Arc<CheckedJob> {
    let counter = |(number, cap): (usize, &u32)| Counter { name: number.to_string(), cap: *cap };
    let domain = cohorts.map_or(Domain::Opaque, |count| Domain::Range { first: 0, count });
    let job = Job {
        name: "exact".into(),
        question: String::new(),
        notes: String::new(),
        dimensions: vec![Dimension { column: "site".into(), domain }],
        counters: caps.iter().enumerate().map(counter).collect(),
        max_cohorts,
        k,
        slots: Slots::starting(Slot(0), 1),
        budget: None,
        releases: vec![ReleaseKind::new(1, Fraction::ONE)],
    };
    let ledger = Policy { log: Signer::log("log", &[0; 32]).vkey(), witnesses: vec![], quorum: 0 };
    let trust = Trust {
        deployment: "test".into(),
        no_noise_jobs: true,
        days_per_token: RunLength::DEFAULT,
        vendor: Default::default(),
        chip_endorsers: Default::default(),
        ledger,
    };
    Arc::new(job.calibrated().unwrap().check(&trust).unwrap())
}
