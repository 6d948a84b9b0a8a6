//! Mounts the [`register`] crate's keeper.

use std::{convert::Infallible, future::ready, pin::pin, sync::Arc, time::Duration};

use anyhow::Result;
use axum::{Extension, Router, extract::Request, middleware::map_request};
use register::{Owner, Seat, Seats, Server, Setup, Status};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};
use transport::Problem;
use witness_client::{DiskProblems, KeeperSetup};

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);
const TEST_THE_DISK_EVERY: Duration = Duration::from_secs(1);

/// There is no route unless there are four or six keepers. The ledger's key is the log's.
pub(crate) fn router(setup: &KeeperSetup) -> Result<Router> {
    if Seats::of(setup.seats.len()).is_none() {
        return Ok(Router::new());
    }
    let seat = |seat: &witness_client::Seat| Seat { key: (&seat.key).into(), address: seat.address.clone() };
    let aggregators = setup.segments_key.map(|key| (Owner::Aggregator, key.into()));
    let (server, work) = Server::open(Setup {
        folder: setup.folder.clone(),
        seed: setup.seed.clone(),
        seats: setup.seats.iter().map(seat).collect(),
        owners: [(Owner::Ledger, (&setup.log).into())].into_iter().chain(aggregators).collect(),
    })?;
    let (mut tasks, mut problem, shown) = (JoinSet::new(), server.disk_problem(), setup.problems.clone());
    tasks.spawn(async { match work.await {} });
    tasks.spawn(async move {
        while problem.changed().await.is_ok() {
            _ = shown.note("registers", problem.borrow().as_ref().map_or(Ok(()), Err));
        }
    });
    tasks.spawn(watch_for_a_hung_disk(server.clone(), setup.problems.clone()));
    let (joiner, joining) = (server.clone(), setup.is_joining.clone());
    joining.send_replace(true);
    tasks.spawn(async move {
        // A keeper that finds its file damaged joins again.
        loop {
            let is_joining = joiner.status() != Status::Ready;
            joining.send_replace(is_joining);
            sleep(if is_joining { LOOK_AGAIN_AFTER } else { TEST_THE_DISK_EVERY }).await;
        }
    });
    // An answer would only wait, and the caller would not learn why.
    let problem = server.disk_problem();
    let require_disk = map_request(move |request: Request| {
        let refusal = || Problem::unavailable("disk", "this keeper cannot use its disk");
        ready(problem.borrow().is_none().then_some(request).ok_or_else(refusal))
    });
    // The tasks end when the routes are dropped.
    Ok(server.routes().route_layer(require_disk).layer(Extension(Arc::new(tasks))))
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
