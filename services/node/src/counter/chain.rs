//! Reading a sealed segment from its seal backwards, which is the only direction in which each batch can be trusted at once.

use std::collections::VecDeque;

use futures_util::{StreamExt, stream};
use protocol::Slot;
use segment::{Batch, BatchError, BatchName, SegmentId, Vote};

use crate::node::Setback;

/// The most batches that are fetched together. A store may be a long round trip away.
const READ_AHEAD: usize = 64;

/// The batches of a chain that may hold uploads of one slot, last first.
pub(super) struct Chain {
    segment: SegmentId,
    slot: Slot,
    tip: Option<Vote>,
    ahead: VecDeque<Batch>,
    /// How many to fetch next: twice as many as came last time. Each may cost a handshake, so stores that
    /// are too busy to answer must not be asked for as many again.
    window: usize,
}

pub(super) enum Link {
    Batch(Box<Batch>),
    /// No store has the next one.
    Missing,
    End,
}

impl Chain {
    pub fn new(segment: SegmentId, seal: Vote, slot: Slot) -> Self {
        Self { segment, slot, tip: Some(seal), ahead: VecDeque::new(), window: 1 }
    }

    /// `fetch` gives `None` if no store has that batch. It is also told whether that is only a guess, for which it may ask just one.
    pub async fn next<F: Future<Output = Result<Option<Batch>, Setback>>>(
        &mut self,
        fetch: impl Fn(BatchName, bool) -> F,
    ) -> Result<Link, Setback> {
        // A segment's first batch is empty, and an end gives the highest slot so far.
        let may_hold_more = |tip: &Vote| tip.end.length > 1 && tip.end.slot >= self.slot.0.into();
        let Some(tip) = self.tip.filter(may_hold_more) else { return Ok(Link::End) };
        let wanted = self.segment.last_batch(tip);
        if self.ahead.front().is_none_or(|batch| batch.name() != wanted) {
            // All but the first are guesses, which are wrong where the chain passes to an earlier ballot.
            let window = std::mem::replace(&mut self.window, 1);
            let names = (1..=wanted.index).rev().take(window).map(|index| BatchName { index, ..wanted });
            let mut batches = stream::iter(names).map(|name| fetch(name, name != wanted)).buffered(window);
            let Some(first) = batches.next().await.transpose()?.flatten() else { return Ok(Link::Missing) };
            let mut previous = first.previous();
            self.ahead = [first].into();
            while previous.is_some_and(|tip| tip.ballot == wanted.ballot)
                && let Some(Ok(Some(batch))) = batches.next().await
            {
                previous = batch.previous();
                self.ahead.push_back(batch);
            }
            self.window = READ_AHEAD.min(2 * self.ahead.len());
        }
        let batch =
            self.ahead.pop_front().filter(|batch| batch.tip() == tip).ok_or(BatchError::OffTheChain)?;
        self.tip = batch.previous();
        Ok(Link::Batch(batch.into()))
    }
}
