//! Each proposer follows every other: it keeps a request for news open there, and takes whatever it lacks.
//!
//! A proposer's copy holds only what was committed. So anyone's may be taken, whoever leads, and the same answers tell who is
//! there, who leads, and what their clocks say.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use anyhow::Result;
use axum::{Router, body::Body, extract, routing::post};
use bytes::Bytes;
use futures_util::future::join_all;
use protocol::encode;
use serde::{Deserialize, Serialize};
use tlog::{Checkpoint, Hash};
use tokio::time::{sleep, timeout};
use transport::Problem;

use super::refill::{Source, refill};
use crate::{
    clocks::Clocks,
    election::{elector::Elector, rules::Standing, succession::Succession},
    log::{head::Head, local::LocalLog, state::State},
    peers::{self, Peer},
};

const NEWS_PATH: &str = "/news";
/// How long a request is held when there is no news.
const HEARTBEAT: Duration = Duration::from_millis(300);
const TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Question {
    /// The version in the last answer, if that has left nothing to fetch.
    seen: Option<u64>,
    /// The size and root of the asker's log.
    end: (u64, Hash),
}

#[derive(Serialize, Deserialize)]
struct News {
    version: u64,
    standing: Standing,
    clock: u64,
    size: u64,
    head: Head,
    /// The first of those that follow the asker's, if the two logs agree.
    entries: Vec<Bytes>,
}

pub(crate) struct Following {
    pub log: Arc<LocalLog>,
    pub elector: Arc<Elector>,
    pub clocks: Arc<Clocks>,
    pub succession: Arc<Succession>,
}

pub(crate) fn routes(following: Arc<Following>) -> Router {
    Router::new().route(NEWS_PATH, post(news)).with_state(following)
}

async fn news(following: extract::State<Arc<Following>>, body: Body) -> Result<Vec<u8>, Problem> {
    let Following { log, elector, clocks, .. } = &**following;
    let Question { seen, end: (size, root) } = peers::request(body).await?;
    let mut versions = log.versions();
    _ = timeout(HEARTBEAT, versions.wait_for(|version| Some(*version) != seen)).await;
    let (version, standing, clock) = (*versions.borrow(), elector.standing(), clocks.own.read().time);
    Ok(encode(&log.read_copy(|state| {
        let end = state.tree.size();
        let entries = if state.tree.root(size) == Some(root) { state.page(size..end) } else { Vec::new() };
        News { version, standing, clock, size: end, head: state.head.clone(), entries }
    })))
}

impl Following {
    /// Runs for as long as the proposer does.
    pub async fn follow_all(&self) -> Infallible {
        join_all(self.elector.peers.iter().map(|peer| self.follow(peer))).await;
        pending().await
    }

    async fn follow(&self, peer: &Peer) {
        let mut seen = None;
        loop {
            seen = match self.learn(peer, seen).await {
                Ok(seen) => seen,
                Err(error) => {
                    tracing::debug!("there is no news from {}: {error}", peer.name);
                    self.elector.elect(|election, _| election.miss(peer.rank));
                    sleep(RETRY_AFTER).await;
                    None
                }
            };
        }
    }

    /// Asks once, and returns the next [`Question::seen`].
    async fn learn(&self, peer: &Peer, seen: Option<u64>) -> Result<Option<u64>> {
        let asked = self.log.read_copy(State::checkpoint);
        let is_replaced = self.succession.is_replaced();
        // No log has the default root, so no entries come.
        let question =
            Question { seen, end: (asked.size, if is_replaced { Hash::default() } else { asked.root }) };
        let News { version, standing, clock, size, head, entries } =
            peer.ask(NEWS_PATH, &question, TIMEOUT).await?;
        if is_replaced {
            // It goes on listening only so that it learns if it is put back.
            self.elector.elect(|election, now| election.hear(peer.rank, standing, false, now));
            return Ok(Some(version));
        }
        let has_entries = !entries.is_empty();
        if has_entries || self.log.read_copy(|state| head.order() > state.head.order()) {
            let is_later = self.log.change_copy(|state| {
                if state.checkpoint() == asked {
                    state.splice(asked.size, entries);
                }
                state.adopt(&head);
                head.order() > state.head.order()
            });
            if let Some(published) = head.published.as_ref().filter(|_| is_later && !has_entries) {
                // The keepers forgot our last entries, and others were witnessed in their place.
                let wanted = Checkpoint { size: published.size, root: published.root, ..asked };
                refill(&self.log, vec![Source::Peer(peer)], &[wanted], 0).await;
            }
        }
        let is_matched =
            self.log.read_copy(|state| state.tree.size() >= size && state.head.order() >= head.order());
        self.clocks.tell(peer.rank, clock);
        self.elector.elect(|election, now| election.hear(peer.rank, standing, is_matched, now));
        Ok((is_matched || !has_entries).then_some(version))
    }
}
