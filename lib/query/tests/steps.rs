//! `COUNT(DISTINCT phone)`, `DAYS` and `STEPS`.

use protocol::{Job, Slot};
use query::{Caveat, Fleet, Schema, SqlError, compile, plan};
use question::{Expr, Question, Reached, Row, Value, sentence};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const SCHEMA: &str = r#"
    table = [
        { name = "scans", expect = { share = 0.5, each = 6 } },
        { name = "settings_changes", expect = { share = 0.0005, each = 1.1 } },
        { name = "steps" },
    ]
    column = [
        { name = "model_version", of = "phone", from = 1, to = 32, expect = [2, 8, 85, 5] },
        { name = "region", of = "phone", values = ["IN", "BR", "ID"] },
        { name = "action", of = "warnings", values = ["none", "trusted", "blocked", "reported"], expect = [55, 15, 20, 10] },
        { name = "ms", of = "scans", from = 0, to = 5000 },
        { name = "link", of = "warnings", domains = true, optional = true },
        { name = "turned", of = "settings_changes", values = ["off", "on"] },
    ]"#;
const WEEKLY: &str = "epsilon = 1, renew = TRUE, releases = '1w'";
const TURNED_OFF: &str = "model_version, COUNTIF(step = 2) / COUNTIF(step = 1) AS turned_off \
    FROM STEPS(warnings(action = 'trusted'), settings_changes(turned = 'off')) GROUP BY model_version";

fn schema() -> Schema {
    SCHEMA.parse().unwrap()
}

fn with(options: &str, rest: &str) -> Result<Job, SqlError> {
    compile("a", &format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) {rest}"), &schema(), Slot(0))
}

fn job(rest: &str) -> Job {
    with(WEEKLY, rest).unwrap()
}

fn caps(job: &Job) -> Vec<u32> {
    job.counters.iter().map(|it| it.cap).collect()
}

#[test]
fn distinct_phones_are_one_step_whose_test_is_the_filter() {
    let asked = job("region, COUNT(DISTINCT phone) AS n FROM scans WHERE ms > 9 GROUP BY region");
    assert_eq!(
        sentence(&asked),
        "It counts phones with scans where ms is at least 10, once in each release, by region."
    );
    assert_eq!((caps(&asked), asked.max_cohorts), (vec![1], 1));
    for same in [
        "s.region, count(distinct s.phone) n FROM scans s WHERE s.ms > 9 GROUP BY 1",
        "scans.region, COUNT ( DISTINCT `phone` ) AS n FROM scans WHERE scans.ms > 9 GROUP BY ALL",
        "region, COUNT(*) AS n FROM STEPS(scans(ms > 9)) GROUP BY region",
        "region, COUNT(DISTINCT phone) AS n FROM steps(scans(ms > 9)) GROUP BY region",
    ] {
        assert_eq!(job(same), asked, "{same}");
    }
    let own_table: Question = job("COUNT(*) FROM steps").question.parse().unwrap();
    assert!(!own_table.has_steps());
}

#[test]
fn each_cap_is_the_most_that_a_phone_can_add_so_no_count_is_a_lower_bound() {
    for (rest, expected) in [
        ("COUNTIF(step = 3), COUNTIF(step >= 6) AS late, COUNT(*) AS days FROM DAYS(scans)", &[1, 2, 7][..]),
        ("COUNT(DISTINCT phone) FROM DAYS(warnings(was_reported)) WHERE step = 3 AND region <> 'BR'", &[1]),
        (
            "COUNTIF(step = 1 OR region = 'BR'), COUNTIF(step < 3 AND region = 'BR') AS b FROM DAYS(check_ins)",
            &[7, 2],
        ),
        ("region, COUNT(DISTINCT phone) / 1000 FROM check_ins GROUP BY ROLLUP (region)", &[1]),
        (TURNED_OFF, &[1, 1]),
    ] {
        let job = job(rest);
        assert_eq!(caps(&job), expected, "{rest}");
        assert!(
            !Caveat::bounded_columns(&job)[1..].contains(&true)
                && !Caveat::of(&job).contains(&Caveat::Bounded),
            "{rest}"
        );
        assert!(!Caveat::of(&job).contains(&Caveat::MayHoldBack), "{rest}");
        assert_eq!(phone::Limits::default().would_accept(&job, []), Ok(()), "{rest}");
    }
    let mut cut = job("COUNT(*) FROM DAYS(scans)");
    cut.counters[0].cap = 6;
    assert!(Caveat::of(&cut).contains(&Caveat::Bounded));
}

