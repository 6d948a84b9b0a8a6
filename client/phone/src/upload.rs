//! The day's upload: sealed once, and kept until it has a receipt or can no longer get one.
//!
//! Its rows are kept as long, and go into the next day's upload if it is certain that this one did not count. That upload is
//! charged in full, so a host that lies about a verdict can have an event counted twice, but learns nothing unpaid (P2).

use bytes::Bytes;
use protocol::{
    Closing, Entry, GRACE_SECONDS, Header, OfferError, PublicKey, Receipt, ReceiptKey, Slot, Upload, Verdict,
    View, decode,
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    Disclosure, Meter, PaddedDisclosure, Phone, Refusal, Response, Storage, StorageError,
    agenda::Agenda,
    check_in::Began,
    count,
    coverage::Moment,
    head::Head,
    inquiry::Inquiry,
    metering::Metered,
    random,
    reading::Verified,
    relayed::{self, Wrapped},
    tables::Tables,
};

/// What became of an upload. None of it depends on what the phone counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It got a receipt, or a proof of what that would have said.
    Answered(Verdict),
    /// No byte of it left the phone while its slot was open.
    Unsent,
    /// It can no longer get a verdict. It may have counted.
    Expired,
    /// It did not count, and its events will not be carried any further.
    Abandoned,
}

impl Fate {
    /// Whether it is certain that the upload did not count, so that the next carries its events.
    pub fn carries(self) -> bool {
        matches!(self, Self::Answered(Verdict::Refused) | Self::Unsent)
    }

    /// Whether its events are gone, though they are not known to have counted.
    pub fn is_loss(self) -> bool {
        matches!(self, Self::Answered(Verdict::Closed) | Self::Expired | Self::Abandoned)
    }
}

/// An upload that has no receipt yet.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Pending {
    pub slot: Slot,
    pub upload: Bytes,
    pub receipt_key: ReceiptKey,
    /// From the offer that it was sealed under.
    pub gateway: Option<PublicKey>,
    pub disclosure: Option<PaddedDisclosure>,
    /// By the phone's clock, in Unix seconds.
    pub sealed_at: u64,
    /// It is set durably before each attempt, and is cleared only if the app is certain that no attempt left.
    pub may_have_left: bool,
    /// No close among so many first entries can have counted it. At first this is the size of the checkpoint that it was sealed
    /// under. Each part of a proof moves it on.
    pub log_size: u64,
}

impl Pending {
    pub fn fate_if_given_up(&self) -> Fate {
        if self.may_have_left { Fate::Expired } else { Fate::Unsent }
    }

    /// Whether it never left, and its slot may have closed by `now`. To send it then would only put its fate in doubt.
    pub fn has_missed_its_slot(&self, now: u64) -> bool {
        !self.may_have_left && now.abs_diff(self.sealed_at) > GRACE_SECONDS
    }

    /// Whether its key is gone at this witnessed time, and with it any receipt.
    fn has_expired(&self, time: u64) -> bool {
        Slot::at(time).day().0 > self.slot.day().0.saturating_add(1)
    }

    /// Whether `entry` says that its group has lost what it knew of its slot.
    fn is_lost_by(&self, entry: &[u8]) -> bool {
        let (Ok(Entry::Close(close)), Ok(upload)) = (decode(entry), Upload::parse(&self.upload)) else {
            return false;
        };
        let is_frozen = matches!(close.closing, Closing::Frozen { .. });
        close.key == upload.header.key && close.slots.contains(self.slot) && !is_frozen
    }
}

impl<S: Storage> Phone<S> {
    /// Makes the pending upload from the rows that are due and the token. Returns its first request.
    pub(crate) fn seal(&mut self, verified: &Verified, began: Began) -> Result<Wrapped, Refusal> {
        let (slot, now) = (verified.slot, Slot::at(began.now));
        if self.state.last_day >= Some(slot.day()) {
            return Err(Refusal::DayUsed);
        }
        self.abandon_overdue(slot)?;
        let token = self.token_for(verified.offer.offer())?.map_or(&[][..], |(token, _)| token.bytes());
        let gateway = verified.offer.offer().gateway;
        let key = verified.offer.keys().first().ok_or(Refusal::NoGroup)?;
        let header = Header { offer: verified.offer.id(), key: key.public, slot };
        let (record, meter, disclosure) = self.count(verified, now, self.config.discloses());
        let plaintext = Zeroizing::new([&record, token].concat());
        let sealed = protocol::seal(self.config.digest(), &header, &key.ml_kem, &plaintext, &random());
        let (upload, receipt_key) = sealed.ok_or(OfferError::Keys)?;
        let pending = Pending {
            slot,
            upload: upload.into(),
            receipt_key,
            gateway,
            disclosure,
            sealed_at: began.now,
            may_have_left: true,
            log_size: verified.log_size,
        };
        let first_try = relayed::wrap(&self.config, &pending)?;
        let length = self.run_length();
        if !token.is_empty() {
            self.claim_day(slot.day())?;
        }
        // Commit point. Crash earlier: these bytes never left, and the warnings and the token are still there.
        // Crash later: the cursors have moved, the day is used, the meter is charged, and only these bytes can be sent.
        self.commit_if(
            |config| began.check_is_recent(config),
            |state| {
                (state.last_day, state.pending) = (Some(slot.day()), Some(pending));
                state.rows.seal(Moment { slot, now });
                state.meter = meter;
                state.tokens.retain(|run, _| length.last_day(*run) > slot.day());
            },
        )?;
        Ok(first_try)
    }

