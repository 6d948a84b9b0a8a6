//! What a job may ask about time, and what becomes of it when the schema grows.

use protocol::{Domain, Job, Slot};
use query::{Caveat, Schema, SqlError, coverage, days::ByDay};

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
    let by_day = ByDay::of(&compile("", rest, Schema::EXAMPLE).unwrap()).unwrap();
    assert_eq!((by_day.dimension, by_day.awaits_actions), (1, true));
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
fn a_job_is_marked_if_the_schema_lets_a_case_a_test_or_a_long_list_miss_rows() {
    let changed = |from, to| Schema::EXAMPLE.replace(from, to);
    let web = changed(r#""android", "ios""#, r#""android", "ios", "web""#);
    let no_platform = changed("expect = [75, 25]", "optional = true");
    let (no_score, wider) =
        (changed("to = 9\n", "to = 9\noptional = true\n"), changed("to = 9\n", "to = 20\n"));
    for (key, filter, schema, is_marked) in [
        ("platform", "", &web, true),
        ("platform", "", &no_platform, true),
        ("platform", "WHERE platform <> 'ios'", &no_platform, false),
        ("platform", "WHERE platform IN ('android', 'ios')", &web, false),
        ("IF(score >= 8, platform, 'other')", "", &no_score, false),
        ("IF(score >= 8, platform, 'other')", "", &web, true),
        ("IF(score >= 8, 'other', IF(score > 5, platform, 'other'))", "", &web, true),
        ("IF(platform = 'ios', platform, 'other')", "", &web, false),
        ("IF(score >= 8, 1, score)", "", &wider, false),
        ("IF(score >= 8, 1, score)", "", &no_score, true),
        ("score >= 8", "", &wider, false),
        ("score >= 8", "", &no_score, true),
        // Neither end of the new values passes this filter, but some between them do.
        ("score", "WHERE score < 8 OR score BETWEEN 12 AND 13", &wider, true),
    ] {
        let sql = format!("{key} AS k, COUNT(*) FROM warnings {filter} GROUP BY 1");
        let mut job = compile("", &sql, Schema::EXAMPLE).unwrap();
        for _ in ["as it is", "with its names in a blob"] {
            let caveats = Caveat::outgrown(&job, &schema.parse().unwrap());
            assert_eq!(caveats.contains(&Caveat::Unlisted { column: "k".into() }), is_marked, "{sql}");
            if let domain @ Domain::Names(_) = &mut job.dimensions[0].domain {
                *domain = Domain::Listed { blob: Default::default(), count: domain.size(), bytes: 0 };
            }
        }
    }
}
