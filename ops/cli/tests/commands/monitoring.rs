//! Probes, metrics, alerts and the systemd unit, held against a real cluster and against the tools that will read them.

use std::{
    collections::BTreeSet,
    fs,
    io::{Read, Write},
    net::TcpStream,
    process::{Command, Output},
    time::Duration,
};

use anyhow::ensure;
use deployment::{Node, Options, Role, Service};
use fleet::VolatileDisks;
use platform::{ClockPlan, real_ms};
use power_cut::Syncs;
use rustix::process::{Pid, Signal, kill_process};
use rustls::{ClientConnection, StreamOwned};
use transport::{Bytes, Client, Method, StatusCode};

use crate::{
    prometheus::promtool_test,
    running::{self, open, persist, start, to_front, wait_until_offered},
    site::{PATIENCE, Site, TALLY, eventually, has_row, repository},
};

/// Runs `script` in the site's folder, with `tally` on the path, and demands that every line of it works.
pub fn shell(site: &Site, script: &str, address: &str) -> String {
    let path = format!("{}:{}", TALLY.rsplit_once('/').unwrap().0, std::env::var("PATH").unwrap());
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(&site.folder).env_remove("TALLY_DIR");
    let Output { status, stdout, stderr } =
        command.env("PATH", path).env("ADDRESS", address).output().unwrap();
    let said = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert!(status.success(), "{script}\n{said}");
    said
}

fn read(name: &str) -> String {
    fs::read_to_string(repository(name)).unwrap()
}

pub async fn get(client: &Client, node: &Node, path: &str) -> anyhow::Result<(StatusCode, String)> {
    let answer =
        client.call(Method::GET, &node.address(Service::Status), path, Bytes::new(), PATIENCE).await?;
    Ok((answer.status, String::from_utf8(answer.body.into())?))
}

pub async fn until_answers(node: &Node, path: &str, wanted: StatusCode) {
    persist(async || {
        let (status, _) = get(&Client::plain(), node, path).await?;
        ensure!(status == wanted, "{} answers {status} to {path}", node.name);
        Ok(())
    })
    .await;
}

#[test]
fn the_alerts_pass_their_tests_and_each_has_a_procedure() {
    promtool_test(&repository("deploy/alerts.test.yml"));
    let (rules, tests, manual) =
        (read("deploy/alerts.yml"), read("deploy/alerts.test.yml"), read("docs/runbook.md"));
    let alerts: Vec<_> = rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")).collect();
    assert_eq!(alerts, manual.lines().filter_map(|line| line.strip_prefix("### ")).collect::<Vec<_>>());
    assert!(alerts.iter().all(|alert| tests.contains(&format!("- alertname: {alert}\n"))));
}

#[test]
fn systemd_finds_nothing_wrong_with_the_unit() {
    let site = Site::empty();
    let unit = read("deploy/tally@.service").replace("/usr/local/bin/tally", TALLY);
    fs::write(site.path("tally@.service"), unit).unwrap();
    // It only warns of a setting that it does not know.
    let said = shell(&site, "SYSTEMD_UNIT_PATH=$PWD: systemd-analyze verify tally@aggregator.service", "");
    assert!(!said.contains("tally@"), "{said}");
}

