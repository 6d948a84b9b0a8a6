//! What a job's numbers lack, as far as the job and the schema show it.

use protocol::{Job, Slot};
use query::{Caveat, Schema};
use question::{Notes, Operation, Question, Term, Value};

const NETWORK: &str = "\n[[column]]\nname = \"network\"\nof = \"phone\"\nvalues = [\"wifi\", \"cell\"]\n";

fn schema() -> String {
    Schema::EXAMPLE.to_owned() + NETWORK
}

fn job(what: &str) -> Job {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {what}");
    query::compile("a", &sql, &schema().parse().unwrap(), Slot(0)).unwrap()
}

fn is_unlisted(key: &str, filter: &str, schema: &str) -> bool {
    let job = job(&format!("{key} AS k, COUNT(*) FROM warnings {filter} GROUP BY 1"));
    Caveat::outgrown(&job, &schema.parse().unwrap()).contains(&Caveat::Unlisted { column: "k".into() })
}

/// Each key, a filter, and whether the grown schema has rows that are in none of its cohorts.
const KEYS: [(&str, &str, bool); 11] = [
    ("CASE platform WHEN 'ios' THEN 'Apple' WHEN 'android' THEN 'Google' END", "", true),
    ("CASE platform WHEN 'ios' THEN 'Apple' ELSE 'other' END", "", false),
    ("network", "", true),
    ("network", "WHERE network = 'wifi'", false),
    // A function takes the nearer end, and the job has the caveat `outgrown`.
    ("DIV(app_version, 40)", "", false),
    ("DIV(app_version, 40)", "WHERE app_version < 60", false),
    ("UPPER(platform)", "", true),
    ("UPPER(platform)", "WHERE platform IN ('ios', 'android')", false),
    ("CONCAT(sender, platform)", "", true),
    ("UPPER(sender)", "", false),
    ("score / 10", "", false),
];

#[test]
fn no_key_lacks_values_of_the_schema_that_it_was_made_for() {
    for (key, filter, _) in KEYS {
        assert!(!is_unlisted(key, filter, &schema()), "{key} {filter}");
    }
}

