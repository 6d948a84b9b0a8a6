//! Releases and sums against the true events of made-up fleets. The counting is the phones', and the noise the aggregators'.
//! All of it is seeded.

use std::collections::BTreeMap;

use privacy::Noise;
use protocol::{CheckedJob, CohortKey, Day, Hash, Release, ReleaseEntry, Row, Slot, Slots};
use query::{Caveat, Schema, coverage::listed_regions, respondents::Demands, rolls};
use question::{Notes, Question, Value};

use super::super::{
    measured::{Asked, Part, Period},
    sources::{Source, Sources, is_ample},
};
use crate::{
    Context, Coverage, Estimate, Export, Format, Lack, Logged, Rate, ReleaseReport, ReleaseStanding,
    ReleaseSummary, Selection, label, sum,
};

mod days;
mod fleets;
mod forms;
mod others;
mod regions;
mod shares;

const SCHEMA: &str = "column = [{ name = 'region', of = 'phone', from = 0, to = 2 }, \
                                { name = 'platform', of = 'phone', from = 0, to = 1 }, \
                                { name = 'is_blocked', of = 'warnings', from = 0, to = 1 }]";
const FIRST_DAY: Selection = Selection { hours: None, from: None, to: Some(8 * 24) };

/// Phones that do the same every day.
#[derive(Clone, Copy)]
struct Crowd {
    region: i64,
    platform: i64,
    phones: u64,
    warned: u64,
    /// Of each that is warned.
    warnings: usize,
    /// How many of those it blocks.
    blocked: usize,
    /// How many days after a day they send it.
    delay: u32,
    /// Otherwise they skip every job that has a sample, as version 0.1 does.
    can_answer: bool,
    /// Of questions. They skip a job of a later one.
    edition: u32,
    /// Their app has an older schema, so they answer only the job that measures coverage.
    has_old_app: bool,
    /// Otherwise its schema is larger than the job's by so much.
    newer_by: i64,
    names_domains: bool,
    /// That each of their check-ins covers.
    hours: i64,
}

const CALM: Crowd = Crowd {
    region: 0,
    platform: 0,
    phones: 200_000,
    warned: 12_000,
    warnings: 1,
    blocked: 0,
    delay: 1,
    can_answer: true,
    edition: 3,
    has_old_app: false,
    newer_by: 0,
    names_domains: true,
    hours: 24,
};

/// A check-in of a crowd's phone, or one of its warnings.
struct Columns(BTreeMap<String, Value>);

impl question::Row for &Columns {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0.get(column)
    }
}

/// A job, the one that measures its coverage, and one that counts its respondents. Then come any rolls that it has.
struct Jobs([CheckedJob; 3], Vec<CheckedJob>);

impl Jobs {
    fn grouped_by(keys: &str) -> Self {
        Self::with(&format!("GROUP BY {keys}"))
    }

    fn with(clauses: &str) -> Self {
        Self::selecting("COUNT(*) AS n", clauses)
    }

    fn selecting(numbers: &str, clauses: &str) -> Self {
        Self::asking(&format!("{numbers} FROM warnings {clauses}"))
    }

    fn asking(what: &str) -> Self {
        Self::with_options("", what)
    }

