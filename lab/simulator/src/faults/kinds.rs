//! The kinds of fault, and what each does.

use anyhow::Result;
use rand::{RngExt, SeedableRng, seq::SliceRandom};

use super::{Faults, Peers, Record};
use crate::{
    kernel::{DiskHealth, Image, Random, Stop, kernel},
    pick, pick_ms,
};

/// One step of a round. Its effect lasts until a later step undoes it, or the round ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    /// A kill or a power cut, after which the server stays down.
    Stop,
    Restart,
    /// SIGTERM.
    Terminate,
    /// The target and all its peers at once.
    RestartPeers,
    RestartEverything,
    /// A stop just before one of the next few changes to the disk.
    CrashAtADiskWrite,
    /// The peers restart, and one or two of them crash again while they recover.
    CrashDuringAColdStart,
    Pause,
    /// From its peers, or from every server.
    Isolate,
    CutOneWay,
    /// All cuts heal, and at the same moment the target is isolated.
    MoveTheCut,
    EmptyDisk,
    OldDisk,
    /// One bit is flipped.
    DamagedDisk,
    SlowDisk,
    FullDisk,
    FailingDisk,
    ClockJump,
    /// Its threads wait for a core, as on a machine that is overloaded.
    Starve,
    StarveEverything,
    /// Most of the peers' disks, or all, are emptied or put back to old copies at once.
    LoseMajority,
    /// No fault: cuts heal, pauses end, and disks and clocks work again.
    Heal,
    /// No fault: stopped servers start.
    StartAll,
}

/// Each kind with its weight, and with the share of runs in which it occurs.
const KINDS: [(Fault, usize, f64); 23] = [
    (Fault::Stop, 3, 0.7),
    (Fault::Restart, 3, 0.7),
    (Fault::Terminate, 1, 0.5),
    (Fault::RestartPeers, 3, 0.7),
    (Fault::RestartEverything, 2, 0.5),
    (Fault::CrashAtADiskWrite, 2, 0.6),
    (Fault::CrashDuringAColdStart, 2, 0.6),
    (Fault::Pause, 2, 0.5),
    (Fault::Isolate, 3, 0.6),
    (Fault::CutOneWay, 2, 0.5),
    (Fault::MoveTheCut, 3, 0.5),
    (Fault::EmptyDisk, 3, 0.5),
    (Fault::OldDisk, 4, 0.6),
    (Fault::DamagedDisk, 2, 0.3),
    (Fault::SlowDisk, 1, 0.5),
    (Fault::FullDisk, 1, 0.3),
    (Fault::FailingDisk, 1, 0.3),
    (Fault::ClockJump, 2, 0.3),
    (Fault::LoseMajority, 2, 0.15),
    (Fault::Heal, 2, 1.0),
    (Fault::StartAll, 2, 1.0),
    (Fault::Starve, 2, 0.5),
    (Fault::StarveEverything, 2, 0.3),
];

impl Fault {
    /// Some of the kinds, each repeated as often as its weight.
    pub fn draw_kinds(random: &mut Random) -> Vec<Self> {
        let drawn = KINDS.into_iter().filter(|(_, _, share)| random.random_bool(*share));
        drawn.flat_map(|(kind, weight, _)| vec![kind; weight]).collect()
    }
}

