//! Telling an old copy of a machine's folder from a new one.
//!
//! A rotated setting does not show its age: to accept a token that is new looks just like accepting one that was retired.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use platform::replace_file;
use serde::{Deserialize, Serialize};

use crate::{MachineFolder, read_toml};

const REVISIONS: &str = "revisions.toml";
const FORMAT: u32 = 1;

/// Settings that the operator's commands change, and `tally machine update` carries.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Rotated {
    RoleTokens,
    ChipEndorsements,
}

/// A folder with no such file has had no change.
#[derive(Serialize, Deserialize)]
struct Revisions {
    format: u32,
    /// A random name for each, oldest first. A count would not do, since a command can be repeated in an old copy.
    changes: BTreeMap<Rotated, Vec<u32>>,
}

impl MachineFolder {
    /// Call it before each change to the operator's copy.
    pub(crate) fn note_revision(&self, of: Rotated) -> Result<()> {
        let mut revisions = self.revisions()?;
        revisions.changes.entry(of).or_default().push(rand::random());
        self.write_revisions(&revisions)
    }

    /// Call it before taking the settings of `source`. It fails unless that has had every change that this folder has.
    pub(crate) fn catch_up_with(&self, source: &Self) -> Result<()> {
        let theirs = source.revisions()?;
        let is_known =
            |(of, ours): (_, Vec<_>)| theirs.changes.get(&of).is_some_and(|all| all.starts_with(&ours));
        ensure!(
            self.revisions()?.changes.into_iter().all(is_known),
            "{} lacks a change of tokens or endorsements that this machine has had, so it is an old copy. Only if the newer \
             one is lost, delete {} and try again",
            source.path().display(),
            self.path().join(REVISIONS).display()
        );
        self.write_revisions(&theirs)
    }

    fn revisions(&self) -> Result<Revisions> {
        let path = self.path().join(REVISIONS);
        if !path.exists() {
            return Ok(Revisions { format: FORMAT, changes: BTreeMap::new() });
        }
        let format = read_toml::<toml::Table>(&path)?.get("format").and_then(toml::Value::as_integer);
        ensure!(format <= Some(FORMAT.into()), "{} needs a newer release of Tally", path.display());
        read_toml(&path)
    }

    fn write_revisions(&self, revisions: &Revisions) -> Result<()> {
        replace_file(self.path().join(REVISIONS), toml::to_string(revisions)?.as_bytes())
    }
}
