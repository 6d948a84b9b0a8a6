//! Asking other nodes what they are working on. One answer serves all the tasks that wait, so a backlog adds no calls.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::response::IntoResponse;
use bytes::Bytes;
use protocol::{Hash, decode, encode};
use segment::NodeId;
use tokio::time::Instant;
use transport::Method;

use super::lock;
use crate::Node;

/// `GET` the ids of the tasks that a node is doing and has had no trouble with, or has just done.
pub(super) const WORK_PATH: &str = "/v1/work";
/// With that answer: how many entries its tasks follow from. Earlier releases do not say.
const READ_HEADER: &str = "tally-read";
/// How long an answer is used.
const FRESH_FOR: Duration = Duration::from_millis(300);
/// What a node is given to answer in, once our patience with it has run out.
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(400);
/// Under a test's clock.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Mates(Mutex<BTreeMap<NodeId, Arc<tokio::sync::Mutex<Mate>>>>);

/// What this node knows of another's work. No I/O.
#[derive(Default)]
struct Mate {
    /// When the last call ended.
    heard_at: Option<Instant>,
    work: Option<Work>,
    /// Since when it has failed to show that it has read so many entries, as this node had by then.
    doubt: Option<(Instant, u64)>,
}

struct Work {
    read: u64,
    ids: BTreeSet<Hash>,
}

/// What [`WORK_PATH`] answers.
pub(super) fn answer(node: &Node) -> impl IntoResponse + use<> {
    let read = node.counter.agenda().read;
    // Any task may be waiting for the disk, with no timeout.
    let work = if node.store.is_hung() { BTreeSet::new() } else { node.counter.turns.at_work() };
    ([(READ_HEADER, read.to_string())], encode(&work))
}

/// How long another node may be silent, or behind the log, before its work is taken over. That is ten seconds.
pub(super) fn patience(node: &Node) -> Duration {
    LEAST_PATIENCE.max(node.silence() / 6)
}

impl Mates {
    /// Whether `other` is at work on the task `id`, or has yet to read the entry before `needs` and so may be about to be.
    pub async fn is_at_work(&self, node: &Node, other: NodeId, id: Hash, needs: u64) -> bool {
        let mate = lock(&self.0).entry(other).or_default().clone();
        let (mut mate, patience) = (mate.lock().await, patience(node));
        if mate.heard_at.is_none_or(|then| then.elapsed() >= FRESH_FOR) {
            let timeout = mate.ask(Instant::now(), node.counter.agenda().read, patience);
            let work = ask(node, other, timeout).await;
            mate.hear(Instant::now(), work);
        }
        mate.is_at_work(id, needs, patience)
    }
}

async fn ask(node: &Node, other: NodeId, timeout: Duration) -> Option<Work> {
    let address = node.host_of(other)?;
    let answer = node.client.call(Method::GET, &address, WORK_PATH, Bytes::new(), timeout).await;
    let answer = answer.ok()?.ok().ok()?;
    let read = answer.headers.get(READ_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
    Some(Work { read: read.unwrap_or(u64::MAX), ids: decode(&answer.body).ok()? })
}

impl Mate {
    /// Notes that a node which has `read` so many entries asks it now, and says how long to wait for the answer.
    fn ask(&mut self, now: Instant, read: u64, patience: Duration) -> Duration {
        // What it did long ago is not held against it.
        if self.heard_at.take_if(|then| now - *then > patience).is_some() {
            self.doubt = None;
        }
        let (since, _) = *self.doubt.get_or_insert((now, read));
        SHORTEST_TIMEOUT.max(patience.saturating_sub(now - since))
    }

    /// `None` if it refused, or was silent for all that time.
    fn hear(&mut self, now: Instant, work: Option<Work>) {
        self.doubt.take_if(|(_, read)| work.as_ref().is_some_and(|work| work.read >= *read));
        (self.heard_at, self.work) = (Some(now), work);
    }

    /// One whose log is stuck may wait for ever for a seal that we have seen.
    fn is_at_work(&self, id: Hash, needs: u64, patience: Duration) -> bool {
        let is_stuck = self.doubt.zip(self.heard_at).is_some_and(|((since, _), at)| at >= since + patience);
        !is_stuck && self.work.as_ref().is_some_and(|work| work.ids.contains(&id) || work.read < needs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_secs(10);
    const TASK: Hash = Hash([1; 32]);

    /// For each second: what the asker has read, and the mate's answer. The task follows from the fifth entry.
    fn verdicts(calls: impl IntoIterator<Item = (u64, Option<(u64, bool)>)>) -> Vec<bool> {
        let (start, mut mate) = (Instant::now(), Mate::default());
        let call = |(second, (read, answer)): (u64, (u64, Option<(u64, bool)>))| {
            let now = start + Duration::from_secs(second);
            mate.ask(now, read, PATIENCE);
            mate.hear(
                now,
                answer.map(|(read, has)| Work { read, ids: has.then_some(TASK).into_iter().collect() }),
            );
            mate.is_at_work(TASK, 5, PATIENCE)
        };
        (0..).zip(calls).map(call).collect()
    }

    #[test]
    fn a_mate_that_awaits_a_seal_which_the_asker_has_long_seen_is_not_at_work() {
        let stuck = verdicts([(6, Some((5, true))); 12].into_iter().chain([(6, Some((6, true)))]));
        assert_eq!(stuck, [&[true; 10][..], &[false, false, true]].concat());
    }

    #[test]
    fn a_mate_that_is_always_a_little_behind_keeps_its_work() {
        assert_eq!(verdicts((5..35).map(|read| (read + 3, Some((read, true))))), [true; 30]);
    }

    #[test]
    fn a_mate_that_lacks_the_task_is_waited_for_only_until_it_has_read_of_it() {
        assert_eq!(verdicts([(5, Some((4, false))), (5, Some((5, false))), (5, None)]), [true, false, false]);
    }

    #[test]
    fn a_silent_mate_is_waited_for_once_and_not_for_each_task() {
        let (start, mut mate) = (Instant::now(), Mate::default());
        let mut timeout_at = |second| {
            let now = start + Duration::from_secs(second);
            let timeout = mate.ask(now, 5, PATIENCE);
            mate.hear(now + timeout, None);
            timeout
        };
        assert_eq!(
            [0, 11, 12, 60].map(&mut timeout_at),
            [PATIENCE, SHORTEST_TIMEOUT, SHORTEST_TIMEOUT, PATIENCE]
        );
    }
}
