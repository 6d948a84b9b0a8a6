//! What came of some load, second by second.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::{load::GIVE_UP_AFTER, storm::Attempts, tally::Tally};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Results {
    /// By the second in which the check-ins were due.
    pub by_second: Vec<Fates>,
    /// By the millisecond in which the receipts came.
    pub saved_by_ms: Vec<u32>,
    pub tally: Tally,
    /// How the fetches of tokens ended. One that is `saved` got its signature.
    pub fetches: Fates,
    /// Second copies of uploads that were answered `saved`, as they should be.
    pub duplicates: u64,
    /// Receipts that said `refused` to an upload that was saved, or whose slot had not ended. Each has a token of its own.
    pub wrongly_refused: u64,
    /// Only if phones back off.
    pub attempts: Attempts,
    /// The largest share of a core that any thread of the load used.
    pub busiest: f64,
    /// The CPU time of all those threads.
    pub phones_us: f64,
    /// How many whole phones had each outcome.
    pub whole_phones: BTreeMap<String, u64>,
    /// How many of those outcomes honest servers never cause.
    pub wronged_phones: u64,
}

/// How some check-ins ended.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Fates {
    pub saved: Latencies,
    /// Told to come back later, and certainly not counted.
    pub refused: Latencies,
    pub unanswered: u64,
}

/// Each from when a check-in was due, rounded up by under 1%.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "Vec<(u64, u64)>", from = "Vec<(u64, u64)>")]
pub(crate) struct Latencies(Histogram<u64>);

impl Results {
    /// The longest time without a receipt.
    pub fn longest_gap_ms(&self) -> usize {
        self.saved_by_ms.split(|saved| *saved > 0).map(<[u32]>::len).max().unwrap_or(0)
    }

    /// By the second in which the receipts came.
    pub fn saved_by_s(&self) -> Vec<u32> {
        self.saved_by_ms.chunks(1000).map(|second| second.iter().sum()).collect()
    }

    pub fn absorb(&mut self, other: Self) {
        other.by_second.iter().enumerate().for_each(|(second, fates)| self.due_in(second).absorb(fates));
        other.saved_by_ms.iter().enumerate().for_each(|(ms, saved)| *at(&mut self.saved_by_ms, ms) += saved);
        self.tally.absorb(other.tally);
        self.fetches.absorb(&other.fetches);
        self.attempts.absorb(&other.attempts);
        self.phones_us += other.phones_us;
        for (outcome, count) in other.whole_phones {
            *self.whole_phones.entry(outcome).or_default() += count;
        }
        self.wronged_phones += other.wronged_phones;
        self.duplicates += other.duplicates;
        self.wrongly_refused += other.wrongly_refused;
        self.busiest = self.busiest.max(other.busiest);
    }

    pub fn require_consistent_receipts(&self) -> Result<()> {
        let refused = self.wrongly_refused;
        ensure!(
            refused == 0,
            "{refused} receipts said `refused` to an upload whose token no other had spent"
        );
        let (wronged, outcomes) = (self.wronged_phones, &self.whole_phones);
        ensure!(
            wronged == 0,
            "{wronged} whole phones were wrongly refused, or could not verify the servers: {outcomes:?}"
        );
        Ok(())
    }

    pub fn due_in(&mut self, second: usize) -> &mut Fates {
        at(&mut self.by_second, second)
    }

    pub fn note_receipt(&mut self, since_start: Duration) {
        *at(&mut self.saved_by_ms, since_start.as_millis() as usize) += 1;
    }

    /// Of the check-ins that were due in `seconds`.
    pub fn during(&self, seconds: std::ops::Range<usize>) -> Fates {
        let mut sum = Fates::default();
        self.by_second.iter().take(seconds.end).skip(seconds.start).for_each(|fates| sum.absorb(fates));
        sum
    }
}

impl Fates {
    /// Of them all. A check-in that was not saved counts as [`GIVE_UP_AFTER`].
    pub fn ms(&self, quantile: f64) -> f64 {
        let mut all = self.saved.clone();
        all.add(GIVE_UP_AFTER, self.refused.count() + self.unanswered);
        all.ms(quantile)
    }

    pub fn absorb(&mut self, other: &Self) {
        self.saved.absorb(&other.saved);
        self.refused.absorb(&other.refused);
        self.unanswered += other.unanswered;
    }
}

impl Latencies {
    pub fn add(&mut self, took: Duration, times: u64) {
        if times > 0 {
            self.0.record_n(took.as_micros() as u64, times).expect("the histogram grows as needed");
        }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.0 += &other.0;
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two digits are allowed"))
    }
}

/// Microseconds, each with how often it came.
impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        counts
            .into_iter()
            .for_each(|(us, times)| latencies.add(Duration::from_micros(us.min(u32::MAX.into())), times));
        latencies
    }
}

pub(crate) fn at<T: Default>(list: &mut Vec<T>, index: usize) -> &mut T {
    list.resize_with(list.len().max(index + 1), T::default);
    &mut list[index]
}
