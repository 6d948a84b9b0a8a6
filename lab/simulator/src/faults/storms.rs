//! Rounds in which disk after disk is lost, each as soon as the last server to lose one says that it is ready.

use std::{thread::sleep, time::Duration};

use anyhow::{Result, ensure};
use rand::RngExt;

use super::{Faults, Peers, RECOVERS_WITHIN, aim::CUES, kinds::Fault};
use crate::{
    kernel::{Random, Stop, kernel},
    pick, pick_ms,
};

const ASK_EVERY: Duration = Duration::from_millis(10);

/// Faults that strike one server, and that [`Faults::bring_back`] undoes.
const GUSTS: [Fault; 12] = [
    Fault::Stop,
    Fault::Stop,
    Fault::Restart,
    Fault::Terminate,
    Fault::CrashAtADiskWrite,
    Fault::CrashAtADiskWrite,
    Fault::Pause,
    Fault::Isolate,
    Fault::CutOneWay,
    Fault::SlowDisk,
    Fault::FullDisk,
    Fault::Starve,
];

impl Faults<'_> {
    /// Several faults a second, each undone at a time of its own.
    pub(super) fn play_a_storm(
        &mut self,
        nodes: &[usize],
        deadline: Duration,
        random: &mut Random,
    ) -> Result<()> {
        let (keepers, everyone) = (self.keepers(), self.everyone());
        let (ends, usual_gap) =
            (kernel().now + pick_ms(random, &[3000, 8000]), pick_ms(random, &[60, 200, 500]));
        let cues = [(); 5].map(|()| pick(random, &CUES));
        let mut struck = Vec::<(usize, Duration)>::new();
        while kernel().now < ends.min(deadline) {
            let at_work = self.await_the_moment(&cues, usual_gap, random);
            let now = kernel().now;
            for (host, _) in struck.extract_if(.., |(_, until)| *until <= now) {
                self.bring_back(host)?;
            }
            let among = pick(random, &[nodes, nodes, nodes, &keepers, &keepers, &everyone]);
            let target = at_work.unwrap_or(pick(random, among));
            self.back_up();
            match random.random_range(0..24) {
                0..8 if self.can_spare_a_disk(target) => self.lose_a_disk(target, random),
                8 => self.strike(Fault::RestartPeers, target)?,
                _ => self.strike(pick(random, &GUSTS), target)?,
            }
            let lasts = usual_gap.mul_f64(pick(random, &[0.0, 0.0, 1.0, 2.0, 4.0, 12.0]));
            struck.push((target, kernel().now + lasts));
            // A restart gives cues of its own, and a storm that followed each would let nothing be saved.
            sleep(usual_gap / 4);
        }
        Ok(())
    }

    /// Another node is away or slow each time, so that some batches have only two copies, and a refill may miss one.
    pub(super) fn restore_in_turn(
        &mut self,
        nodes: &[usize],
        deadline: Duration,
        random: &mut Random,
    ) -> Result<()> {
        let peers =
            pick(random, &[nodes, nodes, nodes, &self.keepers(), &self.among(Peers::Ledger)]).to_vec();
        if random.random_ratio(1, 4) {
            peers.iter().try_for_each(|peer| self.strike(Fault::Starve, *peer))?;
        }
        for _ in 0..random.random_range(3..=8) {
            if kernel().now >= deadline {
                break;
            }
            self.back_up();
            let [first_away, next_away, victim] = [(); 3].map(|()| pick(random, &peers));
            self.strike(pick(random, &[Fault::Stop, Fault::Isolate, Fault::FullDisk]), first_away)?;
            sleep(pick_ms(random, &[100, 400, 1200]));
            self.bring_back(first_away)?;
            self.strike(pick(random, &[Fault::Stop, Fault::Stop, Fault::Pause, Fault::SlowDisk]), next_away)?;
            self.lose_a_disk(victim, random);
            self.start_server(victim)?;
            let is_ready = self.await_readiness(victim, pick_ms(random, &[300, 1000, 2500]));
            if is_ready && next_away != victim && random.random() {
                self.lose_a_disk(next_away, random);
            }
            self.bring_back(next_away)?;
            for host in [victim, next_away] {
                if !self.await_readiness(host, Duration::from_secs(3)) {
                    self.heal()?;
                    let name = self.hosts[host].server.name.clone();
                    ensure!(self.await_readiness(host, RECOVERS_WITHIN), "{name} does not catch up");
                }
            }
        }
        Ok(())
    }

    /// One node is away while the others write. Then one of those loses its disk, and the rest stop. Slots finish meanwhile,
    /// and their counts must wait. So must the readiness of those that lost their disks.
    pub(super) fn hide_the_last_good_store(&mut self, nodes: &[usize], random: &mut Random) -> Result<()> {
        let (away, writers) = nodes.split_at(nodes.len() / 2);
        let (good, forgetful) = writers.split_at(1);
        self.stop(away, Stop::any(random));
        self.back_up();
        sleep(pick_ms(random, &[300, 1000, 2500]));
        self.stop(writers, Stop::any(random));
        if random.random() {
            self.restart(&self.keepers(), Stop::any(random))?;
        }
        forgetful.iter().for_each(|node| self.lose_a_disk(*node, random));
        nodes.iter().filter(|node| !good.contains(node)).try_for_each(|node| self.start_server(*node))?;
        sleep(pick_ms(random, &[2000, 8000]));
        if self.can_spare_a_disk(good[0]) {
            self.lose_a_disk(good[0], random);
        }
        Ok(())
    }

    /// A store confirms a batch, loses its disk and is refilled, all before a second store gets that batch. Then the second loses
    /// its disk, if the first says that it is ready. If this `is_hasty`, that is before the first can look at its mates again.
    pub(super) fn outlive_a_confirmation(
        &mut self,
        nodes: &[usize],
        is_hasty: bool,
        random: &mut Random,
    ) -> Result<()> {
        let (mut nodes, busiest) = (nodes.to_vec(), self.system.leader(self.hosts[nodes[0]].server.peers));
        nodes.sort_by_key(|node| Some(&self.hosts[*node].server.name) != busiest.as_ref());
        let [writer, first, second] = nodes[..] else { unreachable!("it is played on triples") };
        self.back_up();
        self.strike(Fault::FullDisk, writer)?;
        self.record("partition", &[writer, second], "cannot dial, from the first to the second");
        kernel().blocked_dials.insert((self.hosts[writer].machine, self.hosts[second].machine));
        sleep(Duration::from_millis(200));
        self.lose_a_disk(first, random);
        self.start_server(first)?;
        self.await_readiness(first, Duration::from_secs(1));
        kernel().blocked_dials.clear();
        if !is_hasty {
            sleep(pick_ms(random, &[400, 800]));
        }
        if self.await_readiness(first, Duration::from_secs(2)) {
            self.lose_a_disk(second, random);
        }
        Ok(())
    }

    /// A store confirms a segment's first batch, is restored and is refilled, all before the ledger has that segment. Then the
    /// writer loses its disk. The keepers have restarted and have no vote, so only that batch can show that nothing was forgotten.
    pub(super) fn refill_before_an_open(&mut self, nodes: &[usize], random: &mut Random) -> Result<()> {
        let [writer, named, unnamed] = nodes[..] else { unreachable!("it is played on triples") };
        let (keepers, proposers) = (self.keepers(), self.among(Peers::Ledger));
        self.back_up();
        self.stop(&[&proposers[..], &[unnamed]].concat(), Stop::Kill);
        self.restart(&[&keepers[..], &[writer]].concat(), Stop::Kill)?;
        sleep(Duration::from_millis(1500));
        self.record("isolate", &[writer], "cannot dial the keepers");
        let dials = keepers.iter().map(|keeper| (self.hosts[writer].machine, self.hosts[*keeper].machine));
        kernel().blocked_dials.extend(dials);
        self.restart(&keepers, Stop::Kill)?;
        self.replace_disk(Fault::OldDisk, named, random);
        [named, unnamed].into_iter().try_for_each(|node| self.start_server(node))?;
        sleep(pick_ms(random, &[500, 1000]));
        self.supervise()?;
        if self.await_readiness(named, Duration::from_secs(5)) {
            self.lose_a_disk(writer, random);
        }
        Ok(())
    }

    /// Stops the server, and gives it an empty disk or an old one.
    pub(super) fn lose_a_disk(&mut self, victim: usize, random: &mut Random) {
        self.replace_disk(pick(random, &[Fault::EmptyDisk, Fault::OldDisk]), victim, random);
    }

    /// Whether most of its peers would still have all their data, by their own word.
    fn can_spare_a_disk(&mut self, target: usize) -> bool {
        let peers = self.among(self.hosts[target].server.peers);
        let behind = peers.iter().filter(|peer| **peer == target || !self.has_caught_up(**peer)).count();
        2 * behind < peers.len() || self.hosts[target].server.peers == Peers::Others
    }

    fn await_readiness(&mut self, host: usize, limit: Duration) -> bool {
        let deadline = kernel().now + limit;
        while !self.has_caught_up(host) {
            if kernel().now >= deadline {
                return false;
            }
            sleep(ASK_EVERY);
        }
        true
    }

    fn has_caught_up(&mut self, host: usize) -> bool {
        let host = &mut self.hosts[host];
        if host.is_behind && self.system.is_ready(&host.server) {
            eprintln!("{} says that it is ready", host.server.name);
            host.is_behind = false;
        }
        !host.is_behind
    }
}
