//! Driving this node's [`Writer`], which makes every decision about its segments and about sealing others'.

mod calls;

use std::{collections::HashMap, pin::pin, sync::Arc, time::Duration};

use configuration::Configuration;
use futures_util::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use ledger_client::unverified::last_slot_in_use;
use protocol::{Entry, Hash, Slot};
use register::Horizon;
use segment::{
    AppendError, BatchName, Fate, Machine, NodeId, Placement, ProcessId, Record, Section, SegmentId,
    Segments, Timing, Writer,
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, sleep, timeout},
};
use transport::{Bytes, Method, keep_warm};

use self::calls::Troubles;
use witness_client::Seat;

use crate::{Node, counter::Put, membership};

const TICK: Duration = Duration::from_millis(250);
/// The ledger counts as publishing for so long after it has shown a new entry.
const PUBLISHING_FOR: Duration = Duration::from_secs(2);
/// A writer that has had a batch for so long is taken to be stuck, though its probes are answered, as they are by a full disk.
const STUCK_AFTER: Duration = Duration::from_secs(5);
/// To each distant store and keeper: one for every round that can begin within a round trip between regions.
const WARM_CONNECTIONS: usize = 10;
const LAST_MARK_PATIENCE: Duration = Duration::from_millis(500);

type Answer = oneshot::Sender<Result<Fate, AppendError>>;
pub(crate) type Appends = mpsc::UnboundedReceiver<(Vec<Section>, Answer)>;

/// The way to the writer's task.
pub(crate) struct Writing {
    /// Bounded by the rounds of uploads, each of which waits for its answer.
    appends: mpsc::UnboundedSender<(Vec<Section>, Answer)>,
    standing: watch::Sender<Standing>,
    repeats: calls::Repeats,
}

/// What the writer last said of itself.
#[derive(Default, PartialEq)]
struct Standing {
    first_slot: Option<Slot>,
    can_commit: bool,
    is_stuck: bool,
    is_resting: bool,
    is_closed: bool,
    awaits_publishing: bool,
    awaited_keepers: Option<String>,
    awaited_stores: Vec<(SegmentId, NodeId)>,
    missed_keepers: Vec<usize>,
    /// Why calls fail, if that keeps it from committing.
    troubles: String,
}

impl Writing {
    pub fn new() -> (Self, Appends) {
        let (appends, receiver) = mpsc::unbounded_channel();
        (Self { appends, standing: Default::default(), repeats: Default::default() }, receiver)
    }

    /// See [`Writer::first_slot`].
    pub fn first_slot(&self) -> Option<Slot> {
        self.standing.borrow().first_slot
    }

    /// Whether a batch would be saved now, as far as is known.
    pub fn can_commit(&self) -> bool {
        self.standing.borrow().can_commit
    }

    /// Whether a batch has waited so long that one behind it would be saved only after its front had given up.
    pub fn is_stuck(&self) -> bool {
        self.standing.borrow().is_stuck
    }

    /// Whether it rests for good, since its triple is being removed.
    pub fn is_closed(&self) -> bool {
        self.standing.borrow().is_closed
    }

    /// If too few keepers answer for a batch to be saved: which do not, in words that follow "it waits for".
    pub fn awaited_keepers(&self) -> Option<String> {
        self.standing.borrow().awaited_keepers.clone()
    }

    /// Adds a batch to this node's segment, and waits for its fate.
    pub async fn append(&self, sections: Vec<Section>) -> Result<Fate, AppendError> {
        let (answer, answered) = oneshot::channel();
        _ = self.appends.send((sections, answer));
        answered.await.unwrap_or(Err(AppendError::NotReady))
    }

    /// What keeps it from giving receipts, in words that follow "it waits for".
    pub fn lacks(&self) -> Option<String> {
        let Standing { first_slot, can_commit, is_resting, troubles, .. } = &*self.standing.borrow();
        let what = match first_slot {
            None => "a segment, which needs the ledger and most of its stores and keepers",
            Some(_) => "most of the stores and keepers that its segment names, or else the ledger",
        };
        (!can_commit && !is_resting).then(|| format!("{what}{troubles}"))
    }

    /// A sentence for each of the keepers in `seats` that fails, though the others may do.
    pub fn missed_keepers(&self, seats: &[Seat]) -> Vec<String> {
        let standing = self.standing.borrow();
        let missed = standing.missed_keepers.iter().map(|seat| &seats[*seat]);
        let in_words = |seat: &Seat| {
            format!(
                "its calls to the keeper on {} fail, so no other can be spared; its log says why",
                seat.key.name()
            )
        };
        missed.filter(|seat| seat.address != register::VACANT).map(in_words).collect()
    }

