//! The leader follows the ledger, closes slots as witnessed time passes, and logs what it has closed.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use protocol::{Entry, Hash, MAX_ENTRY_BYTES, Slot};

use crate::{
    node::{Node, Setback, random},
    state::Command,
};

/// How long the group must have been able to commit before it closes a slot that is due. After an outage this
/// lets the phones that were retrying get in. It also outlasts a ledger replica that has lost touch, so by its
/// end the time that we hold is no older than our own recovery.
const STEADY_FOR: Duration = Duration::from_secs(2);
/// A longer silence than this, such as a pause of the process, starts that wait again.
const LONGEST_GAP: Duration = Duration::from_millis(1500);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A new group reads the whole log, which need not fit in one command.
const ENTRIES_PER_COMMAND: usize = replica::MAX_COMMAND_BYTES / 2 / MAX_ENTRY_BYTES;

/// The witnessed times seen during an unbroken run of contact with the ledger and with a quorum.
#[derive(Default)]
struct Steadiness {
    seen: VecDeque<(Instant, u64)>,
}

/// Runs until dropped, which is when this replica stops leading.
pub(crate) async fn follow(node: &Node) {
    let mut steadiness = Steadiness::default();
    let mut complained = false;
    loop {
        match step(node, &mut steadiness).await {
            Ok(()) => complained = false,
            Err(why) => {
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
    let (advance, _) = node.ledger.follow(position.clone(), &node.trust.ledger).await?;
    let (time, has_entries) = (advance.time(), !advance.entries().is_empty());
    if has_entries || time > position.time() {
        for page in advance.pages(ENTRIES_PER_COMMAND) {
            node.replica.propose(Command::Follow(page)).await?;
        }
    }
    if has_entries {
        node.news.notify_one();
    }
    if !node.replica.status().in_touch {
        return Err(replica::Unavailable::NoQuorum.into());
    }
    let Some(settled_time) = steadiness.note(Instant::now(), time) else { return Ok(()) };

    if node.replica.read(|state| state.is_in_doubt())? {
        tracing::warn!("acknowledged uploads may have been lost; the slots that were open are marked lost");
        node.replica.propose(Command::GiveUpDoubtfulSlots).await?;
    }
    let before = Slot::first_not_due(settled_time);
    if node.replica.read(|state| state.has_open_slot_before(before))? {
        node.replica.propose(Command::Close { before, mark: Hash(*random()) }).await?;
    }
    let closes = node.replica.read(|state| state.unlogged_closes(node.group))?;
    if !closes.is_empty() {
        node.ledger.append(&closes.into_iter().map(Entry::Close).collect::<Vec<_>>()).await?;
    }
    Ok(())
}

impl Steadiness {
    /// Notes that it is `time` at `now`. Returns the latest time that was seen [`STEADY_FOR`] ago in this run.
    fn note(&mut self, now: Instant, time: u64) -> Option<u64> {
        if self.seen.back().is_some_and(|(last, _)| now - *last > LONGEST_GAP) {
            self.seen.clear();
        }
        self.seen.push_back((now, time));
        let settled = self.seen.partition_point(|(at, _)| now - *at >= STEADY_FOR).checked_sub(1)?;
        self.seen.drain(..settled);
        Some(self.seen[0].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_settles_only_after_two_unbroken_seconds() {
        let (start, mut steadiness) = (Instant::now(), Steadiness::default());
        let mut note = |second, time| steadiness.note(start + Duration::from_secs(second), time);
        assert_eq!([note(0, 10), note(1, 20), note(2, 30), note(3, 40)], [None, None, Some(10), Some(20)]);
        assert_eq!([note(9, 50), note(10, 60), note(11, 70)], [None, None, Some(50)]);
    }
}
