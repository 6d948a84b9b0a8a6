//! The scenario with a whole deployment: every role, and the `fleet` crate's phones and analysts.
//!
//! The fleet sees a cluster that is already running, and records what its clients send and get back. The faults are
//! added to that history, and `checker` judges it as it would a run of real processes.

mod closes;
mod enclaves;
mod history;
mod machines;
mod mixes;
mod roles;
mod workload;

use std::{cell::RefCell, fs, path::Path, rc::Rc, sync::Arc, thread::sleep, time::Duration};

use ::deployment::{
    Binaries, Deployment, MachineFolder, Node, NodeStatus, Operator, Options, Role, Topology, init,
};
use anyhow::{Context, Result, bail, ensure};
use fleet::Served;
use platform::ClockPlan;
use protocol::{Catalog, GRACE_SECONDS, GroupId, Slot};
use rand::seq::SliceRandom;
use tokio::runtime::{Builder, Runtime};

use self::workload::Setting;
use crate::{
    Choices, Scenario,
    faults::{Faults, Peers, Round, Sabotage, Server, Service, System},
    kernel::{Image, MachineId, Random, kernel},
};

const FOLDER: &str = "/deployment";
const HISTORY: &str = "/history.jsonl";

/// Every server runs in its machine's folder, so this gives each machine a clock of its own.
const CLOCK: &str = "/proc/self/cwd/clock.json";

/// The servers have this long to start, and the fleet to log its jobs, before the load begins.
const SET_UP_S: u64 = 8;

/// No fault begins this soon in the load, by when every role has written something.
const WARM_UP: Duration = Duration::from_secs(1);

/// A long deployment begins with this much of an ordinary round, so that its lasting faults do not always meet a new one.
const PRELUDE: Duration = Duration::from_secs(10);

const SUPERVISE_EVERY: Duration = Duration::from_millis(250);

/// A server that is asked about a fault's aim, or about its readiness, has this long to answer.
const GLANCE: Duration = Duration::from_millis(100);

/// How soon after the last release no server may have anything left to complain of.
const SETTLES_WITHIN: Duration = Duration::from_secs(20);

struct Cluster {
    deployment: Deployment,
    plan: ClockPlan,
    operator: Operator,
    runtime: Runtime,
    groups: u8,
    rounds: &'static [Round],
    served: Served,
    tap: enclaves::Tap,
    /// When the last phone checks in.
    load_ends: Duration,
}

/// Plays rounds of faults for as long as phones check in, waits for the last releases, and judges the history.
///
/// A long deployment lasts several days, and spends most of them in rounds that demand service while a fault lasts.
pub fn play(scenario: Scenario, choices: Choices, random: &mut Random) -> Result<String> {
    let (setting, is_long) =
        (Setting::draw(scenario, choices, random)?, scenario == Scenario::LongDeployment);
    eprintln!("{setting}");
    let start_s = platform::real_ms() / 1000 + SET_UP_S;
    let until_start = Duration::from_millis(start_s * 1000 - platform::real_ms());
    let began = kernel().now + until_start;
    let load_ends = began + Duration::from_secs_f64(setting.workload.duration_s());
    let (cluster, calm) = (Cluster::new(&setting, start_s, load_ends)?, load_ends - setting.calm);
    kernel().store_writes = Some(Vec::new());
    let report = start_fleet(&setting, &cluster, start_s);

    let mut faults = Faults::start(&cluster, choices, random)?;
    let until_start = began.saturating_sub(kernel().now);
    sleep(until_start + WARM_UP);
    faults.demand_that_files_get_synced()?;
    if is_long {
        faults.play_round(began + PRELUDE)?;
        faults.demand_that_losses_are_logged()?;
    }
    // These take the longest, so they come first.
    let mut agenda = vec![Round::SickMinority];
    agenda.extend(setting.refills_slowly.then_some(Round::SlowRestore));
    agenda.shuffle(random);
    while kernel().now < calm && report.borrow().is_none() {
        if !(is_long && faults.play_lasting_round(agenda.pop())?) {
            faults.play_round(calm)?;
        }
    }
    let report = loop {
        match report.take() {
            Some(report) => break report.context("the fleet failed")?,
            None => sleep(SUPERVISE_EVERY),
        }
        faults.supervise()?;
    };
    faults.end_round()?;

    let closes = cluster.judge_closes()?;
    let unmarked = faults.forgot_everywhere_at.map(|at| at - setting.unmarked_for()..at);
    let saved_by_new_build = history::judge(HISTORY, &faults.records, began, unmarked)?;
    cluster.demand_no_problems()?;
    // The fleet knows nothing of our faults, so the silences that it reports are judged here.
    if let Some(why) = report.unhealed.filter(|_| report.silences.is_empty()) {
        bail!(why);
    }
    let at = |seconds| began + Duration::from_secs_f64(seconds);
    for gap in &report.silences {
        faults.check_last_silence(gap.group.0, at(gap.from_s)..at(gap.to_s))?;
    }
    for gap in &report.gaps {
        faults.check_gap_in_receipts(Peers::Group(gap.group.0), at(gap.from_s), at(gap.to_s))?;
    }
    let (saved, offered) = (report.check_ins.acknowledged, report.check_ins.offered);
    let by_new_build = match saved_by_new_build {
        0 => String::new(),
        receipts => format!(", with {receipts} receipts from the new build"),
    };
    Ok(format!(
        "{setting}; {saved} of {offered} check-ins saved{by_new_build}; {closes}; releases {:?}; {faults}",
        report.releases
    ))
}

