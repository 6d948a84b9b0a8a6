//! What an engineer is told about bounds and meters, against what the phones' own code does.

use phone::{Limits, Meter, Squares, Tariff};
use protocol::{CheckedJob, Slot, Slots};
use query::{Caveat, Crowd, Fleet, HeldBack, Schema, Total, Turnout, compile, plan};
use question::{Question, WARNINGS};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn job(sql: &str) -> (CheckedJob, Question, Schema) {
    let schema: Schema = Schema::EXAMPLE.parse().unwrap();
    let job = compile("a", sql, &schema, Slot(0)).unwrap().check_for(false).unwrap();
    let question = job.question.parse().unwrap();
    (job, question, schema)
}

#[test]
fn a_plan_says_what_the_bounds_cut_from_the_count_that_loses_most() {
    // What is selected; the warnings on each warned phone; and the count that loses most, with the share that is kept.
    // A warned phone has a geometric number of warnings, so with a mean of m, a cap of c keeps 1 - (1 - 1/m)^c of them.
    for (what, warnings_each, counter, kept) in [
        ("SUM(score) AS scores, COUNT(*) AS n FROM warnings", 4.0, "n", 1.0 - 0.75f64.powi(3)),
        (
            "SUM(score) AS scores, COUNT(*, contribution_bounds_per_group => (0, 1)) AS n FROM warnings",
            1.5,
            "n",
            2.0 / 3.0,
        ),
        ("platform, COUNT(*) AS n FROM warnings GROUP BY ROLLUP (platform)", 4.0, "n", 1.0 - 0.75f64.powi(3)),
        (
            "COUNT(*) AS phones, SUM(warnings_seen, contribution_bounds_per_group => (0, 1)) AS n FROM check_ins",
            4.0,
            "n",
            0.25,
        ),
    ] {
        let options = "epsilon = 1, max_groups_contributed = 1";
        let (job, _, schema) = job(&format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) {what}"));
        let plan = plan(&job, &schema, &Fleet { warnings_each, ..Fleet::default() }).unwrap();
        assert!(
            (plan.share_within_bounds - kept).abs() < 0.05,
            "{what}: {kept} is kept, and the plan says:\n{plan}"
        );
        assert_eq!(plan.most_cut.as_deref(), Some(counter));
        assert!(plan.to_string().contains("To count more"), "{plan}");
    }
}

