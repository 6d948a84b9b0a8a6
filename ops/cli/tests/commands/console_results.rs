//! The console shows the numbers that the command line and the exports give, for every kind of job.

use front::api::Role;
use phone::{Action, Columns, Config, Event, Limits, MemoryStorage, Phone, Warning};
use protocol::Slot;

use crate::{
    admission::{START, Stage},
    console::{in_a_browser, link},
    lacks,
    questions::create,
    releases::Phones,
    running::{persist, to_front, wait_until_offered},
    site::TALLY,
};

const JOBS: [(&str, &str); 6] = [
    ("ages", "platform, hours_ago, COUNT(*) AS n FROM warnings WHERE hours_ago IN (5, 6) GROUP BY ALL"),
    ("counts", "model_version, region, COUNT(*) AS n FROM warnings GROUP BY ALL"),
    (
        "rates",
        "model_version, platform, region, COUNT(*) AS n, COUNT(*) / 24 AS hourly, 100 * share AS percent, \
         COUNTIF(action = 'trusted', contribution_bounds_per_group => (0, 1)) / COUNT(*) AS share, \
         ROUND(share, 1) AS rounded, 2 * n AS n_per_1000 \
         FROM warnings GROUP BY ALL",
    ),
    ("rollup", "model_version, platform, region, COUNT(*) AS n FROM warnings GROUP BY ROLLUP (1, 2, 3)"),
    (
        "scores",
        "model_version, platform, AVG(score) AS mean, PERCENTILE_CONT(score, 0.5) AS median FROM warnings GROUP BY 1, 2",
    ),
    (
        "top",
        "model_version, region, COUNT(*) AS n FROM warnings GROUP BY 1, 2 HAVING n > 5 ORDER BY n DESC LIMIT 2",
    ),
];
const BY_DAY: &str = "event_date, model_version, region, COUNT(*) AS n, n / 10 AS tenth FROM warnings GROUP BY ALL HAVING n > 20";

/// A model, a platform and a region; how many phones have them; and how many of those trusted their warning.
type Crowd = (i64, &'static str, &'static str, u32, u32);

/// On Android the models are alike in each region. On iOS the newer one is trusted 20 points more often in each.
const CROWDS: [Crowd; 11] = [
    (3, "android", "IN", 20, 4),
    (3, "android", "BR", 10, 4),
    (3, "android", "ID", 10, 9),
    (4, "android", "IN", 10, 2),
    (4, "android", "BR", 20, 8),
    (4, "android", "ID", 1, 1),
    (3, "ios", "IN", 60, 12),
    (3, "ios", "BR", 40, 16),
    (3, "ios", "ID", 10, 9),
    (4, "ios", "IN", 40, 16),
    (4, "ios", "BR", 40, 24),
];

/// For each job's other release.
const OTHERS: [Crowd; 5] = [
    (3, "android", "IN", 8, 6),
    (3, "ios", "BR", 12, 3),
    (4, "android", "IN", 24, 5),
    (4, "android", "BR", 7, 7),
    (4, "ios", "BR", 9, 1),
];

/// Each phone was warned five or six hours before `slot`.
async fn check_in(stage: &Stage, slot: Slot, crowds: &[Crowd]) {
    let ((https, front), deployment) = (to_front(&stage.site), stage.site.deployment());
    let config =
        Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::for_tests())
            .with_schema(phone::Schema::EXAMPLE.parse().unwrap());
    let phones = Phones { config: config.clone(), https, front };
    for (model, platform, region, count, trusting) in crowds.iter().copied() {
        for number in 0..count {
            let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
            let own = Columns::default().name("platform", platform).name("region", region);
            phone.describe(own.integer("model_version", model)).unwrap();
            let columns = Columns::default().integer("score", (5 + number % 5).into());
            let action = if number < trusting { Action::Trusted } else { Action::Blocked };
            let evening = slot.time() - 3600 * u64::from(5 + number % 2);
            phone.record_events(vec![Event::from(Warning { columns, action }).at(evening)]).unwrap();
            phones.upload(phone, slot.time()).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_chart_the_tables_the_csv_and_the_command_agree_under_every_filter() {
    let stage = lacks::start().await;
    let days = lacks::create(&stage, "days", "days = 3", BY_DAY).await;
    let mut ids = Vec::new();
    for (name, what) in JOBS {
        ids.push(create(&stage, name, what).await);
    }
    stage.advance_to(START).await;
    wait_until_offered(&stage.site, *ids.last().unwrap()).await;
    check_in(&stage, START, &OTHERS).await;
    stage.advance_to(START.plus(1)).await;
    check_in(&stage, START.plus(1), &CROWDS).await;
    stage.advance_to(START.plus(3)).await;
    for (name, _) in JOBS {
        for number in [1, 2] {
            stage.site.ok(&format!("release get {name} {number} --wait"));
        }
    }
    let (mut door, folder) =
        (stage.site.start("console"), stage.site.path("tally-local").display().to_string());
    let settings = [("LINK", &*link(&mut door)), ("TALLY", TALLY), ("TALLY_DIR", &folder)];
    let browse = |steps, more: (&str, &str)| in_a_browser(steps, &[&settings[..], &[more]].concat());
    let names = JOBS.map(|it| it.0).join(" ");
    browse("agreement.test.js", ("JOBS", &*names));
    in_a_browser("results.test.js", &settings);

    // That has made the schema grow.
    check_in(&stage, START.plus(3), &CROWDS).await;
    stage.advance_to(START.plus(5)).await;
    for (name, _) in JOBS {
        stage.site.ok(&format!("release get {name} 4 --wait"));
    }
    in_a_browser("grown.test.js", &settings);

    stage.advance_to(START.plus(24)).await;
    wait_until_offered(&stage.site, days).await;
    check_in(&stage, START.plus(24), &OTHERS).await;
    stage.advance_to(START.plus(26)).await;
    persist(async || stage.api.retire_job(days).await).await;
    lacks::settle(&stage, START.plus(48), &["coverage", "days"]).await;
    browse("agreement.test.js", ("JOBS", "days"));

    let token = stage.site.deployment().token(Role::Reader).unwrap();
    let mut readers_door = stage.site.start(&format!("console --token {}", token.reveal()));
    browse("reader.test.js", ("LINK", &link(&mut readers_door)));
}