#[tokio::test]
async fn every_node_gives_what_the_alerts_read_to_a_token_that_can_do_no_more() {
    let site = Site::empty();
    site.ok(&format!("init --address {}", site.loopback.address()));
    let cluster = site.start_cluster();
    open(&cluster).await;
    let (nodes, manual) = (site.deployment().topology().unwrap().nodes(), read("docs/operations.md"));
    for node in &nodes {
        until_answers(node, "/readyz", StatusCode::OK).await;
    }
    persist(async || site.run("status")).await;
    let watch = manual.split_once("## Watch\n```sh\n").unwrap().1.split_once("```").unwrap().0;
    let said = shell(&site, watch, &site.node("aggregator-0-1").address(Service::Status));
    assert!(said.contains("Overdue releases: 0") && said.contains("tally_build_info{measurement="), "{said}");

    let token = fs::read_to_string(site.path("monitor/metrics.token")).unwrap();
    let (config, mut pages) =
        (fs::read_to_string(site.path("monitor/prometheus.yml")).unwrap(), String::new());
    for node in &nodes {
        let stranger = site.deployment().identity(node).unwrap().client();
        let monitor = stranger.clone().with_token(token.parse().unwrap());
        assert!(config.contains(&node.address(Service::Status)));
        assert_eq!(get(&stranger, node, "/livez").await.unwrap().0, StatusCode::OK);
        for (client, path, refusal) in
            [(&stranger, "/metrics", StatusCode::UNAUTHORIZED), (&monitor, "/status", StatusCode::FORBIDDEN)]
        {
            let refused = get(client, node, path).await.unwrap().0 == refusal;
            assert_eq!(refused, !node.role.is_outside(), "{} {path}", node.name);
        }
        let (_, page) = get(&monitor, node, "/metrics").await.unwrap();
        fs::write(site.path("page"), &page).unwrap();
        shell(&site, "promtool check metrics < page", "");
        pages += &page;
    }
    let words = |text: &str| -> BTreeSet<String> {
        let words = text.split(|c: char| !c.is_alphanumeric() && c != '_');
        words.filter(|word| word.starts_with("tally_") && !word.ends_with('_')).map(str::to_owned).collect()
    };
    let wanted = words(&[read("deploy/alerts.yml"), read("deploy/dashboard.json"), manual].concat());
    assert_eq!(Vec::from_iter(wanted.difference(&words(&pages))), [""; 0]);

    for process in cluster.processes().iter() {
        let log = fs::read_to_string(process.log_path()).unwrap();
        let is_logfmt = |line: &str| line.starts_with("time=") && line.contains(" message=\"");
        assert!(!log.is_empty() && log.lines().all(is_logfmt), "{log}");
    }

    // A node without a quorum is alive, and not ready.
    ["aggregator-0-1", "aggregator-0-2"].iter().for_each(|name| cluster.process(name).unwrap().kill());
    until_answers(&site.node("aggregator-0-3"), "/readyz", StatusCode::SERVICE_UNAVAILABLE).await;
    until_answers(&site.node("aggregator-0-3"), "/livez", StatusCode::OK).await;
}

#[tokio::test]
async fn a_release_is_overdue_while_its_group_is_down_and_no_longer_once_it_is_back() {
    let (site, now) = (Site::empty(), real_ms() / 1000);
    let (clock, midnight) = (site.path("clock.json"), now - now % 86_400);
    ClockPlan::starting_now(midnight, 1.0).write(&clock).unwrap();
    let cluster = start(&site, Options { clock_plan: Some(clock.clone()), ..Options::default() }).await;
    let sql = fs::read_to_string(repository("examples/jobs/warnings-by-region.sql")).unwrap();
    fs::write(site.path("job.sql"), sql.replace("OPTIONS (", "OPTIONS (start = 'next hour', ")).unwrap();
    let created = site.ok("job create job.sql");
    let id = created.lines().find_map(|line| line.strip_prefix("id")).unwrap().trim();
    wait_until_offered(&site, id.parse().unwrap()).await;
    let until_status = async |says: &dyn Fn(&str) -> bool| {
        persist(async || {
            let status = site.run("status").unwrap_or_else(|status| status);
            says(&status).then_some(()).ok_or(status)
        })
        .await;
    };

    cluster.with_role(Role::Aggregator).for_each(|process| process.stop());
    ClockPlan::starting_now(midnight + 27 * 3600, 1.0).write(&clock).unwrap();
    until_status(&|status| has_row(status, "overdue: a group has not closed its slots")).await;
    let monitor = Client::holding(site.deployment().operator_token().unwrap().for_metrics());
    persist(async || {
        let (_, page) = get(&monitor, &site.node("ledger-1"), "/metrics").await.unwrap();
        let overdue = page.lines().find_map(|line| line.strip_prefix("tally_releases_overdue "));
        overdue.is_some_and(|count| count != "0").then_some(()).ok_or(page)
    })
    .await;

    cluster.with_role(Role::Aggregator).for_each(|process| process.start().unwrap());
    // Phones first get the hour of grace that the outage took from them.
    cluster.wait_until_ready(std::time::Duration::from_secs(120)).await.unwrap();
    ClockPlan::starting_now(midnight + 29 * 3600, 1.0).write(&clock).unwrap();
    until_status(&|status| status.contains("Overdue releases: 0") && !status.contains("lost")).await;
}

