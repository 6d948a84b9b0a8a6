//! A day's lineup: the groups that its offers name, in order and with their weights.
//!
//! A token picks its group from the lineup, and groups do not share the tokens that they have seen. So with tokens on, a day
//! keeps the lineup of its first offer, whatever happens. A group that must leave at once leaves its place vacant.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use configuration::Configuration;
use protocol::{Catalog, CheckedOffer, Day, GroupId, Hash, Slot, Slots, Weight};

/// The groups that an offer names, in its order, each with its weight.
pub type Lineup = Vec<(GroupId, Weight)>;

/// How long a day's first offer waits for a group that has given no key.
const PATIENCE: Duration = Duration::from_secs(60);
/// The same in witnessed time, which can run ahead of real time when the ledger comes back from an outage.
const PATIENCE_SLOTS: u32 = 2;
/// Until this many slots before a day begins, its first offer waits for as long as it takes.
const LEAD_SLOTS: u32 = 12;

/// The groups of the lineup of `day` that stay in their places. `None` if no offer for that day needs tokens yet.
///
/// A retired build's groups leave, so one change to the configuration is all that a retirement takes, and no interruption
/// can leave it half done. Groups that were drained in a hurry leave too, unless no other would be left.
pub fn settled_lineup(catalog: &Catalog, config: &Configuration, day: Day) -> Option<Lineup> {
    let (first, latest) = (catalog.first_token_offer(day)?, catalog.offers_during(day.slots()).next_back()?);
    let runs_retired = |group| match config.document.is_shard(group) {
        true => config.document.build_for(catalog, group, day).is_some_and(|it| config.retired.contains(&it)),
        false => catalog.keys().any(|key| key.group == group && config.retired.contains(&key.build())),
    };
    // It stays out, even if the configuration no longer has the hurry.
    let has_left = |group| {
        config.drained.contains(&group)
            && latest.offer().keys.iter().any(|place| place.vacated_by() == Some(group))
    };
    let mut staying: Lineup =
        first.weights().filter(|(id, _)| !runs_retired(*id) && !has_left(*id)).collect();
    let is_unhurried = |(group, _): &(GroupId, Weight)| !config.document.hurried.contains(group);
    if staying.iter().any(is_unhurried) {
        staying.retain(is_unhurried);
    }
    Some(staying)
}

/// A retired build to which phones send in some of `slots`, by the offers that are current for them.
pub fn retired_on_offer(catalog: &Catalog, config: &Configuration, slots: Slots) -> Option<Hash> {
    slots.iter().find_map(|slot| retired_in(catalog.current_offer(slot)?, config))
}

/// All that may be on offer in the slot `now`: the rest of today, and tomorrow.
pub fn slots_ahead(now: Slot) -> Slots {
    Slots { start: now, end: now.day().slots().end.day().slots().end }
}

fn retired_in(offer: &CheckedOffer, config: &Configuration) -> Option<Hash> {
    offer.keys().iter().map(|key| key.build()).find(|build| config.retired.contains(build))
}

/// Since when each day's offer has been waiting for some group's key.
#[derive(Default)]
pub(crate) struct Waits(BTreeMap<Day, (Instant, Slot)>);

impl Waits {
    /// Notes that `days` are waiting now. No wait begins again, since a leader that has just taken over has heard from no group yet.
    pub fn note(&mut self, days: impl Iterator<Item = Day>, now: Instant, slot: Slot) {
        self.0.retain(|day, _| *day >= slot.day());
        days.for_each(|day| _ = self.0.entry(day).or_insert((now, slot)));
    }

    /// Those that have waited at all.
    pub fn days(&self) -> BTreeSet<Day> {
        self.0.keys().copied().collect()
    }

    /// The days that have waited long enough, and should be offered without the groups that are missing.
    pub fn overdue(&self, now: Instant, slot: Slot) -> BTreeSet<Day> {
        let is_overdue = |(day, (began, first_slot)): &(&Day, &(Instant, Slot))| {
            let has_waited = now - *began >= PATIENCE || slot >= first_slot.plus(PATIENCE_SLOTS);
            has_waited && slot.plus(LEAD_SLOTS) >= day.slots().start
        };
        self.0.iter().filter(is_overdue).map(|(day, _)| *day).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn today_waits_for_a_minute_and_tomorrow_until_noon() {
        let (today, tomorrow, began) = (Day(7), Day(8), Instant::now());
        let (mut waits, hour) = (Waits::default(), |hour| today.slots().start.plus(hour));
        waits.note([today, tomorrow].into_iter(), began, hour(5));
        waits.note([today, tomorrow].into_iter(), began + PATIENCE / 2, hour(6));
        waits.note([].into_iter(), began + PATIENCE / 2, hour(6));
        assert_eq!(waits.overdue(began + PATIENCE / 2, hour(6)), [].into());
        assert_eq!(waits.overdue(began + PATIENCE, hour(6)), [today].into());
        assert_eq!(waits.overdue(began, hour(11)), [today].into());
        assert_eq!(waits.overdue(began, hour(12)), [today, tomorrow].into());
    }
}
