//! Ending the wait for charged releases whose numbers no server has.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use front::api::{self, ReleaseStanding};
use ledger_client::given_up;
use protocol::ReleaseEntry;

use crate::{
    Operator, Role, Survey,
    survey::{follow_to_the_end, persist},
};

impl Survey {
    /// Logs them as lost, and returns them. It logs nothing unless every server that could have a copy has answered.
    pub async fn give_up_releases(&mut self) -> Result<Vec<ReleaseEntry>> {
        let mut holders = self.deployment.topology()?.nodes();
        holders.retain(|node| matches!(node.role, Role::Front | Role::Ledger | Role::Aggregator));
        for (node, status) in
            holders.iter().zip(Operator::new(&self.deployment)?.patient_statuses(&holders).await)
        {
            status.with_context(|| {
                format!("{} may have the numbers: start it, or replace its machine", node.name)
            })?;
        }
        follow_to_the_end(&self.ledger, &mut self.catalog).await?;

        let unstored = self.unstored().await?;
        let charged = self.catalog.jobs().values().flat_map(|logged| logged.releases.values());
        let mut lost = Vec::new();
        for entry in
            charged.filter(|it| unstored.contains(&it.numbers) && !given_up::is_logged(&self.catalog, it))
        {
            if self.its_group_lacks(entry).await? && self.every_front_lacks(entry).await? {
                lost.push(*entry);
            }
        }
        // A group may have handed its numbers over meanwhile.
        let unstored = self.unstored().await?;
        lost.retain(|entry| unstored.contains(&entry.numbers));
        if !lost.is_empty() {
            let entries = Vec::from_iter(lost.iter().map(given_up::entry));
            persist(|| self.ledger.append(&entries)).await?;
        }
        Ok(lost)
    }

    async fn unstored(&self) -> Result<BTreeSet<protocol::Hash>> {
        Ok(persist(|| self.ledger.unstored_releases()).await?.into_iter().collect())
    }

    async fn its_group_lacks(&self, entry: &ReleaseEntry) -> Result<bool> {
        let group = self.catalog.drafter(entry).map(|key| key.group);
        match group.filter(|group| !self.config.drained.contains(group) || self.group(*group).is_ok()) {
            Some(group) => self.has_handed_over(group, entry).await,
            None => Ok(true),
        }
    }

    async fn every_front_lacks(&self, entry: &ReleaseEntry) -> Result<bool> {
        let (tls, token) = (self.deployment.tls()?, self.deployment.token(api::Role::Engineer)?);
        for front in self.deployment.fronts()? {
            let client = api::Client::new(vec![front.clone()], tls.clone(), token.clone());
            match client.raw_release(entry.job, entry.slots).await {
                Err(why) if why.code() == Some(ReleaseStanding::Pending.code()) => {}
                Err(api::Error::Refused(why)) if why.status == transport::StatusCode::GONE => {
                    return Ok(false);
                }
                answer => {
                    return answer.map(|_| false).with_context(|| format!("cannot ask the front at {front}"));
                }
            }
        }
        Ok(true)
    }
}
