//! When endorsements run out.

use protocol::{Catalog, Day, Endorsers, Slot, Slots, Subject};

/// An operator is warned once fewer days than this are left. By then endorsers have missed three weekly renewals.
pub const WARN_BELOW_DAYS: u32 = 21;

/// For how many days in a row, from `today` on, the log gives `subject` a quorum of `endorsers`.
pub fn days_endorsed(catalog: &Catalog, endorsers: &Endorsers, subject: Subject, today: Day) -> u32 {
    let unexpired: Vec<_> = catalog.endorsements().values().filter(|it| it.last_day >= today).collect();
    let is_endorsed = |day: &u32| endorsers.require(subject, Day(*day), unexpired.iter().copied()).is_ok();
    (today.0..u32::MAX).take_while(is_endorsed).count() as u32
}

/// Of all that the newest offer relies on, the subject whose endorsements run out first, and its [`days_endorsed`].
/// `None` before the first offer.
pub fn first_to_expire(catalog: &Catalog, endorsers: &Endorsers, today: Day) -> Option<(Subject, u32)> {
    let newest = catalog.offers_during(Slots { start: Slot(0), end: Slot(u32::MAX) }).next_back()?;
    let subjects = newest.keys().iter().flat_map(|key| key.subjects());
    subjects.map(|it| (it, days_endorsed(catalog, endorsers, it, today))).min_by_key(|(_, days)| *days)
}
