//! The SDK, from Python and Kotlin, against a real cluster, from warnings to a release.

use std::{fs, path::PathBuf};

use deployment::{Cluster, Options, Role, Service, Shape, Topology};
use front::api;
use ledger_client::Visibility;
use phone::{Expr, Limits, Question, Schema, WARNINGS};
use platform::{Clock, ClockPlan};
use power_cut::{Disk, Survivors};
use privacy::{Budget, Fraction};
use protocol::{Counter, Dimension, Domain, Entry, GroupId, Hash, Job, ReleaseKind, Slot, Slots};
use transport::{Bytes, Client, Method};

use crate::{
    apps::{class_path, generated, kotlin, python, python_interpreter},
    outsiders::run,
    running::{fetch, grow, log, open, persist, start, wait_until_offered},
    site::{PATIENCE, Site, Up, repository},
};

const CROWD: i64 = 120;

/// Warnings and reports by model and region, for one hour.
pub fn job(name: &str, slot: Slot, epsilon: f64) -> Job {
    let reported = Expr::column("action").is_one_of(&["reported"]);
    Job {
        name: name.into(),
        question: Question::of(WARNINGS).selecting("reported", reported).text(),
        notes: String::new(),
        dimensions: vec![
            Dimension { column: "model_version".into(), domain: Domain::Range { first: 1, count: 3 } },
            Dimension { column: "region".into(), domain: Domain::Names(vec!["BR".into(), "PT".into()]) },
        ],
        counters: vec![
            Counter { name: "warnings".into(), cap: 2 },
            Counter { name: "reported".into(), cap: 2 },
        ],
        max_cohorts: 1,
        k: 50,
        slots: Slots::starting(slot, 1),
        budget: Some(Budget { epsilon, delta: 2e-11 }),
        releases: vec![ReleaseKind::new(1, Fraction::ONE)],
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn python_phones_are_counted_once_and_can_say_what_they_sent() {
    generated();
    // These phones read the machine's clock, so the cluster's stands still near it.
    let site = Site::empty();
    let (clock, slot) = (site.path("clock.json"), slot_with_time_left_today());
    ClockPlan::starting_now(slot.time(), 0.0).write(&clock).unwrap();
    // Only a test deployment offers a job that phones will decline.
    let options = Options { clock_plan: Some(clock.clone()), no_noise_jobs: true, ..Options::default() };
    let _cluster = start(&site, options).await;
    grow(&site, 1..3).await;
    let modest = Job { slots: Slots::starting(slot, 28 * 24), ..job("modest", slot, 3.0) };
    let modest = modest.with_noise(&[5.0, 10.0, 10.0]).unwrap();
    let greedy = job("greedy", slot, 9.0).calibrated().unwrap();
    let entries = [Entry::Job(modest.clone()), Entry::Job(greedy)];
    log(&site, &entries).await;
    wait_until_offered(&site, entries[1].id()).await;

    run(python(&site, "client/sdk/tests/phones.py").arg(CROWD.to_string()));

    assert_releases_the_crowd(&site, entries[0].id(), slot).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn kotlin_phones_are_counted_once_while_servers_are_killed_and_paused() {
    class_path(&repository("target/sdk/tally-sdk.jar"));
    let (site, cluster, slot) = with_relay_and_tokens().await;
    grow(&site, 1..3).await;
    let modest = Job { slots: Slots::starting(slot, 28 * 24), ..job("modest", slot, 3.0) };
    let modest = Entry::Job(modest.with_noise(&[5.0, 10.0, 10.0]).unwrap());
    log(&site, std::slice::from_ref(&modest)).await;
    wait_until_the_relay_offers(&site, modest.id()).await;

    let mut crowd = kotlin(&site, "crowd.CrowdKt");
    crowd.args((0..CROWD).map(|number| credential(&site, number)));
    let mut crowd = Up::start(crowd);
    let saved = |count| "saved\n".repeat(count);
    crowd.wait_for(&saved(1));
    let leader = persist(async || cluster.leader(Some(GroupId(0))).await.ok_or("no leader")).await;
    leader.kill();
    for role in [Role::Relay, Role::Issuer, Role::Front] {
        cluster.with_role(role).for_each(|process| process.restart().unwrap());
    }
    leader.start().unwrap();
    cluster.wait_until_ready(PATIENCE).await.unwrap();
    let leader = persist(async || cluster.leader(Some(GroupId(0))).await.ok_or("no leader")).await;
    leader.pause();
    let ended = crowd.ended();
    leader.resume();
    assert!(ended.success() && crowd.output() == saved(CROWD as usize), "{}", crowd.output());

    assert_releases_the_crowd(&site, modest.id(), slot).await;
}

/// Lets `slot` end, and checks that its release has one upload, two warnings and one report for each phone of the crowd.
async fn assert_releases_the_crowd(site: &Site, job: Hash, slot: Slot) {
    ClockPlan::starting_now(slot.plus(2).time(), 10.0).write(site.path("clock.json")).unwrap();
    let api = site.deployment().api(api::Role::Reader).unwrap();
    let report = persist(async || api.release(job, Slots::starting(slot, 1)).await).await;
    let [row] = &report.rows[..] else { panic!("only the crowd's cohort is large enough: {report:?}") };
    let truths = [CROWD, 2 * CROWD, CROWD];
    for ((estimate, column), truth) in row.estimates.iter().zip(&report.columns).zip(truths) {
        assert!(((estimate.value - truth).abs() as f64) < 7.0 * column.standard_deviation, "{report:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_example_app_answers_the_example_jobs_once_it_has_a_token() {
    let (site, _cluster, slot) = with_relay_and_tokens().await;
    grow(&site, 1..5).await;
    let jobs = example_jobs(slot.day().slots().start);
    let entries: Vec<_> = jobs.iter().cloned().map(Entry::Job).collect();
    log(&site, &entries).await;
    wait_until_the_relay_offers(&site, entries.last().unwrap().id()).await;

    // The phone loses power after each task, so only what the SDK has synced carries over to the next.
    let disk = Disk::holding(&site.path("phone")).unwrap();
    let call = |method: &str| {
        let script = format!(
            "import events, tally_sdk\n\
            events.Events('phone', tally_sdk.read_deployment('tally-local/public')).tally.{method}()"
        );
        disk.run(|| run(python_interpreter().current_dir(&site.folder).args(["-c", &script]))).unwrap();
    };
    // The jobs are running already.
    call("test_backdate_installation");
    let app = |task: &[&str]| {
        let said = disk.run(|| run(python(&site, "examples/sdk/app.py").arg("phone").args(task))).unwrap();
        assert_eq!(disk.unsynced().unwrap(), Vec::<PathBuf>::new(), "after {task:?}");
        disk.lose_unsynced(Survivors::Nothing).unwrap();
        said
    };
    let until = async |task: &[&str], words: &str| {
        persist(async || Some(app(task)).filter(|said| said.starts_with(words)).ok_or(words)).await
    };
    assert!(app(&["fetch-tokens", "nonsense"]).starts_with("unissued"));
    let said = app(&["fetch-tokens", "wrapped\nsecret"]);
    assert!(said.contains("line break") && !said.contains("secret"), "AP84: {said}");
    app(&["warn"]);
    assert!(app(&["check-in"]).starts_with("no-token"));
    app(&["warn"]);
    until(&["fetch-tokens", site.deployment().credential("zoe").unwrap().reveal()], "stocked").await;
    call("test_settle_warnings");
    let said = until(&["check-in"], "saved").await;
    assert_eq!(said.matches("sent one encrypted").count(), 1, "{said}");
    assert!(said.contains("model_version 4, region PT: warnings 2, reported 2"), "{said}");
    assert!(said.contains("link_domain parcel-fee.example: one phone") && !said.contains("zoe."), "{said}");
    // The app's warning is about a download, so it cannot also be about one of the app's own links.
    for Job { name, .. } in jobs.iter().filter(|job| job.name != "our-own-links") {
        let answers = |line: &str| line.contains(&format!("{name:?}")) && line.ends_with("it said:");
        assert!(said.lines().any(answers), "the example adds nothing to {name}: {said}");
    }

    // A reinstall, of an app that names no vault.
    let reinstalled = |task: &[&str]| run(python(&site, "examples/sdk/app.py").arg("phone").args(task));
    fs::remove_dir_all(site.path("phone")).unwrap();
    let said = reinstalled(&["fetch-tokens", site.deployment().credential("zoe").unwrap().reveal()]);
    assert!(said.starts_with("stocked"), "{said}");
    assert!(reinstalled(&["check-in"]).starts_with("day-used"));

    let status = site.node("relay-1").address(Service::Status);
    let metrics =
        Client::plain().call(Method::GET, &status, "/metrics", Bytes::new(), PATIENCE).await.unwrap();
    assert!(!String::from_utf8_lossy(&metrics.body).contains("outcome=\"answered\"} 0"));
}

#[test]
fn androids_vault_outlasts_the_app_and_is_empty_on_another_phone() {
    run(&mut kotlin(&Site::empty(), "vaults.VaultsKt"));
}

/// `STOPWATCH_PHONES=400` and `--nocapture` give the figures in `journal/phone-timing.md`.
#[tokio::test(flavor = "multi_thread")]
async fn p7_a_stopwatch_cannot_tell_a_phone_with_no_warnings_from_one_with_a_thousand() {
    let (site, _cluster, slot) = with_relay_and_tokens().await;
    grow(&site, 1..2).await;
    let names: Vec<_> = (0..200_000).map(|n| format!("{n:x}")).chain(["contact".into()]).collect();
    let (ledger, list) = (site.deployment().ledger().unwrap(), Bytes::from(protocol::encode(&names)));
    let blob = persist(async || ledger.put_blob(Visibility::Public, list.clone()).await).await;
    let cheap =
        |name: String| Job { budget: Some(Budget { epsilon: 0.1, delta: 1e-13 }), ..job(&name, slot, 0.1) };
    let listed = |number| {
        let domain = Domain::Listed { blob, count: names.len() as u64, bytes: list.len() as u64 };
        Job {
            dimensions: vec![Dimension { column: "sender".into(), domain }],
            ..cheap(format!("list {number}"))
        }
    };
    // Each test is of the row's last column and passes, so every byte of the filter costs the most that it can.
    let slow = |number| Job {
        question: Question::of(WARNINGS).filtered(Expr::And(vec![Expr::column("score"); 3300])).text(),
        ..cheap(format!("filter {number}"))
    };
    // As many as a phone takes on, so that it does the most work that it ever does.
    let mut jobs = Vec::new();
    for job in (0..4).map(slow).chain((0..20).map(listed)).map(|job| job.calibrated().unwrap()) {
        if Limits::default().would_accept(&job, &jobs).is_ok() {
            jobs.push(job);
        }
    }
    assert!(jobs.iter().map(phone::work).sum::<u64>() > Limits::default().max_work * 98 / 100);
    let entries: Vec<_> = jobs.into_iter().map(Entry::Job).collect();
    log(&site, &entries).await;
    wait_until_the_relay_offers(&site, entries.last().unwrap().id()).await;

    let phones = std::env::var("STOPWATCH_PHONES").map_or(48, |phones| phones.parse().unwrap());
    let credentials = (0..phones).map(|number| credential(&site, number));
    println!("{}", run(python(&site, "client/sdk/tests/stopwatch.py").args(credentials)));
}

/// The present slot. These phones read the machine's clock while the cluster's stands still, so a test waits for a midnight
/// that would come in the middle of it.
pub fn slot_with_time_left_today() -> Slot {
    let now = Clock::system().now();
    let left = Slot::at(now).day().slots().end.time() - now;
    if left < 300 {
        std::thread::sleep(std::time::Duration::from_secs(left + 1));
    }
    Slot::at(Clock::system().now())
}

pub fn credential(site: &Site, phone: i64) -> String {
    site.deployment().credential(&format!("p{phone}")).unwrap().reveal().to_owned()
}

/// Waits until phones that ask the relay get an offer that names the entry `id`.
pub async fn wait_until_the_relay_offers(site: &Site, id: Hash) {
    wait_until_offered(site, id).await;
    // A view starts the minute for which the relay keeps its offer. So its status is asked first, which usually saves that wait.
    let checkpoint = String::from_utf8(fetch(site, "/log/checkpoint").await.unwrap().into()).unwrap();
    let (size, relay) = (checkpoint.lines().nth(1).unwrap().parse().unwrap(), site.node("relay-1"));
    persist(async || {
        let status = relay.address(Service::Status);
        let answer = Client::plain().call(Method::GET, &status, "/status", Bytes::new(), PATIENCE).await?;
        let report: serde_json::Value = serde_json::from_slice(&answer.body)?;
        anyhow::ensure!(report["log_size"].as_u64() >= Some(size), "the relay is behind");
        let (https, public) = (Client::tls(site.deployment().tls()?), relay.address(Service::Main));
        let view = https.call(Method::GET, &public, "/v1/view/0", Bytes::new(), PATIENCE).await?.ok()?.body;
        anyhow::ensure!(
            view.windows(id.0.len()).any(|named| named == id.0),
            "the relay keeps an older offer"
        );
        Ok(())
    })
    .await;
}

/// The default deployment, whose clock stands still in the present slot.
pub async fn with_relay_and_tokens() -> (Site, Cluster, Slot) {
    generated();
    let site = Site::empty();
    let (clock, slot) = (site.path("clock.json"), slot_with_time_left_today());
    ClockPlan::starting_now(slot.time(), 0.0).write(&clock).unwrap();
    let topology =
        Topology::local(Shape { tokens: true, relays: 1, ..Shape::default() }, &site.loopback.address());
    let options = Options { clock_plan: Some(clock), ..Options::default() };
    site.init(&topology, options);
    let cluster = site.start_cluster();
    open(&cluster).await;
    (site, cluster, slot)
}

fn example_jobs(start: Slot) -> Vec<Job> {
    let schema = Schema::EXAMPLE.parse().unwrap();
    let compile = |path: PathBuf| {
        let (name, sql) = (path.file_stem().unwrap().to_str().unwrap(), fs::read_to_string(&path).unwrap());
        query::compile(name, &sql, &schema, start).unwrap()
    };
    fs::read_dir(repository("examples/jobs")).unwrap().map(|file| compile(file.unwrap().path())).collect()
}
