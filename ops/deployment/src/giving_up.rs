//! Giving up a slot that no node can count, so that its shard can go on.

use anyhow::{Result, bail, ensure};
use protocol::{Close, Closing, Entry, GroupId, Slot, Slots};
use segment::Segments;

use crate::Survey;

impl Survey {
    /// Logs `slot` of `shard` as lost, if it is the one that a count is due for. That cannot be taken back.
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
        let keys = Vec::from_iter(catalog.keys().filter(|key| key.group == shard));
        let first_open = |build| {
            let slots = keys.iter().filter(|key| key.build() == build).filter_map(|key| {
                key.slots.iter().find(|slot| catalog.closing(&key.public, *slot).is_none())
            });
            slots.min()
        };
        let mut open = keys.clone();
        open.retain(|key| key.slots.contains(slot) && catalog.closing(&key.public, slot).is_none());
        let Some(due) = open.iter().filter_map(|key| first_open(key.build())).max() else {
            bail!("slot {number} of group {shard} is closed already");
        };
        ensure!(due == slot, "slot {number} only waits for slot {}; see `tally status`", due.0);
        let lose = |key| Entry::Close(Close { key, slots: Slots::starting(slot, 1), closing: Closing::Lost });
        let losses =
            open.iter().filter(|key| first_open(key.build()) == Some(slot)).map(|key| lose(key.public));
        // A loss overrides a close, so the ledger refuses it if a count has ended meanwhile.
        Ok(self.ledger.append_fenced(&Vec::from_iter(losses), shard, catalog.position().size()).await?)
    }
}
