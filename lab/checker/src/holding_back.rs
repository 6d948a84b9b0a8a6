//! Whether a phone that says that its meter held a section back had to hold it back.
//!
//! The true totals leave such a section out, so a phone that wrongly withheld its counts would otherwise pass. This prices
//! the phone's own rows by the rules of docs/protocol.md (*Metering*), in real numbers, and shares no code with the meter.

use std::collections::BTreeMap;

use crate::{
    budget::{delta_at, unevenness_without_narrow, worst_case_without_narrow},
    evidence::{Evidence, Upload},
    findings::{Check, Findings},
    history::{Job, Limit, SLOTS_PER_DAY, Scheduled},
    totals::{Bounds, Cell, NARROW},
};

/// The days over which a long job's budget is paced.
const PACE_DAYS: u32 = 28;
/// A phone's clock may be 36 hours from witnessed time either way, so its limit may cover this many days more.
const DAYS_OF_SKEW: u32 = 4;
/// A phone rounds its charges up and its budgets down. This forgives that.
const ROUNDING: f64 = 1e-5;

/// What one upload had to tell one job.
#[derive(Clone)]
struct Section<'a> {
    job: &'a Job,
    /// Its place among the phone's uploads.
    place: usize,
    upload: &'a Upload,
    /// As they were sent.
    cells: Vec<Cell>,
    /// As they would have been without a meter.
    wanted: Vec<Cell>,
}

pub fn judge(evidence: &Evidence, findings: &mut Findings) {
    // Each phone's uploads, and whether it says that it held anything back.
    let mut phones = BTreeMap::<Option<u32>, (Vec<&Upload>, bool)>::new();
    for upload in &evidence.uploads {
        let (uploads, says_so) = phones.entry(upload.phone).or_default();
        uploads.push(upload);
        *says_so |= !upload.held_back.is_empty();
    }
    for (uploads, says_so) in phones.values() {
        if !says_so {
            findings.case(Check::HeldBackOnlyIfNeeded, true, String::new);
            continue;
        }
        let sections = sections(evidence, uploads);
        for (place, upload) in uploads.iter().enumerate() {
            for job in &upload.held_back {
                // Of this upload's other sections, it may have paid for any before this one.
                let so_far = sections.iter().take_while(|it| it.place <= place);
                let is_the_one = |it: &&Section<'_>| it.place == place && it.job.job == *job;
                let had_to = so_far.clone().find(is_the_one).is_some_and(|section| {
                    let mut unsent = Section { cells: section.wanted.clone(), ..section.clone() };
                    // A phone drops a whole cell only if it cannot afford even the rest of it.
                    if section.job.narrow_count.is_some() && section.cells.is_empty() {
                        unsent.cells.iter_mut().for_each(|(_, columns)| columns[NARROW] = 0);
                    }
                    let sent = so_far.clone().filter(|it| !is_the_one(it) && !it.cells.is_empty());
                    let mut if_sent: Vec<_> = sent.collect();
                    if_sent.push(&unsent);
                    passes_a_limit(&unsent, &if_sent, evidence.limit)
                });
                findings.case(Check::HeldBackOnlyIfNeeded, had_to, || {
                    format!("upload {} held back from job {job}, though no limit made it", upload.serial)
                });
            }
        }
    }
}

/// All that `uploads` had to tell the jobs with a budget, in order.
fn sections<'a>(evidence: &'a Evidence, uploads: &[&'a Upload]) -> Vec<Section<'a>> {
    let mut sections = Vec::new();
    for (place, upload) in uploads.iter().enumerate() {
        let is_offered = |job: &Job| evidence.offers[&upload.offer].jobs.contains(&job.id);
        let jobs =
            evidence.jobs.values().filter(|job| job.budget.is_some() && job.slots.contains(upload.slot));
        for job in jobs.filter(|job| is_offered(job)) {
            let (bounds, mut cells, mut wanted) = (Bounds::new(evidence, job), Vec::new(), Vec::new());
            bounds.cells_before_the_meter(upload, &mut wanted);
            if job.narrow_count.is_some() || !upload.held_back.contains(&job.job) {
                bounds.cells(upload, &mut cells);
            }
            sections.extend((!wanted.is_empty()).then_some(Section { job, place, upload, cells, wanted }));
        }
    }
    sections
}

/// Whether `sections`, among which is `latest`, cost more than its job's budget, that job's pace or the phone's limit.
fn passes_a_limit(latest: &Section<'_>, sections: &[&Section<'_>], limit: Option<Limit>) -> bool {
    let (job, today) = (latest.job, latest.upload.slot / SLOTS_PER_DAY);
    let in_last = |days: u32, sections: &[&Section<'_>]| {
        let older = sections.iter().filter(|it| it.upload.slot / SLOTS_PER_DAY + days <= today);
        charged(sections) - charged(&older.copied().collect::<Vec<_>>())
    };
    // Half of each delta is kept for the thresholds.
    let passes =
        |rho: f64, (epsilon, delta): (f64, f64)| delta_at(rho * (1.0 + ROUNDING), epsilon) > delta / 2.0;
    let its: Vec<_> = sections.iter().copied().filter(|it| it.job.job == job.job).collect();
    let at_that_pace = in_last(PACE_DAYS, &its) * f64::from(job.slots.days_touched()) / f64::from(PACE_DAYS);
    let spent = charged(&its).max(at_that_pace).max(with_narrow_counts(latest, &its));
    job.budget.is_some_and(|budget| passes(spent, budget))
        || limit.is_some_and(|it| passes(in_last(it.days + DAYS_OF_SKEW, sections), (it.epsilon, it.delta)))
}