    fn with_options(options: &str, what: &str) -> Self {
        let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1{options}) {what}");
        let schema: Schema = SCHEMA.parse().unwrap();
        let job = query::compile("a", &sql, &schema, Slot(0)).unwrap();
        let respondents = query::respondents::job_for(&job, Day(0), &schema).unwrap();
        let jobs = [job, query::coverage::job("b", Slot(0), &schema), respondents];
        Self(jobs.map(|job| job.check_for(false).unwrap()), Vec::new())
    }

    /// Of days 8 to 14, which have all the instalments of day 7.
    fn week(&self, fleet: &[Crowd], seed: u8) -> Vec<ReleaseReport> {
        let noise = &mut Noise::from_seed([seed; 32]);
        (8..=14).map(|day| self.day(Day(day), fleet, 0, noise)).collect()
    }

    /// Phones check in evenly, and the job is not on offer in so many hours.
    fn day(&self, day: Day, fleet: &[Crowd], hours_missed: u32, noise: &mut Noise) -> ReleaseReport {
        self.day_after(day, (day, fleet), fleet, hours_missed, noise)
    }

    /// The same, if the last release of coverage is of the day and the fleet that are `measured`.
    fn day_after(
        &self,
        day: Day,
        measured: (Day, &[Crowd]),
        fleet: &[Crowd],
        hours_missed: u32,
        noise: &mut Noise,
    ) -> ReleaseReport {
        self.over(day.slots(), measured, fleet, hours_missed, noise)
    }

    /// The same, for some `slots` of one day.
    fn over(
        &self,
        slots: Slots,
        measured: (Day, &[Crowd]),
        fleet: &[Crowd],
        hours_missed: u32,
        noise: &mut Noise,
    ) -> ReleaseReport {
        let [job, measuring, counting] = &self.0;
        let platforms = fleet.iter().map(|it| it.platform).fold(1, i64::max);
        let schema = SCHEMA.replacen("to = 1", &format!("to = {platforms}"), 1);
        let caveats = Caveat::outgrown(job, &schema.parse().unwrap());
        let domains: Vec<_> = job.dimensions.iter().map(|it| it.domain.clone()).collect();
        let (check_ins, missed) =
            (fleet.iter().map(|it| it.phones).sum(), |all| all * u64::from(hours_missed) / 24);
        let reads_domains = job.question.contains("link");
        let demands = Demands { domains: reads_domains, ..Demands::of(job, None) };
        let [size, first] = [job, measuring].map(|it| Notes::of(it).schema_size.unwrap());
        let sizes = [if first < size { first } else { 0 }, size];

        let census = release(measuring, sizes, measured.0.slots(), measured.1, |it| (it.phones, 1), noise);
        let own_noise = &mut Noise::from_seed(Hash::of(&protocol::encode(&census)).0);
        let mut releases = vec![census];
        for roll in [counting].into_iter().chain(&self.1) {
            let phones = |it: &Crowd| (it.phones * u64::from(it.names_domains || !roll.is_opaque()), 1);
            releases.push(release(roll, sizes, slots, fleet, phones, own_noise));
        }
        let source = |job: &CheckedJob, slots, fleet: &[Crowd]| Source {
            job: job.clone().into(),
            entry: ReleaseEntry {
                job: job.id(),
                slots,
                share: privacy::Fraction::ONE,
                numbers: Hash::default(),
                is_too_large: false,
            },
            uploads: fleet.iter().map(|it| it.phones).sum(),
            may_be_lost: false,
        };
        let coverage = Coverage {
            has_grown: platforms > 1,
            check_ins,
            check_ins_missed: missed(check_ins),
            ..Coverage::default()
        };
        let context = Context { can_answer: None, coverage, caveats, hours_missed };
        let of = |job: Option<&CheckedJob>| {
            let ample = job.filter(|it| is_ample(&it.scheduled(slots).unwrap(), check_ins));
            Sources {
                charged: Vec::from_iter(ample.map(|it| source(it, slots, fleet))),
                ..Sources::default()
            }
        };
        let total = self.1.iter().find(|it| rolls::has_total(it) && demands.edition > 1);
        let (census, is_own) =
            (source(measuring, measured.0.slots(), measured.1), measured.0.slots() == slots);
        let part = Part {
            own: Period {
                slots,
                check_ins,
                census: is_own.then(|| census.clone()),
                rolls: of(total.or(Some(counting))),
            },
            last_day: (!is_own).then(|| Period {
                slots: census.entry.slots,
                check_ins: census.uploads,
                census: Some(census),
                rolls: Sources::default(),
            }),
            regions: of(self.1.iter().find(|it| !listed_regions(it).is_empty())),
            awaits_census: false,
        };
        let is_by_region = query::coverage::is_by_region(job);
        let asked =
            Some(Asked { demands, start: job.slots.start, is_by_region, follows_older: !reads_domains });
        let logged = Logged { context, asked, parts: vec![part], ..Logged::default() };
        let asked = |it: &Crowd| {
            let skips = it.has_old_app || reads_domains && !it.names_domains;
            (if skips { 0 } else { it.warned - missed(it.warned) }, it.warnings)
        };
        let release = release(job, sizes, slots, fleet, asked, noise);
        label(job, &domains, &release, Hash::default(), logged.with(&releases, job)).unwrap()
    }

    /// Of the `week`, less any release that is `lost`.
    fn sum(
        &self,
        week: &[ReleaseReport],
        lost: Option<Day>,
        by: &[&str],
        selection: Selection,
    ) -> ReleaseReport {
        let (lost, out): (Vec<_>, Vec<_>) = week.iter().partition(|it| Some(it.slots.start.day()) == lost);
        let (share, standing) = (privacy::Fraction::ONE, ReleaseStanding::Lost);
        let lost = lost.iter().map(|it| ReleaseSummary {
            job: it.job,
            slots: it.slots,
            share,
            standing,
            hours_missed: 0,
        });
        let out = Vec::from_iter(out.into_iter().map(|it| (&self.0[0], it)));
        let by = Vec::from_iter(by.iter().map(|it| it.to_string()));
        sum(&out, &Vec::from_iter(lost), Some(&by), selection).unwrap()
    }
}

