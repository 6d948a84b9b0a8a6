//! Putting days together, for a job that counts by the day of the event.
//!
//! A small cohort's late instalments are nearly always withheld, so a day's interval allows for what they may hold. See
//! journal/bugs/an6-an13-an19-late-instalments.md.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{Day, Job, Slots};
use query::{
    Interval, Total, Z_95, coverage,
    days::{self, ByDay, MAX_DAYS_AGO},
};
use question::{Expr, Formula, Question, Value};

use crate::{
    Coverage, LabelledRow, ReleaseReport,
    exposure::{Days, PhoneDays},
    report::Columns,
};

/// Phones whose events are in no release are taken to have had from none to so many times the others' in a day.
const UNSEEN_PHONES_AT_MOST: f64 = 3.0;

/// The releases of one such job.
pub(crate) struct Instalments<'a> {
    by_day: ByDay,
    /// The job's dimension that holds the region.
    region: Option<usize>,
    /// Whether each cohort has all the phones of a region or of the fleet, so that coverage measures how late they are.
    has_all_phones: bool,
    /// How many days one upload may stand for. A phone that draws one of its days weights it for the others.
    weight: f64,
    /// How many cohorts of a release make one row. Each is withheld by itself.
    classes: f64,
    releases: BTreeMap<Day, &'a ReleaseReport>,
    /// The days that are wanted, by their labels.
    pub days: BTreeMap<Value, Day>,
}

/// What a sum of released instalments lacks, and what it is from.
pub(crate) struct Completion {
    /// The events in withheld instalments and in dropped days, as a multiple of those in released ones.
    pub withheld: Interval,
    /// All that have come in.
    pub phone_days: Option<PhoneDays>,
    /// How many of the job's cohorts it has, each day's counted apart.
    pub cohorts: u64,
    /// Whether every instalment of its days is out, and was answered in every hour.
    pub is_final: bool,
}

impl ReleaseReport {
    /// A retired job may have a last release in which no phone was asked. It is as if it had not been collected.
    pub(crate) fn was_asked(&self) -> bool {
        self.hours_missed < self.slots.len() || self.every_row().next().is_some()
    }

    /// Keeps only the first instalment, under one label on every day, so that a cohort makes one time series.
    pub fn of_yesterday(mut self, by_day: Option<ByDay>) -> Self {
        if let Some(ByDay { dimension, .. }) = by_day {
            let yesterday = days::label(Day(self.slots.start.day().0.saturating_sub(1)));
            self.rows.retain(|row| row.labels[dimension] == yesterday);
            self.rows.iter_mut().for_each(|row| row.labels[dimension] = Value::Name("yesterday".into()));
        }
        self
    }
}

impl LabelledRow {
    /// Allows for so many times its events again, in `withheld` instalments. A lower bound is never scaled up. Its rates are of
    /// the counts that are `rated`.
    pub(crate) fn allow_for(
        &mut self,
        withheld: Interval,
        columns: &Columns,
        rated: impl Iterator<Item = usize>,
    ) {
        let uploads = self.estimates[0].value as f64;
        let most = Vec::from_iter(
            self.estimates.iter().map(|it| times_more(withheld.high, it.high as f64, uploads)),
        );
        let more = |at: usize, Interval { value, low, high }, is_lower_bound: bool| Interval {
            value: value + f64::from(!is_lower_bound) * value.max(0.0) * withheld.value,
            low,
            high: high + high.max(0.0) * most[at],
        };
        let counts = self.estimates.iter_mut().enumerate();
        for (at, count) in counts.filter(|(at, _)| withheld.high > 0.0 && columns.is_in_result(*at)) {
            let Interval { value, high, .. } = more(at, count.interval(), count.at_least);
            (count.value, count.high) = (value.round() as i64, high.ceil() as i64);
        }
        let rated = Vec::from_iter(rated);
        for (rate, at) in self.per_1000.iter_mut().zip(&rated).chain(self.rates.iter_mut().zip(&rated)) {
            rate.interval = more(*at, rate.interval, rate.at_least);
        }
    }
}

/// The most that a `count` lacks, as a multiple of itself, if its row lacks so many times its events in `withheld` instalments.
/// Each upload in those may add 1 to it, however few of the row's own `uploads` do.
fn times_more(withheld: f64, count: f64, uploads: f64) -> f64 {
    withheld * (uploads / UNSEEN_PHONES_AT_MOST / count.max(1.0)).max(1.0)
}

