//! The default deployment inside a company, with its certificates, its sign-in and its Prometheus: `docs/company.md`.

use std::{fs, process::Command};

use anyhow::ensure;
use deployment::{Cluster, Role, Service, read_toml};
use front::api;
use phone::Question;
use platform::ClockPlan;
use privacy::Fraction;
use protocol::{Counter, Day, Dimension, Domain, Job, ReleaseKind, Slot, Slots};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use transport::{Bytes, Method, StatusCode};

use crate::{
    console::in_a_browser,
    newcomers::Newcomers,
    prometheus::{Prometheus, promtool_test},
    running::{open, persist, to_front},
    site::{PATIENCE, Site, eventually, repository},
};

/// 2030-01-01, at midnight.
const START: Slot = Slot(Day(21915).0 * 24);
const NAME: &str = "tally.example.com";
const SERVERS: [&str; 3] = ["front-1", "issuer-1", "relay-1"];
/// What Prometheus's format must escape.
const ODD_SITE: &str = "a \"b\"\n\\";

/// A certificate authority with a root and an intermediate, as public ones have.
struct Company {
    root_pem: String,
    intermediate: CertifiedIssuer<'static, KeyPair>,
}

impl Company {
    fn new() -> Self {
        let authority = |name: &str| {
            let mut params = CertificateParams::default();
            params.distinguished_name.push(DnType::CommonName, name);
            params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            params
        };
        let root = CertifiedIssuer::self_signed(authority("root"), KeyPair::generate().unwrap()).unwrap();
        let intermediate =
            CertifiedIssuer::signed_by(authority("intermediate"), KeyPair::generate().unwrap(), &root);
        Self { root_pem: root.pem(), intermediate: intermediate.unwrap() }
    }

    /// Writes `fullchain.pem` and then `privkey.pem`.
    fn issue(&self, site: &Site, names: &[&str], key: &KeyPair) {
        let params =
            CertificateParams::new(Vec::from_iter(names.iter().copied().map(str::to_owned))).unwrap();
        let chain = params.signed_by(key, &self.intermediate).unwrap().pem() + &self.intermediate.pem();
        fs::write(site.path("fullchain.pem"), chain).unwrap();
        fs::write(site.path("privkey.pem"), key.serialize_pem()).unwrap();
    }
}

