//! Telling the election of work that a proposer cannot do.

use std::{fmt::Display, time::Duration};

use tokio::time::Instant;

use super::elector::Elector;

const PATIENCE: Duration = Duration::from_secs(10);

/// Has a proposer let another lead, once some work of its has failed for ten seconds without a break.
pub(crate) struct Duty<'a> {
    elector: &'a Elector,
    what: &'static str,
    failing_since: Option<Instant>,
    has_given_up: bool,
}

impl Elector {
    /// `what` completes the words "it cannot".
    pub fn duty(&self, what: &'static str) -> Duty<'_> {
        Duty { elector: self, what, failing_since: None, has_given_up: false }
    }
}

impl Duty<'_> {
    /// An attempt has succeeded.
    pub fn done(&mut self) {
        self.failing_since = None;
        if std::mem::take(&mut self.has_given_up) {
            self.elector.elect(|election, _| election.failures -= 1);
        }
    }

    /// An attempt has failed.
    pub fn failed(&mut self, why: impl Display) {
        if self.failing_since.get_or_insert_with(Instant::now).elapsed() >= PATIENCE {
            self.give_up(why);
        }
    }

    /// As if attempts had been failing for long enough.
    pub fn give_up(&mut self, why: impl Display) {
        if !std::mem::replace(&mut self.has_given_up, true) {
            tracing::warn!(
                "this proposer passes the lead to any that will take it: it cannot {} ({why})",
                self.what
            );
            self.elector.elect(|election, _| election.failures += 1);
        }
    }
}

impl Drop for Duty<'_> {
    fn drop(&mut self) {
        self.done();
    }
}