/// A measure of a row with these `counts`, with ends that allow for so many times its events again in `withheld` instalments.
/// Late phones can be quite unlike the others, so their rows may have any values. `released` gives it without them.
pub(crate) fn measure_beside(
    withheld: f64,
    formula: &Formula,
    counts: &[Interval],
    released: impl Fn(&Formula) -> Option<Interval>,
) -> Option<Interval> {
    let (&Formula::Ratio { numerator, denominator, offset, most_per_row }, true) = (formula, withheld > 0.0)
    else {
        return query::percentile_beside(withheld, formula, released);
    };
    let (found, least) = (released(formula)?, offset as f64);
    let more = |at: usize| Some(times_more(withheld, counts.get(at)?.value, counts.first()?.value));
    let (low, high, rows) = (found.low - least, found.high - least, more(denominator)?);
    let high = match most_per_row {
        Some(most) => (high + rows * f64::from(most)) / (1.0 + rows),
        None => {
            let [above, below] = [numerator, denominator].map(|at| counts[at].value.max(1.0));
            high + more(numerator)? * high.max(above / below)
        }
    };
    Some(Interval { low: least + low / (1.0 + rows), high: least + high, ..found })
}

impl<'a> Instalments<'a> {
    /// Of the days that start in `wanted`. Those whose first instalment is outside the `period` of the releases are left out.
    /// `None` if `job` counts by the time of the upload.
    pub fn new(
        (job, columns): (&Job, &Columns),
        releases: impl Iterator<Item = &'a ReleaseReport>,
        period: Slots,
        wanted: Slots,
    ) -> Option<Self> {
        let (by_day, region, question) =
            (columns.by_day?, columns.region, job.question.parse::<Question>().ok()?);
        let [first, end] = [period.start, period.end].map(|it| it.day().0.saturating_sub(1));
        let days = (first..end).map(Day).filter(|day| wanted.contains(day.slots().start));
        let mut tested = question.filter.iter().flat_map(Expr::columns);
        Some(Self {
            by_day,
            region,
            has_all_phones: tested.all(|it| region.is_some() && it == coverage::REGION)
                && question.dimensions(job).count() == 1 + region.iter().len(),
            weight: if question.sample.is_some() { MAX_DAYS_AGO.into() } else { 1.0 },
            classes: columns.classes().unwrap_or(1) as f64,
            releases: releases
                .filter(|it| it.was_asked() || is_answered(it))
                .map(|it| (it.slots.start.day(), it))
                .collect(),
            days: days.map(|day| (days::label(day), day)).collect(),
        })
    }

    pub fn slots(&self) -> Option<Slots> {
        Some(Slots {
            start: self.days.values().min()?.slots().start,
            end: self.days.values().max()?.slots().end,
        })
    }

    /// Those of the whole fleet that have come in.
    pub fn phone_days(&self) -> Option<Interval> {
        let all = self.days.values().flat_map(|day| self.of(*day));
        answered_days(all, None, |days_ago, _| days_ago == 1).map(|it| it.interval)
    }

    pub fn wants(&self, row: &LabelledRow) -> bool {
        self.days.contains_key(&row.labels[self.by_day.dimension])
    }

