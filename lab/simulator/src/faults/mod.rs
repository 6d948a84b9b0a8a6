//! Faults, in rounds.
//!
//! A [round](Round) is a few [faults](kinds::Fault) that overlap, most of them aimed at one set of peers. Then everything
//! is repaired, and the system must recover by itself. Only a minority of each set may lose its disk in one round, except
//! in the rounds that take a majority on purpose.

mod aim;
mod chains;
mod copies;
mod keepers;
mod kinds;
mod quorums;
mod replacements;
mod rounds;
mod service;
mod sickness;
mod silence;
mod sites;
mod storms;

use std::{
    collections::BTreeSet,
    fmt,
    path::{Path, PathBuf},
    rc::Rc,
    thread::sleep,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use protocol::Slot;
use rand::{
    SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};

pub use self::rounds::{Round, Sabotage};
use self::{kinds::Fault, rounds::Cut};
use crate::{
    Choices,
    kernel::{DiskHealth, Ending, Image, MachineId, Random, kernel},
    pick, pick_ms,
};

/// How soon after a round every server must be serving again.
const RECOVERS_WITHIN: Duration = Duration::from_secs(20);

/// How soon a healthy server must have synced what it wrote.
const SYNCED_WITHIN: Duration = Duration::from_secs(3);

/// A server logs one of these when it finds a file of its own damaged, and goes on as if it were missing.
const DAMAGE_FOUND: [&str; 3] =
    [" is damaged, and counts as missing", " is corrupt, and counts as missing", " is damaged at byte"];

const ASK_EVERY: Duration = Duration::from_millis(200);

/// What a scenario runs, as far as faults need to know.
pub trait System {
    /// The servers that should be running now.
    fn servers(&self) -> Result<Vec<Server>>;

    /// The rounds that it can play. One that is listed twice is drawn twice as often.
    fn rounds(&self) -> &'static [Round];

    /// The name of the server that leads these peers, if one does.
    fn leader(&self, peers: Peers) -> Option<String>;

    /// Makes a machine's wall clock wrong by so many seconds.
    fn set_clock_error(&self, server: &Server, machine: MachineId, error_s: i64) -> Result<()>;

    /// How long it is until the next slot is due to close, unless that is far off.
    fn until_next_close(&self) -> Option<Duration>;

    /// What clients have been given so far.
    fn service(&self) -> Service;

    /// How many uploads each shard has said are saved.
    fn saved(&self) -> Vec<usize>;

    /// Where the next release to fall due ends, and how soon that is.
    fn next_release(&self) -> Option<(Slot, Duration)>;

    /// Whether an analyst has the final answer for a release that ends there, or later.
    fn has_released(&self, end: Slot) -> bool;

    /// Has every enclave fail at one slot, until a later one has passed that step or the load ends.
    fn sabotage_a_slot(&self, _: Sabotage) {}

    /// Whether that server says that it has caught up.
    fn is_ready(&self, server: &Server) -> bool;

    /// For how much longer clients go on writing.
    fn load_left(&self) -> Duration;

    /// Tells the peers of these stopped servers that they are gone for good, as `tally machine lost` does.
    fn declare_lost(&self, lost: &[Server]) -> Result<()>;

    /// Readies a stopped server for new hardware, as `tally machine replace` does.
    fn replace(&self, server: &Server, is_endorsed: bool) -> Result<()>;

    /// Has the endorsers sign for a replacement that has been waiting for them.
    fn endorse(&self, server: &Server) -> Result<()>;

    /// What some server is waiting for, until the system has recovered.
    fn complaint(&self) -> Option<String>;
}

/// Counts of what clients have been given.
pub struct Service {
    /// By group.
    pub receipts: Vec<usize>,
    pub releases: usize,
}

/// One program, on a machine of its own.
#[derive(Clone)]
pub struct Server {
    pub name: String,
    pub peers: Peers,
    /// All that is on the machine's disk.
    pub folder: PathBuf,
    /// The part of that which the program writes, and which faults may take.
    pub data: PathBuf,
    pub main: Rc<Main>,
}

/// Runs a server from its folder, or from a copy of that.
pub type Main = dyn Fn(&Path) -> Result<()>;

/// A set of servers that stand in for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Peers {
    Group(u32),
    Ledger,
    Witnesses,
    /// Those that run apart from the witnesses.
    Keepers,
    /// Fronts, relays and the issuer. They need no quorum.
    Others,
}

/// A fault that struck, for the judge.
pub struct Record {
    /// Its name in a history.
    pub action: &'static str,
    pub servers: Vec<String>,
    /// Those that lost a majority of their disks by it.
    pub majority_lost: Option<Peers>,
    pub at: Duration,
    /// When its round was repaired.
    pub undone: Option<Duration>,
}

