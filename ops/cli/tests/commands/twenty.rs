//! The twenty questions of `examples/questions`: on their own, together, in trials, and from whole phones through real aggregators.

use std::{collections::BTreeMap, fs};

use deployment::Options;
use front::api::{NamedSql, why_refused_by_any};
use futures_util::future::join_all;
use phone::{Columns, Config, Event, Limits, MemoryStorage, Phone, Schema};
use query::{Fleet, Width};
use results::ReleaseReport;
use serde_json::Value;

use crate::{
    admission::{START, Stage},
    console::{in_a_browser, link},
    lacks::{log, read, settle},
    releases::Phones,
    running::{to_front, wait_until_offered},
    site::{Site, repository},
};

const SCHEMA: &str = include_str!("../../../../examples/questions/schema.toml");
const PER_PHONE: &str = " per = 'phone',";
/// In so many of a result's largest cohorts, rates must be within so much, and other numbers within this share of the truth.
const LARGEST: usize = 10;
const POINTS: f64 = 0.026;
const SHARE: f64 = 0.1;

fn schema() -> Schema {
    SCHEMA.parse().unwrap()
}

/// The SQL of each, by its name.
fn questions() -> BTreeMap<String, String> {
    let paths = fs::read_dir(repository("examples/questions")).unwrap().map(|it| it.unwrap().path());
    let files = paths.filter(|it| it.extension().is_some_and(|it| it == "sql"));
    files
        .map(|it| (it.file_stem().unwrap().to_str().unwrap().into(), fs::read_to_string(it).unwrap()))
        .collect()
}

#[test]
fn all_fit_in_one_deployment_with_the_jobs_that_measure_them() {
    let all = Vec::from_iter(questions().into_iter().map(|(name, sql)| NamedSql { name, sql }));
    assert_eq!(all.len(), 20);
    assert_eq!(why_refused_by_any(all, &schema(), START.time() - 3600, Fleet::default().parts), None);
}

/// Each was first written with no `per`, and two of them in SQL that is refused.
#[test]
fn each_differs_from_how_it_was_first_written_only_as_tally_advised() {
    let (all, schema) = (questions(), schema());
    for (name, sql) in all.iter().filter(|(_, sql)| sql.contains(PER_PHONE)) {
        let job = query::compile(name, &sql.replace(PER_PHONE, ""), &schema, START).unwrap();
        assert!(Width::advice(&Width::of(&job, &schema, &Fleet::default())).is_some(), "{name}");
    }
    for (name, first, advised) in [
        (
            "03-waves-by-region-hourly",
            "region, TIMESTAMP_TRUNC(event_time, HOUR) AS hour, COUNT(*) AS warnings FROM warnings GROUP BY region, hour",
            "COUNTIF(warnings_recent > 0) / COUNT(*)",
        ),
        (
            "16-turned-off-after-a-warning",
            "w.model_version, COUNTIF(s.turned = 'off') / COUNT(*) AS turned_off FROM warnings w \
             LEFT JOIN settings_changes s USING (phone) WHERE w.action = 'trusted' GROUP BY w.model_version",
            "COUNTIF(step = 2) / COUNTIF(step = 1)",
        ),
    ] {
        let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {first}");
        let refusal = query::compile(name, &sql, &schema, START).unwrap_err();
        assert!(refusal.hint.contains(advised) && all[name].contains(advised), "{refusal}");
    }
}

