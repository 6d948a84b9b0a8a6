//! Faults: finding their victims, striking them, and undoing it. They may overlap in any way.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result};
use checker::history::{self, Event};
use deployment::{Process, Role as Kind};
use power_cut::{Disk, Speed, Survivors};
use protocol::{Catalog, GroupId, ReleaseStatus};
use rand::seq::SliceRandom;
use serde::Serialize;
use tokio::{
    task::block_in_place,
    time::{sleep, timeout},
};

use crate::{
    TestCluster,
    chance::{Purpose, dice},
    disks,
    impostor::{Impostor, Lie},
    settling,
    sites::site,
    timeline::seconds,
    workload::{Action, Fault, Role, When},
    world::World,
};

/// An election is waited for this long, and then any member stands in for the leader.
const LEADER_WAIT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A fault that still waits for a release when the drain ends may wait this much longer, and last this long.
const LAST_RELEASE_WAIT: Duration = Duration::from_secs(60);
const LAST_FAULT_LASTS: Duration = Duration::from_secs(10);

/// The groups that a fault has left without a majority of their disks. `None` is the ledger.
type Lost = BTreeSet<Option<GroupId>>;

/// The faults of one run.
pub struct Faults {
    world: Arc<World>,
    /// `None` if the cluster is not ours.
    cluster: Option<Arc<TestCluster>>,
    old_disks: PathBuf,
    /// By the node's name.
    harm: Mutex<BTreeMap<String, Harm>>,
    /// Held from the count of good disks until the strike, so that two faults cannot each take the last spare.
    striking: Mutex<()>,
}

/// What became of one fault.
#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    /// As in the workload.
    pub action: Action,
    /// As in the workload.
    pub role: Role,
    /// When it was due.
    pub at_s: f64,
    /// When it fired.
    pub fired_s: Option<f64>,
    /// When it was undone.
    pub undone_s: Option<f64>,
    /// Whom it hit.
    pub nodes: Vec<String>,
    /// Why it never fired.
    pub skipped: Option<&'static str>,
}

/// How many faults hold a node in each way.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Harm {
    down: i32,
    paused: i32,
    isolated: i32,
    /// Its disk was wiped or put back, and it has not been seen to be ready since.
    behind: bool,
}

impl FaultReport {
    /// Whether it left no server that holds the log.
    pub(crate) fn lost_the_log(&self) -> bool {
        self.fired_s.is_some() && loses_the_log(self.action, self.role)
    }
}

impl Faults {
    /// Copies of disks go under `old_disks`.
    pub fn new(world: Arc<World>, cluster: Option<Arc<TestCluster>>, old_disks: PathBuf) -> Self {
        Self { world, cluster, old_disks, harm: Mutex::default(), striking: Mutex::default() }
    }

    /// Plays the workload's fault numbered `number` from start to end. The end of the drain cuts it short.
    pub async fn play(self: Arc<Self>, number: usize) -> Result<FaultReport> {
        let (world, fault) = (&self.world, &self.world.workload.fault[number]);
        let Fault { action, role, at_s, .. } = *fault;
        let mut report = FaultReport {
            action,
            role,
            at_s,
            fired_s: None,
            undone_s: None,
            nodes: Vec::new(),
            skipped: None,
        };
        let lie = match action {
            Action::StaleView => Some(Lie::Stale(seconds(fault.age_s))),
            Action::ForkView => Some(Lie::Fork),
            _ => None,
        };
        report.skipped = match (lie, &self.cluster) {
            (None, None) => Some("the cluster's processes are not ours to touch"),
            _ => self.wait_for_cue(number).await?,
        };
        if report.skipped.is_some() {
            return Ok(report);
        }
        let mut began_ms = 0;
        if let Some(lie) = lie {
            let _impostor = Impostor::start(world, lie, fault.share).await?;
            began_ms = self.hold(fault, &mut report, &Lost::new(), world.recorder.now_ms()).await;
        } else if let Some(cluster) = &self.cluster {
            let mut victims = self.victims(cluster, number).await;
            if victims.is_empty() {
                return Ok(FaultReport { skipped: Some("that group was not running"), ..report });
            }
            if fault.when == When::Settled && !settling::freeze_ledger(cluster, &world.drained).await {
                return Ok(FaultReport { skipped: Some("the cluster never settled"), ..report });
            }
            let struck_from_ms = world.recorder.now_ms();
            let lost = block_in_place(|| self.strike(cluster, &mut victims, number))?;
            if fault.when == When::Settled {
                settling::thaw_ledger(cluster);
            }
            if victims.is_empty() {
                return Ok(FaultReport { skipped: Some("no disk could be spared"), ..report });
            }
            report.nodes = victims.iter().map(|victim| victim.node().name.clone()).collect();
            began_ms = self.hold(fault, &mut report, &lost, struck_from_ms).await;
            block_in_place(|| {
                victims.iter().try_for_each(|victim| self.change(cluster, victim, action, -1))
            })?;
        }
        world.recorder.record(Event::Undone(history::Undone { at_ms: world.recorder.now_ms(), began_ms }));
        Ok(FaultReport { undone_s: Some(world.timeline.now_s()), ..report })
    }