    /// For the sum of `rows`, each with the day of its release. They agree in the `kept` dimensions.
    pub fn complete(&self, rows: &[(Day, &LabelledRow)], kept: &[usize]) -> Completion {
        let mut cohorts = BTreeMap::<_, (BTreeSet<Day>, f64)>::new();
        for (day, row) in rows {
            let (released, uploads) = cohorts.entry(&row.labels).or_default();
            released.insert(*day);
            *uploads += row.estimates[0].value.max(1) as f64;
        }
        let uploads: f64 = cohorts.values().map(|it| it.1).sum();
        let withheld = cohorts.iter().map(|(labels, (released, own))| self.withheld(labels, released, *own));
        let label = |at: usize| kept.contains(&at).then(|| &rows[0].1.labels[at]);
        let days =
            self.days.iter().filter(|(it, _)| label(self.by_day.dimension).is_none_or(|own| own == *it));
        let instalments = || days.clone().flat_map(|(_, day)| self.of(*day));
        let is_final = instalments().filter(|(_, it)| is_answered(it)).count()
            == days.clone().count() * MAX_DAYS_AGO as usize;
        let mut withheld = withheld.fold(Interval::exactly(0.0), Interval::plus).scaled(uploads.recip());
        if is_final {
            withheld.high += (1.0 + withheld.high) * dropped(instalments().map(|it| it.1));
        }
        let released = rows.iter().map(|(day, row)| (*day, self.days[&row.labels[self.by_day.dimension]]));
        let released = BTreeSet::from_iter(released.map(|(release, day)| (release.0 - day.0, release)));
        let has_events = |days_ago, release| released.contains(&(days_ago, release));
        Completion {
            withheld,
            phone_days: answered_days(instalments(), self.region.and_then(label), has_events),
            cohorts: cohorts.len() as u64,
            is_final,
        }
    }

    /// What one cohort lacks, counted in uploads like the so many `uploads` that were `released` on some days.
    fn withheld(&self, labels: &[Value], released: &BTreeSet<Day>, uploads: f64) -> Interval {
        let (day, region) = (self.days[&labels[self.by_day.dimension]], self.region.map(|at| &labels[at]));
        let those = |are_released| {
            self.of(day).filter(move |(_, it)| released.contains(&it.slots.start.day()) == are_released)
        };
        let threshold = |it: &ReleaseReport| it.threshold as f64 + Z_95 * it.columns[0].standard_deviation;
        let under_thresholds = self.classes * those(false).map(|(_, it)| threshold(it)).sum::<f64>();
        let (mut likely, mut most) = (0.0, self.weight * under_thresholds);
        let [shown, hidden] = [true, false].map(|it| phone_days(those(it), region));
        if let Some((shown, hidden)) = shown.zip(hidden) {
            // All the late phones may be this cohort's.
            let mut late = hidden.high;
            if shown.low > 0.0 && self.has_all_phones {
                likely = (hidden.value * uploads / shown.value).min(under_thresholds);
                late = late.min(hidden.high * uploads / shown.low);
            }
            // A phone that sent the day on time sends its late actions in later instalments, with no phone-days.
            if !self.of(day).any(|(_, it)| it.coverage.awaits_actions) {
                most = most.min(late);
            }
            if let Some(unsent) = self.unsent(day, region).filter(|_| shown.low > 0.0) {
                likely += f64::from(self.has_all_phones) * unsent.value * uploads / shown.value;
                most += unsent.high * uploads / shown.low;
            }
        }
        Interval { value: likely, low: 0.0, high: likely.max(UNSEEN_PHONES_AT_MOST * most) }
    }

    /// The phone-days of the phones that kept `day` for its actions until it was too old. They did send it to the jobs
    /// that wait for nothing.
    fn unsent(&self, day: Day, region: Option<&Value>) -> Option<Interval> {
        let difference = |(days_ago, ReleaseReport { coverage, .. }): (u32, &ReleaseReport)| {
            let [prompt, settled] = [false, true].map(|awaits| coverage.sent(region, days_ago, awaits));
            coverage.awaits_actions.then_some([prompt?, settled?.scaled(-1.0)])
        };
        let all: Vec<_> = self.of(day).map(difference).collect::<Option<_>>()?;
        (all.len() == MAX_DAYS_AGO as usize)
            .then(|| coverage::sum([Total::sum(all.into_iter().flatten())].into_iter()))
    }

    /// The releases that have an instalment of `day`, each with how many days later it is.
    fn of(&self, day: Day) -> impl Iterator<Item = (u32, &'a ReleaseReport)> {
        let releases = self.releases.range(Day(day.0 + 1)..=Day(day.0 + MAX_DAYS_AGO));
        releases.map(move |(later, report)| (later.0 - day.0, *report))
    }
}

