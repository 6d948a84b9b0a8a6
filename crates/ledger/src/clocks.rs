//! Every replica's part in keeping time: telling the others its clock when witnessed time falls behind it.
//!
//! A leader whose clock is slow cannot tell a pause of the ledger from witnesses that are ahead. The other replicas can.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use crate::{
    node::Node,
    state::{Command, State},
};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// An idle log is cosigned every five minutes, so it is never this far behind while all is well.
const LATE_SECONDS: u64 = 10 * 60;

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
        if let Ok(Some(time)) = node.replica.read(is_news) {
            // If this fails, it is still news at the next look.
            _ = node.replica.propose(Command::Clock { machine: machine.to_owned(), time }).await;
        }
    }
}

/// The latest time that the clocks of most of `machines` have reached, or zero.
pub(crate) fn reached_by_most(clocks: &Clocks, machines: usize) -> u64 {
    let mut times: Vec<_> = clocks.values().copied().collect();
    times.sort_unstable();
    times.into_iter().nth_back(machines / 2).unwrap_or(0)
}
