//! The releases that a sum was asked for, and that are not out.

use std::collections::BTreeMap;

use protocol::{CheckedJob, Slot, Slots};
use query::{Caveat, days::ByDay};

use crate::{ReleaseReport, ReleaseStanding, ReleaseSummary, Selection};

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

impl ReleaseReport {
    /// From the first hour that is in this sum of `releases` to the last. Its `slots` also have those that it lacks at either end.
    pub fn summed(&self, releases: &[(&CheckedJob, &Self)]) -> Slots {
        // A sum by the day of the event has the days of those, and not of its releases.
        let asked = releases.iter().filter(|(job, it)| it.was_asked() && ByDay::of(job).is_none());
        asked.map(|(_, it)| it.slots).reduce(spanning).unwrap_or(self.slots)
    }
}

/// The hours of a `selection` before its job's first release and after its last, whether those are among `releases` or `not_out`,
/// as releases that were not collected. Hours too few to hold the start of such a release were not asked for.
pub(crate) fn beyond_the_job(
    releases: &[(&CheckedJob, &ReleaseReport)],
    not_out: &[ReleaseSummary],
    Selection { from, to, .. }: Selection,
) -> Vec<ReleaseSummary> {
    let all = releases.iter().map(|it| it.1.slots).chain(not_out.iter().map(|it| it.slots)).reduce(spanning);
    let Some((all, &(job, first))) = all.zip(releases.first().filter(|it| ByDay::of(it.0).is_none())) else {
        return Vec::new();
    };
    let before = from.map(|it| Slots { start: Slot(it), end: all.start });
    let before = before.filter(|it| it.start.plus(first.slots.len()) <= it.end);
    let after = to.map(|it| Slots { start: all.end, end: Slot(it) }).filter(|it| it.start < it.end);
    let (share, standing) = (privacy::Fraction::ONE, ReleaseStanding::NotCollected);
    let missed =
        |slots: Slots| ReleaseSummary { job: job.id(), slots, share, standing, hours_missed: slots.len() };
    before.into_iter().chain(after).map(missed).collect()
}

/// From the earlier start to the later end.
pub(crate) fn spanning(one: Slots, other: Slots) -> Slots {
    Slots { start: one.start.min(other.start), end: one.end.max(other.end) }
}
