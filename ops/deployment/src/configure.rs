//! Changing the configuration of a running deployment.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use configuration::Configuration;
use protocol::Hash;

use crate::{Deployment, survey::persist};

impl Deployment {
    /// Its current configuration. This waits out a short outage of the ledger.
    pub async fn configuration(&self) -> Result<Configuration> {
        let ledger = self.ledger()?;
        persist(|| ledger.configuration()).await
    }

    /// Makes `edit` to the current configuration, unless that fails, and returns once it is witnessed. If another version
    /// comes first, `edit` is given that one, so whatever it has checked holds when it takes effect.
    pub async fn configure<T>(&self, mut edit: impl FnMut(&mut Configuration) -> Result<T>) -> Result<T> {
        loop {
            let current = self.configuration().await?;
            let mut edited = current.clone();
            let outcome = edit(&mut edited)?;
            if self.swap(&current, edited).await? {
                return Ok(outcome);
            }
        }
    }

    /// Revokes the tokens whose hashes `choose` gives, and returns once that is witnessed. First it has each of the ledger's
    /// replicas shut them out, which needs no witness.
    pub async fn revoke(&self, choose: impl Fn(&Configuration) -> Result<BTreeSet<Hash>>) -> Result<()> {
        let ledger = self.ledger()?;
        let told = match ledger.held_configuration().await.map(|held| choose(&held)) {
            Ok(Ok(hashes)) => ledger.shut_out(&hashes).await,
            _ => 0,
        };
        let logged =
            self.configure(|config| choose(config).map(|hashes| config.revoked.extend(hashes))).await;
        if told == 0 {
            return logged;
        }
        logged.with_context(|| {
            format!("the revocation is in effect, but is not logged yet, so it rests on {told} of the ledger's disks")
        })
    }

    /// False, and nothing has changed, if `read` is no longer the current version.
    pub(crate) async fn swap(&self, read: &Configuration, mut edited: Configuration) -> Result<bool> {
        edited.align_shards(edited.document.shards_per_group());
        let (ledger, swap) = (self.ledger()?, read.swap_for(edited, Hash(rand::random())));
        persist(|| ledger.swap(&swap)).await
    }
}
