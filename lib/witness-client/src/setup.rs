//! What a keeper is given by the process that it runs in, which may be a witness's. Neither knows more of the other.

use std::{collections::BTreeMap, fmt::Display, path::PathBuf};

use axum::Router;
use platform::Seed;
use tlog::{Checkpoint, VerifierKey};
use tokio::sync::watch;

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
    /// The process has claimed it.
    pub folder: PathBuf,
    /// What a witness in the same process has last cosigned. The keeper never gives up those entries.
    pub cosigned: watch::Receiver<Checkpoint>,
    /// The process shows them in its status.
    pub problems: DiskProblems,
}

/// Why the last write to each file failed, if it did. Clones share their contents.
#[derive(Clone, Default)]
pub struct DiskProblems(watch::Sender<BTreeMap<&'static str, String>>);

impl DiskProblems {
    /// Notes how a write to `file` ended.
    pub fn note<T, E: Display>(&self, file: &'static str, outcome: Result<T, E>) -> Result<T, E> {
        self.0.send_modify(|failures| match &outcome {
            Ok(_) => drop(failures.remove(file)),
            Err(why) => drop(failures.insert(file, format!("it cannot write its {file}: {why:#}"))),
        });
        outcome
    }

    /// A sentence for each.
    pub fn in_words(&self) -> Vec<String> {
        self.0.borrow().values().cloned().collect()
    }
}
