//! Sums by week and by month.

use protocol::{CheckedJob, Day, Hash, Release, Row};
use query::Caveat;

use results::{
    Context, Part, Period, PeriodSum, ReleaseReport, ReleaseStanding, ReleaseSummary, Selection, label,
};

/// Wednesday, 30 January 2030.
const START: Day = Day(21_915 + 29);

fn job(what: &str) -> CheckedJob {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, days = 70) {what}");
    let job = query::compile("a", &sql, &query::Schema::EXAMPLE.parse().unwrap(), START.slots().start);
    job.unwrap().check_for(false).unwrap()
}

/// Its first cohort has 1,000 in each column.
fn report(job: &CheckedJob, day: u32, caveats: Vec<Caveat>) -> ReleaseReport {
    let rows = vec![Row { cohort: 0.into(), values: vec![1000; job.columns()] }];
    let release = Release { salt: Hash::default(), job: job.id(), slots: Day(START.0 + day).slots(), rows };
    let domains = Vec::from_iter(job.dimensions.iter().map(|it| it.domain.clone()));
    label(job, &domains, &release, Hash::default(), Context { caveats, ..Context::default() }).unwrap()
}

fn lost(job: &CheckedJob, day: u32) -> ReleaseSummary {
    let (slots, standing) = (Day(START.0 + day).slots(), ReleaseStanding::Lost);
    ReleaseSummary { job: job.id(), slots, share: privacy::Fraction::ONE, standing, hours_missed: 0 }
}

/// For each period, its thousands of uploads, whether those are a lower bound, and whether it is whole.
fn outline(parts: Vec<Part<'_>>) -> Vec<Option<(i64, bool, bool)>> {
    let each = parts.iter().map(|it| it.sum(None).unwrap());
    Vec::from_iter(each.map(|PeriodSum { is_whole, sum, .. }| {
        let rows = sum?.rows;
        let uploads: i64 = rows.iter().map(|it| it.estimates[0].value).sum();
        Some((uploads / 1000, rows[0].estimates[0].at_least, is_whole))
    }))
}

#[test]
fn each_release_is_in_one_period_which_has_its_marks() {
    let job = job("COUNT(*) AS uploads FROM check_ins");
    // 5 February is unverified. The third week of that month is lost, and so is 2 March.
    let is_lost = |day: &u32| (12..19).contains(day) || *day == 31;
    let caveats = |day| Vec::from_iter((day == 6).then_some(Caveat::Unverified));
    let reports = Vec::from_iter((0..34).filter(|it| !is_lost(it)).map(|it| report(&job, it, caveats(it))));
    let not_out = Vec::from_iter((0..34).filter(is_lost).map(|it| lost(&job, it)));
    let releases = Vec::from_iter(reports.iter().map(|it| (&job, it)));
    assert_eq!(
        outline(Period::Week.divide(&releases, &not_out, Selection::default())),
        [
            Some((5, false, false)),
            Some((7, true, false)),
            None,
            Some((7, false, true)),
            Some((6, true, false)),
            Some((1, false, false))
        ]
    );
    let months = Period::Month.divide(&releases, &not_out, Selection::default());
    let february = Selection { hours: None, from: Some(24 * (START.0 + 2)), to: Some(24 * (START.0 + 30)) };
    let alone = results::sum(&releases[2..23], &not_out[..7], None, february).unwrap();
    assert_eq!(months[1].sum(None).unwrap().sum, Some(alone));
    assert_eq!(outline(months), [(2, false, false), (21, true, false), (3, true, false)].map(Some));
    let from = Selection { from: Some(24 * (START.0 + 20)), ..Selection::default() };
    assert_eq!(outline(Period::Month.divide(&releases[13..], &[], from))[0], Some((10, false, false)));
}

