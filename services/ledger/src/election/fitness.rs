//! Faults of a proposer's own file, program or machine. Its readiness, its status and the election all go by these.

use std::{
    convert::Infallible,
    sync::{Arc, OnceLock},
};

use protocol::Hash;
use transport::Party;

use super::{
    elector::Elector,
    succession::{REPLACED, Succession},
};
use crate::{
    Config,
    log::{local::LocalLog, state::State},
};

pub(crate) struct Fitness {
    pub config: Arc<Config>,
    pub succession: Arc<Succession>,
    /// Set once the keepers have shown it a configuration that does not open with its key.
    pub shut_out: OnceLock<configuration::Unreadable>,
}

impl Fitness {
    /// Why this proposer cannot do its whole part, and what would mend that.
    pub fn fault(&self, state: &State) -> Option<String> {
        if let Some(why) = state.config.require_readable().err().or_else(|| self.shut_out.get().cloned()) {
            return Some(why.to_string());
        }
        if self.succession.is_replaced() {
            return Some(REPLACED.to_owned());
        }
        let is_revoked = |hash: Hash| state.config.current().revoked.contains(&hash);
        let sent = Hash::of(self.config.token.shown_to(Party::Ledger).reveal().as_bytes());
        let mut operators = self.config.callers.hashes_of(Party::Operator);
        (is_revoked(sent) || operators.all(|hash| hash.parse().is_ok_and(is_revoked))).then(|| {
            "it runs with tokens that were rotated away; run `tally machine update` there, and restart it"
                .to_owned()
        })
    }

    /// Lets the other proposers lead for as long as this one has a fault.
    pub async fn stand_aside_while_unfit(&self, log: &LocalLog, elector: &Elector) -> Infallible {
        loop {
            let mut duty = elector.duty("do its part");
            duty.give_up(log.wait_for_copy(|state| self.fault(state)).await);
            log.wait_for_copy(|state| self.fault(state).is_none().then_some(())).await;
        }
    }
}
