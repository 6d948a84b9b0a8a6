//! What each phone has lost in privacy, worked out from the uploads that it sealed.
//!
//! This knows nothing of the phone's meter. It goes by the definition: a phone shifts each number of each release by what
//! it added to it, and a shift of x against noise of variance σ² costs x²/2σ². An upload that was sealed is taken to have
//! counted, whatever its receipt said.

use std::collections::{BTreeMap, HashMap};

use crate::{
    budget::{SLACK, delta_at, delta_per_cohort},
    evidence::Evidence,
    findings::{Check, Findings},
    history::{Job, Limit, SLOTS_PER_DAY},
    totals::{Bounds, Cell, add},
};

/// What one upload told one job.
struct Section<'a> {
    job: &'a Job,
    slot: u32,
    cells: Vec<Cell>,
}

pub fn judge(evidence: &Evidence, findings: &mut Findings) {
    let noisy = evidence.jobs.values().filter(|job| job.budget.is_some());
    let noisy: Vec<_> = noisy.map(|job| (job, Bounds::new(evidence, job))).collect();
    let mut by_phone = BTreeMap::<u32, Vec<usize>>::new();
    for (place, upload) in evidence.uploads.iter().enumerate() {
        upload.phone.inspect(|phone| by_phone.entry(*phone).or_default().push(place));
    }
    // Most phones lose the same few amounts, and the conversion to delta is slow.
    let mut conversions = HashMap::new();
    let mut delta_of = |sections: &[&Section<'_>], epsilon: f64| {
        let (rho, by_gates) = loss(sections);
        by_gates
            + *conversions.entry([rho, epsilon].map(f64::to_bits)).or_insert_with(|| delta_at(rho, epsilon))
    };
    for (phone, places) in by_phone {
        let mut sections = Vec::new();
        for upload in places.into_iter().map(|place| &evidence.uploads[place]) {
            let offered = &evidence.offers[&upload.offer].jobs;
            for (job, bounds) in noisy.iter().filter(|(job, _)| job.slots.contains(upload.slot)) {
                let mut cells = Vec::new();
                bounds.cells(upload, &mut cells);
                if !cells.is_empty() && offered.contains(&job.id) {
                    sections.push(Section { job, slot: upload.slot, cells });
                }
            }
        }
        for (job, _) in &noisy {
            let its: Vec<_> = sections.iter().filter(|section| section.job.job == job.job).collect();
            let Some((epsilon, delta)) = job.budget.filter(|_| !its.is_empty()) else { continue };
            let lost = delta_of(&its, epsilon);
            findings.case(Check::PhoneKeepsJobBudget, lost <= delta * (1.0 + SLACK), || {
                format!(
                    "phone {phone} gave \"{}\" delta {lost:.2e} at epsilon {epsilon}, not {delta:e}",
                    job.name
                )
            });
        }
        let Some(Limit { days, epsilon, delta }) = evidence.limit else { continue };
        for first in sections.iter().map(|section| section.slot / SLOTS_PER_DAY) {
            let is_within =
                |section: &&Section<'_>| (first..first + days).contains(&(section.slot / SLOTS_PER_DAY));
            let lost = delta_of(&sections.iter().filter(is_within).collect::<Vec<_>>(), epsilon);
            findings.case(Check::PhoneKeepsItsLimit, lost <= delta * (1.0 + SLACK), || {
                format!(
                    "phone {phone} lost delta {lost:.2e} at epsilon {epsilon} in {days} days from day {first}"
                )
            });
        }
    }
}

/// The ρ that the sections cost together, and the chance that one of them makes a cohort appear by lifting it over a gate.
fn loss(sections: &[&Section<'_>]) -> (f64, f64) {
    let (mut shifts, mut by_gates) = (BTreeMap::<_, [u64; 4]>::new(), 0.0);
    for Section { job, slot, cells } in sections {
        for release in job.releases.iter().filter(|release| release.slots.contains(*slot)) {
            for (cohort, columns) in cells {
                let shift = shifts.entry((job.job, release.slots, *cohort, &release.variances)).or_default();
                add(shift, *columns);
                by_gates += delta_per_cohort(release);
            }
        }
    }
    let columns = shifts.iter().flat_map(|((.., variances), shift)| shift.iter().zip(*variances));
    (columns.map(|(shift, variance)| (*shift as f64).powi(2) / (2.0 * *variance as f64)).sum(), by_gates)
}
