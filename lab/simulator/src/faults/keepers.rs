//! Rounds in which several keepers restart or forget at once, so that seals must rest on the stores.
//!
//! No promise covers forgetful keepers together with forgetful stores. So a run has one or the other, unless it has
//! [the round that takes both](Faults::forget_everywhere).

use std::{thread::sleep, time::Duration};

use anyhow::{Result, ensure};
use rand::{RngExt, seq::SliceRandom};

use super::{Faults, Peers, aim::CUES, kinds::Fault};
use crate::{
    kernel::{Random, Stop, kernel},
    pick, pick_ms,
};

impl Faults<'_> {
    /// Two to four keepers lose their disks, and a minority of the nodes may too. Nothing may be lost.
    pub(super) fn make_keepers_forget(&mut self, nodes: &[usize], random: &mut Random) -> Result<()> {
        self.back_up();
        if random.random() {
            self.stop(&nodes[..1], Stop::any(random));
        }
        self.await_the_moment(&[pick(random, &CUES)], Duration::from_secs(1), random);
        // Otherwise the writers still know what they have committed.
        self.stop(&nodes[..random.random_range(0..=2 * nodes.len()).min(nodes.len())], Stop::any(random));
        if random.random() {
            self.lose_a_disk(self.spare_disk(nodes[0], random), random);
        }
        let forgetful = self.several_keepers(random);
        forgetful.iter().for_each(|keeper| self.lose_a_disk(*keeper, random));
        self.start_one_by_one(random)
    }

    /// Two keepers stay down, or two are empty while a third is down. All must resume once they start, empty if need be.
    pub(super) fn keep_keepers_down(&mut self, random: &mut Random) -> Result<()> {
        let mut keepers = self.keepers();
        keepers.shuffle(random);
        self.stop(&keepers[..2], Stop::any(random));
        sleep(pick_ms(random, &[0, 1000, 4000]));
        let is_a_third_down = random.random();
        if is_a_third_down {
            self.stop(&keepers[2..3], Stop::any(random));
        }
        for keeper in &keepers[..2] {
            self.replace_disk(Fault::EmptyDisk, *keeper, random);
            self.start_server(*keeper)?;
        }
        sleep(pick_ms(random, &[500, 3000]));
        let empty = &self.hosts[keepers[0]].server;
        ensure!(
            !(is_a_third_down && empty.peers == Peers::Keepers && self.system.is_ready(empty)),
            "{} is ready, and cannot have caught up",
            empty.name
        );
        Ok(())
    }

    /// A power cut from which one node never returns. Receipts must resume with no operator, and releases after his one command.
    pub(super) fn lose_a_node_in_a_power_cut(&mut self, nodes: &[usize], random: &mut Random) -> Result<()> {
        let writer = self.system.leader(self.hosts[nodes[0]].server.peers);
        let writer = nodes.iter().find(|node| Some(&self.hosts[**node].server.name) == writer.as_ref());
        let dead = *writer.filter(|_| random.random()).unwrap_or(&nodes[0]);
        let mut others = if random.random() { self.everyone() } else { self.keepers() };
        others.retain(|host| *host != dead);
        self.stop(&[dead], Stop::PowerCut);
        self.restart(&others, Stop::PowerCut)?;
        self.demand_receipts("a power cut from which one node did not return")?;
        sleep(pick_ms(random, &[0, 4000]));
        self.declare_lost(&[dead])?;
        self.demand_a_new_release("a node that died in a power cut was declared lost")?;
        self.replace_machine(dead, true, random)
    }

    /// Several keepers and most of a triple forget together. A release may then lack what no mark had covered, and no more.
    pub(super) fn forget_everywhere(&mut self, nodes: &[usize], random: &mut Random) -> Result<()> {
        self.back_up();
        sleep(pick_ms(random, &[3000, 5000]));
        self.forgot_everywhere_at = Some(kernel().now);
        self.stop(nodes, Stop::Kill);
        let forgetful = self.several_keepers(random);
        forgetful.iter().for_each(|keeper| self.lose_a_disk(*keeper, random));
        self.restart(&self.keepers(), Stop::Kill)?;
        self.lose_majority(nodes.to_vec(), random)
    }

    /// Whether several keepers may forget in this run. If so, most of a triple's stores never will.
    pub(super) fn let_keepers_forget(&mut self) -> bool {
        let may = !self.has_lost_stores();
        self.keepers_forget |= may;
        may
    }

    /// Whether some triple has lost most of its disks in this run.
    pub(super) fn has_lost_stores(&self) -> bool {
        self.records.iter().any(|record| matches!(record.majority_lost, Some(Peers::Group(_))))
    }

    /// Those that hold the segments' registers.
    pub(super) fn keepers(&self) -> Vec<usize> {
        let own = self.among(Peers::Keepers);
        if own.is_empty() { self.among(Peers::Witnesses) } else { own }
    }

    fn several_keepers(&self, random: &mut Random) -> Vec<usize> {
        let mut keepers = self.keepers();
        keepers.shuffle(random);
        keepers.truncate(random.random_range(2..=keepers.len()));
        keepers
    }

    fn start_one_by_one(&mut self, random: &mut Random) -> Result<()> {
        let mut stopped = self.everyone();
        stopped.retain(|host| !kernel().is_running(self.hosts[*host].machine));
        stopped.shuffle(random);
        for host in stopped {
            sleep(pick_ms(random, &[0, 0, 50, 500, 2000]));
            self.bring_back(host)?;
        }
        Ok(())
    }
}
