//! Starting a proposer, and what its tasks share.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc, Mutex, OnceLock, RwLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use platform::{Clock, SteadyClock};
use protocol::GroupId;
use tokio::{
    sync::{mpsc, watch},
    task::spawn_blocking,
    time::{Instant, sleep},
};
use transport::Limits;

use crate::{
    Config, Group,
    blobs::{self, Shelves},
    cache::{Cache, Disk},
    clocks::Clocks,
    election::{Election, Obstacle, Standing},
    following,
    leading::Leading,
    offers::Offering,
    peers::{self, Peer},
    probing::{self, Prober},
    proposing::{self, Proposal},
    server,
    state::State,
};

/// Each costs a buffer before its token is checked, so this bounds the memory that strangers can hold.
const MAX_CONNECTIONS: usize = 4096;
const ELECTION_TICK: Duration = Duration::from_millis(100);

/// This process's proposer.
pub(crate) struct Node {
    pub clock: SteadyClock,
    /// What that said when this process started.
    pub started_at: u64,
    /// How fast it ran then. A simulation that slows down has still had its outage at that speed.
    pub first_speed: f64,
    pub clocks: Clocks,
    pub prober: Prober,
    pub records: crate::segments::Queue,
    /// This proposer's file.
    pub config: Config,
    pub config_key: Arc<configuration::Key>,
    /// Set once the keepers have shown it a configuration that does not open with that key.
    pub shut_out: OnceLock<configuration::Unreadable>,
    pub process: register::ProcessId,
    /// Whether its peers find another at its address.
    pub is_replaced: watch::Sender<bool>,
    pub peers: Vec<Peer>,
    /// The keepers of the ledger's registers.
    pub seats: Vec<witness_client::Seat>,
    pub keepers: register::Keepers,
    /// While it holds the registers.
    pub last_commit_took: watch::Sender<Duration>,
    /// How long the holder took over the last command from this proposer, or question.
    pub last_command_took: watch::Sender<Duration>,
    /// Held while a named change to the configuration is made.
    pub changing: Arc<tokio::sync::Mutex<()>>,
    /// While this proposer leads: what keeps its checkpoints from being witnessed.
    pub stalled: watch::Sender<Option<String>>,
    /// While it leads: why each group that has just given no key has not.
    pub key_failures: watch::Sender<BTreeMap<GroupId, String>>,
    /// And which keepers do not take its entries, if any.
    pub keeper_problems: watch::Sender<String>,
    /// The slot and the log's size for which its planner last found nothing to do.
    pub planned: watch::Sender<Option<(protocol::Slot, u64)>>,
    /// They answer nobody's questions, so the leader says how they are.
    pub stock_witnesses: Vec<witness_client::Witness>,
    /// How many it has been sent since it started, probes and metrics aside.
    pub requests: AtomicU64,
    /// It is closed unless this proposer holds the registers.
    pub queue: watch::Sender<Option<mpsc::Sender<Proposal>>>,
    pub disk: watch::Sender<Disk>,
    pub shelves: Shelves,
    pub lacked: Mutex<crate::blobs::Lacked>,
    pub lost_blobs: watch::Sender<crate::lost_blobs::LostBlobs>,
    /// Whether it has had the blobs of most proposers since it started, and so may serve.
    pub has_peers_blobs: AtomicBool,
    /// Whether it has had those of all, so that another disk may be lost.
    pub has_all_blobs: AtomicBool,
    /// Why it cannot copy them now, in words.
    pub blob_problem: watch::Sender<Option<String>>,
    pub orders: crate::revocations::Orders,
    /// Whether it has had all that a holder had, since it started.
    pub was_confirmed: AtomicBool,
    /// What it knows to be committed.
    copy: RwLock<State>,
    election: Mutex<Election>,
    standing: watch::Sender<Standing>,
    has_been_in_touch: AtomicBool,
    /// Counts the changes to `copy` and `standing`.
    version: watch::Sender<u64>,
}

/// The ledger cannot answer now. A command that was proposed may still take effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Unavailable {
    #[error("this replica is still catching up; try another, or again shortly")]
    CatchingUp,
    #[error("the ledger has no leader with a quorum of keepers; try again shortly")]
    NoHolder,
    #[error(transparent)]
    Obstructed(Obstacle),
}

