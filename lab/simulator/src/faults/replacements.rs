//! Rounds in which machines die for good, and an operator declares them lost or replaces them.

use std::{thread::sleep, time::Duration};

use anyhow::{Context, Result};
use rand::{RngExt, seq::SliceRandom};

use super::{ASK_EVERY, Faults, RECOVERS_WITHIN, kinds::Fault, rounds::UNTIL_IT_LOSES_ITS_VOTE};
use crate::{
    kernel::{Random, Stop, kernel},
    pick, pick_ms,
};

const STOPS: [Stop; 2] = [Stop::Kill, Stop::PowerCut];

impl Faults<'_> {
    /// The survivors restart too soon to have dropped the dead, so they usually wait for the operator. After either of the
    /// operator's commands they must serve.
    pub(super) fn replace_a_minority(&mut self, replicas: &[usize], random: &mut Random) -> Result<()> {
        let mut dead = replicas.to_vec();
        dead.retain(|replica| self.hosts[*replica].may_lose_its_disk);
        dead.truncate(random.random_range(1..=dead.len()));
        let mut survivors: Vec<_> =
            replicas.iter().copied().filter(|replica| !dead.contains(replica)).collect();
        self.stop(&dead, pick(random, &STOPS));
        sleep(pick_ms(random, &[0, 0, 1000, 4200]));

        for _ in 0..random.random_range(0..=2) {
            self.restart_some(&mut survivors, random)?;
            self.declare_lost(&dead)?;
            self.demand_service(&format!("{} were declared lost", dead.len()))?;
        }
        if random.random_ratio(1, 3) {
            eprintln!("FAULT the dead return on their old disks");
            self.restart_some(&mut survivors, random)?;
            dead.iter().try_for_each(|replica| self.start_server(*replica))?;
            self.demand_service("the dead returned on their old disks")?;
            self.stop(&dead, pick(random, &STOPS));
        }
        if random.random() {
            self.restart_some(&mut survivors, random)?;
        }
        dead.iter().try_for_each(|replica| self.replace_machine(*replica, true, random))?;
        self.demand_service(&format!("{} were replaced", dead.len()))
    }

    /// Such a replica answers its peers, but can be given no key, and so takes no entry that needs one.
    pub(super) fn keep_a_chip_unendorsed(&mut self, replicas: &[usize], random: &mut Random) -> Result<()> {
        let victim = self.spare_disk(replicas[0], random);
        self.stop(&[victim], Stop::Kill);
        sleep(pick(random, &[Duration::ZERO, UNTIL_IT_LOSES_ITS_VOTE]));
        self.replace_machine(victim, false, random)?;
        self.demand_service("a replacement began to wait for its endorsers")?;
        for replica in replicas.iter().copied().filter(|replica| *replica != victim) {
            self.restart(&[replica], pick(random, &STOPS))?;
            self.demand_service("a replica restarted beside one that is not endorsed")?;
        }
        eprintln!("FAULT {} is endorsed", self.hosts[victim].server.name);
        until_it_works(|| self.system.endorse(&self.hosts[victim].server))
            .context("the endorsers cannot sign")
    }

    /// Receipts must go on at another triple if there is one, and here once the machines are replaced.
    pub(super) fn replace_a_majority(&mut self, nodes: &[usize], random: &mut Random) -> Result<()> {
        let dead = &nodes[..random.random_range(nodes.len() / 2 + 1..=nodes.len())];
        self.stop(dead, Stop::any(random));
        self.note_a_lost_majority(dead);
        if self.system.saved().len() > 1 {
            self.demand_receipts("most of one triple died")?;
        }
        sleep(pick_ms(random, &[0, 1000, 4000]));
        if random.random() {
            self.declare_lost(dead)?;
            sleep(pick_ms(random, &[0, 1000, 4000]));
        }
        dead.iter().try_for_each(|node| self.replace_machine(*node, true, random))?;
        self.demand_receipts("most of a triple was replaced")
    }

    fn restart_some(&mut self, replicas: &mut [usize], random: &mut Random) -> Result<()> {
        replicas.shuffle(random);
        self.restart(&replicas[..random.random_range(1..=replicas.len())], pick(random, &STOPS))
    }

    pub(super) fn declare_lost(&self, dead: &[usize]) -> Result<()> {
        let lost: Vec<_> = dead.iter().map(|replica| self.hosts[*replica].server.clone()).collect();
        lost.iter().for_each(|server| eprintln!("FAULT {} is declared lost", server.name));
        until_it_works(|| self.system.declare_lost(&lost)).context("no machine can be declared lost")
    }

    pub(super) fn replace_machine(
        &mut self,
        replica: usize,
        is_endorsed: bool,
        random: &mut Random,
    ) -> Result<()> {
        let host = &mut self.hosts[replica];
        eprintln!(
            "FAULT {} is replaced{}",
            host.server.name,
            if is_endorsed { "" } else { ", and not endorsed" }
        );
        self.system.replace(&host.server, is_endorsed)?;
        // They were sealed to the old chip.
        host.backups.clear();
        self.replace_disk(Fault::EmptyDisk, replica, random);
        self.start_server(replica)
    }
}

/// An operator repeats a command that fails because some server is still starting.
fn until_it_works(command: impl Fn() -> Result<()>) -> Result<()> {
    let deadline = kernel().now + RECOVERS_WITHIN;
    loop {
        match command() {
            Err(_) if kernel().now < deadline => sleep(ASK_EVERY),
            outcome => return outcome,
        }
    }
}
