//! Passing the lead on from a proposer whose line to the keepers is far slower than a peer's.
//!
//! It is not enough that commits are slow. If the keepers are far from every proposer, a change of leader only costs time.

use std::{convert::Infallible, time::Duration};

use axum::{Router, extract, routing::post};
use futures_util::{
    StreamExt,
    future::{join_all, ready},
    stream::FuturesUnordered,
};
use protocol::encode;
use register::{Keepers, Request};
use tokio::time::{Instant, sleep};

use super::registers::Registers;
use crate::election::elector::Elector;

const PATH: &str = "/distance";
/// A commit that is quicker than this gives no reason to compare.
const SLOW: Duration = Duration::from_millis(500);
/// How many times quicker a peer must be.
const FACTOR: u32 = 4;
/// With keepers that are further away than this, taking over is slow for any proposer.
const NEAR: Duration = Duration::from_secs(1);
const COMPARE_EVERY: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) fn routes(keepers: Keepers) -> Router {
    let distance = async |keepers: extract::State<Keepers>| encode(&to_a_quorum(&keepers).await);
    Router::new().route(PATH, post(distance)).with_state(keepers)
}

/// Runs for as long as this proposer holds the registers.
pub(crate) async fn give_way_while_far(elector: &Elector, registers: &Registers) -> Infallible {
    let mut duty = elector.duty("reach the keepers as quickly as its peers");
    loop {
        sleep(COMPARE_EVERY).await;
        match nearer_peer(elector, registers).await {
            Some(words) => duty.failed(words),
            None => duty.done(),
        }
    }
}

/// Whether any peer reaches a quorum of the keepers quickly.
pub(crate) async fn is_any_peer_near(elector: &Elector) -> bool {
    let asked = elector.heard_peers().into_iter().map(|peer| peer.ask::<Option<Duration>>(PATH, &(), NEAR));
    FuturesUnordered::from_iter(asked).any(|answer| ready(matches!(answer, Ok(Some(_))))).await
}

async fn nearer_peer(elector: &Elector, registers: &Registers) -> Option<String> {
    (*registers.last_commit_took.borrow() >= SLOW).then_some(())?;
    let ours = to_a_quorum(&registers.keepers).await.filter(|took| *took >= SLOW)?;
    let peers = elector.heard_peers();
    let answers = join_all(peers.iter().map(|peer| peer.ask::<Option<Duration>>(PATH, &(), TIMEOUT))).await;
    let theirs = answers.into_iter().flatten().flatten().min()?;
    (theirs < ours / FACTOR).then(|| format!("it takes {ours:.1?}, and a peer {theirs:.1?}"))
}

/// How long it takes until a quorum has answered, if one does.
async fn to_a_quorum(keepers: &Keepers) -> Option<Duration> {
    let (began, seats, hello) = (Instant::now(), keepers.seats(), Request::Hello);
    let calls = FuturesUnordered::from_iter((0..seats.count()).map(|seat| keepers.call(seat, &hello)));
    let answered = calls.filter(|answer| ready(answer.is_ok())).take(seats.quorum()).count().await;
    (answered == seats.quorum()).then(|| began.elapsed())
}