/// Runs one proposer until `stop`. It fails if it cannot start, or if its disk does.
pub async fn run(config: Config, stop: impl Future<Output = ()>) -> Result<()> {
    tokio::select! {
        () = stop => Ok(()),
        failure = serve(config) => failure,
    }
}

async fn serve(config: Config) -> Result<()> {
    config.check()?;
    let leading = Leading::new(&config)?;
    let (node, cache) = Node::open(&config, &leading).await?;
    let clients = transport::listen(&config.listen).await?;
    let peers = transport::listen(&config.listen_peers).await?;
    let offering = Offering::new(&config);
    tracing::info!("serving the ledger as {} on {}", config.machine, clients.local_addr()?);

    let lead = || async {
        tokio::join!(offering.run(&node), crate::distance::give_way_while_far(&node));
    };
    let health = transport::health_routes(node.clone(), Some(&config.callers));
    let routes = server::router(node.clone(), &config.callers).merge(health);
    let routes = routes
        .merge(config.callers.guard(&[transport::Party::Issuer], crate::registers::router(&config.folder)));
    let routes =
        routes.merge(config.callers.guard(&[transport::Party::Aggregator], probing::router(node.clone())));
    let routes = routes.merge(crate::revocations::routes().with_state(node.clone()));
    let (identity, heeding) = (config.identity(), crate::revocations::heed_peers(&node));
    let limits = Limits { connections: MAX_CONNECTIONS, ..Limits::default() };
    let for_peers = following::routes()
        .merge(proposing::routes())
        .merge(blobs::routes())
        .merge(crate::distance::routes())
        .merge(crate::revocations::routes())
        .merge(crate::succession::routes());
    tokio::select! {
        never = transport::serve_within(clients, identity, routes, limits) => match never {},
        never = peers::serve(&config, peers, for_peers.with_state(node.clone())) => match never {},
        never = heeding => match never {},
        never = crate::revocations::keep_logging(&node) => match never {},
        never = following::follow_all(&node) => match never {},
        never = node.keep_electing() => match never {},
        never = Box::pin(leading.run(&node, lead)) => match never {},
        never = crate::fitness::stand_aside_while_unfit(&node) => match never {},
        never = crate::succession::keep_asking(&node) => match never {},
        never = blobs::keep_repairing(&node) => match never {},
        never = crate::segments::run(&node) => match never {},
        never = probing::keep_probing(&node) => match never {},
        failure = cache.keep_writing(&node) => failure,
    }
}

impl Node {
    async fn open(config: &Config, leading: &Leading) -> Result<(Arc<Self>, Cache)> {
        let clock = SteadyClock::new(Clock::new(config.clock_plan.as_deref())?);
        let config_key = Arc::new(configuration::Key::new(config.peer_seed.bytes()));
        let (mut copy, own) =
            (State::new(Arc::new(config.trust.clone()), config_key.clone()), config.clone());
        let open = move || {
            let (cache, shelves) = (Cache::open(&own, &mut copy)?, Shelves::open(&own)?);
            anyhow::Ok((cache, shelves, crate::revocations::Orders::open(&own)?, copy))
        };
        let (cache, shelves, orders, copy) = spawn_blocking(open).await??;
        let node = Self {
            started_at: clock.read().time,
            first_speed: clock.inner().speed(),
            clocks: Clocks::default(),
            prober: Prober::new(config, clock.inner()),
            records: Default::default(),
            clock,
            config: config.clone(),
            config_key,
            shut_out: OnceLock::new(),
            process: register::ProcessId::generate(),
            is_replaced: watch::Sender::default(),
            peers: Peer::all(config),
            seats: config.seats()?,
            keepers: leading.keepers.clone(),
            last_commit_took: watch::Sender::default(),
            last_command_took: watch::Sender::default(),
            changing: Arc::default(),
            key_failures: watch::Sender::default(),
            keeper_problems: watch::Sender::default(),
            planned: watch::Sender::default(),
            stalled: watch::Sender::default(),
            stock_witnesses: leading.cosigning.stock_witnesses(),
            requests: AtomicU64::new(0),
            queue: watch::Sender::default(),
            disk: watch::Sender::default(),
            shelves,
            lacked: Mutex::default(),
            lost_blobs: watch::Sender::default(),
            has_peers_blobs: AtomicBool::new(false),
            has_all_blobs: AtomicBool::new(false),
            blob_problem: watch::Sender::default(),
            orders,
            was_confirmed: AtomicBool::new(false),
            copy: copy.into(),
            election: Election::new(config.rank(), config.machines.len(), Instant::now()).into(),
            standing: watch::Sender::default(),
            has_been_in_touch: AtomicBool::new(false),
            version: watch::Sender::default(),
        };
        // Its disk may already have revocations.
        node.change_copy(|_| ());
        Ok((Arc::new(node), cache))
    }

