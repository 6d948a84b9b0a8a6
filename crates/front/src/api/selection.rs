//! Which of a job's releases an export holds.

use std::collections::HashSet;

use protocol::{Job, Slot, Slots};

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
    /// What the chosen releases of a logged job cover. `None` if it has none of that length.
    pub fn of(self, job: &Job) -> Option<HashSet<Slots>> {
        let kind = job.releases.iter().find(|kind| self.hours.is_none_or(|hours| hours == kind.length))?;
        let wanted = self.from.unwrap_or(0)..self.to.unwrap_or(u32::MAX);
        let starts = (job.slots.start.0..job.slots.end.0).step_by(kind.length.max(1) as usize);
        let starts = starts.filter(|start| wanted.contains(start));
        Some(starts.map(|start| Slots::starting(Slot(start), kind.length).within(job.slots)).collect())
    }

    pub(super) fn query(self) -> String {
        let pairs = [("hours", self.hours), ("from", self.from), ("to", self.to)].into_iter();
        pairs.filter_map(|(name, number)| Some(format!("{name}={}", number?))).collect::<Vec<_>>().join("&")
    }
}
