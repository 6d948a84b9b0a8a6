//! The ways to the groups that the configuration names.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, RwLock},
    time::Duration,
};

use configuration::Configuration;
use protocol::{CheckedJob, GroupId, service::GROUP_HEADER};
use tokio::sync::Semaphore;
use transport::{Client, Replicas};

use crate::{
    Group,
    batcher::Batcher,
    dispatch::{Dispatcher, Newcomer},
    mirror::Mirror,
    public::MAX_INQUIRIES,
    settings::Settings,
};

const LOOK_FOR_NEWCOMERS_EVERY: Duration = Duration::from_secs(1);

pub struct Groups {
    /// A drained group keeps its route until it is removed, since retries still come.
    routes: RwLock<BTreeMap<GroupId, Arc<Route>>>,
    to_nodes: Mutex<ToNodes>,
    pub settings: Arc<Settings>,
}

/// Any node takes any shard's uploads, but a counter reads them soonest from its own store. So each home has a batcher.
struct ToNodes {
    all: Dispatcher,
    /// By the addresses of the home's nodes.
    batchers: BTreeMap<Vec<String>, Arc<Batcher>>,
}

/// The ways to one shard.
pub struct Route {
    /// For uploads.
    pub batcher: Arc<Batcher>,
    /// For anything else. The home's nodes come first.
    pub replicas: Replicas,
    /// The addresses of its home's machines.
    pub members: Vec<String>,
    pub inquiries: Semaphore,
}

impl Groups {
    /// Starts a task that follows the `settings` for good. `dial` has the nodes' addresses that this front knows by others.
    pub fn follow(
        first: Vec<Group>,
        dial: BTreeMap<String, String>,
        client: Client,
        settings: Arc<Settings>,
    ) -> Arc<Self> {
        // These serve until there is a configuration.
        let mut to_nodes = ToNodes::new(&client, first.iter().flat_map(|it| it.addresses.clone()).collect());
        let route = |it: Group| (it.id, to_nodes.route_for(&client, it.id, it.addresses));
        let routes = RwLock::new(first.into_iter().map(route).collect());
        let groups = Arc::new(Self { routes, to_nodes: to_nodes.into(), settings });
        let follower = groups.clone();
        tokio::spawn(async move { follower.settings.watch(|| follower.reroute(&client, &dial)).await });
        groups
    }

    /// Runs for good, and has each triple that waits for its first day save its share of the others' uploads meanwhile.
    pub async fn share_with_newcomers(self: Arc<Self>, mirror: Mirror) {
        loop {
            let (configuration, on_offer) = (self.configuration(), mirror.groups_on_offer());
            let newcomer = |(home, share)| Some(Newcomer { members: self.get(home)?.members.clone(), share });
            let newcomers = shares_of_newcomers(&configuration, &on_offer).filter_map(newcomer).collect();
            self.to_nodes.lock().expect("no holder panics").all.set_newcomers(newcomers);
            tokio::time::sleep(LOOK_FOR_NEWCOMERS_EVERY).await;
        }
    }

    pub fn get(&self, group: GroupId) -> Option<Arc<Route>> {
        self.routes.read().expect("no writer panics").get(&group).cloned()
    }

    pub fn all(&self) -> BTreeMap<GroupId, Arc<Route>> {
        self.routes.read().expect("no writer panics").clone()
    }

    /// Whether every group on offer is backed up, so that a check-in begun now would only be refused later. One that has
    /// nothing to do is not, whatever waits for the others.
    pub fn are_backed_up(&self, on_offer: impl FnOnce() -> Vec<GroupId>) -> bool {
        let routes = self.routes.read().expect("no writer panics");
        let backed_up = routes.iter().filter(|(_, route)| route.batcher.is_backed_up() == Some(true));
        let backed_up: Vec<_> = backed_up.map(|(group, _)| *group).collect();
        drop(routes);
        !backed_up.is_empty() && on_offer().iter().all(|group| backed_up.contains(group))
    }

