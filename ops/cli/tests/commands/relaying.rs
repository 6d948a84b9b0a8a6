//! A relay that another party runs, and the changing of the gateway's key under it.

use std::fs;

use deployment::Role;
use fleet::https::Dialer;
use phone::{Config, Limits, MemoryStorage, Outcome, Phone, Step};
use platform::{ClockPlan, Seed, real_ms};
use protocol::{Slot, Verdict};
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::site::{PATIENCE, Site, eventually};

#[test]
fn a_stranger_relays_from_public_facts_and_no_phone_is_stranded_by_a_new_key() {
    let (site, party, runtime) = (Site::empty(), Site::empty(), Runtime::new().unwrap());
    let midnight = Slot::at(real_ms() / 1000).day().slots().start.time();
    // Quick enough that views are not cached, and slow enough that the day lasts as long as a test may.
    let set_clock =
        |day: u64| ClockPlan::starting_now(midnight + day * 86_400, 61.0).write(site.path("clock.json"));
    set_clock(0).unwrap();
    site.ok(&format!("init --address {} --tokens off --test-clock clock.json", site.loopback.address()));
    let cluster = site.start_cluster();
    let restart = |role| {
        cluster.with_role(role).for_each(|process| process.restart().unwrap());
        runtime.block_on(cluster.wait_until_ready(PATIENCE)).unwrap();
    };
    runtime.block_on(cluster.wait_until_ready(PATIENCE)).unwrap();
    eventually(|| site.run("build publish --commit test"));

    fs::create_dir_all(party.path("tally-local/public")).unwrap();
    for name in ["trust.toml", "endorsers.toml", "fronts.txt", "ca.pem"]
        .map(|name| format!("tally-local/public/{name}"))
    {
        fs::copy(site.path(&name), party.path(&name)).unwrap();
    }
    let host = party.loopback.address();
    let own = rcgen::generate_simple_self_signed([host.clone()]).unwrap();
    fs::write(party.path("chain.pem"), own.cert.pem()).unwrap();
    fs::write(party.path("key.pem"), own.signing_key.serialize_pem()).unwrap();
    let port = site.node("relay-1").port;
    let (address, status) = (format!("{host}:{port}"), format!("{host}:{}", port + 1));
    let mut relay = party.start(&format!(
        "relay --listen {address} --listen-status {status} --certificate chain.pem --key key.pem"
    ));
    relay.wait_for("started");

    let dialer = Dialer::new(&platform::tls_client(&party.path("chain.pem")).unwrap());
    let config = Config::new(
        site.deployment().trust().unwrap(),
        site.deployment().endorsers().unwrap(),
        Limits::for_tests(),
    )
    .unhidden()
    .encapsulating();
    // A phone that has sealed its upload and not yet sent it, and the id of the key that it would send it to.
    let sealed = || {
        eventually(|| {
            let (mut phone, mut line) = (
                Phone::open(config.clone(), MemoryStorage::default()).unwrap(),
                dialer.line(&address, PATIENCE),
            );
            let mut step = phone.check_in(midnight);
            while let Step::Send(requests) = step.map_err(|why| why.to_string())? {
                if let Some(body) = &requests[0].body {
                    return Ok((phone, body[0]));
                }
                let answer =
                    |request: phone::Request| runtime.block_on(line.call(request.into()))?.for_phone();
                step = phone.resume(requests.into_iter().map(answer).collect());
            }
            unreachable!("a check-in sends before it is done")
        })
    };
    let send = |phone: &mut Phone<MemoryStorage>| {
        let outcome = eventually(|| {
            let step = phone.check_in(midnight).unwrap();
            runtime
                .block_on(dialer.line(&address, PATIENCE).carry(phone, step))
                .map_err(|why| why.to_string())
        });
        assert!(matches!(outcome, Outcome::Answered { verdict: Verdict::Saved | Verdict::Refused, .. }));
    };

    let (mut early, old_key) = sealed();
    site.ok("gateway add");
    site.fails("gateway offer", "front-1 lacks the new key");
    restart(Role::Front);
    site.ok("gateway offer");
    restart(Role::Ledger);
    let (mut late, _) =
        eventually(|| Some(sealed()).filter(|(_, key)| *key != old_key).ok_or("the old key".into()));
    assert!(eventually(|| site.run("gateway retire")).contains("still name 1 old key"));
    restart(Role::Front);
    send(&mut early);

    set_clock(3).unwrap();
    eventually(|| {
        site.run("gateway retire").and_then(|said| said.contains("no old key left").then_some(()).ok_or(said))
    });
    restart(Role::Front);
    send(&mut late);

    let (said, status) = party.output(&format!("audit --url https://{address} --ca chain.pem"));
    let said = String::from_utf8(said).unwrap();
    assert!(status == 1 && said.contains("a relay serves no log"), "{said}");

    assert!(relay.signal(Signal::TERM).success());
    assert!(relay.output().contains(r#"unanswered="0""#), "{}", relay.output());
}

#[test]
fn the_relay_can_be_turned_off() {
    let site = Site::empty();
    site.ok("init --relay off");
    let ledger: ledger::Config =
        deployment::read_toml(&site.deployment().machine("ledger-1").config(Role::Ledger)).unwrap();
    assert_eq!(
        (site.deployment().relays().unwrap().len(), ledger.first_config.unwrap().gateway.offered),
        (0, None)
    );
}

#[test]
fn the_status_names_a_front_that_lacks_the_gateway_key_on_offer() {
    let (site, runtime) = (Site::empty(), Runtime::new().unwrap());
    site.ok(&format!("init --address {} --tokens off", site.loopback.address()));
    let path = site.deployment().machine("front-1").config(Role::Front);
    let config =
        front::Config { gateway_seeds: vec![Seed::generate()], ..deployment::read_toml(&path).unwrap() };
    fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    let cluster = site.start_cluster();
    runtime.block_on(cluster.wait_until_ready(PATIENCE)).unwrap();
    eventually(|| site.run("build publish --commit test"));
    eventually(|| {
        let (said, status) = site.output("status");
        let said = String::from_utf8(said).unwrap();
        (status == 1 && said.contains("lacks the gateway key that is on offer")).then_some(()).ok_or(said)
    });
}

#[test]
fn probes_go_unanswered_while_the_gateway_cannot_open_uploads() {
    let (site, runtime) = (Site::empty(), Runtime::new().unwrap());
    let go_to = |hour| {
        let time = protocol::Day(21_915).slots().start.plus(hour).time();
        platform::ClockPlan::starting_now(time, 60.0).write(site.path("clock.json")).unwrap();
    };
    go_to(0);
    let (address, clock) = (site.loopback.address(), site.path("clock.json"));
    site.ok(&format!("init --address {address} --tokens off --test-clock {}", clock.display()));
    let path = site.deployment().machine("front-1").config(Role::Front);
    let whole = fs::read(&path).unwrap();
    let config =
        front::Config { gateway_seeds: vec![Seed::generate()], ..deployment::read_toml(&path).unwrap() };
    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    let cluster = site.start_cluster();
    runtime.block_on(cluster.wait_until_ready(PATIENCE)).unwrap();
    eventually(|| site.run("build publish --commit test"));
    let has = |text: String, words: &str| text.contains(words).then_some(()).ok_or(text);
    eventually(|| has(site.run("group list")?, "serving"));
    go_to(3);
    let logs = || {
        String::from_iter(cluster.with_role(Role::Ledger).flat_map(|it| fs::read_to_string(it.log_path())))
    };
    eventually(|| has(logs(), "until it answers probes: the gateway for Oblivious HTTP fails"));

    fs::write(&path, whole).unwrap();
    cluster.process("front-1").unwrap().restart().unwrap();
    eventually(|| has(logs(), "answers probes again"));
}

#[test]
fn another_partys_relay_may_take_the_place_of_the_topologys() {
    use deployment::Service::{Main, Status};
    let stage = crate::stage::Stage::serving("");
    let (site, node) = (&stage.site, stage.site.node("relay-1"));
    stage.cluster.process("relay-1").unwrap().kill();
    let (main, status, files) =
        (node.address(Main), node.address(Status), "tally-local/machines/relay-1/relay-p256");
    let mut relay = site.start(&format!(
        "relay --listen {main} --listen-status {status} --certificate {files}.pem --key {files}.key"
    ));
    relay.wait_for("started");
    assert!(stage.insist("status").contains("its status was read in plain HTTP"));
    ["add", "switch"].into_iter().for_each(|step| stage.rotate(step));
    site.ok("monitoring monitor");
    let prometheus = crate::prometheus::Prometheus::start(site, 15);
    stage.runtime.block_on(crate::running::persist(async || {
        anyhow::ensure!(!prometheus.query(r#"up{role="relay"} == 1"#).await?.is_empty(), "it is not scraped");
        Ok(())
    }));
}
