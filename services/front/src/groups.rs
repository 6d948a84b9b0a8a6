//! Which groups there are, and what is retired: the configuration, as the ledger's directory amends it.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, RwLock},
    time::{Duration, Instant},
};

use ledger_client::{Directory, DirectoryCopy, Ledger, LedgerError, Power, Powers};
use protocol::{CheckedJob, Endorsers, GroupId, service::GROUP_HEADER};
use tokio::{sync::watch, time::timeout};
use transport::{Client, Replicas};

use crate::{Group, batcher::Batcher, mirror::Mirror, spares::Spares};

/// The directory is read this often, and whenever the log grows: a group's key is logged before it is offered.
const READ_EVERY: Duration = Duration::from_secs(1);

pub struct Groups {
    /// A drained group keeps its route until it is removed, since retries still come.
    routes: RwLock<BTreeMap<GroupId, Arc<Route>>>,
    /// The merge of every copy that this front has seen.
    directory: Mutex<Directory>,
    /// The copies to give back if the ledger loses them. There is only one, unless the ledger is behind or has lost some.
    copies: Mutex<Vec<DirectoryCopy>>,
    /// When the last read of it that succeeded began.
    read_at: Mutex<Option<Instant>>,
    powers: Powers,
    /// Why the ledger will not record those, if it will not.
    refusal: Mutex<Option<String>>,
}

/// The ways to one group.
pub struct Route {
    /// For uploads.
    pub batcher: Batcher,
    /// For anything else.
    pub replicas: Replicas,
}

impl Groups {
    /// Starts tasks that follow the directory for good, and keep it on disk. `batcher` starts one for a group's addresses.
    pub async fn follow(
        first: Vec<Group>,
        client: Client,
        batcher: impl Fn(Client, Vec<String>) -> Batcher + Send + Sync + 'static,
        ledger: Ledger,
        mirror: Mirror,
        spares: Spares,
        powers: Powers,
    ) -> Arc<Self> {
        let route = move |id: GroupId, addresses: &[String]| {
            let client = client.clone().with_header(GROUP_HEADER, id.0);
            let replicas = Replicas::new(client.clone(), addresses.to_vec());
            Arc::new(Route { batcher: batcher(client, addresses.to_vec()), replicas })
        };
        let routes = first.iter().map(|group| (group.id, route(group.id, &group.addresses))).collect();
        // Before anyone is served: a ledger that has lost its disks would say that no token is revoked.
        let mut on_disk = spares.directory().await;
        let groups = Arc::new(Self {
            routes: RwLock::new(routes),
            directory: Mutex::default(),
            copies: Mutex::default(),
            read_at: Mutex::default(),
            powers,
            refusal: Mutex::default(),
        });
        on_disk.iter().for_each(|copy| groups.learn(copy.clone()));
        let (follower, (has_read, mut readings)) = (groups.clone(), watch::channel(()));
        // Apart from the reading, so that no revocation waits for the disk.
        let keeper = groups.clone();
        tokio::spawn(async move {
            while readings.changed().await.is_ok() {
                let copies = keeper.copies().clone();
                if copies != on_disk && spares.store_directory(&copies).await.is_ok() {
                    on_disk = copies;
                }
            }
        });
        tokio::spawn(async move {
            let log_size = || mirror.read(|catalog| catalog.position().size());
            loop {
                let size = log_size();
                // The mirror complains when the ledger cannot be reached.
                follower.exchange(&ledger).await.ok();
                follower.reroute(&route);
                has_read.send_replace(());
                let growth = async {
                    while log_size() == size {
                        mirror.changed().await;
                    }
                };
                timeout(READ_EVERY, growth).await.ok();
            }
        });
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

    /// Takes in a copy of the directory that came from the ledger.
    pub fn learn(&self, copy: DirectoryCopy) {
        // An empty directory has nothing that could need giving back.
        if copy.directory == Directory::default() {
            return;
        }
        self.directory().merge(copy.directory.clone());
        let mut copies = self.copies();
        copies.retain(|held| !copy.directory.includes(&held.directory));
        if !copies.iter().any(|held| held.directory.includes(&copy.directory)) {
            copies.push(copy);
        }
    }

    pub fn is_retired(&self, job: &CheckedJob) -> bool {
        admission::is_retired(job, &self.directory().retired)
    }

    /// Whether a `power` of the configuration holds. Until the directory has been read, one that was revoked may seem to.
    pub fn heeds(&self, power: &Power) -> bool {
        self.powers.heeds(power, &self.directory())
    }

    /// The same for endorsers.
    pub fn heeded(&self, configured: &Endorsers) -> Endorsers {
        self.powers.endorsers(configured, &self.directory())
    }

    /// For the status: why any of the configuration's powers are `given` in vain.
    pub fn problems(&self, given: &[Power]) -> Vec<String> {
        let refusal = self.refusal.lock().expect("no holder panics").clone();
        let refusal =
            refusal.map(|why| format!("its API is closed, since the ledger refuses its [powers]: {why}"));
        let directory = self.directory();
        given
            .iter()
            .filter_map(|power| self.powers.problem(power, &directory))
            .chain(self.powers.quorum_problem(&directory))
            .chain(refusal)
            .collect()
    }

    /// The directory holds every change that was committed much before this.
    pub fn read_at(&self) -> Option<Instant> {
        *self.read_at.lock().expect("no holder panics")
    }

    /// Reads the ledger's directory, and gives back whatever it has lost with its disks.
    pub async fn exchange(&self, ledger: &Ledger) -> Result<(), LedgerError> {
        let (began, theirs) = (Instant::now(), ledger.directory_copy().await);
        // It has just started, and may have lost anything. It must have the directory back before it plans an offer.
        if matches!(&theirs, Err(LedgerError::Refused(why)) if why.code == "unchecked") {
            let copies = self.copies().clone();
            for copy in &copies {
                ledger.give_back(copy).await?;
            }
        }
        let theirs = theirs?;
        self.learn(theirs.clone());
        // Before any caller is judged by the configuration, so that what it has taken out cannot come back.
        if self.powers.news_for(&theirs.directory).is_some() {
            let recorded = ledger.record_powers(&self.powers).await;
            *self.refusal.lock().expect("no holder panics") = match &recorded {
                Err(LedgerError::Refused(why)) if why.status.is_client_error() => Some(why.to_string()),
                _ => None,
            };
            self.learn(recorded?);
        }
        *self.read_at.lock().expect("no holder panics") = Some(began);
        let copies = self.copies().clone();
        for lost in copies.iter().filter(|copy| !theirs.directory.includes(&copy.directory)) {
            ledger.give_back(lost).await?;
        }
        Ok(())
    }

    fn copies(&self) -> MutexGuard<'_, Vec<DirectoryCopy>> {
        self.copies.lock().expect("no holder panics")
    }

