//! Faults of a proposer's own file, program or machine. Its readiness, its status and the election all go by these.

use std::convert::Infallible;

use protocol::Hash;
use transport::Party;

use crate::{node::Node, state::State};

/// Why this proposer cannot do its whole part, and what would mend that.
pub(crate) fn fault(node: &Node, state: &State) -> Option<String> {
    if let Some(why) = state.config.require_readable().err().or_else(|| node.shut_out.get().cloned()) {
        return Some(why.to_string());
    }
    if *node.is_replaced.borrow() {
        return Some(crate::succession::REPLACED.to_owned());
    }
    let is_revoked = |hash: Hash| state.config.current().revoked.contains(&hash);
    let sent = Hash::of(node.config.token.shown_to(Party::Ledger).reveal().as_bytes());
    let mut operators = node.config.callers.hashes_of(Party::Operator);
    (is_revoked(sent) || operators.all(|hash| hash.parse().is_ok_and(is_revoked))).then(|| {
        "it runs with tokens that were rotated away; run `tally machine update` there, and restart it"
            .to_owned()
    })
}

/// Lets the other proposers lead for as long as this one has a fault.
pub(crate) async fn stand_aside_while_unfit(node: &Node) -> Infallible {
    loop {
        let mut duty = node.duty("do its part");
        duty.give_up(node.wait_for_copy(|state| fault(node, state)).await);
        node.wait_for_copy(|state| fault(node, state).is_none().then_some(())).await;
    }
}
