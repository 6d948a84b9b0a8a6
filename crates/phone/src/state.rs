//! The private part of a phone's storage. It is one file, so that warnings turn into an upload and use up the
//! day and its token in one atomic step.

use bytes::Bytes;
use protocol::{Day, PublicKey, ReceiptKey, Slot};
use serde::{Deserialize, Serialize};

use crate::{Columns, Disclosure, Warning, WarningId, tokens::Tokens};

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

/// An upload that has no receipt yet.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Pending {
    pub slot: Slot,
    pub upload: Bytes,
    pub receipt_key: ReceiptKey,
    /// From the offer that it was sealed under.
    pub gateway: Option<PublicKey>,
    pub disclosure: Option<Box<Disclosure>>,
}

impl Pending {
    /// Whether, at this witnessed time, it is past its grace and in the way of a later day's upload.
    pub fn has_expired(&self, time: u64) -> bool {
        self.slot.day() < Slot::at(time).day() && self.slot < Slot::first_not_due(time)
    }
}