    /// Looks at the committed state, which may be a moment behind.
    pub fn read<T>(&self, look: impl FnOnce(&State) -> T) -> Result<T, Unavailable> {
        self.has_been_in_touch.load(Relaxed).then(|| self.read_copy(look)).ok_or(Unavailable::CatchingUp)
    }

    /// Waits until `look` finds something in the committed state. It looks again after each change.
    pub async fn wait_for<T>(&self, look: impl FnMut(&State) -> Option<T>) -> Result<T, Unavailable> {
        self.read(|_| ())?;
        Ok(self.wait_for_copy(look).await)
    }

    /// As [`read`](Self::read), even if the state is only what an old disk had.
    pub fn read_copy<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        look(&self.copy.read().expect("no writer panics"))
    }

    /// The same for [`wait_for`](Self::wait_for).
    pub async fn wait_for_copy<T>(&self, mut look: impl FnMut(&State) -> Option<T>) -> T {
        let mut versions = self.versions();
        loop {
            if let Some(found) = self.read_copy(&mut look) {
                return found;
            }
            versions.changed().await.expect("we hold the sender");
        }
    }

    /// Only for what is known to be committed.
    pub fn change_copy<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut copy = self.copy.write().expect("no writer panics");
        let result = change(&mut copy);
        self.config.callers.revoke(|hash| copy.config.current().revoked.contains(&hash));
        drop(copy);
        self.version.send_modify(|version| *version += 1);
        result
    }

    pub fn versions(&self) -> watch::Receiver<u64> {
        self.version.subscribe()
    }

    pub fn standing(&self) -> Standing {
        self.standing.borrow().clone()
    }

    pub fn standings(&self) -> watch::Receiver<Standing> {
        self.standing.subscribe()
    }

    /// Tells the election something, and acts on that.
    pub fn elect(&self, tell: impl FnOnce(&mut Election, Instant)) {
        let (mut election, now) = (self.election.lock().expect("no holder panics"), Instant::now());
        tell(&mut election, now);
        let standing = election.step(now);
        self.has_been_in_touch.fetch_or(standing.is_in_touch, Relaxed);
        self.was_confirmed.fetch_or(standing.is_in_touch && standing.ballot.is_some(), Relaxed);
        if *self.standing.borrow() != standing {
            self.standing.send_replace(standing);
            self.version.send_modify(|version| *version += 1);
        }
    }

    /// Says what holds this proposer up as the leader.
    pub fn explain(&self, obstacle: Obstacle) {
        self.elect(|election, _| election.explain(obstacle));
    }

    /// The peers that are not silent.
    pub fn heard_peers(&self) -> Vec<&Peer> {
        let (election, now) = (self.election.lock().expect("no holder panics"), Instant::now());
        self.peers.iter().filter(|peer| election.heard(now).any(|(rank, _)| rank == peer.rank)).collect()
    }

    /// Whether they and this proposer are enough to store blobs.
    pub fn hears_a_majority(&self) -> bool {
        self.config.is_majority(1 + self.heard_peers().len())
    }

    async fn keep_electing(&self) -> Infallible {
        let mut last = self.read_copy(|state| state.published_at);
        loop {
            let published_at = self.read_copy(|state| state.published_at);
            let is_new = std::mem::replace(&mut last, published_at) != published_at;
            self.elect(|election, _| _ = is_new.then(|| election.note_progress()));
            sleep(ELECTION_TICK).await;
        }
    }

    /// The shards, drained or not. A log that has lost its configuration is refilled from the file's.
    pub fn groups(&self, state: &State) -> Vec<Group> {
        let Ok(config) = state.configuration() else { return self.config.groups.clone() };
        let dialled = |&id| {
            let hosts = config.document.hosts_of(id).into_iter();
            let hosts = hosts.map(|host| self.config.dial.get(&host).cloned().unwrap_or(host));
            Group { id, addresses: hosts.collect() }
        };
        config.document.groups.keys().map(dialled).collect()
    }
}