    /// Whether a node has lately told this front that it has a quorum.
    pub fn reaches(&self, group: GroupId) -> bool {
        self.get(group).is_some_and(|route| route.batcher.reaches_quorum())
    }

    /// How long nodes have taken over batches.
    pub fn latency(&self) -> transport::Latency {
        self.to_nodes.lock().expect("no holder panics").all.latency.clone()
    }

    pub fn reaches_any(&self) -> bool {
        self.routes.read().expect("no writer panics").values().any(|route| route.batcher.reaches_quorum())
    }

    /// The latest witnessed time that any group has told this front of.
    pub fn witnessed_time(&self) -> u64 {
        let routes = self.routes.read().expect("no writer panics");
        routes.values().map(|route| route.batcher.witnessed_time()).max().unwrap_or(0)
    }

    pub fn is_retired(&self, job: &CheckedJob) -> bool {
        admission::is_retired(job, &self.configuration().retired)
    }

    pub fn configuration(&self) -> Arc<Configuration> {
        self.settings.current()
    }

    fn reroute(&self, client: &Client, dial: &BTreeMap<String, String>) {
        let configuration = self.configuration();
        let (document, nodes) = (&configuration.document, nodes_in_order(&configuration, dial));
        let mut to_nodes = self.to_nodes.lock().expect("no holder panics");
        if to_nodes.all.addresses() != nodes {
            let old = std::mem::replace(&mut *to_nodes, ToNodes::new(client, nodes));
            to_nodes.all.latency = old.all.latency;
        }
        let mut routes = self.routes.write().expect("no writer panics");
        routes.retain(|id, _| !document.removed.contains(id));
        for &id in document.groups.keys().filter(|id| !document.removed.contains(id)) {
            let home =
                document.triples.get(&document.home_of(id)).into_iter().flat_map(|it| it.nodes.values());
            routes.insert(
                id,
                to_nodes.route_for(client, id, home.map(|node| address_of(node, dial)).collect()),
            );
        }
    }
}

impl ToNodes {
    fn new(client: &Client, nodes: Vec<String>) -> Self {
        Self { all: Dispatcher::new(client.clone(), nodes).with_reminders(), batchers: BTreeMap::new() }
    }

    fn route_for(&mut self, client: &Client, shard: GroupId, members: Vec<String>) -> Arc<Route> {
        let dispatcher = self.all.for_home(&members);
        let replicas =
            Replicas::new(client.clone().with_header(GROUP_HEADER, shard.0), dispatcher.addresses());
        let batcher =
            self.batchers.entry(members.clone()).or_insert_with(|| Batcher::start(dispatcher).into());
        Arc::new(Route {
            batcher: batcher.clone(),
            replicas,
            members,
            inquiries: Semaphore::new(MAX_INQUIRIES),
        })
    }
}

/// The undrained triples that have no shard `on_offer`, each with its part of all the undrained weight.
fn shares_of_newcomers(
    configuration: &Configuration,
    on_offer: &[GroupId],
) -> impl Iterator<Item = (GroupId, f64)> {
    let (home_of, mut weights) = (|shard| configuration.document.home_of(shard), BTreeMap::<_, f64>::new());
    for (shard, weight) in configuration.undrained_groups() {
        *weights.entry(home_of(shard)).or_default() += f64::from(weight.get());
    }
    let total: f64 = weights.values().sum();
    weights.retain(|home, _| !on_offer.is_empty() && on_offer.iter().all(|shard| home_of(*shard) != *home));
    weights.into_iter().map(move |(home, weight)| (home, weight / total))
}

/// Every front prefers the same nodes, so that their batches share commits.
fn nodes_in_order(configuration: &Configuration, dial: &BTreeMap<String, String>) -> Vec<String> {
    configuration.document.nodes().map(|(_, node)| address_of(node, dial)).collect()
}

fn address_of(node: &configuration::Node, dial: &BTreeMap<String, String>) -> String {
    dial.get(&node.host).unwrap_or(&node.host).clone()
}