/// The worst of the largest cohorts of a trial's `report`, as a multiple of what is allowed. A rate is judged by its interval and by
/// its error. Any other number is judged by its error, and in the second figure by its interval too.
fn worst_of(report: &Value) -> [f64; 2] {
    let mut rows = Vec::from_iter(report["rows"].as_array().unwrap());
    rows.sort_by_key(|row| std::cmp::Reverse(row["uploads"].as_u64()));
    let judged = |(number, column): (&Value, &Value)| {
        let (Some(truth), found) = (number["true"].as_f64(), &number["released"]) else { return [0.0; 2] };
        let [Some(value), Some(low), Some(high)] = ["value", "low", "high"].map(|it| found[it].as_f64())
        else {
            return [f64::INFINITY; 2];
        };
        let (error, margin) = ((value - truth).abs(), (high - low) / 2.0);
        // A quotient of two tests is a rate too.
        match column["kind"] == "rate" || column["kind"] == "measure" && high <= 1.0 {
            true => [error.max(margin) / POINTS; 2],
            false => [error, error.max(margin)].map(|it| it / (SHARE * truth.abs())),
        }
    };
    let numbers = rows[..LARGEST.min(rows.len())].iter().flat_map(|row| {
        row["numbers"].as_array().unwrap().iter().zip(report["columns"].as_array().unwrap()).map(judged)
    });
    numbers.reduce(|a, b| [a[0].max(b[0]), a[1].max(b[1])]).unwrap_or([f64::INFINITY; 2])
}

/// Each trial has fresh noise, so this counts and does not judge. `AS_FIRST_WRITTEN=1` leaves `per` out.
#[test]
#[ignore = "twenty trials of 40 million phones take minutes; `make twenty-questions` runs it"]
fn in_trials_of_forty_million() {
    let (site, mut passed) = (Site::empty(), [0; 2]);
    fs::write(site.path("schema.toml"), SCHEMA).unwrap();
    for (name, sql) in questions() {
        let left_out = if std::env::var_os("AS_FIRST_WRITTEN").is_some() { PER_PHONE } else { "\0" };
        fs::write(site.path("job.sql"), sql.replace(left_out, "")).unwrap();
        let report: Value =
            serde_json::from_str(&site.ok("job try job.sql --schema schema.toml --json")).unwrap();
        assert_eq!(report["source"]["fleet"], 40_000_000);
        let worst = worst_of(&report);
        println!(
            "{name}: {worst:.2?} of what is allowed; each phone counted {:.0} times",
            report["scale"].as_f64().unwrap()
        );
        passed.iter_mut().zip(worst).for_each(|(count, worst)| *count += u32::from(worst <= 1.0));
    }
    println!("{} can be acted on, and {} by their intervals alone", passed[0], passed[1]);
}

/// What the phone at this `place` recorded yesterday. The first four of twelve are busy, and overrule their warnings.
fn events(place: usize) -> Vec<Event> {
    let (is_busy, none) = (place < 4, Columns::default);
    let warning = none()
        .name("action", if is_busy { "trusted" } else { "blocked" })
        .name("category", "lookalike")
        .name("sender", "business")
        .integer("score", 70)
        .integer("opened_details", 1)
        .domain("link_domain", "https://pay.parcel-fee.co.uk/");
    let scan = none()
        .integer("latency_ms", if is_busy { 900 } else { 12 })
        .integer("flagged", 1)
        .integer("shadow_flagged", 0);
    let each = [("warnings", warning), ("scans", scan)];
    let mut all = Vec::from_iter((0..if is_busy { 4 } else { 1 }).flat_map(|_| each.clone()));
    all.push((
        "scam_reports",
        none().name("category", "payment").name("sender", "group").integer("was_warned", is_busy.into()),
    ));
    all.push(("model_loads", none().name("result", if is_busy { "timeout" } else { "ok" })));
    all.extend((place < 3).then(|| ("settings_changes", none().name("turned", "off"))));
    let at = |(step, (table, columns))| Event::new(table, columns).at(START.time() - 6 * 3600 + step);
    (0..).zip(all).map(at).collect()
}

