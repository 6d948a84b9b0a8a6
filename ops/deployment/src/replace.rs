//! Readying a machine's folder for the hardware that takes its place.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use platform::{real_ms, replace_file};

use crate::{
    Deployment, Role,
    chips::{ChipMaker, EndorsedChip},
    files::{edit, read},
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
        // The new chip first, and each file whole. So a failure leaves the data where it is, and this can be repeated.
        if role == Role::Aggregator {
            let (EndorsedChip { chip, endorsements }, config) = (maker.make(), machine.config(role));
            let copy = kept.join(config.file_name().unwrap_or_default());
            replace_file(copy, read(&config)?.as_bytes())?;
            edit(&config, |old| Ok(tee_emulator::Config { chip, ..old }))?;
            machine.set_chip_endorsements(endorsements)?;
        }
        if machine.data(role).exists() {
            keep(machine.data(role))?;
        }
    }
    Ok(kept)
}
