//! The hours in which phones told a job nothing.

use std::sync::Arc;

use protocol::{Catalog, CheckedJob, Hash, Slot, Slots};
use question::Question;

use crate::{expected_limits, size::check_offer};

/// How many of `slots` have begun and were missed by `job`. An hour is missed if its last offer lacks the job, is
/// too large for phones, or asks so much that phones with the default limits decline the job.
pub fn hours_missed(catalog: &Catalog, job: &Hash, slots: Slots) -> u32 {
    let now = Slot::at(catalog.position().time());
    let is_readable = catalog.jobs().get(job).is_some_and(|it| it.job.question.parse::<Question>().is_ok());
    let is_answered = |slot: Slot| {
        is_readable
            && catalog.current_offer(slot).is_some_and(|offer| {
                let jobs: Vec<Arc<CheckedJob>> = offer.layout().jobs().cloned().collect();
                offer.offer().jobs.contains(job)
                    && check_offer(&jobs).is_ok()
                    && !expected_limits(catalog.trust(), &jobs).declined(&jobs, slot).contains(job)
            })
    };
    slots.iter().take_while(|slot| *slot <= now).filter(|slot| !is_answered(*slot)).count() as u32
}
