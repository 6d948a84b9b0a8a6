//! An endorser's own folder: its secret key, and for each deployment the list of what it vouches for there.

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use deployment::read_toml;
use endorsing::Signer;
use platform::{Seed, replace_file};
use protocol::{Subject, Trust};
use serde::{Deserialize, Serialize};

const KEY: &str = "endorser-key.toml";
/// A list's name is its deployment's whole trust digest, followed by this.
const LIST: &str = ".endorsed.toml";

pub struct Home {
    path: PathBuf,
    seed: Seed,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    seed: Seed,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ListFile {
    subjects: BTreeSet<Subject>,
}

impl Home {
    pub fn create(path: &Path) -> Result<Self> {
        ensure!(
            !path.join(KEY).exists(),
            "{} holds a key already, and keys are never replaced",
            path.display()
        );
        let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
        made.with_context(|| format!("cannot make {}", path.display()))?;
        let home = Self { path: fs::canonicalize(path)?, seed: Seed::generate() };
        replace_file(home.path.join(KEY), toml::to_string(&KeyFile { seed: home.seed.clone() })?.as_bytes())?;
        Ok(home)
    }

    pub fn open(path: &Path) -> Result<Self> {
        let KeyFile { seed } = read_toml(&path.join(KEY)).context("first run `tally endorse keygen`")?;
        Ok(Self { path: fs::canonicalize(path)?, seed })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn signer(&self) -> Signer {
        Signer::new(self.seed.bytes())
    }

    /// Where it remembers the last checkpoint that it saw of a deployment's log.
    pub fn checkpoint_of(&self, trust: &Trust) -> PathBuf {
        self.path.join(format!("{}.checkpoint", trust.digest().short()))
    }

    /// Read afresh each time, so that a running `renew` follows the other commands.
    pub fn subjects(&self, trust: &Trust) -> Result<BTreeSet<Subject>> {
        read_list(&self.list_of(trust))
    }

    pub fn add(&self, trust: &Trust, subject: Subject) -> Result<()> {
        save_list(&self.list_of(trust), self.subjects(trust)?.into_iter().chain([subject]).collect())
    }

    /// Takes off every deployment's list the subject whose hash begins with `start`, and returns it.
    pub fn withdraw(&self, start: &str) -> Result<Subject> {
        let mut lists = Vec::new();
        for file in fs::read_dir(&self.path)? {
            let path = file?.path();
            if path.to_string_lossy().ends_with(LIST) {
                lists.push((read_list(&path)?, path));
            }
        }
        let matches =
            |(Subject::Build(hash) | Subject::Chip(hash)): &Subject| hash.to_string().starts_with(start);
        let found: BTreeSet<_> = lists.iter().flat_map(|(list, _)| list).copied().filter(matches).collect();
        let subject = match Vec::from_iter(found)[..] {
            [subject] => subject,
            [] => bail!("nothing on the lists in {} starts with {start}", self.path.display()),
            _ => bail!("several of your subjects start with {start}; give more digits"),
        };
        for (mut list, path) in lists {
            if list.remove(&subject) {
                save_list(&path, list)?;
            }
        }
        Ok(subject)
    }

    fn list_of(&self, trust: &Trust) -> PathBuf {
        self.path.join(format!("{}{LIST}", trust.digest()))
    }
}

fn read_list(path: &Path) -> Result<BTreeSet<Subject>> {
    Ok(if path.try_exists()? { read_toml::<ListFile>(path)?.subjects } else { BTreeSet::new() })
}

fn save_list(path: &Path, subjects: BTreeSet<Subject>) -> Result<()> {
    replace_file(path, toml::to_string(&ListFile { subjects })?.as_bytes())
}
