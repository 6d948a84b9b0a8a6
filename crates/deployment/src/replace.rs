//! Readying a machine's folder for the hardware that takes its place.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use host::real_ms;

use crate::{
    Deployment, Role,
    chips::{ChipMaker, EndorsedChip},
    files::write_toml,
    read_toml,
};

/// Gives the machine `name` a new chip, and its replicas empty disks. It keeps its name and address, so no other
/// machine's files change. The old chip, and whatever data is here, go to the folder that is returned.
pub fn replace_machine(deployment: &Deployment, name: &str) -> Result<PathBuf> {
    let maker = ChipMaker::of(deployment)?;
    let (machine, kept) =
        (deployment.machine(name), deployment.path().join(format!("admin/replaced/{name}-{}", real_ms())));
    let nodes = machine.nodes()?;
    fs::create_dir_all(&kept).with_context(|| format!("cannot make {}", kept.display()))?;
    let keep = |path: PathBuf| {
        fs::rename(&path, kept.join(path.file_name().unwrap_or_default()))
            .with_context(|| format!("cannot move {} to {}", path.display(), kept.display()))
    };
    for role in nodes.iter().map(|node| node.role).filter(|role| role.is_replicated()) {
        if machine.data(role).exists() {
            keep(machine.data(role))?;
        }
        if role == Role::Aggregator {
            let EndorsedChip { chip, endorsements } = maker.make();
            let config = chip::Config { chip, ..read_toml(&machine.config(role))? };
            keep(machine.config(role))?;
            write_toml(&machine.config(role), &config)?;
            machine.set_chip_endorsements(endorsements)?;
        }
    }
    Ok(kept)
}
