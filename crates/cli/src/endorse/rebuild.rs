//! Building the aggregator again from a clean checkout, to see that a logged binary is what its source says.

use std::{
    path::Path,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, bail, ensure};
use protocol::{Build, Hash};
use tempfile::TempDir;

use crate::files::read;

/// The commit's own reproducible build, and what it makes.
const BUILD_SCRIPT: &str = "tools/build-release";
const BINARY: &str = "target/release/tally-aggregator";
/// A `build` entry may abbreviate its commit to this many digits.
const LEAST_COMMIT_DIGITS: usize = 7;

/// One commit's files, in a folder that is deleted with this.
pub struct Checkout {
    /// In full.
    pub commit: String,
    folder: TempDir,
}

impl Checkout {
    /// `commit` is the endorser's choice and never the log's, because building a commit runs its code.
    pub fn of(source: &str, commit: &str) -> Result<Self> {
        let folder = TempDir::with_prefix("tally-endorse-")?;
        let clone = Command::new("git")
            .args(["clone", "--quiet", "--no-checkout", "--", source])
            .arg(folder.path())
            .status();
        ensure!(clone.context("cannot run git")?.success(), "cannot clone {source}");
        let wanted = format!("{commit}^{{commit}}");
        let commit =
            output(folder.path(), "git", &["rev-parse", "--verify", "--quiet", "--end-of-options", &wanted])
                .with_context(|| format!("{source} has no commit {commit}"))?;
        output(folder.path(), "git", &["checkout", "--quiet", "--detach", &commit])?;
        Ok(Self { commit, folder })
    }

    /// Builds it, and returns the measurement if that is one of the `logged` builds that name this commit.
    pub fn reproduce_one_of(&self, logged: &[Build]) -> Result<Hash> {
        let names_us = |build: &&Build| {
            build.commit.len() >= LEAST_COMMIT_DIGITS && self.commit.starts_with(&build.commit)
        };
        let candidates: Vec<_> = logged.iter().filter(names_us).collect();
        let Some(needed) = candidates.last().map(|build| &build.compilers) else {
            bail!(
                "no logged build names commit {}; its operator must first run `tally build publish`",
                self.commit
            )
        };
        eprintln!(
            "Building commit {}, which takes some minutes. The log says that it needs:\n{}",
            self.commit,
            list(needed)
        );

        let built = Command::new(self.folder.path().join(BUILD_SCRIPT))
            .current_dir(&self.folder)
            .stdout(std::io::stderr())
            .status();
        ensure!(
            built.with_context(|| format!("cannot run the commit's {BUILD_SCRIPT}"))?.success(),
            "the build failed"
        );
        let binary = read(&self.folder.path().join(BINARY))?;
        let (measurement, used) = (Hash::of(&binary), endorsing::compilers_of(&binary));
        if candidates.iter().any(|build| build.measurement == measurement) {
            return Ok(measurement);
        }
        let cause = match used == *needed {
            true => {
                "The compilers are the same, so the logged binary may not be from this source.".to_owned()
            }
            false => {
                format!("This machine has other compilers. Install the log's, in place of:\n{}", list(&used))
            }
        };
        bail!(
            "the commit builds to {measurement}, which is not what the log says. Nothing is endorsed. {cause}"
        )
    }
}

/// The operator writes these, and must not be able to redraw the terminal.
fn list(compilers: &[String]) -> String {
    compilers.iter().map(|name| format!("  {}", name.escape_debug())).collect::<Vec<_>>().join("\n")
}

fn output(folder: &Path, program: &str, arguments: &[&str]) -> Result<String> {
    let done = Command::new(program).args(arguments).current_dir(folder).stderr(Stdio::inherit()).output()?;
    ensure!(done.status.success(), "`{program} {}` failed", arguments.join(" "));
    Ok(String::from_utf8(done.stdout)?.trim().to_owned())
}
