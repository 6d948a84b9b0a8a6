//! Giving a cluster's nodes disks that lose their unsynced writes.

use std::{collections::BTreeMap, thread::sleep, time::Duration};

use anyhow::{Context, Result};
use deployment::Process;
use power_cut::{Disk, Survivors, Syncs};

/// How long disks hang before the power goes. A node that answers before its sync has ended does so in this time, so
/// the cut needs no luck to catch it.
const HANG_FOR: Duration = Duration::from_millis(250);

/// A [`Disk`] for each of some nodes. The methods do nothing to any other node's disk.
pub struct VolatileDisks(BTreeMap<String, Disk>);

impl VolatileDisks {
    /// Gives each node a disk of its own, from its next start on.
    pub fn of<'a>(nodes: impl IntoIterator<Item = &'a Process>) -> Result<Self> {
        let equip = |process: &Process| {
            let disk = Disk::holding(&process.data_folder())?;
            let shared = disk.clone();
            process.prepare_with(move || shared.attach_this_thread());
            Ok((process.node().name.clone(), disk))
        };
        nodes.into_iter().map(equip).collect::<Result<_>>().map(Self)
    }

    /// The node's disk, if it was given one.
    pub fn of_node(&self, process: &Process) -> Option<&Disk> {
        self.0.get(&process.node().name)
    }

    /// Has the nodes' syncs hang until their power is cut, and lets them run on for a moment.
    pub fn hang<'a>(&self, nodes: impl IntoIterator<Item = &'a Process>) {
        let disks: Vec<_> = nodes.into_iter().filter_map(|process| self.of_node(process)).collect();
        disks.iter().for_each(|disk| disk.set_syncs(Syncs::Hang));
        if !disks.is_empty() {
            sleep(HANG_FOR);
        }
    }

    /// Kills the node, and leaves its data folder as a power cut would.
    pub fn lose_unsynced(&self, process: &Process, survivors: Survivors) -> Result<()> {
        process.kill();
        let lost = self.of_node(process).map_or(Ok(()), |disk| disk.lose_unsynced(survivors));
        lost.with_context(|| format!("cannot cut the power of {}", process.node().name))
    }
}