    /// A sentence for each store that a seal waits for.
    pub fn problems(&self, configuration: &Configuration) -> Vec<String> {
        let awaited = self.standing.borrow().awaited_stores.clone();
        let is_awaited = |id| awaited.iter().any(|(_, store)| *store == NodeId(id));
        let machines = configuration.document.nodes().filter(|(id, _)| is_awaited(*id));
        let in_words = |(_, configuration::Node { machine, .. }): (u32, &configuration::Node)| {
            format!(
                "releases wait for {machine}, whose store may have the only copy of saved uploads; start it, or if it will never \
                 return, run `tally machine lost {machine}`"
            )
        };
        machines.map(in_words).collect()
    }
}

/// Runs until `stop`, and then logs a last mark. The segment stays open, so that the next start needs no ledger.
pub(crate) async fn run(node: Arc<Node>, appends: Appends, stop: impl Future) {
    let mut last_mark = None;
    tokio::select! {
        () = write_while_a_member(&node, appends, &mut last_mark) => {}
        () = test_the_ledger(&node) => {}
        () = finish_registers(&node) => {}
        () = keep_connections_warm(&node) => {}
        _ = stop => {}
    }
    if let Some(mark) = last_mark {
        _ = timeout(LAST_MARK_PATIENCE, node.ledger.record(&mark)).await;
    }
}

async fn write_while_a_member(node: &Node, mut appends: Appends, last_mark: &mut Option<Record>) {
    loop {
        write(node, &mut appends, last_mark).await;
        node.writing.standing.send_replace(Standing::default());
    }
}

/// Waits until the node knows whose stores to write to and is a member, and returns when it has ceased to be one.
async fn write(node: &Node, appends: &mut Appends, last_mark: &mut Option<Record>) {
    let (mut log, mut configuration) = (node.log.subscribe(), node.configuration.subscribe());
    _ = log.wait_for(|log| log.segments.floor() > Slot(0)).await;
    _ = node.copies.is_copy.subscribe().wait_for(Option::is_some).await;
    let named = configuration.wait_for(|it| membership::names(it, node.config.id));
    let Ok(Some(stores)) = named.await.map(|it| triple(node, &it)) else { return };
    configuration.mark_changed();

    let placement = Placement { node: node.config.id, stores, seats: node.keepers.seats() };
    let (timing, keys) =
        (Timing { silence: node.silence(), ..Timing::default() }, node.keepers.keys().clone());
    let mut writer =
        Writer::start(placement, ProcessId::generate(), keys, timing, &log.borrow().segments, Duration::ZERO);
    let (started, mut tick, mut marked_at) = (Instant::now(), pin!(sleep(Duration::ZERO)), 0);
    let (mut calls, mut troubles) = (FuturesUnordered::new(), Troubles::default());
    let (mut is_resting, mut last_slot, mut first_batch) = (false, Slot(0), None::<(SegmentId, Put)>);
    let mut is_closed = false;
    let mut waiting = HashMap::<BatchName, (Answer, Instant, Put)>::new();
    loop {
        let is_due_a_tick = tokio::select! {
            Some(ended) = calls.next() => {
                let (call, reply) = troubles.note(ended);
                writer.on_reply(call, reply);
                false
            }
            Some((sections, answer)) = appends.recv() => {
                let is_early = writer.needs_successors() && sections.iter().any(|it| it.header.slot > last_slot);
                match if is_early { Err(AppendError::NotReady) } else { writer.append(sections) } {
                    Ok(name) => _ = waiting.insert(name, (answer, Instant::now(), node.counter.puts.begin())),
                    Err(why) => _ = answer.send(Err(why)),
                }
                false
            }
            _ = configuration.changed() => {
                let configuration = configuration.borrow_and_update();
                if !membership::names(&configuration, node.config.id) {
                    return;
                }
                configuration.document.lost_nodes.iter().for_each(|lost| writer.excuse(NodeId(*lost)));
                triple(node, &configuration).into_iter().for_each(|stores| writer.use_stores(stores));
                true
            }
            _ = log.changed() => true,
            () = &mut tick => true,
        };
        if is_due_a_tick {
            let log = log.borrow_and_update();
            // A test's witnessed time runs faster than the writer's clock.
            if log.catalog.position().time() >= marked_at + timing.mark_every.as_secs() {
                marked_at = log.catalog.position().time();
                writer.mark_soon();
            }
            last_slot = last_slot_in_use(log.catalog.position().time());
            is_closed = membership::is_leaving(&configuration.borrow(), node.config.id);
            is_resting = is_closed || rests(node, &configuration.borrow(), &log.segments);
            writer.set_resting(is_resting);
            let is_publishing = log.grew_at.is_some_and(|at| at.elapsed() < PUBLISHING_FOR);
            writer.tick(started.elapsed(), &log.segments, is_publishing);
            tick.as_mut().reset(Instant::now() + TICK);
        }
        while let Some((name, fate)) = writer.next_fate() {
            waiting.remove(&name).into_iter().for_each(|(answer, ..)| _ = answer.send(Ok(fate)));
            *last_mark = writer.last_mark();
        }
        if first_batch.as_ref().map(|(segment, _)| *segment) != writer.opening() {
            first_batch = writer.opening().map(|segment| (segment, node.counter.puts.begin()));
        }
        while let Some(call) = writer.next_call() {
            calls.push(calls::make(node, troubles.pause_before(&call), call));
        }
        let is_stuck = waiting.values().any(|(_, since, _)| since.elapsed() >= STUCK_AFTER);
        let can_commit = writer.has_quorums() && !is_stuck;
        let standing = Standing {
            first_slot: writer.first_slot(),
            can_commit,
            is_stuck,
            is_resting,
            is_closed,
            awaits_publishing: writer.awaits_publishing(),
            awaited_keepers: (!can_commit && !is_resting)
                .then(|| troubles.of_keepers(node.keepers.seats(), &node.seats))
                .flatten(),
            awaited_stores: writer.awaited_stores().filter(|(_, store)| troubles.has(*store)).collect(),
            missed_keepers: troubles.missed_keepers().collect(),
            troubles: if can_commit { String::new() } else { troubles.in_words() },
        };
        node.writing.standing.send_if_modified(|held| std::mem::replace(held, standing) != *held);
    }
}

