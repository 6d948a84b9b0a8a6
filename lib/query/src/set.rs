//! Sets of integers, to which any mix of AND, OR and NOT on one column boils down.

/// Runs of integers with both ends included: in order, and never touching.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Set(Vec<(i64, i64)>);

impl Set {
    pub fn between(low: i64, high: i64) -> Self {
        Self::of([(low, high)])
    }

    /// The union of any runs. One that runs backwards is empty.
    pub fn of(runs: impl IntoIterator<Item = (i64, i64)>) -> Self {
        let mut runs: Vec<_> = runs.into_iter().filter(|(low, high)| low <= high).collect();
        runs.sort_unstable();
        runs.dedup_by(|next, kept| {
            let touches = next.0 <= kept.1.saturating_add(1);
            if touches {
                kept.1 = kept.1.max(next.1);
            }
            touches
        });
        Self(runs)
    }

    pub fn or(&self, other: &Self) -> Self {
        Self::of(self.0.iter().chain(&other.0).copied())
    }

    pub fn and(&self, other: &Self) -> Self {
        self.not().or(&other.not()).not()
    }

    pub fn not(&self) -> Self {
        let starts = [Some(i64::MIN)].into_iter().chain(self.0.iter().map(|(_, high)| high.checked_add(1)));
        let ends = self.0.iter().map(|(low, _)| low.checked_sub(1)).chain([Some(i64::MAX)]);
        Self::of(starts.zip(ends).filter_map(|(start, end)| start.zip(end)))
    }

    /// The least and the greatest member.
    pub fn ends(&self) -> Option<(i64, i64)> {
        Some((self.0.first()?.0, self.0.last()?.1))
    }

    pub fn members(&self) -> impl Iterator<Item = i64> {
        self.0.iter().flat_map(|&(low, high)| low..=high)
    }
}
