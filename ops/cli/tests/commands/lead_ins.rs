//! A first answer within three hours, from phones with the default limits and aggregators that add noise.

use std::fs;

use deployment::Options;
use front::api::JobState;
use futures_util::{StreamExt, stream};
use phone::{Columns, Config, Limits, MemoryStorage, Phone, Schema, Warning};
use protocol::Slot;
use results::ReleaseReport;

use crate::{
    admission::{START, Stage},
    lacks::read,
    releases::Phones,
    running::{persist, to_front, wait_until_offered},
    site::{eventually, has_row},
};

const MINUTE: u64 = 60;
const HOUR: u64 = 60 * MINUTE;

/// Creates a job at this `time`, and waits until its lead-in is on offer in the hour `first`.
async fn create(stage: &Stage, name: &str, time: u64, first: Slot) {
    stage.advance_to_time(time).await;
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 2.2, threshold = 50, renew = TRUE) COUNT(*) AS n FROM warnings";
    fs::write(stage.site.path(&format!("{name}.sql")), sql).unwrap();
    let said = eventually(|| stage.site.run(&format!("job create {name}.sql")));
    assert!(has_row(&said, "privacy epsilon 2.2, delta 2e-11,"), "{said}");
    let release = persist(async || stage.api.releases(name).await).await[0];
    assert_eq!((release.slots.start, release.slots.len()), (first, 1));
    if first.time() > time {
        stage.advance_to(first).await;
    }
    wait_until_offered(&stage.site, release.job).await;
}

/// So many phones upload a warning each, and one for every three of them answers no job.
async fn check_in(stage: &Stage, count: usize) {
    let (deployment, now) = (stage.site.deployment(), stage.api.time().await.unwrap().witnessed_time);
    for (limits, count) in
        [(Limits::default(), count), (Limits { min_k: u64::MAX, ..Limits::default() }, count / 3)]
    {
        let config = Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), limits);
        let (https, front) = to_front(&stage.site);
        let phones = Phones { config: config.with_schema(Schema::EXAMPLE.parse().unwrap()), https, front };
        let one = async |_| {
            let mut phone = Phone::open(phones.config.clone(), MemoryStorage::default()).unwrap();
            phone.record(Warning::new(Columns::default())).unwrap();
            phones.upload(phone, now).await;
        };
        stream::iter(0..count).for_each_concurrent(32, one).await;
    }
}

/// The first release of `name`, as it reads three hours after that job was `created`.
async fn first_answer(stage: &Stage, name: &str, created: u64) -> ReleaseReport {
    // The clock runs on while the test waits.
    stage.advance_to_time(created + 3 * HOUR - 5 * MINUTE).await;
    persist(async || {
        let report = read(stage, &format!("get {name} 1"));
        let is_final = !report.caveats.contains(&query::Caveat::CoveragePending);
        is_final.then_some(report).ok_or("who answered is not out yet")
    })
    .await
}

/// The noise on `uploads` has a deviation under 35, and on a roll's under 260. Six of either is passed once in 500 million.
#[tokio::test(flavor = "multi_thread")]
async fn jobs_that_are_created_at_any_hour_answer_within_three_and_read_as_one_job_each() {
    let stage = Stage::start(Options::default()).await;
    let [early, middle, late] =
        [MINUTE, HOUR + 47 * MINUTE, 23 * HOUR + 55 * MINUTE].map(|it| START.time() + it);
    let has =
        |report: &ReleaseReport, uploads: i64| (report.rows[0].estimates[0].value - uploads).abs() < 210;

    create(&stage, "early", early, START).await;
    check_in(&stage, 600).await;
    create(&stage, "middle", middle, START.plus(2)).await;
    check_in(&stage, 3900).await;
    let report = first_answer(&stage, "early", early).await;
    assert!(has(&report, 600) && report.hours_missed == 1, "{report:?}");
    let report = first_answer(&stage, "middle", middle).await;
    assert!(has(&report, 3900) && report.hours_missed == 0, "{report:?}");
    let answered = report.answered.expect("who answered is measured");
    assert!((answered.value - 0.75).abs() < 0.3 && answered.high - answered.low < 0.25, "{answered:?}");

    let jobs = stage.api.jobs().await.unwrap();
    let [job] = &Vec::from_iter(jobs.iter().filter(|it| it.name == "middle"))[..] else { panic!("{jobs:?}") };
    assert_eq!(
        (job.state, job.releases_scheduled, job.slots.start),
        (JobState::Running, 22 + 28, START.plus(24))
    );
    let spending = job.spending.unwrap();
    assert!(spending.budget.epsilon == 2.2 && spending.epsilon_spent > 0.3, "{spending:?}");
    assert!(stage.site.ok("job create middle.sql").contains("logged already"));
    assert_eq!(stage.site.ok("job list").matches(" middle ").count(), 1);
    let rows = |options: &str| stage.site.ok(&format!("release export middle{options}")).lines().count() - 1;
    assert_eq!([rows(""), rows(" --hours 1")], [0, 1], "a table of days has no hours");

    // Its id stands for its lead-in too.
    stage.site.ok(&format!("job retire {}", job.id));
    let lead_in = stage.api.releases("middle").await.unwrap()[0].job;
    persist(async || (!stage.offer().await.jobs.contains(&lead_in)).then_some(()).ok_or("it is on offer"))
        .await;

    create(&stage, "late", late, START.plus(24)).await;
    check_in(&stage, 600).await;
    assert!(has(&first_answer(&stage, "late", late).await, 600));
}