#[test]
fn what_a_step_reads_has_the_marks_that_it_has_in_any_job() {
    assert!(Caveat::of(&job(TURNED_OFF)).contains(&Caveat::LateActions));
    let of_domain = job("COUNT(DISTINCT phone) FROM warnings WHERE link = 'scam.example'");
    assert_eq!(Caveat::domains_off(&of_domain, Some(&schema())), Some(Caveat::DomainsOff));
    let of_function = job("COUNT(DISTINCT phone) FROM scans WHERE MOD(ms, 1000) < 500");
    let wider = SCHEMA.replace("5000", "9000").parse().unwrap();
    assert!(
        matches!(&Caveat::outgrown(&of_function, &wider)[..], [Caveat::Outgrown { column, .. }] if column == "ms")
    );
    assert_eq!(Vec::from_iter(query::Limit::of(&of_function).into_iter().map(|it| it.column)), ["ms"]);
}

#[test]
fn a_roll_that_earlier_sdks_skip_says_who_answered() {
    for rest in [TURNED_OFF, "region, COUNT(DISTINCT phone) FROM check_ins GROUP BY region"] {
        let measuring = query::rolls::lacking(&job(rest), protocol::Day(0), &schema(), &[]);
        let editions = measuring.iter().filter_map(query::rolls::demands).map(|it| it.edition);
        assert_eq!(Vec::from_iter(editions), [3], "{rest}");
        assert_eq!(with(&format!("{WEEKLY}, per = 'phone'"), rest), Ok(job(rest)));
    }
}

#[test]
fn what_steps_cannot_answer_is_refused_with_a_form_that_works() {
    let nine = format!("COUNT(*) FROM STEPS({})", ["scans"; 9].join(", "));
    for (options, rest, words) in [
        (WEEKLY, "COUNT(DISTINCT phone), COUNT(*) AS n FROM scans", "a job of its own"),
        (WEEKLY, "action, COUNT(DISTINCT phone) FROM warnings GROUP BY 1", "only the phone's columns"),
        (WEEKLY, "COUNT(DISTINCT region) FROM scans", "by COUNT(DISTINCT phone)"),
        (WEEKLY, "COUNT(DISTINCT phone) FROM scans WHERE hours_ago < 4", "cannot test hours_ago"),
        (WEEKLY, "COUNT(DISTINCT phone) FROM DAYS(scans) WHERE step > 2", "COUNTIF(step = 2)"),
        (WEEKLY, "COUNT(DISTINCT phone) AS uploads FROM scans", "under another name"),
        (WEEKLY, "COUNT(*) / uploads FROM DAYS(scans)", "under another name"),
        (WEEKLY, "step, COUNT(*) FROM DAYS(scans) GROUP BY step", "a count for each"),
        (WEEKLY, "AVG(step) FROM DAYS(scans)", "only be counted"),
        (WEEKLY, "COUNTIF(step = 8) FROM DAYS(scans)", "step"),
        (WEEKLY, "COUNT(*, noise => 9) FROM DAYS(scans)", "bounded already"),
        (WEEKLY, "COUNT(*) FROM DAYS(scans, warnings)", "write DAYS(table)"),
        (WEEKLY, "COUNT(*) FROM STEPS()", "something is missing"),
        (WEEKLY, "COUNT(*) FROM STEPS(scans, check_ins)", "only tables of events"),
        (WEEKLY, "COUNT(*) FROM STEPS(scans, warning)", "did you mean warnings"),
        (WEEKLY, "COUNT(*) FROM STEPS(scans(action = 'none'))", "the table warnings has it"),
        (WEEKLY, "COUNT(*) FROM STEPS(scans(3 < ms < 7))", "a chain"),
        (WEEKLY, &nine, "at most 8 steps"),
        (WEEKLY, "COUNT(*) FROM warnings w JOIN settings_changes s USING (phone)", "FROM STEPS("),
        ("epsilon = 1", "COUNT(*) FROM DAYS(scans)", "releases = '1w'"),
        ("epsilon = 1, releases = '6h'", "COUNT(DISTINCT phone) FROM scans", "of whole days"),
        ("epsilon = 1, releases = '1d, 1w'", "COUNT(DISTINCT phone) FROM scans", "one kind of release"),
        ("epsilon = 1, noise = 'typical'", "COUNT(DISTINCT phone) FROM scans", "bounded already"),
    ] {
        let outcome = with(options, rest).map(drop);
        assert!(outcome.as_ref().is_err_and(|it| it.to_string().contains(words)), "{rest}: {outcome:?}");
    }
}