/// Starts the phones and analysts, on a machine that no fault strikes. Their report appears when they are done.
fn start_fleet(
    setting: &Setting,
    cluster: &Cluster,
    start_s: u64,
) -> Rc<RefCell<Option<Result<fleet::Report>>>> {
    let options = fleet::Options {
        target: fleet::Target::Running {
            deployment: cluster.deployment.clone(),
            start_s,
            share: fleet::Share::WHOLE,
        },
        relay: true,
        binaries: Binaries { tally: "/tally".into(), aggregator: roles::FIRST_BUILD.into() },
        history: Some(HISTORY.into()),
        keep: Some("/fleet".into()),
        served: cluster.served.clone(),
    };
    let (workload, report) = (setting.workload.clone(), Rc::new(RefCell::new(None)));
    let (machine, reported) = (kernel().add_machine("fleet"), report.clone());
    kernel().start(machine, move || {
        let outcome = roles::run_to_exit(Builder::new_multi_thread(), fleet::run(workload, options));
        reported.replace(Some(outcome));
        Ok(())
    });
    report
}

impl Cluster {
    /// Makes the deployment's keys and folders, as `tally init` does.
    fn new(setting: &Setting, start_s: u64, load_ends: Duration) -> Result<Self> {
        let options = Options { no_noise_jobs: true, clock_plan: Some(CLOCK.into()), ..Options::default() };
        let topology = Topology::local(setting.shape, "127.0.0.1");
        let topology = if setting.has_own_keepers { topology.with_local_keepers() } else { topology };
        let deployment = init(&topology, FOLDER, options)?;
        fs::write(roles::FIRST_BUILD, "an aggregator")?;
        let plan = fleet::agreed_plan(&setting.workload, start_s)?;
        for machine in deployment.topology()?.machines {
            fs::write(
                deployment.machine(&machine.name).path().join("clock.json"),
                serde_json::to_vec(&plan)?,
            )?;
        }
        // The operator's, by which trial endorsers date their word for a new chip.
        fs::write(CLOCK, serde_json::to_vec(&plan)?)?;
        let (groups, served) = (setting.shape.groups, Served::default());
        let runtime = Builder::new_current_thread().enable_all().build()?;
        Ok(Self {
            operator: Operator::new(&deployment)?,
            deployment,
            plan,
            runtime,
            groups,
            rounds: setting.rounds,
            served,
            tap: Default::default(),
            load_ends,
        })
    }

    fn nodes(&self) -> Vec<Node> {
        self.deployment.topology().expect("the topology can be read").nodes()
    }

    fn glance_at(&self, node: &Node) -> Option<NodeStatus> {
        self.runtime
            .block_on(async { tokio::time::timeout(GLANCE, self.operator.status(node)).await })
            .ok()?
            .ok()
    }

    fn judge_closes(&self) -> Result<closes::Judged> {
        let (ledger, trust) = (self.deployment.ledger()?, Arc::new(self.deployment.trust()?));
        let mut catalog = Catalog::new(trust.clone());
        let deadline = kernel().now + SETTLES_WITHIN;
        let log = loop {
            match self.runtime.block_on(ledger.follow(catalog.position().clone(), &trust.ledger)) {
                Ok((log, _)) => break log,
                Err(why) => ensure!(kernel().now < deadline, "the log cannot be read: {why}"),
            }
            sleep(SUPERVISE_EVERY);
        };
        let writes = kernel().store_writes.take().unwrap_or_default();
        _ = catalog.advance(log);
        closes::judge(Catalog::new(trust), catalog.entries().to_vec(), &writes, &self.tap)
    }

    /// Fails if some server would still have `tally status` call for a person.
    fn demand_no_problems(&self) -> Result<()> {
        let (nodes, deadline) = (self.nodes(), kernel().now + SETTLES_WITHIN);
        loop {
            let statuses = self.runtime.block_on(self.operator.statuses(&nodes));
            let problem =
                nodes.iter().zip(statuses).find_map(|(node, it)| Some((node, it.ok()?.problems.pop()?)));
            let Some((node, problem)) = problem else { return Ok(()) };
            ensure!(kernel().now < deadline, "long after the last fault, {} says that {problem}", node.name);
            sleep(SUPERVISE_EVERY);
        }
    }

    fn node_of(&self, server: &Server) -> Node {
        self.nodes().into_iter().find(|node| node.name == server.name).expect("it is one of ours")
    }
}