#[test]
fn a_plan_says_that_the_bounds_on_each_row_cut_an_average() {
    for what in [
        "AVG(confidence, contribution_bounds_per_row => (500, 510)) AS m FROM warnings",
        "AVG(confidence, contribution_bounds_per_row => (990, 999)) AS m FROM warnings",
        "AVG(warnings_seen, contribution_bounds_per_row => (0, 1)) AS m FROM check_ins",
    ] {
        let (job, _, schema) = job(&format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {what}"));
        let plan = plan(&job, &schema, &Fleet { warnings_each: 4.0, ..Fleet::default() }).unwrap();
        let is_cut = plan.most_cut.as_deref() == Some("m_numerator") && plan.share_within_bounds < 0.3;
        assert!(is_cut && plan.share_within_bounds > 0.0, "{what}:\n{plan}");
    }
}

/// Each of `days` gives the chance that a phone is warned, and the mean number of its warnings if it is. The kinds of
/// warning never change. Returns the estimate for the last day if it is measured, and the share of that day's answers that were held back.
fn estimate_and_truth(sql: &str, days: &[(f64, f64)]) -> (Option<HeldBack>, f64) {
    let (job, question, schema) = job(sql);
    let mut dice = ChaCha8Rng::seed_from_u64(1);
    let mut meters: Vec<_> = (0..40_000).map(|_| Meter::default()).collect();
    let (mut turnouts, mut truth) = (Vec::new(), 0.0);
    for (day, &(warned, warnings_each)) in (0..).zip(days) {
        let crowd = Crowd::with_commonest(16, &schema, &Fleet { warnings_each, ..Fleet::default() });
        let tariff = Tariff::of(&job, Slot(24 * day)).unwrap();
        let (mut phones, mut answers, mut held) = (0.0, 0.0, 0.0);
        for meter in &mut meters {
            if !dice.random_bool(warned) {
                continue;
            }
            phones += 1.0;
            let rows = crowd.events(&crowd.description(&mut dice), WARNINGS, &mut dice);
            let cells = question.cells(&job, rows.iter(), &(), rand::random);
            if !cells.is_empty() {
                let is_paid = meter.pay(&tariff, &Squares::of(&job, &cells), &Limits::default()).is_ok();
                *(if is_paid { &mut answers } else { &mut held }) += 1.0;
            }
        }
        let exact = |value| Total { value, variance: 0.0, cap: 1.0 };
        turnouts.push(Turnout {
            answers: exact(answers),
            phones: exact(phones),
            uncounted: exact(0.0),
            cohorts: 2,
        });
        truth = held / (held + answers);
    }
    let last = Slots::starting(Slot(24 * (days.len() as u32 - 1)), 24);
    (
        HeldBack::measured(turnouts[0], turnouts[days.len() - 1], last)
            .filter(|_| HeldBack::can_be_measured(&job)),
        truth,
    )
}

#[test]
fn a_share_held_back_that_is_called_measured_is_right_in_a_wave_and_after_one() {
    // An ordinary first day, and then six days on which half of these phones see four warnings each; and the other way round.
    let (wave, calm) = ([[(0.5, 1.5)].as_slice(), &[(0.5, 4.0); 6]].concat(), vec![(0.5, 4.0), (0.5, 1.5)]);
    for (rest, is_measured) in [
        ("platform, COUNT(*) AS n FROM warnings GROUP BY platform", true),
        ("platform, COUNT(*) AS n FROM warnings WHERE link_category = 'lookalike' GROUP BY platform", false),
        ("platform, COUNT(*) AS n FROM warnings WHERE score < 9 GROUP BY platform", false),
        ("platform, COUNTIF(score < 9) AS n FROM warnings GROUP BY platform", false),
    ] {
        for days in [&wave, &calm] {
            let sql = format!(
                "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, max_groups_contributed = 1, noise = 'typical') {rest}"
            );
            let (estimate, truth) = estimate_and_truth(&sql, days);
            let is_right =
                |it: HeldBack| (it.share - truth).abs() <= it.margin && it.is_large == (truth > 0.1);
            assert!(
                estimate.is_none_or(is_right),
                "{rest}: {truth} was held back, and the engineer is told {estimate:?}"
            );
            assert_eq!(estimate.is_some(), is_measured, "{rest}");
        }
    }
}

#[test]
fn cohorts_that_fall_below_the_threshold_are_not_taken_for_answers_held_back() {
    let exact = |value| Total { value, variance: 0.0, cap: 1.0 };
    let turnout = |answers, phones, cohorts| Turnout {
        answers: exact(answers),
        phones: exact(phones),
        uncounted: exact(0.0),
        cohorts,
    };
    let measured = |first, later| HeldBack::measured(first, later, Slots::starting(Slot(24), 24));
    assert_eq!(measured(turnout(9000.0, 9000.0, 40), turnout(2000.0, 4000.0, 10)), None);
    assert_eq!(measured(turnout(5000.0, 9000.0, 10), turnout(20_000.0, 36_000.0, 40)), None);
}

#[test]
fn the_margin_of_a_measured_share_allows_for_phones_that_the_other_job_did_not_count() {
    let exact = |value| Total { value, variance: 0.0, cap: 1.0 };
    // A million phones are warned each day. So many of them hold back, and so many are in no cohort of the other job.
    let day = |(held, uncounted): (f64, f64)| Turnout {
        answers: exact(1e6 - held),
        phones: exact(1e6 - uncounted),
        uncounted: exact(uncounted),
        cohorts: 2,
    };
    let cases =
        [0.0, 4e4, 8e4].into_iter().flat_map(|held| [0.0, 4e4, 8e4].map(|uncounted| (held, uncounted)));
    for (first, later) in cases.clone().flat_map(|first| cases.clone().map(move |later| (first, later))) {
        let found = HeldBack::measured(day(first), day(later), Slots::starting(Slot(24), 24)).unwrap();
        let truth = later.0 / 1e6;
        assert!((found.share - truth).abs() <= found.margin, "{first:?}, then {later:?}: {found:?}");
        assert!(truth > 0.05 || !found.is_large, "{first:?}, then {later:?}: {found:?}");
    }
}

#[test]
fn a_wave_makes_phones_hold_back_only_from_a_job_that_asked_for_less_noise_and_is_marked() {
    let wave = [[(0.5, 1.5)].as_slice(), &[(0.5, 4.0); 6]].concat();
    for rest in [
        "platform, COUNT(*) AS n FROM warnings WHERE link_category = 'lookalike' GROUP BY platform",
        "platform, COUNT(*) AS n FROM warnings GROUP BY ROLLUP (platform)",
        "sender, COUNT(*) AS n FROM warnings GROUP BY sender",
    ] {
        for (noise, is_marked) in [("", false), (", noise = 'typical'", true)] {
            let sql = format!(
                "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, max_groups_contributed = {}{noise}) {rest}",
                if rest.starts_with("sender") { 3 } else { 1 }
            );
            let (_, truth) = estimate_and_truth(&sql, &wave);
            assert_eq!(truth > 0.0, is_marked, "{truth} was held back: {sql}");
            assert_eq!(Caveat::of(&job(&sql).0).contains(&Caveat::MayHoldBack), is_marked, "{sql}");
        }
    }
}

/// What one phone sends to `job` on a day when it reaches every bound.
fn at_every_bound(job: &CheckedJob) -> Squares {
    let (mut squares, caps) = (Squares::default(), job.counters.iter().map(|it| it.cap.into()));
    let caps: Vec<u64> = caps.collect();
    (0..job.max_cohorts).for_each(|_| squares.add(&caps));
    squares
}

#[test]
fn a_job_is_marked_unless_its_budget_pays_for_every_bound_on_every_day() {
    for shape in ["days = 1", "releases = '6h, 1d'", "releases = '1w'", "days = 84, releases = '1d, 4w'"] {
        for noise in ["", ", noise = 'typical'", ", noise = 30", ", noise = 100"] {
            let sql = format!(
                "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.5, max_groups_contributed = 1, {shape}{noise}) COUNT(*) AS n FROM warnings"
            );
            let (job, mut meter) = (job(&sql).0, Meter::default());
            let mut tariffs = (0..job.slots.len() / 24).map(|day| Tariff::of(&job, Slot(24 * day)).unwrap());
            let is_paid = tariffs.all(|it| meter.pay(&it, &at_every_bound(&job), &Limits::default()).is_ok());
            let is_marked = Caveat::of(&job) == [Caveat::Bounded, Caveat::MayHoldBack];
            assert!(is_paid || is_marked, "{sql}");
            assert!(!(noise.is_empty() && is_marked), "{sql}");
        }
    }
}

#[test]
fn a_job_is_marked_on_the_days_when_what_other_jobs_spent_can_make_phones_hold_back_from_it() {
    let counting = |options: &str| {
        job(&format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) COUNT(*) AS n FROM warnings")).0
    };
    // Two terms of one job, and a wave that spans the end of the first.
    let terms = ["1970-01-01", "1970-01-29"].map(|start| {
        counting(&format!("epsilon = 3.2, max_groups_contributed = 1, noise = 'typical', start = '{start}'"))
    });
    let (safe, mut meter, limits) = (counting("epsilon = 2, days = 56"), Meter::default(), Limits::default());
    terms.iter().for_each(|term| limits.would_accept(term, [&*safe]).unwrap());
    let mut held = 0;
    for day in 20..48 {
        let slots = Slots::starting(Slot(24 * day), 24);
        let caveat = Caveat::shared_limit(&safe, slots, terms.iter().chain([&safe]), |_, _| true);
        assert!(day >= 28 || caveat.is_none(), "one term leaves room for it");
        let mut pay =
            |job| meter.pay(&Tariff::of(job, Slot(24 * day)).unwrap(), &at_every_bound(job), &limits);
        let paid = pay(&safe);
        assert!(paid.is_ok() || caveat.is_some(), "{paid:?} on day {day}, and it has no mark");
        held += u32::from(paid.is_err());
        _ = pay(&terms[day as usize / 28]);
    }
    assert!(held > 0);
}

#[test]
fn a_job_is_marked_if_the_dear_end_of_a_long_release_can_make_phones_hold_back_from_it() {
    let counting = |epsilon: f64, options: &str| {
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = {epsilon}, delta = 9e-10, {options}) COUNT(*) AS n FROM warnings"
        );
        job(&sql).0
    };
    // Each job has noise for the worst case, and nearly all that a phone allows. The second follows the first.
    // At 3.9, the days that a wrong clock can add earn a mark, though this phone holds nothing back.
    for (first, second, epsilon, holds_back, has_mark) in [
        ("4w", "1d", 3.9, true, true),
        ("1w", "1d", 3.9, true, true),
        ("1d", "4w", 3.9, false, true),
        ("1w", "1w", 3.9, false, true),
        ("1d", "1d", 3.9, false, true),
        ("1d", "4w", 3.6, false, false),
        ("1w", "1w", 3.6, false, false),
        ("1d", "1d", 3.6, false, false),
    ] {
        let jobs = [(first, "1970-01-01"), (second, "1970-01-29")]
            .map(|(length, start)| counting(epsilon, &format!("releases = '{length}', start = '{start}'")));
        let (mut meter, limits, mut held, mut marked) = (Meter::default(), Limits::default(), 0, 0);
        limits.would_accept(&jobs[1], [&*jobs[0]]).unwrap();
        for day in 0..56 {
            let (job, slots) = (&jobs[day as usize / 28], Slots::starting(Slot(24 * day), 24));
            let paid = meter.pay(&Tariff::of(job, slots.start).unwrap(), &at_every_bound(job), &limits);
            let is_marked = Caveat::shared_limit(job, slots, jobs.iter(), |_, _| true).is_some();
            assert!(
                paid.is_ok() || is_marked,
                "{first}, {second}: {paid:?} on day {day}, and it has no mark"
            );
            (held, marked) = (held + u32::from(paid.is_err()), marked + u32::from(is_marked));
        }
        assert_eq!([held > 0, marked > 0], [holds_back, has_mark], "{first}, {second}, {epsilon}");
    }
}

