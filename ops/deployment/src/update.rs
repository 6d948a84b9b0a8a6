//! Bringing rotated secrets to the folder that a machine runs from.
//!
//! They share their files with settings that may have been changed on the machine, such as the issuer's seeds. So to
//! copy the operator's folder over the machine's would undo those.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use platform::replace_file;
use serde_json::{Map, Value};

use crate::{MachineFolder, Node, Role, files::read, read_toml};

const GATEWAY_SEEDS: &str = "gateway_seeds";
/// What `tally role-tokens`, `tally gateway`, `tally migrate` and `tally machine admit` change.
const ROTATED: [&str; 11] = [
    "token",
    "callers",
    "keeper_credentials",
    "old_tags_before",
    "register",
    "other_issuers",
    "plain_text",
    "status_seed",
    "segments_key",
    GATEWAY_SEEDS,
    "chip_endorsements",
];

/// Gives `installed` the role tokens, gateway keys and chip endorsements of `source`, which is the operator's copy of the
/// same machine's folder. Returns each file that still differs from that copy, with the names of the settings in which it does.
pub fn update_machine(
    installed: &MachineFolder,
    source: &MachineFolder,
) -> Result<Vec<(PathBuf, Vec<String>)>> {
    [installed, source].into_iter().try_for_each(MachineFolder::require_bridged)?;
    let (mut nodes, offered) = (installed.nodes()?, source.nodes()?);
    let stays = |own: &Node| offered.iter().any(|node| node.machine == own.machine && node.role == own.role);
    let keeps_a_role = nodes.iter().any(stays);
    // Another party may run a witness or a relay, from a folder of its own.
    let is_in_both = |node: &Node| [installed, source].iter().all(|it| it.config(node.role).exists());
    nodes.retain(|node| !node.role.is_outside() || stays(node) && is_in_both(node));
    let mut files = Vec::new();
    for own @ Node { role, name, .. } in &nodes {
        // The operator has removed its group.
        if *role == Role::Aggregator && offered.iter().all(|node| node.role != *role) && keeps_a_role {
            continue;
        }
        ensure!(
            stays(own) && trust_of(installed, *role)? == trust_of(source, *role)?,
            "{} is the folder of another machine or deployment than {name}'s",
            source.path().display()
        );
        if *role == Role::Aggregator {
            ensure!(
                installed.chip_evidence()?.certificate == source.chip_evidence()?.certificate,
                "{} has another chip than {name}, so it is the folder of this machine's replacement",
                source.path().display()
            );
        }
        let path = settings_file(installed, *role)?;
        let (ours, mut theirs) = (read_settings(&path)?, read_settings(&settings_file(source, *role)?)?);
        if let Some(Value::Array(held)) = ours.get(GATEWAY_SEEDS) {
            let given = theirs.get(GATEWAY_SEEDS).and_then(Value::as_array).map_or(&[][..], Vec::as_slice);
            let seeds = updated_seeds(held, given).with_context(|| {
                format!("{} lacks {name}'s newest gateway key, so it is an old copy", source.path().display())
            })?;
            theirs.insert(GATEWAY_SEEDS.into(), seeds.into());
        }
        files.push((ours, theirs, path));
    }

    let (serial, own_serial) = (source.tokens_serial()?, installed.tokens_serial()?);
    ensure!(
        serial >= own_serial,
        "{} has earlier tokens or issuers than this machine, so it is an old copy; bring a fresh one from machines/",
        source.path().display()
    );
    if serial > own_serial {
        installed.set_tokens_serial(serial)?;
    }
    let mut differences = Vec::new();
    for (mut ours, theirs, path) in files {
        let before = ours.clone();
        ours.extend(ROTATED.iter().filter_map(|&name| Some((name.to_owned(), theirs.get(name)?.clone()))));
        if ours != before {
            write_settings(&path, &ours)?;
        }
        let names = ours.keys().chain(theirs.keys()).filter(|name| ours.get(*name) != theirs.get(*name));
        let names: BTreeSet<_> = names.cloned().collect();
        differences.extend((!names.is_empty()).then(|| (path, Vec::from_iter(names))));
    }
    Ok(differences)
}

/// Both lists are oldest first. Only a copy that knows of the newest key held may retire any. `None` if it is plainly older.
fn updated_seeds(held: &[Value], given: &[Value]) -> Option<Vec<Value>> {
    if held.last().is_none_or(|newest| given.contains(newest)) {
        return Some(given.to_vec());
    }
    let unknown = given.last().filter(|newest| !held.contains(newest))?;
    Some(held.iter().chain([unknown]).cloned().collect())
}

pub(crate) fn settings_file(folder: &MachineFolder, role: Role) -> Result<PathBuf> {
    Ok(match role {
        Role::Aggregator => folder.host_file()?,
        _ => folder.config(role),
    })
}

fn trust_of(folder: &MachineFolder, role: Role) -> Result<Value> {
    if role == Role::Aggregator {
        let path = folder.path().join(read_toml::<tee_emulator::Config>(&folder.config(role))?.trust);
        return Ok(std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?.into());
    }
    let mut settings = read_settings(&folder.config(role))?;
    Ok(["trust", "policy", "log"].into_iter().find_map(|name| settings.remove(name)).unwrap_or_default())
}

fn is_json(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "json")
}

pub(crate) fn read_settings(path: &Path) -> Result<Map<String, Value>> {
    if is_json(path) {
        serde_json::from_str(&read(path)?).with_context(|| format!("cannot understand {}", path.display()))
    } else {
        read_toml(path)
    }
}

pub(crate) fn write_settings(path: &Path, settings: &Map<String, Value>) -> Result<()> {
    let text = if is_json(path) {
        serde_json::to_string_pretty(settings)?
    } else {
        toml::to_string_pretty(settings)?
    };
    replace_file(path, text.as_bytes())
}