#[tokio::test]
async fn a_front_that_is_told_to_stop_first_answers_what_it_has_in_hand() {
    let site = Site::empty();
    let cluster = start(&site, Options::default()).await;
    let (node, front) = (site.node("front-1"), cluster.process("front-1").unwrap());
    let tls = ClientConnection::new(site.deployment().tls().unwrap(), node.host.clone().try_into().unwrap());
    let mut phone = StreamOwned::new(tls.unwrap(), TcpStream::connect(node.address(Service::Main)).unwrap());
    phone.write_all(b"POST /v1/upload HTTP/1.1\r\nHost: front\r\nContent-Length: 4\r\n\r\nju").unwrap();
    let monitor = Client::holding(site.deployment().operator_token().unwrap().for_metrics());
    persist(async || {
        let (_, page) = get(&monitor, &node, "/metrics").await.unwrap();
        page.contains("\ntally_requests_in_hand 1\n").then_some(()).ok_or(page)
    })
    .await;

    kill_process(Pid::from_raw(front.pid().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    until_answers(&node, "/readyz", StatusCode::SERVICE_UNAVAILABLE).await;
    let (client, address) = to_front(&site);
    let view = client.call(Method::GET, &address, "/v1/view/0", Bytes::new(), PATIENCE).await.unwrap();
    assert!(!view.headers.contains_key("connection"), "its upload is to follow on the same connection");
    // Longer than an idle front would stay.
    tokio::time::sleep(Duration::from_secs(1)).await;
    phone.write_all(b"nk").unwrap();
    let mut answer = Vec::new();
    _ = phone.read_to_end(&mut answer);
    let answer = String::from_utf8(answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 400") && answer.contains("connection: close"), "{answer}");
    persist(async || front.log_tail().contains("unanswered=\"0\"").then_some(()).ok_or(front.log_tail()))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_front_whose_disk_hangs_goes_on_serving_and_revoking_and_the_status_names_it() {
    let site = Site::empty();
    site.init(&running::topology(&site), Options::default());
    let cluster = site.cluster();
    let front = cluster.process("front-1").unwrap();
    let disks = VolatileDisks::of([front]).unwrap();
    cluster.start_all().unwrap();
    open(&cluster).await;

    disks.of_node(front).unwrap().set_syncs(Syncs::Hang);
    let list =
        format!("job list --token {}", eventually(|| site.run("token create stolen --role reader")).trim());
    eventually(|| site.run(&list));
    running::grow(&site, 1..2).await;
    let path = format!("/v1/blobs/{}", protocol::Hash::of(running::WEIGHTS));
    persist(async || running::fetch(&site, &path).await).await;
    eventually(|| match site.run("status") {
        Err(said) if said.contains("front-1: it cannot write") && said.contains("hangs") => Ok(()),
        Ok(said) | Err(said) => Err(said),
    });

    // A front that has stopped following the configuration reads it once a minute.
    site.ok(&list);
    site.ok("token revoke stolen");
    let revoked = std::time::Instant::now();
    eventually(|| site.run(&list).err().ok_or("it is still accepted".to_owned()));
    assert!(revoked.elapsed() < Duration::from_secs(30), "it took {:?}", revoked.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_fails_while_one_witness_or_a_front_cannot_write() {
    let site = Site::empty();
    let _cluster = crate::running::start(&site, deployment::Options::default()).await;
    for (version, (name, role)) in (1..).zip([("witness-1", Role::Witness), ("front-1", Role::Front)]) {
        let (data, aside) = (site.deployment().machine(name).data(role), site.path("aside"));
        std::fs::rename(&data, &aside).unwrap();
        let model = site.path("model");
        std::fs::create_dir_all(&model).unwrap();
        std::fs::write(model.join("weights"), version.to_string()).unwrap();
        eventually(|| site.run(&format!("model publish --version {version} model")));
        eventually(|| match site.run("status") {
            Err(said) if said.contains(&format!("{name}: it cannot write")) => Ok(()),
            Ok(said) | Err(said) => Err(said),
        });
        std::fs::rename(&aside, &data).unwrap();
        eventually(|| site.run("status"));
    }
}
