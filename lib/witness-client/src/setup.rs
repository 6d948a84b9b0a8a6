//! What a keeper is given by the process that it runs in, which may be a witness's. Neither knows more of the other.

use std::{collections::BTreeMap, fmt::Display, path::PathBuf, sync::Arc};

use axum::Router;
use platform::Seed;
use tlog::{Checkpoint, VerifierKey};
use tokio::sync::watch;
use transport::Health;

use crate::{IssuerTerms, Seat};

/// Opens a keeper's files, which may block, and returns its routes and its health.
pub type MountKeeper = fn(KeeperSetup) -> anyhow::Result<(Router, Arc<dyn Health>)>;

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
    /// Without them, nothing is kept for the issuer.
    pub issuer: Option<IssuerTerms>,
    /// All the keepers, this one included.
    pub seats: Vec<Seat>,
    /// Whether the others may still run release 0.1, and so have no registers to copy.
    pub may_have_old_peers: bool,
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
        self.set(file, outcome.as_ref().err().map(|why| format!("it cannot write its {file}: {why:#}")));
        outcome
    }

    /// Notes any other problem, or its end.
    pub fn set(&self, subject: &'static str, problem: Option<String>) {
        self.0.send_modify(|all| match problem {
            Some(words) => drop(all.insert(subject, words)),
            None => drop(all.remove(subject)),
        });
    }

    /// A sentence for each.
    pub fn in_words(&self) -> Vec<String> {
        self.0.borrow().values().cloned().collect()
    }
}
