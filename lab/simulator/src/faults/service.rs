//! Demanding service of nodes while a fault lasts.

use std::{thread::sleep, time::Duration};

use anyhow::{Result, ensure};

use super::{ASK_EVERY, Faults, sickness::GOES_ON_WITHIN};
use crate::kernel::kernel;

/// Longer than any one call's timeout, since a call to a machine that has lost power ends only by that.
const RECEIPTS_WITHIN: Duration = Duration::from_secs(10);

/// From when it is due. Sealing for a dead node takes two silences, and each call to it may take its whole timeout.
const RELEASES_WITHIN: Duration = Duration::from_secs(30);

/// Receipts that were on their way have arrived by then.
const IN_FLIGHT_FOR: Duration = Duration::from_millis(300);

/// A round waits for no release that is due later than this, which would take most of its run.
const DUE_SOON: Duration = Duration::from_secs(8);

impl Faults<'_> {
    /// Waits until every shard has saved new uploads.
    pub(super) fn demand_receipts(&self, event: &str) -> Result<()> {
        sleep(IN_FLIGHT_FOR);
        let (before, deadline) = (self.system.saved(), kernel().now + RECEIPTS_WITHIN);
        while !self.system.load_left().is_zero()
            && self.system.saved().iter().zip(&before).any(|(now, before)| now == before)
        {
            ensure!(kernel().now < deadline, "nothing is saved {RECEIPTS_WITHIN:?} after {event}");
            sleep(ASK_EVERY / 4);
        }
        Ok(())
    }

    /// Waits for a release that is not due yet, and so has to be sealed, counted and drafted from now on.
    pub(super) fn demand_a_new_release(&self, event: &str) -> Result<()> {
        let Some((end, due_in)) = self.system.next_release().filter(|(_, due_in)| *due_in <= DUE_SOON) else {
            return Ok(());
        };
        let deadline = kernel().now + due_in + RELEASES_WITHIN;
        while !self.system.has_released(end) {
            ensure!(
                kernel().now < deadline,
                "the release that ends at slot {} does not come after {event}",
                end.0
            );
            sleep(ASK_EVERY);
        }
        Ok(())
    }

    /// A loss is logged only on every node's word. So that must happen before a round demands releases without one of them.
    pub fn demand_that_losses_are_logged(&self) -> Result<()> {
        let Some((present, _)) = self.system.next_release().filter(|_| self.has_lost_stores()) else {
            return Ok(());
        };
        let deadline = kernel().now + GOES_ON_WITHIN;
        // A phone's clock may already be in the next slot.
        while !self.system.has_released(present.plus(2)) {
            ensure!(
                kernel().now < deadline,
                "releases are not settled {GOES_ON_WITHIN:?} after a loss of disks"
            );
            sleep(ASK_EVERY);
        }
        Ok(())
    }

    /// Gives writers the time to open segments that name every store and keeper.
    pub(super) fn await_settled_segments(&self) {
        let calm_for = kernel().now - self.repaired_at;
        sleep(Duration::from_secs(5).saturating_sub(calm_for));
    }
}
