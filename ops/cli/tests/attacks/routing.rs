//! Which front carries an upload from the relay, and what that front sees of it.

use std::{collections::BTreeSet, thread};

use deployment::{Role, Shape, read_toml};
use hyper::{Request as Http, StatusCode};
use phone::Request;
use protocol::service::{BUNDLE_PATH, Batch, decode_batch};
use transport::Bytes;

use crate::{
    relayed::{careless, relay, relayed_phone},
    toolkit::{jobs::*, *},
};

fn prepare(groups: u8, fronts: u8) -> (Operator, Vec<Peephole>) {
    let shape = Shape { relays: 1, groups, fronts, ..Shape::default() };
    let operator = Setup { shape, ..Setup::default() }.prepare();
    let peepholes = (0..fronts.into()).map(|front| Peephole::before(operator.cluster.deployment(), front));
    let peepholes = peepholes.collect();
    (operator, peepholes)
}

fn open(operator: &Operator) {
    operator.open();
    let view = Request::get(format!("/v1/view/{}", operator.log().checkpoint.size), 0);
    find("the relay", || careless(operator, &relay(operator), 0, &view));
}

/// Whether the relay gives a receipt at the first try.
fn send(operator: &Operator, upload: &Bytes) -> bool {
    let request = Http::post("/v1/upload").body(upload.clone()).unwrap();
    let answer = https_from(operator.cluster.deployment(), [127, 0, 0, 1].into(), &relay(operator), request);
    answer.is_some_and(|answer| answer.status() == StatusCode::OK)
}

fn bundles(peephole: &Peephole) -> Vec<Batch> {
    let seen = peephole.take().into_iter().filter(|seen| seen.head.uri.path() == BUNDLE_PATH);
    seen.map(|seen| decode_batch(&seen.body).unwrap()).collect()
}

#[test]
fn the_fronts_take_turns_with_each_groups_bundles_and_each_phone_gets_its_own_receipt() {
    let (operator, peepholes) = prepare(2, 3);
    open(&operator);
    let relay = relay(&operator);
    thread::scope(|scope| {
        for site in 0..40 {
            let (operator, relay) = (&operator, &relay);
            scope.spawn(move || {
                let mut phone = operator.phone(&[site]);
                let outcome = persist("a receipt", || {
                    let outcome = phone.check_in_with(operator.now(), |it| careless(operator, relay, 0, it));
                    assert_ne!(outcome.as_ref().map_err(phone::Refusal::code), Err("forged-receipt"));
                    outcome
                });
                assert!(matches!(outcome, phone::Outcome::Answered { .. }));
            });
        }
    });
    // A slow machine makes the relay hedge, so a few quiet moments are allowed for.
    let sent = [0, 1].map(|group| operator.uploads_to(group, (0..6).map(|_| vec![])));
    until("each front to carry every third upload of each group, and no other", || {
        peepholes.iter().for_each(|peephole| drop(peephole.take()));
        let all_answered = sent.iter().flatten().all(|upload| send(&operator, upload));
        let carried = peepholes.iter().map(|peephole| bundles(peephole).concat());
        let carried = Vec::from_iter(carried);
        let is_a_turn = |uploads: &[Bytes], turn: usize| {
            let of_the_group =
                |all: &Vec<Bytes>| Vec::from_iter(all.iter().filter(|it| uploads.contains(it)).cloned());
            carried.iter().any(|all| of_the_group(all) == [uploads[turn].clone(), uploads[turn + 3].clone()])
        };
        all_answered && sent.iter().all(|uploads| (0..3).all(|turn| is_a_turn(uploads, turn)))
    });
    operator.end_first_hour();
    assert_eq!(uploads(&operator.census().unwrap()), once_each(0..40));
}

#[test]
fn a_bundle_does_not_keep_the_order_in_which_uploads_came() {
    let (operator, peepholes) = prepare(1, 1);
    open(&operator);
    let sent = operator.uploads(0..24);
    // On one connection, so that the relay takes them in a known order.
    let send_all = async || {
        let mut sender = http2(operator.cluster.deployment(), &relay(&operator), 1 << 16).await;
        let mut begin = |upload: &Bytes| {
            let request = Http::post("https://relay/v1/upload").body(()).unwrap();
            let (answer, mut body) = sender.send_request(request, false).unwrap();
            body.send_data(upload.clone(), true).unwrap();
            answer
        };
        futures_util::future::join_all(Vec::from_iter(sent.iter().map(&mut begin))).await
    };
    let mut orders = BTreeSet::new();
    for _ in 0..2 {
        orders.insert(find("one bundle of them all", || {
            wait(send_all());
            bundles(&peepholes[0]).into_iter().find(|bundle| bundle.len() == sent.len())
        }));
    }
    assert!(orders.len() == 2 && !orders.contains(&sent));
}

#[test]
fn a_front_that_is_up_but_cannot_reach_the_group_is_passed_over_until_it_can() {
    let (operator, peepholes) = prepare(1, 2);
    // It takes connections and never reads them, as a partition would.
    let black_hole = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let path = operator.cluster.deployment().machine("front-1").config(Role::Front);
    let (whole, mut cut_off) = (std::fs::read(&path).unwrap(), read_toml::<front::Config>(&path).unwrap());
    let nodes = operator.group().replicas.iter().map(|node| node.address(deployment::Service::Main));
    cut_off.dial = nodes.map(|node| (node, black_hole.local_addr().unwrap().to_string())).collect();
    std::fs::write(&path, toml::to_string(&cut_off).unwrap()).unwrap();
    open(&operator);

    let sent = operator.uploads(0..10);
    until("the other front to take over", || send(&operator, &sent[0]));
    peepholes[1].take();
    assert!(sent.iter().all(|upload| send(&operator, upload)), "an upload needed a second try");
    assert_eq!(BTreeSet::from_iter(bundles(&peepholes[1]).concat()), BTreeSet::from_iter(sent.clone()));

    // Encapsulated uploads are not hedged. They must avoid that front because it has said that it is cut off.
    let encapsulated = |site| {
        let mut phone = relayed_phone(&operator, site);
        persist("a receipt", || {
            phone.check_in_with(operator.now(), |it| careless(&operator, &relay(&operator), 0, it))
        });
    };
    peepholes[0].take();
    (10..16).for_each(encapsulated);
    assert!(peepholes[0].take().iter().all(|seen| seen.head.uri.path() != ohttp_codec::PATH));

    std::fs::write(&path, whole).unwrap();
    operator.cluster.process("front-1").unwrap().restart().unwrap();
    until("the first front to have the group back", || {
        send(&operator, &sent[0]) && bundles(&peepholes[1]).is_empty()
    });
    operator.end_first_hour();
    assert_eq!(uploads(&operator.census().unwrap()), once_each(0..16));
}