    fn reroute(&self, route: impl Fn(GroupId, &[String]) -> Arc<Route>) {
        let Directory { added, removed, .. } = &*self.directory();
        let mut routes = self.routes.write().expect("no writer panics");
        routes.retain(|id, _| !removed.contains(id));
        for (id, addresses) in added.iter().filter(|(id, _)| !removed.contains(id)) {
            routes.entry(*id).or_insert_with(|| route(*id, &addresses.hosts));
        }
    }

    pub fn directory(&self) -> MutexGuard<'_, Directory> {
        self.directory.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use platform::Clock;
    use protocol::Hash;

    use super::*;
    use crate::{dispatch::Dispatcher, test_trust};

    #[tokio::test]
    async fn revocations_on_the_disk_are_known_from_the_first_moment() {
        let folder = tempfile::tempdir().unwrap();
        let spares = Spares::open(folder.path(), "test").unwrap();
        let directory = Directory { revoked: [Hash::of(b"stolen")].into(), ..Directory::default() };
        spares
            .store_directory(&[DirectoryCopy { directory: directory.clone(), tag: Vec::new() }])
            .await
            .unwrap();
        let ledger = Ledger::new(Vec::new(), &transport::RoleToken::generate());
        let mirror = Mirror::follow(ledger.clone(), test_trust().into(), Clock::system());
        let batcher = |client, addresses| Batcher::start(Dispatcher::new(client, addresses));
        let groups =
            Groups::follow(Vec::new(), Client::plain(), batcher, ledger, mirror, spares, Powers::default())
                .await;
        assert!(*groups.directory() == directory);
    }
}
