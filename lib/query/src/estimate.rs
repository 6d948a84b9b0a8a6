//! Rates, averages and percentiles, with 95% intervals, from a cohort's noisy counters.
//!
//! An interval covers two things: the noise, and the chance of which phones happened to have rows in this release. For
//! the second it assumes the worst, that all of one phone's rows are alike. So it is right for the fleet's underlying
//! rate, and a little wide for most fleets.

use protocol::Slots;
use question::{Formula, Value};
use serde::{Deserialize, Serialize};

use crate::hourly::per_hour;

/// A normal variable is within this many standard deviations of its mean 95 times in 100.
pub const Z_95: f64 = 1.959_964;

/// A best guess, and an interval that holds the truth at least 95 times in 100.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Interval {
    /// The best guess.
    pub value: f64,
    /// The interval's lower end.
    pub low: f64,
    /// Its upper end.
    pub high: f64,
}

/// One column of a released row.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Total {
    /// As released.
    pub value: f64,
    /// Of the noise in it.
    pub variance: f64,
    /// The most that one phone adds to it, with all its uploads in the release.
    pub cap: f64,
}

impl Total {
    /// The interval for its noise alone.
    pub fn interval(self) -> Interval {
        let margin = Z_95 * self.variance.sqrt();
        Interval { value: self.value, low: self.value - margin, high: self.value + margin }
    }

    /// The interval for its noise, and for the chance of which phones added to it.
    pub(crate) fn interval_with_chance(self) -> Interval {
        Self { variance: self.variance + self.cap * self.value.max(0.0), ..self }.interval()
    }

    /// Multiplied by `factor`.
    pub fn scaled(self, factor: f64) -> Self {
        Self { value: factor * self.value, variance: factor.powi(2) * self.variance, ..self }
    }

    /// What it stands for, if it is in some `unit`. Each of its cohort's `uploads` was rounded to that at random.
    pub fn in_full(self, unit: u64, uploads: f64) -> Self {
        let rounding = if unit > 1 { self.value.min(uploads / 4.0).max(0.0) } else { 0.0 };
        Self { variance: self.variance + rounding, cap: self.cap * unit as f64, ..self }.scaled(unit as f64)
    }

    /// Of totals whose noises are independent, and to all of which one phone may add.
    pub fn sum(totals: impl Iterator<Item = Self>) -> Self {
        totals.fold(Self { value: 0.0, variance: 0.0, cap: 0.0 }, |sum, it| Self {
            value: sum.value + it.value,
            variance: sum.variance + it.variance,
            cap: sum.cap + it.cap,
        })
    }
}

impl Interval {
    /// Multiplied by a `factor` that is not negative.
    pub fn scaled(self, factor: f64) -> Self {
        Self { value: factor * self.value, low: factor * self.low, high: factor * self.high }
    }

    /// This and `other`, however their errors are related.
    pub fn plus(self, other: Self) -> Self {
        Self { value: self.value + other.value, low: self.low + other.low, high: self.high + other.high }
    }

    /// Widened until it holds `other`.
    pub(crate) fn reaching(self, other: Self) -> Self {
        Self { low: self.low.min(other.low), high: self.high.max(other.high), ..self }
    }

    /// This less `other`, if the two are independent, as different phones' cohorts are. Each end takes its distance from
    /// the ends that push it that way (the MOVER method), so lopsided intervals stay lopsided.
    pub fn minus(self, other: Self) -> Self {
        let value = self.value - other.value;
        Self {
            value,
            low: value - (self.value - self.low).hypot(other.high - other.value),
            high: value + (self.high - self.value).hypot(other.value - other.low),
        }
    }
}

/// The measure in a `row` of the release for `slots`, whose cohort has these `labels`. `None` if the noise hides whether
/// the cohort has any rows to measure. An estimate for each hour is for [some number of phones](crate::phones_behind).
pub fn estimate(formula: &Formula, row: &[Total], slots: Slots, labels: &[Value]) -> Option<Interval> {
    match formula {
        // It is worked out from the other numbers, by `Released`.
        Formula::Arithmetic(_) => None,
        Formula::Hourly { column, hours_ago, dimension } => {
            let label = dimension.and_then(|at| labels.get(at));
            let is_held = |age: &u32| label.is_none_or(|label| *label == Value::Integer((*age).into()));
            per_hour(
                *row.get(*column)?,
                slots,
                &hours_ago.iter().copied().filter(is_held).collect::<Vec<_>>(),
            )
        }
        Formula::Ratio { numerator, denominator, offset, most_per_row } => {
            let Interval { value, low, high } =
                ratio(*row.get(*numerator)?, *row.get(*denominator)?, *most_per_row)?;
            let offset = *offset as f64;
            Some(Interval { value: value + offset, low: low + offset, high: high + offset })
        }
        Formula::Percentile { quantile, buckets, edges } => {
            let buckets: Vec<_> =
                buckets.iter().map(|column| row.get(*column).copied()).collect::<Option<_>>()?;
            let is_sound = edges.len() == buckets.len() + 1 && edges.is_sorted_by(|a, b| a < b);
            percentile(*quantile, &buckets, edges).filter(|_| is_sound)
        }
    }
}

