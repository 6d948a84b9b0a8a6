//! The console, in Chromium. The steps are in `tools/browser/`; screenshots are left in `target/tmp/console/`.

use std::{fs, path::Path, process::Command, sync::Arc};

use deployment::Deployment;
use front::api::Role;
use platform::ClockPlan;
use protocol::{Catalog, Close, Closing, Entry, Slots};
use results::ReleaseStanding;
use rustix::process::Signal;
use serde_json::{Value, json};
use transport::{Client, Method};

use crate::{
    running::persist,
    site::{PATIENCE, Site, TALLY, Up, eventually, repository},
};

/// The link that signs in, once `program` has printed it.
pub fn link(program: &mut Up) -> String {
    program.wait_for("Ctrl-C");
    program.wait_for("#token=");
    program.output().split_whitespace().find(|word| word.contains("#token=")).unwrap().to_owned()
}

pub fn in_a_browser(steps: &str, settings: &[(&str, &str)]) {
    assert!(Command::new(repository("tools/install")).arg("browser").status().unwrap().success());
    let mut node = Command::new("node");
    node.arg(repository("tools/browser").join(steps)).envs(settings.iter().copied());
    let output =
        node.env("SCREENSHOTS", Path::new(env!("CARGO_TARGET_TMPDIR")).join("console")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}

/// Moves the demo on to eight in the morning, and has the ledger say that the hour from three was lost.
async fn lose_an_hour(deployment: &Deployment) {
    let (api, ledger) = (deployment.api(Role::Reader).unwrap(), deployment.ledger().unwrap());
    let job = persist(async || api.job("daily-warnings").await).await.summary;
    let (midnight, trust) = (job.slots.start.plus(24), Arc::new(deployment.trust().unwrap()));
    let lost = Slots::starting(midnight.plus(3), 1);
    let mut catalog = Catalog::new(trust.clone());
    while catalog.current_offer(lost.start).is_none() {
        catalog.advance(
            persist(async || ledger.follow(catalog.position().clone(), &trust.ledger).await).await.0,
        );
    }
    let key = catalog.current_offer(lost.start).unwrap().keys()[0].public;
    persist(async || {
        ledger.append(&[Entry::Close(Close { key, slots: lost, closing: Closing::Lost })]).await
    })
    .await;
    ClockPlan::starting_now(midnight.plus(8).time(), 2.0)
        .write(deployment.path().with_file_name("clock.json"))
        .unwrap();
    persist(async || {
        let (now, releases) = (api.time().await?.witnessed_time, api.releases(job.id).await?);
        let count = |standing| releases.iter().filter(|release| release.standing == standing).count();
        anyhow::ensure!(
            now >= midnight.plus(8).time()
                && count(ReleaseStanding::Released) == 5
                && count(ReleaseStanding::Lost) > 0,
            "{releases:?}"
        );
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_engineer_uses_the_console_of_the_demo() {
    let site = Site::empty();
    let mut demo = site.start("demo --phones 6000 --days 1 --freeze");
    let link = link(&mut demo);
    let folder = fs::read_dir(site.folder.path()).unwrap().next().unwrap().unwrap().path();
    lose_an_hour(&Deployment::open(folder.join("cluster")).unwrap()).await;
    in_a_browser("demo.test.js", &[("LINK", &link)]);
    in_a_browser("large.test.js", &[("LINK", &link)]);
    assert!(demo.signal(Signal::INT).success());
}

#[test]
fn the_console_of_a_new_deployment_explains_itself() {
    let site = Site::initialised();
    let (_up, mut door) = (site.up(), site.start("console"));
    eventually(|| site.run("job list"));
    let aggregators: String =
        site.processes("aggregator.toml").iter().map(|pid| format!("{} ", pid.as_raw_nonzero())).collect();
    in_a_browser("empty.test.js", &[("LINK", &link(&mut door)), ("AGGREGATORS", aggregators.trim())]);
}

/// No server of the deployment runs. The steps play its fronts, with their certificate, and start `tally console`.
#[test]
fn a_lying_front_shows_no_numbers_and_gets_nothing_of_the_users_through_the_local_console() {
    let site = Site::initialised();
    let folder = site.path("tally-local").display().to_string();
    in_a_browser("lying-front.test.js", &[("TALLY", TALLY), ("TALLY_DIR", &folder)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn sql_is_logged_once_and_only_if_phones_would_answer_it() {
    let site = Site::initialised();
    let (_up, mut door) = (site.up(), site.start("console"));
    let readers_token = site.deployment().token(Role::Reader).unwrap();
    let mut readers_door = site.start(&format!("console --token {}", readers_token.reveal()));
    eventually(|| site.run("job list"));
    let (engineers_link, readers_link) = (link(&mut door), link(&mut readers_door));
    let post = async |role: Option<Role>, path: &str, options: &str| {
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) region FROM check_ins GROUP BY region"
        );
        let body = json!({ "name": "regions", "sql": sql }).to_string().into();
        let link = if role == Some(Role::Reader) { &readers_link } else { &engineers_link };
        let (address, secret) = link.trim_start_matches("http://").split_once("/#token=").unwrap();
        let client =
            role.into_iter().fold(Client::plain(), |client, _| client.with_token(secret.parse().unwrap()));
        let answer = client.call(Method::POST, address, path, body, PATIENCE).await.unwrap().ok();
        answer
            .map(|answer| serde_json::from_slice::<Value>(&answer.body).unwrap())
            .map_err(|problem| problem.code)
    };
    let create = async |options| post(Some(Role::Engineer), "/api/sql/jobs", options).await;

    assert_eq!(
        post(None, "/api/sql/plan", "epsilon = 1").await.unwrap_err(),
        "no_token",
        "the door adds none"
    );
    assert_eq!(post(Some(Role::Reader), "/api/sql/jobs", "epsilon = 1").await.unwrap_err(), "wrong_role");
    assert_eq!(create("epsilon = ").await.unwrap_err(), "bad_sql");
    assert_eq!(create("epsilon = 1, threshold = 2").await.unwrap_err(), "phones_would_refuse");
    let planned = persist(async || post(Some(Role::Reader), "/api/sql/plan", "epsilon = 1").await).await;
    let first = persist(async || create("epsilon = 1").await).await;
    assert_eq!(first["job"]["releases"], planned["planned"]["job"]["releases"]);
    assert_eq!(create("epsilon = 1").await.unwrap()["summary"]["id"], first["summary"]["id"]);
    assert_eq!(create("epsilon = 2").await.unwrap_err(), "name_taken");
    let jobs = site.deployment().api(Role::Reader).unwrap().jobs().await.unwrap();
    assert_eq!(Vec::from_iter(jobs.iter().map(|it| it.name.as_str())), ["respondents-1d", "regions"]);
}
