//! What an upload is told when its slot has closed.
//!
//! Counting says only `closed`. That leaves a phone unsure, so it is replaced: by `saved` if the upload was counted before the
//! close, and by `refused` if it was not. After `refused` a phone sends the same events again, so that must never be wrong. Hence
//! both wait until the witnessed ledger has the very close that this state made. See `journal/verdicts-on-late-uploads.md`.

use std::{collections::BTreeSet, io};

use aggregator::{
    Request,
    api::{Opened, Sealed, StateId},
};
use bytes::Bytes;
use enclave_host::{Enclave, is_unknown_request};
use protocol::{Header, Receipt, Slot, Upload, Verdict, service::Outcome};

use crate::state::{CloseStatus, State};

/// The uploads of a batch that were told `closed`, and of which a state knows more.
pub(crate) struct LateUploads {
    state: StateId,
    places: BTreeSet<usize>,
}

impl LateUploads {
    /// Finds them among `outcomes`. Those whose close the ledger has yet to confirm are told to retry instead.
    pub fn find(state: &State, uploads: &[Bytes], outcomes: &mut [Outcome]) -> Option<Self> {
        let mut places = BTreeSet::new();
        for (place, outcome) in outcomes.iter_mut().enumerate().filter(|(_, it)| says_closed(it)) {
            let header = header_of(&uploads[place]);
            match state.close_status(&header.key, header.slot) {
                CloseStatus::Unconfirmed => *outcome = Outcome::Retry,
                CloseStatus::Confirmed => _ = places.insert(place),
                CloseStatus::Lost => {}
            }
        }
        Some(Self { state: state.enclave_state()?, places }).filter(|late| !late.places.is_empty())
    }

    /// Has the enclave look them up, and puts their receipts among the outcomes of their batch.
    pub async fn answer(self, enclave: &Enclave, batch: &mut Opened) {
        let receipts = match self.receipts(enclave, batch).await {
            Ok(receipts) => receipts,
            // The build of version 0.1 cannot look an upload up, so `closed` is all that its group can say.
            Err(error) if is_unknown_request(&error) => return,
            Err(error) => {
                tracing::warn!("late uploads must be sent again: {error}");
                Vec::new()
            }
        };
        self.places.iter().for_each(|place| batch.outcomes[*place] = Outcome::Retry);
        for (place, receipt) in receipts.into_iter().filter(|(place, _)| self.places.contains(place)) {
            batch.outcomes[place] = Outcome::Receipt(receipt);
        }
    }

    async fn receipts(&self, enclave: &Enclave, batch: &Opened) -> io::Result<Vec<(usize, Receipt)>> {
        let mut verdicts: Vec<Option<Sealed>> = Vec::new();
        for command in &batch.commands {
            verdicts.push(Some(enclave.call(Request::LookUp(self.state, command.clone())).await?));
        }
        enclave.call(Request::WriteReceipts { receipt_keys: batch.receipt_keys.clone(), verdicts }).await
    }
}

/// To be called after the look-up. An upload may be opened just before its key expires, and looked up just after its day's ids have
/// gone with that key. It gets the answer that it would get a moment later, and no `closed` that contradicts an earlier receipt.
pub(crate) fn withhold_expired(state: &State, uploads: &[Bytes], outcomes: &mut [Outcome]) {
    let first_day = Slot::first_not_overdue(state.catalog().position().time()).day();
    for (upload, outcome) in uploads.iter().zip(outcomes).filter(|(_, it)| says_closed(it)) {
        if header_of(upload).slot.day() < first_day {
            *outcome = Outcome::Unknown;
        }
    }
}

fn header_of(upload: &[u8]) -> Header {
    Upload::parse(upload).expect("it has been opened").header
}

pub(crate) fn says_closed(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Receipt([code, ..]) if *code == Verdict::Closed as u8)
}
