//! The aggregators' side of a trial: from records to a release.

use std::{collections::BTreeMap, io};

use anyhow::{Context, Result};
use counting::{Block, Pending, Scratch, Summation, Table, Totals, copy_cells};
use privacy::{Calibration, Noise};
use protocol::{CohortKey, Hash, Release, Row, Scheduled};
use rayon::prelude::*;

use super::phones::{TrialJob, Uploads};

/// A release, and its cohorts' totals before the noise was added and before they were scaled. If phones draw their
/// cohorts, those are the means.
pub struct Outcome {
    pub release: Release,
    pub before_noise: Vec<(CohortKey, Vec<f64>)>,
}

/// Counts `uploads`, multiplies the totals by `scale`, and only then adds the job's noise and applies its thresholds.
pub fn make(trial: &TrialJob, uploads: &Uploads, scale: f64) -> Result<Outcome> {
    let job = &trial.job;
    let scheduled = job.scheduled(uploads.release).context("the job has no such release")?;
    let mut noise = Noise::from_seed(rand::random());

    // The aggregators' code gives up its totals only as a release, so it is asked for one that has no noise. That one
    // leaves out the cohorts that are certain to be withheld. Copies of a phone draw other cohorts than it did.
    let copies_draw = scale > 1.0 && !uploads.means.is_empty();
    let gate = if copies_draw { 1 } else { ((scheduled.calibration.gate as f64 / scale) as u64).max(1) };
    let calibration = &Calibration { variances: vec![0; job.columns()], gate, threshold: gate };
    let totals = count(trial, &uploads.records, calibration)?;
    let pending =
        Pending::new(job, &Scheduled { calibration, ..scheduled }, totals, &mut noise, Hash::default());
    let exact = Pending::reveal(job, uploads.release, &pending.bytes);

    let (mut rows, mut before_noise) = (Vec::new(), Vec::new());
    let mut counted: BTreeMap<_, Vec<_>> =
        exact.rows.iter().map(|row| (row.cohort, row.values.iter().map(|it| *it as f64).collect())).collect();
    for cohort in uploads.means.keys().filter(|_| copies_draw) {
        counted.entry(*cohort).or_insert_with(|| vec![0.0; job.columns()]);
    }
    for (cohort, drawn) in &counted {
        // Each copy of a phone would draw for itself. So their luck adds up to √scale times the one phone's, and not to
        // scale times.
        let means = uploads.means.get(cohort).unwrap_or(drawn);
        let scaled =
            |(drawn, mean): (&f64, &f64)| (scale * mean + scale.sqrt() * (drawn - mean)).round() as u64;
        let totals: Vec<_> = drawn.iter().zip(means).map(scaled).collect();
        if let Some(values) = scheduled.calibration.release(&totals, &mut noise) {
            rows.push(Row { cohort: *cohort, values });
            before_noise.push((*cohort, means.clone()));
        }
    }
    Ok(Outcome { release: Release { rows, ..exact }, before_noise })
}

/// By a scan for a small job and by a sort for a large one, as aggregators do.
fn count(
    TrialJob { job, layout, .. }: &TrialJob,
    records: &[u8],
    calibration: &Calibration,
) -> io::Result<Totals> {
    let (size, section) = (layout.bytes(), 0..job.section_bits());
    if job.is_small() {
        let tables = records.par_chunks(Block::RECORDS * size).fold(
            || Table::new(job),
            |mut table, block| {
                Block::new(block, size).count(job, section.clone(), &mut table);
                table
            },
        );
        let mut table = Table::new(job);
        tables.collect::<Vec<_>>().iter().for_each(|part| table.add(part));
        return Ok(Totals::of_table(job, &table));
    }
    let (mut cells, mut scratch) = (Vec::new(), InMemory);
    records.chunks(size).for_each(|record| copy_cells(record, section.clone(), &mut cells));
    let mut sum = Summation::new(job, (records.len() / size) as u64, &mut scratch);
    sum.add(&cells)?;
    sum.finish(calibration)
}

/// Lets the sort use all the memory that it wants, so that it never stores anything.
struct InMemory;

impl Scratch for InMemory {
    fn memory_bytes(&self) -> usize {
        1 << 40
    }

    fn write(&mut self, _: usize, _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::OutOfMemory.into())
    }

    fn read(&mut self, _: usize, _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::OutOfMemory.into())
    }
}
