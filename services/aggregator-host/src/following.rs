//! The leader follows the ledger, closes slots as witnessed time passes, and logs what it has closed.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use protocol::{Closing, Entry, Hash, MAX_ENTRY_BYTES, Slot};

use crate::{
    node::{Node, Setback},
    state::Command,
};

/// How long a witnessed time must have been known before slots are closed by it. When witnessed time leaps, as it does after an outage of
/// the ledger, this lets in the uploads that were on their way.
const STEADY_FOR: Duration = Duration::from_secs(2);
/// A longer silence than this, such as a pause of the process, starts that wait again.
const LONGEST_GAP: Duration = Duration::from_millis(1500);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A new group reads the whole log, which need not fit in one command.
const ENTRIES_PER_COMMAND: usize = replica::MAX_COMMAND_BYTES / 2 / MAX_ENTRY_BYTES;

/// The slot of the witnessed time, at each moment of an unbroken run of contact with the ledger and with a quorum.
#[derive(Default)]
struct Steadiness {
    seen: VecDeque<(Instant, Slot)>,
}

/// Runs until dropped, which is when this replica stops leading.
pub(crate) async fn follow(node: &Node) {
    let mut steadiness = Steadiness::default();
    // Until its first sealing key, a group has no state that could take in the ledger.
    while !node.replica.read(|state| state.sealing_key().is_some()).unwrap_or(false) {
        tokio::time::sleep(RETRY_PAUSE).await;
    }
    let (mut duty, mut complained) = (node.replica.duty("follow the ledger"), false);
    loop {
        match step(node, &mut steadiness).await {
            Ok(()) => {
                complained = false;
                duty.done();
            }
            Err(why) => {
                duty.failed(&why);
                if !std::mem::replace(&mut complained, true) {
                    tracing::warn!("slots stay open until the ledger can be followed: {why}");
                }
                steadiness = Steadiness::default();
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
    }
}

async fn step(node: &Node, steadiness: &mut Steadiness) -> Result<(), Setback> {
    let position = node.replica.read(|state| state.catalog().position().clone())?;
    let (advance, witnessed) = node.ledger.follow(position.clone(), &node.trust.ledger).await?;
    let (time, has_entries) = (advance.time(), !advance.entries().is_empty());
    if has_entries || time > position.time() {
        for page in advance.pages(ENTRIES_PER_COMMAND) {
            // Only the last page of a long update has a time.
            let checkpoint = (page.time() > 0).then(|| witnessed.note().to_owned());
            node.replica.propose(Command::Follow(page, checkpoint)).await?;
        }
    }
    if has_entries {
        node.news.notify_one();
    }
    if !node.replica.status().in_touch {
        return Err(replica::Unavailable::NoQuorum.into());
    }
    if !node.replica.read(|state| state.has_taken_over())? {
        return Ok(());
    }
    if node.replica.read(|state| state.is_in_doubt())? {
        tracing::warn!(
            "acknowledged uploads may have been lost; any slots that they can be in are marked lost"
        );
        node.replica.propose(Command::GiveUpDoubtfulSlots).await?;
    }
    let now = node.replica.read(|state| Slot::at(state.catalog().position().time()))?;
    let first_not_due = |steady: Slot| probe::first_not_due(steady.time(), *node.floor.borrow());
    if let Some(before) = steadiness.note(Instant::now(), now).map(first_not_due)
        && node.replica.read(|state| state.has_open_slot_before(before))?
    {
        let mark = Hash(*platform::Seed::generate().bytes());
        node.replica.propose(Command::Close { before, mark }).await?;
    }
    while node.replica.read(|state| state.has_leftovers())? {
        node.replica.propose(Command::CountLeftovers).await?;
    }
    let (closes, watermark, read) = node.replica.read(|state| {
        (state.unlogged_closes(node.group), state.watermark(), state.catalog().position().size())
    })?;
    if !closes.is_empty() {
        // Commit point. Another copy of the group may have taken over the register, and saved uploads in these slots.
        if !node.register.confirm(&node.replica, watermark).await {
            return Err(
                format!("too few witnesses have stored its watermark{}", node.register.troubles()).into()
            );
        }
        let has_unused = closes.iter().any(|close| close.closing == Closing::Unused);
        let entries: Vec<_> = closes.into_iter().map(Entry::Close).collect();
        if has_unused {
            // Releases leave such slots out. However late this arrives, it must not follow the watermark that a later start
            // reads back before it counts, since that start may hold the key.
            node.ledger.append_fenced(&entries, node.group, read).await?;
        } else {
            node.ledger.append(&entries).await?;
        }
    }
    Ok(())
}

impl Steadiness {
    /// Notes that witnessed time is in `slot` at `now`. Returns where it was [`STEADY_FOR`] ago in this run.
    fn note(&mut self, now: Instant, slot: Slot) -> Option<Slot> {
        if self.seen.back().is_some_and(|(last, _)| now - *last > LONGEST_GAP) {
            self.seen.clear();
        }
        self.seen.push_back((now, slot));
        let settled = self.seen.partition_point(|(at, _)| now - *at >= STEADY_FOR).checked_sub(1)?;
        self.seen.drain(..settled);
        Some(self.seen[0].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_is_closed_only_after_two_unbroken_seconds() {
        let (start, mut steadiness) = (Instant::now(), Steadiness::default());
        let mut note = |second, slot| {
            steadiness.note(start + Duration::from_secs(second), Slot(slot)).map(|slot| slot.0)
        };
        assert_eq!([note(0, 10), note(1, 20), note(2, 30), note(3, 40)], [None, None, Some(10), Some(20)]);
        assert_eq!([note(9, 50), note(10, 60), note(11, 70)], [None, None, Some(50)]);
    }
}