/// The ρ that a sampled job needs for its other columns' worst case, and for the narrow counts of `sections` at their pace.
fn with_narrow_counts(latest: &Section<'_>, sections: &[&Section<'_>]) -> f64 {
    if latest.cells.iter().all(|(_, columns)| columns[NARROW] == 0) {
        return 0.0;
    }
    let squares = |cells: &[Cell]| cells.iter().map(|(_, columns)| (columns[NARROW] as f64).powi(2)).sum();
    let counts: Vec<_> = sections.iter().map(|it| (it.upload.slot, squares(&it.cells))).collect();
    worst_case_without_narrow(latest.job)
        + narrow_need(latest.job, latest.upload.slot / SLOTS_PER_DAY, &counts)
}

/// The budget that narrow `counts` need for themselves. Each is a slot, and the sum of the squares that were sent in it.
fn narrow_need(job: &Job, today: u32, counts: &[(u32, f64)]) -> f64 {
    let covering = |slot| job.releases.iter().filter(move |release| release.slots.contains(slot));
    let charge = |&(slot, squares): &(u32, f64)| -> f64 {
        covering(slot)
            .map(|it| f64::from(it.slots.days_touched()) * squares / (2.0 * it.variances[NARROW] as f64))
            .sum()
    };
    let in_all = counts.iter().map(charge).sum();
    if job.slots.days_touched() <= PACE_DAYS {
        return in_all;
    }
    // A count makes later sections dearer until its releases end, so it is remembered from then.
    let recent = counts
        .iter()
        .filter(|(slot, _)| covering(*slot).any(|it| (it.slots.end - 1) / SLOTS_PER_DAY + PACE_DAYS > today));
    let paced = recent.map(charge).sum::<f64>() + unevenness_without_narrow(job);
    f64::max(in_all, paced * f64::from(job.slots.days_touched()) / f64::from(PACE_DAYS))
}

/// The ρ that a meter charges in all: for each release, the number of sections in it times the sum of their prices.
fn charged(sections: &[&Section<'_>]) -> f64 {
    let mut releases = BTreeMap::<_, (f64, f64)>::new();
    for Section { job, upload, cells, .. } in sections {
        for release in job.releases.iter().filter(|release| release.slots.contains(upload.slot)) {
            let (count, prices) = releases.entry((job.job, release.slots)).or_default();
            (*count, *prices) = (*count + 1.0, *prices + price(cells, release));
        }
    }
    releases.values().map(|(count, prices)| count * prices).sum()
}

fn price(cells: &[Cell], release: &Scheduled) -> f64 {
    let shifts = cells.iter().flat_map(|(_, columns)| columns.iter().copied().zip(&release.variances));
    shifts.map(|(shift, variance)| (shift as f64).powi(2) / (2.0 * *variance as f64)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Slots;

    /// Sixty days in three releases. A section at its caps costs 3 without its narrow count, and a narrow 2 is charged 20.
    fn long_job() -> Job {
        let days = |first: u32, end: u32| Slots { start: first * SLOTS_PER_DAY, end: end * SLOTS_PER_DAY };
        let release = |first| Scheduled {
            slots: days(first, first + 20),
            share: (1, 1),
            variances: vec![1, 1, 2, 1],
            gate: 1,
            threshold: 1,
        };
        Job {
            job: 0,
            id: String::new(),
            name: String::new(),
            dimensions: vec![],
            max_count: Some(2),
            narrow_count: Some(2),
            max_cohorts: 1,
            k: 1,
            slots: days(0, 60),
            budget: None,
            is_metered: true,
            releases: [0, 20, 40].map(release).into(),
        }
    }

    #[test]
    fn narrow_counts_leave_the_others_their_pace_and_are_remembered_from_the_end_of_their_release() {
        let (job, first_day) = (long_job(), [(0, 4.0)]);
        let in_28_days = |today| (narrow_need(&job, today, &first_day) * 28.0 / 60.0).round();
        assert_eq!([0, 46, 47].map(in_28_days), [320.0, 320.0, 300.0]);
    }
}
