//! Starting a replica, and what its tasks share.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use anyhow::Result;
use platform::{Clock, SteadyClock};
use protocol::Hash;
use replica::Replica;
pub(crate) use replica::Unavailable;
use tokio::sync::watch;
use transport::Limits;
use zeroize::Zeroizing;

use crate::{
    Config, Group, clocks,
    cosign::Cosigning,
    offers::Offering,
    probing::{self, Prober},
    server,
    state::{Command, Context, State},
};

/// Far longer than any client waits for a blob to be stored.
const ABANDONED_AFTER: Duration = Duration::from_secs(10 * 60);
/// Each costs a buffer before its token is checked, so this bounds the memory that strangers can hold.
const MAX_CONNECTIONS: usize = 4096;

/// This process's replica.
pub(crate) struct Node {
    pub replica: Replica<State>,
    pub clock: SteadyClock,
    /// What that said when this process started.
    pub started_at: u64,
    /// How fast it ran then. A simulation that slows down has still had its outage at that speed.
    pub first_speed: f64,
    pub prober: Prober,
    pub records: crate::segments::Queue,
    /// This replica's file.
    pub config: Config,
    pub config_key: Arc<configuration::Key>,
    /// Held while a named change to the configuration is made.
    pub changing: Arc<tokio::sync::Mutex<()>>,
    /// While this replica leads: what keeps its checkpoints from being witnessed.
    pub stalled: watch::Sender<Option<String>>,
    /// They answer nobody's questions, so the leader says how they are.
    pub stock_witnesses: Vec<witness_client::Witness>,
    /// How many it has been sent since it started, probes and metrics aside.
    pub requests: AtomicU64,
    changes: watch::Sender<()>,
}

/// Runs one replica until `stop`, when it hands over if it leads. It fails if it cannot start, or if its disk does.
pub async fn run(config: Config, stop: impl Future<Output = ()>) -> Result<()> {
    config.check()?;
    let cosigning = Cosigning::new(&config)?;
    let clock = SteadyClock::new(Clock::new(config.clock_plan.as_deref())?);
    let (started_at, first_speed) = (clock.read().time, clock.inner().speed());
    let clients = transport::listen(&config.listen).await?;
    let peers = transport::listen(&config.listen_peers).await?;
    let offering = Offering::new(&config);
    let config_key = Arc::new(configuration::Key::new(config.peer_seed.bytes()));
    let (trust, changes) = (Arc::new(config.trust.clone()), watch::Sender::new(()));
    let context = Context { trust, config_key: config_key.clone(), changes };
    let node = Arc::new(Node {
        changes: context.changes.clone(),
        replica: Replica::start(replica_config(&config), peers, context).await?,
        config: config.clone(),
        config_key,
        changing: Arc::default(),
        prober: Prober::new(&config, clock.inner()),
        records: Default::default(),
        started_at,
        first_speed,
        clock,
        stalled: watch::Sender::new(None),
        stock_witnesses: cosigning.stock_witnesses(),
        requests: AtomicU64::new(0),
    });
    tracing::info!("serving the ledger as {} on {}", config.machine, clients.local_addr()?);

    let lead = || async {
        tokio::join!(cosigning.run(&node), offering.run(&node), free_abandoned_pieces(&node));
    };
    let health = transport::health_routes(node.clone(), Some(&config.callers));
    let routes = server::router(node.clone(), &config.callers).merge(health);
    let routes = routes
        .merge(config.callers.guard(&[transport::Party::Issuer], crate::registers::router(&config.folder)));
    let routes =
        routes.merge(config.callers.guard(&[transport::Party::Aggregator], probing::router(node.clone())));
    let limits = Limits { connections: MAX_CONNECTIONS, ..Limits::default() };
    let stopped = async {
        stop.await;
        node.replica.hand_over().await;
    };
    tokio::select! {
        () = stopped => Ok(()),
        never = transport::serve_within(clients, routes, limits) => match never {},
        never = node.replica.lead(lead) => match never {},
        never = clocks::keep_telling(&node, &config.machine) => match never {},
        never = crate::configuring::keep_first_version(&node) => match never {},
        never = crate::segments::run(&node) => match never {},
        never = probing::keep_probing(&node) => match never {},
        failure = node.replica.failed() => Err(failure.into()),
    }
}

/// Frees the pieces that belonged to no blob at two looks in a row.
async fn free_abandoned_pieces(node: &Node) {
    let mut before = BTreeSet::new();
    loop {
        let now = node.read(|state| state.blobs.loose()).unwrap_or_default();
        let abandoned = &now & &before;
        if !abandoned.is_empty() {
            // If this fails, they are still loose at the next look.
            let _ = node.propose(Command::Free(abandoned)).await;
        }
        before = now;
        tokio::time::sleep(ABANDONED_AFTER).await;
    }
}

fn replica_config(config: &Config) -> replica::Config {
    let derive = |purpose: &[u8]| Zeroizing::new(Hash::of_parts(&[purpose, config.peer_seed.bytes()]).0);
    let (tls_client, tls_server) = platform::pinned_tls(&derive(b"tally ledger peers v1\n"));
    replica::Config {
        deployment: config.trust.deployment.clone(),
        group: "ledger".to_owned(),
        machines: config.machines.clone(),
        me: config.machine.clone(),
        folder: config.folder.clone(),
        sealing_key: derive(b"tally ledger files v1\n"),
        program: String::new(),
        tls_client,
        tls_server,
        checkpoint_every_bytes: config.checkpoint_every_bytes,
    }
}

impl Node {
    /// Looks at the committed state, which may be a moment behind.
    pub fn read<T>(&self, look: impl FnOnce(&State) -> T) -> Result<T, Unavailable> {
        self.replica.read(look)
    }

    /// Has `command` judged by [`State::accept`] after all that is committed, and returns the verdict once its effect is
    /// committed and can be read here. After an error it may still take effect.
    pub async fn propose(&self, command: Command) -> Result<bool, Unavailable> {
        self.replica.propose(command).await
    }

    /// Waits until all that was committed before this call can be read here.
    pub async fn barrier(&self) -> Result<(), Unavailable> {
        self.replica.barrier().await
    }

    /// Something that the leader must be able to do. If it goes on failing, another takes the lead.
    pub fn duty(&self, what: &'static str) -> replica::Duty<'_, State> {
        self.replica.duty(what)
    }

    /// The groups that are running, drained or not. A log that has lost its configuration is refilled from the file's.
    pub fn groups(&self, state: &State) -> Vec<Group> {
        let Ok(config) = state.configuration() else { return self.config.groups.clone() };
        let dialled = |&id| {
            let own = self.config.groups.iter().find(|own| own.id == id && !config.document.is_shard(id));
            let hosts = config.document.hosts_of(id).into_iter();
            let hosts = hosts.map(|host| self.config.dial.get(&host).cloned().unwrap_or(host));
            own.cloned().unwrap_or_else(|| Group { id, weight: None, addresses: hosts.collect() })
        };
        config.document.groups.keys().map(dialled).collect()
    }

    /// Waits until `look` finds something in the committed state. It looks again after each change.
    pub async fn wait_for<T>(&self, mut look: impl FnMut(&State) -> Option<T>) -> Result<T, Unavailable> {
        let mut changes = self.changes.subscribe();
        loop {
            if let Some(found) = self.read(&mut look)? {
                return Ok(found);
            }
            changes.changed().await.expect("we hold a sender");
        }
    }
}
