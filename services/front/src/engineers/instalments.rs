//! Putting days together, for a job that counts by the day of the event. No I/O.
//!
//! A small cohort's late instalments are nearly always withheld. So its released ones are scaled up by the phone-days that
//! have come in, and never simply added.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{Day, Slots};
use query::{
    Interval, Total, coverage,
    days::{self, ByDay, MAX_DAYS_AGO},
};
use question::Value;

use crate::api::{LabelledRow, ReleaseReport};

/// The releases of one such job.
pub(super) struct Instalments<'a> {
    by_day: ByDay,
    /// The job's dimension that holds the region.
    region: Option<usize>,
    releases: BTreeMap<Day, &'a ReleaseReport>,
    /// The days that are wanted, by their labels.
    days: BTreeMap<Value, Day>,
}

/// What a sum of released instalments lacks, and what it is from.
pub(super) struct Completion {
    /// The phone-days in withheld instalments, as a multiple of those in released ones.
    pub withheld: Option<Interval>,
    /// All that have come in.
    pub phone_days: Option<Interval>,
    /// How many of the job's cohorts it has, each day's counted apart.
    pub cohorts: u64,
    /// Whether every instalment of its days is out, and measured.
    pub is_final: bool,
}

impl ReleaseReport {
    /// Keeps only the first instalment, under one label on every day, so that a cohort makes one time series.
    pub(super) fn of_yesterday(mut self, by_day: Option<ByDay>) -> Self {
        if let Some(ByDay { dimension, .. }) = by_day {
            let yesterday = days::label(Day(self.slots.start.day().0.saturating_sub(1)));
            self.rows.retain(|row| row.labels[dimension] == yesterday);
            self.rows.iter_mut().for_each(|row| row.labels[dimension] = Value::Name("yesterday".into()));
        }
        self
    }
}

impl<'a> Instalments<'a> {
    /// Of the days that start in `wanted`. Those whose first instalment was before the first of the `releases` are left out.
    pub fn new(
        by_day: ByDay,
        region: Option<usize>,
        releases: impl Iterator<Item = &'a ReleaseReport>,
        wanted: Slots,
    ) -> Self {
        let releases: BTreeMap<_, _> = releases.map(|it| (it.slots.start.day(), it)).collect();
        let (first, end) =
            (releases.keys().next().map_or(0, |it| it.0), releases.keys().last().map_or(0, |it| it.0));
        let days = (first.saturating_sub(1)..end).map(Day).filter(|day| wanted.contains(day.slots().start));
        Self { by_day, region, releases, days: days.map(|day| (days::label(day), day)).collect() }
    }

    pub fn slots(&self) -> Option<Slots> {
        Some(Slots {
            start: self.days.values().min()?.slots().start,
            end: self.days.values().max()?.slots().end,
        })
    }

    /// Those of the whole fleet that have come in.
    pub fn phone_days(&self) -> Option<Interval> {
        let all: Option<Vec<_>> =
            self.days.values().flat_map(|day| self.of(*day, None)).map(|it| it.1).collect();
        Some(coverage::sum(all?.into_iter()))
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
        let withheld =
            cohorts.iter().try_fold(coverage::ALL.scaled(0.0), |sum, (labels, (released, own))| {
                let Interval { value, low, high } = self.withheld(labels, released)?.scaled(own / uploads);
                Some(Interval { value: sum.value + value, low: sum.low + low, high: sum.high + high })
            });
        let label = |at: usize| kept.contains(&at).then(|| &rows[0].1.labels[at]);
        let days =
            self.days.iter().filter(|(it, _)| label(self.by_day.dimension).is_none_or(|own| own == *it));
        let phone_days =
            days.clone().flat_map(|(_, day)| self.of(*day, self.region.and_then(label)).map(|it| it.1));
        let phone_days: Option<Vec<_>> = phone_days.collect();
        let parts = MAX_DAYS_AGO as usize + usize::from(self.by_day.awaits_actions);
        Completion {
            is_final: withheld.is_some()
                && phone_days.as_ref().is_some_and(|it| it.len() == days.count() * parts),
            phone_days: withheld.and(phone_days).map(|it| coverage::sum(it.into_iter())),
            withheld,
            cohorts: cohorts.len() as u64,
        }
    }

    /// For one cohort, which was `released` on some days.
    fn withheld(&self, labels: &[Value], released: &BTreeSet<Day>) -> Option<Interval> {
        let (day, region) = (self.days[&labels[self.by_day.dimension]], self.region.map(|at| &labels[at]));
        let all = self.of(day, region).map(|(day, it)| Some((released.contains(&day), it?)));
        let all: Vec<_> = all.collect::<Option<_>>()?;
        let [shown, hidden] = [true, false]
            .map(|is_released| coverage::sum(all.iter().filter(|it| it.0 == is_released).map(|it| it.1)));
        (shown.value > 0.0).then(|| hidden.scaled(shown.value.recip()))
    }

