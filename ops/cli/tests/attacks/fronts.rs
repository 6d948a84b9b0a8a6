//! Faults in front of the aggregators, which must not cost a phone its day.

use std::{
    fs,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread::{scope, sleep},
    time::{Duration, Instant},
};

use deployment::{Role, Shape, read_toml};
use phone::{Outcome, Request, Response};
use protocol::{
    Entry, Hash, Model, Slot, Verdict, encode,
    service::{BUNDLE_PATH, RELAY_CHECKPOINT_PATH},
};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    task::JoinSet,
};
use transport::{Bytes, Client, Method};

use crate::{
    relayed::{careless, relay, relayed_phone, with_relay},
    toolkit::{jobs::*, *},
};

pub fn at_relay(operator: &Operator, request: &Request) -> Response {
    careless(operator, &relay(operator), 0, request)
}

pub fn view() -> Request {
    Request::get("/v1/view/0".into(), 0)
}

fn front_config(operator: &Operator) -> front::Config {
    read_toml(&operator.cluster.deployment().machine("front-1").config(Role::Front)).unwrap()
}

fn front_is_ready(operator: &Operator) -> bool {
    let (client, address) = (Client::plain(), front_config(operator).listen_status);
    wait(client.call(Method::GET, &address, "/readyz", Bytes::new(), TIMEOUT)).unwrap().status.is_success()
}

/// Has the first front reach the ledger through proxies. Dropping them cuts it off.
fn cables_to_the_ledger(operator: &Operator) -> JoinSet<()> {
    let (mut config, mut cables) = (front_config(operator), JoinSet::new());
    for address in &mut config.ledger {
        let listener = wait(TcpListener::bind("127.0.0.1:0")).unwrap();
        let replica = std::mem::replace(address, listener.local_addr().unwrap().to_string());
        let cable = async move {
            let mut connections = JoinSet::new();
            while let Ok((mut near, _)) = listener.accept().await {
                if let Ok(mut far) = TcpStream::connect(&replica).await {
                    connections.spawn(async move { copy_bidirectional(&mut near, &mut far).await });
                }
            }
        };
        wait(async { cables.spawn(cable) });
    }
    let path = operator.cluster.deployment().machine("front-1").config(Role::Front);
    fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    cables
}

#[test]
fn a_front_that_is_cut_off_from_the_ledger_shows_no_phone_an_hour_that_has_closed() {
    let job = edited(|job| job.slots = hours(0, 4));
    let operator = Setup { jobs: vec![job], ..with_relay(1) }.prepare();
    let cables = cables_to_the_ledger(&operator);
    operator.open();
    find("the relay", || at_relay(&operator, &view()));

    // While its hour is the group's, it serves on.
    drop(cables);
    let outcome = operator.check_in(&mut operator.phone(&[1]));
    assert!(matches!(outcome, Outcome::Answered { verdict: Verdict::Saved, .. }), "{outcome:?}");

    operator.group().follow(&operator.advance_to(3));
    until("the front to refuse views", || operator.front(&view()).is_none());
    until("the relay to refuse views", || at_relay(&operator, &view()).is_none());
    assert!(operator.front(&view()).is_none() && !front_is_ready(&operator));
    assert!(operator.front(&Request::get(RELAY_CHECKPOINT_PATH.into(), 0)).is_none());
}

#[test]
fn a_front_without_the_ledger_shows_its_old_hour_only_while_the_groups_confirm_it() {
    let operator = Operator::start();
    operator.cluster.with_role(Role::Ledger).for_each(|replica| replica.kill());
    operator.set_clocks(3);
    let outcome = operator.check_in(&mut operator.phone(&[1]));
    assert_eq!(outcome, Outcome::Answered { verdict: Verdict::Saved, slot: Slot::at(operator.now()) });
    until("the front to be ready", || front_is_ready(&operator));

    // For all that the front knows, the ledger and the group now go on without it.
    operator.group().kill();
    until("the front to refuse views", || operator.front(&view()).is_none());
}

/// The first front is frozen behind a proxy that still answers pings. The second is healthy throughout.
#[test]
fn one_front_that_does_not_answer_does_not_stop_the_relays_views() {
    let operator = with_relay(2).prepare();
    let _proxy = Peephole::before(operator.cluster.deployment(), 0);
    operator.open();
    find("the relay", || at_relay(&operator, &view()));
    operator.cluster.with_role(Role::Front).next().unwrap().pause();
    // Each new checkpoint comes well before the relay would give up on a silent front, after 30 s.
    for version in 1..=4 {
        let size = operator.append(&[Entry::Model(Model { version, files: [].into() })]).checkpoint.size;
        let began = Instant::now();
        find("the new checkpoint", || at_relay(&operator, &Request::get(format!("/v1/view/{size}"), 0)));
        assert!(began.elapsed() < Duration::from_secs(20), "the relay waited for the frozen front");
    }
}

