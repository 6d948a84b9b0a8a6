//! Giving a folder that release 0.1 made the settings that this release needs. It calls no server, and may be repeated.

pub(crate) mod finish;

use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::{
    Deployment, Role,
    extend::Editing,
    files::{PUBLIC, edit, read, replace},
    folder::WITNESSES,
    keeper_settings::{KeeperSettings, issuer_seed},
    read_toml,
};

/// Adds whatever the machines' folders lack, as far as those are here. Returns the lines that other parties' witnesses need.
pub fn migrate(deployment: &Deployment) -> Result<String> {
    crate::probes::add_files(deployment)?;
    let settings = deployment.keeper_settings()?.map_or_else(|| publish_settings(deployment), Ok)?;
    let (segments_key, issuer) = (Some(settings.segments_key), settings.issuer);
    let newest = if issuer.is_some() { "issuer" } else { "segments_key" };
    for path in files_without(deployment, Role::Witness, newest)? {
        edit(&path, |old| Ok(witness::Config { segments_key, issuer, ..old }))?;
    }
    for path in files_without(deployment, Role::Keeper, newest)? {
        edit(&path, |old| Ok(keeper::Config { segments_key, issuer, ..old }))?;
    }
    for path in files_without(deployment, Role::Issuer, "register")? {
        let (_editing, ledger) = (Editing::begin(deployment)?, ledgers_config(deployment)?);
        let register = Some(issuer::RegisterConfig {
            seed: issuer_seed(&ledger.log_seed),
            imports: true,
            chunk_every_bytes: None,
        });
        edit(&path, |old| Ok(issuer::Config { register, ..old }))?;
    }
    Ok(settings.lines())
}

fn publish_settings(deployment: &Deployment) -> Result<KeeperSettings> {
    let (editing, ledger) = (Editing::begin(deployment)?, ledgers_config(deployment)?);
    if let Some(published_meanwhile) = deployment.keeper_settings()? {
        return Ok(published_meanwhile);
    }
    let log_seed = deployment.issuer()?.is_some().then_some(&ledger.log_seed);
    let settings =
        KeeperSettings::new(&editing.common_to_hosts()?.peer_seed, log_seed, protocol::REFERENCE_FLEET);
    let path = deployment.path().join(WITNESSES);
    replace(&path, PUBLIC, settings.lines() + &read(&path)?)?;
    Ok(settings)
}

fn ledgers_config(deployment: &Deployment) -> Result<ledger::Config> {
    read_toml(files(deployment, Role::Ledger)?.first().context("machines/ has no folder of the ledger's")?)
}

/// One that cannot be read is left for its own role to complain of.
fn files_without(deployment: &Deployment, role: Role, setting: &str) -> Result<Vec<PathBuf>> {
    let lacks = |path: &PathBuf| read_toml::<toml::Table>(path).is_ok_and(|it| !it.contains_key(setting));
    Ok(files(deployment, role)?.into_iter().filter(lacks).collect())
}

fn files(deployment: &Deployment, role: Role) -> Result<Vec<PathBuf>> {
    let nodes = deployment.topology()?.own_nodes().into_iter().filter(|node| node.role == role);
    Ok(nodes.map(|node| deployment.machine(&node.machine).config(role)).filter(|it| it.exists()).collect())
}
