//! A deployment's endorsers, and the trial ones that [`init`](crate::init) makes if its topology names none.
//!
//! Trial endorsers let a new deployment work at once. Their keys are the operator's own and they rebuild nothing, so
//! they protect nobody from him. `admin/` holds their keys, to endorse each build that is published from there. The
//! ledger holds them too, and renews whatever they have endorsed.

use std::collections::BTreeSet;

use anyhow::Result;
use endorsing::Signer;
use front::api;
use platform::Seed;
use protocol::{Endorsers, Hash, Slot, Subject};
use serde::{Deserialize, Serialize};
use transport::Bytes;

use crate::{Deployment, read_toml};

pub(crate) const ENDORSERS: &str = "public/endorsers.toml";
pub(crate) const TRIAL_ENDORSERS: &str = "admin/trial-endorsers.toml";

/// The secret keys of a deployment's trial endorsers.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TrialEndorsers {
    pub seeds: Vec<Seed>,
}

impl TrialEndorsers {
    pub fn generate() -> Self {
        Self { seeds: (0..3).map(|_| Seed::generate()).collect() }
    }

    pub fn signers(&self) -> Vec<Signer> {
        self.seeds.iter().map(|seed| Signer::new(seed.bytes())).collect()
    }
}

impl Deployment {
    /// Whose endorsements its phones demand.
    pub fn endorsers(&self) -> Result<Endorsers> {
        read_toml(&self.path.join(ENDORSERS))
    }

    /// The builds and chips whose releases this folder's owner refuses, though they were once endorsed.
    pub fn distrusted(&self) -> Result<BTreeSet<Hash>> {
        Self::distrusted_beside(&self.path.join(crate::folder::TRUST))
    }

    /// The same for a reader who names only his `trust.toml`.
    pub fn distrusted_beside(trust: &std::path::Path) -> Result<BTreeSet<Hash>> {
        let path = trust.with_file_name("distrusted.txt");
        let text = if path.try_exists()? { std::fs::read_to_string(&path)? } else { String::new() };
        let bad =
            |word| anyhow::anyhow!("{word:?} in {} is not a whole measurement or chip's id", path.display());
        text.split_whitespace().map(|word| word.parse().map_err(|_| bad(word))).collect()
    }

    /// Its trial endorsers. There are none if other parties endorse it, or if this folder has no `admin/`.
    pub fn trial_endorsers(&self) -> Result<Vec<Signer>> {
        let path = self.path.join(TRIAL_ENDORSERS);
        Ok(if path.exists() { read_toml::<TrialEndorsers>(&path)?.signers() } else { Vec::new() })
    }

    /// Has the [trial endorsers](Self::trial_endorsers) vouch for `subjects`. Returns whether there are any.
    pub async fn endorse_on_trial(&self, api: &api::Client, subjects: BTreeSet<Subject>) -> Result<bool> {
        let (signers, trust) = (self.trial_endorsers()?, self.trust()?);
        if signers.is_empty() {
            return Ok(false);
        }
        let today = Slot::at(api.time().await?.witnessed_time).day();
        let endorsements: Vec<_> =
            signers.iter().map(|signer| signer.endorse(&trust, subjects.clone(), today)).collect();
        futures_util::future::try_join_all(endorsements.iter().map(|it| api.log_endorsement(it))).await?;
        Ok(true)
    }

    /// Logs an aggregator binary, and has any trial endorsers endorse it. It is harmless to repeat.
    pub async fn publish_build(&self, binary: Bytes, commit: &str) -> Result<api::Published> {
        self.publish_build_as(&self.api(api::Role::Publisher)?, binary, commit).await
    }

    pub(crate) async fn publish_build_as(
        &self,
        api: &api::Client,
        binary: Bytes,
        commit: &str,
    ) -> Result<api::Published> {
        let build = Subject::Build(Hash::of(&binary));
        let published = api.publish_build(binary, commit).await?;
        self.endorse_on_trial(api, [build].into()).await?;
        Ok(published)
    }
}
