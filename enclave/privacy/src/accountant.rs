//! What a job has spent. A phone's upload lies in one window, so each window has the whole budget to itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::Fraction;
use crate::fraction::Sum;

/// Admits a job's releases while the shares charged to each window sum to at most 1.
///
/// It is deterministic: everyone who replays the log's releases in order reaches the same verdicts.
/// Its size grows with the releases accepted, whatever the number of windows.
#[derive(Clone, Debug)]
pub struct Accountant {
    windows: u32,
    /// What is spent on each window from this one up to the next key. Nothing before the first key.
    spent: BTreeMap<u32, Sum>,
    released: BTreeSet<(u32, u32)>,
}

/// The accountant's verdict on a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Charge {
    /// The share is now spent. Noise may be drawn, once.
    Accepted,
    /// This range was accepted before. Only that release's numbers may be served, whatever share is asked.
    Replayed,
    /// The range is empty, lies outside the job, or has a window that cannot afford it. Nothing was spent.
    Refused,
}

impl Accountant {
    /// For a job whose windows are `0..windows`, with nothing spent.
    pub fn new(windows: u32) -> Self {
        Self { windows, spent: BTreeMap::new(), released: BTreeSet::new() }
    }

    /// Spends `share` of every one of `windows`, or of none. The caller sees to it that they are closed.
    pub fn charge(&mut self, windows: Range<u32>, share: Fraction) -> Charge {
        let Range { start, end } = windows;
        if start >= end || end > self.windows {
            return Charge::Refused;
        }
        if self.released.contains(&(start, end)) {
            return Charge::Replayed;
        }
        let steps = std::iter::once(start).chain(self.spent.range(start + 1..end).map(|(&window, _)| window));
        let raised: Option<Vec<_>> = steps.map(|at| Some((at, self.spent_on(at).plus(share)?))).collect();
        let Some(raised) = raised else { return Charge::Refused };
        self.spent.insert(end, self.spent_on(end));
        self.spent.extend(raised);
        self.released.insert((start, end));
        Charge::Accepted
    }

    fn spent_on(&self, window: u32) -> Sum {
        self.spent.range(..=window).next_back().map_or(Sum::ZERO, |(_, &sum)| sum)
    }
}