/// The faults of one run, and the servers that they strike.
pub struct Faults<'a> {
    system: &'a dyn System,
    random: Random,
    /// The kinds that this run draws from. Leaving some out lets the others pile up.
    kinds: Vec<Fault>,
    /// If set, every round is of this kind.
    only_round: Option<Round>,
    /// Whether those rounds are aimed as others are, and not all at the first group.
    aims_at_any_peers: bool,
    usual_sync: Duration,
    hosts: Vec<Host>,
    pub records: Vec<Record>,
    cuts: Vec<Cut>,
    slowest_recovery: Duration,
    /// When the last round's faults ended.
    repaired_at: Duration,
    /// Several keepers have forgotten at once in this run, or are about to.
    keepers_forget: bool,
    /// When most of a triple's stores did so together with them.
    pub forgot_everywhere_at: Option<Duration>,
    played: Vec<Round>,
}

/// A server, and what has been done to it.
struct Host {
    server: Server,
    machine: MachineId,
    /// Copies of its data, oldest first.
    backups: Vec<Image>,
    may_lose_its_disk: bool,
    /// It has lost a disk, and has not said since that it is ready.
    is_behind: bool,
    /// Its disk has been full or failing in this round, which is a reason for its process to exit.
    may_exit: bool,
    /// Its disk, or some backup of it, may be damaged or from a history that its peers have given up.
    may_find_damage: bool,
    has_wrong_clock: bool,
    /// An upgrade has removed it.
    is_retired: bool,
}

impl<'a> Faults<'a> {
    /// Draws the hardware and the kinds of fault, starts the system, and waits until it serves.
    pub fn start(system: &'a dyn System, choices: Choices, random: &mut Random) -> Result<Self> {
        let mut random = Random::from_rng(random);
        kernel().slowest_packet = pick_ms(&mut random, &[1, 8, 40]);
        kernel().slowest_wake = pick_ms(&mut random, &[0, 2, 20]);
        kernel().cores = pick(&mut random, &[1, 1, 2]);
        let usual_sync = pick_ms(&mut random, &[2, 8, 40]);
        let kinds = Fault::draw_kinds(&mut random);
        let (hosts, records, slowest_recovery) = (Vec::new(), Vec::new(), Duration::ZERO);
        let mut faults = Self {
            system,
            random,
            kinds,
            only_round: choices.round,
            aims_at_any_peers: choices.any_peers,
            usual_sync,
            hosts,
            records,
            cuts: Vec::new(),
            slowest_recovery,
            repaired_at: Duration::ZERO,
            keepers_forget: false,
            forgot_everywhere_at: None,
            played: Vec::new(),
        };
        faults.end_round()?;
        faults.slowest_recovery = Duration::ZERO;
        Ok(faults)
    }

    /// Repairs everything, and waits for the system to recover. Returns how long that took.
    pub fn end_round(&mut self) -> Result<Duration> {
        eprintln!("FAULTS END");
        self.follow_servers()?;
        self.heal()?;
        let repaired = kernel().now;
        self.repaired_at = repaired;
        self.records.iter_mut().for_each(|record| _ = record.undone.get_or_insert(repaired));
        loop {
            self.supervise()?;
            let took = kernel().now - repaired;
            let terminating =
                self.hosts.iter().find(|host| !host.is_retired && kernel().is_terminating(host.machine));
            let terminating =
                terminating.map(|host| format!("{} has not ended after SIGTERM", host.server.name));
            match terminating.or_else(|| self.system.complaint()) {
                Some(complaint) if took > RECOVERS_WITHIN => {
                    bail!("no recovery after {took:.1?}: {complaint}")
                }
                Some(_) => sleep(ASK_EVERY),
                None if self
                    .hosts
                    .iter()
                    .any(|host| !host.is_retired && !kernel().is_running(host.machine)) => {}
                None => {
                    eprintln!("RECOVERED after {took:.1?}");
                    self.slowest_recovery = self.slowest_recovery.max(took);
                    for host in &mut self.hosts {
                        (host.may_exit, host.is_behind) = (false, false);
                    }
                    self.check_disks()?;
                    return Ok(took);
                }
            }
        }
    }

    /// Waits until each file that is unsynced now has been synced or removed. One that never is would be lost by a power
    /// cut at any later time, even if this run's faults do not show what harm that does.
    pub fn demand_that_files_get_synced(&self) -> Result<()> {
        let unsynced = || -> BTreeSet<_> {
            self.hosts.iter().flat_map(|host| kernel().unsynced_under(&host.server.data)).collect()
        };
        let (mut left, deadline) = (unsynced(), kernel().now + SYNCED_WITHIN);
        while let Some(path) = left.first() {
            ensure!(kernel().now < deadline, "{} is never synced", path.display());
            sleep(Duration::from_millis(1));
            left = &left & &unsynced();
        }
        Ok(())
    }

    /// As a service manager would: starts every server that is not running.
    pub fn supervise(&mut self) -> Result<()> {
        self.follow_servers()?;
        (0..self.hosts.len()).try_for_each(|host| self.start_server(host))
    }

