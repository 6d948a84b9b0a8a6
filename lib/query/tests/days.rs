//! What a job may ask about time, and what becomes of it when the schema grows.

use protocol::{Job, Slot};
use query::{Caveat, Schema, SqlError, coverage, days::ByDay, respondents};

fn compile(options: &str, rest: &str, schema: &str) -> Result<Job, SqlError> {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1{options}) {rest}");
    query::compile("a", &sql, &schema.parse().unwrap(), Slot(0))
}

#[test]
fn a_job_that_would_get_a_wrong_answer_about_time_is_refused() {
    for (options, rest, why) in [
        ("", "action, COUNT(*) FROM warnings WHERE hours_ago <= 3 GROUP BY 1", "would miss"),
        ("", "hours_ago, SUM(was_blocked) FROM warnings GROUP BY 1", "would miss"),
        ("", "COUNT(*) FROM warnings WHERE event_date = 1", "can only group"),
        ("", "event_date, SUM(event_date) FROM warnings GROUP BY 1", "can only group"),
        ("", "event_date AS day, COUNT(*) FROM warnings GROUP BY 1 HAVING day = 1", "can only group"),
        ("", "event_date, IF(event_date <= 1, COUNT(*), 0) FROM warnings GROUP BY 1", "can only group"),
        ("", "event_date, COUNT(*) FROM warnings GROUP BY 1 ORDER BY -event_date", "can only group"),
        ("", "event_date, COUNT(*) FROM warnings GROUP BY ROLLUP (event_date)", "roll up"),
        ("", "event_date, hours_ago, COUNT(*) FROM warnings GROUP BY ALL", "both"),
        (", releases = '1w'", "event_date, COUNT(*) FROM warnings GROUP BY 1", "one release a day"),
    ] {
        assert!(compile(options, rest, Schema::EXAMPLE).is_err_and(|it| it.message.contains(why)), "{rest}");
    }
    compile("", "action, COUNT(*) FROM warnings WHERE hours_ago BETWEEN 4 AND 5 GROUP BY 1", Schema::EXAMPLE)
        .unwrap();
}

#[test]
fn event_date_may_have_an_alias_and_stays_the_apps_own_if_the_schema_declares_it() {
    let rest = "action, event_date AS day, COUNT(*) FROM warnings GROUP BY ALL ORDER BY day DESC";
    let job = compile("", rest, Schema::EXAMPLE).unwrap();
    assert_eq!((ByDay::of(&job).unwrap().dimension, query::days::awaits_actions(&job, None)), (1, true));
    let own =
        format!("{}\n[[column]]\nname = 'event_date'\nof = 'warnings'\nfrom = 1\nto = 31", Schema::EXAMPLE);
    assert!(ByDay::of(&compile("", rest, &own).unwrap()).is_none());
}

