//! Rounds in which a minority of the replicas is half alive for minutes. The others must serve meanwhile, with no repair.

use std::{thread::sleep, time::Duration};

use anyhow::{Result, ensure};
use rand::{RngExt, seq::SliceRandom};

use super::{Faults, Host, Service};
use crate::{
    kernel::{DiskHealth, Random, Stop, kernel, wait_for_line},
    pick, pick_ms,
};

/// How soon a group must serve again without its sick members.
pub(super) const GOES_ON_WITHIN: Duration = Duration::from_secs(60);

/// Longer than any sick member keeps its place in the group.
const UNTIL_IT_IS_REMOVED: Duration = Duration::from_secs(75);

/// A group serves if it gives a receipt in each of this many seconds in a row.
const STEADY_S: u32 = 5;

/// A node is refilled with some hundreds of syncs, which take about as long as this many of the slowest.
const SLOW_SYNCS_IN_A_REFILL: u32 = 100;

/// A counter waits 3 s for a store, until it has failed for a while.
const SLOW_READ: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sickness {
    Dead,
    HungDisk,
    CannotBeDialled,
    CannotDial,
    Paused,
    CutOff,
}

impl Sickness {
    pub const ALL: [Self; 6] =
        [Self::Dead, Self::HungDisk, Self::CannotBeDialled, Self::CannotDial, Self::Paused, Self::CutOff];
}

