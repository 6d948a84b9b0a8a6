//! The ways to the groups that the configuration names.

use std::{
    collections::BTreeMap,
    sync::{Arc, RwLock},
};

use configuration::Configuration;
use protocol::{CheckedJob, GroupId, service::GROUP_HEADER};
use transport::{Client, Replicas};

use crate::{Group, batcher::Batcher, settings::Settings};

pub struct Groups {
    /// A drained group keeps its route until it is removed, since retries still come.
    routes: RwLock<BTreeMap<GroupId, Arc<Route>>>,
    pub settings: Arc<Settings>,
}

/// The ways to one group.
pub struct Route {
    /// For uploads.
    pub batcher: Batcher,
    /// For anything else.
    pub replicas: Replicas,
}

impl Groups {
    /// Starts a task that follows the `settings` for good. `batcher` starts one for a group's addresses.
    pub fn follow(
        first: Vec<Group>,
        client: Client,
        batcher: impl Fn(Client, Vec<String>) -> Batcher + Send + Sync + 'static,
        settings: Arc<Settings>,
    ) -> Arc<Self> {
        let route = move |id: GroupId, addresses: &[String]| {
            let client = client.clone().with_header(GROUP_HEADER, id.0);
            let replicas = Replicas::new(client.clone(), addresses.to_vec());
            Arc::new(Route { batcher: batcher(client, addresses.to_vec()), replicas })
        };
        let routes = first.iter().map(|group| (group.id, route(group.id, &group.addresses))).collect();
        let groups = Arc::new(Self { routes: RwLock::new(routes), settings });
        let follower = groups.clone();
        tokio::spawn(async move { follower.settings.watch(|| follower.reroute(&route)).await });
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

    fn reroute(&self, route: impl Fn(GroupId, &[String]) -> Arc<Route>) {
        let (document, mut routes) =
            (&self.configuration().document, self.routes.write().expect("no writer panics"));
        routes.retain(|id, _| !document.removed.contains(id));
        for (id, group) in document.groups.iter().filter(|(id, _)| !document.removed.contains(id)) {
            routes.entry(*id).or_insert_with(|| route(*id, &group.hosts));
        }
    }
}