/// The labels of the only row, and then each selected count's total as it was released, and each measure or else its totals.
fn numbers(report: &ReleaseReport) -> String {
    let [row] = &report.rows[..] else { panic!("{report:?}") };
    let total = |at: usize| {
        let wide =
            report.columns.iter().position(|it| it.name == format!("{}_wide", report.columns[at].name));
        row.estimates[wide.unwrap_or(at)].value.to_string()
    };
    let unknown = || format!("{}/{}", row.estimates[1].value, row.estimates[2].value);
    let measures = row.measures.iter().map(|it| it.map_or_else(unknown, |it| format!("{:.2}", it.value)));
    Vec::from_iter(
        row.labels.iter().map(ToString::to_string).chain(report.counts().map(total)).chain(measures),
    )
    .join(" ")
}

/// No job has noise, and each lasts one day.
#[tokio::test(flavor = "multi_thread")]
async fn all_are_answered_together_by_whole_phones() {
    let stage =
        Stage::start(Options { no_noise_jobs: true, schema: SCHEMA.into(), ..Options::default() }).await;
    let mut last = log(&stage, query::coverage::job("coverage", START, &schema())).await;
    for (name, sql) in questions() {
        let sql = sql.replace(", releases = '1w'", "").replace(", releases = '1h'", "");
        let sql = sql.replace("renew = TRUE", "days = 1, start = '2030-01-01'");
        last = log(&stage, query::compile(&name, &sql, &schema(), START).unwrap()).await;
    }
    let now = START.plus(12);
    for slot in [START, now] {
        stage.advance_to(slot).await;
        wait_until_offered(&stage.site, last).await;
    }
    let (deployment, (https, front)) = (stage.site.deployment(), to_front(&stage.site));
    let config =
        Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::for_tests());
    let phones = Phones { config: config.with_schema(schema()), https, front };
    let upload = |place: usize| {
        let mut phone = Phone::open(phones.config.clone(), MemoryStorage::default()).unwrap();
        let names = [
            ("platform", "ios"),
            ("device_tier", "low"),
            ("arm", "control"),
            ("language", "pt"),
            ("region", "BR"),
        ];
        let columns = Columns::default().integer("model_version", 4).integer("app_version", 6);
        phone.describe(names.into_iter().fold(columns, |all, (column, it)| all.name(column, it))).unwrap();
        phone.name_domains(true).unwrap();
        phone.record_events(events(place)).unwrap();
        phones.upload(phone, now.time())
    };
    join_all((0..12).map(upload)).await;
    let names = Vec::from_iter(questions().into_keys());
    settle(&stage, START.plus(24), &Vec::from_iter(names.iter().map(String::as_str))).await;

    let found = Vec::from_iter(names.iter().map(|name| {
        let mut report = read(&stage, &format!("get {name} 1"));
        // The phones with one warning, and not the busy ones.
        report.rows.truncate(if name.starts_with("17") { 1 } else { usize::MAX });
        format!("{} {}", &name[..2], numbers(&report))
    }));
    // Two thirds of the 24 warnings were overruled, and a third of each phone's on average.
    let expected = [
        "01 4 pt 24 12 0.33",
        "02 4 12 0.33 0.00",
        "03 BR 0.00",
        "04 parcel-fee.co.uk 24",
        "05 parcel-fee.co.uk BR 24",
        "06 ios 24 24 8 0",
        "07 BR 12",
        // Each is somewhere in its bucket, which for 900 is from 871 to 949.
        "08 4 low 12.25 937.65 947.13",
        // So few phones may all be at the cap, for all that the totals show.
        "09 4 BR 24/24",
        "10 4 payment 12 0.67",
        "11 4 70 0.33",
        "12 pt 24 24 0",
        "13 4 ios 12",
        "14 4 low 12 0.33",
        "15 control 24 12 0.67",
        "16 4 0.75",
        "17 1 8",
        "18 2029-12-31 BR lookalike 24",
        "19 BR 24 12 0.33",
        "20 parcel-fee.co.uk 24 0.33",
    ];
    assert_eq!(found, expected);
    let mut door = stage.site.start("console");
    in_a_browser("forms.test.js", &[("LINK", &link(&mut door))]);
}
