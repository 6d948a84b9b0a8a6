//! What is left of version 0.1's record of outages. No decision depends on it now, but that version moved the watermark when an
//! outage ended. A replica that replays its log, or follows a leader which still runs it, must move the watermark alike: closes
//! are marked with it, and a mark that differs from the ledger's loses the slot.

use protocol::{Slot, Watermark};
use serde::{Deserialize, Serialize};

use super::State;

/// As a checkpoint holds it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredOutages {
    service: Service,
    unused: ([u8; 8], Slot, [[u8; 8]; 24]),
}

#[derive(Clone, Serialize, Deserialize)]
enum Service {
    Interrupted,
    Resuming(Watermark),
    Running,
}

impl StoredOutages {
    pub fn new(is_in_outage: bool) -> Self {
        let service = if is_in_outage { Service::Interrupted } else { Service::Running };
        Self { service, unused: ([0; 8], Slot(0), [[0; 8]; 24]) }
    }

    pub fn is_in_outage(&self) -> bool {
        matches!(self.service, Service::Interrupted)
    }
}

impl State {
    pub(super) fn end_outage(&mut self) {
        if std::mem::take(&mut self.is_in_outage) {
            self.history.step();
        }
    }
}
