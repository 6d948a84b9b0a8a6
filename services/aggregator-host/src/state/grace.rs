//! When a slot is due to close. Its grace counts only time in service, so that phones which sealed their uploads
//! during an outage have an hour to get them in afterwards.

use std::time::Duration;

use protocol::{GRACE_SECONDS, LONGEST_GRACE_SECONDS, Slot, Watermark};
use serde::{Deserialize, Serialize};

use super::State;

/// The most slots that can have ended and not be due.
const SLOTS_IN_GRACE: usize = (LONGEST_GRACE_SECONDS / 3600) as usize;

/// Whether the witnessed time that passes counts towards slots' grace.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Service {
    /// Fronts cannot commit.
    Interrupted,
    /// They can again, but the witnessed time that we hold may be from before the outage. The time of a
    /// checkpoint that holds this watermark cannot be.
    Resuming(Watermark),
    Running,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Grace {
    pub service: Service,
    /// By how much the leader last found service to be short of its breaks: see [`crate::contact`].
    deficit: Seconds,
    first_not_due: Slot,
    /// The time in service since each slot ended, from `first_not_due` on.
    served: [Seconds; SLOTS_IN_GRACE],
}

/// Of fixed size, so that two checkpoints of the same uploads can be seen to be alike.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Seconds(#[serde(with = "postcard::fixint::le")] u64);

impl State {
    pub fn service(&self) -> Service {
        self.grace.service
    }

    pub fn deficit(&self) -> Duration {
        Duration::from_secs(self.grace.deficit.0)
    }

    pub(super) fn record_deficit(&mut self, seconds: u64) {
        self.grace.deficit = Seconds(seconds);
    }

    /// Every slot before this one may be closed now.
    pub fn first_not_due(&self) -> Slot {
        self.grace.first_not_due
    }

    pub(super) fn resume_service(&mut self) {
        if self.grace.service == Service::Interrupted {
            // So that the watermark is one which the ledger cannot hold yet.
            self.history.step();
            self.grace.service = Service::Resuming(self.watermark());
        }
    }
}

impl Default for Grace {
    fn default() -> Self {
        Self {
            service: Service::Running,
            deficit: Seconds(0),
            first_not_due: Slot(0),
            served: Default::default(),
        }
    }
}

impl Grace {
    /// Notes that witnessed time has moved on, `from` one Unix second `to` another.
    pub fn pass(&mut self, from: u64, to: u64) {
        let served = |slot: Slot| {
            let before = self.served.get((slot.0 - self.first_not_due.0) as usize);
            let since = match self.service {
                Service::Running => to.saturating_sub(from.max(slot.plus(1).time())),
                Service::Interrupted | Service::Resuming(_) => 0,
            };
            before.map_or(0, |seconds| seconds.0).saturating_add(since)
        };
        let mut first = self.first_not_due.max(Slot::first_not_overdue(to));
        while first < Slot::at(to) && served(first) >= GRACE_SECONDS {
            first = first.plus(1);
        }
        self.served = std::array::from_fn(|place| Seconds(served(first.plus(place as u32))));
        self.first_not_due = first;
    }
}