impl Faults<'_> {
    pub(super) fn strike(&mut self, fault: Fault, target: usize) -> Result<()> {
        let random = &mut Random::from_rng(&mut self.random);
        let (how, machine) = (pick(random, &[Stop::Kill, Stop::PowerCut]), self.hosts[target].machine);
        let (peers, everyone) = (self.among(self.hosts[target].server.peers), self.everyone());
        match fault {
            Fault::Stop => self.stop(&[target], how),
            Fault::Restart => self.restart(&[target], how)?,
            Fault::RestartPeers => self.restart(&peers, how)?,
            Fault::RestartEverything => self.restart(&everyone, how)?,
            Fault::Terminate => {
                self.record("kill", &[target], "gets SIGTERM");
                kernel().terminate(machine);
            }
            Fault::CrashAtADiskWrite => self.crash_soon(target, random.random_range(0..30), how),
            Fault::CrashDuringAColdStart => {
                self.restart(&peers, pick(random, &[Stop::Kill, Stop::PowerCut]))?;
                self.crash_soon(target, random.random_range(0..60), how);
                self.crash_soon(pick(random, &peers), random.random_range(0..90), how);
            }
            Fault::Pause => {
                self.record("pause", &[target], "pauses");
                kernel().pause(machine);
            }
            Fault::Isolate => self.isolate(target, random),
            Fault::MoveTheCut => {
                eprintln!("FAULT every cut heals");
                kernel().cuts.clear();
                self.isolate(target, random);
            }
            Fault::CutOneWay => {
                let others = if random.random_ratio(3, 4) { &peers } else { &everyone };
                let mut ends = [target, pick(random, others)];
                ends.shuffle(random);
                if ends[0] != ends[1] {
                    self.record("partition", &ends, "are cut, from the first to the second");
                    kernel().cuts.insert((self.hosts[ends[0]].machine, self.hosts[ends[1]].machine));
                }
            }
            Fault::EmptyDisk | Fault::OldDisk | Fault::DamagedDisk => {
                let victim = self.spare_disk(target, random);
                // With the others down too, they cannot simply bring it up to date.
                let stopped = if random.random() { peers } else { vec![victim] };
                self.stop(&stopped, how);
                self.replace_disk(fault, victim, random);
                self.supervise()?;
            }
            Fault::Starve | Fault::StarveEverything => {
                let starved = if fault == Fault::Starve { vec![target] } else { everyone };
                let longest = pick_ms(random, &[30, 150, 600]);
                self.record("pause", &starved, &format!("waits up to {longest:?} for a core"));
                for host in starved {
                    kernel().machines[self.hosts[host].machine].starved_for = Some(longest);
                }
            }
            Fault::LoseMajority if self.keepers_forget => {}
            Fault::LoseMajority => self.lose_majority(peers, random)?,
            Fault::SlowDisk => {
                self.record("slow-disk", &[target], "has a slow disk");
                kernel().machines[machine].slowest_sync = pick_ms(random, &[200, 1000, 3000]);
            }
            Fault::FullDisk => self.spoil_disk(target, DiskHealth::Full),
            Fault::FailingDisk if random.random() || self.hosts[target].server.peers == Peers::Others => {
                self.spoil_disk(target, DiskHealth::Failing)
            }
            // Dropped writes may vanish at any later power cut, so this counts as a lost disk.
            Fault::FailingDisk => {
                self.spoil_disk(self.spare_disk(target, random), DiskHealth::DroppingWrites)
            }
            Fault::ClockJump => {
                // Time is promised to be right while a quorum of the witnesses have good clocks.
                let victim = self.spare_disk(target, random);
                let error_s = pick(random, &[-1, 1]) * pick(random, &[30, 3600, 30 * 86_400]);
                self.record("pause", &[victim], &format!("has its clock set wrong by {error_s} s"));
                let host = &mut self.hosts[victim];
                host.has_wrong_clock = true;
                self.system.set_clock_error(&host.server, host.machine, error_s)?;
            }
            Fault::Heal => {
                eprintln!("FAULT cuts, pauses, disks and clocks heal");
                self.heal()?;
            }
            Fault::StartAll => {
                eprintln!("FAULT stopped servers start");
                self.supervise()?;
            }
        }
        Ok(())
    }

    /// Cuts it off from its peers, or from every server.
    pub(super) fn isolate(&mut self, target: usize, random: &mut Random) {
        let (others, whom) = match random.random() {
            true => (self.among(self.hosts[target].server.peers), "its peers"),
            false => (self.everyone(), "every server"),
        };
        // The judge must know if a front cannot reach it.
        let fronts =
            others.iter().copied().filter(|other| self.hosts[*other].server.name.starts_with("front"));
        self.note("isolate", &[target].into_iter().chain(fronts).collect::<Vec<_>>());
        eprintln!("FAULT {} is cut off from {whom}", self.hosts[target].server.name);
        let machine = self.hosts[target].machine;
        let others = others.iter().map(|other| self.hosts[*other].machine).filter(|other| *other != machine);
        kernel().cuts.extend(others.flat_map(|other| [(machine, other), (other, machine)]));
    }

    pub(super) fn stop(&mut self, hosts: &[usize], how: Stop) {
        self.record("kill", hosts, &format!("stops: {how:?}"));
        hosts.iter().for_each(|host| kernel().stop(self.hosts[*host].machine, how));
    }

    pub(super) fn restart(&mut self, hosts: &[usize], how: Stop) -> Result<()> {
        self.record("kill", hosts, &format!("restarts: {how:?}"));
        hosts.iter().for_each(|host| kernel().stop(self.hosts[*host].machine, how));
        hosts.iter().try_for_each(|host| self.start_server(*host))
    }

    pub(super) fn crash_soon(&mut self, host: usize, changes: u32, how: Stop) {
        self.record("kill", &[host], &format!("will stop after {changes} changes to its disk: {how:?}"));
        kernel().machines[self.hosts[host].machine].crash_countdown = Some((changes, how));
    }

    pub(super) fn spoil_disk(&mut self, host: usize, health: DiskHealth) {
        self.record("kill", &[host], &format!("has a disk that is {health:?}"));
        self.hosts[host].may_exit = true;
        self.hosts[host].may_find_damage |= health == DiskHealth::DroppingWrites;
        kernel().machines[self.hosts[host].machine].disk_health = health;
    }

    /// The target if its disk may be lost in this round, or else a peer whose disk may.
    pub(super) fn spare_disk(&self, target: usize, random: &mut Random) -> usize {
        let mut spare = self.among(self.hosts[target].server.peers);
        spare.retain(|peer| self.hosts[*peer].may_lose_its_disk);
        // A group that was added during this round has no spare disk yet, so another set's is taken.
        let anywhere =
            || self.hosts.iter().position(|host| host.may_lose_its_disk).expect("some disk is spare");
        match spare.is_empty() {
            _ if spare.contains(&target) => target,
            true => anywhere(),
            false => pick(random, &spare),
        }
    }

    /// Stops the server, and changes its data.
    pub(super) fn replace_disk(&mut self, fault: Fault, victim: usize, random: &mut Random) {
        let host = &self.hosts[victim];
        let (action, what, image) = match fault {
            Fault::OldDisk if !host.backups.is_empty() => {
                let age = random.random_range(0..host.backups.len()).min(pick(random, &[1, 3, 100]));
                let image = host.backups[host.backups.len() - 1 - age].clone();
                ("restore-old-disk", format!("gets its disk of {age} faults ago"), image)
            }
            Fault::DamagedDisk => {
                let mut image = kernel().back_up(&host.server.data);
                let file = image.flip_a_bit(random).unwrap_or_default();
                ("wipe-disk", format!("has a bit flipped in {file}"), image)
            }
            _ => ("wipe-disk", "gets an empty disk".to_owned(), Image::empty()),
        };
        self.hosts[victim].may_find_damage |= fault == Fault::DamagedDisk;
        self.put_disk(victim, action, &what, &image);
    }

    /// Stops the server, and gives it the copy of its data that has this place among its backups.
    pub(super) fn restore_backup(&mut self, victim: usize, backup: usize, what: &str) {
        let image = self.hosts[victim].backups[backup].clone();
        self.put_disk(victim, "restore-old-disk", what, &image);
    }

    /// Stops a witness, and empties the file of its keeper.
    pub(super) fn lose_registers(&mut self, witness: usize) {
        let mut image = kernel().back_up(&self.hosts[witness].server.data);
        assert!(image.remove("registers"), "a witness has no file of registers");
        self.put_disk(witness, "wipe-disk", "loses its registers", &image);
    }

    /// Tells the judge that the last fault cost these peers most of their disks.
    pub(super) fn note_a_lost_majority(&mut self, peers: &[usize]) {
        self.records.last_mut().expect("it was just recorded").majority_lost =
            Some(self.hosts[peers[0]].server.peers);
    }

    fn put_disk(&mut self, victim: usize, action: &'static str, what: &str, image: &Image) {
        let host = &self.hosts[victim];
        let (machine, data) = (host.machine, host.server.data.clone());
        // Until the round is over, we cannot tell whether a majority that was lost in it has caught up again.
        let peers = Some(host.server.peers);
        let adds_to_a_loss =
            self.records.iter().any(|record| record.undone.is_none() && record.majority_lost == peers);
        self.record(action, &[victim], what);
        self.records.last_mut().expect("it was just recorded").majority_lost =
            peers.filter(|_| adds_to_a_loss);
        kernel().stop(machine, Stop::Kill);
        kernel().restore(machine, &data, image);
        self.hosts[victim].is_behind = true;
    }

    pub(super) fn lose_majority(&mut self, mut victims: Vec<usize>, random: &mut Random) -> Result<()> {
        let peers = self.hosts[victims[0]].server.peers;
        if !matches!(peers, Peers::Group(_) | Peers::Ledger) {
            return Ok(());
        }
        victims.iter().for_each(|peer| self.hosts[*peer].may_find_damage = true);
        victims.shuffle(random);
        victims.truncate(random.random_range(victims.len() / 2 + 1..=victims.len()));
        let rolls_back: bool = random.random();
        let (fault, same_age) = (if rolls_back { Fault::OldDisk } else { Fault::EmptyDisk }, random.clone());
        victims.iter().for_each(|victim| self.replace_disk(fault, *victim, &mut same_age.clone()));
        self.note_a_lost_majority(&victims);
        self.supervise()
    }

    /// Logs a fault, and notes it for the judge.
    pub(super) fn record(&mut self, action: &'static str, hosts: &[usize], what: &str) {
        let names = self.note(action, hosts).servers.join(", ");
        eprintln!("FAULT {} {what}", if hosts.len() == self.hosts.len() { "every server" } else { &names });
    }

    fn note(&mut self, action: &'static str, hosts: &[usize]) -> &Record {
        let servers = hosts.iter().map(|host| self.hosts[*host].server.name.clone()).collect();
        self.records.push(Record { action, servers, majority_lost: None, at: kernel().now, undone: None });
        self.records.last().expect("it was just pushed")
    }
}
