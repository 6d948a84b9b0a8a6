//! A bound on the work of one command, and so on the pause in which no other upload is applied.
//!
//! Work is reckoned from public facts alone: the offer's [`ServerCost`], and how many uploads there are. A round of uploads
//! is spread over as many commands as it needs, and so is the counting that is left when slots close.

use counting::Block;
use protocol::{CheckedOffer, ServerCost};

/// Hashing an upload's id and inserting it takes up to a microsecond and a half, while the table grows into fresh memory.
const ID_WORK: u64 = 750_000;
/// As much as counting one block of uploads under the heaviest offer that is admitted.
const COMMAND_WORK: u64 = Block::RECORDS as u64 * ServerCost::MAX_WORK;

/// The work that one command has been given so far.
#[derive(Default)]
pub(crate) struct Budget {
    used: u64,
}

impl Budget {
    pub fn beginning_with(work: u64) -> Self {
        Self { used: work }
    }

    /// Takes on `work` if it fits. The first piece of work always does, so that no offer can stop a group.
    pub fn take(&mut self, work: u64) -> bool {
        let total = self.used.saturating_add(work);
        let fits = self.used == 0 || total <= COMMAND_WORK;
        if fits {
            self.used = total;
        }
        fits
    }
}

/// The most work that up to a block of `uploads` can cause. Even one may complete a block that was waiting.
pub(crate) fn work_of(offer: &CheckedOffer, uploads: usize) -> u64 {
    let cost: ServerCost = offer.layout().jobs().map(|job| job.server_cost()).sum();
    cost.work.saturating_mul(Block::RECORDS as u64).saturating_add(ID_WORK * uploads as u64)
}