impl Faults<'_> {
    /// A minority falls sick and stays so. Later one of the healthy replicas restarts, and then all of them.
    pub(super) fn keep_a_minority_sick(&mut self, replicas: &[usize], random: &mut Random) -> Result<()> {
        let mut replicas = replicas.to_vec();
        if random.random() {
            let leader = self.system.leader(self.hosts[replicas[0]].server.peers);
            replicas.sort_by_key(|replica| Some(&self.hosts[*replica].server.name) != leader.as_ref());
        }
        let count = random.random_range(1..=(replicas.len() - 1) / 2);
        let (sick, healthy) = replicas.split_at_mut(count);
        let (sickness, began) = (pick(random, &Sickness::ALL[..4]), kernel().now);
        sick.iter().for_each(|replica| self.make_sick(*replica, sickness));
        while kernel().now < began + UNTIL_IT_IS_REMOVED && !self.system.load_left().is_zero() {
            let since = kernel().now - began;
            self.demand_service(&format!("{count} had been sick as {sickness:?} for {since:.0?}"))?;
        }

        healthy.shuffle(random);
        self.restart(&healthy[..1], pick(random, &[Stop::Kill, Stop::PowerCut]))?;
        self.demand_service(&format!("a healthy replica restarted beside {count} that are {sickness:?}"))?;

        let healthy = &replicas[count..];
        if sickness == Sickness::CannotDial && random.random() {
            self.lose_the_last_writes(healthy)?;
        } else {
            self.restart(healthy, pick(random, &[Stop::Kill, Stop::PowerCut]))?;
        }
        self.demand_service(&format!(
            "every healthy replica restarted beside {count} that are {sickness:?}"
        ))?;
        sleep(pick_ms(random, &[5_000, 30_000]));
        Ok(())
    }

    /// A replica returns with an empty disk, and is refilled slowly. It must catch up although writes go on, and the
    /// group must serve meanwhile, even if another replica restarts.
    pub(super) fn restore_slowly(&mut self, replicas: &[usize], random: &mut Random) -> Result<()> {
        let victim = self.spare_disk(replicas[0], random);
        // A restore that is repeated for ever ends with the load.
        let limit = |restore: Duration| 2 * restore + super::RECOVERS_WITHIN;
        let restores = [5, 20, 70, 130].map(Duration::from_secs);
        let fitting = restores.partition_point(|restore| limit(*restore) < self.system.load_left());
        // With `--round`, this is played even when none fits.
        let restore = pick(random, &restores[..fitting.max(1)]);
        let Host { server, machine, .. } = &self.hosts[victim];
        eprintln!("FAULT {} will take {restore:?} to be refilled", server.name);
        let machine = *machine;
        kernel().machines[machine].slowest_sync = restore / SLOW_SYNCS_IN_A_REFILL;
        self.replace_disk(super::Fault::EmptyDisk, victim, random);
        self.start_server(victim)?;
        let deadline = kernel().now + limit(restore);
        self.demand_service("a replica began to restore slowly")?;
        let is_restoring = !self.system.is_ready(&self.hosts[victim].server);
        if is_restoring && restore > STEADY_S * Duration::from_secs(2) {
            let others = Vec::from_iter(replicas.iter().copied().filter(|replica| *replica != victim));
            self.restart(&others[..1], pick(random, &[Stop::Kill, Stop::PowerCut]))?;
            self.demand_service("a replica restarted beside one that is restoring")?;
        }
        while let Some(complaint) = self.system.complaint() {
            ensure!(kernel().now < deadline, "restores of {restore:?} never end: {complaint}");
            sleep(super::ASK_EVERY);
        }
        Ok(())
    }

    /// Every store takes longer over an excerpt than a counter waits at first. So only a counter that waits longer gets one.
    pub(super) fn read_slowly(&mut self) -> Result<()> {
        let Some((end, due_in)) = self.system.next_release() else { return Ok(()) };
        eprintln!("FAULT every store takes {SLOW_READ:?} to open a file of batches");
        for host in &self.hosts {
            kernel().machines[host.machine].slow_reads = Some(SLOW_READ);
        }
        self.demand_receipts("the stores began to read slowly")?;
        let deadline = kernel().now + due_in + 2 * GOES_ON_WITHIN;
        while !self.system.has_released(end) {
            ensure!(kernel().now < deadline, "no release comes while stores read slowly");
            sleep(super::ASK_EVERY);
        }
        Ok(())
    }

    /// A minority falls sick while it still votes, and may have the best log. A cold start needs it, and must go on all the same.
    pub(super) fn restart_as_a_minority_falls_sick(
        &mut self,
        replicas: &[usize],
        random: &mut Random,
    ) -> Result<()> {
        // Only a member can help to go on without a hung disk, so every disk must know that all are members.
        sleep(Duration::from_secs(2));
        self.back_up();
        let mut replicas = replicas.to_vec();
        if random.random() {
            let leader = self.system.leader(self.hosts[replicas[0]].server.peers);
            replicas.sort_by_key(|replica| Some(&self.hosts[*replica].server.name) != leader.as_ref());
        }
        let (sick, healthy) = replicas.split_at(random.random_range(1..=(replicas.len() - 1) / 2));
        let (sickness, how) = (
            pick(random, &[Sickness::HungDisk, Sickness::CannotDial]),
            pick(random, &[Stop::Kill, Stop::PowerCut]),
        );
        let restarted = &healthy[random.random_range(0..healthy.len())..];
        let is_in_the_cold_start = sickness == Sickness::HungDisk && random.random_ratio(1, 3);
        if !is_in_the_cold_start {
            sick.iter().for_each(|replica| self.make_sick(*replica, sickness));
            sleep(pick_ms(random, &[0, 20, 1000, 5000]).mul_f64(random.random()));
        }

        // A process that cannot dial keeps its old connections until it restarts. One whose disk hangs could not start again.
        self.stop(if sickness == Sickness::CannotDial { &replicas } else { restarted }, how);
        let spare = self.spare_disk(restarted[0], random);
        if restarted.contains(&spare) && random.random() {
            self.replace_disk(pick(random, &[super::Fault::EmptyDisk, super::Fault::OldDisk]), spare, random);
        }
        self.supervise()?;
        if is_in_the_cold_start {
            wait_for_line(super::aim::CUE_OF_A_START, Duration::from_millis(500));
            sleep(pick_ms(random, &[0, 2, 10, 40]).mul_f64(random.random()));
            sick.iter().for_each(|replica| self.make_sick(*replica, sickness));
        }
        // A copy may break off.
        if random.random() && wait_for_line("copies the log", Duration::from_secs(15)).is_some() {
            sleep(pick_ms(random, &[0, 2, 10, 40]).mul_f64(random.random()));
            self.restart(healthy, how)?;
        }
        self.demand_service(&format!("replicas restarted as {} fell sick as {sickness:?}", sick.len()))
    }

    /// Cuts their power while their last entries are still on the way to their disks, so that another replica has more.
    fn lose_the_last_writes(&mut self, replicas: &[usize]) -> Result<()> {
        replicas.iter().for_each(|replica| self.spoil_disk(*replica, DiskHealth::Hung));
        sleep(Duration::from_secs(1));
        for replica in replicas {
            kernel().machines[self.hosts[*replica].machine].disk_health = DiskHealth::Good;
        }
        self.restart(replicas, Stop::PowerCut)
    }

    pub(super) fn make_sick(&mut self, replica: usize, sickness: Sickness) {
        let machine = self.hosts[replica].machine;
        let others = self.hosts.iter().map(|host| host.machine).filter(|other| *other != machine);
        match sickness {
            Sickness::Dead => return self.stop(&[replica], Stop::PowerCut),
            Sickness::HungDisk => return self.spoil_disk(replica, DiskHealth::Hung),
            Sickness::Paused => {
                self.record("pause", &[replica], "pauses");
                return kernel().pause(machine);
            }
            Sickness::CutOff => {
                kernel().cuts.extend(others.flat_map(|other| [(other, machine), (machine, other)]))
            }
            Sickness::CannotBeDialled => kernel().blocked_dials.extend(others.map(|other| (other, machine))),
            Sickness::CannotDial => kernel().blocked_dials.extend(others.map(|other| (machine, other))),
        }
        self.record("isolate", &[replica], &format!("is behind a firewall: {sickness:?}"));
    }

    /// Waits until every group has given receipts steadily, and a release has come.
    pub(super) fn demand_service(&self, event: &str) -> Result<()> {
        // Too little load is left to show that a minute has passed without service.
        if self.system.load_left() < GOES_ON_WITHIN {
            return self.demand_receipts(event);
        }
        let (deadline, mut steady_s, first) = (kernel().now + GOES_ON_WITHIN, 0, self.system.service());
        while !self.system.load_left().is_zero() {
            let before = self.system.service().receipts;
            sleep(Duration::from_secs(1));
            let Service { receipts, releases } = self.system.service();
            steady_s =
                if receipts.iter().zip(&before).all(|(now, before)| now > before) { steady_s + 1 } else { 0 };
            let has_released = releases > first.releases;
            if steady_s >= STEADY_S && has_released {
                break;
            }
            if kernel().now >= deadline {
                ensure!(steady_s > 0, "no service {GOES_ON_WITHIN:?} after {event}");
                ensure!(has_released, "no release {GOES_ON_WITHIN:?} after {event}");
            }
        }
        Ok(())
    }
}