/// Fronts prefer the first triple. Any node takes any shard's uploads, so none has to wait for it.
#[test]
fn a_triple_that_is_down_holds_up_no_phones() {
    let operator = with_two_triples();
    let sealed = [0, 1].map(|shard| operator.uploads_to(shard, [vec![1], vec![2]]));
    sealed.iter().for_each(|uploads| operator.groups[1].save(&uploads[..1]));
    outlast_the_hold(&operator);
    operator.group().kill();
    let retry = sealed[0][0].clone();
    amid_retries(&operator, "/v1/upload", retry, || {
        for mut uploads in sealed {
            let upload = Request { path: "/v1/upload".into(), body: uploads.pop(), ..view() };
            assert_eq!(find("a receipt", || at_relay(&operator, &upload))[0], Verdict::Saved as u8);
        }
        for mut phone in (3..11).map(|site| relayed_phone(&operator, site)) {
            let outcome =
                persist("a receipt", || phone.check_in_with(operator.now(), |it| at_relay(&operator, it)));
            assert!(matches!(outcome, Outcome::Answered { verdict: Verdict::Saved, .. }), "{outcome:?}");
        }
    });
}

#[test]
fn retries_while_a_triple_is_down_cost_no_phone_its_view() {
    let operator = with_two_triples();
    let retry = operator.uploads_to(0, [vec![1]]).remove(0);
    outlast_the_hold(&operator);
    operator.group().kill();
    assert_eq!(views_refused_amid(&operator, "/v1/upload", retry), [0, 0], "of 20 views each");
}

/// A relay cannot see which group an encapsulated upload is for.
#[test]
fn nor_do_they_if_they_are_encapsulated() {
    let operator = with_two_triples();
    let key = ohttp_codec::KeyConfig::of(operator.offer().gateway.unwrap());
    let [retry, healthy] = [0, 1].map(|shard| {
        let body = operator.uploads_to(shard, [vec![1]]).pop();
        key.encapsulate(&ohttp_codec::Request { path: "/v1/upload".into(), body }).unwrap().0
    });
    outlast_the_hold(&operator);
    // The relay learns from this how quick an answer can be.
    let healthy = Request { path: ohttp_codec::PATH.into(), body: Some(healthy.into()), ..view() };
    find("an answer", || at_relay(&operator, &healthy));
    operator.group().kill();
    assert_eq!(views_refused_amid(&operator, ohttp_codec::PATH, retry.into()), [0, 0], "of 20 views each");
}

fn with_two_triples() -> Operator {
    Setup { shape: Shape { groups: 2, relays: 1, ..Shape::default() }, ..Setup::default() }.start()
}

/// One phone reads the offer, and the operator then leaves uploads waiting so that the relay would shed load.
#[test]
fn the_operator_cannot_thin_the_crowd_that_reads_an_offer() {
    let operator = with_relay(1).start();
    assert_no_reader_is_turned_away(&operator, "/v1/upload", operator.uploads([1]).remove(0));
}

#[test]
fn nor_can_he_if_the_uploads_that_wait_are_encapsulated() {
    let operator = with_relay(1).start();
    assert_no_reader_is_turned_away(&operator, ohttp_codec::PATH, encapsulated_upload(&operator));
}

fn assert_no_reader_is_turned_away(operator: &Operator, path: &str, retry: Bytes) {
    let began = Instant::now();
    find("the relay", || at_relay(operator, &view()));
    operator.group().kill();
    let [_, refused] = views_refused_amid(operator, path, retry);
    assert!(
        refused == 0 || began.elapsed().as_secs() >= 60,
        "phones were turned away during the offer's minute"
    );
}

#[test]
fn a_relay_sheds_load_once_the_offer_has_had_its_minute() {
    let operator = with_relay(1).start();
    let retry = operator.uploads([1]).remove(0);
    assert_sheds_load(&operator, "/v1/upload", retry);
}

#[test]
fn a_relay_sheds_load_if_encapsulated_uploads_wait_for_every_group() {
    let operator = with_relay(1).start();
    assert_sheds_load(&operator, ohttp_codec::PATH, encapsulated_upload(&operator));
}

fn encapsulated_upload(operator: &Operator) -> Bytes {
    let key = ohttp_codec::KeyConfig::of(operator.offer().gateway.unwrap());
    let upload = ohttp_codec::Request { path: "/v1/upload".into(), body: operator.uploads([1]).pop() };
    key.encapsulate(&upload).unwrap().0.into()
}

