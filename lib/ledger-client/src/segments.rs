//! Logging where a segment begins and ends.

use protocol::encode;
use segment::Record;

use crate::{Ledger, LedgerError};

/// A node `POST`s one [`Record`] here.
pub const SEGMENTS_PATH: &str = "/v1/segments";

impl Ledger {
    /// Returns once the ledger says that `record` is witnessed, or would have no effect. Only proposers log the floor.
    pub async fn record(&self, record: &Record) -> Result<(), LedgerError> {
        self.post(SEGMENTS_PATH, encode(record)).await.map(drop)
    }
}
