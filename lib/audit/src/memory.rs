//! What an auditor keeps between runs: its last checkpoint, and evidence against the log.

use std::{fs, io::ErrorKind, path::PathBuf};

use phone::Evidence;
use tlog::{Ed25519, Hash, Policy, Witnessed};

use crate::Error;

/// A file that holds the last checkpoint accepted, as the signed note that the log served.
pub struct Memory(pub PathBuf);

impl Memory {
    /// `None` before the first audit. A damaged file is an error, since to start afresh would forgive a fork.
    pub(crate) fn recall(&self, policy: &Policy) -> Result<Option<Witnessed>, Error> {
        let unusable = |why: String| {
            Error::Local(format!(
                "cannot use the checkpoint in {}: {why}; name another file with --state",
                self.0.display()
            ))
        };
        match fs::read_to_string(&self.0) {
            Ok(note) => policy.verify(&note, &Ed25519).map(Some).map_err(|why| unusable(why.to_string())),
            Err(why) if why.kind() == ErrorKind::NotFound => Ok(None),
            Err(why) => Err(unusable(why.to_string())),
        }
    }

    /// The folder of its copy of the log, which may be deleted.
    pub(crate) fn log(&self) -> PathBuf {
        self.0.with_added_extension("log")
    }

    pub(crate) fn remember(&self, head: &Witnessed) -> Result<(), Error> {
        platform::replace_file(&self.0, head.note().as_bytes())
            .map_err(|why| Error::Local(format!("{why:#}; name another file with --state")))
    }

    /// Writes `evidence` beside the checkpoint, under a name of its own, and says where. A failure must not hide
    /// the finding, so it is only told.
    pub(crate) fn keep(&self, evidence: &Evidence) -> String {
        let json = serde_json::to_vec_pretty(evidence).expect("evidence is only text and hashes");
        let path = self.0.with_file_name(format!("evidence-{}.json", Hash::of(&json).short()));
        match platform::replace_file(&path, &json) {
            Ok(()) => format!("the evidence is in {}", path.display()),
            Err(why) => format!("the evidence could not be kept: {why:#}"),
        }
    }
}
