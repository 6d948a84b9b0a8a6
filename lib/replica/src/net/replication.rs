//! openraft's network: votes, and pipelined entries.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EntryPayload, RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep};

use super::calls::{Answer, Caller, Request};
use super::wire::{IDLE_TIMEOUT, Peers, Purpose, Reader, Redial, Target, Wire, Writer};
use super::{refused, transfer, within};
use crate::StateMachine;
use crate::disk::checkpoint::Manifest;
use crate::ids::{Generation, NodeId};
use crate::node::Member;
use crate::raft::{Action, LogId, Types, Vote};
use crate::store::{Site, Snapshot, Store};

const VOTE_TIMEOUT: Duration = Duration::from_secs(1);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
const ENTRIES_TIMEOUT: Duration = Duration::from_secs(5);

/// The most messages that may await a follower's answer.
const MAX_UNANSWERED: usize = 64;

/// With more than this many unanswered, the follower's disk is slow, and each further one adds [`SLOW_DOWN_BY`] to the
/// pause between messages. Raft puts the entries of a pause into one message. So the window does not fill, which would
/// leave the follower with nothing to write when its sync ends, and make every entry wait for two more.
const BRISK_UNANSWERED: usize = 16;
const SLOW_DOWN_BY: Duration = Duration::from_millis(3);

/// News of a commit waits this long for entries to ride with, which halves the messages under load.
const COMMIT_LINGER: Duration = Duration::from_millis(20);

type Append = AppendEntriesRequest<Types>;
type Appended = Result<AppendResult<Types>, RPCError<Types>>;

