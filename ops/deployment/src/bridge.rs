//! Refusing folders that only the bridge can run, before anything is written to them.
//!
//! Files are read as bare tables, since today's types no longer know what is looked for. One that cannot be read at all is
//! left for its own reader to explain.

use std::path::Path;

use configuration::NeedsBridge;
use toml::{Table, Value};

use crate::{Deployment, MachineFolder, Role, folder::TOPOLOGY, read_toml};

/// The roles whose own files can show that they need the bridge. An aggregator's place in the topology shows that.
const WITH_OLD_SETTINGS: [Role; 4] = [Role::Witness, Role::Ledger, Role::Front, Role::Relay];

/// Fails if the node whose configuration is at `path` is of a Raft group or of release 0.1, or is a ledger that has logged such.
pub fn require_bridged(role: Role, path: &Path) -> Result<(), NeedsBridge> {
    require_new_settings(role, path)?;
    match (role == Role::Ledger).then(|| read_toml::<ledger::Config>(path)) {
        Some(Ok(config)) => ledger::require_bridged(&ledger::Config {
            folder: path.with_file_name("").join(&config.folder),
            ..config
        }),
        _ => Ok(()),
    }
}

impl Deployment {
    /// Goes by `admin/` and the machines' settings, as far as those are here.
    pub(crate) fn require_bridged(&self) -> Result<(), NeedsBridge> {
        let path = self.path.join(TOPOLOGY);
        let topology = read(&path);
        let machines = topology.get("machine").and_then(Value::as_array).into_iter().flatten();
        let machines = Vec::from_iter(machines.filter_map(Value::as_table));
        machines.iter().try_for_each(|machine| require_no_raft(machine, &path))?;
        for machine in machines {
            let folder = self.machine(text(machine, "name").unwrap_or_default());
            roles_of(machine).try_for_each(|role| require_new_settings(role, &folder.config(role)))?;
        }
        Ok(())
    }
}

impl MachineFolder {
    /// Does [`require_bridged`] for all that the machine runs.
    pub fn require_bridged(&self) -> Result<(), NeedsBridge> {
        let machine = read(&self.description());
        require_no_raft(&machine, &self.description())?;
        roles_of(&machine).try_for_each(|role| require_bridged(role, &self.config(role)))
    }
}

/// Release 0.1 had only Raft, and named no core.
fn require_no_raft(machine: &Table, path: &Path) -> Result<(), NeedsBridge> {
    match machine.get("aggregator").and_then(Value::as_table) {
        Some(aggregator) if text(aggregator, "core").is_none_or(|core| core == "raft") => {
            let name = text(machine, "name").unwrap_or("a machine");
            Err(NeedsBridge(format!("{name} in {} runs Raft", path.display())))
        }
        _ => Ok(()),
    }
}

fn require_new_settings(role: Role, path: &Path) -> Result<(), NeedsBridge> {
    let settings = read(path);
    let any_of = |names: &[&str]| {
        let name = names.iter().find(|name| settings.contains_key(**name))?;
        Some(format!(
            "has `{name}`, a setting of release 0.1 (delete it if the deployment never ran that release)"
        ))
    };
    let fault = match role {
        Role::Ledger => any_of(&[
            "powers",
            "endorsers",
            "tokens",
            "gateway",
            "gateway_replaces",
            "checkpoint_every_bytes",
        ]),
        Role::Front => {
            any_of(&["powers", "endorsers", "grants", "oidc", "schema", "behind_relay", "relay_tokens"])
        }
        Role::Relay => any_of(&["token"]),
        // Only release 0.1's ledger left entries in that file, and the bridge's first step gives the key.
        Role::Witness => {
            let entries =
                text(&settings, "folder").map(|it| path.with_file_name("").join(it).join("entries"));
            let has_entries = entries.and_then(|it| it.metadata().ok()).is_some_and(|it| it.len() > 0);
            (has_entries && !settings.contains_key("segments_key")).then(|| "is from release 0.1".to_owned())
        }
        Role::Aggregator => text(&settings, "host")
            .filter(|host| host.ends_with("aggregator-host.json"))
            .map(|_| "is for a replica that runs Raft".to_owned()),
        Role::Keeper | Role::Issuer => None,
    };
    fault.map_or(Ok(()), |fault| Err(NeedsBridge(format!("{} {fault}", path.display()))))
}

fn roles_of(machine: &Table) -> impl Iterator<Item = Role> {
    WITH_OLD_SETTINGS.into_iter().filter(|role| machine.contains_key(role.name()))
}

fn read(path: &Path) -> Table {
    read_toml(path).unwrap_or_default()
}

fn text<'a>(table: &'a Table, name: &str) -> Option<&'a str> {
    table.get(name)?.as_str()
}
