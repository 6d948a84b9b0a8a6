//! Ending the wait for charged releases whose numbers no server has.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use front::api::{self};
use ledger_client::{Ledger, given_up};
use protocol::{GroupId, ReleaseEntry};
use results::ReleaseStanding;
use transport::BearerToken;

use crate::{
    Operator, Role, Service, Survey,
    survey::{follow_to_the_end, persist},
};

impl Survey {
    /// Logs them as lost, and returns them. It logs nothing unless every server that could have a copy has answered.
    /// Only a `publisher` may ask the fronts about every job.
    pub async fn give_up_releases(&mut self, publisher: &BearerToken) -> Result<Vec<ReleaseEntry>> {
        let mut holders = self.deployment.topology()?.nodes();
        holders.retain(|node| matches!(node.role, Role::Front | Role::Ledger | Role::Aggregator));
        holders.retain(|node| !self.is_removed_node(node));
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
            if self.its_group_lacks(entry).await? && self.every_front_lacks(entry, publisher).await? {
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

    /// Each replica is asked, since one speaks only for the fellows that it reaches.
    async fn unstored(&self) -> Result<BTreeSet<protocol::Hash>> {
        let (token, mut lacked_by_all) = (self.deployment.operator_token()?, None::<BTreeSet<_>>);
        for node in self.deployment.topology()?.nodes().iter().filter(|node| node.role == Role::Ledger) {
            let replica = Ledger::new(vec![node.address(Service::Main)], &token);
            let lacked = persist(|| replica.unstored_releases_as_of(self.catalog.position().size())).await;
            let lacked =
                lacked.with_context(|| format!("cannot ask {}, which may have the numbers", node.name))?;
            let lacked = BTreeSet::from_iter(lacked);
            lacked_by_all = Some(lacked_by_all.map_or(lacked.clone(), |earlier| &earlier & &lacked));
        }
        Ok(lacked_by_all.unwrap_or_default())
    }

    async fn its_group_lacks(&self, entry: &ReleaseEntry) -> Result<bool> {
        let group = self.catalog.drafter(entry).map(|key| self.home_of(key.group));
        let may_run = |group: &GroupId| {
            !self.config.drained.contains(group)
                || self.config.document.groups.contains_key(group)
                || self.group(*group).is_ok()
        };
        match group.filter(may_run) {
            Some(group) => self.has_handed_over(group, entry).await,
            None => Ok(true),
        }
    }

    /// By the topology, since a name in `public/` may stand for any one of them.
    async fn every_front_lacks(&self, entry: &ReleaseEntry, token: &BearerToken) -> Result<bool> {
        let (tls, nodes) = (self.deployment.tls()?, self.deployment.topology()?.nodes());
        for front in nodes.iter().filter(|it| it.role == Role::Front).map(|it| it.address(Service::Main)) {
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
