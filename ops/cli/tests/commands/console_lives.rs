//! The console over five days in which jobs renew, are retired and change their questions. Nothing is mocked.

use std::fs;

use futures_util::future::join_all;
use phone::{Columns, Config, Event, Limits, MemoryStorage, Phone, Warning};
use protocol::Hash;
use tokio::task::JoinHandle;

use crate::{
    admission::{START, Stage},
    console::{in_a_browser, link},
    lacks::{create, settle, start},
    releases::Phones,
    running::{persist, to_front, wait_until_offered},
    site::{TALLY, eventually},
};

const DATED: &str =
    "event_date, platform, COUNT(*) AS n FROM warnings GROUP BY ALL HAVING n > 7 ORDER BY n DESC LIMIT 3";
/// These have no noise.
const EXACT: [(&str, &str, &str); 6] = [
    ("dated", "days = 7", DATED),
    ("hourly", "days = 3, releases = '1h'", "COUNT(*) AS n FROM check_ins"),
    (
        "shares",
        "days = 1",
        "model_version, COUNTIF(warnings_seen > 0) AS warned, warned / COUNT(*) AS share, ROUND(share, 1) AS rounded, \
         COUNT(*) / 24 AS hourly, 2000 * warned / COUNT(*) AS warned_per_1000 FROM check_ins GROUP BY ALL",
    ),
    ("models", "days = 5", "SUM(model_version) AS n FROM check_ins"),
    ("regions", "days = 5", "region, COUNT(*) AS n FROM warnings GROUP BY ALL"),
    ("platforms", "days = 5", "model_version, platform, COUNT(*) AS n FROM warnings GROUP BY ALL"),
];
/// These have a budget to spend.
const NOISY: [(&str, &str); 4] = [
    ("weekly", "epsilon = 0.5, days = 14, releases = '1d, 2d'"),
    ("renewing", "epsilon = 0.2, days = 2, renew = TRUE"),
    ("long", "epsilon = 0.5, days = 399"),
    ("slight", "epsilon = 0.004, days = 1"),
];
/// A model, a platform and a region; how many phones have them; and how many of those were warned the evening before.
const CROWDS: [(i64, &str, &str, u32, u32); 3] =
    [(3, "android", "IN", 10, 6), (4, "android", "IN", 10, 9), (4, "ios", "BR", 10, 6)];

/// New phones check in at noon on that `day`, once `job` is on offer.
async fn check_in(stage: &Stage, day: u32, job: Hash) {
    let (midnight, noon) = (START.plus(24 * day), START.plus(24 * day + 12));
    if day == 0 {
        stage.advance_to(midnight).await;
    }
    wait_until_offered(&stage.site, job).await;
    stage.advance_to(noon).await;
    let ((https, front), deployment) = (to_front(&stage.site), stage.site.deployment());
    let config =
        Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::for_tests())
            .with_schema(phone::Schema::EXAMPLE.parse().unwrap());
    let (phones, mut uploads) = (Phones { config: config.clone(), https, front }, Vec::new());
    for (model, platform, region, count, warned) in CROWDS {
        for number in 0..count {
            let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
            let own = Columns::default().name("platform", platform).name("region", region);
            phone.describe(own.integer("model_version", model)).unwrap();
            let evening = midnight.time() - 5 * 3600;
            phone.note_failed_check_in(evening).unwrap();
            let warning =
                (number < warned).then(|| Event::from(Warning::new(Columns::default())).at(evening));
            phone.record_events(Vec::from_iter(warning)).unwrap();
            uploads.push(phones.upload(phone, noon.time()));
        }
    }
    join_all(uploads).await;
}

async fn end(stage: &Stage, day: u32) {
    let names = [&EXACT.map(|it| it.0)[..], &NOISY.map(|it| it.0), &["coverage"]].concat();
    settle(stage, START.plus(24 * day + 24), &names).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_console_follows_jobs_that_renew_are_retired_and_change_their_questions() {
    let (stage, mut ids) = (start().await, Vec::new());
    for (name, options) in NOISY {
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}, start = '2030-01-01') COUNT(*) AS uploads FROM check_ins"
        );
        fs::write(stage.site.path(&format!("{name}.sql")), sql).unwrap();
        eventually(|| stage.site.run(&format!("job create {name}.sql")));
    }
    for (name, options, what) in EXACT {
        ids.push(create(&stage, name, options, what).await);
    }
    let (mut door, daily) = (stage.site.start("console"), *ids.last().unwrap());
    let [folder, opened] = ["tally-local", "opened"].map(|it| stage.site.path(it).display().to_string());
    let link = link(&mut door);
    let browse = |step: &'static str| {
        let (link, folder, opened) = (link.clone(), folder.clone(), opened.clone());
        tokio::task::spawn_blocking(move || {
            let settings = [
                ("LINK", &*link),
                ("TALLY", TALLY),
                ("TALLY_DIR", &folder),
                ("OPENED", &opened),
                ("STEP", step),
            ];
            in_a_browser("lives.test.js", &settings);
        })
    };
    let until_open = async |watching: &JoinHandle<()>| {
        let is_open = || fs::remove_file(&opened).is_ok() || watching.is_finished();
        persist(async || is_open().then_some(()).ok_or("no page is open")).await;
    };
    let retire = async |name: &str| _ = persist(async || stage.api.retire_job(name).await).await;

    check_in(&stage, 0, daily).await;
    end(&stage, 0).await;
    browse("first day").await.unwrap();

    let watching = browse("second day");
    until_open(&watching).await;
    check_in(&stage, 1, daily).await;
    end(&stage, 1).await;
    watching.await.unwrap();

    check_in(&stage, 2, daily).await;
    let watching = browse("noon");
    until_open(&watching).await;
    stage.advance_to(START.plus(61)).await;
    watching.await.unwrap();
    retire("dated").await;
    browse("retired").await.unwrap();
    let other = "event_date, region, COUNT(*) AS n FROM warnings GROUP BY ALL";
    let other = create(&stage, "dated", "days = 1, start = '2030-01-04'", other).await;
    let again = create(&stage, "dated", "days = 7, start = '2030-01-05'", DATED).await;
    for (day, job) in [(3, other), (4, again)] {
        end(&stage, day - 1).await;
        check_in(&stage, day, job).await;
    }
    retire("coverage").await;
    end(&stage, 4).await;
    browse("last day").await.unwrap();
    browse("new schema").await.unwrap();
}