fn assert_sheds_load(operator: &Operator, path: &str, retry: Bytes) {
    outlast_the_hold(operator);
    operator.group().kill();
    let is_shed =
        |answer: hyper::Response<Bytes>| String::from_utf8_lossy(answer.body()).contains("overloaded");
    amid_retries(operator, path, retry, || {
        until("the relay to shed load", || ask_for_view(operator, &relay(operator)).is_some_and(is_shed));
    });
}

/// Has a phone read the relay's offer, and lets the minute pass in which the relay then sheds no load.
pub fn outlast_the_hold(operator: &Operator) {
    // A read of an earlier offer would only put off the last one's minute.
    let log = operator.log();
    let last = format!("/v1/entry/{}/{}", Hash::leaf(log.entries.last().unwrap()), log.entries.len());
    find("the relay to catch up", || at_relay(operator, &Request::get(last.clone(), 1 << 20)));
    find("the relay", || at_relay(operator, &view()));
    operator.skip_minutes(2);
}

fn ask_for_view(operator: &Operator, to: &str) -> Option<hyper::Response<Bytes>> {
    let request = hyper::Request::get("/v1/view/0").body(Bytes::new()).unwrap();
    https_from(operator.cluster.deployment(), [127, 0, 0, 1].into(), to, request)
}

/// How many of 20 views the front refuses, and how many the relay does, amid those retries.
pub fn views_refused_amid(operator: &Operator, path: &str, retry: Bytes) -> [usize; 2] {
    let servers = [operator.cluster.deployment().fronts().unwrap().remove(0), relay(operator)];
    amid_retries(operator, path, retry, || {
        sleep(Duration::from_secs(4));
        let mut refused = [0; 2];
        for _ in 0..20 {
            sleep(Duration::from_millis(150));
            for (to, refused) in servers.iter().zip(&mut refused) {
                *refused +=
                    usize::from(ask_for_view(operator, to).is_some_and(|it| !it.status().is_success()));
            }
        }
        refused
    })
}

/// Runs `watch` while 3,750 phones keep posting `retry` to `path` at the relay.
fn amid_retries<T>(operator: &Operator, path: &str, retry: Bytes, watch: impl FnOnce() -> T) -> T {
    let (is_over, relay, deployment) =
        (AtomicBool::new(false), relay(operator), operator.cluster.deployment());
    let retry_at_relay = async |lane: u32| {
        tokio::time::sleep(lane * Duration::from_millis(100)).await;
        let sender = http2(deployment, &relay, 1 << 20).await;
        let send = async |_| {
            let request = hyper::Request::post(format!("https://relay{path}")).body(()).unwrap();
            let (answer, mut body) = sender.clone().ready().await?.send_request(request, false)?;
            body.send_data(retry.clone(), true)?;
            answer.await
        };
        while !is_over.load(Relaxed) {
            futures_util::future::join_all((0..250).map(&send)).await;
        }
    };
    scope(|threads| {
        threads.spawn(|| wait(futures_util::future::join_all((0..15).map(&retry_at_relay))));
        let seen = catch_unwind(AssertUnwindSafe(watch));
        is_over.store(true, Relaxed);
        seen.unwrap_or_else(|panic| resume_unwind(panic))
    })
}

/// The highest value of a metric at any node in `role`.
pub fn metric(operator: &Operator, role: Role, name: &str) -> u64 {
    let token = operator.cluster.deployment().operator_token().unwrap().for_metrics();
    let client = if role == Role::Relay { Client::plain() } else { Client::holding(token) };
    let value_at = |process: &deployment::Process| {
        let address = process.node().address(deployment::Service::Status);
        let page = wait(client.call(Method::GET, &address, "/metrics", Bytes::new(), TIMEOUT)).unwrap().body;
        let value = str::from_utf8(&page).unwrap().lines().find_map(|line| line.strip_prefix(name));
        value.map_or(0, |value| value.trim().parse().unwrap())
    };
    operator.cluster.with_role(role).map(value_at).max().unwrap()
}