/// A follower's answer on the wire. openraft gives [`AppendResult`] no encoding of its own.
#[derive(Serialize, Deserialize)]
enum Receipt {
    Matched(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl Receipt {
    fn new(result: AppendResult<Types>) -> Self {
        match result {
            Ok(matched) => Self::Matched(matched),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }

    fn into_result(self) -> AppendResult<Types> {
        match self {
            Self::Matched(matched) => Ok(matched),
            Self::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Self::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// Makes the clients of one Raft id.
pub(crate) struct Network<S: StateMachine> {
    pub peers: Arc<Peers>,
    pub callers: Arc<[Caller]>,
    pub store: Arc<Store<S>>,
    pub generation: Generation,
    /// For each machine, the [`Client::silence`] that its clients share.
    pub silences: Vec<Arc<Notify>>,
}

impl<S: StateMachine> RaftNetworkFactory<Types> for Network<S> {
    type Network = Client<S>;

    async fn new_client(&mut self, id: NodeId, (): &()) -> Client<S> {
        Client {
            peers: self.peers.clone(),
            callers: self.callers.clone(),
            store: self.store.clone(),
            target: Target { generation: self.generation, id },
            sends_heartbeats: false,
            silence: self.silences.get(usize::from(id.machine)).cloned().unwrap_or_default(),
            idle: None,
            redial: Redial::default(),
        }
    }

    async fn new_heartbeat_client(&mut self, id: NodeId, (): &()) -> Client<S> {
        Client { sends_heartbeats: true, ..self.new_client(id, &()).await }
    }
}

/// Speaks to one other Raft id.
pub(crate) struct Client<S: StateMachine> {
    peers: Arc<Peers>,
    callers: Arc<[Caller]>,
    store: Arc<Store<S>>,
    target: Target,
    sends_heartbeats: bool,
    /// Rung when a heartbeat to this machine goes unanswered. Entries must be given seconds, because they wait for a
    /// disk, but heartbeats do not. So this is how the sender of entries learns that the link is cut. It then dials
    /// afresh, because TCP backs off during a cut, and may leave the old connection idle for seconds after it heals.
    silence: Arc<Notify>,
    /// A connection for entries on which every message has been answered.
    idle: Option<Wire>,
    redial: Redial,
}

impl<S: StateMachine> Client<S> {
    async fn call(&mut self, request: Request) -> Result<Answer, RPCError<Types>> {
        let caller =
            self.callers.get(usize::from(self.target.id.machine)).ok_or_else(|| unreachable(refused()))?;
        Ok(caller.call(request, VOTE_TIMEOUT).await.map_err(unreachable)?)
    }

    async fn ballot(&mut self, request: Request) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(request).await? {
            Answer::Vote(response) => Ok(response),
            _ => Err(unreachable(refused()).into()),
        }
    }

    /// Sends `requests` without waiting for each answer, until they end or one is rejected.
    async fn pipeline(
        &mut self,
        requests: impl Stream<Item = Append> + Unpin,
        results: &mpsc::Sender<Appended>,
    ) -> io::Result<()> {
        let mut wire = match self.idle.take() {
            Some(wire) => wire,
            None => {
                self.redial.dial(&self.peers, self.target.id.machine, Purpose::Entries(self.target)).await?
            }
        };
        let (sent, unanswered) = mpsc::channel(MAX_UNANSWERED);
        let send = async {
            send_entries(&mut wire.writer, requests, sent).await?;
            std::future::pending().await
        };
        let timeout = if self.sends_heartbeats { HEARTBEAT_TIMEOUT } else { ENTRIES_TIMEOUT };
        let reusable = tokio::select! {
            failed = send => failed,
            ended = receive_results(&mut wire.reader, unanswered, results, timeout) => ended,
            () = self.silence.notified(), if !self.sends_heartbeats => Err(io::ErrorKind::TimedOut.into()),
        };
        if self.sends_heartbeats
            && reusable.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut)
        {
            self.silence.notify_waiters();
        }
        self.idle = reusable?.then_some(wire);
        Ok(())
    }
}

async fn send_entries(
    writer: &mut Writer,
    mut requests: impl Stream<Item = Append> + Unpin,
    sent: mpsc::Sender<()>,
) -> io::Result<()> {
    let mut send = async |request: Append| {
        sent.send(()).await.map_err(|_| refused())?;
        writer.send(&request).await?;
        let excess = (MAX_UNANSWERED - sent.capacity()).saturating_sub(BRISK_UNANSWERED);
        if excess > 0 {
            sleep(SLOW_DOWN_BY * excess as u32).await;
        }
        Ok(())
    };
    let Some(first) = requests.next().await else { return Ok(()) };
    send(first).await?;

    let mut held = None;
    let mut linger = pin!(sleep(COMMIT_LINGER));
    loop {
        let due = tokio::select! {
            request = requests.next() => match request {
                None => break,
                Some(request) if request.entries.is_empty() => {
                    linger.as_mut().reset(Instant::now() + COMMIT_LINGER);
                    held = Some(request);
                    continue;
                }
                request => request,
            },
            () = &mut linger, if held.is_some() => held,
        };
        held = None;
        if let Some(request) = due {
            send(request).await?;
        }
    }
    match held {
        Some(request) => send(request).await,
        None => Ok(()),
    }
}

/// Returns whether every message was accepted. The follower hangs up after one that is not.
async fn receive_results(
    reader: &mut Reader,
    mut unanswered: mpsc::Receiver<()>,
    results: &mpsc::Sender<Appended>,
    timeout: Duration,
) -> io::Result<bool> {
    while unanswered.recv().await.is_some() {
        let result = within(timeout, reader.receive::<Receipt>()).await?.into_result();
        let accepted = result.is_ok();
        if results.send(Ok(result)).await.is_err() || !accepted {
            return Ok(false);
        }
    }
    Ok(true)
}

impl<S: StateMachine> RaftNetworkV2<Types> for Client<S> {
    type SnapshotData = Arc<Manifest>;

    async fn append_entries(&mut self, request: Append, option: RPCOption) -> Appended {
        let mut results = self.stream_append(stream::iter([request]), option).await?;
        results.next().await.unwrap_or_else(|| Err(unreachable(refused()).into()))
    }

    fn stream_append<'s, I>(
        &'s mut self,
        requests: I,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Appended>, RPCError<Types>>>
    where
        I: Stream<Item = Append> + Send + Unpin + 'static,
    {
        let (results, mut received) = mpsc::channel(MAX_UNANSWERED);
        let drive = async move {
            let peers = self.peers.clone();
            if let Err(error) = peers.while_present(self.pipeline(requests, &results)).await {
                _ = results.send(Err(unreachable(error).into())).await;
            }
        };
        // The pipeline runs while Raft polls for its results, and yields none of its own.
        let drive = drive.into_stream().filter_map(|()| std::future::ready(None));
        let results = stream::select(drive, stream::poll_fn(move |context| received.poll_recv(context)));
        std::future::ready(Ok(results.boxed())).boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ballot(Request::Vote(self.target, request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ballot(Request::PreVote(self.target, request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(Request::HandOver(self.target, request)).await? {
            Answer::HandedOver(response) => Ok(response),
            _ => Err(unreachable(refused()).into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let send = async {
            let wire = self
                .redial
                .dial(&self.peers, self.target.id.machine, Purpose::Checkpoint(self.target))
                .await?;
            self.peers.while_present(transfer::send(wire, &self.store, vote, snapshot.snapshot)).await
        };
        tokio::select! {
            sent = send => Ok(sent.map_err(unreachable)?),
            closed = cancel => Err(closed.into()),
        }
    }
}

/// The follower's side. Raft answers each message only once its entries are durable.
/// Raft is not given an entry, and so cannot acknowledge it, until this machine has all that it takes to apply it.
async fn prepare<S: StateMachine>(site: Arc<Site<S>>, append: Append) -> io::Result<Append> {
    for entry in &append.entries {
        if let EntryPayload::Normal(Action::Command(command)) = &entry.payload {
            S::prepare_for_command(&site.context, command).await?;
        }
    }
    Ok(append)
}

pub(crate) async fn receive<S: StateMachine>(wire: Wire, member: &Member<S>) -> io::Result<()> {
    let Wire { reader, mut writer } = wire;
    let site = member.store.site.clone();
    let prepared = reader.into_stream().then(move |append| prepare(site.clone(), append));
    let until_one_fails = prepared.scan((), |(), append| std::future::ready(append.ok()));
    let mut results = pin!(member.raft.stream_append(until_one_fails));
    while let Some(Ok(result)) = results.next().await {
        within(IDLE_TIMEOUT, writer.send(&Receipt::new(result))).await?;
    }
    Ok(())
}

fn unreachable(error: io::Error) -> Unreachable<Types> {
    Unreachable::new(&error)
}
