//! Jobs that count phones and their steps: in a trial, and from whole phones through real aggregators.

use std::{fmt::Write, fs};

use futures_util::future::join_all;
use phone::{Columns, Config, Event, Limits, MemoryStorage, Phone, Schema};
use query::Caveat;
use serde_json::Value;

use crate::{
    admission::START,
    lacks::{answered, create, first, log, read, settle, start},
    releases::Phones,
    running::{to_front, wait_until_offered},
    site::Site,
};

const SCANNED_LATER: &str = "COUNTIF(step = 1) AS trusted, COUNTIF(step = 2) AS scanned_later \
                             FROM STEPS(warnings(action = 'trusted'), links_scanned)";

/// The true counts of the first row.
fn tried(site: &Site, rest: &str, arguments: &str) -> Vec<f64> {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 2, releases = '1w') {rest}");
    fs::write(site.path("job.sql"), sql).unwrap();
    let report: Value =
        serde_json::from_str(&site.ok(&format!("job try job.sql {arguments} --json"))).unwrap();
    assert_eq!(report["shares"]["released"], 1.0, "{report}");
    report["rows"][0]["numbers"].as_array().unwrap().iter().map(|it| it["true"].as_f64().unwrap()).collect()
}

#[test]
fn a_trial_follows_each_phone_of_a_file_across_its_days_and_tables() {
    let (site, mut csv) = (Site::empty(), "phone,time,table,action\n".to_owned());
    for phone in 0..4000 {
        // A quarter scan a link only before they trust a warning. The file is not in order.
        let scans = [&[1, 1][..], &[3], &[1, 3, 3], &[1, 3, 5]][phone % 4];
        scans.iter().for_each(|day| writeln!(csv, "{phone},2030-01-0{day} 09:00,links_scanned,").unwrap());
        writeln!(csv, "{phone},2030-01-02 10:00,warnings,trusted\n{phone},2030-01-01 08:00,warnings,blocked")
            .unwrap();
    }
    fs::write(site.path("events.csv"), &csv).unwrap();
    let truth = |rest| tried(&site, rest, "--events events.csv");
    assert_eq!(truth(SCANNED_LATER), [4000.0, 3000.0]);
    assert_eq!(truth("COUNT(DISTINCT phone) FROM links_scanned"), [4000.0]);
    assert_eq!(truth("COUNTIF(step = 2), COUNT(*) AS days FROM DAYS(links_scanned)"), [2000.0, 7000.0]);

    truth(SCANNED_LATER);
    fs::write(site.path("events.csv"), csv.replace("table", "kind")).unwrap();
    let refusal = site.run("job try job.sql --events events.csv").unwrap_err();
    assert!(refusal.to_string().contains("needs a column named table"), "{refusal}");
}

#[test]
fn a_simulated_fleet_has_as_many_distinct_phones_as_phones() {
    assert_eq!(tried(&Site::empty(), "COUNT(DISTINCT phone) FROM check_ins", "--phones 20000"), [20_000.0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_phone_is_once_in_each_release_and_a_sum_says_so() {
    let stage = start().await;
    let options = "days = 4, releases = '2d'";
    create(&stage, "actives", options, "COUNT(DISTINCT phone) FROM links_scanned").await;
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, {options}) {SCANNED_LATER}");
    let schema = Schema::EXAMPLE.parse().unwrap();
    for roll in
        query::rolls::lacking(&query::compile("a", &sql, &schema, START).unwrap(), START.day(), &schema, &[])
    {
        log(&stage, roll).await;
    }
    let last = create(&stage, "later", options, SCANNED_LATER).await;
    let (deployment, (https, front)) = (stage.site.deployment(), to_front(&stage.site));
    let config =
        Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::for_tests());
    let phones = Phones { config: config.with_schema(schema), https, front };
    let mut fleet = [(); 11].map(|()| Phone::open(phones.config.clone(), MemoryStorage::default()).unwrap());
    for day in 0..4 {
        let now = START.plus(24 * day + 12);
        for slot in [now.day().slots().start, now] {
            stage.advance_to(slot).await;
            wait_until_offered(&stage.site, last).await;
        }
        // Each trusts a warning once, after it has scanned a link. Seven go on scanning.
        for (place, phone) in fleet.iter_mut().enumerate() {
            let scan = (day == 0 || place < 7).then(|| Event::new("links_scanned", Columns::default()));
            let warning =
                (day == 0).then(|| Event::new("warnings", Columns::default().name("action", "trusted")));
            phone
                .record_events(scan.into_iter().chain(warning).map(|it| it.at(now.time() - 86_400)).collect())
                .unwrap();
        }
        join_all(fleet.iter_mut().map(|phone| phones.upload(phone, now.time()))).await;
    }
    settle(&stage, START.plus(96), &["actives", "later"]).await;
    let [earlier, later, sum] = ["get actives 1", "get actives 2", "sum actives"].map(|it| read(&stage, it));
    assert_eq!([&earlier, &later, &sum].map(|it| first(it).0), [11, 7, 18]);
    assert_eq!([&earlier, &sum].map(|it| it.caveats.contains(&Caveat::RepeatedPhones)), [false, true]);
    assert_eq!(answered(&earlier), (11, [1.0; 2], false));
    let steps = read(&stage, "get later 1");
    assert_eq!(Vec::from_iter(steps.rows[0].estimates[1..].iter().map(|it| it.value)), [11, 7]);

    let mut console = stage.site.start("console");
    let link = crate::console::link(&mut console);
    tokio::task::block_in_place(|| crate::console::in_a_browser("steps.test.js", &[("LINK", &link)]));
}
