//! Which of a segment's batches a store has.

use register::Ballot;
use serde::{Deserialize, Serialize};

/// A set of ballots and indexes, held as runs. A store that has missed nothing lists one run for each ballot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<Run>", into = "Vec<Run>")]
pub struct Listing {
    runs: Vec<Run>,
    /// Whether the process that lists has run since before the segment opened, and has lost none of its batches. Its list then has
    /// all that this store ever confirmed, whatever became of any other disk. This is no part of the encoding.
    pub is_firsthand: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Run {
    ballot: Ballot,
    first: u64,
    last: u64,
}

impl Listing {
    /// Whether it has that batch.
    pub fn contains(&self, ballot: Ballot, index: u64) -> bool {
        self.find(ballot, index).is_some()
    }

    /// Each run's ballot and indexes, in order.
    pub fn runs(&self) -> impl Iterator<Item = (Ballot, std::ops::RangeInclusive<u64>)> {
        self.runs.iter().map(|run| (run.ballot, run.first..=run.last))
    }

    pub(crate) fn remove(&mut self, ballot: Ballot, index: u64) {
        let Some(place) = self.find(ballot, index) else { return };
        self.is_firsthand = false;
        let run = self.runs[place];
        let before = (run.first < index).then(|| Run { last: index - 1, ..run });
        let after = (index < run.last).then(|| Run { first: index + 1, ..run });
        self.runs.splice(place..=place, before.into_iter().chain(after));
    }

    fn find(&self, ballot: Ballot, index: u64) -> Option<usize> {
        let place = self.runs.partition_point(|run| (run.ballot, run.last) < (ballot, index));
        self.runs.get(place).filter(|run| run.ballot == ballot && run.first <= index).map(|_| place)
    }
}

impl Run {
    fn is_apart_from(&self, next: &Self) -> bool {
        (self.ballot, self.last.saturating_add(1)) < (next.ballot, next.first)
    }
}

impl FromIterator<(Ballot, u64)> for Listing {
    fn from_iter<T: IntoIterator<Item = (Ballot, u64)>>(batches: T) -> Self {
        let (mut batches, mut runs) = (Vec::from_iter(batches), Vec::<Run>::new());
        batches.sort_unstable();
        for (ballot, index) in batches {
            let new = Run { ballot, first: index, last: index };
            match runs.last_mut() {
                Some(run) if !run.is_apart_from(&new) => run.last = index,
                _ => runs.push(new),
            }
        }
        Self { runs, is_firsthand: false }
    }
}

impl From<Listing> for Vec<Run> {
    fn from(listing: Listing) -> Self {
        listing.runs
    }
}

impl TryFrom<Vec<Run>> for Listing {
    type Error = &'static str;

    fn try_from(runs: Vec<Run>) -> Result<Self, Self::Error> {
        let is_sound = runs.iter().all(|run| run.first <= run.last) && runs.is_sorted_by(Run::is_apart_from);
        if is_sound { Ok(Self { runs, is_firsthand: false }) } else { Err("the runs are out of order") }
    }
}

#[cfg(test)]
mod tests {
    use protocol::{decode, encode};

    use super::*;

    const A: Ballot = Ballot { number: 0, process: register::ProcessId(9) };
    const B: Ballot = Ballot { number: 1, process: register::ProcessId(2) };

    #[test]
    fn neighbours_join_but_never_across_a_gap_or_a_ballot() {
        let listing = Listing::from_iter([(B, 5), (A, 1), (A, 0), (A, 1), (A, 3), (A, 4), (B, u64::MAX)]);
        let runs = [(A, 0..=1), (A, 3..=4), (B, 5..=5), (B, u64::MAX..=u64::MAX)];
        assert_eq!(Vec::from_iter(listing.runs()), runs);
        assert_eq!(Vec::from_iter((0..7).filter(|index| listing.contains(A, *index))), [0, 1, 3, 4]);
        assert_eq!(decode(&encode(&listing)), Ok(listing));
    }

    #[test]
    fn a_removal_splits_its_run() {
        for removed in 0..5 {
            let mut listing = Listing::from_iter((1..4).map(|index| (A, index)));
            listing.remove(A, removed);
            assert_eq!(listing, (1..4).filter(|index| *index != removed).map(|index| (A, index)).collect());
        }
    }

    #[test]
    fn runs_out_of_order_do_not_decode() {
        for runs in [vec![(B, 0u64, 0u64), (A, 0, 0)], vec![(A, 2, 1)], vec![(A, 0, 1), (A, 2, 3)]] {
            assert!(decode::<Listing>(&encode(&runs)).is_err(), "{runs:?}");
        }
    }
}
