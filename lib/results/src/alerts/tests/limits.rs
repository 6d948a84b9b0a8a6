//! What a limit is held against, and what its condition means.

use super::*;

const ACTED: &str = "COUNTIF(action = 'reported') + COUNTIF(action = 'blocked') AS n FROM warnings";
const WARNED: &str = "COUNTIF(warnings_seen > 0) / COUNT(*) AS n FROM check_ins";
const PERCENT: &str = "ROUND(100 * COUNTIF(warnings_seen > 0) / COUNT(*), 1) AS n FROM check_ins";

fn sql(alert: &str, body: &str) -> String {
    format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, alert = '{alert}') {body}")
}

fn job(alert: &str, body: &str) -> CheckedJob {
    compile(&sql(alert, body)).unwrap()
}

fn day(number: u32) -> Slots {
    Slots::starting(Slot(FIRST + 24 * number), 24)
}

/// A release with one cohort, in which the job's number reads so.
fn reading(job: &CheckedJob, slots: Slots, [value, low, high]: [f64; 3]) -> ReleaseReport {
    let rows = vec![Row { cohort: 0u64.into(), values: vec![100_000; 1 + job.counters.len()] }];
    let mut report = report(job, slots, rows, Context::default());
    report.caveats.clear();
    report.rows[0].measures = vec![Some(Interval { value, low, high })];
    report.rows[0].measures_at_least.clear();
    report
}

fn at_least(mut report: ReleaseReport) -> ReleaseReport {
    report.rows[0].measures_at_least = vec![0];
    report
}

/// The last of the `jobs` stands for their name.
fn watch(jobs: &[&CheckedJob], reports: &[ReleaseReport]) -> Watched {
    let watcher = Watcher::new(jobs[jobs.len() - 1], jobs.iter().copied(), day(6).start).unwrap();
    let job = |report: &ReleaseReport| jobs.iter().find(|it| it.id() == report.job).unwrap();
    let wanted = reports.iter().filter(|it| watcher.wants(job(it), it.slots));
    watcher.alerts(&Vec::from_iter(wanted.filter_map(|it| watcher.read(it))))
}

/// The day on which each alert began and the day by which it was over, oldest first.
fn days(watched: &Watched) -> Vec<(u32, Option<u32>)> {
    let number = |slot: Slot| (slot.0 - FIRST) / 24;
    watched.alerts.iter().rev().map(|it| (number(it.slots.start), it.ended.map(number))).collect()
}

/// A release in which all 10,000 phones' values are in one bucket.
fn of_percentile(job: &CheckedJob, slots: Slots, bucket: usize) -> ReleaseReport {
    let question::Formula::Percentile { buckets, .. } = &Notes::of(job).measures[0].formula else { panic!() };
    let mut values = vec![0; 1 + job.counters.len()];
    (values[0], values[buckets[bucket]]) = (10_000, 10_000);
    report(job, slots, vec![Row { cohort: 0u64.into(), values }], Context::default())
}

#[test]
fn a_lower_bound_passes_an_upper_limit_and_never_a_lower_one() {
    for number in [[16_310.0, 15_083.0, 316_956.0], [21_372.0, 20_002.0, 23_993.0], [1130.0, 1130.0, 1800.0]]
    {
        let over = job("n > 1000", ACTED);
        let watched = watch(&[&over], &[at_least(reading(&over, day(0), number))]);
        assert_eq!(days(&watched), [(0, None)], "{number:?}");
        assert!(watched.alerts[0].text.contains("It was at least "), "{watched:?}");

        let under = job("n < 1000000", ACTED);
        assert_eq!(days(&watch(&[&under], &[at_least(reading(&under, day(0), number))])), []);
        assert_eq!(days(&watch(&[&under], &[reading(&under, day(0), number)])), [(0, None)]);
    }
}

