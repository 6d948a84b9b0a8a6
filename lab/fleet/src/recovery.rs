//! Whether a cluster came back. One that refuses everything for good breaks no promise, so the judge cannot say.

use std::collections::BTreeMap;

use protocol::GroupId;
use serde::Serialize;

use crate::faults::FaultReport;

/// Shorter gaps are not kept.
const SHORTEST_GAP_S: f64 = 0.1;
/// A shorter silence at the end of a run may only be a recovery that was cut short.
pub const DEAD_AFTER_S: f64 = 10.0;

/// A time in which one group gave no receipt. Each is timed alone, or a healthy group would hide a dead one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Gap {
    /// Which.
    pub group: GroupId,
    /// Its last receipt before.
    pub from_s: f64,
    /// Its next, or the end of the load.
    pub to_s: f64,
}

/// Finds the gaps between receipts.
#[derive(Default)]
pub struct Receipts {
    latest_s: BTreeMap<GroupId, f64>,
    gaps: Vec<Gap>,
}

impl Receipts {
    /// `group` has given one.
    pub fn came(&mut self, group: GroupId, to_s: f64) {
        let from_s = self.latest_s.insert(group, to_s).unwrap_or(0.0);
        if to_s - from_s >= SHORTEST_GAP_S {
            self.gaps.push(Gap { group, from_s, to_s });
        }
    }

    /// When each of `groups` gave its last, if it gave any.
    pub fn last_s(&self, groups: impl Iterator<Item = GroupId>) -> Vec<Option<f64>> {
        groups.map(|group| self.latest_s.get(&group).copied()).collect()
    }

    /// Whether the last receipt of `group` was followed by [`DEAD_AFTER_S`] of load with no fault in force.
    pub fn fell_silent(&self, group: GroupId, end_s: f64, faults: &[FaultReport]) -> bool {
        let rest = self.latest_s.get(&group).map(|&from_s| Gap { group, from_s, to_s: end_s });
        slowest_s(rest.as_slice(), faults) > DEAD_AFTER_S
    }

    /// The gaps of `groups` up to `end_s`, when the load ended.
    pub fn gaps(&self, groups: impl Iterator<Item = GroupId>, end_s: f64) -> Vec<Gap> {
        let open =
            |group| Gap { group, from_s: self.latest_s.get(&group).copied().unwrap_or(0.0), to_s: end_s };
        let all = self.gaps.iter().copied().chain(groups.map(open));
        all.map(|gap| Gap { to_s: gap.to_s.min(end_s), ..gap })
            .filter(|gap| gap.to_s - gap.from_s >= SHORTEST_GAP_S)
            .collect()
    }
}

/// The longest that a gap went on while no fault held any node.
pub fn slowest_s(gaps: &[Gap], faults: &[FaultReport]) -> f64 {
    let on_nodes = faults.iter().filter(|fault| !fault.nodes.is_empty());
    let mut held: Vec<_> = on_nodes.filter_map(|fault| fault.fired_s.zip(fault.undone_s)).collect();
    held.sort_by(|a, b| a.0.total_cmp(&b.0));
    gaps.iter().map(|gap| longest_calm_s(gap, &held)).fold(0.0, f64::max)
}

fn longest_calm_s(gap: &Gap, held: &[(f64, f64)]) -> f64 {
    let (mut since_s, mut longest_s) = (gap.from_s, 0.0f64);
    for (fired_s, undone_s) in held {
        longest_s = longest_s.max(fired_s.min(gap.to_s) - since_s);
        since_s = since_s.max(*undone_s);
    }
    longest_s.max(gap.to_s - since_s)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_that_never_returns_has_a_gap_to_the_end() {
        let mut receipts = Receipts::default();
        for tick in 0..=200 {
            receipts.came(GroupId((tick == 1).into()), f64::from(tick) / 32.0);
        }
        let gaps = receipts.gaps([GroupId(0), GroupId(1)].into_iter(), 6.0);
        assert_eq!(gaps, [Gap { group: GroupId(1), from_s: 1.0 / 32.0, to_s: 6.0 }]);
    }

    #[test]
    fn only_a_long_gap_that_no_receipt_follows_is_silence() {
        let mut receipts = Receipts::default();
        let mut silent = |last_s| {
            receipts.came(GroupId(0), last_s);
            receipts.fell_silent(GroupId(0), 30.0, &[])
        };
        assert_eq!([silent(5.0), silent(25.0), silent(31.0)], [true, false, false]);
    }

    #[test]
    fn only_time_with_no_fault_counts() {
        let gap = Gap { group: GroupId(0), from_s: 10.0, to_s: 20.0 };
        assert_eq!(longest_calm_s(&gap, &[]), 10.0);
        assert_eq!(longest_calm_s(&gap, &[(1.0, 2.0), (10.0, 17.0), (11.0, 12.0), (30.0, 31.0)]), 3.0);
        assert_eq!(longest_calm_s(&gap, &[(9.0, 11.0), (15.0, 25.0)]), 4.0);
    }
}
