//! The day's upload: sealed once, and kept until it has a receipt or can no longer get one.

use bytes::Bytes;
use ohttp_codec::Exchange;
use protocol::{Closing, Entry, Header, OfferError, PublicKey, ReceiptKey, Slot, Upload, View, decode};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    Disclosure, Outcome, PaddedDisclosure, Phone, Refusal, Request, Response, Storage, StorageError,
    agenda::Agenda, check_in::Began, count, head::Head, metering::Metered, random, reading::Verified,
    relayed,
};

/// An upload that has no receipt yet.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Pending {
    pub slot: Slot,
    pub upload: Bytes,
    pub receipt_key: ReceiptKey,
    /// From the offer that it was sealed under.
    pub gateway: Option<PublicKey>,
    pub disclosure: Option<PaddedDisclosure>,
}

impl Pending {
    /// Whether, at this witnessed time, its slot is closed however long an outage there has been.
    fn has_expired(&self, time: u64) -> bool {
        self.slot < Slot::first_not_overdue(time)
    }

    /// Whether `entry` says that its key takes no more uploads in its slot. A key's slots are frozen in order.
    fn is_closed_by(&self, entry: &[u8]) -> bool {
        let (Ok(Entry::Close(close)), Ok(upload)) = (decode(entry), Upload::parse(&self.upload)) else {
            return false;
        };
        let is_later = matches!(close.closing, Closing::Frozen { .. }) && close.slots.end > self.slot;
        close.key == upload.header.key && (close.slots.contains(self.slot) || is_later)
    }
}

impl<S: Storage> Phone<S> {
    /// Turns the warnings and the token into the pending upload. Returns its first request, and what opens the answer.
    pub(crate) fn seal(
        &mut self,
        verified: &Verified,
        began: Began,
    ) -> Result<(Request, Option<Exchange>), Refusal> {
        let slot = verified.slot;
        if self.state.last_day >= Some(slot.day()) {
            return Err(Refusal::DayUsed);
        }
        let token = self.token_for(verified.offer.offer())?.map_or(&[][..], |(token, _)| token.bytes());
        let gateway = verified.offer.offer().gateway;
        let key = verified.offer.keys().first().ok_or(Refusal::NoGroup)?;
        let header = Header { offer: verified.offer.id(), key: key.public, slot };
        let agenda = Agenda::of(verified, &self.config, &self.state);
        let mut disclosure = self.config.discloses().then(|| Disclosure::blank(verified, &agenda));
        let (record, meter) = self.config.in_fixed_time(agenda.time, |cutoff| {
            let (counted, is_in_time) =
                count::record(verified, &agenda, &self.state, Slot::at(began.now), cutoff);
            let (layout, mut meter) = (verified.offer.layout(), self.state.meter.clone());
            meter.read_clock(Slot::at(began.now).day());
            let metered = Metered::of(&counted, layout, &agenda, slot, meter, self.config.limits());
            if let Some(disclosure) = &mut disclosure {
                disclosure.fill(&metered, is_in_time, verified, &agenda);
            }
            (metered.record, metered.meter)
        });
        let plaintext = Zeroizing::new([&record, token].concat());
        let sealed = protocol::seal(self.config.digest(), &header, &key.ml_kem, &plaintext, &random());
        let (upload, receipt_key) = sealed.ok_or(OfferError::Keys)?;
        let pending = Pending { slot, upload: upload.into(), receipt_key, gateway, disclosure };
        let first_try = relayed::wrap(&self.config, &pending)?;
        let length = self.run_length();
        // Commit point. Crash earlier: these bytes never left, and the warnings and the token are still there.
        // Crash later: they are gone, the day is used, the meter is charged, and only these bytes can be sent.
        self.commit_if(
            |config| began.check_is_recent(config),
            |state| {
                (state.last_day, state.pending, state.events) = (Some(slot.day()), Some(pending), Vec::new());
                state.meter = meter;
                state.tokens.retain(|run, _| length.last_day(*run) > slot.day());
            },
        )?;
        Ok(first_try)
    }

    pub(crate) fn take_receipt(&mut self, response: Response) -> Result<Outcome, Refusal> {
        let pending = self.state.pending.as_ref().ok_or(Refusal::OutOfStep)?;
        let receipt = response.ok_or(Refusal::Unanswered)?;
        let verdict = pending.receipt_key.check(&receipt).ok_or(Refusal::ForgedReceipt)?;
        let slot = pending.slot;
        self.commit(|state| state.pending = None)?;
        Ok(Outcome::Answered { verdict, slot })
    }

    /// Gives up the pending upload if no copy of it can count any more. A group that has lost its key, or has been removed,
    /// cannot say so with a receipt.
    pub(crate) fn discard_if_closed(&mut self, view: &View, head: &Head) -> Result<(), StorageError> {
        let is_closed = self.state.pending.as_ref().is_some_and(|pending| {
            let mut closes = view.entries.iter().filter(|it| pending.is_closed_by(&it.entry));
            pending.has_expired(head.time) || closes.any(|close| head.includes(close).is_ok())
        });
        if is_closed { self.commit(|state| state.pending = None) } else { Ok(()) }
    }
}