    /// No kill or power cut may leave a disk that looks damaged. Its peers would mend it, and so hide the bug.
    fn check_disks(&self) -> Result<()> {
        for host in &self.hosts {
            let log = std::mem::take(&mut kernel().machines[host.machine].log);
            if let Some(line) = log
                .iter()
                .find(|line| !host.may_find_damage && DAMAGE_FOUND.iter().any(|it| line.contains(it)))
            {
                bail!("{} found damage that no fault had done: {line}", host.server.name);
            }
        }
        Ok(())
    }

    /// Ends every fault that leaves a process running.
    fn heal(&mut self) -> Result<()> {
        kernel().cuts.clear();
        kernel().rejecting.clear();
        kernel().blocked_dials.clear();
        for host in &mut self.hosts {
            if std::mem::take(&mut host.has_wrong_clock) {
                self.system.set_clock_error(&host.server, host.machine, 0)?;
            }
            let mut kernel = kernel();
            kernel.resume(host.machine);
            let machine = &mut kernel.machines[host.machine];
            (machine.slowest_sync, machine.disk_health) = (self.usual_sync, DiskHealth::Good);
            (machine.crash_countdown, machine.starved_for, machine.slow_reads) = (None, None, None);
        }
        Ok(())
    }

    /// Starts it unless it is running. Fails if its last process had no reason to exit.
    fn start_server(&self, host: usize) -> Result<()> {
        let (Host { server, machine, may_exit, is_retired, .. }, mut kernel) = (&self.hosts[host], kernel());
        if let (Some(Ending::Failed(why)), false) = (kernel.ending(*machine), may_exit) {
            bail!("{} exited: {why}", server.name);
        }
        if !is_retired && !kernel.is_running(*machine) {
            let Server { main, folder, .. } = server.clone();
            kernel.start(*machine, move || main(&folder));
        }
        Ok(())
    }

    /// Gives each new server a machine and starts it, and stops those that have been removed.
    fn follow_servers(&mut self) -> Result<()> {
        let mut servers = self.system.servers()?;
        for host in &mut self.hosts {
            host.is_retired = !servers.iter().any(|server| server.name == host.server.name);
            if host.is_retired {
                kernel().terminate(host.machine);
            }
        }
        servers.retain(|server| self.hosts.iter().all(|host| host.server.name != server.name));
        for server in servers {
            let machine = {
                let mut kernel = kernel();
                let (machine, files) = (kernel.add_machine(&server.name), kernel.back_up(&server.folder));
                kernel.restore(machine, &server.folder, &files);
                kernel.machines[machine].slowest_sync = self.usual_sync;
                machine
            };
            self.hosts.push(Host {
                server,
                machine,
                backups: Vec::new(),
                may_lose_its_disk: false,
                is_behind: false,
                may_exit: false,
                may_find_damage: false,
                has_wrong_clock: false,
                is_retired: false,
            });
            self.start_server(self.hosts.len() - 1)?;
        }
        Ok(())
    }

    /// Chooses the peers at whom this round's faults are mostly aimed, and which disks of each set may be lost in it.
    fn choose_focus(&mut self) -> Peers {
        self.hosts.iter_mut().for_each(|host| host.may_lose_its_disk = false);
        let mut order: Vec<_> = (0..self.hosts.len()).collect();
        order.shuffle(&mut self.random);
        for host in order {
            let peers = self.among(self.hosts[host].server.peers);
            let chosen = peers.iter().filter(|peer| self.hosts[**peer].may_lose_its_disk).count();
            self.hosts[host].may_lose_its_disk =
                self.hosts[host].server.peers == Peers::Others || 2 * (chosen + 1) < peers.len();
        }
        let weight = |host: &Host| match host.server.peers {
            _ if host.is_retired => 0,
            Peers::Group(_) => 6,
            Peers::Ledger => 4,
            Peers::Witnesses | Peers::Keepers => 2,
            Peers::Others => 1,
        };
        self.hosts.choose_weighted(&mut self.random, weight).expect("some server is running").server.peers
    }

    fn back_up(&mut self) {
        for host in &mut self.hosts {
            host.backups.push(kernel().back_up(&host.server.data));
        }
    }

    /// How many lines that hold `text` these servers have logged in this round.
    fn count_lines(&self, hosts: &[usize], text: &str) -> usize {
        let count = |host: &usize| {
            let log = &kernel().machines[self.hosts[*host].machine].log;
            log.iter().filter(|line| line.contains(text)).count()
        };
        hosts.iter().map(count).sum()
    }

    fn everyone(&self) -> Vec<usize> {
        (0..self.hosts.len()).collect()
    }

    fn among(&self, peers: Peers) -> Vec<usize> {
        (0..self.hosts.len()).filter(|host| self.hosts[*host].server.peers == peers).collect()
    }
}

impl fmt::Display for Faults<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} faults in {:?}; the slowest recovery took {:.1} s",
            self.records.len(),
            self.played,
            self.slowest_recovery.as_secs_f64()
        )
    }
}
