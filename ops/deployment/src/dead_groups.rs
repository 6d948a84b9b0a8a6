//! Draining beside a group that is down. The log does not show that, since its keys stay on offer for up to two days.

use std::collections::BTreeSet;

use anyhow::Result;
use protocol::GroupId;

use crate::{NodeStatus, Operator, Survey};

impl Survey {
    /// Whether any of `groups` has a leader, or a node that takes uploads.
    pub(crate) async fn is_any_running(&self, groups: &BTreeSet<GroupId>) -> Result<bool> {
        Ok(self
            .statuses_of(groups)
            .await?
            .iter()
            .any(|it| it.is_leader() || it.replica.is_none() && it.takes_uploads()))
    }

    /// What those of their machines say that answer.
    pub(crate) async fn statuses_of(&self, groups: &BTreeSet<GroupId>) -> Result<Vec<NodeStatus>> {
        let mut nodes = self.deployment.topology()?.nodes();
        nodes.retain(|node| node.group.is_some_and(|group| groups.contains(&group)));
        Ok(Operator::new(&self.deployment)?.patient_statuses(&nodes).await.into_iter().flatten().collect())
    }
}
