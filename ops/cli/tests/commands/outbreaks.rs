//! Five days of an hourly job that end in an outbreak, as everyone who reads them is told of it.

use std::{fs, sync::Mutex};

use anyhow::ensure;
use axum::{Router, routing::post};
use deployment::{Options, Role, read_toml};
use phone::{Columns, Config, Event, Limits, MemoryStorage, Phone, Schema};
use protocol::Job;
use results::{Alert, ReleaseStanding, Watched};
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

/// Thirty phones each of NG and IN check in at noon, from Tuesday to Saturday. All releases until then are out.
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
        for (region, age) in [("NG", if day == 4 { 3 } else { 4 }), ("IN", 4)].repeat(30) {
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
            let mut releases = Vec::new();
            for job in front.jobs().await? {
                releases.extend(front.releases(job.id).await?);
            }
            let is_out =
                |it: &results::ReleaseSummary| it.slots.end > end || it.standing == ReleaseStanding::Released;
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
    let text = "outbreaks: warned has risen for region NG. It was 100% (88.6% to 100%) in the release that ended at 2030-01-05 13:00 UTC, where 0% is usual.";
    assert!(alert.text.starts_with(text) && served[0].has_baseline, "{served:?}");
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
