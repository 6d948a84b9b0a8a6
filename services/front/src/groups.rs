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
        let routes = first.iter().map(|it| (it.id, Route::to_group(&client, it.id, &it.addresses))).collect();
        let groups = Arc::new(Self { routes: RwLock::new(routes), to_nodes: Mutex::default(), settings });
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

    /// Whether a replica of `group` has lately told this front that it has a quorum.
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
        for (&id, group) in document.groups.iter().filter(|(id, _)| !document.removed.contains(id)) {
            if document.is_shard(id) {
                let new = || (nodes.clone(), batcher(Dispatcher::of_nodes(client.clone(), nodes.clone())));
                let batcher = to_nodes.get_or_insert_with(new).1.clone();
                let replicas = Replicas::new(naming(client, id), nodes.clone());
                let own = document.triples.get(&id).into_iter().flat_map(|triple| triple.nodes.values());
                let members = own.map(|node| address_of(node, dial)).collect();
                routes.insert(id, Route::new(batcher, replicas, members));
            } else {
                routes.entry(id).or_insert_with(|| Route::to_group(client, id, &group.hosts));
            }
        }
    }
}

impl Route {
    fn new(batcher: Arc<Batcher>, replicas: Replicas, members: Vec<String>) -> Arc<Self> {
        Arc::new(Self { batcher, replicas, members, inquiries: Semaphore::new(MAX_INQUIRIES) })
    }

    fn to_group(client: &Client, id: GroupId, addresses: &[String]) -> Arc<Self> {
        let batcher = batcher(Dispatcher::new(naming(client, id), addresses.to_vec()));
        Self::new(batcher, Replicas::new(naming(client, id), addresses.to_vec()), addresses.to_vec())
    }
}

fn batcher(dispatcher: Dispatcher) -> Arc<Batcher> {
    Arc::new(Batcher::start(dispatcher.with_reminders()))
}

fn naming(client: &Client, group: GroupId) -> Client {
    client.clone().with_header(GROUP_HEADER, group.0)
}

/// Every front prefers the same nodes, so that their batches share commits.
fn nodes_in_order(configuration: &Configuration, dial: &BTreeMap<String, String>) -> Vec<String> {
    configuration.document.nodes().map(|(_, node)| address_of(node, dial)).collect()
}

fn address_of(node: &configuration::Node, dial: &BTreeMap<String, String>) -> String {
    dial.get(&node.host).unwrap_or(&node.host).clone()
}