#[test]
fn a_limit_that_the_newest_release_cannot_settle_is_shown_as_not_watched() {
    let number = [500.0, 450.0, 550.0];
    for (alert, with_a_lower_bound) in [("n > 1000", 1), ("n < 1000", 1), ("n > 100", 0), ("n < 100", 0)] {
        let job = job(alert, ACTED);
        let unwatched = |report| watch(&[&job], &[report]).unwatched.len();
        assert_eq!(unwatched(at_least(reading(&job, day(0), number))), with_a_lower_bound, "{alert}");
        assert_eq!(unwatched(reading(&job, day(0), number)), 0, "{alert}");
    }
    let job = job("n > 20%", WARNED);
    let late =
        ReleaseReport { caveats: vec![Caveat::AfterOutage], ..reading(&job, day(0), [0.5, 0.49, 0.51]) };
    let watched = watch(&[&job], &[late]);
    assert_eq!((days(&watched), watched.unwatched.len()), (vec![], 1), "{watched:?}");
}

#[test]
fn an_unverified_release_fires_whatever_lost_hours_cannot_explain() {
    let difference = "COUNTIF(action = 'reported') - COUNTIF(action = 'blocked') AS n FROM warnings";
    for (alert, body, number, is_low, fires) in [
        ("n > 1000", ACTED, 5000.0, true, true),
        ("n < 9000", ACTED, 5000.0, true, false),
        ("n > 20%", WARNED, 0.5, false, true),
        ("n < 9000", difference, 5000.0, false, false),
    ] {
        let job = job(alert, body);
        let mut report = reading(&job, day(0), [number, 0.99 * number, 1.01 * number]);
        report.caveats = vec![Caveat::Unverified];
        let watched = watch(&[&job], &[if is_low { at_least(report) } else { report }]);
        assert_eq!(watched.alerts.len(), usize::from(fires), "{alert} on {body}");
    }
}

#[test]
fn a_percentile_fires_once_its_interval_lies_beyond_the_limit_however_far_it_reaches() {
    let job = job("n > 6", "PERCENTILE_CONT(score, 0.99) AS n FROM warnings");
    let mut report = of_percentile(&job, day(0), 3);
    report.rows[0].measures[0] = Some(Interval { value: 8.0, low: 7.0, high: 60_000.0 });
    assert_eq!(days(&watch(&[&job], &[report])), [(0, None)]);
}

#[test]
fn a_percentile_that_noise_alone_may_have_put_beyond_the_limit_fires_only_if_it_stays_there() {
    let job = job("n > 8", "PERCENTILE_CONT(score, 0.999) AS n FROM warnings");
    let reports = Vec::from_iter((0..4).map(|it| of_percentile(&job, day(it), 2)).map(|mut report| {
        report.rows[0].measures[0] = Some(Interval { value: 9.0, low: 8.5, high: 12.0 });
        report
    }));
    assert_eq!(days(&watch(&[&job], &reports)), [(3, None)]);
}

#[test]
fn a_number_at_its_limit_meets_only_a_condition_with_an_equals_sign() {
    for (alert, fires) in [("n <= 7", true), ("n >= 7", true), ("n < 7", false), ("n > 7", false)] {
        let job = job(alert, "PERCENTILE_CONT(score, 0.5) AS n FROM warnings");
        let question::Formula::Percentile { edges, .. } = &Notes::of(&job).measures[0].formula else {
            panic!()
        };
        let report = of_percentile(&job, day(0), edges.iter().position(|it| *it == 7).unwrap());
        assert_eq!(report.rows[0].measures, [Some(Interval { value: 7.0, low: 7.0, high: 7.0 })]);
        let found = watch(&[&job], &[report]).alerts;
        assert_eq!(found.len(), usize::from(fires), "{alert}");
        assert!(found.iter().all(|it| it.text.contains(" is at or ")), "{found:?}");
    }
}

#[test]
fn an_alert_ends_once_an_exact_number_is_back_at_its_limit() {
    let job = job("n < 3", "FLOOR(10 * COUNTIF(warnings_seen > 0) / COUNT(*)) AS n FROM check_ins");
    let reports = [reading(&job, day(0), [2.0; 3]), reading(&job, day(1), [3.0; 3])];
    assert_eq!(days(&watch(&[&job], &reports)), [(0, Some(2))]);
}

