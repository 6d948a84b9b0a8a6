//! The files that tell a ledger replica where to send its probes.

use anyhow::Result;
use ledger::{PROBES_CA_FILE, PROBES_FILE};

use crate::{
    MachineFolder, Role, Topology,
    files::{SECRET, write},
};

/// The role that phones call.
pub(crate) fn entrance(topology: &Topology) -> Role {
    if topology.machines.iter().any(|machine| machine.relay.is_some()) { Role::Relay } else { Role::Front }
}

/// Writes whichever of them `folder` lacks.
pub(crate) fn write_files(
    folder: &MachineFolder,
    entrances: impl Iterator<Item = String>,
    authority: &str,
) -> Result<()> {
    let list: String = entrances.map(|address| address + "\n").collect();
    let files = [(PROBES_FILE, &list[..]), (PROBES_CA_FILE, authority)];
    let files = files.map(|(name, text)| (folder.path().join(name), text));
    files.iter().filter(|(path, _)| !path.exists()).try_for_each(|(path, text)| write(path, SECRET, text))
}
