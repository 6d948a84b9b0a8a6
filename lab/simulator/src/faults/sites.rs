//! Rounds in which a whole site, or the whole ledger, is away. A *site* is the servers whose names end in one number.

use std::{thread::sleep, time::Duration};

use anyhow::Result;
use rand::{RngExt, seq::SliceRandom};

use super::{Faults, Peers, kinds::Fault, sickness::Sickness};
use crate::{
    kernel::{Random, Stop, wait_for_line},
    pick, pick_ms,
};

impl Faults<'_> {
    /// Receipts and releases must go on without it.
    pub(super) fn lose_a_site(&mut self, random: &mut Random) -> Result<()> {
        let (number, sickness) = (random.random_range(1..=3), pick(random, &Sickness::ALL));
        // A seal may need every store if the keepers have just restarted, and a loss is logged only on every node's word.
        let must_release = random.random_ratio(2, 3) && !self.has_lost_stores();
        if must_release {
            self.await_settled_segments();
        }
        self.site(number).into_iter().for_each(|host| self.make_sick(host, sickness));
        let event = format!("site {number} fell sick as {sickness:?}");
        self.demand_receipts(&event)?;
        if must_release { self.demand_a_new_release(&event) } else { Ok(()) }
    }

    /// Receipts must resume, though releases may wait for the site that is away.
    pub(super) fn restore_a_site_beside_an_absent_one(&mut self, random: &mut Random) -> Result<()> {
        let mut numbers = [1, 2, 3];
        numbers.shuffle(random);
        let [absent, restored, _] = numbers.map(|number| self.site(number));
        self.back_up();
        sleep(pick_ms(random, &[200, 1500]));
        self.stop(&absent, Stop::any(random));
        sleep(pick_ms(random, &[0, 200, 1500]));
        let same_age = Random::clone(random);
        for host in restored {
            self.replace_disk(Fault::OldDisk, host, &mut same_age.clone());
            self.start_server(host)?;
        }
        self.demand_receipts("one site returned on old disks while another was away")?;
        sleep(pick_ms(random, &[0, 4000]));
        Ok(())
    }

    /// Receipts must go on while nothing can be logged, even as the nodes restart in turn. Two keepers may then restart too.
    pub(super) fn serve_without_the_ledger(&mut self, nodes: &[usize], random: &mut Random) -> Result<()> {
        self.await_settled_segments();
        let (mut witnesses, mut keepers) = (self.among(Peers::Witnesses), self.keepers());
        let has_own_keepers = witnesses != keepers;
        witnesses.shuffle(random);
        keepers.shuffle(random);
        match has_own_keepers && random.random() {
            true => self.stop(&witnesses[..2], Stop::any(random)),
            false => self.stop(&self.among(Peers::Ledger), Stop::any(random)),
        }
        self.demand_receipts("the ledger stopped")?;
        for node in &nodes[..random.random_range(1..=3)] {
            self.restart(&[*node], Stop::any(random))?;
            self.demand_receipts("a node restarted while the ledger was down")?;
        }
        if random.random() {
            self.restart(&keepers[..2], Stop::any(random))?;
            sleep(Duration::from_secs(1));
        }
        Ok(())
    }

    /// The proposers and the log's keepers lose the entries, and only the witnesses' checkpoints remain. Then a copy turns up.
    pub(super) fn lose_the_log_for_a_while(&mut self, random: &mut Random) -> Result<()> {
        let (proposers, witnesses) = (self.among(Peers::Ledger), self.among(Peers::Witnesses));
        if random.random() {
            // Only one witness has then cosigned the last checkpoint.
            wait_for_line("counted", Duration::from_secs(3));
            wait_for_line("names witness/checkpoint", Duration::from_secs(1));
        }
        self.stop(&[&proposers[..], &witnesses].concat(), Stop::Kill);
        self.back_up();
        let catch_ups =
            |faults: &Self, witness: usize| faults.count_lines(&[witness], "caught up, and cosigning");
        let mut forked =
            Vec::from_iter(witnesses.iter().map(|witness| (*witness, catch_ups(self, *witness))));
        proposers.iter().for_each(|proposer| self.replace_disk(Fault::EmptyDisk, *proposer, random));
        witnesses.iter().for_each(|witness| self.lose_registers(*witness));
        self.supervise()?;
        sleep(pick_ms(random, &[500, 3000]));
        for host in proposers {
            self.restore_backup(host, self.hosts[host].backups.len() - 1, "gets its disk back");
        }
        self.supervise()?;
        sleep(Duration::from_secs(2));
        // If the log went on without what one witness had cosigned, that one refuses it until its operator empties its disk.
        forked.retain(|(witness, before)| catch_ups(self, *witness) == *before);
        if let [(witness, _)] = forked[..] {
            self.replace_disk(Fault::EmptyDisk, witness, random);
        }
        Ok(())
    }

    fn site(&self, number: u32) -> Vec<usize> {
        let mut site = self.everyone();
        site.retain(|host| {
            let server = &self.hosts[*host].server;
            server.peers != Peers::Others && server.name.ends_with(&format!("-{number}"))
        });
        site
    }
}
