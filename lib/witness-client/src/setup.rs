//! What a keeper is given by the process that it runs in, which may be a witness's. Neither knows more of the other.

use std::{collections::BTreeMap, fmt::Display, path::PathBuf, time::Duration};

use axum::Router;
use platform::Seed;
use tlog::VerifierKey;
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
    /// The process shows them in its status.
    pub problems: DiskProblems,
    /// A keeper votes on nothing after a start until it has compared its registers with its fellows'. The process's readiness heeds this.
    pub is_joining: watch::Sender<bool>,
}

/// Why the last write to each file failed, if it did. Clones share their contents.
#[derive(Clone, Default)]
pub struct DiskProblems {
    failures: watch::Sender<BTreeMap<&'static str, String>>,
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

    /// A sentence for each.
    pub fn in_words(&self) -> Vec<String> {
        self.failures.borrow().values().cloned().collect()
    }
}
