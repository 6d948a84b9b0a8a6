//! Mounts the [`register`] crate's keeper.

use std::{convert::Infallible, future::ready, pin::pin, sync::Arc, time::Duration};

use anyhow::Result;
use axum::{Extension, Router, extract::Request, middleware::map_request};
use register::{Name, Owner, Seat, Seats, Server, Setup, Status, VACANT};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};
use transport::Problem;
use witness_client::{DiskProblems, KeeperSetup, Shelf};

use crate::{issuer_chunks::Chunks, issuer_key::IssuerKey};

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);
const TEST_THE_DISK_EVERY: Duration = Duration::from_secs(1);

/// There is no route unless there are four or six keepers. The ledger's key is the log's.
pub(crate) fn mount(setup: &KeeperSetup) -> Result<Option<(Router, Server)>> {
    if Seats::of(setup.seats.len()).is_none() {
        return Ok(None);
    }
    let seat = |seat: &witness_client::Seat| Seat { key: (&seat.key).into(), address: seat.address.clone() };
    let aggregators = setup.segments_key.map(|key| (Owner::Aggregator, key.into()));
    let (server, work) = Server::open(Setup {
        folder: setup.folder.clone(),
        seed: setup.seed.clone(),
        seats: setup.seats.iter().map(seat).collect(),
        owners: [(Owner::Ledger, (&setup.log).into())].into_iter().chain(aggregators).collect(),
    })?;
    let key = IssuerKey::open(setup, server.clone());
    let chunks = Chunks::new(setup, key.clone());
    let (mut tasks, mut problem, shown) = (JoinSet::new(), server.disk_problem(), setup.problems.clone());
    tasks.spawn(async { match work.await {} });
    tasks.spawn(async move {
        while problem.changed().await.is_ok() {
            _ = shown.note("registers", problem.borrow().as_ref().map_or(Ok(()), Err));
        }
    });
    tasks.spawn(watch_for_a_hung_disk(server.clone(), setup.problems.clone()));
    let peers = setup.seats.iter().filter(|seat| seat.key != setup.key && seat.address != VACANT);
    let peers = Vec::from_iter(peers.map(|seat| Shelf::new(seat.client(), &seat.address)));
    for peer in &peers {
        tasks.spawn(key.clone().learn_from(peer.clone()));
    }
    setup.is_joining.send_replace(true);
    tasks.spawn(catch_up(server.clone(), chunks.clone(), peers, setup.is_joining.clone()));
    // An answer would only wait, and the caller would not learn why.
    let problem = server.disk_problem();
    let require_disk = map_request(move |request: Request| {
        let refusal = || Problem::unavailable("disk", "this keeper cannot use its disk");
        ready(problem.borrow().is_none().then_some(request).ok_or_else(refusal))
    });
    // The tasks end when the routes are dropped.
    let routes = server.routes().route_layer(require_disk).merge(key.routes()).merge(chunks.routes());
    Ok(Some((routes.layer(Extension(Arc::new(tasks))), server)))
}

/// Says whether the keeper still lacks any of its peers' registers or chunks. One that finds its file damaged joins again.
async fn catch_up(server: Server, chunks: Arc<Chunks>, peers: Vec<Shelf>, joining: watch::Sender<bool>) {
    let mut refilled = None;
    loop {
        while server.status() != Status::Ready {
            joining.send_replace(true);
            refilled = None;
            sleep(LOOK_AGAIN_AFTER).await;
        }
        // Only a new ballot names new chunks. One may have been put here just before this disk was lost.
        let ballot = Some(server.voted(Name::ISSUER).map(|vote| vote.ballot));
        if ballot != refilled && chunks.refill(&peers, &server).await.unwrap_or(false) {
            refilled = ballot;
            joining.send_replace(false);
        }
        sleep(TEST_THE_DISK_EVERY).await;
    }
}

/// A write that hangs gives no error. But every answer waits for the writes before it.
async fn watch_for_a_hung_disk(server: Server, problems: DiskProblems) {
    loop {
        let mut answer = pin!(server.answer(register::Request::Hello));
        while timeout(DiskProblems::HANGS_AFTER, &mut answer).await.is_err() {
            _ = problems.note("votes", Err::<(), _>("its disk hangs or fails"));
        }
        _ = problems.note("votes", Ok::<_, Infallible>(()));
        sleep(TEST_THE_DISK_EVERY).await;
    }
}