/// The phone-days that the phones which answered have in some `instalments`, unless too few are known. Most late instalments
/// have none, so their noise is kept out of all but the upper end, unless a count `has_events` from them. That is asked with
/// how late each is, and the day of its release.
fn answered_days<'a>(
    instalments: impl Iterator<Item = (u32, &'a ReleaseReport)>,
    region: Option<&Value>,
    has_events: impl Fn(u32, Day) -> bool,
) -> Option<PhoneDays> {
    let (mut counted, mut all) = (Days::default(), Days::default());
    for (days_ago, release) in instalments.filter(|it| is_answered(it.1) || it.1.was_asked()) {
        let mut days = release.coverage.of_instalment(region, days_ago)?;
        let counts = has_events(days_ago, release.slots.start.day()) || coverage::is_sure(&days.bounds.least);
        if !is_answered(release) {
            // Any or none of the missed hours' check-ins may have had these days.
            let Coverage { check_ins, check_ins_missed, .. } = release.coverage;
            let bounds = &mut days.bounds;
            bounds.likely *= 1.0 - check_ins_missed as f64 / check_ins as f64;
            bounds.least.value -= check_ins_missed as f64;
            if bounds.least.interval().low < 0.0 {
                bounds.least = Total::default();
            }
        }
        (counted, all) = (counted.plus(if counts { days } else { Days::default() }), all.plus(days));
    }
    counted.reaching(all)
}

/// Those of all the phones that coverage counts, if all are known. Phones that were not asked are in neither them nor the counts.
fn phone_days<'a>(
    instalments: impl Iterator<Item = (u32, &'a ReleaseReport)>,
    region: Option<&Value>,
) -> Option<Interval> {
    let (mut whole, mut partial) = (Vec::new(), Interval::exactly(0.0));
    for (days_ago, release) in instalments {
        let sent = release.coverage.sent(region, days_ago, release.coverage.awaits_actions);
        if is_answered(release) {
            whole.push(sent?);
        } else if release.was_asked() {
            partial = partial.plus(in_answered_hours(coverage::sum([sent?].into_iter()), &release.coverage));
        }
    }
    Some(coverage::sum(whole.into_iter()).plus(partial))
}

/// The most phone-days that were too old to send, as a multiple of those that were sent, in a week or more of `releases`. Phones
/// report the hours of those days all the same. It is 0 unless there surely are some.
fn dropped<'a>(releases: impl Iterator<Item = &'a ReleaseReport>) -> f64 {
    let censuses: BTreeMap<_, _> = releases
        .flat_map(|it| &it.coverage.measurements)
        .filter_map(|it| Some((it.slots, it.coverage()?)))
        .collect();
    let hours = Total::sum(censuses.values().filter_map(|it| it.phone_days(None)));
    let days =
        censuses.values().flat_map(|it| (1..=MAX_DAYS_AGO).filter_map(|ago| it.of_day(None, ago, false)));
    let days = Total::sum(days);
    let gap = coverage::sum([Total::sum([hours, days.scaled(-1.0)].into_iter())].into_iter());
    if gap.value > 0.0 && days.value > 0.0 { gap.high / days.value } else { 0.0 }
}

/// How many of the phone-days that were `sent` came with an answer. Any or none of the missed hours' check-ins may have lacked one.
fn in_answered_hours(sent: Interval, coverage: &Coverage) -> Interval {
    let missed = coverage.check_ins_missed as f64;
    let value = sent.value * (1.0 - missed / coverage.check_ins as f64);
    Interval { value, low: (sent.low - missed).max(0.0).min(value), ..sent }
}