/// `rows` gives how many of a crowd's phones have rows, and how many each has. Old apps' schemas have the first size.
fn release(
    job: &CheckedJob,
    [old_size, size]: [i64; 2],
    slots: Slots,
    fleet: &[Crowd],
    rows: impl Fn(&Crowd) -> (u64, usize),
    noise: &mut Noise,
) -> Release {
    let (question, mut sums) =
        (job.question.parse::<Question>().unwrap(), BTreeMap::<CohortKey, Vec<u64>>::new());
    for crowd in fleet
        .iter()
        .filter(|it| question.edition() <= it.edition && (it.can_answer || question.sample.is_none()))
    {
        let carried = format!("day_{}_covered", crowd.delay);
        let columns =
            [("region", crowd.region), ("platform", crowd.platform), ("event_date", crowd.delay.into())];
        let columns = columns
            .into_iter()
            .chain([("hours_covered", crowd.hours), (&carried, 1)])
            .chain([("schema_size", if crowd.has_old_app { old_size } else { size + crowd.newer_by })]);
        let [allowed, blocked] = [0, 1].map(|is_blocked| {
            let columns = columns.clone().chain([("is_blocked", is_blocked)]);
            let link = ("link".into(), Value::Name("a.com".into()));
            Columns(columns.map(|(name, it)| (name.into(), Value::Integer(it))).chain([link]).collect())
        });
        let (phones, each) = rows(crowd);
        let rows = (0..each).map(|at| if at < crowd.blocked { &blocked } else { &allowed });
        for cell in question.cells(job, rows, &(), || 0) {
            let sum = sums.entry(cell.cohort).or_insert(vec![0; job.columns()]);
            sum.iter_mut()
                .zip([1].into_iter().chain(cell.counts.iter().copied()))
                .for_each(|(sum, it)| *sum += phones * u64::from(it));
        }
    }
    let calibration = job.scheduled(slots).unwrap().calibration;
    let rows = sums
        .into_iter()
        .filter_map(|(cohort, it)| Some(Row { cohort, values: calibration.release(&it, noise)? }));
    Release { salt: Hash::default(), job: job.id(), slots, rows: rows.collect() }
}

/// Each row's count, with the true number of events in so many `days`.
fn with_truth(report: &ReleaseReport, fleet: &[Crowd], days: i64) -> Vec<(Estimate, i64)> {
    let truth = |labels: &[Value]| {
        let has = |name: &str, value| {
            report
                .dimensions
                .iter()
                .zip(labels)
                .all(|(it, label)| it != name || *label == Value::Integer(value))
        };
        let own = fleet.iter().filter(|it| has("region", it.region) && has("platform", it.platform));
        days * own.map(|it| it.warned as i64 * it.warnings as i64).sum::<i64>()
    };
    report.rows.iter().map(|row| (row.estimates[1], truth(&row.labels))).collect()
}

