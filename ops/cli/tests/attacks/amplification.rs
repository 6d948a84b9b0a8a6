//! Amplification: a stranger sends a short request, and a server must do much work for it.

use std::time::Duration;

use deployment::Role;
use hyper::Request as Http;
use ohttp_codec::KeyConfig;
use phone::Request;
use protocol::{Entry, Hash, Model};

use crate::{
    relayed::{careless, relay, relayed_phone, watched, with_relay},
    toolkit::*,
};

/// Logs models whose entries are near the longest, 4 MB in all, and waits for the front to offer the newest.
/// Returns a size that its log has reached.
fn offer_long_entries(operator: &Operator) -> u64 {
    let model =
        |version| Entry::Model(Model { version, files: [("x".repeat(64_000), Hash::of(b"x"))].into() });
    operator.store_blob("x");
    Vec::from_iter((0..66).map(model)).chunks(11).for_each(|models| drop(operator.append(models)));
    until("an offer of the last", || operator.offer().models.contains(&model(65).id()));
    let log = operator.log();
    operator.group().follow(&log);
    find("the front", || operator.front(&Request::get(format!("/v1/view/{}", log.checkpoint.size), 0)));
    log.checkpoint.size
}

/// The gateway must copy and encrypt each answer whole, whether or not the caller ever takes it.
#[test]
fn no_encapsulated_read_has_a_long_answer() {
    let operator = with_relay(1).start();
    let blob = operator.store_blob(vec![7; 8 << 20]);
    offer_long_entries(&operator);
    let (key, deployment) = (KeyConfig::of(operator.offer().gateway.unwrap()), operator.cluster.deployment());
    for (path, status) in [(format!("/v1/blobs/{blob}"), 404), ("/v1/view/0".into(), 200)] {
        let (sealed, exchange) = key.encapsulate(&ohttp_codec::Request { path, body: None }).unwrap();
        let request = Http::post(ohttp_codec::PATH).header("content-type", ohttp_codec::REQUEST_TYPE);
        let (request, front) = (request.body(sealed.into()).unwrap(), &deployment.fronts().unwrap()[0]);
        let answer = https_from(deployment, [127, 0, 0, 1].into(), front, request).unwrap().into_body();
        assert!(answer.len() < 100_000, "{} bytes", answer.len());
        assert_eq!(exchange.open(&answer).unwrap().status, status);
    }

    // What a view leaves out, a new phone fetches.
    operator.run_clocks(61.0);
    let (mut phone, relay) = (relayed_phone(&operator, 1), relay(&operator));
    until("the newest model", || {
        phone.refresh_with(operator.now(), |it| careless(&operator, &relay, 0, it)).is_ok()
            && phone.models().last().is_some_and(|model| model.version == 65)
    });
}

#[test]
fn no_read_at_the_relay_reaches_the_front() {
    let (operator, peephole) = watched();
    let (relay, build) = (relay(&operator), operator.store_blob(vec![7; 1 << 20]));
    let read = |path: &String| careless(&operator, &relay, 0, &Request::get(path.clone(), 0));
    let size = operator.log().checkpoint.size;
    find("the relay", || read(&format!("/v1/view/{size}")));
    peephole.take();
    let (known, unknown) = (Entry::Build(operator.build.clone()).id(), Hash::of(b"unknown"));
    for path in ["/v1/view/1".into(), format!("/v1/entry/{known}/{size}"), ohttp_codec::PATH.into()] {
        assert!(read(&path).is_some(), "{path}");
    }
    for path in [
        format!("/v1/view/{}", size + 1000),
        format!("/v1/entry/{known}/{}", size + 1000),
        format!("/v1/entry/{unknown}/{size}"),
        format!("/v1/blobs/{unknown}"),
        format!("/v1/blobs/{build}"),
    ] {
        assert!(read(&path).is_none(), "{path}");
    }
    assert!(peephole.take().iter().all(|seen| seen.head.uri.path().starts_with("/log/")));
}

/// The stranger grants no flow-control window, so he is sent none of what he asks for.
#[test]
fn the_logs_entries_are_not_copied_for_each_caller() {
    let operator = with_relay(1).start();
    let (deployment, size) = (operator.cluster.deployment(), offer_long_entries(&operator));
    let front = operator.cluster.with_role(Role::Front).next().unwrap();
    let before = front.usage().peak_rss_bytes;
    let flood = async {
        let mut sender = http2(deployment, &deployment.fronts().unwrap()[0], 0).await;
        let mut untaken = Vec::new();
        for width in (size - 3..=size).cycle().take(100) {
            let request =
                Http::get(format!("https://front/log/tile/entries/000.p/{width}")).body(()).unwrap();
            untaken.push(sender.send_request(request, true).unwrap().0.await.unwrap());
        }
        untaken.iter().filter(|answer| answer.status().is_success()).count()
    };
    let served = wait(async { tokio::time::timeout(Duration::from_secs(120), flood).await }).unwrap();
    let grown = front.usage().peak_rss_bytes - before;
    assert!(served == 100 && grown < 64 << 20, "{served} were served, and the front grew by {grown} bytes");
}

#[test]
fn an_endorsement_that_is_sent_again_does_not_reach_the_ledger() {
    let operator = Operator::start();
    let Entry::Endorsement(logged) = operator.endorsements_of(&[operator.build.measurement]).remove(0) else {
        panic!()
    };
    let again = Request {
        body: Some(protocol::encode(&logged).into()),
        ..Request::get("/api/endorsements".into(), 0)
    };
    let first = find("an answer", || operator.front(&again));
    operator.cluster.with_role(Role::Ledger).for_each(|replica| replica.kill());
    assert_eq!(operator.front(&again), Some(first));
}
