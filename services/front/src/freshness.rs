//! Whether the hour that this front shows phones is still open.
//!
//! A phone seals its warnings for the hour of its view. If the groups have closed that hour, the upload is
//! refused. A silent ledger does not settle the matter: while the ledger itself is down no hour closes, and
//! uploads must go on. So the front compares its witnessed time with the groups', which come with their answers to
//! its reminders.

use std::sync::Arc;

use platform::Clock;
use transport::Problem;

use crate::{groups::Groups, mirror::Mirror};

/// How far behind a front may be. An idle log is cosigned every five minutes, and a slot's grace is an hour.
const TOLERANCE_SECONDS: u64 = 12 * 60;
/// How long a checkpoint may be on its way, in real time. It matters only if a simulation has sped up the clock.
const TRANSIT_SECONDS: f64 = 1.0;
/// A checkpoint is in doubt once it is this many times as old by the front's own clock.
const DOUBTED_AFTER: u64 = 3;

#[derive(Clone)]
pub struct Freshness {
    pub mirror: Mirror,
    pub groups: Arc<Groups>,
    pub clock: Clock,
}

impl Freshness {
    /// Refuses if a group is far ahead of this front, or if one on offer may be and cannot be asked.
    pub fn check(&self) -> Result<(), Problem> {
        let tolerance = TOLERANCE_SECONDS.max((TRANSIT_SECONDS * self.clock.speed()) as u64);
        // Theirs is read first, so that a checkpoint which comes meanwhile cannot make us seem behind.
        let theirs = self.groups.witnessed_time();
        let ours = self.mirror.read(|catalog| catalog.position().time()).unwrap_or(0);
        let is_in_doubt = self.clock.now().saturating_sub(ours) > DOUBTED_AFTER.saturating_mul(tolerance);
        let reaches_all =
            || self.mirror.groups_on_offer().into_iter().all(|group| self.groups.reaches(group));
        if theirs.saturating_sub(ours) > tolerance || is_in_doubt && !reaches_all() {
            let detail =
                "this front has lost the ledger, and the hour that it knows may have closed; try again later";
            return Err(Problem::unavailable("behind", detail));
        }
        Ok(())
    }
}
