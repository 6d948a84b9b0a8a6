//! Logging where nodes' segments begin and end, and raising the floor. See `docs/segments.md`.

mod rounds;

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{Router, body::Body, extract, routing::post};
use ledger_client::{APPEND_WAIT, SEGMENTS_PATH};
use protocol::{Slot, decode};
use segment::{Record, Round};
use tokio::{
    sync::{Mutex, mpsc, oneshot},
    time::{sleep, timeout},
};
use transport::{Problem, read_body};

pub(crate) use self::rounds::{Rounds, replay};
use crate::{
    node::Node,
    server::{not_witnessed, require_in_touch, unavailable},
    state::{Command, State},
};

/// A rise of the floor makes every node send records at once. They have this long to join one entry.
const LINGER: Duration = Duration::from_millis(20);
const MAX_WAITING: usize = 4096;
const MAX_RECORD_BYTES: usize = 1024;
const BODY_TIMEOUT: Duration = Duration::from_secs(5);

type Waiting = (Record, oneshot::Sender<Result<(), Problem>>);

/// The records that wait for this proposer's next entry.
pub(crate) struct Queue(mpsc::Sender<Waiting>, Mutex<mpsc::Receiver<Waiting>>);

impl Default for Queue {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(MAX_WAITING);
        Self(sender, Mutex::new(receiver))
    }
}

impl Queue {
    /// Returns once `record` is witnessed, or has been found to have no effect.
    async fn log(&self, record: Record) -> Result<(), Problem> {
        let (answer, answered) = oneshot::channel();
        self.0.try_send((record, answer)).map_err(|_| not_witnessed())?;
        let answer = timeout(APPEND_WAIT, answered).await.ok().and_then(Result::ok);
        answer.unwrap_or_else(|| Err(not_witnessed()))
    }
}

pub(crate) fn routes() -> Router<Arc<Node>> {
    crate::stores::routes().route(SEGMENTS_PATH, post(take_record))
}

async fn take_record(node: extract::State<Arc<Node>>, body: Body) -> Result<(), Problem> {
    match decode(&read_body(body, MAX_RECORD_BYTES, BODY_TIMEOUT).await?) {
        Ok(Record::Floor(_)) | Err(_) => {
            Err(Problem::bad_request("malformed", "the body must be a segment's open, seal or mark"))
        }
        Ok(record) => {
            require_in_touch(&node)?;
            node.records.log(record).await
        }
    }
}

/// Every proposer runs this, since any one may be the only one whose probes get through.
pub(crate) async fn run(node: &Node) -> Infallible {
    tokio::select! {
        never = keep_logging(node) => never,
        never = keep_raising_the_floor(node) => never,
    }
}

async fn keep_logging(node: &Node) -> Infallible {
    let mut queue = node.records.1.lock().await;
    loop {
        let first = queue.recv().await;
        sleep(LINGER).await;
        let waiting = first.into_iter().chain(std::iter::from_fn(|| queue.try_recv().ok()));
        let (records, answers): (Vec<_>, Vec<_>) = waiting.take(MAX_WAITING).unzip();
        let outcome = timeout(APPEND_WAIT, log(node, records)).await.unwrap_or_else(|_| Err(not_witnessed()));
        answers.into_iter().for_each(|answer| _ = answer.send(outcome.clone()));
    }
}

async fn log(node: &Node, records: Vec<Record>) -> Result<(), Problem> {
    // Only the holder of an earlier release goes by this date.
    let present = node.read(|state| rounds::date_at(state.catalog.position().time())).map_err(unavailable)?;
    if !node.propose(Command::Record(Round { present, records })).await.map_err(unavailable)? {
        return Err(not_witnessed());
    }
    let size = node.read(|state| state.tree.size()).map_err(unavailable)?;
    node.wait_for(|state| (state.published_size() >= size).then_some(())).await.map_err(unavailable)
}

async fn keep_raising_the_floor(node: &Node) -> Infallible {
    loop {
        if let Ok(Some(floor)) = node.read(|state| higher_floor(node, state))
            && let Err(why) = node.records.log(Record::Floor(floor)).await
        {
            tracing::debug!("the floor cannot be raised just now: {why}");
        }
        sleep(node.prober.pace().every.min(Duration::from_secs(4)) / 4).await;
    }
}

/// A deployment without nodes logs no floor.
fn higher_floor(node: &Node, state: &State) -> Option<Slot> {
    let (time, document) = (state.head.published.as_ref()?.time, &state.configuration().ok()?.document);
    let probed = document.shards().map(|shard| node.prober.floor_at(shard, &state.catalog, Slot::at(time)));
    let (floor, logged) = (probe::first_not_due(time, probed.min()?), state.segments.as_ref()?.floor());
    (floor > logged).then_some(floor)
}