fn holds((count, truth): &(Estimate, i64)) -> bool {
    count.low <= *truth && (count.at_least || *truth <= count.high)
}

/// `first` phones are on time, and `later` more send a day on each of the next six. All are warned.
fn stragglers(like: Crowd, first: u64, later: u64) -> impl Iterator<Item = Crowd> {
    (1..=7).map(move |delay| {
        let phones = if delay == 1 { first } else { later };
        Crowd { phones, warned: phones, delay, ..like }
    })
}

#[test]
fn a_days_interval_holds_for_a_cohort_that_is_later_than_the_fleet() {
    let fleet = Vec::from_iter(stragglers(Crowd { region: 1, platform: 1, ..CALM }, 2000, 400).chain([CALM]));
    let fleet = fleet.into_iter().map(|it| Crowd { warnings: 4, ..it }).collect::<Vec<_>>();
    for key in ["platform", "region"] {
        let jobs = Jobs::grouped_by(&format!("event_date, {key}"));
        for seed in 0..10 {
            let late = with_truth(&jobs.sum(&jobs.week(&fleet, seed), None, &[key], FIRST_DAY), &fleet, 1)[1];
            assert!(!late.0.at_least && holds(&late), "{key}: {late:?}");
        }
    }
}

#[test]
fn an_outage_of_one_cohort_scales_up_no_days_count() {
    let fleet = [CALM, Crowd { platform: 1, warned: 4000, delay: 2, ..CALM }];
    let jobs = Jobs::grouped_by("event_date, platform");
    for instalments in [2, 7] {
        let day = jobs.sum(&jobs.week(&fleet, 0)[..instalments], None, &["platform"], FIRST_DAY);
        for (count, truth) in with_truth(&day, &fleet, 1) {
            assert!(
                count.at_least == (instalments < 7) && (count.value - truth).abs() < truth / 4,
                "{count:?}"
            );
        }
    }
}

#[test]
fn a_lower_bound_is_what_was_released_and_a_whole_day_has_its_late_phones() {
    let fleet = [Crowd { warned: 4000, ..CALM }, Crowd { phones: 20_000, warned: 400, delay: 2, ..CALM }];
    let jobs = Jobs::grouped_by("event_date, region");
    let week = jobs.week(&fleet, 0);
    let [early, whole] =
        [2, 7].map(|it| jobs.sum(&week[..it], None, &["region"], FIRST_DAY).rows[0].estimates[1]);
    assert_eq!((early.value, early.at_least), (week[0].rows[0].estimates[1].value, true));
    assert!(!whole.at_least && (whole.value - early.value * 11 / 10).abs() < 50, "{early:?}, {whole:?}");
}

#[test]
fn a_day_reads_the_same_whichever_others_are_asked_for() {
    let (jobs, by) = (Jobs::grouped_by("event_date, region"), ["event_date", "region"]);
    let week = jobs.week(&[CALM, Crowd { region: 1, warned: 2000, warnings: 3, ..CALM }], 0);
    let [one, all] = [FIRST_DAY, Selection::default()].map(|it| jobs.sum(&week, None, &by, it).rows);
    assert_eq!((&one[..], all.len()), (&all[..2], 14));
}

#[test]
fn a_retired_jobs_last_days_have_the_rates_of_the_phones_that_were_asked() {
    let fleet = [CALM, Crowd { phones: 100_000, warned: 6000, delay: 2, ..CALM }];
    let jobs = Jobs::grouped_by("event_date, region");
    // It is retired so many hours into its second release.
    for hours in [0, 12, 18] {
        let last = jobs.day(Day(9), &fleet, 24 - hours, &mut Noise::from_seed([1; 32]));
        let days = [jobs.week(&fleet, 0).remove(0), last];
        let rows = jobs.sum(&days, None, &["event_date", "region"], Selection::default()).rows;
        assert_eq!(rows.len(), 1 + usize::from(hours > 0));
        for row in rows {
            let rate = row.per_1000.first().expect("it has a rate").interval;
            assert!(row.estimates[1].at_least && (rate.low..rate.high).contains(&60.0), "{row:?}");
            assert!((rate.value - 60.0).abs() < 15.0, "{row:?}");
        }
    }
}