impl System for Cluster {
    fn servers(&self) -> Result<Vec<Server>> {
        let server = |node: Node| {
            let machine = self.deployment.machine(&node.machine);
            let (folder, data) = (machine.path().to_owned(), machine.path().join("data"));
            let (peers, role, tap) = (peers_of(&node), node.role, self.tap.clone());
            let main = move |folder: &Path| {
                roles::run(role, &MachineFolder::at(folder).context("it has no folder")?, &tap)
            };
            Server { name: node.name, peers, folder, data, main: Rc::new(main) }
        };
        Ok(self.nodes().into_iter().map(server).collect())
    }

    fn rounds(&self) -> &'static [Round] {
        self.rounds
    }

    fn leader(&self, peers: Peers) -> Option<String> {
        let ask = |node: Node| Some((self.glance_at(&node)?, node));
        let mut nodes = self.nodes();
        nodes.retain(|node| node.role.is_replicated() && peers_of(node) == peers);
        if let Peers::Group(_) = peers {
            let busiest = nodes.into_iter().filter_map(ask).max_by_key(|(status, _)| status.uploads_lately);
            return busiest.map(|(_, node)| node.name);
        }
        nodes.into_iter().find_map(|node| ask(node)?.0.replica.filter(|status| status.in_touch)?.leader)
    }

    fn set_clock_error(&self, server: &Server, machine: MachineId, error_s: i64) -> Result<()> {
        // Written by the kernel, so that it works on a disk that is full or slow.
        let plan = serde_json::to_vec(&ClockPlan { error_s, ..self.plan.clone() })?;
        kernel().restore(machine, &server.folder.join("clock.json"), &Image::file(&plan));
        Ok(())
    }

    fn until_next_close(&self) -> Option<Duration> {
        let slot_at = |ms| Slot::at(self.plan.at(ms));
        let now_ms = platform::real_ms();
        let wait_ms = (0..5000).step_by(5).find(|wait_ms| slot_at(now_ms + wait_ms) != slot_at(now_ms));
        wait_ms.map(Duration::from_millis)
    }

    fn service(&self) -> Service {
        let receipts = (0..self.groups).map(|group| self.served.receipts(GroupId(group.into()))).collect();
        Service { receipts, releases: self.served.releases() }
    }

    fn saved(&self) -> Vec<usize> {
        (0..self.groups).map(|group| self.served.saved(GroupId(group.into()))).collect()
    }

    fn next_release(&self) -> Option<(Slot, Duration)> {
        // The job by serial number has a release for each hour of the load.
        let now_ms = platform::real_ms();
        let (now, speed) = (self.plan.at(now_ms), self.plan.speed_at(now_ms));
        let end = Slot::at(now).max(Slot::at(self.plan.at(0)).plus(1));
        let due_in = Duration::try_from_secs_f64((end.time() + GRACE_SECONDS - now) as f64 / speed).ok()?;
        (due_in < self.load_left()).then_some((end, due_in))
    }

    fn has_released(&self, end: Slot) -> bool {
        self.served.settled_until() >= Some(end)
    }

    fn sabotage_a_slot(&self, how: Sabotage) {
        self.tap.begin_sabotage(how);
        while !self.tap.is_sabotage_passed() && !self.load_left().is_zero() {
            sleep(SUPERVISE_EVERY);
        }
        self.tap.end_sabotage();
    }

    fn is_ready(&self, server: &Server) -> bool {
        self.glance_at(&self.node_of(server)).is_some_and(|status| status.unready_for().is_none())
    }

    fn load_left(&self) -> Duration {
        self.load_ends.saturating_sub(kernel().now)
    }

    fn declare_lost(&self, lost: &[Server]) -> Result<()> {
        let lost: Vec<_> = lost.iter().map(|server| self.node_of(server)).collect();
        self.runtime.block_on(machines::declare_lost(&self.deployment, &lost))
    }

    fn replace(&self, server: &Server, is_endorsed: bool) -> Result<()> {
        self.runtime.block_on(machines::replace(&self.deployment, &self.node_of(server), is_endorsed))
    }

    fn endorse(&self, server: &Server) -> Result<()> {
        self.runtime.block_on(machines::endorse(&self.deployment, &self.operator, &self.node_of(server)))
    }

    fn complaint(&self) -> Option<String> {
        let nodes = self.nodes();
        let statuses = self.runtime.block_on(self.operator.statuses(&nodes));
        let complaints = nodes.iter().zip(statuses).filter_map(|(node, status)| match status {
            Ok(status) => status.waiting_for().map(|what| format!("{} waits for {what}", node.name)),
            Err(error) => Some(format!("{} does not answer: {error:#}", node.name)),
        });
        complaints.reduce(|all, next| format!("{all}; {next}"))
    }
}

fn peers_of(node: &Node) -> Peers {
    match (node.role, node.group) {
        (_, Some(group)) => Peers::Group(group.0),
        (Role::Ledger, _) => Peers::Ledger,
        (Role::Witness, _) => Peers::Witnesses,
        (Role::Keeper, _) => Peers::Keepers,
        _ => Peers::Others,
    }
}
