//! Five days of an hourly job that end in an outbreak, as everyone who reads them is told of it.

use std::{fs, sync::Mutex};

use anyhow::ensure;
use axum::{Router, routing::post};
use deployment::{Options, Role, read_toml};
use front::api::{Alert, PeriodSum, ReleaseStanding, Watched};
use phone::{Columns, Config, Event, Limits, MemoryStorage, Phone, Schema};
use protocol::Job;
use transport::{Bytes, StatusCode};

use crate::{
    admission::{START, Stage},
    console::{in_a_browser, link},
    releases::Phones,
    running::{persist, to_front, wait_until_offered},
    site::{eventually, repository},
};

/// The receiver's answer, and each call that it has had with the answer to it.
static RECEIVER: Mutex<(StatusCode, Vec<(Alert, StatusCode)>)> =
    Mutex::new((StatusCode::BAD_GATEWAY, Vec::new()));

async fn hear(body: Bytes) -> StatusCode {
    let (status, calls) = &mut *RECEIVER.lock().unwrap();
    calls.push((serde_json::from_slice(&body).unwrap(), *status));
    *status
}

async fn call_that_got(status: StatusCode) -> Alert {
    persist(async || {
        RECEIVER.lock().unwrap().1.iter().find(|it| it.1 == status).cloned().ok_or("no such call")
    })
    .await
    .0
}

/// Ten phones each of NG and IN check in at noon, from Tuesday to Saturday. All releases until then are out.
async fn five_days() -> Stage {
    let stage = Stage::start(Options { no_noise_jobs: true, ..Options::default() }).await;
    let sql = fs::read_to_string(repository("examples/alerts/outbreaks.sql")).unwrap();
    let job = query::compile("outbreaks", &sql, &Schema::EXAMPLE.parse().unwrap(), START).unwrap();
    let exact = Job { budget: None, k: 2, ..job }.calibrated().unwrap();
    let id = persist(async || stage.api.create_job(&exact).await).await.summary.id;
    let ((https, front), deployment) = (to_front(&stage.site), stage.site.deployment());
    let config =
        Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::for_tests());
    let phones = Phones { config: config.clone(), https, front };
    for day in 0..5 {
        let noon = START.plus(24 * day + 12);
        for slot in [START.plus(24 * day), noon] {
            stage.advance_to(slot).await;
            wait_until_offered(&stage.site, id).await;
        }
        // Every phone is warned on every day, but only NG's on the last day within three hours of its upload.
        for (region, age) in [("NG", if day == 4 { 3 } else { 4 }), ("IN", 4)].repeat(10) {
            let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
            phone.describe(Columns::default().name("region", region)).unwrap();
            phone.record(Event::new("warnings", Columns::default()).at(noon.time() - 3600 * age)).unwrap();
            phones.upload(phone, noon.time()).await;
        }
    }
    let end = START.plus(24 * 4 + 13);
    stage.advance_to(end.plus(1)).await;
    for front in stage.fronts() {
        persist(async || {
            let releases = [front.releases(id).await?, front.releases("coverage").await?].concat();
            let is_out = |it: &front::api::ReleaseSummary| {
                it.slots.end > end || it.standing == ReleaseStanding::Released
            };
            ensure!(releases.iter().all(is_out), "a release is not out");
            Ok(())
        })
        .await;
    }
    stage
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outbreak_reaches_the_command_line_the_api_the_console_and_a_webhook_that_was_down() {
    let stage = five_days().await;
    let served = persist(async || stage.api.alerts().await).await;
    let [alert] = &served[0].alerts[..] else { panic!("{served:?}") };
    let text = "outbreaks: warned has risen for region NG. It was about 10 check-ins by 2030-01-05 13:00 UTC, where about 0 are usual.";
    assert_eq!((&*alert.text, served[0].has_baseline), (text, true));
    let verified: Vec<Watched> =
        serde_json::from_str(&eventually(|| stage.site.run("alerts --json"))).unwrap();
    assert_eq!(verified, served);
    assert!(eventually(|| stage.site.run("alerts")).contains(&format!("FIRING  {text}")));
    let mut door = stage.site.start("console");
    tokio::task::block_in_place(|| in_a_browser("alerts.test.js", &[("LINK", &link(&mut door))]));

    let listener = transport::listen("127.0.0.1:0").await.unwrap();
    let webhook = Some(front::WebhookConfig {
        url: format!("http://{}/hook", listener.local_addr().unwrap()),
        ca: None,
    });
    tokio::spawn(transport::serve(listener, Router::new().route("/hook", post(hear))));
    let front = stage.cluster.with_role(Role::Front).next().unwrap();
    let path = stage.site.deployment().machine(&front.node().machine).config(Role::Front);
    fs::write(&path, toml::to_string(&front::Config { webhook, ..read_toml(&path).unwrap() }).unwrap())
        .unwrap();
    front.restart().unwrap();
    call_that_got(StatusCode::BAD_GATEWAY).await;
    front.kill();
    RECEIVER.lock().unwrap().0 = StatusCode::OK;
    front.start().unwrap();
    assert_eq!(call_that_got(StatusCode::OK).await, *alert);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_engineer_adds_up_the_week_keeps_a_copy_of_it_and_retires_the_job() {
    let stage = five_days().await;
    let run = |line: &str| eventually(|| stage.site.run(line));
    let sums: Vec<PeriodSum> = serde_json::from_str(&run("release sum outbreaks --per week --json")).unwrap();
    let served = crate::defaults::served(&stage, "/api/jobs/outbreaks/sums/week").await;
    assert_eq!(sums, serde_json::from_str::<Vec<_>>(&served).unwrap());
    let [PeriodSum { period, is_whole: false, sum }] = &sums[..] else { panic!("{sums:?}") };
    assert_eq!((period.start.plus(24), sum.rows[0].estimates[0].value), (START, 50));
    // Phones of version 0.1 skip the job, and nothing here shows how many there are.
    assert_eq!((sum.can_answer, sum.rows[0].estimates[0].at_least), (None, true));
    assert!(run("release sum outbreaks --per month").contains("to 2030-01-05 13:00 UTC: not a whole month"));

    run("release sync copy --format csv");
    let mut files = Vec::from_iter(
        fs::read_dir(stage.site.path("copy/outbreaks/1h")).unwrap().map(|it| it.unwrap().path()),
    );
    files.sort();
    let rows = |csv: String| csv.split_once('\n').unwrap().1.to_owned();
    let copied = || String::from_iter(files.iter().map(|it| rows(fs::read_to_string(it).unwrap())));
    assert_eq!((files.len(), copied()), (4 * 24 + 13, rows(run("release export outbreaks"))));
    let whole = copied();
    fs::remove_file(&files[12]).unwrap();
    assert_eq!((run("release sync copy --format csv"), copied()), ("Wrote 1 file(s).\n".into(), whole));

    // A second front would hear of each change a moment later.
    stage.cluster.with_role(Role::Front).skip(1).for_each(|front| front.kill());
    let mut door = stage.site.start("console");
    tokio::task::block_in_place(|| in_a_browser("tasks.test.js", &[("LINK", &link(&mut door))]));
}
