//! A number that noisy measurements bound from either side.

use query::{Interval, Total};

/// A bound gives way to a noisier one that is better by so many standard deviations.
const BETTER: f64 = 3.0;

/// The two bounds, and a best guess. In a sum their noise cancels, and the distance between them does not.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Bounds {
    pub least: Total,
    pub likely: f64,
    pub most: Total,
}

impl Bounds {
    /// Of what `total` measures itself.
    pub fn at(total: Total) -> Self {
        Self { least: total, likely: total.value, most: total }
    }

    /// With another whose noise is independent.
    pub fn plus(self, other: Self) -> Self {
        let sum = |a, b| Total::sum([a, b].into_iter());
        Self {
            least: sum(self.least, other.least),
            likely: self.likely + other.likely,
            most: sum(self.most, other.most),
        }
    }

    /// This share of a `whole`.
    pub fn of(self, whole: Total) -> Self {
        let part = |share: Total| {
            let part = whole.scaled(share.value);
            Total { variance: part.variance + whole.value.powi(2) * share.variance, ..part }
        };
        Self { least: part(self.least), likely: self.likely * whole.value, most: part(self.most) }
    }

    pub fn interval(self) -> Interval {
        let (low, high) = (self.least.interval().low, self.most.interval().high);
        Interval { value: self.likely, low: low.min(self.likely), high: high.max(self.likely) }
    }
}

/// Whether `a` is greater than `b` by more than their noise.
pub(crate) fn is_above(a: Total, b: Total) -> bool {
    a.value - b.value > BETTER * (a.variance + b.variance).sqrt()
}

/// The best of some lower `bounds`. The more precise is preferred, since to take whichever noise has favoured would narrow an
/// interval unduly.
pub(crate) fn greatest(bounds: impl IntoIterator<Item = Total>) -> Total {
    let mut bounds = Vec::from_iter(bounds);
    bounds.sort_by(|a, b| a.variance.total_cmp(&b.variance));
    bounds.into_iter().reduce(|best, it| if is_above(it, best) { it } else { best }).unwrap_or_default()
}

/// The best of some upper `bounds`, likewise.
pub(crate) fn smallest(bounds: impl IntoIterator<Item = Total>) -> Total {
    greatest(bounds.into_iter().map(|it| it.scaled(-1.0))).scaled(-1.0)
}

/// `part` as a share of a positive `whole`, whose noise is independent.
pub(crate) fn ratio(part: Total, whole: Total) -> Total {
    let share = part.scaled(whole.value.recip());
    Total { variance: share.variance + (share.value / whole.value).powi(2) * whole.variance, ..share }
}

pub(crate) fn minus(a: Total, b: Total) -> Total {
    Total::sum([a, b.scaled(-1.0)].into_iter())
}

pub(crate) fn exactly(value: f64) -> Total {
    Total { value, ..Total::default() }
}
