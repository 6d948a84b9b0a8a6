//! Draining beside a group that is down. The log does not show that, since its keys stay on offer for up to two days.

use std::collections::BTreeSet;

use anyhow::Result;
use protocol::{Close, Closing, Entry, GroupId, Slot, Slots};

use crate::{NodeStatus, Operator, Survey, survey::persist};

/// A phone whose view still offers a key may seal for the present slot, or by its own clock for the next.
const SLOTS_IN_USE: u32 = 2;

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

    /// If the drained Raft `group` is down, logs as unused the coming slots of its keys that are no longer on offer. If it came back
    /// on empty disks, it could not tell that they were, and would lose those hours for every group.
    pub(crate) async fn close_coming_slots_if_down(&self, group: GroupId) -> Result<()> {
        let (catalog, now) = (&self.catalog, Slot::at(self.catalog.position().time()));
        let mut closes = Vec::new();
        for key in self.keys_of(group).filter(|key| key.slots.end > now.plus(SLOTS_IN_USE)) {
            let offers =
                key.slots.iter().filter(|slot| *slot >= now).filter_map(|slot| catalog.current_offer(slot));
            let slots = key.slots.within(Slots { start: now.plus(SLOTS_IN_USE), ..key.slots });
            if offers.flat_map(|offer| offer.keys()).all(|offered| offered.public != key.public)
                && self.drained_from(group).is_none_or(|day| day <= slots.start.day())
                && slots.iter().all(|slot| catalog.closing(&key.public, slot).is_none())
            {
                closes.push(Entry::Close(Close { key: key.public, slots, closing: Closing::Unused }));
            }
        }
        if closes.is_empty()
            || self.config.document.is_shard(group)
            || self.is_any_running(&[group].into()).await?
        {
            return Ok(());
        }
        persist(|| self.ledger.append(&closes)).await
    }
}
