//! Reading the state files of earlier releases. The next write of the whole file gives it the present format.

use bytes::Bytes;
use protocol::{Day, PublicKey, ReceiptKey, Slot};
use serde::{Deserialize, Serialize};

use crate::{
    Columns, Event, Meter, PaddedDisclosure, WarningId, coverage::Coverage, rows::Rows, state::State,
    tokens::Tokens, upload::Pending,
};

/// The state in format 1, which version 0.1 wrote.
#[derive(Serialize, Deserialize)]
pub(crate) struct State1 {
    opted_out: bool,
    last_day: Option<Day>,
    installed: Option<Slot>,
    columns: Columns,
    events: Vec<(WarningId, Event)>,
    names_domains: bool,
    tokens: Tokens,
    meter: Meter,
    is_meter_in_doubt: bool,
}

/// Its pending upload, whose rows were erased when it was sealed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Pending1 {
    slot: Slot,
    upload: Bytes,
    receipt_key: ReceiptKey,
    gateway: Option<PublicKey>,
    disclosure: Option<PaddedDisclosure>,
}

/// The pending upload of format 2, whose state is otherwise today's.
#[derive(Serialize, Deserialize)]
pub(crate) struct Pending2 {
    upload: Pending1,
    sealed_at: u64,
    may_have_left: bool,
}

impl From<State1> for State {
    fn from(old: State1) -> Self {
        let mut rows = Rows::default();
        rows.coverage = Coverage::erased_on(old.last_day);
        old.events.into_iter().for_each(|(id, event)| rows.push(id, event));
        Self {
            opted_out: old.opted_out,
            last_day: old.last_day,
            installed: old.installed,
            columns: old.columns,
            rows,
            names_domains: old.names_domains,
            tokens: old.tokens,
            meter: old.meter,
            is_meter_in_doubt: old.is_meter_in_doubt,
            ..Self::default()
        }
    }
}

impl From<Pending1> for Pending {
    fn from(upload: Pending1) -> Self {
        Pending2 { sealed_at: upload.slot.time(), may_have_left: true, upload }.into()
    }
}

impl From<Pending2> for Pending {
    fn from(Pending2 { upload, sealed_at, may_have_left }: Pending2) -> Self {
        let Pending1 { slot, upload, receipt_key, gateway, disclosure } = upload;
        Self { slot, upload, receipt_key, gateway, disclosure, sealed_at, may_have_left, log_size: 0 }
    }
}
