//! Reading the state files of earlier releases. The next write of the whole file gives it the present format.

use bytes::Bytes;
use protocol::{Day, PublicKey, ReceiptKey, Slot};
use serde::{Deserialize, Serialize};

use crate::{
    Columns, Event, Meter, PaddedDisclosure, WarningId,
    coverage::Coverage,
    recovery::Recovery,
    rows::{Rows, format_2::Rows2},
    state::State,
    tokens::Tokens,
    upload::Pending,
    vault::{Installation, Secret},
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
            may_send_domains: true,
            ..Self::default()
        }
    }
}

impl From<Pending1> for Pending {
    fn from(Pending1 { slot, upload, receipt_key, gateway, disclosure }: Pending1) -> Self {
        Self { slot, upload, receipt_key, gateway, disclosure, sealed_at: slot.time(), may_have_left: true }
    }
}

/// The state in format 2. Its pending upload is as it is today.
#[derive(Serialize, Deserialize)]
pub(crate) struct State2 {
    opted_out: bool,
    last_day: Option<Day>,
    installed: Option<Slot>,
    columns: Columns,
    rows: Rows2,
    names_domains: bool,
    tokens: Tokens,
    meter: Meter,
    is_meter_in_doubt: bool,
    recovery: Option<([u8; 32], Installation)>,
    follows_another: bool,
    used_by_another: Option<Day>,
}

impl From<State2> for State {
    fn from(old: State2) -> Self {
        let State2 { opted_out, last_day, installed, columns, names_domains, tokens, meter, .. } = old;
        let recovery = |(bytes, name)| Recovery { name, secrets: vec![Secret { bytes, run: None }] };
        Self {
            opted_out,
            last_day,
            installed,
            columns,
            rows: old.rows.into(),
            names_domains,
            tokens,
            meter: meter.redated(),
            is_meter_in_doubt: old.is_meter_in_doubt,
            recovery: old.recovery.map(recovery),
            follows_another: old.follows_another,
            used_by_another: old.used_by_another,
            may_send_domains: true,
            ..Self::default()
        }
    }
}

/// Format 3 lacks so many of the state's last fields, and formats 4 and 5 some of those. Each has a zero byte for its default.
pub(crate) const FIELDS_SINCE_FORMAT_3: usize = 7;
