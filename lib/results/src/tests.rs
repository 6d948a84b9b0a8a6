//! One release in each of its forms.

use protocol::{CheckedJob, Hash, Release, Row, Slot, Slots};
use query::{Caveat, Interval};
use serde_json::{Value as Json, json};

use super::*;

const TWO_THIRDS: Interval = Interval { value: 0.667, low: 0.65, high: 0.684 };

fn job(what: &str) -> CheckedJob {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {what}");
    query::compile("a", &sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(0))
        .unwrap()
        .check_for(false)
        .unwrap()
}

/// Of the job's first two cohorts, with no caveats.
fn release(job: &CheckedJob) -> ReleaseReport {
    let domains = Vec::from_iter(job.dimensions.iter().map(|it| it.domain.clone()));
    let values =
        |count| Vec::from_iter(job.counters.iter().map(|it| if it.name == "cut" { 0 } else { count }));
    let row =
        |cohort: u64, count| Row { cohort: cohort.into(), values: [vec![count], values(count)].concat() };
    let rows = vec![row(0, 40_000), row(1, 10_000)];
    let release = Release { salt: Hash::default(), job: job.id(), slots: Slots::starting(Slot(0), 24), rows };
    let coverage = Coverage { check_ins: 1_000_000, ..Coverage::default() };
    let report = label(job, &domains, &release, Hash::default(), Context { coverage, ..Context::default() });
    ReleaseReport { caveats: Vec::new(), answered: Some(query::coverage::ALL), ..report.unwrap() }
}

