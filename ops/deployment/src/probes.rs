//! The files that tell a ledger replica where to send its probes.

use std::os::unix::fs::{MetadataExt, chown};

use anyhow::Result;
use ledger::{PROBES_CA_FILE, PROBES_FILE};

use crate::{
    Deployment, MachineFolder, Role, Service, Topology,
    files::{SECRET, read, replace},
    folder::CA,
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
    files.iter().filter(|(path, _)| !path.exists()).try_for_each(|(path, text)| replace(path, SECRET, text))
}

/// Adds them to the folders that version 0.1 made, as far as those are here.
pub(crate) fn add_files(deployment: &Deployment) -> Result<()> {
    let topology = deployment.topology()?;
    let (nodes, role) = (topology.nodes(), entrance(&topology));
    let entrances = nodes.iter().filter(|node| node.role == role).map(|node| node.address(Service::Main));
    let ledgers = nodes.iter().filter(|node| node.role == Role::Ledger);
    for folder in ledgers.map(|node| deployment.machine(&node.machine)).filter(|it| it.path().exists()) {
        write_files(&folder, entrances.clone(), &read(&deployment.path().join(CA))?)?;
    }
    Ok(())
}

/// Gives `installed` whichever of them it lacks. They get its owner, since root may do this for the user that the roles run as.
pub(crate) fn copy_files(source: &MachineFolder, installed: &MachineFolder) -> Result<()> {
    for name in [PROBES_FILE, PROBES_CA_FILE] {
        let [from, to] = [source, installed].map(|folder| folder.path().join(name));
        if from.exists() && !to.exists() {
            replace(&to, SECRET, read(&from)?)?;
            chown(&to, Some(installed.path().metadata()?.uid()), None)?;
        }
    }
    Ok(())
}
