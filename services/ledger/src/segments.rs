//! Logging where nodes' segments begin and end, and raising the floor. See `docs/segments.md`.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{Router, body::Body, extract, routing::post};
use bytes::Bytes;
use ledger_client::{APPEND_WAIT, SEGMENTS_PATH};
use protocol::{Slot, decode};
use segment::{Record, Round, Segments};
use tokio::{
    sync::{Mutex, mpsc, oneshot},
    time::{sleep, timeout},
};
use transport::{Problem, read_body};

use crate::{
    node::Node,
    server::{not_witnessed, require_in_touch, unavailable},
    state::{Command, State},
};

/// A rise of the floor makes every node send records at once. They have this long to join one entry.
const LINGER: Duration = Duration::from_millis(20);
/// Phones may have seen a witnessed time this much later than ours, from another quorum of cosignatures.
const TIME_SLACK_SECONDS: u64 = 600;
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

/// Takes in the log's next entry. What becomes of a finished slot is the counters' affair, so its segments are forgotten.
pub(crate) fn replay(segments: &mut Option<Segments>, entry: &[u8]) {
    if let Some(known) = segments {
        match known.push(entry) {
            Ok(()) => known.forget_below(known.finished_below()),
            Err(why) => {
                tracing::error!("{why}");
                *segments = None;
            }
        }
    }
}

/// The entries that hold those of a round's records which have an effect.
pub(crate) fn entries(segments: &Segments, mut round: Round) -> Vec<Bytes> {
    let mut after = segments.clone();
    // A segment that opened before the first floor would reach back to 1970.
    round.records.retain(|record| {
        (after.floor() > Slot(0) || matches!(record, Record::Floor(_))) && after.apply(record, round.present)
    });
    round.entries().into_iter().map(Bytes::from).collect()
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
    let clock = node.clock.read().time;
    let present = node.read(|state| present(state, clock)).map_err(unavailable)?;
    if !node.propose(Command::Record(Round { present, records })).await.map_err(unavailable)? {
        return Err(not_witnessed());
    }
    let size = node.read(|state| state.tree.size()).map_err(unavailable)?;
    node.wait_for(|state| (state.published_size() >= size).then_some(())).await.map_err(unavailable)
}

/// A lost segment loses every slot up to the one after this. Witnessed time may be from a backup, and a clock may be years ahead.
fn present(state: &State, clock: u64) -> Slot {
    let last_with_a_key = state.catalog.keys().map(|key| key.slots.end).max().unwrap_or(Slot(0));
    before_the_last_in_use(clock.min(last_with_a_key.time()).max(state.catalog.position().time()))
}

/// No phone has sealed an upload for any slot beyond the next, so a loss need not take the uploads of a later hour with it.
fn before_the_last_in_use(time: u64) -> Slot {
    Slot(Slot::at(time.saturating_add(TIME_SLACK_SECONDS)).0.saturating_sub(1))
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

#[cfg(test)]
mod tests {
    use segment::{NodeId, Open, ProcessId, SegmentId};

    use super::*;

    fn open(first_slot: u32) -> Record {
        Record::Open(Open {
            segment: SegmentId { first_slot: Slot(first_slot), nonce: [1; 16] },
            node: NodeId(1),
            writer: ProcessId(1),
            stores: vec![NodeId(1), NodeId(2)],
            copies: 2,
            keepers: vec![Some(ProcessId(2)); 4],
        })
    }

    #[test]
    fn a_lost_segment_costs_the_next_hour_only_in_the_last_ten_minutes_of_this_one() {
        for (minute, end) in [(0, 10), (49, 10), (50, 11)] {
            let (mut segments, present) =
                (Segments::default(), before_the_last_in_use(Slot(9).time() + 60 * minute));
            let id = SegmentId { first_slot: Slot(8), nonce: [1; 16] };
            let records = [Record::Floor(Slot(8)), open(8), Record::Seal(id, None)];
            assert!(records.iter().all(|record| segments.apply(record, present)));
            let lost = protocol::Slots { start: Slot(8), end: Slot(end) };
            assert_eq!(segments.get(id).unwrap().seal(), Some(segment::Seal::Lost(lost)));
        }
    }

    #[test]
    fn only_records_with_an_effect_are_logged_and_none_before_the_first_floor() {
        let round = |records| Round { present: Slot(9), records };
        let floor = |slot| Record::Floor(Slot(slot));
        let asked = vec![open(0), floor(10), floor(5), open(4), open(5), open(5), floor(5)];
        let logged = entries(&Segments::default(), round(asked.clone()));
        assert_eq!(logged, round(vec![floor(5), open(5)]).entries());

        let mut segments = Some(Segments::default());
        replay(&mut segments, &logged[0]);
        assert!(entries(segments.as_ref().unwrap(), round(asked)).is_empty());
        replay(&mut segments, b"tally segments\n\x02");
        assert_eq!(segments, None);
    }
}