#[test]
fn a_job_is_marked_if_a_clock_on_the_other_side_of_midnight_can_make_phones_hold_back_from_it() {
    // How many days the phone's clock is past the witnessed day, in the first term and in the second.
    for (epsilon, ahead) in [(3.98, [1, 0]), (3.98, [0, -1]), (3.9, [1, -1]), (3.8, [2, -2])] {
        let terms = ["1970-01-01", "1970-01-29"].map(|start| {
            let options = format!("epsilon = {epsilon}, delta = 9e-10, releases = '1d', start = '{start}'");
            job(&format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) COUNT(*) AS n FROM warnings"))
                .0
        });
        let (mut meter, limits, mut held) = (Meter::default(), Limits::default(), 0);
        limits.would_accept(&terms[1], [&*terms[0]]).unwrap();
        for day in 0..56u32 {
            let (job, slots) = (&terms[day as usize / 28], Slots::starting(Slot(24 * day), 24));
            meter.read_clock(protocol::Day(day.saturating_add_signed(ahead[day as usize / 28])));
            let paid = meter.pay(&Tariff::of(job, slots.start).unwrap(), &at_every_bound(job), &limits);
            let is_marked = Caveat::shared_limit(job, slots, terms.iter(), |_, _| true).is_some();
            assert!(paid.is_ok() || is_marked, "{ahead:?}: {paid:?} on day {day}, and it has no mark");
            held += u32::from(paid.is_err());
        }
        assert!(held > 0, "{ahead:?}");
    }
}