#[test]
fn the_rules_on_results_pass_their_tests() {
    promtool_test(&repository("deploy/result-alerts.test.yml"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_company_brings_its_own_certificates_sign_in_and_prometheus() {
    let (site, company) = (Site::empty(), Company::new());
    set_clock(&site, START);
    site.ok(&format!("init --address {} --test-clock clock.json", site.loopback.address()));
    company.issue(&site, &[NAME], &KeyPair::generate_for(&rcgen::PKCS_RSA_SHA256).unwrap());
    fs::write(site.path("root.pem"), &company.root_pem).unwrap();
    let examples = configure(&site);
    let cluster = site.start_cluster();
    open(&cluster).await;
    change_sign_in(&site, |fronts| _ = fronts.insert("oidc".into(), examples["fronts"]["oidc"].clone()));
    let phones = Newcomers::of(site.deployment());

    certificates_are_chosen_by_name_and_renewed(&site, &cluster, &company, &phones).await;
    with_the_provider(&site, "oidc.test.js");
    prometheus_sees_a_spike(&site, &cluster, &phones).await;
    a_role_that_was_taken_out_stays_out(&site, &cluster);
    a_provider_that_demands_a_secret_signs_people_in(&site);
}

/// Edits the files as the document says, with its own examples, and returns those.
fn configure(site: &Site) -> toml::Table {
    let manual = fs::read_to_string(repository("docs/company.md")).unwrap();
    let manual = manual.replace("/etc/tally", site.folder.path().to_str().unwrap());
    let manual = manual.replace("https://login.example.com", &issuer(site));
    // The later examples are alternatives to the second.
    let examples = manual.split("```toml\n").skip(1).take(2).map(|rest| rest.split_once("```").unwrap().0);
    let examples: toml::Table = examples.collect::<String>().parse().unwrap();
    for node in SERVERS.map(|name| site.node(name)) {
        let path = site.deployment().machine(&node.machine).config(node.role);
        let mut config: toml::Table = read_toml(&path).unwrap();
        config["certificates"].as_array_mut().unwrap().insert(0, examples["certificates"][0].clone());
        fs::write(path, config.to_string()).unwrap();
    }
    examples
}

/// Returns once the front has it: a front reads the configuration when it is shown a token that it does not know.
fn change_sign_in(site: &Site, change: impl Fn(&mut toml::Table)) {
    site.configure(|settings| change(settings["fronts"].as_table_mut().unwrap()));
    eventually(|| {
        site.run("job list --token one-that-no-front-has-ever-accepted")
            .err()
            .filter(|it| it.contains("HTTP 401"))
            .ok_or("no".into())
    });
}

async fn certificates_are_chosen_by_name_and_renewed(
    site: &Site,
    cluster: &Cluster,
    company: &Company,
    phones: &Newcomers,
) {
    let host = site.loopback.address();
    // Whether curl, which trusts only the company's root, accepts the server under `name`.
    let accepts = |server: &str, name: &str| {
        let (port, mut curl) = (site.node(server).port, Command::new("curl"));
        curl.args(["--noproxy", "*", "--cacert", "root.pem", "--connect-to", &format!("::{host}:{port}")]);
        let output = curl.arg(format!("https://{name}/")).current_dir(&site.folder).output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8_lossy(&output.stderr).into_owned())
    };
    persist(async || phones.check_in("", START.time()).await).await;
    for server in SERVERS {
        eventually(|| accepts(server, NAME));
        assert!(accepts(server, &host).is_err(), "by its address, {server} has the deployment's certificate");
    }

    // The renewed certificate is for the address too, so now everyone is shown it.
    let pids = || SERVERS.map(|name| cluster.process(name).unwrap().pid());
    let before = pids();
    company.issue(site, &[NAME, &host], &KeyPair::generate().unwrap());
    SERVERS.iter().for_each(|server| eventually(|| accepts(server, &host)));
    assert_eq!(pids(), before);
    let distrust = phones.check_in("", START.time()).await.unwrap_err().to_string();
    assert!(distrust.contains("UnknownIssuer"), "{distrust}");

    for path in [site.deployment().ca_path(), site.path("tally-local/machines/relay-1/ca.pem")] {
        fs::write(&path, fs::read_to_string(&path).unwrap() + &company.root_pem).unwrap();
    }
    cluster.process("relay-1").unwrap().restart().unwrap();
    for name in ["ledger-1", "ledger-2", "ledger-3"] {
        let path = site.path("tally-local/machines").join(name).join("probes-ca.pem");
        fs::write(&path, fs::read_to_string(&path).unwrap() + &company.root_pem).unwrap();
        cluster.process(name).unwrap().restart().unwrap();
        cluster.wait_until_ready(PATIENCE).await.unwrap();
    }
    persist(async || phones.check_in("", START.time()).await).await;
}

fn a_role_that_was_taken_out_stays_out(site: &Site, cluster: &Cluster) {
    let old = site.ok("config show");
    change_sign_in(site, |fronts| _ = fronts["oidc"]["roles"].as_table_mut().unwrap().remove("dashboards"));
    fs::write(site.path("old.toml"), &old).unwrap();
    site.fails("config apply old.toml", "has changed since");
    let path = site.deployment().machine("front-1").config(Role::Front);
    let mut file: toml::Table = read_toml(&path).unwrap();
    let honest = file.to_string();
    file.insert("oidc".into(), old.parse::<toml::Table>().unwrap()["fronts"]["oidc"].clone());
    fs::write(&path, file.to_string()).unwrap();
    site.fails(&format!("run front {}", path.display()), "has `oidc`");
    fs::write(&path, honest).unwrap();
    cluster.process("front-1").unwrap().restart().unwrap();
    eventually(|| site.run("job list"));
    with_the_provider(site, "old-roles.test.js");
}

fn a_provider_that_demands_a_secret_signs_people_in(site: &Site) {
    change_sign_in(site, |fronts| fronts["oidc"]["implicit_flow"] = true.into());
    with_the_provider(site, "implicit-flow.test.js");
}

fn with_the_provider(site: &Site, tests: &str) {
    let token = site.deployment().token(api::Role::Reader).unwrap();
    let link = format!("https://{}/#token={}", site.node("front-1").address(Service::Main), token.reveal());
    let [root, chain, key] =
        ["root.pem", "fullchain.pem", "privkey.pem"].map(|it| site.path(it).display().to_string());
    let settings = [
        ("LINK", &*link),
        ("ISSUER", &issuer(site)),
        ("PROVIDER_CHAIN", &chain),
        ("PROVIDER_KEY", &key),
        ("NODE_EXTRA_CA_CERTS", &root),
        ("TALLY", crate::site::TALLY),
        ("TALLY_DIR", &site.path("tally-local").display().to_string()),
    ];
    in_a_browser(tests, &settings);
}

/// Runs the queries of the dashboard of results, as Grafana would.
async fn its_panel_has_a_band(site: &Site, prometheus: &Prometheus) {
    let dashboard: serde_json::Value =
        serde_json::from_slice(&fs::read(site.path("monitor/results.json")).unwrap()).unwrap();
    let named = |list: &serde_json::Value, key: &str, name: &str| {
        list.as_array().unwrap().iter().find(|it| it[key] == name).unwrap().clone()
    };
    let menu = named(&dashboard["templating"]["list"], "name", "by_site");
    let values = persist(async || {
        prometheus.query(menu["query"].as_str().unwrap().strip_prefix("query_result").unwrap()).await
    })
    .await;
    assert_eq!(Vec::from_iter(values.iter().map(|(labels, _)| &*labels["site"])), [ODD_SITE, "calm"]);
    let panel = named(&dashboard["panels"], "title", "waves: warnings, ${by_site}");
    assert!(panel["fieldConfig"].to_string().contains(r#"{"id":"custom.fillBelowTo","value":"low"}"#));
    for series in ["estimate", "low", "high", "only a lower bound"] {
        let query = named(&panel["targets"], "legendFormat", series)["expr"]
            .as_str()
            .unwrap()
            .replace("${by_site}", "calm");
        assert_eq!(
            persist(async || prometheus.query(&query).await).await,
            [(Default::default(), 4.0)],
            "{query}"
        );
    }
}

async fn prometheus_sees_a_spike(site: &Site, cluster: &Cluster, phones: &Newcomers) {
    let (first, api) = (START.plus(1), &site.deployment().api(api::Role::Engineer).unwrap());
    let sites = ["calm", ODD_SITE, "rare"].map(str::to_owned);
    let job = Job {
        name: "waves".into(),
        question: Question::of(phone::WARNINGS).text(),
        notes: String::new(),
        dimensions: vec![Dimension { column: "site".into(), domain: Domain::Names(sites.into()) }],
        counters: vec![Counter { name: "warnings".into(), cap: 1 }],
        max_cohorts: 1,
        k: 2,
        slots: Slots::starting(first, 6),
        budget: None,
        releases: vec![ReleaseKind::new(1, Fraction::ONE)],
    };
    let job = job.calibrated().unwrap();
    let id = persist(async || api.create_job(&job).await).await.summary.id;
    cluster.wait_until_planned(PATIENCE).await.unwrap();
    for (slot, crowds) in [(first, [3, 2, 1]), (first.plus(1), [4, 12, 1])] {
        set_clock(site, slot);
        until_the_relay_offers(site, id, slot).await;
        for (crowd, about) in crowds.into_iter().zip(["calm", ODD_SITE, "rare"]) {
            for _ in 0..crowd {
                phones.check_in(about, slot.time()).await.unwrap();
            }
        }
    }

    let (stranger, front) = to_front(site);
    let monitor = stranger.clone().with_token(site.deployment().operator_token().unwrap().for_metrics());
    for client in [stranger, monitor] {
        let answer = client.call(Method::GET, &front, "/api/metrics", Bytes::new(), PATIENCE).await.unwrap();
        assert_eq!(answer.status, StatusCode::UNAUTHORIZED);
    }
    fs::write(site.path("results.token"), site.ok("token create prometheus --role reader")).unwrap();
    site.ok("monitoring monitor --results-token results.token");
    let prometheus = Prometheus::start(site, 30);
    let until_warnings_are = async |expected: &[(&str, f64)]| {
        persist(async || {
            let series = prometheus.query(r#"sort(tally_result{name="waves",column="warnings"})"#).await?;
            ensure!(
                series.iter().map(|(labels, value)| (&*labels["site"], *value)).eq(expected.iter().copied()),
                "{series:?}"
            );
            Ok(())
        })
        .await
    };
    let until_scraped = async |metric: &str, times: u32| {
        let often = format!("count_over_time({metric}[1h]) >= {times}");
        persist(async || prometheus.query(&often).await?.pop().ok_or(anyhow::anyhow!("not {often}"))).await;
    };
    until_scraped(r#"up{job="tally-results"}"#, 1).await;
    until_warnings_are(&[]).await;

    // The first hour is released while the second is still open. The rare cohort is withheld in both.
    set_clock(site, first.plus(2));
    until_warnings_are(&[(ODD_SITE, 2.0), ("calm", 3.0)]).await;
    until_scraped("tally_result", 10).await;
    assert_eq!(prometheus.firing(r#"alertname=~"TallyResult.*""#).await.unwrap(), []);

    set_clock(site, first.plus(3));
    until_warnings_are(&[("calm", 4.0), (ODD_SITE, 12.0)]).await;
    its_panel_has_a_band(site, &prometheus).await;
    let fired =
        r#"last_over_time(ALERTS{alertname="TallyResultSpike",alertstate="firing",column="warnings"}[1h])"#;
    let spikes =
        persist(async || prometheus.query(fired).await.ok().filter(|all| !all.is_empty()).ok_or("no spike"))
            .await;
    assert!(spikes.iter().all(|(labels, _)| labels["site"] == ODD_SITE), "{spikes:?}");
}

async fn until_the_relay_offers(site: &Site, job: protocol::Hash, slot: Slot) {
    let (client, relay) = (to_front(site).0, site.node("relay-1").address(Service::Main));
    let trust = site.deployment().trust().unwrap();
    persist(async || {
        let view = client.call(Method::GET, &relay, "/v1/view/0", Bytes::new(), PATIENCE).await?.ok()?.body;
        let view: protocol::View = protocol::decode(&view)?;
        ensure!(
            Slot::at(trust.ledger.verify(&view.checkpoint, &tlog::Ed25519)?.time()) == slot,
            "it is too early"
        );
        ensure!(view.offer.entry.windows(job.0.len()).any(|named| named == job.0), "it is not offered");
        Ok(())
    })
    .await;
}

fn set_clock(site: &Site, slot: Slot) {
    ClockPlan::starting_now(slot.time(), 1.0).write(site.path("clock.json")).unwrap();
}

fn issuer(site: &Site) -> String {
    format!("https://{}:8443", site.loopback.address())
}
