//! How much a catalog may forget. No I/O.
//!
//! It goes by what is logged, and never by a clock. So after an outage of any length, all that was unfinished is still known.

use std::collections::BTreeSet;

use protocol::{Day, Hash, Job, LoggedJob, MAX_ENDORSED_DAYS, ReleaseStatus, Slot, Slots};

/// Views look back over the longest endorsement, and the ledger's status over a month.
const DAYS_KEPT: usize = MAX_ENDORSED_DAYS as usize + 2;
/// A release is shown with the coverage of up to a week before it.
const LEAST_MARGIN: u32 = 9 * 24;

/// All the slots that bear on what is shown of the releases of `job`. Each is compared with as long a time before it.
pub(crate) fn reach(job: &Job) -> Slots {
    Slots { start: Slot(job.slots.start.0.saturating_sub(margin(job))).day().slots().start, ..job.slots }
}

fn margin(job: &Job) -> u32 {
    job.releases.iter().map(|kind| kind.length.min(job.slots.len()) + 24).fold(LEAST_MARGIN, u32::max)
}

impl crate::LogCopy {
    /// The first day that is recent, or that anything unfinished depends on. `is_stored` is asked about releases' numbers.
    pub fn first_day_needed(&self, is_stored: impl Fn(&Hash) -> bool) -> Day {
        let catalog = &self.catalog;
        let (horizon, offers) = (catalog.horizon(), || catalog.offers_during(Slots::ALL));
        let keys = offers().flat_map(|offer| offer.keys());
        let open =
            keys.filter(|key| key.slots.iter().any(|slot| catalog.closing(&key.public, slot).is_none()));
        let present = open.map(|key| key.slots.start).fold(Slot::at(catalog.position().time()), Slot::min);
        let days = BTreeSet::from_iter(
            offers().map(|it| it.slots().start.day()).filter(|day| *day <= present.day()),
        );
        let (Some(last), Some(recent)) = (days.last(), days.iter().nth_back(DAYS_KEPT)) else {
            return horizon.day();
        };
        let is_needed = |logged: &&LoggedJob| {
            logged.job.slots.end.plus(margin(&logged.job)) > last.slots().start
                || logged.job.schedule().iter().any(|release| match catalog.standing(logged, release) {
                    ReleaseStatus::Charged(entry) => {
                        !is_stored(&entry.numbers) && !catalog.draft_is_lost(&entry)
                    }
                    standing => standing.needs_counts(),
                })
        };
        let needed =
            catalog.jobs().values().filter(|logged| logged.job.slots.end > horizon).filter(is_needed);
        needed.map(|logged| reach(&logged.job).start.day()).fold(*recent, Day::min).max(horizon.day())
    }
}