fn triple(node: &Node, configuration: &Configuration) -> Option<Vec<NodeId>> {
    let (_, triple) = configuration.document.triple_of(node.config.id.0)?;
    Some(triple.nodes.keys().copied().map(NodeId).collect())
}

/// A drained triple leaves all uploads to the others, while any of those has a segment open.
fn rests(node: &Node, Configuration { document, drained, .. }: &Configuration, segments: &Segments) -> bool {
    let is_drained = |id: NodeId| document.triple_of(id.0).map(|(triple, _)| drained.contains(&triple));
    is_drained(node.config.id) == Some(true)
        && segments.unsealed().any(|segment| is_drained(segment.open().node) == Some(false))
}

/// So that its first batches after a start or a quiet spell cross each distance only once.
async fn keep_connections_warm(node: &Node) {
    let greet = |seat| node.keepers.call(seat, &register::Request::Hello).map(|answer| answer.is_ok());
    let keepers = (0..node.seats.len()).map(|seat| keep_warm(WARM_CONNECTIONS, move || greet(seat)));
    let greet = |host: String| async move {
        node.client.call(Method::GET, &host, "/livez", Bytes::new(), STUCK_AFTER).await.is_ok()
    };
    let stores = async {
        let mut configuration = node.configuration.subscribe();
        let mates = |it: &Configuration| {
            Vec::from_iter(triple(node, it).into_iter().flatten().filter(|id| *id != node.config.id))
        };
        loop {
            let known = mates(&configuration.borrow());
            let hosts = known.iter().filter_map(|id| node.host_of(*id));
            let warming =
                join_all(hosts.map(|host| keep_warm(WARM_CONNECTIONS, move || greet(host.clone()))));
            tokio::select! {
                _ = warming.then(|_| std::future::pending::<()>()) => {}
                _ = configuration.wait_for(|it| mates(it) != known).map(drop) => {}
            }
        }
    };
    tokio::join!(join_all(keepers), stores);
}

/// Has the keepers delete the registers of finished slots. One that misses this is told with the next slot.
async fn finish_registers(node: &Node) {
    let (mut log, mut told) = (node.log.subscribe(), Horizon::Segments(0));
    loop {
        let risen = log.wait_for(|log| log.segments.horizon() != told);
        let Ok(horizon) = risen.await.map(|log| log.segments.horizon()) else { return };
        let finish = register::Request::Finish(node.keepers.keys().sign_horizon(horizon));
        node.keepers.ask_all(&finish, STUCK_AFTER).await;
        told = horizon;
    }
}

/// A quiet ledger looks like one whose witnesses are down. So when a seal is due, this logs a nonce to find out.
async fn test_the_ledger(node: &Node) {
    let mut standing = node.writing.standing.subscribe();
    while standing.wait_for(|it| it.awaits_publishing).await.is_ok() {
        let nonce = [Entry::Nonce(Hash(*platform::Seed::generate().bytes()))];
        while node.ledger.append(&nonce).await.is_err() {
            sleep(TICK).await;
        }
        sleep(PUBLISHING_FOR).await;
    }
}
