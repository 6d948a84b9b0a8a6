//! The real cluster against programs that are not ours: nginx, a Go auditor, a Python witness and a Python HPKE.

use std::{
    fs::{self, File},
    net::TcpStream,
    os::unix::fs::PermissionsExt,
    process::{Child, Command},
};

use deployment::{Link, Options, Role, Service, read_toml};
use front::api;
use platform::{Clock, ClockPlan};
use privacy::Fraction;
use protocol::{Counter, Dimension, Domain, Job, ReleaseKind, Slot, Slots};

use crate::{
    operating::check_tlog,
    running::{fetch, grow, open, persist, start, to_front, topology, wait_until_offered},
    site::{PATIENCE, Site, eventually, repository},
};

/// On the site's own loopback address, above all of its nodes' ports.
const NGINX_PORT: u16 = 8080;

/// Killed when dropped.
pub struct Server(pub Child);

impl Server {
    pub fn start(site: &Site, command: &mut Command, address: &str) -> Self {
        let log = site.path("outsider.log");
        let server = Self(command.stderr(File::create(&log).unwrap()).spawn().unwrap());
        eventually(|| TcpStream::connect(address).map_err(|_| fs::read_to_string(&log).unwrap()));
        server
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// `make test` has done this already, but `cargo test` has not.
pub fn install() {
    run(Command::new(repository("tools/install")).arg("tests"));
}

pub fn python_program(site: &Site, name: &str) -> Command {
    let mut command = Command::new(repository("target/outsiders/bin").join(name));
    command.current_dir(&site.folder);
    command
}

#[track_caller]
pub fn run(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// A cache that keeps whatever the front's own headers allow.
fn nginx(site: &Site, address: &str) -> Server {
    let front = to_front(site).1;
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; error_log stderr; events {{}}
        http {{
            log_format outcome '$upstream_cache_status $uri';
            access_log access.log outcome;
            client_body_temp_path temp; proxy_temp_path temp;
            fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
            proxy_cache_path cache keys_zone=public:1m;
            server {{
                listen {address};
                location / {{ proxy_pass https://{front}; proxy_ssl_protocols TLSv1.3; proxy_cache public; }}
            }}
        }}"
    );
    fs::write(site.path("nginx.conf"), config).unwrap();
    let mut command = Command::new("nginx");
    command.env("PATH", std::env::var("PATH").unwrap() + ":/usr/sbin");
    Server::start(site, command.arg("-p").arg(site.folder.path()).args(["-c", "nginx.conf"]), address)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_passes_both_auditors_behind_nginx() {
    install();
    let site = Site::empty();
    let _cluster = start(&site, Options::default()).await;
    let address = format!("{}:{NGINX_PORT}", site.loopback.address());
    let _nginx = nginx(&site, &address);
    for versions in [0..1, 1..300, 300..600] {
        let models = versions.end as usize;
        grow(&site, versions).await;
        check_tlog(&site, &format!("http://{address}/log/"));
        let report = site.ok(&format!("audit --json --url http://{address}"));
        let report: serde_json::Value = serde_json::from_str(&report).unwrap();
        assert_eq!(report["models"].as_array().unwrap().len(), models);
    }
    let served = fs::read_to_string(site.path("access.log")).unwrap();
    for file in ["/log/tile/0/000\n", "/log/tile/entries/000\n", "/v1/blobs/"] {
        assert!(served.contains(&format!("HIT {file}")), "{served}");
    }
    assert!(!served.contains("HIT /log/checkpoint"), "{served}");
}

/// The foreign witness takes the place of our fourth. Our third is never asked to cosign, so no checkpoint has a
/// quorum without the foreign one.
#[tokio::test(flavor = "multi_thread")]
async fn a_foreign_witness_cosigns_the_ledger() {
    install();
    let site = Site::empty();
    let third = topology(&site).nodes().into_iter().find(|node| node.name == "witness-3").unwrap();
    let muted = transport::listen("127.0.0.1:0").await.unwrap();
    let muted_address = muted.local_addr().unwrap().to_string();
    let mut dial = |Link { to, service, .. }: Link<'_>| {
        if *to == third { muted_address.clone() } else { to.address(service) }
    };
    let options = Options { dial: Some(&mut dial), ..Options::default() };
    let deployment = site.init(&topology(&site), options);
    let identity = deployment.identity(&third).unwrap();
    let (client, upstream) = (identity.client(), third.address(Service::Main));
    let carry = async move |request: axum::extract::Request| {
        let ((head, body), refused) = (request.into_parts(), axum::http::StatusCode::BAD_GATEWAY);
        let body = axum::body::to_bytes(body, usize::MAX).await.ok();
        let body = body.filter(|_| head.uri != "/add-checkpoint").ok_or(refused)?;
        let answer = client.send(&upstream, axum::http::Request::from_parts(head, body), PATIENCE).await;
        answer.map(|answer| (answer.status, answer.headers, answer.body)).or(Err(refused))
    };
    tokio::spawn(transport::serve_as(muted, identity, axum::Router::new().fallback(carry)));

    let fourth: witness::Config = read_toml(&deployment.machine("witness-4").config(Role::Witness)).unwrap();
    let seed: String = fourth.seed.bytes().iter().map(|byte| format!("{byte:02x}")).collect();
    fs::write(site.path("witness.key"), seed).unwrap();
    fs::set_permissions(site.path("witness.key"), PermissionsExt::from_mode(0o600)).unwrap();
    let foreign = || python_program(&site, "aics-witness");
    let key =
        run(foreign().args(["init", "--new-database", "--name", &fourth.name, "--listen", &fourth.listen]));
    assert_eq!(key.trim(), fourth.policy.witnesses[3].to_string());
    let log = &fourth.policy.log;
    run(foreign().args(["add-log", "--origin", log.name(), "--vkey", &log.to_string()]));
    let _foreign = Server::start(&site, foreign().arg("serve"), &fourth.listen);
    // It is no keeper, and the operator's guide says to tell the others so.
    for number in 1..=3 {
        let path = deployment.machine(&format!("witness-{number}")).config(Role::Witness);
        let mut config: witness::Config = read_toml(&path).unwrap();
        config.peers.insert(fourth.name.clone(), "none".into());
        fs::write(path, toml::to_string(&config).unwrap()).unwrap();

        // Nor can it prove its key in TLS.
        let path = deployment.machine(&format!("ledger-{number}")).config(Role::Ledger);
        let mut config: ledger::Config = read_toml(&path).unwrap();
        let stock = format!("key = {:?}\nurl = 'http://{}'\npause_ms = 0", key.trim(), fourth.listen);
        config.stock_witnesses.push(toml::from_str(&stock).unwrap());
        fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    }

    let cluster = site.cluster();
    let ours = cluster.processes().iter().filter(|process| process.node().name != fourth.name);
    ours.for_each(|process| process.start().unwrap());
    open(&cluster).await;
    cluster.wait_until_planned(PATIENCE).await.unwrap();
    for versions in [0..3, 3..300] {
        grow(&site, versions).await;
        let note = String::from_utf8(fetch(&site, "/log/checkpoint").await.unwrap().into()).unwrap();
        assert!(note.contains("— witness-4 ") && !note.contains("— witness-3 "), "{note}");
        check_tlog(&site, &format!("https://{}/log/", to_front(&site).1));
        site.ok("audit");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_sealed_by_another_hpke_are_counted_exactly_once() {
    install();
    let site = Site::empty();
    let (clock, slot) = (site.path("clock.json"), Slot::at(Clock::system().now()));
    ClockPlan::starting_now(slot.time(), 0.0).write(&clock).unwrap();
    let options = Options { no_noise_jobs: true, clock_plan: Some(clock.clone()), ..Options::default() };
    let _cluster = start(&site, options).await;
    let job = Job {
        name: "exact".into(),
        question: phone::Question::of(phone::WARNINGS).text(),
        notes: String::new(),
        dimensions: vec![Dimension {
            column: "model_version".into(),
            domain: Domain::Range { first: 1, count: 3 },
        }],
        counters: vec![Counter { name: "warnings".into(), cap: 7 }],
        max_cohorts: 1,
        k: 1,
        slots: Slots::starting(slot, 1),
        budget: None,
        releases: vec![ReleaseKind::new(1, Fraction::ONE)],
    };
    let (job, api) = (job.calibrated().unwrap(), site.deployment().api(api::Role::Engineer).unwrap());
    let id = persist(async || api.create_job(&job).await).await.summary.id;
    wait_until_offered(&site, id).await;

    // Two bits of cohort + 1, then three of count. The last phone has nothing to say.
    let records =
        [(1, 7), (1, 2), (3, 5), (1, 1), (0, 0)].map(|(cohort, count): (u8, u8)| cohort | count << 2);
    let (deployment, mut python) = (site.deployment(), python_program(&site, "python"));
    python.arg(repository("tools/outsiders/upload.py")).arg(format!("https://{}", to_front(&site).1));
    python.arg(deployment.ca_path()).arg(deployment.trust().unwrap().digest().to_string());
    run(python.arg(slot.0.to_string()).args(records.map(|record| format!("{record:02x}"))));

    ClockPlan::starting_now(slot.plus(2).time(), 10.0).write(&clock).unwrap();
    let rows = persist(async || api.release(id, job.slots).await).await.rows;
    let totals: Vec<_> = rows
        .iter()
        .map(|row| (row.cohort.unwrap(), row.estimates[0].value, row.estimates[1].value))
        .collect();
    assert_eq!(totals, [(0, 3, 10), (2, 1, 5)]);
}
