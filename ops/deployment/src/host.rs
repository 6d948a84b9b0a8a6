//! The file that configures an aggregator's host.

use std::{collections::BTreeMap, fs, path::PathBuf};

use anyhow::{Context, Result};
use platform::{Seed, replace_file};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Map, Value};
use transport::{Callers, RoleToken};
use witness_client::Seat;

use crate::{MachineFolder, Role, read_toml};

/// What all hosts are told alike.
#[derive(Deserialize)]
pub(crate) struct Common {
    pub ledger: Vec<String>,
    #[serde(default)]
    pub witnesses: BTreeMap<String, String>,
    #[serde(default)]
    pub keepers: Vec<Seat>,
    pub token: RoleToken,
    pub callers: Callers,
    pub peer_seed: Seed,
}

/// The name of that file, in a machine's folder.
pub const NODE_FILE: &str = "node.json";

impl MachineFolder {
    /// The host's settings, or as many of them as `T` has.
    pub(crate) fn read_host<T: DeserializeOwned>(&self) -> Result<T> {
        let path = self.host_file()?;
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Replaces the settings that the object `changes` has. They take effect when the aggregator next starts.
    pub(crate) fn edit_host(&self, changes: Value) -> Result<()> {
        let mut settings: Map<_, _> = self.read_host()?;
        settings.extend(Map::deserialize(changes)?);
        replace_file(self.host_file()?, &serde_json::to_vec_pretty(&settings)?)
    }

    pub(crate) fn host_file(&self) -> Result<PathBuf> {
        Ok(self.path().join(read_toml::<tee_emulator::Config>(&self.config(Role::Aggregator))?.host))
    }
}