#[test]
fn a_paused_job_counts_towards_the_shared_limit_only_on_the_days_when_it_was_offered() {
    let counting = |options: &str| {
        job(&format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) COUNT(*) AS n FROM warnings")).0
    };
    for length in ["1d", "1w"] {
        // Each takes most of what a phone allows in a day, so the second runs only while the first is paused.
        let usual = counting(&format!("epsilon = 3.8, releases = '{length}', start = '1970-01-01'"));
        let incident = counting("epsilon = 2.5, days = 14, start = '1970-01-04'");
        for (paused, has_mark) in [(3..17, false), (0..0, true)] {
            let was_offered = |job: &CheckedJob, day: protocol::Day| {
                job.slots.overlaps(day.slots()) && (job.id() != usual.id() || !paused.contains(&day.0))
            };
            let (mut meter, limits, mut marked) = (Meter::default(), Limits::default(), false);
            for day in (0..28).map(protocol::Day) {
                for job in [&usual, &incident].into_iter().filter(|it| was_offered(it, day)) {
                    let paid = meter.pay(
                        &Tariff::of(job, day.slots().start).unwrap(),
                        &at_every_bound(job),
                        &limits,
                    );
                    let mark =
                        Caveat::shared_limit(job, day.slots(), [&usual, &incident].into_iter(), was_offered);
                    assert!(
                        paid.is_ok() || mark.is_some(),
                        "{length}: {paid:?} on {day:?}, and it has no mark"
                    );
                    marked |= mark.is_some();
                }
            }
            assert_eq!(marked, has_mark, "{length}, {paused:?}");
        }
    }
}

fn plan_for_a_column_up_to(most: u64, what: &str) -> query::Plan {
    let schema =
        format!("column = [{{ name = 'x', of = 'warnings', from = 0, to = {most} }}]").parse().unwrap();
    let sql =
        format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, per = 'phone') {what} FROM warnings");
    plan(&compile("a", &sql, &schema, Slot(0)).unwrap(), &schema, &Fleet::default()).unwrap()
}

#[test]
fn a_plan_draws_a_wide_columns_values_as_a_trial_does() {
    // With a skew of 1, the mean of n values is about n / ln n. The noise grows with n, so the margin's share only with ln n.
    let [narrow, wide] =
        [1000, 1_000_000].map(|most| plan_for_a_column_up_to(most, "AVG(x)").widths[0].margin.unwrap());
    assert!((1.0..3.0).contains(&(wide / narrow)), "±{narrow} and ±{wide}");
}

#[test]
fn a_cohort_of_the_size_that_a_plan_asks_for_appears_though_its_values_are_in_every_class() {
    let [count, median] = ["COUNT(*)", "PERCENTILE_CONT(x, 0.5)"].map(|it| plan_for_a_column_up_to(5000, it));
    let release = &median.releases[0];
    // The column has six classes.
    assert!(release.smallest_likely_cohort / 6 > release.threshold, "{release:?}");
    assert!(median.to_string().contains("classes") && !count.to_string().contains("classes"), "{median}");
}