    /// The releases that have an instalment of `day`, each with its phone-days if those are known.
    ///
    /// A phone that keeps a day for its actions, and then stays away for a week, never sends it. It did send that day to
    /// the jobs that wait for nothing, so the difference is measured, and counts as an eighth instalment that is withheld.
    fn of(&self, day: Day, region: Option<&Value>) -> impl Iterator<Item = (Day, Option<Total>)> {
        let whole = |awaits_actions| {
            let all = self.sent(ByDay { awaits_actions, ..self.by_day }, day, region).map(|it| it.1);
            let all = all.collect::<Option<Vec<_>>>().filter(|it| it.len() == MAX_DAYS_AGO as usize)?;
            Some(Total::sum(all.into_iter()))
        };
        let unsent = || Some(Total::sum([whole(false)?, whole(true)?.scaled(-1.0)].into_iter()));
        let unsent = self.by_day.awaits_actions.then(unsent).flatten();
        self.sent(self.by_day, day, region).chain(unsent.map(|it| (Day(day.0 + MAX_DAYS_AGO + 1), Some(it))))
    }

    fn sent(
        &self,
        by_day: ByDay,
        day: Day,
        region: Option<&Value>,
    ) -> impl Iterator<Item = (Day, Option<Total>)> {
        self.releases.range(Day(day.0 + 1)..=Day(day.0 + MAX_DAYS_AGO)).map(move |(later, report)| {
            let phone_days = report.coverage.of_instalment(by_day, region, later.0 - day.0);
            let none = (report.coverage.check_ins == 0).then(|| Total::sum([].into_iter()));
            (*later, none.or(phone_days.filter(|_| report.hours_missed == 0)))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, LazyLock};

    use protocol::{CheckedJob, Hash, Release, Row, Slot};
    use query::{Caveat, Schema, coverage::Census};

    use super::*;
    use crate::api::{Bound, Context, Coverage, Denominator, Format, Samples, Selection, Table, label, sum};

    /// The first day of one region of 200,000 phones, with the aggregators' noise. One in 50 is warned once. A twentieth are a day
    /// late, and `busier` times as many of those are warned.
    fn first_day(busier: u64, seed: u8, caveats: &[Caveat]) -> ReleaseReport {
        static JOBS: LazyLock<[CheckedJob; 2]> = LazyLock::new(|| selecting("COUNT(*)"));
        first_day_of(&JOBS, busier, seed, caveats)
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
            let censuses = vec![Arc::new(Census::of(census, &measured).unwrap())];
            let coverage = Coverage {
                check_ins: 200_000,
                denominator: Denominator::PhoneDays,
                censuses,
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
        sum(&releases, Some(&[]), Selection { to: Some(24), ..Selection::default() }).unwrap()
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
        assert!(row.estimates[1].at_least && row.per_1000[0].bound == Some(Bound::OfLowerBounds));
    }

    #[test]
    fn a_day_allows_for_the_phones_that_kept_it_for_actions_until_it_was_too_old() {
        let jobs = selecting("COUNTIF(action = 'reported')");
        let counts: Vec<_> =
            (0..100).map(|seed| first_day_of(&jobs, 0, seed, &[]).rows[0].estimates[1]).collect();
        let held = counts.iter().filter(|it| !it.at_least && (it.low..=it.high).contains(&4400)).count();
        let mean = counts.iter().map(|it| it.value).sum::<i64>() / 100;
        assert!(held >= 93 && (3920..4400).contains(&mean), "{held}, {mean}");
    }

    #[test]
    fn numbers_that_rest_on_lower_bounds_are_marked_in_exports_and_metrics() {
        let jobs = selecting("5000 - COUNT(*) AS rest, COUNT(*)");
        let unlisted = vec![Caveat::Unlisted { column: "region".into() }];
        // A twentieth of the uploads have no sign of the day before, and may have been offline.
        for (caveats, mark) in [(vec![], "at_most:n_per_1000"), (unlisted, "of_lower_bounds:rest")] {
            let mut day = first_day_of(&jobs, 1, 0, &caveats);
            let page = Samples::page(&[Box::new(Samples::of("a", &day, 0))]);
            assert!(page.contains(&format!("caveat=\"{mark}\"}} 1")), "{page}");
            day.rows[0].labels = ["1970-01-01", "IN"].map(|it| Value::Name(it.into())).into();
            let mut table = Table::default();
            table.add_rows(&jobs[0], &day).unwrap();
            assert!(String::from_utf8(table.write(Format::Csv)).unwrap().contains(mark));
        }
    }
}