#[test]
fn a_release_in_which_no_phone_was_asked_changes_no_earlier_day() {
    let (jobs, by) = (Jobs::grouped_by("event_date, region"), ["event_date", "region"]);
    let fleet = [CALM, Crowd { phones: 100_000, warned: 6000, delay: 2, ..CALM }];
    let days = [jobs.week(&fleet, 0).remove(0), jobs.day(Day(9), &fleet, 24, &mut Noise::from_seed([1; 32]))];
    let [alone, with_it] = [&days[..1], &days].map(|it| jobs.sum(it, None, &by, FIRST_DAY));
    assert_eq!((with_it.hours_missed, with_it.rows), (0, alone.rows));
}

#[test]
fn a_region_that_is_a_number_has_its_own_phone_days() {
    let week = Jobs::grouped_by("region").week(&[CALM, Crowd { region: 2, phones: 50_000, ..CALM }], 0);
    let bases = week[0].rows.iter().map(|row| (row.base.unwrap().value / 10_000.0).round());
    assert_eq!(Vec::from_iter(bases), [20.0, 5.0]);
}

#[test]
fn a_sum_takes_withheld_cohorts_from_subtotals_or_else_counts_them() {
    let fleet = [CALM, Crowd { platform: 1, warned: 300, warnings: 20, ..CALM }];
    let row = |keys| {
        let jobs = Jobs::grouped_by(keys);
        let sum = jobs.sum(&jobs.week(&fleet, 0), None, &["region"], Selection::default());
        assert!(holds(&with_truth(&sum, &fleet, 7)[0]));
        (sum.rows[0].estimates[1].at_least, sum.rows[0].cohorts_withheld)
    };
    assert_eq!(["ROLLUP (region, platform)", "region, platform"].map(row), [(false, None), (true, Some(7))]);
}

#[test]
fn a_sum_is_beyond_bounds_if_one_of_its_parts_is() {
    let (jobs, flood) = (Jobs::grouped_by("region"), [CALM, Crowd { warned: 900, warnings: 100, ..CALM }]);
    let mut week = jobs.week(&[CALM], 0);
    week[0] = jobs.week(&flood, 0).remove(0);
    let (part, whole) = (&week[0].rows[0], &jobs.sum(&week, None, &["region"], Selection::default()).rows[0]);
    assert!(part.beyond_bounds.is_some() && whole.beyond_bounds == part.beyond_bounds, "{whole:?}");
    assert!(whole.estimates[1].at_least && whole.estimates[1].high > 7 * 12_000 + 90_000, "{whole:?}");
}

#[test]
fn a_replaced_jobs_having_drops_no_rows_and_each_exported_day_has_its_own_heading() {
    let fleet = [CALM, Crowd { region: 1, warned: 2000, ..CALM }];
    let jobs = ["event_date, region HAVING n > 8000", "event_date, region"].map(Jobs::grouped_by);
    let mut export = Export::new([].into_iter(), Selection::default()).unwrap();
    for (day, of) in [0, 0, 1].into_iter().enumerate() {
        export.add(&jobs[of].0[0], jobs[of].week(&fleet, 0).remove(day)).unwrap();
    }
    let lines = String::from_utf8(export.finish(&[]).unwrap().write(Format::JsonLines)).unwrap();
    let found = lines.lines().map(|line| {
        let line: serde_json::Value = serde_json::from_str(line).unwrap();
        let [date, start] = ["event_date", "release_start"].map(|it| line[it].as_str().unwrap());
        assert!(start.starts_with(date) && line["check_ins"] == 400_000, "{line}");
        jobs.iter().position(|it| line["job_id"] == it.0[0].id().to_string()).unwrap()
    });
    assert_eq!(Vec::from_iter(found), [0, 0, 0, 0, 1, 1]);
}

