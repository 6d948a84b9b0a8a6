//! Building the aggregator again from a clean checkout, to see that a logged binary is what its source says.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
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
const COMMIT_DIGITS: usize = 40;
/// Cargo and rustup look for these in a build's folder and in all above it. They can swap a library or the compiler.
const SETTINGS: [&str; 3] = [".cargo", "rust-toolchain", "rust-toolchain.toml"];
/// What a commit may not have. Cargo would take what it finds in `target` as built already.
const OVERRIDES: [&str; 4] = [SETTINGS[0], SETTINGS[1], SETTINGS[2], "target"];
/// Overrides the commit's `.gitattributes`, so that each file has the very bytes that were reviewed.
const AS_STORED: &str = "* -text -filter -ident -working-tree-encoding\n";

/// One commit's files, in a folder that is deleted with this.
pub struct Checkout {
    /// In full.
    pub commit: String,
    folder: TempDir,
}

impl Checkout {
    /// `commit` is the endorser's choice and never the log's, because building a commit runs its code. `source` may be
    /// the operator's. The checkout is made in `home`, since cargo obeys the settings of every folder above it.
    pub fn of(source: &str, commit: &str, home: &Path) -> Result<Self> {
        ensure!(
            commit.len() == COMMIT_DIGITS && commit.bytes().all(|digit| digit.is_ascii_hexdigit()),
            "give all {COMMIT_DIGITS} digits of the commit that you reviewed. Whoever owns the repository can make a \
             name or fewer digits stand for another commit"
        );
        refuse_strangers_settings(home)?;
        let folder = tempfile::Builder::new()
            .prefix("checkout-")
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(home)?;
        let checkout = Self { commit: commit.to_ascii_lowercase(), folder };
        checkout.fetch(source)?;
        for name in OVERRIDES {
            ensure!(
                checkout.folder.path().join(name).symlink_metadata().is_err(),
                "commit {commit} has `{name}`, which can change a build without changing its source. Nothing is endorsed"
            );
        }
        Ok(checkout)
    }

    /// A clone would bring the source's branches and tags, and git lets those stand before a hash. A clone of a local
    /// folder would also take its objects without hashing them.
    fn fetch(&self, source: &str) -> Result<()> {
        let (commit, info) = (&self.commit, self.folder.path().join(".git/info"));
        self.git(&["init", "--quiet", "--template="])?;
        fs::create_dir_all(&info)?;
        fs::write(info.join("attributes"), AS_STORED)?;
        self.git(&["-c", "fetch.fsckObjects=true", "fetch", "--quiet", "--no-tags", "--", source, commit])
            .with_context(|| format!("{source} has no commit {commit} that can be fetched"))?;
        self.git(&["checkout", "--quiet", "--detach", commit])?;
        ensure!(self.git(&["rev-parse", "HEAD"])? == *commit, "{commit} is not the hash of a commit");
        Ok(())
    }

    /// It stays in our working directory, from which `source` may be a relative path.
    fn git(&self, arguments: &[&str]) -> Result<String> {
        let mut git = Command::new("git");
        git.env("GIT_DIR", self.folder.path().join(".git")).env("GIT_WORK_TREE", self.folder.path());
        let done = git.args(arguments).stderr(Stdio::inherit()).output().context("cannot run git")?;
        ensure!(done.status.success(), "`git {}` failed", arguments.join(" "));
        Ok(String::from_utf8(done.stdout)?.trim().to_owned())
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

/// Fails if another user could give a build in `home` any settings, now or while it runs. To look only at those that are
/// there would not do, since cargo reads them minutes later.
fn refuse_strangers_settings(home: &Path) -> Result<()> {
    require_private(home)?;
    let names = SETTINGS.into_iter().chain([".cargo/config", ".cargo/config.toml"]);
    for path in names.flat_map(|name| home.ancestors().map(move |above| above.join(name))) {
        if path.symlink_metadata().is_ok() {
            path.metadata().with_context(|| format!("cannot follow {}", path.display()))?;
            require_private(&path)?;
        }
    }
    Ok(())
}

/// Fails unless only we and root can change `path` and each folder above it. A sticky folder is not enough, since anyone can
/// add to it. It goes down from the root, so that nobody can swap a folder once that has passed. Links are followed one
/// at a time, since whoever can swap any link in a chain chooses where that ends.
fn require_private(path: &Path) -> Result<()> {
    let owners = [0, rustix::process::geteuid().as_raw()];
    let mut part = PathBuf::new();
    for name in path.components() {
        part.push(name);
        let found = part.symlink_metadata().with_context(|| format!("cannot read {}", part.display()))?;
        if found.is_symlink() {
            require_private(&part.with_file_name("").join(part.read_link()?))?;
            continue;
        }
        let fault = match (owners.contains(&found.uid()), found.mode() & 0o022) {
            (true, 0) => continue,
            (true, _) => "can be written by other users",
            (false, _) => "belongs to another user",
        };
        bail!(
            "{} {fault}, and the build would obey settings for cargo there. Keep your folder where only you can write, \
             or run `chmod go-w` on what is yours. Nothing is built",
            part.display()
        );
    }
    Ok(())
}

/// The operator writes these, and must not be able to redraw the terminal.
fn list(compilers: &[String]) -> String {
    compilers.iter().map(|name| format!("  {}", name.escape_debug())).collect::<Vec<_>>().join("\n")
}
