//! Whether a phone that says that its meter held a section back had to hold it back.
//!
//! The true totals leave such a section out, so a phone that wrongly withheld its counts would otherwise pass. This prices
//! the phone's own rows by the rules of docs/protocol.md (*Metering*), in real numbers, and shares no code with the meter.

use std::collections::BTreeMap;

use crate::{
    budget::delta_at,
    evidence::{Evidence, Upload},
    findings::{Check, Findings},
    history::{Job, Limit, SLOTS_PER_DAY, Scheduled},
    totals::Bounds,
};

/// The days over which a long job's budget is paced.
const PACE_DAYS: u32 = 28;
/// A phone's clock may be 36 hours from witnessed time either way, so its limit may cover this many days more.
const DAYS_OF_SKEW: u32 = 4;
/// A phone rounds its charges up and its budgets down. This forgives that.
const ROUNDING: f64 = 1e-5;

/// What one upload had to tell one job: cohorts, each with what it adds to the counter.
struct Section<'a> {
    job: &'a Job,
    /// Its place among the phone's uploads.
    place: usize,
    upload: &'a Upload,
    cells: Vec<(u64, u64)>,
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
                let is_sent = |it: &&Section<'_>| !it.upload.held_back.contains(&it.job.job);
                let if_sent: Vec<_> = so_far.clone().filter(|it| is_sent(it) || is_the_one(it)).collect();
                let had_to = so_far
                    .clone()
                    .find(is_the_one)
                    .is_some_and(|section| passes_a_limit(section, &if_sent, evidence.limit));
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
            let mut cells = Vec::new();
            Bounds::new(evidence, job).cells_before_the_meter(upload, &mut cells);
            sections.extend((!cells.is_empty()).then_some(Section { job, place, upload, cells }));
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
    job.budget.is_some_and(|budget| passes(charged(&its).max(at_that_pace), budget))
        || limit.is_some_and(|it| passes(in_last(it.days + DAYS_OF_SKEW, sections), (it.epsilon, it.delta)))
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

fn price(cells: &[(u64, u64)], release: &Scheduled) -> f64 {
    let shifts = cells.iter().flat_map(|(_, count)| [1, *count].into_iter().zip(&release.variances));
    shifts.map(|(shift, variance)| (shift as f64).powi(2) / (2.0 * *variance as f64)).sum()
}