    /// For as long as it is left to: notes which nodes have caught up and, as `tally up` would, follows the topology
    /// and restarts any that end by themselves. `exited` is told of those.
    pub async fn supervise(self: Arc<Self>, exited: impl Fn(String)) -> Result<()> {
        let Some(cluster) = &self.cluster else { return Ok(()) };
        loop {
            sleep(LOOK_EVERY).await;
            for newcomer in block_in_place(|| cluster.follow_topology())? {
                block_in_place(|| newcomer.start())?;
            }
            for process in cluster.present() {
                let (name, harm) = (&process.node().name, self.harm_to(process));
                if harm == (Harm { behind: true, ..Harm::default() })
                    && cluster.status(process).await.is_ok_and(|status| status.unready_for().is_none())
                {
                    self.harm
                        .lock()
                        .unwrap()
                        .entry(name.clone())
                        .and_modify(|now| now.behind &= *now != harm);
                }
                if let Err(ending) = block_in_place(|| process.check_alive()) {
                    exited(ending.to_string());
                    sleep(Duration::from_secs(1)).await;
                    block_in_place(|| self.change(cluster, process, Action::Kill, 0))?;
                }
            }
        }
    }

    /// Returns why the fault will not fire, if it will not.
    async fn wait_for_cue(&self, number: usize) -> Result<Option<&'static str>> {
        let (world, fault) = (&self.world, &self.world.workload.fault[number]);
        let reaches =
            async |at_s| world.drained.run_until_cancelled(world.timeline.until(at_s)).await.is_some();
        if let Some(cluster) = self.cluster.as_ref().filter(|_| fault.action == Action::RestoreOldDisk)
            && reaches(fault.at_s - fault.age_s).await
        {
            // Who is hit is not known until then.
            let copy = |member: &Process| disks::copy(&member.data_folder(), &self.old_disk(number, member));
            block_in_place(|| members(cluster, fault).into_iter().try_for_each(copy))
                .context("cannot copy a disk")?;
        }
        if !reaches(fault.at_s).await {
            return Ok(Some("the run ended first"));
        }
        if fault.when == When::Release {
            let too_late = async {
                world.drained.cancelled().await;
                sleep(LAST_RELEASE_WAIT).await;
            };
            tokio::select! {
                comes = self.next_release() => return Ok((!comes).then_some("no release was left to come")),
                () = too_late => return Ok(Some("no release came")),
            }
        }
        Ok(None)
    }

    /// Waits until the ledger shows that one of the workload's releases is being made; false if none ever will be.
    async fn next_release(&self) -> bool {
        let ours = &self.world.jobs[1..];
        let standings = |catalog: &Catalog| -> Vec<ReleaseStatus> {
            let of_job = |job: &Arc<protocol::CheckedJob>| match catalog.jobs().get(&job.id()) {
                Some(logged) => {
                    job.schedule().iter().map(|release| catalog.standing(logged, release)).collect()
                }
                None => vec![ReleaseStatus::Open],
            };
            ours.iter().flat_map(of_job).collect()
        };
        let charged = |all: &[ReleaseStatus]| {
            all.iter().filter(|standing| matches!(standing, ReleaseStatus::Charged(_))).count()
        };
        let mut mirror = self.world.mirror.subscribe();
        let before = charged(&standings(&mirror.borrow().catalog));
        loop {
            let now = standings(&mirror.borrow_and_update().catalog);
            // A release that was just charged has yet to be stored and served.
            if now.iter().any(|standing| matches!(standing, ReleaseStatus::Ready(_)))
                || charged(&now) > before
            {
                return true;
            }
            if !now.iter().any(ReleaseStatus::needs_counts) || mirror.changed().await.is_err() {
                return false;
            }
        }
    }

    /// Records the fault, and waits until it is time to undo it. Returns its time in the history.
    async fn hold(&self, fault: &Fault, report: &mut FaultReport, lost: &Lost, struck_from_ms: u64) -> u64 {
        let (world, action, nodes) = (&self.world, fault.action.to_string(), report.nodes.clone());
        report.fired_s = Some(world.timeline.now_s());
        eprintln!("{:6.1} s  {action} {}", world.timeline.now_s(), nodes.join(", "));
        let at_ms = world.recorder.now_ms();
        world.recorder.record(Event::Fault(history::Fault {
            at_ms,
            striking_ms: at_ms - struck_from_ms,
            action,
            nodes,
            majority_of_disks_lost: !lost.is_empty(),
            groups_lost: lost.iter().flatten().map(|group| group.0).collect(),
            every_disk_lost: !lost.is_empty() && fault.role == Role::All,
        }));
        if world.drained.is_cancelled() {
            sleep(seconds(fault.for_s).min(LAST_FAULT_LASTS)).await;
        } else {
            world.drained.run_until_cancelled(sleep(seconds(fault.for_s))).await;
        }
        at_ms
    }

    /// Members that no other fault holds are taken first.
    async fn victims<'a>(&self, cluster: &'a TestCluster, number: usize) -> Vec<&'a Process> {
        let fault = &self.world.workload.fault[number];
        let Fault { role, action, count, .. } = *fault;
        let mut victims = members(cluster, fault);
        victims.shuffle(&mut dice(&self.world.workload, Purpose::Fault, number as u64));
        victims.sort_by_key(|victim| Harm { behind: false, ..self.harm_to(victim) } != Harm::default());
        let leaders = matches!(role, Role::AggregatorLeader | Role::LedgerLeader);
        let followers = matches!(role, Role::AggregatorFollower | Role::LedgerFollower);
        if let Some(member) = victims.first().filter(|_| leaders || followers) {
            let leader = find_leader(cluster, member.node().group).await;
            let is_leader = |victim: &&Process| leader.is_some_and(|leader| leader.node() == victim.node());
            victims.sort_by_key(|victim| !is_leader(victim));
            if !leaders {
                victims.retain(|victim| !is_leader(victim));
            }
        }
        if !matches!(role, Role::All | Role::Site) && (action != Action::KillAll || leaders) {
            victims.truncate(count as usize);
        }
        victims.sort_by_key(|victim| victim.node());
        victims
    }

    /// Drops the victims that must be spared.
    fn strike(&self, cluster: &TestCluster, victims: &mut Vec<&Process>, number: usize) -> Result<Lost> {
        let Fault { action, spare_majority, .. } = self.world.workload.fault[number];
        if action == Action::SlowDisk {
            let Fault { sync_ms, mib_s, .. } = self.world.workload.fault[number];
            let speed =
                Speed { latency: seconds(sync_ms / 1000.0), bytes_per_second: mib_s * f64::from(1 << 20) };
            victims.iter().for_each(|victim| set_disk_speed(cluster, victim, Some(speed)));
            return Ok(Lost::new());
        }
        let _striking = self.striking.lock().unwrap();
        if spare_majority && matches!(action, Action::WipeDisk | Action::RestoreOldDisk) {
            while victims.iter().any(|victim| self.would_lose_half(cluster, victim, victims)) {
                victims.pop();
            }
        }
        let volatile = &cluster.volatile_disks;
        let cuts_power = matches!(action, Action::Kill | Action::KillAll);
        if cuts_power {
            volatile.hang(victims.iter().copied());
        }
        // Killing takes a moment each. Frozen first, they all stop at once.
        if action != Action::Isolate {
            victims.iter().for_each(|victim| victim.pause());
        }
        victims.iter().try_for_each(|victim| self.change(cluster, victim, action, 1))?;
        if cuts_power {
            // A workload's faults take each way of losing writes in turn.
            let survivors = Survivors::ALL[number % Survivors::ALL.len()];
            victims.iter().try_for_each(|victim| volatile.lose_unsynced(victim, survivors))?;
        }
        for victim in &*victims {
            match action {
                Action::WipeDisk => disks::wipe(&victim.data_folder()),
                Action::RestoreOldDisk => disks::copy(&self.old_disk(number, victim), &victim.data_folder()),
                _ => return Ok(Lost::new()),
            }
            .with_context(|| format!("cannot replace the disk of {}", victim.node().name))?;
            volatile.of_node(victim).map_or(Ok(()), Disk::sync_everything)?;
        }
        disks::wipe(&self.old_disks.join(number.to_string()))?;
        let replicas = victims.iter().filter(|victim| victim.node().role.is_replicated());
        let lost = replicas.filter(|victim| self.would_lose_half(cluster, victim, victims));
        Ok(lost.map(|victim| victim.node().group).collect())
    }

    /// Whether half or more of `member`'s kind are behind, once `victims` are: most of a group, or two witnesses.
    fn would_lose_half(&self, cluster: &TestCluster, member: &Process, victims: &[&Process]) -> bool {
        let peers = || cluster.present().filter(|peer| peer.node().is_peer_of(member.node()));
        let is_lost = |peer: &&Process| {
            self.harm_to(peer).behind || victims.iter().any(|hit| hit.node() == peer.node())
        };
        !matches!(member.node().role, Kind::Front | Kind::Issuer | Kind::Relay)
            && 2 * peers().filter(is_lost).count() >= peers().count()
    }

    /// Adds `holds` of `action` on a node, and makes the node be as all its holds say.
    fn change(&self, cluster: &TestCluster, process: &Process, action: Action, holds: i32) -> Result<()> {
        let mut all = self.harm.lock().unwrap();
        let harm = all.entry(process.node().name.clone()).or_default();
        match action {
            Action::Pause => harm.paused += holds,
            Action::Isolate => harm.isolated += holds,
            // Only its undoing comes here. Where two such faults overlap, the first to end ends both.
            Action::SlowDisk => set_disk_speed(cluster, process, None),
            _ => harm.down += holds,
        }
        harm.behind |= matches!(action, Action::WipeDisk | Action::RestoreOldDisk);
        cluster.links.set_isolated(&process.node().name, harm.isolated > 0);
        if harm.down > 0 {
            process.kill();
        } else {
            process.start()?;
            if harm.paused > 0 { process.pause() } else { process.resume() }
        }
        Ok(())
    }

    fn harm_to(&self, process: &Process) -> Harm {
        block_in_place(|| self.harm.lock().unwrap().get(&process.node().name).copied().unwrap_or_default())
    }

    fn old_disk(&self, number: usize, process: &Process) -> PathBuf {
        self.old_disks.join(number.to_string()).join(&process.node().name)
    }
}

