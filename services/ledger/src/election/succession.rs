//! Noticing that this machine was given up for dead, and that its peers dial another in its place.
//!
//! A proposer can do all its work by dialling out, so nothing else would stop it from outbidding its own replacement.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{Router, body::Body, extract, routing::post};
use futures_util::future::join_all;
use protocol::encode;
use register::ProcessId;
use tokio::{sync::watch, time::sleep};
use transport::Problem;

use super::elector::Elector;
use crate::{errors::Obstacle, log::local::LocalLog, peers};

pub(crate) const REPLACED: &str =
    "another process answers at this machine's address, so it has been replaced: stop it";
const OWN_PATH: &str = "/process";
const PEERS_PATH: &str = "/process-at";
const TIMEOUT: Duration = Duration::from_millis(500);
const ASK_EVERY: Duration = Duration::from_secs(5);

pub(crate) struct Succession {
    log: Arc<LocalLog>,
    elector: Arc<Elector>,
    process: ProcessId,
    is_replaced: watch::Sender<bool>,
}

type Shared = extract::State<Arc<Succession>>;

pub(crate) fn routes(succession: Arc<Succession>) -> Router {
    let of_peer = async |it: Shared, body: Body| {
        let rank: usize = peers::request(body).await?;
        let peer = it.elector.peers.iter().find(|peer| peer.rank == rank);
        let peer = peer.ok_or_else(|| Problem::bad_request("malformed", "no peer has that rank"))?;
        let process = peer.ask::<ProcessId>(OWN_PATH, &(), TIMEOUT).await;
        process.map(|it| encode(&it)).map_err(|why| Problem::unavailable("silent", why))
    };
    Router::new()
        .route(OWN_PATH, post(async |it: Shared| encode(&it.process)))
        .route(PEERS_PATH, post(of_peer))
        .with_state(succession)
}

impl Succession {
    pub fn new(log: Arc<LocalLog>, elector: Arc<Elector>, process: ProcessId) -> Self {
        Self { log, elector, process, is_replaced: watch::Sender::default() }
    }

    /// Whether its peers find another at its address.
    pub fn is_replaced(&self) -> bool {
        *self.is_replaced.borrow()
    }

    pub async fn until_in_place(&self) {
        _ = self.is_replaced.subscribe().wait_for(|is_replaced| !is_replaced).await;
    }

    /// Runs for as long as the proposer does.
    pub async fn keep_asking(&self) -> Infallible {
        loop {
            sleep(ASK_EVERY).await;
            self.ask().await;
        }
    }

    /// For one that is about to take the registers.
    pub async fn wait_while_replaced(&self) {
        while self.ask().await {
            self.elector.explain(Obstacle::Refusing(REPLACED.to_owned()));
            sleep(ASK_EVERY).await;
        }
    }

    /// Whether some peers reach another process at our address, and none reaches us. If none can say, it is as it was.
    async fn ask(&self) -> bool {
        let (rank, peers) = (self.elector.rank, self.elector.heard_peers());
        let answers =
            join_all(peers.iter().map(|peer| peer.ask::<ProcessId>(PEERS_PATH, &rank, TIMEOUT))).await;
        let verdict = answers.into_iter().flatten().map(|process| process != self.process).min();
        if verdict.is_some_and(|verdict| self.is_replaced.send_replace(verdict) != verdict) {
            self.log.announce();
        }
        self.is_replaced()
    }
}
