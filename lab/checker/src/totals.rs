//! The true totals of a release, worked out from the phones' own rows.

use std::{cmp::Reverse, collections::HashMap};

use crate::{
    evidence::{Evidence, Inside, Upload},
    fates::Fate,
    history::{Job, Slots},
};

/// One cohort's count of uploads, then its counter. The two ends differ only by uploads whose fate is open.
#[derive(Clone, Copy, Default)]
pub struct Total {
    pub least: [u64; 2],
    pub most: [u64; 2],
}

/// Every cohort that an upload which may have counted names.
pub fn totals(evidence: &Evidence, fates: &[Fate], job: &Job, slots: Slots) -> HashMap<u64, Total> {
    let (bounds, mut cells) = (Bounds::new(evidence, job), Vec::new());
    let mut totals = HashMap::<u64, Total>::new();
    for place in evidence.uploads_to(job, slots).filter(|place| fates[*place] != Fate::Dropped) {
        bounds.cells(&evidence.uploads[place], &mut cells);
        for &(cohort, count) in &cells {
            let Total { least, most } = totals.entry(cohort).or_default();
            *most = [most[0] + 1, most[1] + count];
            if fates[place] == Fate::Counts {
                *least = [least[0] + 1, least[1] + count];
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

    /// Fills `cells` with each cohort that `upload` names, and what it adds to the counter there.
    pub fn cells(&self, upload: &Upload, cells: &mut Vec<(u64, u64)>) {
        // `holding_back` judges whether the phone had to.
        if self.job.is_metered && upload.held_back.contains(&self.job.job) {
            return cells.clear();
        }
        self.cells_before_the_meter(upload, cells);
    }

    /// The same, had its phone held nothing back.
    pub fn cells_before_the_meter(&self, upload: &Upload, cells: &mut Vec<(u64, u64)>) {
        cells.clear();
        match (self.evidence.inside(upload), self.job.max_count) {
            (Inside::Rows { phone, .. }, None) => cells.extend(self.cohort(upload, phone).map(|it| (it, 0))),
            (Inside::Rows { warnings: [], .. }, Some(_)) => {}
            (Inside::Rows { warnings, .. }, Some(_)) => self.busiest_cohorts(upload, warnings, cells),
            (Inside::Cells(written), _) => self.readable_cells(written, cells),
        }
        let cap = self.job.max_count.unwrap_or(0).into();
        cells.iter_mut().for_each(|(_, count)| *count = (*count).min(cap));
    }

    /// A phone keeps the cohorts with the most warnings, and among equals those that it saw first.
    fn busiest_cohorts(&self, upload: &Upload, warnings: &[u64], cells: &mut Vec<(u64, u64)>) {
        for cohort in warnings.chunks(self.evidence.columns.len()).filter_map(|row| self.cohort(upload, row))
        {
            match cells.iter_mut().find(|(seen, _)| *seen == cohort) {
                Some((_, count)) => *count += 1,
                None => cells.push((cohort, 1)),
            }
        }
        cells.sort_by_key(|(_, count)| Reverse(*count));
        cells.truncate(self.job.max_cohorts as usize);
    }

    /// A section holds so many cells, and ends at one that is out of range or not above the one before. A cell
    /// whose counter is zero names nothing.
    fn readable_cells(&self, written: &[[u64; 3]], cells: &mut Vec<(u64, u64)>) {
        let cohorts: u64 = self.digits.iter().map(|(_, size)| size).product();
        let section = written.iter().filter(|[job, ..]| *job == u64::from(self.job.job));
        for &[_, cohort, count] in section.take(self.job.max_cohorts as usize) {
            if cohort >= cohorts || cells.last().is_some_and(|(last, _)| cohort <= *last) {
                break;
            }
            cells.push((cohort, count));
        }
        cells.retain(|(_, count)| *count > 0 || self.job.max_count.is_none());
    }

    fn cohort(&self, upload: &Upload, row: &[u64]) -> Option<u64> {
        self.digits.iter().try_fold(0, |cohort, &(place, size)| {
            let digit = place.map_or(upload.serial, |place| row[place]);
            (digit < size).then(|| cohort * size + digit)
        })
    }
}