#[test]
fn a_key_lacks_values_once_some_row_can_be_in_no_cohort() {
    let grown =
        schema().replace(r#""android", "ios""#, r#""android", "ios", "web""#).replace("to = 64", "to = 128")
            + "optional = true\n";
    for (key, filter, lacks) in KEYS {
        assert_eq!(is_unlisted(key, filter, &grown), lacks, "{key} {filter}");
    }
}

#[test]
fn a_sum_of_a_function_is_bounded_only_by_bounds() {
    for (number, is_bounded) in [
        ("SUM(app_version - 30)", false),
        ("SUM(DIV(app_version, 10))", false),
        ("SUM(LENGTH(platform))", false),
        ("SUM(DIV(warnings_seen, 100))", false),
        ("AVG(DIV(app_version, 10) + 1)", false),
        ("SUM(DIV(app_version, 10), contribution_bounds_per_group => (0, 5))", true),
    ] {
        let caveats = Caveat::of(&job(&format!("{number} FROM check_ins")));
        assert_eq!(caveats.contains(&Caveat::Bounded), is_bounded, "{number}");
    }
}

#[test]
fn an_average_or_a_percentile_is_bounded_if_values_are_clamped_at_either_end() {
    for (number, is_bounded) in [
        ("PERCENTILE_CONT(links_scanned_seen, 0.9, contribution_bounds_per_row => (0, 10))", true),
        ("PERCENTILE_CONT(app_version, 0.1, contribution_bounds_per_row => (40, 64))", true),
        ("AVG(app_version, contribution_bounds_per_row => (40, 64))", true),
        ("AVG(app_version, contribution_bounds_per_row => (1, 100))", false),
        ("PERCENTILE_CONT(app_version, 0.9)", false),
        ("PERCENTILE_CONT(links_scanned_seen, 0.9)", false),
        ("AVG(app_version)", false),
        ("PERCENTILE_CONT(hours_covered, 0.5)", false),
        ("AVG(hours_covered)", false),
        ("AVG(IF(platform = 'ios', NULL, app_version))", false),
        ("AVG(NULLIF(app_version, 1))", false),
        ("AVG(IF(platform = 'ios', 20, 5))", false),
    ] {
        let caveats = Caveat::of(&job(&format!("{number} FROM check_ins")));
        assert_eq!(caveats.contains(&Caveat::Bounded), is_bounded, "{number}");
    }
}

/// A row of a phone in Brazil, which adds to none of the selected counts.
struct Quiet([Value; 3]);

impl question::Row for &Quiet {
    fn get(&self, column: &str) -> Option<&Value> {
        ["region", "warnings_seen", "action"].iter().position(|it| *it == column).map(|at| &self.0[at])
    }
}

fn counts_a_quiet_phone(job: &Job) -> bool {
    let row = Quiet([Value::Name("BR".into()), Value::Integer(0), Value::Name("none".into())]);
    let (question, job) = (job.question.parse::<Question>().unwrap(), job.clone().check_for(false).unwrap());
    !question.cells(&job, [&row].into_iter(), &(), || 0).is_empty()
}

#[test]
fn a_job_that_works_with_uploads_has_every_phone_with_a_row_in_them() {
    for what in [
        "COUNTIF(warnings_seen > 0) / uploads FROM check_ins GROUP BY 1",
        "SUM(warnings_seen) / uploads FROM check_ins GROUP BY 1",
        "COUNTIF(sender = 'group') / uploads FROM warnings GROUP BY 1",
        "COUNTIF(warnings_seen > 0) FROM check_ins GROUP BY 1 HAVING uploads > 1000",
        "COUNTIF(warnings_seen > 0) FROM check_ins GROUP BY 1 ORDER BY uploads",
    ] {
        let job = job(&format!("region, {what}"));
        assert!(counts_a_quiet_phone(&job) && !Caveat::bounded_columns(&job)[0], "{what}");
        assert!(Caveat::of(&job).iter().all(|it| it.to_string() != "partial_uploads"), "{what}");
    }
}

#[test]
fn uploads_that_lack_quiet_phones_are_a_lower_bound_and_logged_arithmetic_on_them_is_marked() {
    let job = job("region, COUNTIF(warnings_seen > 0) FROM check_ins GROUP BY 1");
    assert!(!counts_a_quiet_phone(&job));
    assert_eq!(
        (Caveat::bounded_columns(&job), Caveat::of(&job)),
        (vec![true, false], vec![Caveat::OlderApps])
    );
    let derived = vec![("share".into(), Operation::Divide.of([Term::Count(1), Term::Count(0)]))];
    let logged = Job { notes: Notes { derived, ..Notes::of(&job) }.text(), ..job };
    assert!(Caveat::of(&logged).iter().any(|it| it.to_string() == "partial_uploads"));
}

#[test]
fn a_logged_clause_on_such_uploads_is_marked_too() {
    let job = job("region, COUNTIF(warnings_seen > 0) FROM check_ins GROUP BY 1");
    let having = Some(Operation::Less.of([Term::Number(2000.0), Term::Count(0)]));
    let logged = Job { notes: Notes { having, ..Notes::of(&job) }.text(), ..job };
    assert!(Caveat::of(&logged).contains(&Caveat::PartialUploads));
}

#[test]
fn uploads_may_be_selected_where_phones_choose_among_cohorts() {
    let job = job(
        "sender, COUNTIF(action = 'reported', contribution_bounds_per_group => (0, 2)), uploads FROM warnings GROUP BY 1",
    );
    assert!(job.counters.len() == 1 && !Caveat::of(&job).contains(&Caveat::PartialUploads));
}

#[test]
fn a_case_with_no_else_lacks_no_values_of_a_column_however_wide() {
    let wide = schema().replace("to = 64", "to = 60000000");
    for (last, lacks) in [("app_version >= 10", false), ("app_version BETWEEN 10 AND 64", true)] {
        let key = format!("CASE WHEN app_version < 10 THEN 'old' WHEN {last} THEN 'new' END");
        assert_eq!(is_unlisted(&key, "", &wide), lacks, "{key}");
    }
}

#[test]
fn a_filter_or_a_branch_that_no_new_value_reaches_spares_a_key() {
    let grown = |from: &str, to: &str| Some(schema().replace(from, to)).filter(|it| *it != schema()).unwrap();
    let platforms = |more: &str| grown(r#""android", "ios"]"#, &format!(r#""android", "ios"{more}"#));
    let (web, optional) = (platforms(r#", "web"]"#), platforms("]\noptional = true"));
    let (higher, unscored) = (grown("to = 9\n", "to = 20\n"), grown("to = 9\n", "to = 9\noptional = true\n"));
    for (key, filter, schema, lacks) in [
        ("platform", "", &web, true),
        ("platform", "", &optional, true),
        ("platform", "WHERE platform <> 'ios'", &optional, false),
        ("platform", "WHERE platform <> 'ios'", &web, true),
        ("IF(score >= 8, platform, 'other')", "", &higher, false),
        ("IF(score >= 8, platform, 'other')", "", &unscored, false),
        ("IF(score >= 8, platform, 'other')", "", &web, true),
        ("IF(score >= 8, 'other', IF(score > 5, platform, 'other'))", "", &web, true),
        ("IF(platform = 'ios', platform, 'other')", "", &web, false),
        ("IF(score >= 8, 1, score)", "", &higher, false),
        ("IF(score >= 8, 1, score)", "", &unscored, true),
        ("score >= 8", "", &higher, false),
        ("score >= 8", "", &unscored, true),
        // Neither end of the new values passes this filter, but some between them do.
        ("score", "WHERE score < 8 OR score BETWEEN 12 AND 13", &higher, true),
    ] {
        assert_eq!(is_unlisted(key, filter, schema), lacks, "{key} {filter}");
    }
}

#[test]
fn a_list_that_is_too_long_for_its_jobs_entry_lacks_values_once_the_schema_has_more() {
    let web = schema().replace(r#""android", "ios""#, r#""android", "ios", "web""#);
    for (key, filter, lacks) in [
        ("platform", "", true),
        ("platform", "WHERE platform IN ('android', 'ios')", false),
        ("platform", "WHERE platform <> 'ios'", true),
        ("IF(score <= 8, platform, 'ios')", "", true),
    ] {
        let mut job = job(&format!("{key} AS k, COUNT(*) FROM warnings {filter} GROUP BY 1"));
        let count = job.dimensions[0].domain.size();
        job.dimensions[0].domain = protocol::Domain::Listed { blob: Default::default(), count, bytes: 9 };
        let is_unlisted = |schema: &String| {
            Caveat::outgrown(&job, &schema.parse().unwrap())
                .contains(&Caveat::Unlisted { column: "k".into() })
        };
        assert_eq!([&schema(), &web].map(is_unlisted), [false, lacks], "{key} {filter}");
    }
}
