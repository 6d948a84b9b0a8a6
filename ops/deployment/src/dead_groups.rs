//! Draining a group that is down, or may go down later. The log does not show that, since its keys stay on offer for up to two days.

use std::collections::BTreeSet;

use anyhow::Result;
use ledger_client::unverified::last_slot_in_use;
use protocol::{Close, Closing, Entry, GroupId, Slot, Slots};

use crate::{NodeStatus, Operator, Survey, survey::persist};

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

    /// Logs as unused the coming slots of the drained Raft `group`'s keys that are no longer on offer. If it ever came back on empty
    /// disks, it could not tell that they were, and would lose those hours for every group.
    pub(crate) async fn close_coming_slots(&self, group: GroupId) -> Result<()> {
        if self.config.document.is_shard(group) {
            return Ok(());
        }
        let (catalog, statuses) = (&self.catalog, self.statuses_of(&[group].into()).await?);
        // A host of an earlier release takes an upload for any slot, and would answer such a close with a loss.
        if statuses.iter().any(|it| it.witnessed_time.is_some() && it.last_used_slot.is_none())
            && statuses.iter().any(NodeStatus::is_leader)
        {
            return Ok(());
        }
        let (time, used) = (catalog.position().time(), statuses.iter().filter_map(|it| it.last_used_slot));
        let (start, mut closes) = (used.fold(last_slot_in_use(time), Slot::max).plus(1), Vec::new());
        for key in self.keys_of(group).filter(|key| key.slots.end > start) {
            let ahead = key.slots.iter().filter(|slot| *slot >= Slot::at(time));
            let mut offered = ahead.filter_map(|slot| catalog.current_offer(slot)).flat_map(|it| it.keys());
            let slots = key.slots.within(Slots { start, ..key.slots });
            if offered.all(|offered| offered.public != key.public)
                && self.drained_from(group).is_none_or(|day| day <= slots.start.day())
                && slots.iter().all(|slot| catalog.closing(&key.public, slot).is_none())
            {
                closes.push(Entry::Close(Close { key: key.public, slots, closing: Closing::Unused }));
            }
        }
        if closes.is_empty() { Ok(()) } else { persist(|| self.ledger.append(&closes)).await }
    }
}
