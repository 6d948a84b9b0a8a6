//! Results and sums of a job that has the cohort `(other)`.

use protocol::{CheckedJob, Day, Hash, Release, Row, Slot};
use query::{Caveat, Schema};
use question::{OTHER, Value};

use crate::{Context, Format, Lack, ReleaseReport, Table, label, sum};

const SCHEMA: &str = "column = [{ name = 'platform', of = 'phone', values = ['android', 'ios'] },
                                { name = 'model', of = 'phone', from = 1, to = 2 }]";
const LISTED: [[u64; 2]; 4] = [[0, 0], [0, 1], [1, 0], [1, 1]];

/// A release in which the cohorts at these `positions` each count 1,000.
fn released(rest: &str, positions: &[[u64; 2]], schema_now: &str) -> (CheckedJob, ReleaseReport) {
    let sql = format!(
        "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) platform, model, COUNT(*) AS n{rest}"
    );
    let job = query::compile("a", &sql, &SCHEMA.parse().unwrap(), Slot(0)).unwrap().check_for(false).unwrap();
    let row = |at: &[u64; 2]| Row { cohort: job.cohort(at).into(), values: vec![1000, 1000, 1000, 0] };
    let mut rows = Vec::from_iter(positions.iter().map(row));
    rows.sort_by_key(|it| it.cohort);
    let release = Release { salt: Hash::default(), job: job.id(), slots: Day(0).slots(), rows };
    let context = Context {
        caveats: Caveat::outgrown(&job, &schema_now.parse::<Schema>().unwrap()),
        ..Context::default()
    };
    let domains = Vec::from_iter(job.dimensions.iter().map(|it| it.domain.clone()));
    let report = label(&job, &domains, &release, Hash::default(), context).unwrap();
    (job, report)
}

/// Each platform's count, with what it lacks.
fn by_platform(more: &[[u64; 2]], schema_now: &str) -> Vec<(i64, Vec<Lack>)> {
    let (job, report) = released(" FROM warnings GROUP BY ALL", &[&LISTED, more].concat(), schema_now);
    let sum = sum(&[(&job, &report)], &[], Some(&["platform".into()]), Default::default()).unwrap();
    assert_eq!(sum.withheld, Some(0));
    sum.rows.iter().map(|row| (row.estimates[1].value, row.lacks.iter().copied().collect())).collect()
}

#[test]
fn a_healthy_sum_has_no_mark_though_the_cohort_is_withheld() {
    assert_eq!(released(" FROM warnings GROUP BY ALL", &LISTED, SCHEMA).1.withheld, Some(0));
    assert_eq!(by_platform(&[], SCHEMA), [(2000, vec![]), (2000, vec![])]);
}

/// An earlier SDK leaves such rows out, and nothing measures how many phones have one.
#[test]
fn a_sum_has_it_and_is_a_lower_bound_once_it_is_released_or_the_schema_has_grown() {
    let lacking = |count| (count, vec![Lack::Values]);
    assert_eq!(by_platform(&[[0, 2]], SCHEMA), [lacking(3000), (2000, vec![Lack::Cohorts, Lack::Values])]);
    assert_eq!(by_platform(&[[2, 0], [2, 1]], SCHEMA), [(2000, vec![]), (2000, vec![]), lacking(2000)]);
    assert_eq!(by_platform(&[], &SCHEMA.replace("to = 2", "to = 3")), [lacking(2000), lacking(2000)]);
    let (_, report) = released(" FROM warnings GROUP BY ALL", &[[0, 1], [0, 2]], SCHEMA);
    assert_eq!(Vec::from_iter(report.rows.iter().map(|it| it.estimates[1].at_least)), [false, true]);
}

#[test]
fn it_is_never_taken_for_a_number() {
    let rest = ", n * IF(model > 1, 2, 1) AS a, IF(platform = 'ios', n, 0) AS b FROM warnings GROUP BY ROLLUP (1, 2)";
    let (job, report) = released(rest, &[[1, 1], [1, 2], [2, 3]], SCHEMA);
    let other = || Value::Name(OTHER.into());
    assert_eq!([&report.rows[1].labels[1..], &report.totals[0].labels], [[other()], [other()]]);
    let measures =
        |row: &crate::LabelledRow| Vec::from_iter(row.measures.iter().map(|it| it.map(|it| it.value)));
    assert_eq!(
        Vec::from_iter(report.rows.iter().map(measures)),
        [[Some(2000.0), Some(1000.0)], [None, Some(1000.0)]]
    );

    let mut table = Table::default();
    table.add_rows(&job, &report).unwrap();
    let lines = String::from_utf8(table.write(Format::JsonLines)).unwrap();
    let exported = lines.lines().map(|line| {
        let row: serde_json::Value = serde_json::from_str(line).unwrap();
        let own = row["caveats"].as_str().unwrap().split(' ').filter(|it| it.starts_with("other:"));
        format!("{} {} {}", row["platform"], row["model"], String::from_iter(own))
    });
    assert_eq!(
        Vec::from_iter(exported),
        [r#""ios" 2 "#, r#""ios" null other:model"#, r#""(other)" null other:platform"#]
    );
}
