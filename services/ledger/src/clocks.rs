//! This proposer's clock, those of the others, and how far witnessed time may leap.
//!
//! A leader whose clock is slow cannot tell a pause of the ledger from witnesses that are ahead, and one whose clock is fast
//! would side with two fast witnesses. The other proposers can tell.

use std::{collections::BTreeMap, sync::Mutex};

use platform::SteadyClock;
use protocol::{Slot, Slots};

use crate::log::state::State;

/// How far a ledger that has just started lets witnessed time leap, in real seconds.
const MAX_LEAP: u64 = 24 * 60 * 60;

pub(crate) struct Clocks {
    pub own: SteadyClock,
    /// What that said when this process started.
    started_at: u64,
    /// How fast it ran then. A simulation that slows down has still had its outage at that speed.
    first_speed: f64,
    /// What each peer's clock said in its last answer, by rank.
    told: Mutex<BTreeMap<usize, u64>>,
}

impl Clocks {
    pub fn new(own: SteadyClock) -> Self {
        Self { started_at: own.read().time, first_speed: own.inner().speed(), own, told: Mutex::default() }
    }

    pub fn tell(&self, rank: usize, time: u64) {
        self.told.lock().expect("no holder panics").insert(rank, time);
    }

    /// The medians of our `own` clock and those of the `peers`, by rank. They differ if the number is even: more than half have
    /// reached the first, and at least half the second.
    pub fn medians(&self, own: u64, peers: impl Iterator<Item = usize>) -> (u64, u64) {
        let told = self.told.lock().expect("no holder panics");
        let mut times = Vec::from_iter(peers.filter_map(|rank| told.get(&rank).copied()).chain([own]));
        times.sort_unstable();
        (times[(times.len() - 1) / 2], times[times.len() / 2])
    }

    /// The latest time that may be witnessed without a word from the operator.
    ///
    /// A process that starts with a wrong date has nothing to compare it with but the log. One that started within a day of
    /// that, and whose own clock bears a time out, has seen that time pass.
    pub fn latest_credible(&self, state: &State) -> u64 {
        // After a refill the time last witnessed is from before the rollback, but offers are logged at most a day ahead.
        let newest_offer = || state.catalog.offers_during(Slots::starting(Slot(0), u32::MAX)).next_back();
        let is_outdated = state.was_refilled || state.head.published.is_none();
        let offered = is_outdated.then(newest_offer).flatten().map_or(0, |it| it.slots().start.time());
        let known = state.catalog.position().time().max(offered).max(state.head.confirmed);
        if known == 0 {
            return u64::MAX;
        }
        let limit = known.saturating_add(
            (MAX_LEAP as f64 * self.own.inner().speed().max(self.first_speed).max(1.0)) as u64,
        );
        let own = self.own.read();
        if self.started_at > limit { limit } else { limit.max(own.time.saturating_add(MAX_LEAP)) }
    }
}