/// A percentile, with ends that allow for `more` times its rows again, whatever their values. `of_its_rows` works one out without
/// those. Any other `formula` is left as it is.
pub fn percentile_beside(
    more: f64,
    formula: &Formula,
    of_its_rows: impl Fn(&Formula) -> Option<Interval>,
) -> Option<Interval> {
    let found = of_its_rows(formula)?;
    let (Formula::Percentile { quantile, buckets, edges }, true) = (formula, more > 0.0) else {
        return Some(found);
    };
    let at = |quantile: f64| {
        let moved = Formula::Percentile { quantile, buckets: buckets.clone(), edges: edges.clone() };
        (0.0 < quantile && quantile < 1.0).then(|| of_its_rows(&moved)).flatten()
    };
    // They may all be below it, or all above.
    let low = at(quantile * (1.0 + more) - more).map_or(*edges.first()? as f64, |it| it.low);
    let high = at(quantile * (1.0 + more)).map_or(*edges.last()? as f64 - 1.0, |it| it.high);
    Some(found.reaching(Interval { low, high, ..found }))
}

/// Fieller's interval: every `r` for which `a − r·b` is within the noise and chance that it would have if `r` were true.
pub(crate) fn ratio(a: Total, b: Total, most_per_row: Option<u32>) -> Option<Interval> {
    let z2 = Z_95 * Z_95;
    // Chance adds a variance of at most b·r·(linear + square·r).
    let (linear, square, most) = match most_per_row.map(f64::from) {
        Some(most) => (b.cap * most, -b.cap, most),
        None => (a.cap, b.cap, f64::INFINITY),
    };
    // So the interval is where this parabola in r is not above zero.
    let second = b.value * b.value - z2 * (b.variance + b.value * square);
    let first = -2.0 * a.value * b.value - z2 * b.value * linear;
    let constant = a.value * a.value - z2 * a.variance;
    if b.value <= Z_95 * b.variance.sqrt() || second <= 0.0 {
        return None;
    }
    let value = (a.value / b.value).clamp(0.0, most);
    let root = (first * first - 4.0 * second * constant).max(0.0).sqrt();
    let [low, high] = [-root, root].map(|root| ((root - first) / (2.0 * second)).clamp(0.0, most));
    // Noise can put the whole interval below zero. The estimate then claims no more than a numerator of zero would.
    let least_width = (Z_95 * a.variance.sqrt() / b.value).min(most);
    Some(Interval {
        value,
        low: low.min(value).min(most - least_width),
        high: high.max(value).max(least_width),
    })
}

/// Each edge is tested for having the share `quantile` of all values below it. The interval runs from the last edge that
/// surely has less to the first that surely has more, so it assumes nothing of how values are spread inside a bucket.
fn percentile(quantile: f64, buckets: &[Total], edges: &[i64]) -> Option<Interval> {
    let all: f64 = buckets.iter().map(|it| it.value).sum();
    let variance = |buckets: &[Total]| buckets.iter().map(|it| it.variance).sum::<f64>();
    let count = buckets.len();
    if all <= Z_95 * variance(buckets).sqrt() || edges.len() != count + 1 || !(0.0..=1.0).contains(&quantile)
    {
        return None;
    }
    let chance = buckets.first()?.cap * all * quantile * (1.0 - quantile);
    let margin = |below: usize| {
        let noise = variance(&buckets[..below]) * (1.0 - quantile).powi(2)
            + variance(&buckets[below..]) * quantile.powi(2);
        Z_95 * (noise + chance).sqrt()
    };
    let excess =
        (0..=count).map(|edge| buckets[..edge].iter().map(|it| it.value).sum::<f64>() - quantile * all);
    Some(crossing(excess.collect(), |edge| [margin(edge); 2], edges))
}

/// Where the `excess` of the values below each of some `edges`, over a percentile's share of all, passes zero. `margins` gives by
/// how much more and how much less that may truly be, at each edge but the outer two.
pub(crate) fn crossing(mut excess: Vec<f64>, margins: impl Fn(usize) -> [f64; 2], edges: &[i64]) -> Interval {
    let count = edges.len() - 1;
    // Noise can make the running sums fall. Sorting them never increases the error.
    excess.sort_by(f64::total_cmp);
    let surely_below = (1..count).take_while(|edge| excess[*edge] < -margins(*edge)[0]).count();
    let surely_above = (1..count).rev().take_while(|edge| excess[*edge] > margins(*edge)[1]).count();
    let (low, high) = (edges[surely_below] as f64, edges[count - surely_above] as f64 - 1.0);

    let bucket = excess.partition_point(|it| *it <= 0.0).clamp(1, count) - 1;
    let part =
        (-excess[bucket] / (excess[bucket + 1] - excess[bucket]).max(f64::MIN_POSITIVE)).clamp(0.0, 1.0);
    // Each integer stands for the half on either side of it.
    let value = edges[bucket] as f64 - 0.5 + part * (edges[bucket + 1] as f64 - edges[bucket] as f64);
    Interval { value: value.max(low).min(high), low, high }
}
