//! A bound on the long answers that a site keeps, which lasts until the slowest caller has taken them.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// An answer this short is not counted, so that long ones cannot crowd out receipts.
const FREE_BYTES: usize = 16 << 10;

/// So many bytes, to be shared.
#[derive(Clone)]
pub struct Budget {
    free: Arc<Semaphore>,
    bytes: usize,
}

/// Bytes that count against a [`Budget`] until they are dropped. Pass it to `Bytes::from_owner`.
pub struct Buffer {
    bytes: Vec<u8>,
    budget: Arc<Semaphore>,
    permits: Vec<OwnedSemaphorePermit>,
}

impl Budget {
    /// With all of it free.
    pub fn new(bytes: usize) -> Self {
        Self { free: Semaphore::new(bytes).into(), bytes }
    }

    /// An empty buffer.
    pub fn buffer(&self) -> Buffer {
        Buffer { bytes: Vec::new(), budget: self.free.clone(), permits: Vec::new() }
    }

    /// `answer`, counted until its last clone is dropped. It comes back as the error if there is no room. One that is
    /// longer than the whole budget takes all of it.
    pub fn hold(&self, answer: Vec<u8>) -> Result<Bytes, Vec<u8>> {
        if answer.len() <= FREE_BYTES {
            return Ok(answer.into());
        }
        let needed = answer.len().min(self.bytes).try_into().unwrap_or(u32::MAX);
        let Ok(permit) = self.free.clone().try_acquire_many_owned(needed) else { return Err(answer) };
        Ok(Bytes::from_owner(Buffer { bytes: answer, budget: self.free.clone(), permits: vec![permit] }))
    }
}

impl Buffer {
    /// `None` if the budget has no room for `piece`.
    pub fn extend(&mut self, piece: &[u8]) -> Option<()> {
        if self.bytes.len() + piece.len() > FREE_BYTES {
            self.permits.push(self.budget.clone().try_acquire_many_owned(piece.len().try_into().ok()?).ok()?);
        }
        self.bytes.extend_from_slice(piece);
        Some(())
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_answers_share_the_budget_and_short_ones_always_fit() {
        let (budget, long) = (Budget::new(3 * FREE_BYTES), vec![0; 2 * FREE_BYTES]);
        let mut first = budget.buffer();
        first.extend(&long).unwrap();
        assert_eq!(budget.buffer().extend(&long), None);
        assert_eq!(Budget::new(0).buffer().extend(&long[..FREE_BYTES]), Some(()));
        drop(first);
        assert_eq!(budget.buffer().extend(&long), Some(()));
    }
}
