//! A relay gives phones whole answers, though one of its fronts is of no use or it is itself stopping.

use std::{fs, thread::sleep, time::Duration};

use deployment::{Role, Service};
use ohttp_codec::KeyConfig;
use protocol::Hash;
use tokio::{
    io::{AsyncReadExt, copy},
    net::TcpStream,
    sync::oneshot,
};
use transport::{Bytes, Client, Method};

use crate::{
    running::persist,
    site::{PATIENCE, eventually},
    stage::{Stage, until_status_blames},
};

/// For a relay to dial a front that has restarted. If it has not, the test only proves less.
const REDIAL: Duration = Duration::from_secs(3);

fn to_relay(stage: &Stage) -> (Client, String) {
    let deployment = stage.site.deployment();
    (Client::tls(deployment.tls().unwrap()), deployment.relays().unwrap().remove(0))
}

/// The first front's new connections to the ledger and the aggregators fail.
pub fn cut_off_the_first_front(stage: &Stage) {
    let servers = stage.cluster.with_role(Role::Ledger).chain(stage.cluster.with_role(Role::Aggregator));
    let nowhere = stage.site.loopback.address();
    let moves = servers.map(|it| format!("{} {nowhere}:1\n", it.node().address(Service::Main)));
    fs::write(stage.file("front-1", "moves.txt"), String::from_iter(moves)).unwrap();
}

fn until_forty_encapsulated_reads_in_a_row_work(stage: &Stage) {
    sleep(REDIAL);
    let (client, relay) = to_relay(stage);
    let client =
        client.with_header("content-type", axum::http::HeaderValue::from_static(ohttp_codec::REQUEST_TYPE));
    stage.runtime.block_on(persist(async || {
        let config = stage.site.deployment().ledger()?.configuration().await?;
        let key = KeyConfig::of(config.document.gateway.offered.unwrap());
        for _ in 0..40 {
            let (sealed, exchange) =
                key.encapsulate(&ohttp_codec::Request { path: "/v1/view/0".into(), body: None }).unwrap();
            let answer =
                client.call(Method::POST, &relay, ohttp_codec::PATH, sealed.into(), PATIENCE).await?;
            let status = exchange.open(&answer.ok()?.body).unwrap().status;
            anyhow::ensure!(status == 200, "a front says {status}");
        }
        Ok(())
    }));
}

#[test]
fn a_front_that_has_never_had_a_checkpoint_gets_no_encapsulated_requests() {
    let stage = Stage::serving("--fronts 2");
    cut_off_the_first_front(&stage);
    stage.cluster.process("front-1").unwrap().restart().unwrap();
    assert!(!stage.is_ready("front-1"));
    until_forty_encapsulated_reads_in_a_row_work(&stage);
}

#[test]
fn a_relay_whose_front_gives_it_no_checkpoint_is_not_ready() {
    let stage = Stage::serving("");
    cut_off_the_first_front(&stage);
    stage.cluster.process("front-1").unwrap().restart().unwrap();
    until_status_blames(&stage.site, &["relay-1", "no front gives it a current checkpoint"]);
    assert!(!stage.is_ready("relay-1"));
}

#[test]
fn what_a_front_cannot_open_for_want_of_the_gateways_key_goes_to_the_next() {
    let stage = Stage::serving("--fronts 2");
    let backup = fs::read_to_string(stage.file("front-1", "front.toml")).unwrap();
    stage.insist("gateway add");
    stage.cluster.with_role(Role::Front).for_each(|front| front.restart().unwrap());
    stage.insist("gateway offer");
    stage.restart_with("front-1", "front.toml", &backup);
    until_status_blames(&stage.site, &["front-1", "lacks the gateway key"]);
    until_forty_encapsulated_reads_in_a_row_work(&stage);
}

#[test]
fn a_relay_that_stops_finishes_a_download_that_outlasts_its_last_request() {
    let (stage, weights) = (Stage::serving(""), vec![7; 24 << 20]);
    fs::write(stage.site.path("weights"), &weights).unwrap();
    stage.insist("model publish --version 1 weights");
    let ((client, address), path) = (to_relay(&stage), format!("/v1/blobs/{}", Hash::of(&weights)));
    let fetch = async |from: &str| {
        anyhow::Ok(client.call(Method::GET, from, &path, Bytes::new(), PATIENCE).await?.ok()?)
    };
    let relay = stage.cluster.process("relay-1").unwrap();

    // A drain has only seconds, which a busy machine may miss.
    eventually(|| {
        relay.restart().unwrap();
        stage.runtime.block_on(persist(async || fetch(&address).await));
        let listener = stage
            .runtime
            .block_on(transport::listen(&format!("{}:0", stage.site.loopback.address())))
            .unwrap();
        let (way, (has_begun, begun)) = (listener.local_addr().unwrap().to_string(), oneshot::channel());
        let stall_once = async {
            let (mut near, mut far) = (listener.accept().await?.0, TcpStream::connect(&address).await?);
            let ((mut asked, mut answered), (mut answers, mut requests)) = (near.split(), far.split());
            let answering = async {
                copy(&mut (&mut answers).take(64 << 10), &mut answered).await?;
                _ = has_begun.send(());
                tokio::time::sleep(Duration::from_millis(1500)).await;
                copy(&mut answers, &mut answered).await
            };
            tokio::select! { ended = copy(&mut asked, &mut requests) => ended, ended = answering => ended }
        };
        std::thread::scope(|scope| {
            scope.spawn(|| begun.blocking_recv().map(|()| relay.stop()));
            let carrying = async {
                _ = stall_once.await;
                std::future::pending().await
            };
            let outcome = stage.runtime.block_on(async {
                tokio::select! { it = fetch(&way) => it, it = carrying => it }
            });
            outcome.map(drop).map_err(|why| why.to_string())
        })
    });
}

/// The client would wait for the first front for far longer than this test does.
#[test]
fn a_command_does_not_wait_out_a_frozen_first_front() {
    let stage = Stage::serving("--fronts 2");
    stage.cluster.process("front-1").unwrap().pause();
    let api = stage.site.deployment().api(front::api::Role::Reader).unwrap().with_timeout(10 * PATIENCE);
    let jobs = stage.runtime.block_on(async { tokio::time::timeout(PATIENCE, api.jobs()).await });
    jobs.expect("it waits for the frozen front").unwrap();
}
