//! Gathering nodes' records of their segments into entries, and raising the floor.

use std::{convert::Infallible, sync::Arc, time::Duration};

use ledger_client::APPEND_WAIT;
use protocol::Slot;
use segment::{Record, Round};
use tokio::{
    sync::{Mutex, mpsc, oneshot},
    time::{sleep, timeout},
};
use transport::Problem;

use super::probing::Prober;
use crate::{
    errors::{not_witnessed, unavailable},
    log::{
        local::LocalLog,
        rounds,
        state::{Command, State},
    },
    replication::proposing::Proposals,
};

/// A rise of the floor makes every node send records at once. They have this long to join one entry.
const LINGER: Duration = Duration::from_millis(20);
const MAX_WAITING: usize = 4096;

type Waiting = (Record, oneshot::Sender<Result<(), Problem>>);

/// The records that wait for this proposer's next entry.
pub(crate) struct Records {
    local: Arc<LocalLog>,
    proposals: Arc<Proposals>,
    sender: mpsc::Sender<Waiting>,
    waiting: Mutex<mpsc::Receiver<Waiting>>,
}

impl Records {
    pub fn new(local: Arc<LocalLog>, proposals: Arc<Proposals>) -> Self {
        let (sender, waiting) = mpsc::channel(MAX_WAITING);
        Self { local, proposals, sender, waiting: Mutex::new(waiting) }
    }

    /// Returns once `record` is witnessed, or has been found to have no effect.
    pub async fn log(&self, record: Record) -> Result<(), Problem> {
        let (answer, answered) = oneshot::channel();
        self.sender.try_send((record, answer)).map_err(|_| not_witnessed())?;
        let answer = timeout(APPEND_WAIT, answered).await.ok().and_then(Result::ok);
        answer.unwrap_or_else(|| Err(not_witnessed()))
    }

    /// Every proposer runs this, since any one may be the only one whose probes get through.
    pub async fn run(&self, prober: &Prober) -> Infallible {
        tokio::select! {
            never = self.keep_logging() => never,
            never = self.keep_raising_the_floor(prober) => never,
        }
    }

    async fn keep_logging(&self) -> Infallible {
        let mut queue = self.waiting.lock().await;
        loop {
            let first = queue.recv().await;
            sleep(LINGER).await;
            let waiting = first.into_iter().chain(std::iter::from_fn(|| queue.try_recv().ok()));
            let (records, answers): (Vec<_>, Vec<_>) = waiting.take(MAX_WAITING).unzip();
            let outcome =
                timeout(APPEND_WAIT, self.commit(records)).await.unwrap_or_else(|_| Err(not_witnessed()));
            answers.into_iter().for_each(|answer| _ = answer.send(outcome.clone()));
        }
    }

    async fn commit(&self, records: Vec<Record>) -> Result<(), Problem> {
        // Only the holder of an earlier release goes by this date.
        let present =
            self.local.read(|state| rounds::date_at(state.catalog.position().time())).map_err(unavailable)?;
        if !self.proposals.propose(Command::Record(Round { present, records })).await.map_err(unavailable)? {
            return Err(not_witnessed());
        }
        let size = self.local.read(|state| state.tree.size()).map_err(unavailable)?;
        self.local.wait_for(|state| (state.published_size() >= size).then_some(())).await.map_err(unavailable)
    }

    async fn keep_raising_the_floor(&self, prober: &Prober) -> Infallible {
        loop {
            if let Ok(Some(floor)) = self.local.read(|state| higher_floor(prober, state))
                && let Err(why) = self.log(Record::Floor(floor)).await
            {
                tracing::debug!("the floor cannot be raised just now: {why}");
            }
            sleep(prober.pace().every.min(Duration::from_secs(4)) / 4).await;
        }
    }
}

/// A deployment without nodes logs no floor.
fn higher_floor(prober: &Prober, state: &State) -> Option<Slot> {
    let (time, document) = (state.head.published.as_ref()?.time, &state.configuration().ok()?.document);
    let probed = document.shards().map(|shard| prober.floor_at(shard, &state.catalog, Slot::at(time)));
    let (floor, logged) = (probe::first_not_due(time, probed.min()?), state.segments.as_ref()?.floor());
    (floor > logged).then_some(floor)
}
