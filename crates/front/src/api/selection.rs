//! Which of a job's releases an export holds.

use protocol::{Job, Slots};

/// Releases of one length. They never overlap, so an export's rows can be summed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Selection {
    /// Their length. By default, the job's shortest.
    pub hours: Option<u32>,
    /// Only those that start in this slot or later.
    pub from: Option<u32>,
    /// Only those that start before this slot.
    pub to: Option<u32>,
}

impl Selection {
    /// Whether the release of `job` that covers `slots` is chosen.
    pub fn includes(self, job: &Job, slots: Slots) -> bool {
        let kind = job.releases.iter().find(|kind| self.hours.is_none_or(|hours| hours == kind.length));
        let is_of_kind = kind.is_some_and(|kind| {
            slots.start.0.wrapping_sub(job.slots.start.0).is_multiple_of(kind.length)
                && slots == Slots::starting(slots.start, kind.length).within(job.slots)
        });
        is_of_kind && (self.from.unwrap_or(0)..self.to.unwrap_or(u32::MAX)).contains(&slots.start.0)
    }

    pub(super) fn query(self) -> String {
        let pairs = [("hours", self.hours), ("from", self.from), ("to", self.to)].into_iter();
        pairs.filter_map(|(name, number)| Some(format!("{name}={}", number?))).collect::<Vec<_>>().join("&")
    }
}
