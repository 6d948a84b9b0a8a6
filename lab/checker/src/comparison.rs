//! Each release against its true totals, cohort by cohort.

use std::collections::BTreeMap;

use crate::{
    Cohorts,
    answers::Released,
    evidence::Evidence,
    fates::{Fate, is_serial},
    findings::{Check, Findings},
    statistics::FAR_SIGMAS,
    totals::{Total, totals},
};

/// What the noise did in one release, in the cohorts that passed the gate and whose totals are certain.
pub struct Errors<'a> {
    pub release: &'a Released<'a>,
    /// In order of cohort.
    pub cohorts: Vec<CohortError>,
}

/// What the noise did to one cohort.
pub struct CohortError {
    pub cohort: u64,
    /// The least error in the count of uploads with which it would be released.
    pub floor: i64,
    /// Released minus true, for each column. `None` if it was withheld.
    pub errors: Option<Vec<i64>>,
}

/// Returns the errors of the releases that have noise, and what became of the cohorts of all.
pub fn judge<'a>(
    evidence: &Evidence,
    released: &'a [Released<'a>],
    fates: &[Fate],
    findings: &mut Findings,
) -> (Vec<Errors<'a>>, Cohorts) {
    let (mut all, mut seen) = (Vec::new(), Cohorts::default());
    for release in released {
        let rows = &release.numbers.rows;
        let well_formed = rows.is_sorted_by(|(a, _), (b, _)| a < b)
            && rows.iter().all(|(_, values)| values.len() == release.terms.variances.len());
        findings.case_during(release.span, Check::RowsWellFormed, well_formed, || {
            format!("{release} has cohorts repeated or out of order, or a row of the wrong width")
        });
        if !well_formed || is_serial(release.job) {
            continue;
        }
        let truth = totals(evidence, fates, release.job, release.terms.slots);
        let mut cohorts: BTreeMap<u64, (Total, Option<&[i64]>)> =
            truth.into_iter().map(|(cohort, total)| (cohort, (total, None))).collect();
        rows.iter().for_each(|(cohort, values)| cohorts.entry(*cohort).or_default().1 = Some(values));
        for (cohort, (total, shown)) in &cohorts {
            compare(release, *cohort, total, *shown, findings);
            seen.released += u64::from(shown.is_some());
            seen.withheld += u64::from(shown.is_none() && total.least[0] > 0);
        }
        if release.job.budget.is_some() {
            let cohorts =
                cohorts.iter().filter_map(|(cohort, (total, shown))| error(release, *cohort, total, *shown));
            all.push(Errors { release, cohorts: cohorts.collect() });
        }
    }
    (all, seen)
}

fn compare(release: &Released, cohort: u64, total: &Total, shown: Option<&[i64]>, findings: &mut Findings) {
    let Released { job, terms, span, .. } = *release;
    let example = || {
        let [least, most] = [total.least, total.most].map(|all| all[..terms.variances.len()].to_vec());
        let truth = if least == most { format!("{least:?}") } else { format!("{least:?} to {most:?}") };
        let shown = shown.map_or("withheld".into(), |values| format!("released as {values:?}"));
        let (gate, threshold) = (terms.gate, terms.threshold);
        format!(
            "{release}: cohort {cohort} is truly {truth}, and was {shown} (gate {gate}, threshold {threshold})"
        )
    };
    // A job without noise gets no allowance, whatever variances it lists.
    let reach =
        |column: usize| job.budget.map_or(0.0, |_| FAR_SIGMAS * (terms.variances[column] as f64).sqrt());

    let too_small = total.most[0] < terms.gate.max(job.k);
    if too_small || shown.is_some() {
        let holds = shown.is_none_or(|values| !too_small && i128::from(values[0]) >= terms.threshold.into());
        findings.case_during(span, Check::SmallCohortsWithheld, holds, example);
    }
    if total.least[0] >= terms.gate && total.least[0] as f64 >= terms.threshold as f64 + reach(0) {
        findings.case_during(span, Check::LargeCohortsAppear, shown.is_some(), example);
    }
    if let Some(values) = shown {
        let near = values.iter().enumerate().all(|(column, value)| {
            let (least, most) = (total.least[column] as f64, total.most[column] as f64);
            (least - reach(column)..=most + reach(column)).contains(&(*value as f64))
        });
        let check = if job.budget.is_some() { Check::NoisyTotals } else { Check::ExactTotals };
        findings.case_during(span, check, near, example);
    }
}

fn error(release: &Released, cohort: u64, total: &Total, shown: Option<&[i64]>) -> Option<CohortError> {
    let errors = |values: &[i64]| {
        values.iter().zip(total.least).map(|(value, truth)| value.saturating_sub_unsigned(truth)).collect()
    };
    (total.least == total.most && total.least[0] >= release.terms.gate).then(|| CohortError {
        cohort,
        floor: i64::try_from(release.terms.threshold)
            .unwrap_or(i64::MAX)
            .saturating_sub_unsigned(total.least[0]),
        errors: shown.map(errors),
    })
}
