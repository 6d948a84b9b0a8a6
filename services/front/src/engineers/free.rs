//! How much of a phone's limit is left for further jobs. No I/O.

use std::sync::Arc;

use admission::spending::share_free;
use protocol::{CheckedJob, Slot, Slots};

use super::create::Neighbours;

impl Neighbours {
    /// For a job that would start now and never end.
    pub(super) fn share_free(&self) -> f64 {
        share_free(&self.jobs, &self.renewing, Slots { start: self.earliest, end: Slot(u32::MAX) })
    }

    /// While `job` runs, once it is logged with the jobs that measure it.
    pub(super) fn share_free_beside(&self, job: &Arc<CheckedJob>) -> f64 {
        let mut with_it = self.clone();
        with_it.add(job.clone());
        let end = if admission::can_renew(job) { Slot(u32::MAX) } else { job.slots.end };
        share_free(&with_it.jobs, &with_it.renewing, Slots { end, ..job.slots })
    }
}
