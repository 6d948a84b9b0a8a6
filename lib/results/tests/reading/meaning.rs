//! A number is what its SQL gives on the raw events, or else it is marked. The counting is the phones', and the noise the
//! aggregators'. All of it is seeded.
//!
//! The compiler of `7b0cf15e` made the jobs in `logged.jsonl`.

use std::collections::BTreeMap;

use protocol::{CheckedJob, CohortKey, Hash, Job, Release, Row, Slot, Slots};
use query::{Interval, Schema, SqlError};
use question::{Question, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use results::{Context, Format, ReleaseReport, Table};

const SCHEMA: &str = "table = [{ name = 'scans', expect = { share = 0.5, each = 6 } }]
    column = [{ name = 'action', of = 'warnings', values = ['none', 'trusted', 'blocked', 'reported'] },
              { name = 'score', of = 'warnings', from = 0, to = 1000 },
              { name = 'ms', of = 'scans', from = 0, to = 5000 },
              { name = 'slower', of = 'scans', from = -2000, to = 2000 },
              { name = 'bytes', of = 'scans', from = 0, to = 1000000000000 }]";
const SIX_COUNTS: &str = "COUNTIF(ms > 1) AS a, COUNTIF(ms > 2) AS b, COUNTIF(ms > 3) AS c, COUNTIF(ms > 4) AS d, \
                          COUNTIF(ms > 5) AS e, COUNTIF(ms > 6) AS f";
const PER_PHONE: &str = "epsilon = 1, per = 'phone'";
const REPORTED: &str = "COUNTIF(action = 'reported')";
const TRUSTED: &str = "COUNTIF(action = 'trusted')";

/// Its action, and the number in all its columns of numbers.
#[derive(Clone)]
struct Event(Value, Value);

impl question::Row for &Event {
    fn get(&self, column: &str) -> Option<&Value> {
        Some(match column {
            "action" => &self.0,
            "was_blocked" | "was_reported" => &Value::Integer(1),
            _ => &self.1,
        })
    }
}

fn events(count: usize, action: &str, number: i64) -> Vec<Event> {
    vec![Event(Value::Name(action.into()), Value::Integer(number)); count]
}

fn scans(count: usize, number: i64) -> Vec<Event> {
    events(count, "none", number)
}

fn schema() -> Schema {
    SCHEMA.parse().unwrap()
}

fn sql(options: &str, what: &str) -> String {
    let options = if options.is_empty() { String::new() } else { format!("OPTIONS ({options})") };
    format!("SELECT WITH DIFFERENTIAL_PRIVACY {options} {what}")
}

fn compiled(options: &str, what: &str) -> Result<CheckedJob, SqlError> {
    Ok(query::compile("a", &sql(options, what), &schema(), Slot(0))?.check_for(false).unwrap())
}

/// Each with its SQL.
fn logged(name: &str) -> Vec<(String, CheckedJob)> {
    let all = include_str!("logged.jsonl").lines().map(|it| serde_json::from_str(it).unwrap());
    let named = all.filter(|(_, job): &(String, Job)| job.name == name);
    let found = Vec::from_iter(named.map(|(sql, job)| (sql, job.check_for(false).unwrap())));
    assert!(!found.is_empty());
    found
}

/// The first release of `job`, from so many thousands of phones with each list of events.
fn released(job: &CheckedJob, fleet: &[(u64, Vec<Event>)], seed: u8) -> ReleaseReport {
    let (question, mut coins) =
        (job.question.parse::<Question>().unwrap(), ChaCha8Rng::seed_from_u64(seed.into()));
    let mut sums = BTreeMap::<CohortKey, Vec<u64>>::new();
    for (thousands, rows) in fleet {
        // Evenly spread coins, so that a thousand phones stand for any number.
        let offset = coins.random::<u64>() / 1000;
        for coin in (0..1000).map(|at| at * (u64::MAX / 1000) + offset) {
            for cell in question.cells(job, rows.iter(), &(), || coin) {
                let counts = cell.counts.iter().zip(&job.counters).map(|(count, it)| it.cap.min(*count));
                let sum = sums.entry(cell.cohort).or_insert(vec![0; job.columns()]);
                sum.iter_mut()
                    .zip([1].into_iter().chain(counts))
                    .for_each(|(sum, it)| *sum += thousands * u64::from(it));
            }
        }
    }
    let (slots, noise) = (
        Slots::starting(job.slots.start, job.releases[0].length),
        &mut privacy::Noise::from_seed([seed; 32]),
    );
    let calibration = job.scheduled(slots).unwrap().calibration;
    let rows = sums
        .into_iter()
        .filter_map(|(cohort, it)| Some(Row { cohort, values: calibration.release(&it, noise)? }));
    let release = Release { salt: Hash::default(), job: job.id(), slots, rows: rows.collect() };
    let domains = Vec::from_iter(job.dimensions.iter().map(|it| it.domain.clone()));
    results::label(job, &domains, &release, Hash::default(), Context::default()).unwrap()
}

/// The first row of the export.
fn exported(job: &CheckedJob, report: &ReleaseReport) -> serde_json::Value {
    let mut table = Table::default();
    table.add_rows(job, report).unwrap();
    serde_json::from_slice(table.write(Format::JsonLines).split(|it| *it == b'\n').next().unwrap()).unwrap()
}

/// The number called `x`.
fn found(job: &CheckedJob, fleet: &[(u64, Vec<Event>)], seed: u8) -> Interval {
    let row = exported(job, &released(job, fleet, seed));
    let [value, low, high] =
        ["x", "x_low", "x_high"].map(|it| row[it].as_f64().unwrap_or_else(|| panic!("{row}")));
    Interval { value, low, high }
}

/// If 95 intervals in 100 hold, fewer than 11 of 20 do less than once in ten million.
fn assert_holds(options: &str, what: &str, fleet: &[(u64, Vec<Event>)], truth: f64, width: f64) {
    let job = compiled(options, what).unwrap();
    let all = Vec::from_iter((0..20).map(|seed| found(&job, fleet, seed)));
    let held = all.iter().filter(|it| (it.low..=it.high).contains(&truth) && it.high - it.low <= width);
    assert!(held.count() > 10, "({options}) {what} is {truth}, and read {:?}", &all[..3]);
}

fn caveats(report: &ReleaseReport) -> Vec<String> {
    report.caveats.iter().map(ToString::to_string).collect()
}

#[test]
fn an_average_of_equal_values_is_that_value_however_much_noise_its_sum_needs() {
    for options in ["", "releases = '1w'", "epsilon = 1"] {
        for (number, truth) in [("AVG(ms)", 1500.0), ("SUM(ms) / COUNT(*)", 1500.0), ("AVG(slower)", 1500.0)]
        {
            let what = format!("{number} AS x FROM scans");
            assert_holds(options, &what, &[(10_000, scans(12, 1500))], truth, 150.0);
        }
        assert_holds(options, "SUM(slower) AS x FROM scans", &[(10_000, scans(12, 500))], 6e10, 3e10);
    }
}

#[test]
fn a_job_with_no_room_to_send_each_count_twice_cuts_no_side_of_a_rate_or_a_percentile_unseen() {
    let (usual, busy) =
        ([(9000, scans(2, 100)), (1000, scans(40, 4000))], [(9900, scans(2, 100)), (100, scans(200, 1000))]);
    for (fleet, numbers, truth, width) in [
        (&usual, format!("AVG(ms) AS x, {SIX_COUNTS}"), 161_800.0 / 58.0, 300.0),
        (&usual, format!("COUNTIF(ms > 500) / COUNT(*) AS x, {SIX_COUNTS}"), 40.0 / 58.0, 0.1),
        (
            &usual,
            format!("COUNTIF(ms > 500) / (COUNTIF(ms > 500) + COUNTIF(ms <= 500)) AS x, {SIX_COUNTS}"),
            40.0 / 58.0,
            0.1,
        ),
        (&usual, "AVG(ms) AS x, PERCENTILE_CONT(ms, 0.5)".into(), 161_800.0 / 58.0, 300.0),
        (&usual, "AVG(ms), PERCENTILE_CONT(ms, 0.4) AS x".into(), 4000.0, 500.0),
        // These phones are over even the wide caps.
        (&busy, format!("AVG(ms) AS x, {SIX_COUNTS}"), 219.8 / 0.398, 5000.0),
        (&busy, "AVG(ms), PERCENTILE_CONT(ms, 0.6) AS x".into(), 1000.0, 5000.0),
    ] {
        assert_holds("", &format!("{numbers} FROM scans"), fleet, truth, width);
    }
}

#[test]
fn a_logged_job_that_cuts_each_side_by_itself_is_marked_in_every_row() {
    for (sql, job) in logged("uneven") {
        let report = released(&job, &[(10_000, scans(12, 1500))], 0);
        assert!(report.headline().to_string().contains("uneven_bounds"), "{sql}: {}", report.headline());
        assert!(exported(&job, &report)["caveats"].as_str().unwrap().ends_with(" lacks:parts"), "{sql}");
    }
    for (sql, job) in logged("even") {
        assert!(
            !caveats(&released(&job, &[(10_000, scans(12, 1500))], 0)).contains(&"uneven_bounds".into()),
            "{sql}"
        );
    }
}

#[test]
fn creating_any_logged_job_again_finds_it() {
    for (sql, job) in
        ["uneven", "even", "sum-of-counts", "mixed", "noon", "funnel-at-noon"].into_iter().flat_map(logged)
    {
        assert!(query::recompile(&job, &sql, &schema()).any(|it| it == *job), "{sql}");
    }
}

/// Per phone 95% are reported, and by rows 61%.
fn few_overrule_much() -> [(u64, Vec<Event>); 2] {
    [(950, events(1, "reported", 100)), (50, events(12, "trusted", 300))]
}

#[test]
fn a_rate_per_phone_is_per_phone_however_it_is_written() {
    let (a, b) = (REPORTED, TRUSTED);
    for (number, truth) in [
        (format!("{a} / ({a} + {b})"), 0.95),
        (format!("ROUND(100 * {a} / NULLIF({a} + {b}, 0), 3)"), 95.0),
        (format!("({a} - {b}) / GREATEST(COUNT(*), 1)"), 0.9),
        (format!("{a} * (1 / COUNT(*))"), 0.95),
        (format!("IF(COUNT(*) > 1200000, {a} / ({a} + {b}), 0)"), 0.95),
        (format!("COUNT(*) * ({a} / ({a} + {b}))"), 0.95 * 1_550_000.0),
        ("SUM(score) / 10 / COUNT(*)".into(), 11.0),
        // These divide by no count, so they are of all rows.
        (format!("({a} + {b}) / 10"), 155_000.0),
        (format!("{b} - {a} / 2"), 125_000.0),
        (format!("{b} / SQRT(COUNT(*))"), 600_000.0 / 1_550_000f64.sqrt()),
        // These set rows beside phones.
        ("(COUNT(*) - uploads) / COUNT(*)".into(), 55.0 / 155.0),
        ("COUNT(*) / (COUNT(*) + uploads)".into(), 155.0 / 255.0),
    ] {
        assert_holds(
            PER_PHONE,
            &format!("{number} AS x FROM warnings"),
            &few_overrule_much(),
            truth,
            0.2 * truth,
        );
    }
}

#[test]
fn so_is_that_of_a_logged_job_in_its_releases_and_their_sums_and_its_heading_says_so() {
    for (sql, job) in logged("sum-of-counts") {
        let report = released(&job, &few_overrule_much(), 0);
        let sum = results::sum(&[(&job, &report)], &[], Some(&[]), Default::default()).unwrap();
        for it in [&report, &sum] {
            let rate = it.rows[0].measures[0].unwrap();
            assert!((rate.value - 0.95).abs() < 0.01, "{sql}: {rate:?}");
            assert_eq!(it.heading_of(&it.measures[0]), "x (per phone)");
        }
    }
}

#[test]
fn such_a_rate_is_by_rows_beside_a_percentile_unless_the_job_is_per_phone() {
    let what =
        format!("{REPORTED} / ({REPORTED} + {TRUSTED}) AS x, PERCENTILE_CONT(score, 0.5) FROM warnings");
    assert!(!released(&compiled("epsilon = 1", &what).unwrap(), &few_overrule_much(), 0).per_phone);
    let fleet = [(900, events(1, "reported", 100)), (100, events(6, "trusted", 300))];
    assert_holds("epsilon = 1", &what, &fleet, 0.6, 0.1);
    assert_holds("epsilon = 1", &format!("COUNT(*) * {what}"), &fleet, 900_000.0, 400_000.0);
}

#[test]
fn a_logged_one_beside_a_percentile_stays_by_rows_and_is_marked_since_its_sql_is_not_known() {
    let what =
        format!("{REPORTED} / ({REPORTED} + {TRUSTED}) AS x, PERCENTILE_CONT(score, 0.5) FROM warnings");
    let (present, text) = (compiled("epsilon = 1", &what).unwrap(), sql("epsilon = 1", &what));
    let earlier = query::recompile(&present, &text, &schema()).find(|it| question::Notes::of(it).per_phone);
    let (earlier, asked) = (earlier.unwrap().check_for(false).unwrap(), compiled(PER_PHONE, &what).unwrap());
    for (job, truth, is_marked) in [(earlier, 95.0 / 155.0, true), (asked, 0.95, false)] {
        let (report, rate) = (released(&job, &few_overrule_much(), 0), found(&job, &few_overrule_much(), 0));
        assert!((rate.value - truth).abs() < 0.05, "{rate:?} for {truth}");
        let is_by_rows = report.heading_of(report.measures.last().unwrap()) == "x";
        let marks = [
            caveats(&report).contains(&"may_be_miscompiled".into()),
            query::Caveat::must_replace(&job),
            is_by_rows,
        ];
        assert_eq!(marks, [is_marked; 3]);
    }
}

#[test]
fn a_quotient_that_is_neither_a_count_nor_a_rate_per_phone_is_refused_or_else_marked() {
    let what = format!("COUNT(*) * {REPORTED} / ({REPORTED} + {TRUSTED}) FROM warnings");
    let refusal = compiled(PER_PHONE, &what).map(drop).unwrap_err();
    assert!(refusal.hint.contains("n * (a / b)"), "{refusal}");
    compiled("epsilon = 1", &what).unwrap();
    for (sql, job) in logged("mixed") {
        assert!(
            caveats(&released(&job, &few_overrule_much(), 0)).contains(&"may_be_miscompiled".into()),
            "{sql}"
        );
    }
}

#[test]
fn a_count_that_late_actions_would_raise_is_a_lower_bound_where_phones_leave_them_out() {
    for (options, what, is_low) in [
        (PER_PHONE, "COUNTIF(was_reported) AS x, COUNT(*) AS n FROM warnings", true),
        (PER_PHONE, "COUNT(*) AS x FROM warnings WHERE was_blocked", true),
        (PER_PHONE, "COUNTIF(was_reported), COUNT(*) AS x FROM warnings", false),
        ("", "COUNTIF(was_reported) AS x, COUNTIF(action = 'none') AS n FROM warnings", true),
        ("", "COUNTIF(was_reported), COUNTIF(action = 'none') AS x FROM warnings", false),
        ("", "COUNTIF(was_reported) AS x FROM warnings WHERE hours_ago > 3", true),
        ("", "COUNTIF(was_reported) AS x, COUNT(*) AS n FROM warnings", false),
    ] {
        let job = compiled(options, what).unwrap();
        let report = released(&job, &[(100, events(1, "blocked", 5))], 0);
        assert_eq!(exported(&job, &report)["x_at_least"], i64::from(is_low), "({options}) {what}");
        assert!(
            report.caveats.iter().all(|it| !it.explanation().contains("was_blocked take such actions in"))
        );
    }
}

#[test]
fn a_job_of_distinct_phones_starts_at_midnight_or_else_is_marked() {
    let what = "COUNT(DISTINCT phone) AS x FROM scans";
    let refusal = compiled("start = '1970-01-02T12:00:00Z'", what).map(drop).unwrap_err();
    assert!(refusal.message.contains("midnight") && refusal.hint.contains("leave start out"), "{refusal}");
    for options in ["", "start = '1970-01-02'"] {
        let job = compiled(options, what).unwrap();
        let report = released(&job, &[(100, scans(1, 1))], 0);
        assert!(!report.rows[0].estimates[1].at_least && !caveats(&report).contains(&"off_midnight".into()));
    }
    // A phone that uploads twice can take more steps than in a day, and one phone never counts twice.
    for (name, is_low) in [("noon", true), ("funnel-at-noon", false)] {
        let job = &logged(name)[0].1;
        let report = released(job, &[(100, scans(1, 1))], 0);
        assert!(report.headline().to_string().contains("off_midnight"), "{}", report.headline());
        assert_eq!(report.rows[0].estimates[1].at_least, is_low);
    }
}

#[test]
fn a_sum_beyond_64_bits_is_right_or_says_at_least() {
    let job = compiled("", "SUM(bytes) AS x, x / 1e12 AS terabytes, AVG(bytes) AS mean FROM scans").unwrap();
    let report = released(&job, &[(40_000, scans(1, 256_000_000_000))], 0);
    let sum = results::sum(&[(&job, &report)], &[], Some(&[]), Default::default()).unwrap();
    for row in [&report, &sum].map(|it| exported(&job, it)) {
        for (name, truth) in [("x", 1.024e19), ("terabytes", 1.024e7)] {
            let high = row[format!("{name}_high")].as_f64();
            assert!(row[format!("{name}_at_least")] == 1 || high.is_none_or(|it| it >= truth), "{row}");
        }
        assert!((row["mean"].as_f64().unwrap() / 256e9 - 1.0).abs() < 0.05, "{row}");
    }
}

#[test]
fn a_percentile_of_a_signed_column_is_within_a_tenth_on_either_side_of_zero() {
    let job = compiled("", "PERCENTILE_CONT(slower, 0.5) AS x FROM scans").unwrap();
    for truth in [-1900, -300, -20, -1, 0, 3, 20, 180, 1500] {
        let Interval { low, high, .. } = found(&job, &[(1000, scans(1, truth))], 0);
        let truth = truth as f64;
        assert!(low <= truth && truth <= high && high - low <= 0.1 * truth.abs(), "{truth}: {low} to {high}");
    }
}

#[test]
fn a_daily_count_of_phones_that_waits_for_actions_is_a_lower_bound() {
    for (options, test, is_low) in
        [("", "was_reported", true), ("releases = '1w'", "was_reported", false), ("", "score > 0", false)]
    {
        let job = compiled(options, &format!("COUNT(DISTINCT phone) FROM warnings WHERE {test}")).unwrap();
        let report = released(&job, &[(100, scans(1, 1))], 0);
        assert_eq!(report.rows[0].estimates[1].at_least, is_low, "({options}) {test}");
    }
}

#[test]
fn a_sum_of_a_check_ins_events_names_the_most_that_one_counts() {
    for (number, limits) in [
        ("SUM(scans_seen)", "scans_seen:0..1000"),
        ("AVG(scans_seen)", "scans_seen:0..1000"),
        ("COUNTIF(scans_seen > 0)", ""),
    ] {
        let job = compiled("epsilon = 1", &format!("{number} FROM check_ins")).unwrap();
        assert_eq!(exported(&job, &released(&job, &[(100, scans(1, 1))], 0))["limits"], limits, "{number}");
    }
}

#[test]
fn a_job_per_phone_is_marked_after_an_outage_though_it_has_phone_days() {
    for (options, is_marked) in [(PER_PHONE, true), ("", false)] {
        let job = compiled(options, "COUNT(*) FROM warnings").unwrap();
        let coverage = results::Coverage {
            extra_hours: 24.0,
            phone_days: Some(Interval::exactly(2e4)),
            denominator: results::Denominator::PhoneDays,
            ..Default::default()
        };
        let release = Release {
            salt: Hash::default(),
            job: job.id(),
            slots: Slots::starting(Slot(0), 24),
            rows: Vec::new(),
        };
        let report =
            results::label(&job, &[], &release, Hash::default(), Context { coverage, ..Context::default() });
        assert_eq!(caveats(&report.unwrap()).contains(&"after_outage".into()), is_marked, "{options}");
    }
}

#[test]
fn arithmetic_beside_a_percentile_allows_for_its_withheld_classes() {
    // Each class of the slow scans has too few phones to appear.
    let fleet = [
        (20, scans(1, 5)),
        (1, scans(12, 100)),
        (1, scans(12, 400)),
        (1, scans(12, 1500)),
        (1, scans(12, 4900)),
    ];
    let what =
        "COUNTIF(ms < 50) / (COUNTIF(ms < 50) + COUNTIF(ms >= 50)) AS x, PERCENTILE_CONT(ms, 0.5) FROM scans";
    assert_holds("per = 'phone'", what, &fleet, 20.0 / 24.0, 2.0);
}
