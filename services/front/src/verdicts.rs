//! Proofs of whether an upload counted, for a phone that has stayed away until its key was erased. See [`digests`].

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{Path, State},
    routing::get,
};
use bytes::Bytes;
use digests::{DAYS_KEPT, Excerpt, MAX_ANSWER_BYTES, PATH, Proof, Query, Stretch};
use protocol::{Close, Closing, Entry, GroupId, Hash, ProvenEntry, Slot, Slots, decode, encode};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};
use transport::{Method, Problem};

use crate::{
    groups::Groups,
    mirror::{Log, Mirror},
};

/// Anyone can ask, and an excerpt has a node read and hash a megabyte. So each takes one of a few turns, for a least time.
/// The rest of a proof is only a read of the log.
const TURNS: usize = 4;
const SHORTEST_TURN: Duration = Duration::from_millis(50);
const TURN_WAIT: Duration = Duration::from_secs(2);
const NODE_TIMEOUT: Duration = Duration::from_secs(3);
/// For the hashes that come with the entries before a close.
const HASHES_BYTES: usize = 8 << 10;

struct Verdicts {
    mirror: Mirror,
    groups: Arc<Groups>,
    turns: Arc<Semaphore>,
}

/// A shard's frozen close.
struct Closed {
    shard: GroupId,
    mark: Hash,
    uploads: u64,
    close: ProvenEntry,
}

pub fn router(mirror: Mirror, groups: Arc<Groups>) -> Router {
    let verdicts = Verdicts { mirror, groups, turns: Semaphore::new(TURNS).into() };
    Router::new().route(&format!("{PATH}{{*query}}"), get(answer)).with_state(Arc::new(verdicts))
}

async fn answer(
    State(verdicts): State<Arc<Verdicts>>,
    Path(query): Path<String>,
) -> Result<Vec<u8>, Problem> {
    let query = query.parse().map_err(|why| Problem::bad_request("malformed", why))?;
    let answer = encode(&verdicts.prove(query).await?);
    Ok(if answer.len() <= MAX_ANSWER_BYTES { answer } else { encode(&None::<Proof>) })
}

impl Verdicts {
    /// `None` if there will never be a proof, so that the phone need not wait for one.
    async fn prove(&self, query: Query) -> Result<Option<Proof>, Problem> {
        let closed = self.mirror.look(|log| self.close_of(log, query)).ok_or_else(not_yet)??;
        let Some(Closed { shard, mark, uploads, close }) = closed else { return Ok(None) };
        let mut proof = Proof { close, excerpt: None, before: Stretch::default() };
        if uploads > 0 {
            let Some(excerpt) = self.excerpt(shard, query).await? else { return Ok(None) };
            if proof.excerpt.insert(excerpt).lists(mark, &query) == Some(true) {
                return Ok(Some(proof));
            }
        }
        if query.since < proof.close.index {
            let room = MAX_ANSWER_BYTES.saturating_sub(encode(&proof).len() + HASHES_BYTES);
            let before = |log: &Log| {
                Stretch::of(&query, &log.tree, log.entries().range(query.since..proof.close.index), room)
            };
            proof.before = self.mirror.look(before).flatten().ok_or_else(not_yet)?;
        }
        Ok(Some(proof))
    }

    fn close_of(&self, log: &Log, Query { key, slot, size, .. }: Query) -> Result<Option<Closed>, Problem> {
        let shard = log.catalog.key(&key).ok_or_else(not_yet)?.0.group;
        let is_kept =
            Slot::at(log.catalog.position().time()).day().0 <= slot.day().0.saturating_add(DAYS_KEPT);
        // A front that has just started may have the log, and no configuration or an old one. That rules nothing out.
        let document = &self.groups.configuration().document;
        let is_raft_group = document.groups.contains_key(&shard) && !document.is_shard(shard);
        if !is_kept || is_raft_group || document.removed.contains(&shard) {
            return Ok(None);
        }
        let closing = log.catalog.closing(&key, slot).ok_or_else(not_yet)?;
        let Closing::Frozen { mark, uploads } = closing else { return Ok(None) };
        let entry = Entry::Close(Close { key, slots: Slots::starting(slot, 1), closing });
        Ok(Some(Closed { shard, mark, uploads, close: log.prove(&entry.id(), size).ok_or_else(not_yet)? }))
    }

    async fn turn(&self) -> Result<Arc<OwnedSemaphorePermit>, Problem> {
        let overloaded =
            |_| Problem::unavailable("overloaded", "too many verdicts are being proven; try again");
        let turn = timeout(TURN_WAIT, self.turns.clone().acquire_owned()).await.map_err(overloaded)?;
        // A caller who hangs up does not end its turn early.
        let turn = Arc::new(turn.expect("it is never closed"));
        let held = turn.clone();
        tokio::spawn(async move { drop((sleep(SHORTEST_TURN).await, held)) });
        Ok(turn)
    }

    async fn excerpt(&self, shard: GroupId, query: Query) -> Result<Option<Excerpt>, Problem> {
        let route = self.groups.get(shard).ok_or_else(not_yet)?;
        let _turn = self.turn().await?;
        let path = format!("{PATH}{query}");
        let answer = route.replicas.call(Method::GET, &path, Bytes::new(), NODE_TIMEOUT).await;
        answer.ok().and_then(|answer| decode(&answer.ok().ok()?.body).ok()).ok_or_else(not_yet)
    }
}

fn not_yet() -> Problem {
    Problem::unavailable(
        "no_verdict",
        "the upload's slot has not closed, or no node gives its list; try again",
    )
}
