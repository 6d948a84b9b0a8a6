//! Starting a replica, and what its tasks share.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use anyhow::Result;
use ledger_client::{Power, Powers};
use platform::{Clock, Seed, SteadyClock};
use protocol::{Endorsers, Hash, Weight};
use replica::{Replica, Unavailable};
use tokio::sync::watch;
use transport::Limits;
use zeroize::Zeroizing;

use crate::{
    Config, Group, clocks,
    cosign::Cosigning,
    offers::Offering,
    permissions::CopyKey,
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
    pub copy_key: CopyKey,
    /// Some of these may have been revoked: see [`Self::endorsers`].
    pub configured_endorsers: Endorsers,
    pub powers: Powers,
    /// Held while any node's powers are recorded, so that their bound holds.
    pub recording: tokio::sync::Mutex<()>,
    pub peer_seed: Seed,
    pub first_groups: Vec<Group>,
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
    let context = Context { trust: Arc::new(config.trust.clone()), changes: watch::Sender::new(()) };
    let node = Arc::new(Node {
        changes: context.changes.clone(),
        replica: Replica::start(replica_config(&config), peers, context).await?,
        configured_endorsers: config.endorsers.clone(),
        powers: Powers::new(config.powers.clone(), Power::of_endorsers(&config.endorsers))
            .demanding(config.endorsers.quorum),
        recording: tokio::sync::Mutex::default(),
        peer_seed: config.peer_seed.clone(),
        first_groups: config.groups.clone(),
        started_at,
        first_speed,
        clock,
        copy_key: CopyKey::new(&config.peer_seed),
        stalled: watch::Sender::new(None),
        stock_witnesses: cosigning.stock_witnesses(),
        requests: AtomicU64::new(0),
    });
    tracing::info!("serving the ledger as {} on {}", config.machine, clients.local_addr()?);

    let lead = || async {
        tokio::join!(
            cosigning.run(&node),
            offering.run(&node),
            free_abandoned_pieces(&node),
            crate::powers::keep_logging_withdrawals(&node)
        );
    };
    let health = transport::health_routes(node.clone(), Some(&config.callers));
    let routes = server::router(node.clone(), &config.callers).merge(health);
    let routes = routes
        .merge(config.callers.guard(&[transport::Party::Issuer], crate::registers::router(&config.folder)));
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
        never = crate::powers::keep_recording(&node) => match never {},
        failure = node.replica.failed() => Err(failure.into()),
    }
}

/// Frees the pieces that belonged to no blob at two looks in a row.
async fn free_abandoned_pieces(node: &Node) {
    let mut before = BTreeSet::new();
    loop {
        let now = node.replica.read(|state| state.blobs.loose()).unwrap_or_default();
        let abandoned = &now & &before;
        if !abandoned.is_empty() {
            // If this fails, they are still loose at the next look.
            let _ = node.replica.propose(Command::Free(abandoned)).await;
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
    /// The endorsers whom this replica heeds.
    pub fn endorsers(&self, state: &State) -> Endorsers {
        self.powers.endorsers(&self.configured_endorsers, &state.directory)
    }

    /// The groups that every day's first offer should name.
    pub fn groups(&self, state: &State) -> Vec<Group> {
        let mut groups = self.running_groups(state);
        groups.retain(|group| !state.directory.drained.contains(&group.id));
        groups
    }

    /// The same, and the drained groups that have not been removed yet.
    pub fn running_groups(&self, state: &State) -> Vec<Group> {
        let is_new = |id| self.first_groups.iter().all(|first| first.id != id);
        let added = state.directory.added.iter().filter(|(id, _)| is_new(**id));
        let added =
            added.map(|(&id, at)| Group { id, weight: Weight::default(), addresses: at.hosts.clone() });
        let all = self.first_groups.iter().cloned().chain(added).map(|group| Group {
            weight: state.directory.weights.get(&group.id).map_or(group.weight, |newest| newest.weight),
            ..group
        });
        all.filter(|group| !state.directory.removed.contains(&group.id)).collect()
    }

    /// Waits until `look` finds something in the committed state. It looks again after each change.
    pub async fn wait_for<T>(&self, mut look: impl FnMut(&State) -> Option<T>) -> Result<T, Unavailable> {
        let mut changes = self.changes.subscribe();
        loop {
            if let Some(found) = self.replica.read(&mut look)? {
                return Ok(found);
            }
            changes.changed().await.expect("we hold a sender");
        }
    }
}
