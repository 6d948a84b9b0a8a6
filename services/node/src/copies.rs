//! Finding out whether this process is a **copy**, as when a triple's backups are started while its machines still run.
//!
//! The stores that the ledger reaches are the deployment's. A node that finds other processes in their places may never reach
//! them, nor they it. So it writes to them through the ledger, hands over what it had stored, and leaves all counting to them.
//! A copy may be thrown away at any moment, so no node writes anything until it knows which it is.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{Path, State},
    routing::get,
};
use bytes::Bytes;
use futures_util::{
    FutureExt, StreamExt, TryStreamExt,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use protocol::encode;
use segment::{BatchName, NodeId, ProcessId, Purpose};
use store::Remote;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use transport::{Method, Problem, Replicas, Response, StatusCode};

use crate::{Node, node::Setback};

/// `GET`, with a node's number after a slash: which process is that node of the deployment.
const ORIGINALS_PATH: &str = "/v1/originals";
const LEDGERS_HEAD_START: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(2);
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const BATCHES_AT_ONCE: usize = 16;
const IS_A_COPY: &str = "it counts nothing, since the ledger reaches another copy of its triple; stop one of the two, or give \
                         every machine the same moves.txt";

pub(crate) struct Copies {
    started: Instant,
    process: ProcessId,
    /// The proposers. A store that is down must not move the node's other calls to another of them.
    pub ledger: Replicas,
    /// `None` until both it and the ledger have reached a node of its triple.
    pub is_copy: watch::Sender<Option<bool>>,
}

impl Copies {
    pub fn new(ledger: &Replicas) -> Self {
        let ledger = Replicas::new(ledger.client().clone(), ledger.addresses().to_vec());
        Self { started: Instant::now(), process: ProcessId::generate(), ledger, is_copy: Default::default() }
    }

    pub fn is_copy(&self) -> bool {
        *self.is_copy.borrow() == Some(true)
    }

    /// Whether what its peers say of their stores and keys is the deployment's word.
    pub fn is_original(&self) -> bool {
        *self.is_copy.borrow() == Some(false)
    }

    /// What keeps it from writing, in words that follow "it waits for".
    pub fn lacks(&self) -> Option<String> {
        self.is_copy.borrow().is_none().then(|| "the ledger or a peer, to say that it is no copy".to_owned())
    }

    /// Why it counts nothing, if it is a copy, or has not found out in a `silence`.
    pub fn problem(&self, silence: Duration) -> Option<String> {
        match *self.is_copy.borrow() {
            Some(is_copy) => is_copy.then_some(IS_A_COPY),
            None => (self.started.elapsed() > silence)
                .then_some("it saves and counts nothing, since the ledger reaches no node of its triple"),
        }
        .map(str::to_owned)
    }
}

pub(crate) fn routes(id: NodeId) -> Router<Arc<Node>> {
    Router::new()
        .route(&path(id), get(async |State(node): State<Arc<Node>>| encode(&node.copies.process)))
        .route(&format!("{ORIGINALS_PATH}/{{node}}"), get(original))
}

/// A node that knows that it is no copy reaches the same processes as the ledger, and so can answer for that while it is down.
async fn original(State(node): State<Arc<Node>>, Path(id): Path<u32>) -> Result<Bytes, Problem> {
    let process = if node.copies.is_original() { reached(&node, NodeId(id)).await } else { None };
    process.ok_or_else(|| Problem::unavailable("unavailable", "this node cannot tell"))
}

/// Runs for as long as the node does.
pub(crate) async fn run(node: Arc<Node>) {
    let mut configuration = node.configuration.subscribe();
    loop {
        let current = configuration.borrow_and_update().clone();
        let triple =
            current.document.triple_of(node.config.id.0).into_iter().flat_map(|(_, it)| it.nodes.keys());
        let differing = watch::Sender::default();
        let comparing =
            join_all(Vec::from_iter(triple.map(|id| keep_comparing(&node, NodeId(*id), &differing))));
        tokio::select! {
            _ = async { tokio::join!(comparing, keep_handing_over(&node)) } => {}
            _ = configuration.changed() => {}
        }
    }
}

/// Each node has a loop of its own, so one that hangs holds nothing up. While none can be compared, the last finding stands.
async fn keep_comparing(node: &Node, id: NodeId, differing: &watch::Sender<BTreeMap<NodeId, Option<bool>>>) {
    loop {
        let differs = differs(node, id).await;
        differing.send_modify(|all| _ = all.insert(id, differs));
        let finding = differing.borrow().values().copied().max().flatten();
        if finding.is_some()
            && node.copies.is_copy.send_if_modified(|held| std::mem::replace(held, finding) != finding)
            && finding == Some(true)
        {
            tracing::warn!("{IS_A_COPY}");
        }
        let is_known = node.copies.is_copy.borrow().is_some();
        sleep(if is_known { node.silence() / 2 } else { RETRY_PAUSE }).await;
    }
}

/// Whether we and the ledger reach different processes as the node `id`.
async fn differs(node: &Node, id: NodeId) -> Option<bool> {
    let first = reached(node, id).await?;
    let through_the_ledger =
        async { node.copies.ledger.call(Method::GET, &path(id), Bytes::new(), TIMEOUT).await.ok() };
    let mut answers = FuturesUnordered::from_iter([through_the_ledger.boxed()]);
    if node.copies.is_copy.borrow().is_none() {
        let configuration = node.configuration.borrow().clone();
        let peers = configuration.document.nodes().map(|(peer, _)| NodeId(peer));
        answers.extend(
            peers.filter(|peer| *peer != node.config.id).map(|peer| through_a_peer(node, peer, id).boxed()),
        );
    }
    while let Some(answer) = answers.next().await {
        let Some(theirs) = answer else { continue };
        // In a rolling restart the others may run a release without these routes, and service must go on.
        if theirs.status == StatusCode::NOT_FOUND && theirs.body.is_empty() {
            return Some(false);
        }
        let Ok(theirs) = theirs.ok() else { continue };
        // It may only have restarted in between.
        return (theirs.body == first || reached(node, id).await? == first).then_some(theirs.body != first);
    }
    None
}

async fn through_a_peer(node: &Node, peer: NodeId, id: NodeId) -> Option<Response> {
    sleep(LEDGERS_HEAD_START).await;
    let (host, path) = (node.host_of(peer)?, format!("{ORIGINALS_PATH}/{}", id.0));
    node.client.call(Method::GET, &host, &path, Bytes::new(), TIMEOUT).await.ok()
}

/// The process that we reach as the node `id`.
async fn reached(node: &Node, id: NodeId) -> Option<Bytes> {
    if id == node.config.id {
        return Some(encode(&node.copies.process).into());
    }
    let answer = node.client.call(Method::GET, &node.host_of(id)?, &path(id), Bytes::new(), TIMEOUT).await;
    Some(answer.ok()?.ok().ok()?.body)
}

async fn keep_handing_over(node: &Node) {
    let mut is_copy = node.copies.is_copy.subscribe();
    while is_copy.wait_for(|it| *it == Some(true)).await.is_ok() {
        let outcome =
            hand_over(node).await.inspect_err(|why| tracing::debug!("it has batches to hand over: {why}"));
        sleep(if outcome.is_ok() { node.silence() / 2 } else { RETRY_PAUSE }).await;
    }
}

/// Gives this disk's batches to the store whose copy it is. So each is on as many of the deployment's stores as it was on copies.
async fn hand_over(node: &Node) -> Result<(), Setback> {
    let original = &Remote::through(node.copies.ledger.clone(), node.config.id, HAND_OVER_TIMEOUT);
    for segment in node.store.list_segments() {
        if node.log.borrow().segments.get(segment).is_none() {
            continue;
        }
        let (ours, theirs) = (node.store.list_batches(segment).await?, original.list_batches(segment).await?);
        let names =
            ours.runs().flat_map(|(ballot, run)| run.map(move |index| BatchName { segment, ballot, index }));
        let lacking = Vec::from_iter(names.filter(|name| !theirs.contains(name.ballot, name.index)));
        let give = |name| async move {
            if let Some(bytes) = node.store.get_batch(name).await? {
                original.put_batch(name, bytes, Purpose::Copy).await?;
            }
            Ok::<_, Setback>(())
        };
        stream::iter(lacking).map(give).buffer_unordered(BATCHES_AT_ONCE).try_collect::<()>().await?;
    }
    Ok(())
}

fn path(id: NodeId) -> String {
    format!("/store/v1/{}/process", id.0)
}
