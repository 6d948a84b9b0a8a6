//! Noticing that this machine was given up for dead, and that its peers dial another in its place.
//!
//! A proposer can do all its work by dialling out, so nothing else would stop it from outbidding its own replacement.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{Router, body::Body, extract, routing::post};
use futures_util::future::join_all;
use protocol::encode;
use register::ProcessId;
use tokio::time::sleep;
use transport::Problem;

use crate::{election::Obstacle, node::Node, peers};

pub(crate) const REPLACED: &str =
    "another process answers at this machine's address, so it has been replaced: stop it";
const OWN_PATH: &str = "/process";
const PEERS_PATH: &str = "/process-at";
const TIMEOUT: Duration = Duration::from_millis(500);
const ASK_EVERY: Duration = Duration::from_secs(5);

type Shared = extract::State<Arc<Node>>;

pub(crate) fn routes() -> Router<Arc<Node>> {
    let of_peer = async |node: Shared, body: Body| {
        let rank: usize = peers::request(body).await?;
        let peer = node.peers.iter().find(|peer| peer.rank == rank);
        let peer = peer.ok_or_else(|| Problem::bad_request("malformed", "no peer has that rank"))?;
        let process = peer.ask::<ProcessId>(OWN_PATH, &(), TIMEOUT).await;
        process.map(|it| encode(&it)).map_err(|why| Problem::unavailable("silent", why))
    };
    Router::new()
        .route(OWN_PATH, post(async |node: Shared| encode(&node.process)))
        .route(PEERS_PATH, post(of_peer))
}

/// Runs for as long as the proposer does.
pub(crate) async fn keep_asking(node: &Node) -> Infallible {
    loop {
        sleep(ASK_EVERY).await;
        ask(node).await;
    }
}

/// For one that is about to take the registers.
pub(crate) async fn wait_while_replaced(node: &Node) {
    while ask(node).await {
        node.explain(Obstacle::Refusing(REPLACED.to_owned()));
        sleep(ASK_EVERY).await;
    }
}

/// Whether some peers reach another process at our address, and none reaches us. If none can say, it is as it was.
async fn ask(node: &Node) -> bool {
    let (rank, peers) = (node.config.rank(), node.heard_peers());
    let answers = join_all(peers.iter().map(|peer| peer.ask::<ProcessId>(PEERS_PATH, &rank, TIMEOUT))).await;
    let verdict = answers.into_iter().flatten().map(|process| process != node.process).min();
    if verdict.is_some_and(|verdict| node.is_replaced.send_replace(verdict) != verdict) {
        node.change_copy(|_| ());
    }
    *node.is_replaced.borrow()
}
