//! The true totals of a release, worked out from the phones' own rows.

use std::{cmp::Reverse, collections::HashMap};

use crate::{
    evidence::{Evidence, Inside, Upload},
    fates::Fate,
    history::{Job, Slots},
};

/// A cohort, and what one upload adds to each of its columns: 1, and then the counters. Those that the job lacks have 0.
pub type Cell = (u64, [u64; 4]);
/// The place of the narrow count among a sampled job's columns.
pub const NARROW: usize = 2;

/// One cohort's columns. The two ends differ only by uploads whose fate is open.
#[derive(Clone, Copy, Default)]
pub struct Total {
    pub least: [u64; 4],
    pub most: [u64; 4],
}

/// Adds `columns` to `sums`.
pub fn add(sums: &mut [u64; 4], columns: [u64; 4]) {
    sums.iter_mut().zip(columns).for_each(|(sum, more)| *sum += more);
}

/// Every cohort that an upload which may have counted names.
pub fn totals(evidence: &Evidence, fates: &[Fate], job: &Job, slots: Slots) -> HashMap<u64, Total> {
    let (bounds, mut cells) = (Bounds::new(evidence, job), Vec::new());
    let mut totals = HashMap::<u64, Total>::new();
    for place in evidence.uploads_to(job, slots).filter(|place| fates[*place] != Fate::Dropped) {
        bounds.cells(&evidence.uploads[place], &mut cells);
        for &(cohort, columns) in &cells {
            let Total { least, most } = totals.entry(cohort).or_default();
            add(most, columns);
            if fates[place] == Fate::Counts {
                add(least, columns);
            }
        }
    }
    totals
}

/// What one job takes from an upload.
pub struct Bounds<'a> {
    evidence: &'a Evidence,
    job: &'a Job,
    /// Each dimension's place in a row (none for the serial number), and its size.
    digits: Vec<(Option<usize>, u64)>,
}

impl<'a> Bounds<'a> {
    pub fn new(evidence: &'a Evidence, job: &'a Job) -> Self {
        let place = |name| evidence.columns.iter().position(|column| column == name);
        Self { evidence, job, digits: job.dimensions.iter().map(|it| (place(&it.column), it.size)).collect() }
    }

    /// Fills `cells` with those that `upload` holds.
    pub fn cells(&self, upload: &Upload, cells: &mut Vec<Cell>) {
        cells.clear();
        if self.job.narrow_count.is_some() && upload.phone.is_some() {
            // `draws` judges whether the phone's rows could give this.
            let drawn = upload.drew.iter().filter(|drew| drew.job == self.job.job);
            return cells.extend(drawn.map(|drew| self.capped(drew.cohort, drew.counts)));
        }
        // `holding_back` judges whether the phone had to.
        if !(self.job.is_metered && upload.held_back.contains(&self.job.job)) {
            self.cells_before_the_meter(upload, cells);
        }
    }

    /// The same, had its phone held nothing back. In a sampled job any cohort could have been drawn, with the same counts.
    pub fn cells_before_the_meter(&self, upload: &Upload, cells: &mut Vec<Cell>) {
        cells.clear();
        match (self.evidence.inside(upload), self.job.max_count) {
            (Inside::Rows { phone, .. }, None) => {
                cells.extend(self.cohort(upload, phone).map(|it| self.capped(it, [0; 3])));
            }
            (Inside::Rows { warnings: [], .. }, Some(_)) => {}
            (Inside::Rows { .. }, Some(cap)) => {
                let busiest = self.busiest_cohorts(upload);
                if self.job.narrow_count.is_none() {
                    let kept = busiest.into_iter().take(self.job.max_cohorts as usize);
                    return cells.extend(kept.map(|(cohort, rows)| self.capped(cohort, [rows; 3])));
                }
                // Each row adds 1, so a cohort's count over its chance is the number of all rows.
                let rows = busiest.iter().map(|(_, rows)| rows).sum();
                let counts = [rows, rows, (rows > cap.into()).into()];
                cells.extend(busiest.first().map(|(cohort, _)| self.capped(*cohort, counts)));
            }
            (Inside::Cells(written), _) => self.readable_cells(written, cells),
        }
    }

    /// Each cohort that `upload` has warnings in, with how many: the most first, and among equals those that it saw first.
    pub fn busiest_cohorts(&self, upload: &Upload) -> Vec<(u64, u64)> {
        let mut cohorts = self.cohorts_as_seen(upload);
        cohorts.sort_by_key(|(_, rows)| Reverse(*rows));
        cohorts
    }

    /// The same, in the order in which it saw them.
    pub fn cohorts_as_seen(&self, upload: &Upload) -> Vec<(u64, u64)> {
        let Inside::Rows { warnings, .. } = self.evidence.inside(upload) else { return Vec::new() };
        let (rows, mut cohorts) =
            (warnings.chunks(self.evidence.columns.len().max(1)), Vec::<(u64, u64)>::new());
        for cohort in rows.filter_map(|row| self.cohort(upload, row)) {
            match cohorts.iter_mut().find(|(seen, _)| *seen == cohort) {
                Some((_, rows)) => *rows += 1,
                None => cohorts.push((cohort, 1)),
            }
        }
        cohorts
    }

    /// A section holds so many cells, and ends at one that is out of range or not above the one before. A cell
    /// whose counter is zero names nothing.
    fn readable_cells(&self, written: &[[u64; 3]], cells: &mut Vec<Cell>) {
        let cohorts: u64 = self.digits.iter().map(|(_, size)| size).product();
        let section = written.iter().filter(|[job, ..]| *job == u64::from(self.job.job));
        for &[_, cohort, count] in section.take(self.job.max_cohorts as usize) {
            if cohort >= cohorts || cells.last().is_some_and(|(last, _)| cohort <= *last) {
                break;
            }
            cells.push(self.capped(cohort, [count; 3]));
        }
        cells.retain(|(_, columns)| columns[1] > 0 || self.job.max_count.is_none());
    }

    fn capped(&self, cohort: u64, counts: [u64; 3]) -> Cell {
        let caps = self.job.caps();
        (cohort, [1, counts[0].min(caps[0]), counts[1].min(caps[1]), counts[2].min(caps[2])])
    }

    fn cohort(&self, upload: &Upload, row: &[u64]) -> Option<u64> {
        self.digits.iter().try_fold(0, |cohort, &(place, size)| {
            let digit = place.map_or(upload.serial, |place| row[place]);
            (digit < size).then(|| cohort * size + digit)
        })
    }
}
