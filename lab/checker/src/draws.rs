//! Whether phones drew their cohorts fairly for the sampled jobs.
//!
//! Nobody can predict a draw, so the true totals take each from the sealed record. This checks that the phone's rows could
//! have given it, and that cohorts were drawn as often as their rows say.

use crate::{
    evidence::{Evidence, Inside},
    findings::{Check, Findings},
    statistics::Trials,
    totals::{Bounds, Cell, NARROW},
};

/// The chance that fair draws fail any test here.
const FALSE_ALARM: f64 = 1e-7;
/// The cohorts that a careless phone would favour.
const FAVOURITES: [&str; 3] = ["first", "busiest", "lowest"];

pub fn judge(evidence: &Evidence, findings: &mut Findings) {
    let sampled = || evidence.jobs.values().filter(|job| job.narrow_count.is_some());
    let limit = ((sampled().count() * FAVOURITES.len()) as f64 / FALSE_ALARM).ln();
    for job in sampled() {
        let (bounds, mut trials) = (Bounds::new(evidence, job), [Trials::default(); FAVOURITES.len()]);
        let (mut sent, mut wanted) = (Vec::new(), Vec::new());
        for upload in evidence.uploads_to(job, job.slots).map(|place| &evidence.uploads[place]) {
            if !matches!(evidence.inside(upload), Inside::Rows { .. }) {
                continue;
            }
            let cohorts = bounds.cohorts_as_seen(upload);
            bounds.cells(upload, &mut sent);
            bounds.cells_before_the_meter(upload, &mut wanted);
            let held_back = job.is_metered && upload.held_back.contains(&job.job);
            findings.case(Check::DrawsPossible, is_possible(&sent, &wanted, &cohorts, held_back), || {
                format!(
                    "upload {} has the rows {cohorts:?}, and told \"{}\" {sent:?}",
                    upload.serial, job.name
                )
            });
            let ([(drawn, _)], [first, ..]) = (&sent[..], &cohorts[..]) else { continue };
            let all_rows: u64 = cohorts.iter().map(|(_, rows)| rows).sum();
            let favourites =
                [*first, bounds.busiest_cohorts(upload)[0], *cohorts.iter().min().unwrap_or(first)];
            for (trials, (cohort, rows)) in trials.iter_mut().zip(favourites) {
                trials.add(rows as f64 / all_rows as f64, cohort == *drawn);
            }
        }
        for (trials, which) in trials.iter().zip(FAVOURITES).filter(|(trials, _)| trials.variance > 0.0) {
            findings.case(Check::DrawsUnbiased, trials.surprise() < limit, || {
                let (name, Trials { happened, expected, .. }) = (&job.name, trials);
                format!("phones drew their {which} cohort for \"{name}\" {happened} times, and not about {expected:.0}")
            });
        }
    }
}

fn is_possible(sent: &[Cell], wanted: &[Cell], cohorts: &[(u64, u64)], held_back: bool) -> bool {
    match (sent, wanted) {
        ([], _) => wanted.is_empty() || held_back,
        ([(drawn, columns)], &[(_, mut expected)]) => {
            expected[NARROW] *= u64::from(!held_back);
            *columns == expected && cohorts.iter().any(|(cohort, _)| cohort == drawn)
        }
        _ => false,
    }
}
