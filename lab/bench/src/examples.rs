//! The jobs of `examples/jobs/`, and phones that answer them.

use std::{collections::HashMap, sync::LazyLock};

use anyhow::{Context, Result};
use include_dir::{Dir, include_dir};
use privacy::Fraction;
use protocol::{Cell, CheckedJob, Hash, Job, ReleaseKind, Slot};
use query::{Crowd, Fleet, PhoneDay, Schema, compile};
use question::Question;

static JOBS: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../examples/jobs");
static SCHEMA: LazyLock<Schema> = LazyLock::new(|| Schema::EXAMPLE.parse().expect("the example is a schema"));
/// Draws the phones.
pub(crate) static CROWD: LazyLock<Crowd> = LazyLock::new(|| Crowd::new(&SCHEMA, &Fleet::default()));

/// Noise would hide a few miscounted uploads, so these jobs also run without it. The first counts every upload.
const ALSO_WITHOUT_NOISE: [&str; 2] = ["phones-by-region", "warnings-by-region"];

/// Every example job, starting at the midnight `first`, and the noiseless copies, which release each hour of that day.
pub(crate) fn jobs(first: Slot) -> Result<Vec<Job>> {
    let mut jobs = Vec::new();
    for file in JOBS.files() {
        let name = file.path().file_stem().unwrap_or_default().to_string_lossy();
        let job = compile(&name, str::from_utf8(file.contents())?, &SCHEMA, first);
        let job = job.with_context(|| format!("the example job {name} does not compile"))?;
        if ALSO_WITHOUT_NOISE.contains(&&*name) {
            let copy = Job {
                name: format!("{name}-without-noise"),
                slots: first.day().slots(),
                budget: None,
                releases: vec![ReleaseKind::new(1, Fraction::ONE)],
                ..job.clone()
            };
            jobs.push(copy.calibrated()?);
        }
        jobs.push(job);
    }
    Ok(jobs)
}

/// The questions of the jobs that have been met so far, parsed.
#[derive(Default)]
pub(crate) struct Questions(HashMap<Hash, Question>);

impl Questions {
    /// What `phone` sends to `job`, worked out by the phones' own code.
    pub fn answer(&mut self, job: &CheckedJob, phone: &PhoneDay<'_>) -> Vec<Cell> {
        let question =
            self.0.entry(job.id()).or_insert_with(|| job.question.parse().expect("we compiled it"));
        let mut cells = question.cells(job, phone.rows(&question.from).iter(), &(), rand::random);
        for (count, counter) in cells.iter_mut().flat_map(|cell| cell.counts.iter_mut().zip(&job.counters)) {
            *count = counter.cap.min(*count);
        }
        cells
    }
}