#[test]
fn a_period_in_which_the_question_changed_has_a_sum_for_each() {
    let jobs =
        ["", "WHERE platform = 'ios'"].map(|it| job(&format!("COUNT(*) AS uploads FROM check_ins {it}")));
    let job = |day: u32| &jobs[usize::from(day >= 8)];
    let reports = Vec::from_iter((5..19).map(|day| (job(day), report(job(day), day, Vec::new()))));
    let releases = Vec::from_iter(reports.iter().map(|(job, it)| (*job, it)));
    assert_eq!(
        outline(Period::Week.divide(&releases, &[], Selection::default())),
        [(3, false, false), (4, false, false), (7, false, true)].map(Some)
    );
}

#[test]
fn a_job_by_the_day_of_the_event_is_divided_by_those_days() {
    let job = job("event_date, COUNT(*) AS n FROM warnings GROUP BY 1");
    // Each has only yesterday's events, so these are of 31 January to 4 February.
    let reports = Vec::from_iter((2..7).map(|day| report(&job, day, Vec::new())));
    let releases = Vec::from_iter(reports.iter().map(|it| (&job, it)));
    let days = |period: Period| {
        let parts = period.divide(&releases, &[], Selection::default());
        Vec::from_iter(parts.iter().map(|it| it.sum(None).unwrap().sum.unwrap().rows.len()))
    };
    assert_eq!([days(Period::Month), days(Period::Week)], [[1, 4], [4, 1]]);
}

#[test]
fn a_period_that_is_not_whole_names_only_the_days_in_its_sum() {
    let job = job("COUNT(*) AS uploads FROM check_ins");
    let reports = Vec::from_iter((2..12).map(|day| report(&job, day, Vec::new())));
    let open = Vec::from_iter(
        (12..40).map(|day| ReleaseSummary { standing: ReleaseStanding::Open, ..lost(&job, day) }),
    );
    let releases = Vec::from_iter(reports.iter().map(|it| (&job, it)));
    let february = Period::Month.divide(&releases, &open, Selection::default())[0].sum(None).unwrap();
    let days = serde_json::json!({ "start": 24 * (START.0 + 2), "end": 24 * (START.0 + 12) });
    assert_eq!(serde_json::to_value(february).unwrap()["summed"], days);
}

#[test]
fn a_headline_counts_only_the_check_ins_that_were_asked() {
    let job = job("COUNT(*) AS uploads FROM check_ins");
    // The job was retired at 18:00 on its second day.
    let reports = Vec::from_iter((0..).zip([0, 6, 24]).map(|(day, hours_missed)| {
        let mut report = ReleaseReport { hours_missed, ..report(&job, day, Vec::new()) };
        (report.coverage.check_ins, report.coverage.check_ins_missed) =
            (24_000, 1000 * u64::from(hours_missed));
        report
    }));
    let releases = Vec::from_iter(reports.iter().map(|it| (&job, it)));
    let week = Period::Week.divide(&releases, &[], Selection::default())[0].sum(None).unwrap().sum.unwrap();
    for (report, asked) in [(&reports[1], 18_000), (&week, 42_000)] {
        assert!(
            report.headline().to_string().contains(&format!(" of {asked} check-ins")),
            "{}",
            report.headline()
        );
    }
}

#[test]
fn a_sum_lacks_the_days_that_it_was_asked_for_and_in_which_its_job_did_not_run() {
    let job = job("COUNT(*) AS uploads FROM check_ins");
    let reports = [0, 1].map(|day| report(&job, day, Vec::new()));
    let midnight = |day: i32| Some(24 * START.0.saturating_add_signed(day));
    for (from, to, missed) in [(0, 2, 0), (0, 4, 48), (-1, 2, 24)] {
        let selection = Selection { hours: Some(24), from: midnight(from), to: midnight(to) };
        let sum = results::sum(&reports.each_ref().map(|it| (&job, it)), &[], None, selection).unwrap();
        assert_eq!(
            (sum.hours_missed, sum.rows[0].estimates[0].at_least),
            (missed, missed > 0),
            "{from} to {to}"
        );
    }
}
