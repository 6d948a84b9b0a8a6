//! Bringing a command to the holder of the registers, wherever that is, and waiting until its effect can be read here.

use std::{sync::Arc, time::Duration};

use axum::{Router, body::Body, extract, routing::post};
use ledger_client::{APPEND_WAIT, Basis, LONGEST_ROUND_WAIT, ROUND_WAIT};
use protocol::encode;
use serde::{Deserialize, Serialize};
use tlog::Hash;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, sleep, timeout},
};
use transport::Problem;

use crate::{
    election::{elector::Elector, rules::Standing},
    errors::{Obstacle, Unavailable},
    log::{
        local::LocalLog,
        state::{Command, State},
    },
    peers,
};

const PATH: &str = "/commands";
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// The way from this proposer to the holder.
pub(crate) struct Proposals {
    log: Arc<LocalLog>,
    elector: Arc<Elector>,
    /// It is closed unless this proposer holds the registers.
    queue: watch::Sender<Option<mpsc::Sender<Proposal>>>,
    /// How long the holder took over the last command from this proposer, or question.
    last_command_took: watch::Sender<Duration>,
}

/// A command for the holder, or only the question whether it still is that.
pub(crate) struct Proposal {
    pub command: Option<Command>,
    /// The command is refused unless this holds.
    pub basis: Option<Basis>,
    pub reply: oneshot::Sender<Outcome>,
}

/// The holder's verdict, and how far the state was committed when it gave that.
#[derive(Serialize, Deserialize)]
pub(crate) struct Outcome {
    is_accepted: bool,
    end: (u64, Hash),
    head: (u64, u64, u64),
}

impl Outcome {
    pub fn new(is_accepted: bool, state: &State) -> Self {
        let end = state.checkpoint();
        Self { is_accepted, end: (end.size, end.root), head: state.head.order() }
    }

    fn shows_in(&self, state: &State) -> bool {
        state.tree.root(self.end.0) == Some(self.end.1) && state.head.order() >= self.head
    }
}

pub(crate) fn routes(proposals: Arc<Proposals>) -> Router {
    let forwarded =
        async |proposals: extract::State<Arc<Proposals>>, query: extract::RawQuery, body: Body| {
            let basis = Basis::in_query(query.0.as_deref())?;
            Ok::<_, Problem>(encode(&proposals.queue_here(peers::request(body).await?, basis).await))
        };
    Router::new().route(PATH, post(forwarded)).with_state(proposals)
}

impl Proposals {
    pub fn new(log: Arc<LocalLog>, elector: Arc<Elector>) -> Self {
        Self { log, elector, queue: Default::default(), last_command_took: Default::default() }
    }

    /// For a new holder. Commands are taken here until it drops the receiver.
    pub fn open_queue(&self, capacity: usize) -> mpsc::Receiver<Proposal> {
        let (sender, queue) = mpsc::channel(capacity);
        self.queue.send_replace(Some(sender));
        queue
    }

    /// Has `command` judged by [`State::accept`] after all that is committed, and returns the verdict once its effect is
    /// committed and can be read here. After an error it may still take effect.
    pub async fn propose(&self, command: Command) -> Result<bool, Unavailable> {
        self.propose_on(None, command).await
    }

    /// The same, for a command that is refused unless any `basis` holds.
    pub async fn propose_on(&self, basis: Option<Basis>, command: Command) -> Result<bool, Unavailable> {
        self.submit(Some(command), basis, ROUND_WAIT).await
    }

    /// As [`propose_on`](Self::propose_on), for a caller that must hear within [`APPEND_WAIT`] if there is no holder.
    pub async fn propose_entries(&self, basis: Option<Basis>, command: Command) -> Result<bool, Unavailable> {
        self.submit(Some(command), basis, APPEND_WAIT).await
    }

    /// How long to wait for committed entries to be witnessed. Their cosigning and the commit of its checkpoint may each wait for
    /// one that is under way, so far keepers take up to four times as long as over a command.
    pub fn witnessing_wait(&self) -> Duration {
        (4 * *self.last_command_took.borrow()).clamp(APPEND_WAIT, LONGEST_ROUND_WAIT)
    }

    /// Waits until all that was committed before this call can be read here.
    pub async fn barrier(&self) -> Result<(), Unavailable> {
        self.submit(None, None, ROUND_WAIT).await.map(drop)
    }

    /// `None` unless this proposer holds the registers, and still does after the commit.
    async fn queue_here(&self, command: Option<Command>, basis: Option<Basis>) -> Option<Outcome> {
        let (queue, (reply, outcome)) = (self.queue.borrow().clone()?, oneshot::channel());
        queue.send(Proposal { command, basis, reply }).await.ok()?;
        outcome.await.ok()
    }

    /// It gives up after `patience`, unless the keepers go on confirming a holder. They are then only far away.
    async fn submit(
        &self,
        command: Option<Command>,
        basis: Option<Basis>,
        patience: Duration,
    ) -> Result<bool, Unavailable> {
        let mut standings = self.elector.standings();
        let insist = async {
            loop {
                let Standing { leader, ballot, obstacle, .. } = standings.borrow_and_update().clone();
                if let Some(obstacle @ Obstacle::Refusing(_)) = obstacle {
                    return Err(Unavailable::Obstructed(obstacle));
                }
                let Some(holder) = leader.filter(|_| ballot.is_some()) else {
                    _ = standings.changed().await;
                    continue;
                };
                let sent = Instant::now();
                let outcome = tokio::select! {
                    outcome = self.send_to(holder, &command, basis) => outcome,
                    () = async { _ = standings.wait_for(|now| now.leader != leader).await } => continue,
                };
                match outcome {
                    Some(it) => {
                        self.last_command_took.send_replace(sent.elapsed());
                        return self.log.wait_for(|state| it.shows_in(state).then_some(it.is_accepted)).await;
                    }
                    None => sleep(RETRY_AFTER).await,
                }
            }
        };
        let until_unheld = async {
            sleep(patience).await;
            _ = self.elector.standings().wait_for(|it| it.ballot.is_none()).await;
        };
        tokio::select! {
            biased;
            outcome = insist => outcome,
            _ = timeout(LONGEST_ROUND_WAIT, until_unheld) => {
                Err(self.elector.standing().obstacle.map_or(Unavailable::NoHolder, Unavailable::Obstructed))
            }
        }
    }

    async fn send_to(
        &self,
        holder: usize,
        command: &Option<Command>,
        basis: Option<Basis>,
    ) -> Option<Outcome> {
        let path = basis.map_or(PATH.into(), |it| it.added_to(PATH));
        match self.elector.peers.iter().find(|peer| peer.rank == holder) {
            Some(peer) => peer.ask(&path, command, LONGEST_ROUND_WAIT).await.ok()?,
            None => self.queue_here(command.clone(), basis).await,
        }
    }
}
