//! From what the ledger holds to what a person wants to read. No I/O.

use protocol::{Catalog, CheckedJob, CohortKey, Domain, Hash, Job, Release, Slots};
use query::{Caveat, Total, Z_95};
use question::{Formula, Measure, Notes, Question, Value, domain_name};

use crate::api::{Column, Estimate, LabelledRow, ReleaseReport};

/// Names the release's cohorts from `domains`, which are the job's with any lists fetched. `None` if the
/// release does not fit the job.
pub fn label(
    job: &CheckedJob,
    domains: &[Domain],
    release: &Release,
    numbers: Hash,
    hours_missed: u32,
    hours_uneven: u32,
) -> Option<ReleaseReport> {
    let scheduled = job.scheduled(release.slots)?;
    let (notes, variances) = (Notes::of(job), &scheduled.calibration.variances);
    let rollup = job.question.parse().is_ok_and(|question: Question| question.rollup);
    let columns: Vec<_> = (column_names(job).zip(variances))
        .map(|(name, &variance)| Column {
            name: name.to_owned(),
            standard_deviation: (variance as f64).sqrt(),
            is_part: notes.parts.contains(name),
        })
        .collect();
    if !release.rows.is_sorted_by(|a, b| a.cohort < b.cohort) {
        return None;
    }
    let (mut rows, mut totals) = (Vec::new(), Vec::new());
    for row in &release.rows {
        if !job.has_cohort(row.cohort) || row.values.len() != columns.len() {
            return None;
        }
        // Enough dishonest phones can put any key into a release, and it must not spoil the rest.
        let Some(labels) = labels(job, domains, row.cohort, rollup) else { continue };
        let caps = [1].into_iter().chain(job.counters.iter().map(|counter| counter.cap));
        let noisy: Vec<_> = (row.values.iter().zip(variances).zip(caps))
            .map(|((&value, &variance), cap)| Total {
                value: value as f64,
                variance: variance as f64,
                // A phone uploads on each day, and may answer alike on all of them.
                cap: f64::from(cap) * f64::from(release.slots.days_touched()),
            })
            .collect();
        let list = if labels.len() == domains.len() { &mut rows } else { &mut totals };
        let measure = |Measure { formula, .. }: &Measure| {
            // The fleet's count cannot be told from hours in which phones did not answer, or did not keep their schedule.
            let is_short =
                (hours_missed > 0 || hours_uneven > 0) && matches!(formula, Formula::Hourly { .. });
            query::estimate(formula, &noisy, release.slots, &labels).filter(|_| !is_short)
        };
        let measures = notes.measures.iter().map(measure).collect();
        list.push(LabelledRow {
            cohort: row.cohort.number().filter(|_| !job.is_opaque()),
            labels,
            estimates: row
                .values
                .iter()
                .zip(&columns)
                .map(|(&value, column)| estimate(value, column))
                .collect(),
            measures,
        });
    }
    let cohorts: u64 = job.dimensions.iter().map(|it| it.domain.size() - u64::from(rollup)).product();
    (release.job == job.id()).then_some(ReleaseReport {
        job: release.job,
        slots: release.slots,
        hours_missed,
        hours_uneven,
        caveats: Caveat::of(job),
        numbers,
        dimensions: job.dimensions.iter().map(|dimension| dimension.column.clone()).collect(),
        columns,
        threshold: scheduled.calibration.threshold,
        measures: notes.measures,
        withheld: (!job.is_opaque()).then(|| cohorts - rows.len() as u64),
        rows,
        totals,
    })
}

/// The caveats that the log adds to the release of `job` over `slots`. One that has uneven hours needs no second mark for
/// when phones uploaded.
pub fn logged_caveats(catalog: &Catalog, job: &CheckedJob, slots: Slots, hours_uneven: u32) -> Vec<Caveat> {
    let shared_limit = Caveat::shared_limit(job, slots, catalog.jobs().values().map(|logged| &*logged.job));
    let time_of_day = hours_uneven == 0 && admission::follows_time_of_day(catalog, &job.id(), slots);
    let skipped_days = hours_uneven == 0 && admission::may_skip_days(catalog, &job.id(), slots);
    let of_uploads = [time_of_day.then_some(Caveat::TimeOfDay), skipped_days.then_some(Caveat::SkippedDays)];
    shared_limit.into_iter().chain(of_uploads.into_iter().flatten()).collect()
}

