//! The releases that a sum was asked for, and that are not out.

use std::collections::BTreeMap;

use protocol::Slots;
use query::Caveat;

use crate::{ReleaseStanding, ReleaseSummary, Selection};

/// What a sum lacks of its period.
pub(crate) struct Gaps {
    /// From the first release that the sum has or lacks, to the last.
    pub period: Slots,
    /// Their hours, by the code of their standing. Those that were never collected are the sum's missed hours instead.
    hours: BTreeMap<&'static str, u32>,
}

impl Gaps {
    /// In a sum of the releases within `out`. Where the `selection` has no end, the sum is of what has come so far.
    pub fn new(out: Slots, not_out: &[ReleaseSummary], selection: Selection) -> Self {
        let is_missed = |&&ReleaseSummary { slots, standing, .. }: &&ReleaseSummary| {
            let is_due = slots.start < out.end || selection.to.is_some();
            match standing {
                ReleaseStanding::Open | ReleaseStanding::Pending => is_due,
                ReleaseStanding::NotCollected => {
                    is_due && (out.start < slots.end || selection.from.is_some())
                }
                _ => true,
            }
        };
        let mut gaps = Self { period: out, hours: BTreeMap::new() };
        for &ReleaseSummary { slots, standing, .. } in not_out.iter().filter(is_missed) {
            gaps.period = spanning(gaps.period, slots);
            if standing != ReleaseStanding::NotCollected {
                let hours = gaps.hours.entry(standing.code()).or_default();
                *hours = hours.saturating_add(slots.len());
            }
        }
        gaps
    }

    pub fn hours(&self) -> u32 {
        self.hours.values().copied().fold(0, u32::saturating_add)
    }

    pub fn caveats(&self) -> impl Iterator<Item = Caveat> {
        self.hours
            .iter()
            .map(|(&standing, &hours)| Caveat::MissingReleases { standing: standing.into(), hours })
    }
}

/// From the earlier start to the later end.
pub(crate) fn spanning(one: Slots, other: Slots) -> Slots {
    Slots { start: one.start.min(other.start), end: one.end.max(other.end) }
}