/// Whether no phone can have uploaded in an hour that `release` missed.
fn is_answered(release: &ReleaseReport) -> bool {
    release.hours_missed == 0 || release.coverage.check_ins == 0
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, LazyLock};

    use protocol::{CheckedJob, Hash, Release, Row, Slot};
    use query::{Caveat, Schema, coverage::Census, respondents::Demands};

    use super::*;
    use crate::{Answers, Context, Coverage, Denominator, Format, Measurement, Selection, Table, label, sum};

    /// The first day of one region of 200,000 phones, with the aggregators' noise. One in 50 is warned once. A twentieth are a day
    /// late, and `busier` times as many of those are warned.
    fn first_day(busier: u64, seed: u8, caveats: &[Caveat]) -> ReleaseReport {
        static JOBS: LazyLock<[CheckedJob; 2]> = LazyLock::new(|| selecting("COUNT(*)"));
        first_day_of(&JOBS, busier, seed, caveats)
    }

    /// For a day of 200,000 check-ins, which that `release` of coverage measures.
    fn all_answer(census: &CheckedJob, release: &Release) -> Vec<Measurement> {
        let day = Census::of(census, release).unwrap();
        vec![Measurement {
            slots: release.slots,
            answers: Answers::between(200_000, day.uploads(None).unwrap(), None),
            demands: Demands::OF_COVERAGE,
            may_lag: false,
            day: Some(Arc::new(day)),
            of_fleet: Vec::new(),
            of_regions: Vec::new(),
        }]
    }

    /// The job, and the one that measures coverage.
    fn selecting(number: &str) -> [CheckedJob; 2] {
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.5) \
             event_date, region, {number} AS n FROM warnings WHERE region = 'IN' GROUP BY ALL"
        );
        let schema: Schema = Schema::EXAMPLE.parse().unwrap();
        [query::compile("a", &sql, &schema, Slot(0)).unwrap(), coverage::job("coverage", Slot(0), &schema)]
            .map(|job| job.check_for(false).unwrap())
    }

    fn first_day_of(jobs: &[CheckedJob; 2], busier: u64, seed: u8, caveats: &[Caveat]) -> ReleaseReport {
        let ([job, census], mut noise) = (jobs, privacy::Noise::from_seed([seed; 32]));
        let mut release = |job: &CheckedJob, slots, rows: [(u64, Vec<u64>); 2]| {
            let calibration = job.scheduled(slots).unwrap().calibration;
            let row = |(cohort, exact): (u64, Vec<u64>)| {
                Some(Row { cohort: cohort.into(), values: calibration.release(&exact, &mut noise)? })
            };
            Release {
                salt: Hash::default(),
                job: job.id(),
                slots,
                rows: rows.into_iter().filter_map(row).collect(),
            }
        };
        let report = |day: u32| {
            // The late ones never send the day to a job that waits for actions.
            let days = [[190_000, 10_000, 0, 0, 0, 0, 0], [190_000, 0, 0, 0, 0, 0, 0]].concat();
            let covered = [vec![200_000, 25 * 200_000, 0], days].concat();
            let measured = release(census, Day(day).slots(), [(0, covered.clone()), (250, covered)]);
            let coverage = Coverage {
                check_ins: 200_000,
                denominator: Denominator::PhoneDays,
                measurements: all_answer(census, &measured),
                awaits_actions: days::awaits_actions(job, None),
                ..Coverage::default()
            };
            let context = Context {
                can_answer: Some(coverage::ALL),
                coverage,
                caveats: caveats.into(),
                hours_missed: 0,
            };
            let rows =
                [(0, 3800), (1, 200 * busier)].map(|(cohort, count)| (cohort, vec![count, count, count, 0]));
            let domains: Vec<_> = job.dimensions.iter().map(|it| it.domain.clone()).collect();
            label(job, &domains, &release(job, Day(day).slots(), rows), Hash::default(), context).unwrap()
        };
        let reports: Vec<_> = (1..=MAX_DAYS_AGO).map(report).collect();
        assert!(reports.iter().all(|it| it.rows.len() == 1), "the late instalment is withheld");
        let releases: Vec<_> = reports.iter().map(|it| (job, it)).collect();
        sum(&releases, &[], Some(&[]), Selection { to: Some(24), ..Selection::default() }).unwrap()
    }

    #[test]
    fn a_day_allows_for_the_phones_in_a_withheld_instalment() {
        for busier in [0, 1, 3] {
            let (truth, rows) = (
                3800 + 200 * busier as i64,
                (0..100).map(|seed| first_day(busier, seed, &[]).rows.remove(0)),
            );
            let counts: Vec<_> =
                rows.map(|row| (row.estimates[1], row.per_1000[0].interval.scaled(200.0))).collect();
            let held = counts.iter().filter(|(count, rate)| {
                !count.at_least
                    && (count.low..=count.high).contains(&truth)
                    && (rate.low..=rate.high).contains(&(truth as f64))
            });
            assert!(held.count() >= 93, "{counts:?}");
            let mean = counts.iter().map(|it| it.0.value).sum::<i64>() / 100;
            assert!(busier != 1 || (truth - 80..truth + 400).contains(&mean), "{mean}");
        }
    }

    #[test]
    fn a_day_allows_for_the_phones_that_kept_it_for_actions_until_it_was_too_old() {
        let mean = |number| {
            let jobs = selecting(number);
            (0..100).map(|seed| first_day_of(&jobs, 0, seed, &[]).rows[0].estimates[1].value).sum::<i64>()
                / 100
        };
        // Both count every warning, and the late phones are about 200 of each.
        let [prompt, waiting] = ["COUNT(*)", "COUNTIF(was_blocked IN (0, 1))"].map(mean);
        assert!((prompt - waiting).abs() < 50, "{prompt}, {waiting}");
    }

    /// Every phone is on time. On each of the next six days, 220 of them report two more of that day's warnings.
    #[test]
    fn a_day_allows_for_the_late_actions_in_withheld_instalments() {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 2, threshold = 400) \
                   event_date, region, COUNTIF(was_reported) AS n FROM warnings WHERE region = 'IN' GROUP BY ALL";
        let job = query::compile("a", sql, &Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
        let (job, [_, census]) = (job.check_for(false).unwrap(), selecting("COUNT(*)"));
        let report = |day: u32| {
            let release = |job: &CheckedJob, rows| Release {
                salt: Hash::default(),
                job: job.id(),
                slots: Day(day).slots(),
                rows,
            };
            let row = |cohort: u64, values: &[i64]| Row { cohort: cohort.into(), values: values.into() };
            let on_time = [200_000, 0, 0, 0, 0, 0, 0];
            let covered = [&[200_000, 25 * 200_000, 0][..], &on_time, &on_time].concat();
            let measured = release(&census, vec![row(0, &covered), row(250, &covered)]);
            let coverage = Coverage {
                check_ins: 200_000,
                denominator: Denominator::PhoneDays,
                measurements: all_answer(&census, &measured),
                awaits_actions: days::awaits_actions(&job, None),
                ..Coverage::default()
            };
            let context = Context { can_answer: Some(coverage::ALL), coverage, ..Context::default() };
            let domains: Vec<_> = job.dimensions.iter().map(|it| it.domain.clone()).collect();
            let first = release(&job, vec![row(0, &[1000, 1000, 1000, 0])]);
            label(&job, &domains, &first, Hash::default(), context).unwrap()
        };
        let reports: Vec<_> = (1..=MAX_DAYS_AGO).map(report).collect();
        let releases: Vec<_> = reports.iter().map(|it| (&job, it)).collect();
        let day = sum(&releases, &[], Some(&[]), Selection { to: Some(24), ..Selection::default() }).unwrap();
        let count = day.rows[0].estimates[1];
        assert!(!count.at_least && count.high >= 1000 + 6 * 220 * 2, "{count:?}");
    }

    #[test]
    fn arithmetic_allows_for_them_though_its_count_is_not_selected() {
        let jobs = selecting("COUNT(*) / 10");
        for seed in 0..10 {
            let found = first_day_of(&jobs, 1, seed, &[]).rows[0].measures[0].unwrap();
            let count = first_day(1, seed, &[]).rows[0].estimates[1].interval();
            assert_eq!([found.value, found.high], [count.value / 10.0, count.high / 10.0]);
        }
    }

    #[test]
    fn arithmetic_on_a_lower_bound_is_marked_in_json_and_in_exports() {
        let jobs = selecting("COUNT(*) / 10");
        for caveats in [vec![], vec![Caveat::Unlisted { column: "region".into() }]] {
            let (mut day, is_low) = (first_day_of(&jobs, 1, 0, &caveats), !caveats.is_empty());
            assert_eq!(day.rows[0].measures_at_least, Vec::from_iter(is_low.then_some(0)));
            day.rows[0].labels = ["1970-01-01", "IN"].map(|it| Value::Name(it.into())).into();
            let mut table = Table::default();
            table.add_rows(&jobs[0], &day).unwrap();
            let line: serde_json::Value = serde_json::from_slice(&table.write(Format::JsonLines)).unwrap();
            assert_eq!(line["n_at_least"], i64::from(is_low));
        }
    }

    #[test]
    fn a_sum_over_a_dimension_that_lacks_values_is_a_lower_bound() {
        let row = first_day(1, 0, &[Caveat::Unlisted { column: "region".into() }]).rows.remove(0);
        assert!(row.estimates[1].at_least && row.per_1000[0].at_least);
    }
}