impl ReleaseReport {
    /// The report of a release whose quote says that its threshold was so much above its job's.
    pub fn raised_by(self, excess: u64) -> Self {
        Self { threshold: self.threshold.saturating_add(excess), ..self }
    }

    /// With the caveats that follow from the schema and the log, which [`label`] does not know.
    pub fn with_caveats(mut self, caveats: impl IntoIterator<Item = Caveat>) -> Self {
        self.caveats.extend(caveats);
        self
    }
}

/// A cohort's value in each dimension that is not rolled up. `None` if no honest phone names the cohort.
fn labels(job: &CheckedJob, domains: &[Domain], cohort: CohortKey, rollup: bool) -> Option<Vec<Value>> {
    if job.is_opaque() {
        return Some(vec![Value::Name(domain_name::unpack(cohort)?)]);
    }
    let mut places: Vec<_> = domains.iter().zip(job.positions(cohort.number()?)).collect();
    let is_rolled_up = |(domain, at): &(&Domain, u64)| rollup && at + 1 == domain.size();
    while places.last().is_some_and(is_rolled_up) {
        places.pop();
    }
    places.iter().map(|place| value_at(place.0, place.1).filter(|_| !is_rolled_up(place))).collect()
}

/// What each number of a released row is called.
pub fn column_names(job: &Job) -> impl Iterator<Item = &str> {
    ["uploads"].into_iter().chain(job.counters.iter().map(|counter| counter.name.as_str()))
}

fn value_at(domain: &Domain, position: u64) -> Option<Value> {
    match domain {
        Domain::Names(names) => names.get(usize::try_from(position).ok()?).cloned().map(Value::Name),
        Domain::Range { first, .. } => first.checked_add_unsigned(position).map(Value::Integer),
        Domain::Listed { .. } | Domain::Opaque => None,
    }
}

fn estimate(value: i64, column: &Column) -> Estimate {
    let margin = (Z_95 * column.standard_deviation).ceil() as i64;
    Estimate { value, low: value.saturating_sub(margin), high: value.saturating_add(margin) }
}

#[cfg(test)]
mod tests {
    use privacy::{Budget, Fraction};
    use protocol::{ReleaseKind, Row, Slot};

    use super::*;

    /// Of one cohort and one column.
    fn job() -> CheckedJob {
        let job = Job {
            name: "narrow".into(),
            question: String::new(),
            notes: String::new(),
            slots: Slots::starting(Slot(0), 24),
            releases: vec![ReleaseKind::new(6, Fraction::new(1, 1).unwrap())],
            budget: Some(Budget { epsilon: 4.0, delta: 1e-9 }),
            k: 50,
            max_cohorts: 1,
            counters: Vec::new(),
            dimensions: Vec::new(),
        };
        job.calibrated().unwrap().check(&crate::test_trust()).unwrap()
    }

    #[test]
    fn a_release_that_does_not_fit_its_job_gets_no_labels() {
        let job = job();
        let fits = |rows| {
            let slots = Slots::starting(Slot(0), 6);
            let release = Release { salt: Hash::default(), job: job.id(), slots, rows };
            label(&job, &[], &release, Hash::default(), 0, 0).is_some()
        };
        let row = |cohort: u64, columns| Row { cohort: cohort.into(), values: vec![i64::MAX; columns] };
        assert!(fits(vec![row(0, 1)]));
        assert!(!fits(vec![row(1, 1)]) && !fits(vec![row(0, 2)]) && !fits(vec![row(0, 1), row(0, 1)]));
    }

