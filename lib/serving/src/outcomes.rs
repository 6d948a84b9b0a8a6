//! Counting a site's answers by kind.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use transport::Metrics;

/// A count for each of a fixed list of names, the last of which stands for all others.
pub struct Outcomes(Vec<(&'static str, AtomicU64)>);

impl Outcomes {
    /// All at zero.
    pub fn new(names: &[&'static str]) -> Self {
        Self(names.iter().map(|name| (*name, 0.into())).collect())
    }

    /// Adds one.
    pub fn count(&self, outcome: &str) {
        if let Some((_, count)) = self.0.iter().find(|(name, _)| *name == outcome).or(self.0.last()) {
            count.fetch_add(1, Relaxed);
        }
    }

    /// How many there have been of `outcome`.
    pub fn total(&self, outcome: &str) -> u64 {
        self.0.iter().find(|(name, _)| *name == outcome).map_or(0, |(_, count)| count.load(Relaxed))
    }

    /// Writes them as the counter `name`, labelled by outcome.
    pub fn measure(&self, metrics: &mut Metrics, name: &str, help: &str) {
        let counts = self.0.iter().map(|(outcome, count)| (outcome, count.load(Relaxed)));
        metrics.counters(name, help, "outcome", counts);
    }
}
