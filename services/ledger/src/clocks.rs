//! Every replica's part in keeping time: telling the others its clock when witnessed time falls behind it.
//!
//! A leader whose clock is slow cannot tell a pause of the ledger from witnesses that are ahead. The other replicas can.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use protocol::{Slot, Slots};

use crate::{
    node::Node,
    state::{Command, State},
};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// An idle log is cosigned every five minutes, so it is never this far behind while all is well.
const LATE_SECONDS: u64 = 10 * 60;
/// How far a ledger that has just started lets witnessed time leap, in real seconds.
const MAX_LEAP: u64 = 24 * 60 * 60;

/// What each machine's clock said when it last told.
pub(crate) type Clocks = BTreeMap<String, u64>;

/// Runs for as long as the replica of `machine` does.
pub(crate) async fn keep_telling(node: &Node, machine: &str) -> Infallible {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let is_news = |state: &State| {
            let (clock, told) = (node.clock.read(), state.clocks.get(machine).copied().unwrap_or(0));
            let known = (state.catalog.position().time() + LATE_SECONDS).max(told);
            // A clock that was set back must take its word back.
            (clock.time > known.saturating_add(clock.tolerance) || clock.time < told).then_some(clock.time)
        };
        if let Ok(Some(time)) = node.read(is_news) {
            // If this fails, it is still news at the next look.
            _ = node.propose(Command::Clock { machine: machine.to_owned(), time }).await;
        }
    }
}

/// The latest time that the clocks of most of `machines` have reached, or zero.
pub(crate) fn reached_by_most(clocks: &Clocks, machines: usize) -> u64 {
    let mut times: Vec<_> = clocks.values().copied().collect();
    times.sort_unstable();
    times.into_iter().nth_back(machines / 2).unwrap_or(0)
}

/// The latest time that may be witnessed without a word from the operator.
///
/// A process that starts with a wrong date has nothing to compare it with but the log. One that started within a day of
/// that, and whose own clock bears a time out, has seen that time pass.
pub(crate) fn latest_credible(node: &Node, state: &State) -> u64 {
    // After a refill the time last witnessed is from before the rollback, but offers are logged at most a day ahead.
    let newest_offer = || state.catalog.offers_during(Slots::starting(Slot(0), u32::MAX)).next_back();
    let offered =
        state.published.is_none().then(newest_offer).flatten().map_or(0, |it| it.slots().start.time());
    let known = state.catalog.position().time().max(offered).max(state.confirmed);
    if known == 0 {
        return u64::MAX;
    }
    let limit = known
        .saturating_add((MAX_LEAP as f64 * node.clock.inner().speed().max(node.first_speed).max(1.0)) as u64);
    let own = node.clock.read();
    if node.started_at > limit { limit } else { limit.max(own.time.saturating_add(MAX_LEAP)) }
}