    #[test]
    fn only_a_release_whose_hours_were_all_answered_and_even_estimates_the_fleet() {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, releases = '1h') \
                   hours_ago, COUNT(*) AS reports FROM scam_reports GROUP BY ALL";
        let job = query::compile("a", sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(48)).unwrap();
        let (domains, job) = ([job.dimensions[0].domain.clone()], job.check_for(false).unwrap());
        let rows = [3, 4].map(|age: u64| Row { cohort: age.into(), values: vec![40, 40] }).into();
        let release =
            Release { salt: Hash::default(), job: job.id(), slots: Slots::starting(Slot(48), 1), rows };
        let estimates = |missed, uneven| {
            let rows = label(&job, &domains, &release, Hash::default(), missed, uneven).unwrap().rows;
            rows.iter().map(|row| row.measures[0].map(|it| it.value.round())).collect::<Vec<_>>()
        };
        // The hour's uploads are a 24th of the fleet, less the phones that uploaded those events before midnight.
        assert_eq!(estimates(0, 0), [Some(1072.0), Some(1124.0)]);
        assert_eq!([estimates(1, 0), estimates(0, 1)], [[None, None], [None, None]]);
    }

    #[test]
    fn measures_that_would_take_a_front_too_long_are_refused_and_never_worked_out() {
        let percentile = |buckets| Formula::Percentile {
            quantile: 0.5,
            buckets: vec![0; buckets],
            edges: (0..=buckets as i64).collect(),
        };
        let hourly = |ages| Formula::Hourly { column: 0, hours_ago: vec![1; ages], dimension: None };
        for (count, formula, fits) in [
            (48, percentile(16), true),
            (49, percentile(16), false),
            (1, percentile(5000), false),
            (1, hourly(49), true),
            (1, hourly(5000), false),
        ] {
            let notes =
                Notes { measures: vec![Measure { name: "a".into(), formula }; count], ..Notes::default() };
            let job =
                Job { question: Question::of("warnings").text(), notes: notes.text(), ..Job::clone(&job()) };
            assert_eq!(crate::engineers::create::prepare(job.clone(), &crate::test_trust()).is_ok(), fits);
            // The operator can log it anyway.
            let job = job.check(&crate::test_trust()).unwrap();
            let rows = vec![Row { cohort: 0.into(), values: vec![1000] }];
            let release =
                Release { salt: Hash::default(), job: job.id(), slots: Slots::starting(Slot(0), 6), rows };
            let report = label(&job, &[], &release, Hash::default(), 0, 0).unwrap();
            assert_eq!(report.rows[0].measures.len(), if fits { count } else { 0 });
        }
    }

    /// Each phone is active with a chance of a half, stays as it is, and uploads daily. The noise is the aggregators'.
    #[test]
    fn the_interval_of_a_rate_covers_the_truth_in_a_release_of_several_days() {
        const PHONES: u64 = 64 * 2000;
        for days in [1, 7, 28] {
            let sql = format!(
                "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, releases = '{days}d') \
                 COUNTIF(links_scanned_seen > 0) / COUNT(*) AS active FROM check_ins"
            );
            let job = query::compile("a", &sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
            let (job, slots) = (job.check_for(false).unwrap(), Slots::starting(Slot(0), 24 * days));
            let (calibration, mut noise) =
                (job.scheduled(slots).unwrap().calibration, privacy::Noise::from_seed([1; 32]));
            let covers = |trial: &u32| {
                let dice = (0..PHONES / 256).flat_map(|at| Hash::of(format!("{trial} {at}").as_bytes()).0);
                let active: u64 = dice.map(|byte| u64::from(byte.count_ones())).sum();
                let exact = [PHONES, active, PHONES].map(|phones| phones * u64::from(days));
                let rows =
                    vec![Row { cohort: 0.into(), values: calibration.release(&exact, &mut noise).unwrap() }];
                let release = Release { salt: Hash::default(), job: job.id(), slots, rows };
                let report = label(&job, &[], &release, Hash::default(), 0, 0).unwrap();
                report.rows[0].measures[0].is_some_and(|it| it.low <= 0.5 && 0.5 <= it.high)
            };
            let covered = (0..1000).filter(covers).count();
            assert!(
                covered >= 930,
                "in releases of {days} days, {covered} of 1,000 intervals held the truth"
            );
        }
    }

    /// A warning: whether it was blocked, and its score.
    struct Warning([Value; 2]);

    impl question::Row for &Warning {
        fn get(&self, column: &str) -> Option<&Value> {
            ["action", "score"].iter().position(|it| *it == column).map(|at| &self.0[at])
        }
    }

    /// Each phone sees the same on every day, which is the worst case, and one in eight passes every bound. The counting is
    /// the phones', and the noise the aggregators'. The truths are worked out here by hand.
    #[test]
    fn intervals_of_counts_sums_rates_and_averages_hold_the_truth_over_an_hour_a_day_and_a_week() {
        // Equally likely kinds of phone: how many warnings, whether they are blocked or else trusted, and their score.
        const KINDS: [(u64, bool, u64); 8] = [
            (1, true, 9),
            (1, false, 5),
            (1, false, 7),
            (1, true, 6),
            (2, false, 8),
            (2, true, 9),
            (3, false, 5),
            (20, true, 9),
        ];
        // Of each kind's first three rows, 14 in all, 7 are blocked. Their scores add up to 103.
        const TRUTHS: [f64; 4] = [0.5, 0.5, 103.0 / 14.0, 103.0 / 14.0];
        for (length, hours, days) in [("1h", 1, 1), ("1d", 24, 1), ("1w", 168, 7)] {
            let sql = format!(
                "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 4, noise = 'worst case', releases = '{length}') \
                 COUNT(*) AS n, SUM(score) AS scores, COUNTIF(action = 'blocked') / n AS rate, \
                 COUNTIF(action = 'blocked') / COUNTIF(action <> 'none') AS of_those_who_acted, \
                 scores / n AS quotient, AVG(score) AS mean FROM warnings"
            );
            let job = query::compile("a", &sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
            let (job, slots) = (job.check_for(false).unwrap(), Slots::starting(Slot(0), hours));
            let uploads = KINDS.map(|(count, is_blocked, score)| {
                let action = Value::Name(if is_blocked { "blocked" } else { "trusted" }.into());
                let warning = Warning([action, Value::Integer(score as i64)]);
                let rows = std::iter::repeat_n(&warning, count as usize);
                let cell = job.question.parse::<Question>().unwrap().cells(&job, rows, &(), || 0).remove(0);
                let counts = cell.counts.iter().zip(&job.counters).map(|(count, it)| *count.min(&it.cap));
                [1].into_iter().chain(counts).map(u64::from).collect::<Vec<_>>()
            });
            let (mut noise, mut covered) = (privacy::Noise::from_seed([2; 32]), [0; 6]);
            for trial in 0..1000 {
                let mut phone_days = [0; 8];
                let dice = (0..600).flat_map(|at| Hash::of(format!("{length} {trial} {at}").as_bytes()).0);
                dice.for_each(|byte| phone_days[usize::from(byte % 8)] += days);
                let sum =
                    |of: &dyn Fn(usize) -> u64| (0..8).map(|kind| phone_days[kind] * of(kind)).sum::<u64>();
                let exact: Vec<_> =
                    (0..job.columns()).map(|column| sum(&|kind| uploads[kind][column])).collect();
                let values = job.scheduled(slots).unwrap().calibration.release(&exact, &mut noise).unwrap();
                let rows = vec![Row { cohort: 0.into(), values }];
                let release = Release { salt: Hash::default(), job: job.id(), slots, rows };
                let row = label(&job, &[], &release, Hash::default(), 0, 0).unwrap().rows.remove(0);
                let totals = [sum(&|at| KINDS[at].0.min(3)), sum(&|at| (KINDS[at].0 * KINDS[at].2).min(27))];
                let counts = row.estimates[1..]
                    .iter()
                    .zip(totals)
                    .map(|(it, truth)| (it.low..=it.high).contains(&(truth as i64)));
                let measures = row
                    .measures
                    .iter()
                    .zip(TRUTHS)
                    .map(|(it, truth)| it.is_some_and(|it| (it.low..=it.high).contains(&truth)));
                covered
                    .iter_mut()
                    .zip(counts.chain(measures))
                    .for_each(|(count, holds)| *count += u32::from(holds));
            }
            assert!(covered.iter().all(|count| *count >= 930), "of 1,000 releases of {length}: {covered:?}");
        }
    }
}
