//! The ways to the groups that the configuration names.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, RwLock},
};

use configuration::Configuration;
use protocol::{CheckedJob, GroupId, service::GROUP_HEADER};
use tokio::sync::Semaphore;
use transport::{Client, Replicas};

use crate::{Group, batcher::Batcher, dispatch::Dispatcher, public::MAX_INQUIRIES, settings::Settings};

pub struct Groups {
    /// A drained group keeps its route until it is removed, since retries still come.
    routes: RwLock<BTreeMap<GroupId, Arc<Route>>>,
    /// Any node takes any shard's uploads, so all shards share one batcher. It is for these addresses.
    to_nodes: Mutex<Option<(Vec<String>, Arc<Batcher>)>>,
    pub settings: Arc<Settings>,
}

/// The ways to one group.
pub struct Route {
    /// For uploads.
    pub batcher: Arc<Batcher>,
    /// For anything else.
    pub replicas: Replicas,
    /// The addresses of the group's own machines.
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
        let nodes = Vec::from_iter(first.iter().flat_map(|it| it.addresses.clone()));
        let shared = batcher(&client, &nodes);
        let route = |it: Group| (it.id, Route::new(&client, it.id, shared.clone(), &nodes, it.addresses));
        let routes = RwLock::new(first.into_iter().map(route).collect());
        let groups = Arc::new(Self { routes, to_nodes: Mutex::new(Some((nodes, shared))), settings });
        let follower = groups.clone();
        tokio::spawn(async move { follower.settings.watch(|| follower.reroute(&client, &dial)).await });
        groups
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
        to_nodes.take_if(|(addresses, _)| *addresses != nodes);
        let mut routes = self.routes.write().expect("no writer panics");
        routes.retain(|id, _| !document.removed.contains(id));
        for &id in document.groups.keys().filter(|id| !document.removed.contains(id)) {
            let batcher = to_nodes.get_or_insert_with(|| (nodes.clone(), batcher(client, &nodes))).1.clone();
            let own = document.triples.get(&id).into_iter().flat_map(|triple| triple.nodes.values());
            let members = own.map(|node| address_of(node, dial)).collect();
            routes.insert(id, Route::new(client, id, batcher, &nodes, members));
        }
    }
}

impl Route {
    fn new(
        client: &Client,
        id: GroupId,
        batcher: Arc<Batcher>,
        nodes: &[String],
        members: Vec<String>,
    ) -> Arc<Self> {
        let replicas = Replicas::new(client.clone().with_header(GROUP_HEADER, id.0), nodes.to_vec());
        Arc::new(Self { batcher, replicas, members, inquiries: Semaphore::new(MAX_INQUIRIES) })
    }
}

fn batcher(client: &Client, nodes: &[String]) -> Arc<Batcher> {
    Arc::new(Batcher::start(Dispatcher::new(client.clone(), nodes.to_vec()).with_reminders()))
}

/// Every front prefers the same nodes, so that their batches share commits.
fn nodes_in_order(configuration: &Configuration, dial: &BTreeMap<String, String>) -> Vec<String> {
    configuration.document.nodes().map(|(_, node)| address_of(node, dial)).collect()
}

fn address_of(node: &configuration::Node, dial: &BTreeMap<String, String>) -> String {
    dial.get(&node.host).unwrap_or(&node.host).clone()
}