/// No share can tell where phones belong that skip coverage too. The count is of the phones that answered, and the phone-days beside it show the fall.
#[test]
fn a_region_whose_phones_alone_are_absent_has_its_own_phone_days_and_rate() {
    let small = Crowd { region: 1, phones: 100_000, warned: 6000, ..CALM };
    let large = Crowd { phones: 40_000_000, warned: 3_000_000, ..CALM };
    let fleet = [large, small, Crowd { can_answer: false, ..small }];
    let report = Jobs::grouped_by("region").week(&fleet, 0).remove(0);
    let (row, share) = (&report.rows[1], report.answered.unwrap());
    assert!(holds(&(row.estimates[1], 6000)) && (share.value - 0.9975).abs() < 0.0001, "{report:?}");
    assert!((row.phone_days.unwrap().value - 100_000.0).abs() < 6000.0 && row.phone_days == row.divisor);
    assert!((row.rates[0].interval.low..row.rates[0].interval.high).contains(&60.0), "{row:?}");
}

#[test]
fn a_release_a_sum_and_a_day_say_that_a_quarter_did_not_answer_and_reach_the_whole_count() {
    let fleet =
        [CALM, CALM, CALM, Crowd { has_old_app: true, ..CALM }].map(|it| Crowd { warned: 60_000, ..it });
    let [by_upload, by_day] = ["region", "event_date, region"].map(Jobs::grouped_by);
    let week = by_upload.week(&fleet, 0);
    for (report, days) in [
        (&week[0], 1),
        (&by_upload.sum(&week, None, &["region"], Selection::default()), 7),
        (&by_day.sum(&by_day.week(&fleet, 0), None, &["region"], FIRST_DAY), 1),
    ] {
        let (row, rate) = (&report.rows[0], report.rows[0].rates[0]);
        assert!(
            row.partial && row.lacks.is_empty() && holds(&with_truth(report, &fleet, days)[0]),
            "{row:?}"
        );
        assert!(!rate.at_least && (rate.interval.low..rate.interval.high).contains(&300.0), "{row:?}");
        assert_eq!(report.caveats, [Caveat::OlderApps, Caveat::Partial]);
        assert!((report.size_of(&Caveat::Partial).unwrap() - 0.25).abs() < 0.002);
    }
}

#[test]
fn counts_are_lower_bounds_if_under_a_tenth_answered() {
    let fleet = [CALM, Crowd { phones: 2_000_000, has_old_app: true, ..CALM }];
    let report = Jobs::grouped_by("region").week(&fleet, 0).remove(0);
    let (count, rate) = (report.rows[0].estimates[1], report.rows[0].rates[0]);
    assert!(count.at_least && count.high < 20_000, "{report:?}");
    assert!(
        !rate.at_least && (rate.interval.value - 60.0).abs() < 6.0,
        "it is of those that answered: {rate:?}"
    );
    assert!(report.caveats.contains(&Caveat::Partial) && report.answered.unwrap().high < 0.1);
}

/// A tenth of the phones come every ten days, and so drop three days in ten.
#[test]
fn a_day_allows_for_the_days_that_were_too_old_to_send() {
    let prompt = Crowd { phones: 9_000_000, warned: 900_000, ..CALM };
    let late = (1..=10).map(|delay| Crowd { phones: 100_000, warned: 10_000, delay, ..CALM });
    let (jobs, fleet) = (Jobs::grouped_by("event_date, region"), Vec::from_iter(late.chain([prompt])));
    let count = jobs.sum(&jobs.week(&fleet, 0), None, &["region"], FIRST_DAY).rows[0].estimates[1];
    assert!(
        !count.at_least && count.value < 980_000 && (1_000_000..1_020_000).contains(&count.high),
        "{count:?}"
    );
}