/// Whether such a fault leaves no server that holds the log.
pub fn loses_the_log(action: Action, role: Role) -> bool {
    (action, role) == (Action::WipeDisk, Role::All)
}

/// Everyone who could have the fault's role.
fn members<'a>(cluster: &'a TestCluster, fault: &Fault) -> Vec<&'a Process> {
    let kind = match fault.role {
        Role::AggregatorLeader | Role::AggregatorFollower | Role::Aggregator => Kind::Aggregator,
        Role::LedgerLeader | Role::LedgerFollower | Role::Ledger => Kind::Ledger,
        Role::Witness => Kind::Witness,
        Role::Front => Kind::Front,
        Role::Issuer => Kind::Issuer,
        Role::Relay => Kind::Relay,
        Role::Site => return cluster.present().filter(|it| site(it.node(), true) == fault.site).collect(),
        Role::All => return cluster.present().collect(),
    };
    cluster
        .with_role(kind)
        .filter(|member| member.node().group.is_none_or(|group| group == GroupId(fault.group.into())))
        .collect()
}

async fn find_leader(cluster: &TestCluster, group: Option<GroupId>) -> Option<&Process> {
    let search = async {
        loop {
            match cluster.leader(group).await {
                Some(leader) => return leader,
                None => sleep(LOOK_EVERY).await,
            }
        }
    };
    timeout(LEADER_WAIT, search).await.ok()
}

fn set_disk_speed(cluster: &TestCluster, process: &Process, speed: Option<Speed>) {
    if let Some(disk) = cluster.slow_disks.get(&process.node().name) {
        disk.set_speed(speed);
    }
}
