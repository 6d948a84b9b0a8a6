//! Whether a job's published integers are enough for its published k, epsilon and delta.
//!
//! The system derives noise from a budget. This goes the other way, and never looks at shares: from the integers
//! alone it adds up the most that one phone can lose, if each day it uploads in that day's costliest slot.

use std::collections::BTreeMap;

use crate::{
    evidence::Evidence,
    findings::{Check, Findings},
    history::{Job, SLOTS_PER_DAY, Scheduled},
};

/// Forgives the rounding in two different searches for the same optimum.
pub const SLACK: f64 = 1e-6;

pub fn judge(evidence: &Evidence, findings: &mut Findings) {
    for job in evidence.jobs.values() {
        for terms in &job.releases {
            // One more upload than k − 1 phones can send.
            let needed =
                job.k.saturating_sub(1).saturating_mul(terms.slots.days_touched().into()).saturating_add(1);
            findings.case(Check::SmallCohortsWithheld, terms.gate >= needed, || {
                format!("\"{}\", {} has gate {}, but k needs {needed}", job.name, terms.slots, terms.gate)
            });
        }
        if let Some((epsilon, delta)) = job.budget {
            // What phones really gave a metered job is judged in `privacy_loss`. Its thresholds are judged here, and so is
            // whatever a new installation sends to it.
            let by_noise = match (job.is_metered, job.narrow_count) {
                (false, _) => delta_at(worst_case(job, job.caps()), epsilon),
                (true, Some(_)) => delta_at(worst_case_without_narrow(job), epsilon),
                (true, None) => 0.0,
            };
            let spent =
                by_noise + over_a_life(job, |terms| f64::from(job.max_cohorts) * delta_per_cohort(terms));
            findings.case(Check::NoiseAffordsBudget, spent <= delta * (1.0 + SLACK), || {
                format!("\"{}\" claims delta {delta:e} at epsilon {epsilon}, but gives {spent:.2e}", job.name)
            });
        }
    }
}

/// The ρ of a phone that sends a sampled job its other columns' caps on every day.
pub fn worst_case_without_narrow(job: &Job) -> f64 {
    let [wide, _, cut] = job.caps();
    worst_case(job, [wide, 0, cut])
}

/// By how much some 28 of those days can pass their share: the last days of a release also pay for the sections before them.
pub fn unevenness_without_narrow(job: &Job) -> f64 {
    let [wide, _, cut] = job.caps();
    let excess = |terms: &Scheduled| {
        let days = terms.slots.days_touched();
        f64::from(days * days / 4) * rho_per_upload(job, [wide, 0, cut], terms) / f64::from(days)
    };
    by_slot(job, excess).into_values().fold(0.0, f64::max)
}

fn worst_case(job: &Job, caps: [u64; 3]) -> f64 {
    over_a_life(job, |terms| rho_per_upload(job, caps, terms))
}

/// The sum over days of what an upload costs in the day's worst slot.
fn over_a_life(job: &Job, cost: impl Fn(&Scheduled) -> f64) -> f64 {
    let mut by_day = BTreeMap::<u32, f64>::new();
    for (slot, cost) in by_slot(job, cost) {
        let worst = by_day.entry(slot / SLOTS_PER_DAY).or_default();
        *worst = worst.max(cost);
    }
    by_day.values().sum()
}

/// What an upload costs in each slot, in all the releases that cover it.
fn by_slot(job: &Job, cost: impl Fn(&Scheduled) -> f64) -> BTreeMap<u32, f64> {
    let mut by_slot = BTreeMap::new();
    for terms in &job.releases {
        let cost = cost(terms);
        (terms.slots.start..terms.slots.end).for_each(|slot| *by_slot.entry(slot).or_default() += cost);
    }
    by_slot
}

/// In zero-concentrated privacy. A phone's u uploads to one release cost u² times one, and u is at most the days.
fn rho_per_upload(job: &Job, caps: [u64; 3], terms: &Scheduled) -> f64 {
    let caps = [1].into_iter().chain(caps).map(|cap| cap as f64);
    let cohort: f64 =
        caps.zip(&terms.variances).map(|(cap, variance)| cap * cap / (2.0 * *variance as f64)).sum();
    cohort * f64::from(job.max_cohorts) * f64::from(terms.slots.days_touched())
}

/// The chance that a cohort appears which passes the gate only thanks to this phone.
pub fn delta_per_cohort(terms: &Scheduled) -> f64 {
    let most_uploads = terms.gate as f64 - 1.0 + f64::from(terms.slots.days_touched());
    let margin = (terms.threshold as f64 - most_uploads).max(0.0);
    (-margin * margin / (2.0 * terms.variances[0].max(1) as f64)).exp()
}

/// The least delta at which `rho` gives `epsilon` (Canonne, Kamath and Steinke, *The Discrete Gaussian for
/// Differential Privacy*, section 2.3). Every order α is sound, and the logarithm is convex in it.
pub fn delta_at(rho: f64, epsilon: f64) -> f64 {
    let ln_delta = |ln_excess: f64| {
        let (excess, alpha) = (ln_excess.exp(), 1.0 + ln_excess.exp());
        excess * (alpha * rho - epsilon - excess.recip().ln_1p()) - alpha.ln()
    };
    let (mut low, mut high) = (-20.0, 40.0);
    for _ in 0..100 {
        let third = (high - low) / 3.0;
        if ln_delta(low + third) <= ln_delta(high - third) {
            high -= third;
        } else {
            low += third;
        }
    }
    ln_delta(low).exp()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The production default of docs/privacy.md: epsilon 4 at delta 5e-10 is rho 0.1995.
    #[test]
    fn the_conversion_agrees_with_a_published_pair() {
        assert!(delta_at(0.1994, 4.0) < 5e-10 && 5e-10 < delta_at(0.1996, 4.0));
    }
}