#[test]
fn no_rate_reaches_below_zero_however_little_of_a_retired_jobs_day_was_asked_for() {
    let fleet = [CALM, Crowd { phones: 100_000, warned: 6000, delay: 2, ..CALM }];
    let (jobs, mut rates) = (Jobs::grouped_by("event_date, region"), Vec::new());
    for hours in 1..24 {
        let last = [jobs.day(Day(9), &fleet, hours, &mut Noise::from_seed([1; 32]))];
        rates.extend(
            jobs.sum(&last, None, &["region"], Selection::default())
                .rows
                .into_iter()
                .flat_map(|it| it.per_1000),
        );
    }
    let holds = |it: &Rate| (0.0..=60.0).contains(&it.interval.low) && it.interval.high >= 60.0;
    assert!(rates.len() > 12 && rates.iter().all(holds), "{rates:?}");
}

#[test]
fn a_release_goes_by_its_own_respondents_whatever_the_last_census_showed() {
    let jobs = Jobs::grouped_by("platform");
    let [newer, old, skipping] = [(3, false, true), (0, true, true), (0, false, false)]
        .map(|(newer_by, has_old_app, can_answer)| Crowd { newer_by, has_old_app, can_answer, ..CALM });
    for seed in 0..30 {
        let noise = &mut Noise::from_seed([seed; 32]);
        for before in [CALM, old, skipping] {
            for (other, is_short) in [(CALM, false), (newer, false), (old, true), (skipping, true)] {
                let report = jobs.day_after(Day(9), (Day(8), &[CALM, before]), &[CALM, other], 0, noise);
                let share = report.answered.unwrap().value;
                assert!((share - if is_short { 0.5 } else { 1.0 }).abs() < 0.01, "{report:?}");
                assert_eq!(report.rows[0].partial, is_short, "{report:?}");
            }
        }
    }
}

/// New installations send their events on the next day, so the first fleet's count is whole. The second has wiped phones, whose
/// events are lost. Both send empty uploads.
#[test]
fn new_installations_mark_no_count() {
    let installed = Crowd { phones: 2000, warned: 0, can_answer: false, ..CALM };
    let wiped = Crowd { warned: 2000, warnings: 10, ..installed };
    let jobs = Jobs::grouped_by("region");
    let [whole, short] = [installed, wiped].map(|it| jobs.week(&[CALM, it], 0));
    assert_eq!(whole, short);
    assert!(!whole[0].rows[0].estimates[1].at_least, "whole, and marked");
}

#[test]
fn a_quiet_hour_is_not_taken_for_whole_if_its_own_count_was_withheld() {
    let few = Crowd { phones: 1100, warned: 1100, warnings: 8, ..CALM };
    let fleet = [few, Crowd { has_old_app: true, ..few }];
    let noise = &mut Noise::from_seed([0; 32]);
    let report = Jobs::grouped_by("platform").day_after(Day(9), (Day(8), &[CALM]), &fleet, 0, noise);
    assert!(holds(&with_truth(&report, &fleet, 1)[0]), "short, and unmarked");
}

#[test]
fn a_few_apps_with_a_newer_schema_mark_no_count() {
    let fleet = [CALM, Crowd { phones: 1000, warned: 0, newer_by: 3, ..CALM }];
    let (jobs, noise) = (Jobs::grouped_by("platform"), &mut Noise::from_seed([0; 32]));
    for _ in 0..10 {
        let report = jobs.day_after(Day(9), (Day(8), &[CALM]), &fleet, 0, noise);
        assert!(!report.rows[0].estimates[1].at_least, "whole, and marked");
    }
}

#[test]
fn old_sdks_that_answer_a_job_on_check_ins_mark_no_count() {
    let all = Crowd { warned: CALM.phones, ..CALM };
    let fleet = [all, Crowd { can_answer: false, ..all }, Crowd { region: 1, ..all }];
    let week = Jobs::asking("COUNT(*) AS n FROM check_ins WHERE region = 0").week(&fleet, 0);
    let count = week[0].rows[0].estimates[1];
    assert!((count.value - 400_000).abs() < 1000, "{count:?}");
    assert!(!count.at_least, "whole, and marked");
}
