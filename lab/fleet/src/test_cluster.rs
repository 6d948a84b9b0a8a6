//! A cluster of real processes on this host, made for one test.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use deployment::{Binaries, Cluster, Link, Loopback, Options, Process, Role, Shape, Topology, init};
use platform::ClockPlan;
use power_cut::SlowDisk;
use protocol::RunLength;

use crate::{
    VolatileDisks,
    links::Links,
    sites::{in_regions, site},
};

/// Ample for a few loaded cores.
const START_WAIT: Duration = Duration::from_secs(180);

/// A running [`Cluster`] that allows jobs without noise and follows a clock of our own. Dropping it kills every
/// process, and leaves the folder.
pub struct TestCluster {
    cluster: Cluster,
    clock: PathBuf,
    pub(crate) links: Links,
    pub(crate) volatile_disks: VolatileDisks,
    /// By the node's name.
    pub(crate) slow_disks: BTreeMap<String, SlowDisk>,
    _loopback: Loopback,
}

/// What kind of [`TestCluster`] to start.
#[derive(Clone, Copy, Default)]
pub struct ClusterOptions<'a> {
    /// How many of each node.
    pub shape: Shape,
    /// Where every server is kept, if not just anywhere.
    pub cpus: Option<&'a [usize]>,
    /// Whether every link between servers runs through this process, so that nodes can be isolated.
    pub proxied: bool,
    /// Whether nodes get disks that can lose their unsynced writes.
    pub volatile_disks: bool,
    /// Whether they get disks that can be slowed instead.
    pub slow_disks: bool,
    /// The round trip between any two sites, over proxied links.
    pub between_sites: Duration,
    /// Whether the topology names those sites as its regions.
    pub regions: bool,
    /// For how many days a token is good, if not for the usual number.
    pub days_per_token: Option<RunLength>,
}

impl TestCluster {
    /// Makes a deployment under `folder`, starts it, logs its build and waits until phones are offered a key.
    pub async fn start(
        folder: &Path,
        binaries: Binaries,
        plan: &ClockPlan,
        options: ClusterOptions<'_>,
    ) -> Result<Self> {
        let ClusterOptions {
            shape,
            cpus,
            proxied,
            volatile_disks,
            slow_disks,
            between_sites,
            regions,
            days_per_token,
        } = options;
        let (loopback, clock) = (Loopback::reserve()?, folder.join("clock.json"));
        plan.write(&clock)?;
        let (mut links, mut failure) = (Links::default(), Ok(()));
        let delay = |link: Link<'_>| {
            if site(link.from, regions) == site(link.to, regions) {
                Duration::ZERO
            } else {
                between_sites / 2
            }
        };
        let mut dial =
            |link: Link<'_>| match links.proxy(link.to.address(link.service), cut_by(link), delay(link)) {
                Ok(address) => address.to_string(),
                Err(error) => {
                    failure = Err(error.context("cannot start a proxy"));
                    String::new()
                }
            };
        let options = Options {
            no_noise_jobs: true,
            clock_plan: Some(clock.clone()),
            dial: if proxied { Some(&mut dial) } else { None },
            days_per_token: days_per_token.unwrap_or(RunLength::DEFAULT),
            ..Options::default()
        };
        let topology = if regions { in_regions } else { Topology::local }(shape, &loopback.address());
        let deployment = init(&topology, folder.join("deployment"), options)?;
        failure?;
        let cluster = Cluster::new(deployment, binaries)?;
        if let Some(cpus) = cpus {
            cluster.processes().iter().try_for_each(|process| process.pin(cpus))?;
        }
        let volatile_disks = VolatileDisks::of(cluster.present().filter(|_| volatile_disks))?;
        let slow_disks = cluster.present().filter(|_| slow_disks).map(give_slow_disk).collect();
        cluster.start_all()?;
        cluster.wait_until_ready(START_WAIT).await?;
        let log_build = || cluster.publish_build(crate::prepare::TEST_COMMIT);
        crate::prepare::persist("log the aggregators' build", log_build).await?;
        cluster.wait_for_offer(START_WAIT).await?;
        Ok(Self { cluster, clock, links, volatile_disks, slow_disks, _loopback: loopback })
    }

    /// Has every server follow `plan`, within some 20 ms.
    pub fn set_clock(&self, plan: &ClockPlan) -> Result<()> {
        plan.write(&self.clock)
    }

    /// The file of the clock that every process follows.
    pub fn clock_file(&self) -> &Path {
        &self.clock
    }

    /// The CPU time that all the processes of each role have ever used.
    pub fn cpu_by_role(&self) -> BTreeMap<&'static str, Duration> {
        let ever = |role| self.past_and_present().filter(move |process| process.node().role == role);
        Role::ALL.map(|role| (role.name(), ever(role).map(|process| process.usage().cpu).sum())).into()
    }

    /// The same, since it was `before`.
    pub fn cpu_since(&self, before: &BTreeMap<&'static str, Duration>) -> BTreeMap<&'static str, Duration> {
        self.cpu_by_role().into_iter().map(|(role, used)| (role, used.saturating_sub(before[role]))).collect()
    }

    /// The most memory that any node of `role` has held.
    pub fn peak_rss_bytes(&self, role: Role) -> u64 {
        self.with_role(role).map(|process| process.usage().peak_rss_bytes).max().unwrap_or(0)
    }
}

impl std::ops::Deref for TestCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

/// Phones and analysts still reach an isolated node, and they reach everything through the fronts. So an isolated
/// leader goes on being sent uploads, which it must not acknowledge.
fn cut_by(Link { from, to, .. }: Link<'_>) -> Vec<String> {
    if matches!(from.role, Role::Front | Role::Relay) {
        vec![from.name.clone()]
    } else {
        vec![from.name.clone(), to.name.clone()]
    }
}

fn give_slow_disk(process: &Process) -> (String, SlowDisk) {
    let disk = SlowDisk::default();
    let shared = disk.clone();
    process.prepare_with(move || shared.attach_this_thread());
    (process.node().name.clone(), disk)
}
