//! Telling a deployment's first start from one after the loss of all its disks.
//!
//! Witnesses refuse a second log, but not if their disks were lost together with the ledger's, as on one machine.

use std::fs;

use anyhow::{Result, ensure};

use crate::{Deployment, MachineFolder, Node, Role};

/// Outside every `data/`, so that it is in a backup which leaves those out.
const LOG_BEGUN: &str = "admin/log-begun.txt";

impl Deployment {
    /// Fails if it has had a log, and nothing that this folder would start, nor another party's witness, remembers that.
    pub fn require_no_second_log(&self) -> Result<()> {
        if !self.path().join(LOG_BEGUN).exists() {
            return Ok(());
        }
        let topology = self.topology()?;
        let has_others = !topology.stock_witnesses.is_empty() || topology.own_nodes() != topology.nodes();
        ensure!(
            has_others || self.remembers_a_log()?,
            "this deployment has run before, but no witness, keeper or ledger has its data/, so it would begin a second log, \
             which phones and auditors refuse. Bring back the newest machines/*/data/, or make a new deployment with `tally init`"
        );
        Ok(())
    }

    /// Records that it has a log, if it has.
    pub fn note_its_log(&self) -> Result<()> {
        let path = self.path().join(LOG_BEGUN);
        if path.exists() || !self.remembers_a_log()? {
            return Ok(());
        }
        platform::replace_file(path, b"This deployment has a log, so `tally up` will not begin another.\n")
    }

    fn remembers_a_log(&self) -> Result<bool> {
        let mut nodes = self.topology()?.own_nodes().into_iter();
        Ok(nodes.any(|node| {
            keeps_the_log(&node)
                && fs::read_dir(self.machine(&node.machine).data(node.role))
                    .is_ok_and(|mut it| it.next().is_some())
        }))
    }
}

impl MachineFolder {
    /// [That check](Deployment::require_no_second_log), if it lies in a deployment's folder. What it wrote would pass for a log.
    pub fn require_no_second_log(&self) -> Result<()> {
        match self.path().ancestors().nth(2) {
            Some(path) if self.nodes()?.iter().any(keeps_the_log) => {
                Deployment { path: path.to_owned() }.require_no_second_log()
            }
            _ => Ok(()),
        }
    }
}

fn keeps_the_log(node: &Node) -> bool {
    matches!(node.role, Role::Witness | Role::Keeper | Role::Ledger)
}
