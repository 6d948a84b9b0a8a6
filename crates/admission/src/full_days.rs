//! How many phones upload in each hour when none is shut out.
//!
//! Comparing an hour with the last few days is not enough: an outage of part of the fleet that lasts would become the
//! usual thing. So this remembers the last days on which the whole fleet uploaded, however long ago they were. A day with
//! far fewer uploads is never one of them. The fleet may still grow at any pace, and shrink slowly.

use std::collections::VecDeque;

use protocol::{Day, Slot, Slots};

use crate::uneven::{EVEN_WITHIN, by_chance};

/// Each hour's number is its median over this many full days.
const DAYS_KEPT: usize = 7;
/// Fewer days say nothing, since an outage can pile uploads into one of them.
const LEAST_DAYS: usize = 3;
/// A day's last closes come after midnight, so it counts only from this many days later.
const KNOWN_AFTER_DAYS: u32 = 2;

/// The whole fleet's uploads in each hour of the day, as that has changed. Oldest first.
pub(crate) struct FullDays(Vec<Level>);

struct Level {
    /// The first day to which it applies.
    from: Day,
    /// It follows from the entries up to this index, so that later ones never change a release's mark.
    index: u64,
    uploads: [u64; 24],
}

impl FullDays {
    /// `closed` are the slots to go by, in order, each with the index of the first close that froze uploads in it.
    /// `uploads` gives a slot's number by so many of the log's entries.
    pub fn of(
        closed: impl DoubleEndedIterator<Item = (Slot, u64)>,
        uploads: impl Fn(Slot, u64) -> u64,
    ) -> Self {
        // Each day that had uploads, with the first index at which it or a later day had any.
        let mut days = VecDeque::<(Day, u64)>::new();
        for (slot, index) in closed.rev() {
            let index = days.front().map_or(index, |later| index.min(later.1));
            days.pop_front_if(|later| later.0 == slot.day());
            days.push_front((slot.day(), index));
        }
        let (mut full, mut levels) = (VecDeque::new(), Vec::<Level>::new());
        for (at, (day, _)) in days.iter().enumerate() {
            let from = Day(day.0 + KNOWN_AFTER_DAYS);
            let Some(&(_, index)) = days.range(at..).find(|later| later.0 >= from) else { break };
            let own: [u64; 24] =
                std::array::from_fn(|hour| uploads(day.slots().start.plus(hour as u32), index));
            if levels.last().is_some_and(|level| is_short(sum(own), sum(level.uploads))) {
                continue;
            }
            full.push_front(own);
            full.truncate(DAYS_KEPT);
            if full.len() >= LEAST_DAYS {
                let median = |hour: usize| {
                    let mut counts: Vec<_> = full.iter().map(|day| day[hour]).collect();
                    *counts.select_nth_unstable((full.len() - 1) / 2).1
                };
                levels.push(Level { from, index, uploads: std::array::from_fn(median) });
            }
        }
        Self(levels)
    }

    /// Whether `uploads` are far fewer than the whole fleet makes in `slots`, by the log's first `size` entries.
    pub fn lack_phones(&self, slots: Slots, uploads: u64, size: u64) -> bool {
        let whole_fleet = |slot: Slot| {
            let known = self.0.partition_point(|level| level.from <= slot.day() && level.index < size);
            self.0[..known].last().map_or(0, |level| level.uploads[slot.0 as usize % 24])
        };
        is_short(uploads, sum(slots.iter().map(whole_fleet)))
    }
}

fn is_short(own: u64, full: u64) -> bool {
    (own as f64) < (1.0 - EVEN_WITHIN) * full as f64 - by_chance(full)
}

/// The numbers come from the log, in which anything may be written.
pub(crate) fn sum(counts: impl IntoIterator<Item = u64>) -> u64 {
    counts.into_iter().fold(0, u64::saturating_add)
}
