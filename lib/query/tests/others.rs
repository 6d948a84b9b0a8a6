//! The cohort `(other)`, for rows whose value a job does not list.

use protocol::{CheckedJob, Slot};
use query::{Limit, Schema, compile, plan};
use question::{Notes, Question, Value};

struct Warning(Vec<(&'static str, Value)>);

impl question::Row for &Warning {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0.iter().find(|it| it.0 == column).map(|it| &it.1)
    }
}

fn job_for(schema: &Schema, keys: &str, rest: &str) -> CheckedJob {
    let sql = format!(
        "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {keys}, COUNT(*) FROM warnings {rest}"
    );
    compile("a", &sql, schema, Slot(0)).unwrap().check_for(false).unwrap()
}

fn job(keys: &str, rest: &str) -> CheckedJob {
    job_for(&Schema::EXAMPLE.parse().unwrap(), keys, rest)
}

#[test]
fn a_dimension_has_it_if_some_row_may_yet_have_no_other_position() {
    for (key, filter, has_it) in [
        ("platform", "", true),
        ("platform", "WHERE platform <> 'ios'", true),
        ("platform", "WHERE platform IN ('ios', 'android')", false),
        ("score", "WHERE score >= 7", true),
        ("score", "WHERE score BETWEEN 5 AND 9", false),
        ("UPPER(platform)", "", true),
        ("CASE platform WHEN 'ios' THEN 'a' WHEN 'android' THEN 'g' END", "", true),
        ("IF(platform = 'ios', 'a', 'g')", "", false),
        ("IF(platform = 'ios', platform, '(other)')", "", false),
        ("DIV(score, 2)", "WHERE score IS NOT NULL", false),
        ("action", "", false),
        ("hours_ago", "", false),
        ("event_date", "", false),
        ("link_domain", "", false),
    ] {
        let job = job(&format!("{key} AS k"), &format!("{filter} GROUP BY k"));
        assert_eq!(Notes::of(&job).has_other(&job.dimensions[0]), has_it, "{key} {filter}");
    }
}

#[test]
fn it_takes_a_new_name_an_integer_beyond_its_range_and_a_row_that_lacks_the_column() {
    let job = job("platform, score", "GROUP BY ROLLUP (1, 2)");
    let question = job.question.parse::<Question>().unwrap().for_counting(&job);
    let positions = |platform: Option<&str>, score: i64| {
        let platform = platform.map(|it| ("platform", Value::Name(it.into())));
        let row = Warning(platform.into_iter().chain([("score", Value::Integer(score))]).collect());
        let cells = question.cells(&job, [&row].into_iter(), &(), || 0);
        Vec::from_iter(cells.iter().map(|it| job.positions(it.cohort.number().unwrap())))
    };
    assert_eq!(positions(Some("ios"), 9), [[1, 4], [1, 6], [3, 6]]);
    for score in [i64::MIN, 4, 10, 11, 12, i64::MAX] {
        assert_eq!(positions(Some("ios"), score), [[1, 5], [1, 6], [3, 6]], "{score}");
    }
    for platform in [Some("web"), Some("(all)"), None] {
        assert_eq!(positions(platform, 5), [[2, 0], [2, 6], [3, 6]], "{platform:?}");
    }
}

/// Earlier phones skip a question that has a member which they do not know.
#[test]
fn the_question_does_not_speak_of_it() {
    let job = job("platform, score", "GROUP BY ALL");
    assert_eq!(job.question, r#"{"from":"warnings","sample":{"narrow":["count_narrow"],"cut":"cut"}}"#);
}

#[test]
fn a_job_goes_without_it_where_it_would_become_large_and_its_plan_and_its_results_say_so() {
    let with = |values: i64| {
        let schema: Schema =
            format!("column = [{{ name = 'k', of = 'phone', from = 1, to = {values} }}]").parse().unwrap();
        (job_for(&schema, "k", "GROUP BY k"), schema)
    };
    let most = Vec::from_iter(1..1 << 20).partition_point(|values| with(*values).0.is_small()) as i64;
    for (values, has_it) in [(most - 1, true), (most, false), (most + 1, true)] {
        let (job, schema) = with(values);
        assert_eq!(job.cohorts() as i64, values + i64::from(has_it));
        let plan = plan(&job, &schema, &Default::default()).unwrap();
        assert_eq!(plan.cohorts, Some(values as f64));
        assert_eq!(plan.to_string().contains("would make the job too large"), !has_it);
        assert_eq!(Limit::of(&job)[0].explanation().contains("in no cohort"), !has_it);
    }
}
