//! The private part of a phone's storage. It is one file, so that warnings turn into an upload and use up the
//! day and its token in one atomic step.

use bytes::Bytes;
use protocol::Day;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    Columns, Config, File, MAX_WARNINGS, MAX_WARNINGS_BYTES, StorageError, Warning, WarningId,
    padding::{encoded_len, pad, unpad},
    tokens::Tokens,
    upload::Pending,
};

/// The room in a real phone's file for all but the pending upload, whose size is public.
const ROOM: usize = 2 * MAX_WARNINGS_BYTES;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub opted_out: bool,
    /// The witnessed day of the last upload sealed. Nothing ever clears it.
    pub last_day: Option<Day>,
    pub pending: Option<Pending>,
    pub columns: Columns,
    /// Oldest first.
    pub warnings: Vec<(WarningId, Warning)>,
    pub tokens: Tokens,
}

impl State {
    pub fn from_file(file: &[u8]) -> Result<Self, StorageError> {
        let padded = Zeroizing::new(Vec::from(File::State.unframe::<Bytes>(file)?));
        unpad(&padded).ok_or(StorageError::Damaged(File::State))
    }

    pub fn to_file(&self, config: &Config) -> Bytes {
        let room = config.clock().map_or(0, |_| ROOM + encoded_len(&self.pending));
        File::State.frame(&pad(self, room))
    }

    /// Drops the oldest warnings until the rest are within their bounds.
    pub fn make_way(&mut self) {
        let totals = self.warnings.iter().rev().scan(0, |total, warning| {
            *total += encoded_len(warning);
            Some(*total)
        });
        let kept = totals.take(MAX_WARNINGS).take_while(|total| *total <= MAX_WARNINGS_BYTES).count();
        self.warnings.drain(..self.warnings.len() - kept);
    }
}
