//! An endorser's own folder: its secret key, and the list of what it vouches for.

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use deployment::read_toml;
use endorsing::Signer;
use host::{Seed, replace_file};
use protocol::{Subject, Trust};
use serde::{Deserialize, Serialize};

const KEY: &str = "endorser-key.toml";
const LIST: &str = "endorsed.toml";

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
        home.save(BTreeSet::new())?;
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
    pub fn subjects(&self) -> Result<BTreeSet<Subject>> {
        read_toml(&self.path.join(LIST)).map(|list: ListFile| list.subjects)
    }

    pub fn add(&self, subject: Subject) -> Result<()> {
        self.save(self.subjects()?.into_iter().chain([subject]).collect())
    }

    /// Takes off the list the subject whose hash begins with `start`, and returns it.
    pub fn withdraw(&self, start: &str) -> Result<Subject> {
        let matches =
            |(Subject::Build(hash) | Subject::Chip(hash)): &Subject| hash.to_string().starts_with(start);
        let (found, others): (BTreeSet<_>, _) = self.subjects()?.into_iter().partition(matches);
        match Vec::from_iter(found)[..] {
            [subject] => self.save(others).map(|()| subject),
            [] => bail!("nothing in {} starts with {start}", self.path.join(LIST).display()),
            _ => bail!("several of your subjects start with {start}; give more digits"),
        }
    }

    fn save(&self, subjects: BTreeSet<Subject>) -> Result<()> {
        replace_file(self.path.join(LIST), toml::to_string(&ListFile { subjects })?.as_bytes())
    }
}