    /// The record of the rows that are due, the meter once that is paid for, and what it says. This changes nothing.
    pub(crate) fn count(
        &self,
        verified: &Verified,
        now: Slot,
        discloses: bool,
    ) -> (Zeroizing<Vec<u8>>, Meter, Option<PaddedDisclosure>) {
        let slot = verified.slot;
        let agenda = Agenda::of(verified, &self.config, &self.state);
        let mut disclosure = discloses.then(|| Disclosure::blank(verified, &agenda));
        let (record, meter) = self.config.in_fixed_time(agenda.time, |cutoff| {
            let tables = Tables::of(&self.state, Moment { slot, now }, &self.config);
            let (counted, is_in_time) = count::record(self, verified, &agenda, &tables, cutoff);
            let (layout, mut meter) = (verified.offer.layout(), self.state.meter.clone());
            meter.read_clock(now.day());
            let metered = Metered::of(&counted, layout, &agenda, slot, meter, self.config.limits());
            if let Some(disclosure) = &mut disclosure {
                disclosure.fill(&metered, is_in_time, verified, &agenda);
            }
            (metered.record, metered.meter)
        });
        (record, meter, disclosure)
    }

    /// What has become of uploads in the latest check-in, in order, until a refresh or a fetch of tokens begins.
    /// Each is named by the slot in which it was sealed.
    /// One whose events were carried is listed again if they are [abandoned](Fate::Abandoned).
    pub fn fates(&self) -> &[(Slot, Fate)] {
        &self.fates
    }

    /// The uploads whose events the phone still holds, oldest first: those that did not count, and then any that is pending.
    pub fn held_uploads(&self) -> &[Slot] {
        self.state.rows.uploads()
    }

    /// Ends the pending upload, and returns its slot with the verdict.
    pub(crate) fn take_receipt(&mut self, response: Response) -> Result<(Slot, Verdict), Refusal> {
        let pending = self.state.pending.as_ref().ok_or(Refusal::OutOfStep)?;
        let receipt = response.ok_or(Refusal::Unanswered)?;
        let known: Option<&Receipt> = receipt.first_chunk();
        let verdict = known.and_then(|it| pending.receipt_key.check(it)).ok_or(Refusal::ForgedReceipt)?;
        let slot = pending.slot;
        self.end_upload(slot, Fate::Answered(verdict))?;
        Ok((slot, verdict))
    }

    /// Gives up the pending upload if no verdict can come any more. Returns what to ask if only a proof can give one.
    pub(crate) fn review_pending(&mut self, view: &View, head: &Head) -> Result<Option<Inquiry>, Refusal> {
        let Some(pending) = &self.state.pending else { return Ok(None) };
        let mut closes = view.entries.iter().filter(|it| pending.is_lost_by(&it.entry));
        if !closes.any(|close| head.includes(close).is_ok()) {
            if !pending.has_expired(head.time) {
                return Ok(None);
            }
            let is_in_doubt = pending.may_have_left && self.held_uploads().contains(&pending.slot);
            if is_in_doubt && let Some(inquiry) = Inquiry::about(pending, view, head)? {
                return Ok(Some(inquiry));
            }
        }
        self.give_up_upload()?;
        Ok(None)
    }

    /// Ends the pending upload, if there is one, without a receipt.
    pub(crate) fn give_up_upload(&mut self) -> Result<(), StorageError> {
        let Some(pending) = &self.state.pending else { return Ok(()) };
        self.end_upload(pending.slot, pending.fate_if_given_up())
    }

    pub(crate) fn end_upload(&mut self, slot: Slot, fate: Fate) -> Result<(), StorageError> {
        let mut held = self.held_uploads().to_vec();
        // Commit point. The bytes are destroyed as the cursors move back, so no row can be in two uploads that both count.
        self.commit(|state| state.end_upload(fate))?;
        self.fates.push((slot, fate));
        if fate != Fate::Answered(Verdict::Saved) {
            held.retain(|it| *it != slot);
            // An upload of format 1 has no rows to carry.
            held.extend(fate.carries().then_some(slot));
            self.note_abandoned(held);
        }
        Ok(())
    }

    fn abandon_overdue(&mut self, slot: Slot) -> Result<(), StorageError> {
        let overdue = self.state.rows.overdue(slot);
        if overdue > 0 {
            let held = self.held_uploads().to_vec();
            self.commit(|state| state.rows.abandon(overdue))?;
            self.note_abandoned(held);
        }
        Ok(())
    }

    fn note_abandoned(&mut self, mut were_held: Vec<Slot>) {
        were_held.retain(|slot| !self.held_uploads().contains(slot));
        self.fates.extend(were_held.into_iter().map(|slot| (slot, Fate::Abandoned)));
    }
}
