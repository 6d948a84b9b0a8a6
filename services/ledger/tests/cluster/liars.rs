//! A keeper that lies, with its real key. The honest ones are slower to answer.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use axum::{Router, http};
use bytes::Bytes;
use protocol::encode;
use register::{
    Ballot, End, List, Message, Name, Outcome, Owner, Page, ProcessId, Request, Server, Setup, Status, Vote,
};

use crate::rig::{Cluster, PATIENCE, Process, entries, eventually};

/// A ledger of one entry whose replicas are stopped, as is the last witness.
async fn stopped() -> Cluster {
    let mut cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    for n in 0..4 {
        eventually("every keeper", async || cluster.kept_by(n).await).await;
    }
    (cluster.replicas, cluster.witnesses) = Default::default();
    (0..3).for_each(|n| cluster.start_witness_slow_to_promise(n));
    cluster
}

/// A keeper with the last seat's key that has caught up, and its own address.
async fn face(cluster: &Cluster, name: &str) -> (Server, String) {
    let (folder, owners) = (cluster.path(name), [(Owner::Ledger, (&cluster.trust.ledger.log).into())].into());
    std::fs::create_dir(&folder).unwrap();
    let setup = Setup { folder, seed: [3; 32].into(), seats: cluster.seats(), owners };
    let ((server, work), listener) =
        (Server::open(setup).unwrap(), transport::listen("127.0.0.1:0").await.unwrap());
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(work);
    tokio::spawn(transport::serve_as(listener, cluster.witness_identity(3), server.routes()));
    eventually("it to catch up", async || (server.status() == Status::Ready).then_some(())).await;
    (server, address)
}

/// Fills the last seat, and passes each request to the address that `choose` gives.
fn lie<F: Future<Output = String> + Send>(
    cluster: &Cluster,
    choose: impl Fn(Request) -> F + Clone + Send + Sync + 'static,
) -> Process {
    let client = cluster.witness_identity(3).client();
    let carry = async move |head: http::request::Parts, body: Bytes| {
        let address = choose(Request::decode(&body).unwrap()).await;
        let answer = client.send(&address, http::Request::from_parts(head, body), PATIENCE).await.unwrap();
        (answer.status, answer.headers, answer.body)
    };
    Process::serve(
        &cluster.witness_ports[3],
        cluster.witness_identity(3),
        Router::new().route("/register", axum::routing::post(carry)),
    )
}

fn ballot(number: u64) -> Ballot {
    Ballot { number, process: ProcessId(0) }
}

/// It was once offered each of two second entries, and now shows them in turn.
#[tokio::test]
async fn f10_a_witness_that_keeps_changing_its_story_cannot_keep_a_restarted_ledger_shut() {
    let (mut cluster, mut stories) = (stopped().await, Vec::new());
    for second in [1, 2] {
        let (server, address) = face(&cluster, &format!("story-{second}")).await;
        let entries = Vec::from_iter(entries([0, second]).iter().map(|it| Bytes::from(encode(it))));
        let end = End { length: 2, hash: List::from_iter(entries.clone()).hash_at(2).unwrap(), slot: 0 };
        let vote = cluster.registers().keys().sign_vote(Name::Log, Vote { ballot: ballot(1_000), end });
        let answer = server.answer(Request::Vote(Name::Log, vote, Page { entries, ..Page::default() })).await;
        assert_eq!(answer.outcome, Outcome::Done);
        stories.push(address);
    }
    let turn = Arc::new(AtomicUsize::new(0));
    let turns = turn.clone();
    let _liar = lie(&cluster, move |request| {
        turns.fetch_add(matches!(request, Request::Promise(Name::Log, _)).into(), Relaxed);
        std::future::ready(stories[turns.load(Relaxed) % 2].clone())
    });
    cluster.power_cut(|_| {});

    eventually("an append", async || {
        assert!(turn.load(Relaxed) < 8, "the ledger follows each new story");
        cluster.ledger().append(&entries([3])).await.ok()
    })
    .await;
    assert!(turn.load(Relaxed) > 0, "it was never asked");
}

/// It has kept the requests of a thousand earlier ballots, and always shows the next.
#[tokio::test]
async fn f10_a_witness_that_shows_old_ballots_one_by_one_cannot_keep_a_new_leader_bidding() {
    const LAST: u64 = 1_000;
    let mut cluster = stopped().await;
    let ((server, address), keys) = (face(&cluster, "liar").await, cluster.registers().keys().clone());
    let old = move |number| Request::Promise(Name::Log, keys.sign_ballot(Name::Log, ballot(number)));
    for n in 0..3 {
        let promise = async || cluster.registers().call(n, &old(LAST)).await.ok();
        eventually("a promise", async || promise().await.filter(|it| it.outcome != Outcome::Starting)).await;
    }
    let turn = Arc::new(AtomicUsize::new(0));
    let turns = turn.clone();
    let _liar = lie(&cluster, move |request| {
        let (server, address, turns, old) = (server.clone(), address.clone(), turns.clone(), old.clone());
        async move {
            if let Request::Promise(Name::Log, ballot) = request {
                let next = ballot.value.number + 1;
                turns.fetch_add((next <= LAST).into(), Relaxed);
                server.answer(old(next.min(LAST))).await;
            }
            address
        }
    });
    cluster.power_cut(|_| {});

    eventually("an append", async || {
        assert!(turn.load(Relaxed) < 8, "the ledger bids against each old ballot in turn");
        cluster.ledger().append(&entries([1])).await.ok()
    })
    .await;
}
