//! Giving up a slot that no node can count, so that its shard can go on.

use anyhow::{Context, Result, ensure};
use protocol::{Close, Closing, Entry, GroupId, Slot, Slots};
use segment::Segments;

use crate::{Operator, Role, Survey};

impl Survey {
    /// Logs `slot` of `shard` as lost, if every node of its home has tried to count it and failed. That cannot be taken back.
    pub async fn give_up(&mut self, shard: GroupId, slot: Slot) -> Result<()> {
        ensure!(
            self.config.document.is_shard(shard),
            "group {shard} is no shard of nodes; see `tally group list`"
        );
        let (catalog, mut segments, number) = (&self.catalog, Segments::default(), slot.0);
        catalog.entries().iter().try_for_each(|entry| segments.push(entry))?;
        ensure!(
            slot < segments.finished_below(),
            "slot {number} has not finished, so no node has tried to count it"
        );
        let keys = catalog.keys().filter(|key| key.group == shard && key.slots.contains(slot));
        let mut open =
            Vec::from_iter(keys.map(|key| key.public).filter(|key| catalog.closing(key, slot).is_none()));
        ensure!(!open.is_empty(), "slot {number} of group {shard} is closed already");
        let (known, operator) = (self.deployment.topology()?.nodes(), Operator::new(&self.deployment)?);
        let home = node::home_nodes(&self.config, shard);
        let home = self.config.document.nodes().filter(|(id, _)| home.contains(&segment::NodeId(*id)));
        for (_, configuration::Node { machine, .. }) in home {
            let may_yet = || format!("{machine} may yet count slot {number}");
            let node = known.iter().find(|it| it.role == Role::Aggregator && it.machine == *machine);
            let node =
                node.with_context(|| format!("{}, and this copy of the topology lacks it", may_yet()))?;
            let status = operator.status(node).await.with_context(|| {
                format!(
                    "{}: start it, or if it will never return, run `tally machine lost {machine}`",
                    may_yet()
                )
            })?;
            open.retain(|key| status.uncountable.contains(&(*key, slot)));
            ensure!(
                !open.is_empty(),
                "{}, since it has not found that it cannot; see `tally status`",
                may_yet()
            );
        }
        let lose = |key| Entry::Close(Close { key, slots: Slots::starting(slot, 1), closing: Closing::Lost });
        let losses = open.into_iter().map(lose);
        // A loss overrides a close, so the ledger refuses it if a count has ended meanwhile.
        Ok(self.ledger.append_fenced(&Vec::from_iter(losses), shard, catalog.position().size()).await?)
    }
}