#[test]
fn junk_for_a_removed_group_is_not_counted_as_an_outage() {
    let operator =
        Setup { shape: Shape { groups: 2, relays: 1, ..Shape::default() }, ..Setup::default() }.start();
    let junk = operator.uploads_to(1, [vec![1]]).remove(0);
    let gone = [protocol::GroupId(1)];
    let removal = |config: &mut configuration::Configuration| {
        (config.drained, config.document.removed) = (gone.into(), gone.into());
        config.document.groups.remove(&gone[0]);
        config.document.triples.remove(&gone[0]);
    };
    persist("the removal", || wait(operator.cluster.deployment().ledger().unwrap().edit(removal)));
    find("the relay", || at_relay(&operator, &view()));
    let bundle =
        Request { path: BUNDLE_PATH.into(), body: Some(encode(&vec![junk.clone()]).into()), ..view() };
    let upload = Request { path: "/v1/upload".into(), body: Some(junk), ..view() };
    until("the front to drop the group", || {
        operator.front(&upload).is_none()
            && metric(&operator, Role::Front, r#"tally_uploads_total{outcome="unknown_offer"}"#) > 0
    });

    let counts = || {
        let at_front = metric(&operator, Role::Front, r#"tally_uploads_total{outcome="no_quorum"}"#);
        (at_front, metric(&operator, Role::Relay, r#"tally_relay_forwarded_total{outcome="refused"}"#))
    };
    let before = counts();
    assert!(operator.front(&bundle).is_some() && at_relay(&operator, &upload).is_none());
    assert_eq!(counts(), before);
}

#[test]
fn an_upload_that_came_too_late_is_not_counted_as_saved() {
    let operator = Operator::start();
    let late = Request { path: "/v1/upload".into(), body: operator.uploads([1]).pop(), ..view() };
    operator.end_first_hour();
    operator.census().unwrap();
    assert_eq!(find("a receipt", || operator.front(&late))[0], Verdict::Refused as u8);
    let count =
        |outcome| metric(&operator, Role::Front, &format!("tally_uploads_total{{outcome={outcome:?}}}"));
    assert_eq!((count("receipt"), count("refused")), (0, 1));
}

/// TallyUploadsLate pages on the groups' count, since a front cannot tell whose upload it is, or whether it is a copy.
#[test]
fn a_stranger_cannot_raise_the_count_of_late_uploads_at_will() {
    let operator = Operator::start();
    let late = Request { path: "/v1/upload".into(), body: operator.uploads([1]).pop(), ..view() };
    operator.end_first_hour();
    operator.census().unwrap();
    (0..20).for_each(|_| drop(find("a receipt", || operator.front(&late))));
    let late = find("a replica's count", || {
        Some(metric(&operator, Role::Aggregator, "tally_late_uploads_total")).filter(|late| *late > 0)
    });
    assert_eq!(late, 1, "one late upload counts as many");
}

/// Copies of an upload that was saved would otherwise drown the late ones, and silence TallyUploadsLate.
#[test]
fn a_stranger_cannot_raise_the_count_of_timely_uploads_at_will() {
    let operator = Operator::start();
    let saved = Request { path: "/v1/upload".into(), body: operator.uploads([1]).pop(), ..view() };
    (0..20).for_each(|_| drop(find("a receipt", || operator.front(&saved))));
    assert!(metric(&operator, Role::Front, r#"tally_uploads_total{outcome="receipt"}"#) >= 20);
    operator.end_first_hour();
    let counted = find("a node's count", || {
        Some(metric(&operator, Role::Aggregator, "tally_last_hour_uploads")).filter(|it| *it > 0)
    });
    assert_eq!(counted, 1, "one upload counts as many");
}

/// A phone seals its upload, and the only relay is then down for three hours. A stranger polls as it did, and uploads.
#[test]
fn a_stranger_cannot_make_an_outage_of_the_relay_count_as_service() {
    let operator = with_relay(1).prepare();
    for machine in operator.cluster.with_role(Role::Ledger).map(|it| &it.node().machine) {
        let path = operator.cluster.deployment().machine(machine).config(Role::Ledger);
        let config = ledger::Config { probe_hour_ms: Some(3000), ..deployment::read_toml(&path).unwrap() };
        fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    }
    operator.open();
    let mut uploads = operator.uploads(0..41).into_iter().map(|body| Request {
        path: "/v1/upload".into(),
        body: Some(body),
        ..view()
    });
    let sealed = uploads.next().unwrap();
    find("the relay", || at_relay(&operator, &view()));

    let relay = operator.cluster.with_role(Role::Relay).next().unwrap();
    relay.kill();
    for (number, upload) in uploads.enumerate() {
        operator.front(&Request::get(RELAY_CHECKPOINT_PATH.into(), 0));
        operator.front(&upload);
        sleep(Duration::from_millis(400));
        if number == 25 {
            operator.group().follow(&operator.advance_to(3));
        }
    }
    relay.start().unwrap();
    assert_eq!(find("a receipt", || at_relay(&operator, &sealed))[0], Verdict::Saved as u8);
}
