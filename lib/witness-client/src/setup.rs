//! What a keeper is given by the process that it runs in, which may be a witness's. Neither knows more of the other.

use std::{
    collections::BTreeMap,
    fmt::Display,
    path::PathBuf,
    time::{Duration, Instant},
};

use axum::Router;
use platform::Seed;
use tlog::{Checkpoint, VerifierKey};
use tokio::sync::watch;
use transport::PlainText;

use crate::Seat;

/// Opens a keeper's files, which may block, and returns its routes.
pub type MountKeeper = fn(KeeperSetup) -> anyhow::Result<Router>;

/// Everything that a keeper needs, but for a socket.
pub struct KeeperSetup {
    /// Its public key, which is that of one of the `seats`.
    pub key: VerifierKey,
    /// Its secret key.
    pub seed: Seed,
    /// The key of the deployment's log, which has signed its callers' tokens.
    pub log: VerifierKey,
    /// The key with which aggregators sign their segments' ends.
    pub segments_key: Option<tlog::Hash>,
    /// All the keepers, this one included.
    pub seats: Vec<Seat>,
    /// Whether it does without TLS, and takes the tokens that have travelled so.
    pub plain_text: PlainText,
    /// The process has claimed it.
    pub folder: PathBuf,
    /// What a witness in the same process has last cosigned. The keeper never gives up those entries.
    pub cosigned: watch::Receiver<Checkpoint>,
    /// The process shows them in its status.
    pub problems: DiskProblems,
    /// The keeper tells it, and the process's readiness heeds it.
    pub joining: watch::Sender<Option<Joining>>,
}

/// A keeper votes on nothing after a start until it has compared its registers with its fellows'.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Joining {
    /// Its disk is empty, or comes from release 0.1.
    FirstTime,
    /// Its disk has caught up before.
    Again,
}

/// Why the last write to each file failed, if it did. Clones share their contents.
#[derive(Clone, Default)]
pub struct DiskProblems {
    failures: watch::Sender<BTreeMap<&'static str, String>>,
    /// When each write that is under way began.
    writing: watch::Sender<Vec<Instant>>,
}

impl DiskProblems {
    /// A write that has lasted this long counts as hung.
    pub const HANGS_AFTER: Duration = Duration::from_secs(10);

    /// Notes how a write to `file` ended.
    pub fn note<T, E: Display>(&self, file: &'static str, outcome: Result<T, E>) -> Result<T, E> {
        self.failures.send_modify(|failures| match &outcome {
            Ok(_) => drop(failures.remove(file)),
            Err(why) => drop(failures.insert(file, format!("it cannot write its {file}: {why:#}"))),
        });
        outcome
    }

    /// Makes a write to `file`, which may block, and notes how it goes.
    pub fn watch<T, E: Display>(
        &self,
        file: &'static str,
        write: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        let began = Instant::now();
        self.writing.send_modify(|all| all.push(began));
        let outcome = write();
        self.writing.send_modify(|all| all.retain(|other| *other != began));
        self.note(file, outcome)
    }

    /// A sentence for each.
    pub fn in_words(&self) -> Vec<String> {
        let hangs = self.writing.borrow().iter().any(|began| began.elapsed() >= Self::HANGS_AFTER);
        self.failures.borrow().values().cloned().chain(hangs.then(|| "its disk hangs".to_owned())).collect()
    }
}