#[test]
fn a_job_is_marked_if_the_schema_gains_values_that_its_cohorts_lack() {
    let grown: Schema = Schema::EXAMPLE
        .replace(r#""android", "ios""#, r#""android", "ios", "web""#)
        .replace("to = 16", "to = 32")
        .parse()
        .unwrap();
    assert!(grown.size() > Schema::EXAMPLE.parse::<Schema>().unwrap().size());
    for (key, filter, is_marked) in [
        ("platform", "", true),
        ("platform", "WHERE platform <> 'ios'", true),
        ("platform", "WHERE platform = 'ios'", false),
        ("model_version", "", true),
        ("model_version", "WHERE model_version < 5", false),
        ("IF(model_version < 5, model_version, 5)", "", false),
        ("IF(model_version < 5, 4, model_version)", "", true),
        ("region", "", false),
    ] {
        let job =
            compile("", &format!("{key} AS k, COUNT(*) FROM warnings {filter} GROUP BY 1"), Schema::EXAMPLE)
                .unwrap();
        assert_eq!(Caveat::outgrown(&job, &Schema::EXAMPLE.parse().unwrap()), []);
        let marks = Vec::from_iter(is_marked.then(|| Caveat::Unlisted { column: "k".into() }));
        assert_eq!(Caveat::outgrown(&job, &grown), marks, "{key} {filter}");
    }
}

#[test]
fn coverage_is_measured_only_by_a_job_that_asks_exactly_that() {
    let job = coverage::job("coverage", Slot(0), &Schema::EXAMPLE.parse().unwrap());
    let question = r#"{"from":"check_ins","sample":{}}"#.into();
    let first = Job { question, dimensions: Vec::new(), counters: Vec::new(), ..job.clone() };
    assert!(
        coverage::is_measured_by(&job) && coverage::is_measured_by(&first) && Caveat::of(&job).is_empty()
    );
    let question = job.question.replace(r#"{"column":"day_2_covered"}"#, r#"{"column":"warnings_seen"}"#);
    assert!(!coverage::is_measured_by(&Job { question, ..job }));
}

#[test]
fn a_new_installation_can_afford_the_count_of_respondents_for_any_job_and_it_has_no_caveats() {
    let schema = Schema::EXAMPLE.parse().unwrap();
    for (options, name, days) in [
        ("", "respondents-1d", 28),
        (", days = 30", "respondents-1d", 56),
        (", days = 30, renew = TRUE", "respondents-1d", 30),
        (", releases = '1w', days = 399", "respondents-1d", 399),
        (", releases = '8h, 1d', renew = TRUE", "respondents-8h", 28),
        (", start = '2030-01-01T09:00:00Z'", "respondents-3h", 28),
    ] {
        let measured = compile(options, "COUNT(*) FROM warnings WHERE score = 5", Schema::EXAMPLE).unwrap();
        let job =
            respondents::job_for(&measured, protocol::Day(0), &schema).unwrap().check_for(false).unwrap();
        assert_eq!((job.name.as_str(), job.slots.days_touched()), (name, days));
        assert!(
            respondents::serves(&job, &measured)
                && respondents::job_for(&job, protocol::Day(0), &schema).is_none()
        );
        assert!(Caveat::of(&job).is_empty() && Caveat::outgrown(&job, &schema).is_empty());
        assert!(job.is_small() && phone::Limits::default().share_of_day(&job) < 0.0035);
        assert!(phone::Tariff::of(&job, job.slots.start).unwrap().for_new_installation().is_some());
    }
}

#[test]
fn no_noise_lets_a_small_fleet_show_that_nearly_all_its_phones_can_answer() {
    let job = coverage::job("coverage", Slot(0), &Schema::EXAMPLE.parse().unwrap()).check_for(false).unwrap();
    let shows_it = |phones: i64, noise: i64| {
        let mut values = vec![0; job.columns()];
        (values[0], values[2]) = (phones + noise, -noise);
        let (slots, rows) = (protocol::Day(0).slots(), vec![protocol::Row { cohort: 250.into(), values }]);
        let release = protocol::Release { salt: Default::default(), job: job.id(), slots, rows };
        let census = coverage::Census::of(&job, &release).unwrap();
        [census.share(phones as u64), census.share_with_schema_of(&job)]
            .map(|it| coverage::is_nearly_all(it.unwrap()))
    };
    assert!((-1000..1000).all(|noise| shows_it(3000, noise) == [false; 2]));
    assert!((-900..1000).all(|noise| shows_it(100_000, noise) == [true; 2]));
}

#[test]
fn phones_keep_no_day_for_an_action_that_the_schema_declares_itself() {
    let own =
        format!("{}\n[[column]]\nname = 'was_blocked'\nof = 'warnings'\nfrom = 0\nto = 1", Schema::EXAMPLE);
    for (schema, awaits) in [(Schema::EXAMPLE, true), (&own, false)] {
        let job = compile("", "event_date, COUNT(*) FROM warnings WHERE was_blocked = 1 GROUP BY 1", schema)
            .unwrap();
        assert_eq!(query::days::awaits_actions(&job, Some(&schema.parse().unwrap())), awaits);
    }
}
