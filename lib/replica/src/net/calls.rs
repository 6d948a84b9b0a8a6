//! Requests and their answers, many at a time on one connection.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use openraft::raft::{TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use super::wire::{IDLE_TIMEOUT, Peers, Process, Purpose, Redial, Target, Wire};
use super::{refused, within};
use crate::appendix::Appendix;
use crate::cold_start::{Lineage, Plan, Report};
use crate::ids::{Generation, MachineId, Machines, NodeId, Position};
use crate::locks::Mutex;
use crate::raft::Types;

/// The most calls that may be queued on, or answered at once for, one connection.
const MAX_CALLS: usize = 4096;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    PreVote(Target, VoteRequest<Types>),
    Vote(Target, VoteRequest<Types>),
    /// To the leader: commit this command.
    Propose(Bytes),
    /// To the leader: how far must I apply to have seen every commit so far?
    ReadPosition,
    /// To the leader: make this id a learner.
    Join(Target, Process),
    /// Is this the process that answers you at its machine's address?
    DialBack(Process),
    /// To the machine that would win a cold start: can you dial enough of these to be elected?
    Reach(Machines),
    /// To a machine that the group is about to depend on: answer once you have written to your disk.
    TryDisk,
    /// The three steps of a cold start.
    Poll,
    Promise {
        generation: Generation,
        invited: Machines,
        polled: Box<Report>,
    },
    Begin {
        target: Target,
        plan: Plan,
        voters: Vec<NodeId>,
    },
    DeclareLost(MachineId),
    /// The bytes of this frozen part of your checkpoint, since mine are damaged.
    Part(String),
    /// From a leader that is about to stop: elect the successor that it names.
    HandOver(Target, TransferLeaderRequest<Types>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Refused,
    Done,
    Vote(VoteResponse<Types>),
    Reply(Bytes),
    ReadPosition(Position),
    Joined(Lineage),
    Report {
        report: Box<Report>,
        coordinating: bool,
    },
    HandedOver(TransferLeaderResponse<Types>),
    /// The caller is not the process that answers at its machine's address.
    NotAtAddress(String),
}

type Call = (Request, oneshot::Sender<Answer>);

/// Calls to one machine. It dials when needed, and again after any failure.
pub(crate) struct Caller {
    peers: Arc<Peers>,
    to: MachineId,
    purpose: Purpose,
    runtime: Handle,
    line: Mutex<Option<Arc<Line>>>,
    pub redial: Arc<Redial>,
}

/// One connection, closed when the last call on it ends.
struct Line {
    calls: mpsc::Sender<Call>,
    _task: JoinSet<io::Result<()>>,
}

impl Caller {
    pub fn new(peers: Arc<Peers>, to: MachineId, purpose: Purpose, runtime: Handle) -> Self {
        Self { peers, to, purpose, runtime, line: Mutex::new(None), redial: Arc::default() }
    }

    pub async fn call(&self, request: Request, timeout: Duration) -> io::Result<Answer> {
        let line = self.line();
        let (answer, answered) = oneshot::channel();
        let outcome = within(timeout, async {
            line.calls.send((request, answer)).await.map_err(|_| self.redial.cause())?;
            answered.await.map_err(|_| self.redial.cause())
        })
        .await;
        if outcome.is_err() {
            self.line.lock().take_if(|current| Arc::ptr_eq(current, &line));
        }
        outcome
    }

    /// Makes the next call dial afresh.
    pub fn hang_up(&self) {
        self.line.lock().take();
    }

    fn line(&self) -> Arc<Line> {
        let mut line = self.line.lock();
        line.take_if(|line| line.calls.is_closed());
        let dial = || {
            let (calls, queue) = mpsc::channel(MAX_CALLS);
            let mut task = JoinSet::new();
            task.spawn_on(
                carry(self.peers.clone(), self.redial.clone(), self.to, self.purpose, queue),
                &self.runtime,
            );
            Arc::new(Line { calls, _task: task })
        };
        line.get_or_insert_with(dial).clone()
    }
}

async fn carry(
    peers: Arc<Peers>,
    redial: Arc<Redial>,
    to: MachineId,
    purpose: Purpose,
    mut queue: mpsc::Receiver<Call>,
) -> io::Result<()> {
    let Wire { mut reader, mut writer } = redial.dial(&peers, to, purpose).await?;
    let waiting = Mutex::new(HashMap::new());
    let send = async {
        let mut number = 0u64;
        while let Some(first) = queue.recv().await {
            for (request, answer) in [first].into_iter().chain(std::iter::from_fn(|| queue.try_recv().ok())) {
                number += 1;
                waiting.lock().insert(number, answer);
                if !writer.queue(&(number, request))? {
                    break;
                }
            }
            writer.flush().await?;
        }
        Ok(())
    };
    let receive = async {
        loop {
            let (number, mut answer, Appendix(before_alarm)): (u64, _, _) = reader.receive().await?;
            if let Answer::Report { report, .. } = &mut answer {
                report.before_alarm = before_alarm;
            }
            let caller: Option<oneshot::Sender<_>> = waiting.lock().remove(&number);
            _ = caller.ok_or_else(refused)?.send(answer);
        }
    };
    peers
        .while_present(async {
            tokio::select! { ended = send => ended, ended = receive => ended }
        })
        .await
}

/// Answers a peer's calls until the connection ends.
pub(crate) async fn answer<F: Future<Output = Answer>>(
    wire: Wire,
    handle: impl Fn(Request) -> F,
) -> io::Result<()> {
    let Wire { reader, mut writer } = wire;
    let mut requests = std::pin::pin!(reader.into_stream::<(u64, Request)>());
    let mut working = FuturesUnordered::new();
    loop {
        tokio::select! {
            request = requests.next(), if working.len() < MAX_CALLS => {
                let Some((number, request)) = request else { return Ok(()) };
                working.push(handle(request).map(move |answer| {
                    let before_alarm = if let Answer::Report { report, .. } = &answer { report.before_alarm } else { None };
                    (number, answer, Appendix(before_alarm))
                }));
            }
            Some(first) = working.next() => {
                for answer in [first].into_iter().chain(std::iter::from_fn(|| working.next().now_or_never()?)) {
                    if !writer.queue(&answer)? {
                        break;
                    }
                }
                within(IDLE_TIMEOUT, writer.flush()).await?;
            }
        }
    }
}