#[test]
fn a_percent_sign_is_only_for_a_share() {
    let of_both =
        "COUNTIF(action = 'reported') / (COUNTIF(action = 'reported') + COUNTIF(action = 'blocked'))";
    for body in [
        WARNED.into(),
        format!("{of_both} AS n FROM warnings"),
        format!("ROUND({of_both}, 3) AS n FROM warnings"),
    ] {
        assert_eq!(Notes::of(&job("n > 20%", &body)).alerts[0].when, When::Above(0.2), "{body}");
    }
    for body in
        [PERCENT, ACTED, "AVG(score) AS n FROM warnings", "PERCENTILE_CONT(score, 0.5) AS n FROM warnings"]
    {
        let why = compile(&sql("n > 20%", body)).err().unwrap_or_else(|| panic!("{body} is accepted"));
        assert!(why.contains("n > 20%") && why.contains("n > 20'"), "{why}");
        assert_eq!(Notes::of(&job("n > 20", body)).alerts[0].when, When::Above(20.0));
    }
}

#[test]
fn a_lead_ins_hour_is_held_to_a_limit_on_a_rate_and_not_to_one_on_a_days_total() {
    for (alert, body, number, fires) in [
        ("n < 10000", ACTED, 3000.0, false),
        ("n < 20", PERCENT, 3.0, true),
        ("n < 20%, n rises", WARNED, 0.03, true),
    ] {
        let job = job(alert, body);
        let notes = Notes { lead_in_hours: Some(5), ..Notes::of(&job) }.text();
        let job = Job { notes, ..Job::clone(&job) }.check_for(false).unwrap();
        let lead_in = query::lead_in::of(&job).unwrap().check_for(false).unwrap();
        let hour =
            reading(&lead_in, Slots::starting(Slot(FIRST - 2), 1), [number, 0.99 * number, 1.01 * number]);
        assert_eq!(watch(&[&lead_in, &job], &[hour]).alerts.len(), usize::from(fires), "{alert}");
    }
}

#[test]
fn a_release_is_held_to_the_conditions_of_its_own_job_whatever_amends_that() {
    let (high, low) = ([0.8, 0.79, 0.81], [0.1, 0.09, 0.11]);
    let old = job("n > 20%", WARNED);
    let grouped = job("n > 20%", &format!("platform, {WARNED} GROUP BY platform"));
    let unwatched = compile(&sql("", WARNED).replace("''", "FALSE")).unwrap();
    for new in [&grouped, &job("n > 90%", WARNED), &unwatched] {
        assert_eq!(days(&watch(&[&old, new], &[reading(&old, day(0), high)])), [(0, None)]);
        let both = [reading(&old, day(0), high), reading(new, day(1), low)];
        assert_eq!(days(&watch(&[&old, new], &both)), [(0, Some(2))]);
    }
    assert_eq!(days(&watch(&[&old, &job("n > 5%", WARNED)], &[reading(&old, day(0), low)])), []);
}

#[test]
fn a_cohort_that_is_withheld_between_two_outbreaks_has_an_alert_for_each() {
    let job = job("n > 40%", WARNED);
    let of_day = |number| match number {
        0 | 5 => reading(&job, day(number), [0.9, 0.88, 0.92]),
        _ => report(&job, day(number), Vec::new(), Context::default()),
    };
    let watched = watch(&[&job], &Vec::from_iter((0..=5).map(of_day)));
    assert_eq!(days(&watched), [(0, Some(2)), (5, None)]);
    assert_ne!(watched.alerts[0].id, watched.alerts[1].id);
}

#[test]
fn an_alerts_text_gives_the_limit_as_it_was_written_and_a_number_that_differs_from_it() {
    let job = job("n < 99.99%", WARNED);
    let found = watch(&[&job], &[reading(&job, day(0), [0.9996, 0.99955, 0.99965])]).alerts;
    assert!(found[0].text.contains("is under 99.99% for all phones. It was 99.96% "), "{found:?}");
}

