//! Asking the witnesses what they have cosigned.
//!
//! The operator chooses which checkpoint an auditor is shown. By itself that lets him hide the last 36 hours, in which
//! he may have shown phones anything. Each witness signs its answer together with a fresh nonce, so he can keep an
//! answer from the auditor, but cannot forge or replay one.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use serde::Serialize;
use tlog::{Policy, Signed};
use transport::Client;
use witness_client::Witness;

/// The witnesses that an auditor can dial.
pub(crate) struct Witnesses(Vec<Witness>);

/// What one witness said.
#[derive(Clone, Debug, Serialize)]
pub struct WitnessAnswer {
    /// Its name in the policy.
    pub name: String,
    /// The size of the last checkpoint that it cosigned, or 0. `None` if it gave no valid answer.
    pub size: Option<u64>,
    #[serde(skip)]
    pub(crate) checkpoint: Option<Signed>,
}

impl Witnesses {
    /// Those of `policy` that have an address in `addresses`, which are by name.
    pub fn new(policy: &Policy, addresses: &BTreeMap<String, String>) -> Self {
        let reachable = policy.witnesses.iter().filter_map(|key| Some((key, addresses.get(key.name())?)));
        let client = |(key, address): (&_, &String)| {
            Witness::new(Client::plain(), address, Clone::clone(key), policy.log.clone())
        };
        Self(reachable.map(client).collect())
    }

    /// Asks them all at once.
    pub async fn ask(&self) -> Vec<WitnessAnswer> {
        join_all(self.0.iter().map(|witness| async move {
            let answer = witness.last_cosigned().await.ok();
            let size = answer.as_ref().map(|last| last.as_ref().map_or(0, |last| last.checkpoint().size));
            WitnessAnswer { name: witness.key().name().to_owned(), size, checkpoint: answer.flatten() }
        }))
        .await
    }
}

/// The names of the witnesses that had cosigned more than `size` entries.
pub(crate) fn ahead_of(answers: &[WitnessAnswer], size: u64) -> Vec<&str> {
    answers.iter().filter(|answer| answer.size > Some(size)).map(|answer| &*answer.name).collect()
}
