//! Which entries a log has had, in a bounded size.

use serde::{Deserialize, Serialize};

use crate::ids::{Generation, NodeId, Position};

/// How many of a generation's earlier leaders a lineage keeps when it is shortened.
const LEADERS_KEPT: usize = 16;

/// How many recent positions it keeps when it forgets generations. That is two thousand cold starts with one election each.
const POSITIONS_KEPT: usize = 4096;

/// The term of the position that stands for the forgotten generations. Its generation is the last of them, and its index their number.
const FORGOTTEN: u64 = u64::MAX;

/// The last entry of each leader in a log, oldest first. It names every entry up to there, however much has been purged.
///
/// A generation's first position also stands for all of that generation's leaders before it. See [`Self::shorten`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage(pub Vec<Position>);

impl Lineage {
    /// For people: which generation of this history `generation` is, counting from 1.
    pub fn ordinal(&self, generation: Generation) -> u64 {
        let generations = self.0.chunk_by(|one, next| one.generation == next.generation);
        let count = |ends: &[Position]| if ends[0].term == FORGOTTEN { ends[0].index } else { 1 };
        generations.filter(|ends| ends[0].generation < generation).map(count).fold(1, u64::saturating_add)
    }

    /// To be called for each entry of a log in turn, with the one before it.
    pub fn note(&mut self, before: Option<Position>, entry: Position) {
        self.0.extend(before.filter(|before| !before.has_the_leader_of(entry)));
    }

    /// To be called once the present leader is known to have committed an entry of its own, in `generation`.
    ///
    /// Raft loses nothing within a generation, whatever happens to disks, since no id is ever resumed. So this log has all that
    /// the generation committed before that entry, and need not say who wrote it. Otherwise every report would grow with each election.
    pub fn shorten(&mut self, generation: Generation) {
        let first = self.0.partition_point(|end| end.generation < generation);
        self.0.drain(first..self.0.len().saturating_sub(LEADERS_KEPT).max(first));
    }

    /// To be called only on committed entries. It forgets the old generations but for the first, so that reports stay small.
    ///
    /// A disk that ends in a forgotten generation has stored no commit for thousands of cold starts, so no commit depends on it. It
    /// is taken to agree with this history when a cold start is decided, and its log is then replaced: see [`Self::has_outlived`].
    pub fn forget_old_generations(&mut self) {
        if self.0.len() < 2 * POSITIONS_KEPT {
            return;
        }
        let oldest_kept = self.0[self.0.len() - POSITIONS_KEPT].generation;
        let from = self.0.partition_point(|end| end.generation == self.0[0].generation);
        let to = self.0.partition_point(|end| end.generation < oldest_kept);
        if from < to {
            let (generation, index) = (self.0[to - 1].generation, self.ordinal(oldest_kept) - 2);
            self.0.splice(
                from..to,
                [Position { generation, term: FORGOTTEN, leader: NodeId::default(), index }],
            );
        }
    }

    /// Whether this history can no longer tell if it has the `committed` entry of the log whose history is `other`. A generation has
    /// one founder, so two logs that share a later one share all that came before it.
    pub fn has_outlived(&self, committed: Position, other: &Self) -> bool {
        let is_shared = |end: Position| {
            end > committed && !self.has_forgotten(end) && self.has_generation(end.generation)
        };
        self.has_forgotten(committed) && !other.ends().any(is_shared)
    }

    /// Whether it has any entry of `generation`.
    pub fn has_generation(&self, generation: Generation) -> bool {
        self.first_of(generation).is_some()
    }

    /// Whether a [fenced](crate::record) start followed `generation`, so that none of its commits that this lacks was acknowledged.
    pub(crate) fn has_fenced_off(&self, generation: Generation) -> bool {
        let next = self.0.get(self.0.partition_point(|end| end.generation <= generation));
        self.has_generation(generation) && next.is_some_and(|next| next.generation.is_fenced())
    }

    /// The entries that it names.
    pub(crate) fn ends(&self) -> impl Iterator<Item = Position> {
        self.0.iter().copied().filter(|end| end.term != FORGOTTEN)
    }

    /// Whether an entry is part of this history. A committed one always is, unless a majority of disks was lost or rolled back.
    /// So is one that is too old to tell.
    ///
    /// A later leader's entry proves nothing. It may never have been committed, and have lost its place to this one.
    pub fn holds(&self, entry: Position) -> bool {
        self.has_forgotten(entry)
            || self.first_of(entry.generation).is_some_and(|first| entry <= *first)
            || self.end_from(entry).is_some_and(|end| end.has_the_leader_of(entry))
    }

    /// Whether this history got as far as `entry` in that entry's generation, with it or without.
    pub(crate) fn reaches(&self, entry: Position) -> bool {
        self.has_forgotten(entry)
            || self.end_from(entry).is_some_and(|end| end.generation == entry.generation)
    }

    fn has_forgotten(&self, entry: Position) -> bool {
        self.end_from(entry)
            .is_some_and(|end| end.term == FORGOTTEN && entry.generation > self.0[0].generation)
    }

    fn first_of(&self, generation: Generation) -> Option<&Position> {
        let first = self.0.get(self.0.partition_point(|end| end.generation < generation));
        first.filter(|first| first.generation == generation)
    }

    fn end_from(&self, entry: Position) -> Option<&Position> {
        self.0.get(self.0.partition_point(|end| *end < entry))
    }
}
