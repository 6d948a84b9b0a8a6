//! Reading a sealed segment from its seal backwards, which is the only direction in which each batch can be trusted at once.

use std::{collections::VecDeque, ops::RangeInclusive};

use futures_util::{StreamExt, stream};
use protocol::Slot;
use segment::{Batch, BatchError, BatchName, SegmentId, Vote};

use crate::node::Setback;

/// Batches that are fetched together. A store may be a long round trip away.
const READ_AHEAD: usize = 64;

/// The batches of a chain that may hold uploads of one slot, last first.
pub(super) struct Chain {
    segment: SegmentId,
    slot: Slot,
    tip: Option<Vote>,
    ahead: VecDeque<Batch>,
    /// With an outline, the tips to go to after that one.
    later: Option<VecDeque<Vote>>,
    met: Vec<(Vote, RangeInclusive<Slot>)>,
}

/// Which slots a chain's batches hold, as a reading for the slot `from` found. Later slots need read only their own.
pub(super) struct Outline {
    from: Slot,
    batches: Vec<(Vote, RangeInclusive<Slot>)>,
}

pub(super) enum Link {
    Batch(Box<Batch>),
    /// No store has the next one.
    Missing,
    End,
}

impl Chain {
    pub fn new(segment: SegmentId, seal: Vote, slot: Slot) -> Self {
        Self { segment, slot, tip: Some(seal), ahead: VecDeque::new(), later: None, met: Vec::new() }
    }

    /// Passes over the batches that by the `outline` of this chain hold nothing of the slot.
    pub fn follow(&mut self, outline: &Outline) {
        if outline.from <= self.slot {
            let mut tips = outline.batches.iter().filter(|it| it.1.contains(&self.slot)).map(|it| it.0);
            (self.tip, self.later) = (tips.next(), Some(tips.collect()));
        }
    }

    /// What it found, if it has passed over nothing and has reached the [end](Link::End).
    pub fn into_outline(self) -> Option<Outline> {
        (self.later.is_none() && self.wanted().is_none())
            .then_some(Outline { from: self.slot, batches: self.met })
    }

    /// `fetch` gives `None` if no store has that batch.
    pub async fn next<F: Future<Output = Result<Option<Batch>, Setback>>>(
        &mut self,
        fetch: impl Fn(BatchName) -> F,
    ) -> Result<Link, Setback> {
        let Some(tip) = self.wanted() else { return Ok(Link::End) };
        let wanted = self.segment.last_batch(tip);
        if self.ahead.front().is_none_or(|batch| batch.name() != wanted) {
            let mut batches = stream::iter(self.names_from(wanted)).map(fetch).buffered(READ_AHEAD);
            let Some(first) = batches.next().await.transpose()?.flatten() else { return Ok(Link::Missing) };
            let mut previous = first.previous();
            self.ahead = [first].into();
            while (self.later.is_some() || previous.is_some_and(|tip| tip.ballot == wanted.ballot))
                && let Some(Ok(Some(batch))) = batches.next().await
            {
                previous = batch.previous();
                self.ahead.push_back(batch);
            }
        }
        let batch =
            self.ahead.pop_front().filter(|batch| batch.tip() == tip).ok_or(BatchError::OffTheChain)?;
        self.tip = self.later.as_mut().map_or(batch.previous(), VecDeque::pop_front);
        let slots = batch.sections().iter().map(|section| section.header.slot);
        self.met.extend(slots.clone().min().zip(slots.max()).map(|(first, last)| (tip, first..=last)));
        Ok(Link::Batch(batch.into()))
    }

    /// A segment's first batch is empty, and an end gives the highest slot so far.
    fn wanted(&self) -> Option<Vote> {
        self.tip.filter(|tip| tip.end.length > 1 && tip.end.slot >= self.slot.0.into())
    }

    fn names_from(&self, first: BatchName) -> Vec<BatchName> {
        match &self.later {
            Some(tips) => [first]
                .into_iter()
                .chain(tips.iter().map(|it| self.segment.last_batch(*it)))
                .take(READ_AHEAD)
                .collect(),
            // All but the first are guesses, which are wrong where the chain passes to an earlier ballot.
            None => {
                (1..=first.index).rev().take(READ_AHEAD).map(|index| BatchName { index, ..first }).collect()
            }
        }
    }
}