fn exported(job: &CheckedJob, report: ReleaseReport, query: &str) -> Vec<Json> {
    let mut export = Export::new([job].into_iter(), ExportQuery::parse(query).unwrap()).unwrap();
    export.add(job, report).unwrap();
    let lines = String::from_utf8(export.finish(&[]).unwrap().write(Format::JsonLines)).unwrap();
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn heading(jobs: &[&CheckedJob], query: &str) -> Vec<String> {
    let export = Export::new(jobs.iter().copied(), ExportQuery::parse(query).unwrap()).unwrap();
    let csv = String::from_utf8(export.finish(&[]).unwrap().write(Format::Csv)).unwrap();
    csv.trim().split(',').map(String::from).collect()
}

fn page(job: &CheckedJob, report: &ReleaseReport) -> String {
    Samples::page(&[Box::new(Samples::of(job, report, 0))])
}

#[test]
fn the_headline_says_who_answered_and_names_the_largest_caveat() {
    let healthy = release(&job("platform, COUNT(*) AS n FROM warnings GROUP BY 1"));
    let line = |change: &dyn Fn(&mut ReleaseReport)| {
        let mut report = healthy.clone();
        change(&mut report);
        report.headline().to_string()
    };
    let all = "100.0% of 1000000 check-ins answered.";
    assert_eq!(line(&|_| ()), format!("{all} No caveats."));
    assert_eq!(line(&|it| it.answered = None), "An unknown share of 1000000 check-ins answered. No caveats.");
    assert_eq!(line(&|it| it.coverage.check_ins = 0), "No phone checked in. No caveats.");
    assert_eq!(line(&|it| it.hours_missed = 6), format!("{all} Caveat: hours_missed, 25.0% of its hours."));
    assert_eq!(
        line(&|it| it.rows[1].beyond_bounds = Some(500)),
        format!("{all} Caveat: beyond_bounds, 5.0% of the uploads in its worst row.")
    );
    let lost = |hours| Caveat::MissingReleases { standing: "lost".into(), hours };
    for (caveats, largest) in [
        (vec![Caveat::SharedLimit, lost(1), Caveat::Partial], "partial, 33.3% of check-ins"),
        (vec![Caveat::SharedLimit, Caveat::Partial, lost(12)], "missing_releases:lost, 50.0% of its hours"),
        (vec![Caveat::OlderApps, lost(1), Caveat::Bounded], "bounded, of unknown size"),
        (vec![lost(12), Caveat::Bounded, Caveat::MayBeMiscompiled], "may_be_miscompiled, of unknown size"),
    ] {
        assert_eq!(
            line(&|it| (it.answered, it.caveats) = (Some(TWO_THIRDS), caveats.clone())),
            format!("66.7% (65.0% to 68.4%) of 1000000 check-ins answered. Largest of 3 caveats: {largest}.")
        );
    }
}

#[test]
fn every_format_has_the_headline_the_partial_rows_their_phone_days_and_the_limits() {
    let job = job("region, SUM(score) AS scores FROM warnings WHERE sender LIKE 's%' GROUP BY 1");
    let mut report =
        ReleaseReport { answered: Some(TWO_THIRDS), caveats: vec![Caveat::Partial], ..release(&job) };
    (report.rows[0].partial, report.rows[0].phone_days) = (true, Some(Interval::exactly(500.0)));
    let headline = report.headline().to_string();

    let presented = serde_json::to_value(Presented::of(&job, report.clone())).unwrap();
    assert_eq!(presented["headline"], headline);
    let [limit] = &presented["limits"].as_array().unwrap()[..] else { panic!("{presented}") };
    assert_eq!(json!([limit["column"], limit["from"], limit["to"]]), json!(["score", 5, 9]));

    let names = ["headline", "answered", "answered_low", "limits", "partial", "region_phone_days"];
    let rows =
        Vec::from_iter(exported(&job, report.clone(), "").iter().map(|row| json!(names.map(|it| &row[it]))));
    let expected = |partial, days: Option<f64>| json!([headline, 0.667, 0.65, "score:5..9", partial, days]);
    assert_eq!(rows, [expected(1, Some(500.0)), expected(0, None)]);
    let mut table = Table::default();
    table.add_rows(&job, &report).unwrap();
    for format in [Format::Csv, Format::Parquet] {
        assert!(String::from_utf8_lossy(&table.write(format)).contains(&headline), "{format:?}");
    }

    let page = page(&job, &report);
    for line in [
        r#"tally_result_answered_ratio_low{name="a",hours="24"} 0.65"#,
        r#"tally_result_largest_caveat{name="a",hours="24",caveat="partial"} 1"#,
        r#"tally_result_caveat_size_ratio{name="a",hours="24",caveat="partial"} 0.33"#,
        r#"tally_result_partial{name="a",hours="24",region="IN"} 1"#,
        r#"tally_result_region_covered_seconds{name="a",hours="24",region="IN"} 43200000"#,
        r#"tally_result_limit_high{name="a",hours="24",column="score"} 9"#,
    ] {
        assert!(page.contains(line), "{line} is not in {page}");
    }
    assert_eq!(page.matches("\ntally_result_partial{").count(), 1);
}

#[test]
fn a_rate_is_named_by_its_job_alone_and_is_empty_where_the_old_one_falls_back() {
    for (what, by, name) in [
        ("region, COUNT(*) AS n FROM warnings GROUP BY 1", "", "n_per_1000_region_phone_days"),
        ("region, COUNT(*) AS n FROM warnings GROUP BY 1", "by=", "n_per_1000_fleet_phone_days"),
        ("platform, COUNT(*) AS n FROM warnings GROUP BY 1", "", "n_per_1000_fleet_phone_days"),
        ("region, COUNT(*) AS n FROM check_ins GROUP BY 1", "", "n_per_1000_check_ins"),
    ] {
        let job = job(what);
        let names = heading(&[&job], by);
        let rates = names.iter().filter(|it| it.starts_with("n_per_1000_") && it.ends_with("s_low"));
        assert!(rates.eq([&format!("{name}_low")]), "{what}: {names:?}");
        // Nothing measures this release's phone-days.
        let row = &exported(&job, release(&job), by)[0];
        assert!(row["n_per_1000"].is_f64() && row["denominator"] == "check_ins", "{row}");
        assert_eq!(
            row[name],
            if name.ends_with("check_ins") { row["n_per_1000"].clone() } else { Json::Null }
        );
    }
    let job = job("region, COUNT(*) AS n FROM check_ins GROUP BY 1");
    let line = r#"tally_result_rate{name="a",hours="24",region="IN",column="n_per_1000_check_ins"} 40"#;
    assert!(page(&job, &release(&job)).contains(line));
}

#[test]
fn an_estimate_for_each_hour_says_that_it_is_of_the_whole_fleet_and_keeps_its_old_name_too() {
    let job = job("region, COUNT(*) AS n FROM warnings WHERE hours_ago <= 1 GROUP BY 1");
    let (row, page) = (&exported(&job, release(&job), "")[0], page(&job, &release(&job)));
    let value = &row["n_per_hour_per_1000_fleet_phones"];
    assert!(value.is_f64() && *value == row["n_per_hour_per_1000"], "{row}");
    for (metric, name) in [("result", "per_1000"), ("result_rate", "per_1000_fleet_phones")] {
        let line = format!(
            r#"tally_{metric}{{name="a",hours="24",region="IN",column="n_per_hour_{name}"}} {value}"#
        );
        assert!(page.contains(&line), "{line} is not in {page}");
    }
}

#[test]
fn the_columns_that_earlier_releases_exported_keep_their_names_and_places() {
    let [first, second] = ["n", "answered"].map(|it| job(&format!("COUNT(*) AS {it} FROM check_ins")));
    let established = "job_id subtotal release_start release_end hours_missed caveats uploads uploads_low uploads_high \
        n n_low n_high can_answer uploads_at_least n_at_least check_ins denominator base \
        n_per_1000 n_per_1000_low n_per_1000_high n_per_1000_at_least answered answered_low answered_high answered_at_least \
        answered_per_1000 answered_per_1000_low answered_per_1000_high answered_per_1000_at_least n_per_1000_check_ins";
    let names = heading(&[&first, &second], "").join(" ");
    assert!(names.starts_with(established) && names.contains(" answered_ answered_low_ "), "{names}");
}

#[test]
fn an_export_by_some_dimensions_has_the_sums_numbers() {
    let job = job("platform, sender, COUNT(*) AS n FROM warnings GROUP BY 1, 2");
    let by = ["platform".to_owned()];
    let total =
        sum(&[(&job, &release(&job))], &[], Some(&by), Selection::default()).unwrap().rows[0].estimates[1];
    let [row] = &exported(&job, release(&job), "by=platform")[..] else { panic!("it has several rows") };
    assert_eq!(
        json!([row["platform"], row.get("sender"), row["subtotal"], row["n"], row["n_high"]]),
        json!(["android", null, 0, total.value, total.high])
    );
    let unknown = Export::new([&job].into_iter(), ExportQuery::parse("by=region").unwrap());
    assert_eq!(unknown.err().unwrap().to_string(), "the job does not group by region");
}