#[test]
fn a_plan_goes_by_the_phones_that_reach_a_counted_step() {
    let released = |step: u32| {
        let job = job(&format!("region, COUNTIF(step = {step}) FROM DAYS(warnings) GROUP BY region"));
        let plan = plan(&job, &schema(), &Fleet { phones: 200_000, ..Fleet::default() }).unwrap();
        assert!(plan.to_string().contains("Each release starts afresh"));
        plan.releases[0].cohorts_released.round()
    };
    assert_eq!([1, 6].map(released), [3.0, 0.0]);
}

#[test]
fn no_splice_of_such_jobs_panics_or_is_accepted_with_a_cap_that_cuts() {
    let jobs = [
        "region , COUNT ( DISTINCT s . phone ) FROM scans s WHERE ms > 9 GROUP BY region HAVING COUNT ( DISTINCT phone ) > 5",
        "COUNTIF ( step >= 2 ) / COUNT ( * ) AS r FROM DAYS ( warnings ( NOT was_reported ) ) d WHERE d . step <> 3",
        "COUNTIF ( step = 2 OR region = 'BR' ) FROM STEPS ( warnings ( action = 'trusted' ) , scans , steps ) ORDER BY 1",
    ]
    .map(|it| Vec::from_iter(it.split(' ')));
    let (schema, mut dice, mut accepted) = (schema(), ChaCha8Rng::seed_from_u64(0), 0);
    for _ in 0..20_000 {
        let (mut words, other) = (jobs.choose(&mut dice).unwrap().clone(), jobs.choose(&mut dice).unwrap());
        let [cut, graft] = [words.len(), other.len()].map(|length| {
            let start = dice.random_range(0..length);
            start..length.min(start + dice.random_range(0..6))
        });
        words.splice(cut, other[graft].iter().copied());
        let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({WEEKLY}) {}", words.join(" "));
        let Ok(job) = compile("a", &sql, &schema, Slot(0)) else { continue };
        let question: Question = job.question.parse().unwrap();
        accepted += usize::from(question.has_steps());
        for phone in
            ["BR", "IN"].map(|it| Region(Value::Name(it.into()))).iter().filter(|_| question.has_steps())
        {
            let rows = Vec::from_iter((1..=question.steps.len()).map(|step| Reached::new(step, phone)));
            let passing =
                || rows.iter().filter(|row| question.filter.iter().all(|it| it.holds(row, 0) == Some(true)));
            for counter in &job.counters {
                let adds = question.select.get(&counter.name).unwrap_or(&Expr::ONE);
                assert!(
                    passing().filter_map(|row| adds.integer(&row, 0)).sum::<i64>() <= counter.cap.into(),
                    "{sql}"
                );
            }
        }
    }
    assert!(accepted > 500, "{accepted}");
}

struct Region(Value);

impl Row for &Region {
    fn get(&self, column: &str) -> Option<&Value> {
        (column == "region").then_some(&self.0)
    }
}
