//! Grouping sets add up to their total, however a release is read.

use deployment::Options;
use front::api::ReleaseReport;
use phone::{Action, Columns, Config, Limits, MemoryStorage, Phone, Warning};

use crate::{
    admission::{START, Stage},
    console::{in_a_browser, link},
    defaults::served,
    questions::create,
    releases::Phones,
    running::{persist, to_front, wait_until_offered},
    site::{Site, eventually, has_row},
};

const SETS: &str =
    "region, sender, COUNT(*) AS n FROM warnings GROUP BY GROUPING SETS ((region), (sender), ())";

#[tokio::test(flavor = "multi_thread")]
async fn each_grouping_set_has_a_row_for_what_was_withheld() {
    let stage = Stage::start(Options { no_noise_jobs: true, ..Options::default() }).await;
    let job = create(&stage, "sets", SETS).await;
    stage.advance_to(START).await;
    wait_until_offered(&stage.site, job).await;
    let ((https, front), deployment) = (to_front(&stage.site), stage.site.deployment());
    let config =
        Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::for_tests());
    let phones = Phones { config: config.clone(), https, front };
    for (count, region, sender) in [
        (7, "IN", "group"),
        (5, "IN", "contact"),
        (4, "BR", "group"),
        (1, "BR", "contact"),
        (1, "NG", "group"),
    ] {
        for _ in 0..count {
            let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
            phone.describe(Columns::default().name("region", region)).unwrap();
            let columns = Columns::default().name("sender", sender);
            phone.record(Warning { columns, action: Action::Blocked }).unwrap();
            phones.upload(phone, START.time()).await;
        }
    }
    stage.advance_to(START.plus(2)).await;
    for front in stage.fronts() {
        persist(async || front.release(job, protocol::Slots::starting(START, 1)).await).await;
    }

    let run = |line: &str| eventually(|| stage.site.run(line));
    for table in ["release get sets 1", "release sum sets", "release sum sets --per month"].map(run) {
        for (row, count) in [
            ("(all) (all)", 18),
            ("group (all)", 12),
            ("contact (all)", 6),
            ("(rest) (all)", 0),
            ("(all) IN", 12),
            ("(all) BR", 4),
            ("(all) (rest)", 2),
        ] {
            assert!(
                has_row(&table, &format!("{row} at least {count} ± 0 at least {count} ± 0")),
                "{row}: {table}"
            );
        }
        assert!(!has_row(&table, "group IN"), "{table}");
    }
    assert!(has_row(&run("release sum sets --by"), "at least 18 ± 0 at least 18 ± 0"));
    assert!(has_row(&run("release get sets 1 --compare region=BR,IN"), "(all) +8 ± 0"));
    let json = served(&stage, &format!("/api/jobs/sets/releases/{}/{}", START.0, START.0 + 1)).await;
    let [ours, theirs] = [run("release get sets 1 --json"), json]
        .map(|it| serde_json::from_str::<ReleaseReport>(&it).unwrap());
    assert_eq!((ours.totals, ours.rest), (theirs.totals, theirs.rest));
    let lines = run("release export sets --format jsonl");
    let rows = Vec::from_iter(lines.lines().map(|line| {
        let row: serde_json::Value = serde_json::from_str(line).unwrap();
        ["subtotal", "sender", "region", "n"].map(|name| row[name].to_string().replace('"', "")).join(" ")
    }));
    assert_eq!(
        rows,
        [
            "1 group null 12",
            "1 contact null 6",
            "1 null null 18",
            "1 null IN 12",
            "1 null BR 4",
            "2 null null 2",
            "2 null null 0"
        ]
    );
    assert!(lines.lines().nth(5).unwrap().contains("rest_of:region"), "{lines}");
    let metrics = served(&stage, "/api/metrics").await;
    assert!(metrics.contains(r#"hours="1",region="IN",subtotal="true",column="n"} 12"#), "{metrics}");
    let mut door = stage.site.start("console");
    in_a_browser("subtotals.test.js", &[("LINK", &link(&mut door))]);
}

#[test]
fn a_trial_gives_the_truth_of_each_grouping_set() {
    let site = Site::empty();
    let sets = SETS.replace("region", "platform");
    std::fs::write(
        site.path("sets.sql"),
        format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 2) {sets}"),
    )
    .unwrap();
    let report: serde_json::Value = serde_json::from_str(&site.ok("job try sets.sql --json")).unwrap();
    let rows = report["rows"].as_array().unwrap();
    let [total, by_platform, by_sender] = [(0, false), (1, false), (1, true)].map(|set| {
        let is_in = |row: &&serde_json::Value| {
            (row["labels"].as_array().unwrap().len(), row["grouped_by"].is_array()) == set
        };
        rows.iter().filter(is_in).map(|row| row["numbers"][0]["true"].as_f64().unwrap()).sum::<f64>()
    });
    assert_eq!(report["cohorts"], 7);
    // Each truth is rounded.
    assert!(
        rows.len() == 7 && (total - by_platform).abs() < 4.0 && (total - by_sender).abs() < 4.0,
        "{report}"
    );
}
