//! The hours in which phones told a job nothing.

use std::{collections::BTreeMap, sync::Arc};

use protocol::{
    Catalog, CheckedJob, CheckedOffer, Entry, GRACE_SECONDS, Hash, Offer, Slot, Slots, Withdrawal,
};
use question::{Notes, Question};

use crate::{expected_limits, size::check_offer};

/// How long before its start a job must be created. Witnessed time can be five minutes behind, the ledger must make a new
/// offer, and relays show the old one for a minute more.
const NOTICE_SECONDS: u64 = 600;

/// The first slot in which a job that is created at the witnessed time `now` will be on offer from start to end.
pub fn earliest_start(now: u64) -> Slot {
    Slot::at(now.saturating_add(NOTICE_SECONDS)).plus(1)
}

/// Whether any offer for some of `slots` names `job`, even one that was replaced.
pub fn was_offered(catalog: &Catalog, job: Hash, slots: Slots) -> bool {
    catalog.offers_during(slots).any(|it| it.offer().jobs.contains(&job))
}

/// If the log has the retirement of `job`, the slot from which no offer that is still to be logged can name it.
///
/// An offer that was planned just before the retirement can be logged after it. It is for that day or the next, and the ledger
/// refuses it if any other offer has got ahead of it.
pub fn never_offered_from(catalog: &Catalog, job: &CheckedJob) -> Option<Slot> {
    let ids = [job.id()].into_iter().chain(Notes::of(job).made_from());
    let retired_at =
        ids.filter_map(|id| catalog.index_of(&Entry::Withdrawal(Withdrawal::Retired(id)).id())).min()?;
    let unplanned = Slot::at(catalog.position().time()).day().slots().end.plus(24);
    let mut offers = catalog.offers_during(Slots { start: Slot(0), end: unplanned }).rev();
    Some(if offers.any(|it| catalog.index_of(&it.id()) > Some(retired_at)) { Slot(0) } else { unplanned })
}

/// The offers for `slot` among the log's first `size` entries, latest first.
fn offers(catalog: &Catalog, size: u64, slot: Slot) -> impl Iterator<Item = &Arc<CheckedOffer>> {
    let all = catalog.offers_during(Slots::starting(slot, 1)).rev();
    all.filter(move |offer| catalog.index_of(&offer.id()).is_some_and(|index| index < size))
}

/// The index of the entry that charged the release of `job` over `slots`. Its marks go by the entries before that one.
fn charged_at(catalog: &Catalog, job: &Hash, slots: Slots) -> Option<u64> {
    catalog.index_of(&Entry::Release(*catalog.jobs().get(job)?.releases.get(&slots)?).id())
}

/// Whether `job` was put on offer only after `slot` had begun. An offer for the rest of a day starts with the hour in
/// which it was made. One for a whole day may have been made the day before, unless it follows the close of an hour whose
/// grace lasted until midnight. So the ledger [dates](needs_dating) its own.
fn came_late(catalog: &Catalog, size: u64, job: &Hash, slot: Slot) -> bool {
    // A test deployment's phones wait for their jobs.
    if catalog.trust().no_noise_jobs {
        return false;
    }
    let closed_at_its_start = Slot(slot.0.saturating_sub(1 + Slot::at(GRACE_SECONDS).0));
    let follows_that_close = |index| {
        catalog.uploads_until(closed_at_its_start, index).next().is_some_and(|it| it.0 == closed_at_its_start)
    };
    let was_made_in_it = |offer: &CheckedOffer| {
        offer.slots().start == slot
            && (offer.slots() != slot.day().slots()
                || catalog.index_of(&offer.id()).is_some_and(follows_that_close))
    };
    let mut replacements = offers(catalog, size, slot).zip(offers(catalog, size, slot).skip(1));
    replacements.any(|(new, old)| was_made_in_it(new) && !old.offer().jobs.contains(job))
}

/// Whether `offer`, if it is logged in the slot `now`, would bring a job late and not show it. It must then follow a copy
/// of itself that is for that slot alone.
pub fn needs_dating(catalog: &Catalog, offer: &Offer, now: Slot) -> bool {
    let is_late = |job: &Hash| {
        catalog.jobs().get(job).is_some_and(|it| it.job.slots.contains(now))
            && catalog.current_offer(now).is_some_and(|current| !current.offer().jobs.contains(job))
    };
    !catalog.trust().no_noise_jobs && offer.slots == now.day().slots() && offer.jobs.iter().any(is_late)
}

/// How many of `slots` have begun and were missed by `job`. An hour is missed if the job came late, or if its last
/// offer lacks the job, has no key for some phones, is too large for phones, or asks so much that phones with the default
/// limits decline the job.
///
/// Once the release of `slots` is charged, this never changes, and does not depend on the catalog's time.
pub fn hours_missed(catalog: &Catalog, job: &Hash, slots: Slots) -> u32 {
    missed_slots(catalog, job, slots).len() as u32
}

/// Those that [`hours_missed`] counts.
pub fn missed_slots(catalog: &Catalog, job: &Hash, slots: Slots) -> Vec<Slot> {
    let (size, now) = match charged_at(catalog, job, slots) {
        Some(index) => (index, slots.end),
        None => (u64::MAX, Slot::at(catalog.position().time())),
    };
    let is_readable = catalog.jobs().get(job).is_some_and(|it| it.job.question.parse::<Question>().is_ok());
    // Pricing hundreds of jobs is slow, and comes to the same while the same ones run.
    let mut verdicts = BTreeMap::new();
    let mut is_answered = |slot: Slot| {
        is_readable
            && !came_late(catalog, size, job, slot)
            && offers(catalog, size, slot).next().is_some_and(|offer| {
                let running = Vec::from_iter(offer.layout().jobs().map(|it| it.slots.contains(slot)));
                offer.offer().jobs.contains(job)
                    && !offer.offer().has_vacancy()
                    && *verdicts.entry((&offer.offer().jobs, running)).or_insert_with(|| {
                        let jobs: Vec<Arc<CheckedJob>> = offer.layout().jobs().cloned().collect();
                        check_offer(&jobs).is_ok()
                            && !expected_limits(catalog.trust(), &jobs).declined(&jobs, slot).contains(job)
                    })
            })
    };
    slots.iter().take_while(|slot| *slot <= now).filter(|slot| !is_answered(*slot)).collect()
}
