//! What one cohort's own pair of totals shows, with nothing borrowed from other cohorts.
//!
//! These intervals hold whatever the cohort's ratio of true to narrow counts is, up to the wide cap. See
//! journal/intervals-for-each-cohort.md.

use crate::{Interval, Total, Z_95, estimate::ratio};

/// One count under its two caps. Each total's `cap`, times its value, bounds the sum of the squares of what phones sent.
#[derive(Clone, Copy)]
pub(crate) struct Paired {
    /// Unbiased, and noisy.
    wide: Total,
    /// Precise, and never above the truth but for its noise.
    narrow: Total,
}

impl Paired {
    /// From totals whose `cap`s are those of one upload.
    pub fn new(wide: Total, narrow: Total) -> Self {
        // The square of a count is at most `narrow.cap` for each event within that cap, and both caps for each beyond.
        let within = narrow.value.max(0.0);
        let all = wide.value.max(within).max(1.0);
        let cap = (narrow.cap + wide.cap * (all - within) / all).min(wide.cap);
        Self { wide: Total { cap, ..wide }, narrow }
    }

    /// `borrowed`, with ends that hold for this cohort. `interval` gives that of one total.
    ///
    /// The narrow total's lower end can be too high only if the truth is near that total. Its upper end then saves as many
    /// intervals as the lower one loses, so neither total needs more than its usual margin.
    pub fn around(self, borrowed: Interval, interval: impl Fn(Total) -> Interval) -> Interval {
        let (wide, narrow) = (borrowed.reaching(interval(self.wide)), interval(self.narrow));
        Interval { low: wide.low.max(narrow.low).min(wide.value), high: wide.high.max(narrow.high), ..wide }
    }

    /// `count`, with an upper end that allows for so many `unseen` events beyond the wide cap.
    ///
    /// If there are none, that end then misses less than 2.5% of the time, and the lower one may miss that much more often.
    /// If there are some, the lower end misses less instead. Near the narrow total those misses are [spent](Self::around).
    pub fn allowing_for(
        self,
        unseen: f64,
        count: Interval,
        interval: impl Fn(Total) -> Interval,
    ) -> Interval {
        let wide = interval(self.wide);
        let deviation = (wide.high - wide.value) / Z_95;
        let is_far_above = deviation > 0.0 && wide.value - self.narrow.value > 2.0 * Z_95 * deviation;
        // This is just under the `x` for which Φ(x − 1.96) + Φ(−1.96 − unseen / deviation) is 5%.
        let spare = if is_far_above { 0.31 * (1.0 - (-3.0 * unseen / deviation).exp()) } else { 0.0 };
        Interval { low: (count.low + spare * deviation).min(count.value), high: count.high + unseen, ..count }
    }

    /// This count over `other`, which cannot be above `most_per_row`.
    pub fn over(self, other: Self, most_per_row: Option<u32>) -> Option<Interval> {
        // The choice goes by the narrow total, so that it does not favour any noise in the wide ones.
        let is_large = other.narrow.value > 2.0 * Z_95 * other.wide.variance.sqrt();
        ratio(self.wide, other.wide, most_per_row).filter(|_| is_large).or_else(|| {
            let [above, below] = [self, other].map(Self::count);
            let most = most_per_row.map_or(f64::INFINITY, f64::from);
            let (low, high) = (above.low.max(0.0) / below.high, above.high.max(1.0) / below.low.max(0.0));
            let (low, high) = (low.clamp(0.0, most), high.min(most));
            (low <= high && high.is_finite()).then_some(Interval { value: low, low, high })
        })
    }

    fn count(self) -> Interval {
        let value = self.wide.value.max(self.narrow.value);
        self.around(Interval::exactly(value), Total::interval_with_chance)
    }
}