#[test]
fn a_percentile_in_classes_fires_on_the_side_where_its_values_are() {
    let schema =
        "table = [{ name = 'scans' }]\ncolumn = [{ name = 'ms', of = 'scans', from = 0, to = 60000 }]";
    for (alert, fires) in [("n > 500", true), ("n < 30000", true), ("n < 500", false), ("n > 30000", false)] {
        let sql = sql(alert, "PERCENTILE_CONT(ms, 0.5) AS n FROM scans");
        let job = query::compile("a", &sql, &schema.parse().unwrap(), Slot(FIRST))
            .unwrap()
            .check_for(false)
            .unwrap();
        let classes = Notes::of(&job).classes.unwrap();
        let class = classes.edges.partition_point(|it| *it <= 2500) / classes.buckets;
        let rows = vec![Row { cohort: (class as u64).into(), values: vec![100_000; 1 + job.counters.len()] }];
        let watched = watch(&[&job], &[report(&job, day(0), rows, Context::default())]);
        assert_eq!(watched.alerts.len(), usize::from(fires), "{alert}");
    }
}

#[test]
fn an_interval_whose_ends_are_out_of_order_ends_no_watcher() {
    let job = job("n > 1", ACTED);
    let odd = reading(&job, day(0), [9e15, 9e15 + 2.0, 9e15]);
    assert_eq!(days(&watch(&[&job], &[odd])), [(0, None)]);
}

#[test]
fn a_share_with_a_guard_is_a_share_and_any_other_number_gets_both_readings_of_its_limit() {
    let (a, b) = ("COUNTIF(action = 'reported')", "COUNT(*)");
    for share in [format!("{a} / GREATEST({b}, 1)"), format!("{a} / ({b} + 1)"), format!("{a} / {b} - 0.05")]
    {
        let job = job("n > 20%", &format!("{share} AS n FROM warnings"));
        let Notes { alerts, derived, .. } = Notes::of(&job);
        assert_eq!(alerts[0].when, When::Above(0.2), "{share}");
        assert!(
            !alerts::grows_with_the_hours(&question::Formula::Arithmetic(derived[0].1.clone())),
            "{share}"
        );
    }
    let why = compile(&sql("n > 20%", PERCENT)).err().unwrap();
    assert!(why.contains("'n > 20'") && why.contains("'n > 0.2'"), "{why}");
}

#[test]
fn a_test_of_a_total_grows_with_the_hours() {
    let term = Notes::of(&job("n > 0.5", "IF(COUNT(*) < 1000, 1, 0) AS n FROM warnings")).derived.remove(0).1;
    assert!(alerts::grows_with_the_hours(&question::Formula::Arithmetic(term)));
}

#[test]
fn a_limit_that_is_put_back_after_some_days_has_a_new_alert_for_a_new_outbreak() {
    let (high, low) = ([0.8, 0.79, 0.81], [0.02, 0.01, 0.03]);
    let (first, raised) = (job("n > 20%", WARNED), job("n > 95%", WARNED));
    let outbreaks = [reading(&first, day(0), high), reading(&first, day(3), high)];
    let all = [&outbreaks[..], &[reading(&raised, day(1), low), reading(&raised, day(2), low)]].concat();
    for reports in [&all[..], &outbreaks] {
        assert_eq!(days(&watch(&[&raised, &first], reports)), [(0, Some(2)), (3, None)]);
    }
}

#[test]
fn a_job_that_an_earlier_release_made_of_an_equals_sign_is_found_again() {
    let (sql, schema) = (sql("n >= 20%", WARNED), Schema::EXAMPLE.parse().unwrap());
    let logged = Job::clone(&job("n > 20%", WARNED));
    assert!(query::recompile(&logged, &sql, &schema).any(|it| it == logged));
}
