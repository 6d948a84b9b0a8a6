//! The day's upload: sealed once, and kept until it has a verdict or can no longer get one.
//!
//! Its rows are kept as long, and go into the next day's upload if it is certain that this one did not count. That upload is
//! charged in full, so a host that lies about a verdict can have an event counted twice, but learns nothing unpaid (P2).

use bytes::Bytes;
use digests::Digest;
use protocol::{
    Closing, Entry, GRACE_SECONDS, Header, OfferError, PublicKey, Receipt, ReceiptKey, Slot, Upload, Verdict,
    View, decode, encode,
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    Disclosure, PaddedDisclosure, Phone, Refusal, Response, Storage, StorageError,
    agenda::Agenda,
    check_in::Began,
    count,
    coverage::Moment,
    head::Head,
    metering::Metered,
    random,
    reading::Verified,
    relayed::{self, Wrapped},
    tables::Tables,
};

/// What became of an upload. None of it depends on what the phone counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It got a receipt, or a proof from the list of its slot.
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
    /// Once it is [withheld](Self::withhold), only its [name](Self::name), which is shorter than any upload.
    pub upload: Bytes,
    pub receipt_key: ReceiptKey,
    /// From the offer that it was sealed under.
    pub gateway: Option<PublicKey>,
    pub disclosure: Option<PaddedDisclosure>,
    /// By the phone's clock, in Unix seconds.
    pub sealed_at: u64,
    /// It is set durably before each attempt, and is cleared only if the app is certain that no attempt left.
    pub may_have_left: bool,
}

impl Pending {
    /// What to send, unless it is withheld.
    pub fn bytes(&self) -> Option<&Bytes> {
        (self.upload.len() > size_of::<(PublicKey, Digest)>()).then_some(&self.upload)
    }

    /// Its key and its digest.
    pub fn name(&self) -> Option<(PublicKey, Digest)> {
        match self.bytes() {
            Some(bytes) => Some((Upload::parse(bytes).ok()?.header.key, Digest::of(bytes))),
            None => decode(&self.upload).ok(),
        }
    }

    /// Keeps only what it takes to ask whether an earlier attempt counted.
    pub fn withhold(&mut self) {
        (self.upload, self.disclosure) = (self.name().map(|it| encode(&it)).unwrap_or_default().into(), None);
    }

    pub fn fate_if_given_up(&self) -> Fate {
        if self.may_have_left { Fate::Expired } else { Fate::Unsent }
    }

    /// Whether it never left, and its slot may have closed by `now`. To send it then would only put its fate in doubt.
    pub fn has_missed_its_slot(&self, now: u64) -> bool {
        !self.may_have_left && now.abs_diff(self.sealed_at) > GRACE_SECONDS
    }

    /// Whether it can be sent, to a key that lives at this witnessed time.
    pub fn may_get_receipt(&self, time: u64) -> bool {
        self.bytes().is_some() && Slot::at(time).day().0 <= self.slot.day().0.saturating_add(1)
    }
}

/// The keys of which `view` proves that their groups have lost what they knew of `slot`.
pub(crate) fn keys_that_lost(slot: Slot, view: &View, head: &Head) -> Vec<PublicKey> {
    let lost = view.entries.iter().filter_map(|proven| {
        let Ok(Entry::Close(close)) = decode(&proven.entry) else { return None };
        let is_lost = close.slots.contains(slot) && !matches!(close.closing, Closing::Frozen { .. });
        (is_lost && head.includes(proven).is_ok()).then_some(close.key)
    });
    lost.collect()
}

impl<S: Storage> Phone<S> {
    /// Makes the pending upload from the rows that are due and the token. Returns its first request.
    pub(crate) fn seal(&mut self, verified: &Verified, began: Began) -> Result<Wrapped, Refusal> {
        let (slot, now) = (verified.slot, Slot::at(began.now));
        if self.state.last_day >= Some(slot.day()) {
            return Err(Refusal::DayUsed);
        }
        let token = self.token_for(verified.offer.offer())?.map_or(&[][..], |(token, _)| token.bytes());
        let gateway = verified.offer.offer().gateway;
        let key = verified.offer.keys().first().ok_or(Refusal::NoGroup)?;
        if verified.lost_keys.contains(&key.public) {
            return Err(Refusal::SlotLost);
        }
        let header = Header { offer: verified.offer.id(), key: key.public, slot };
        let agenda = Agenda::of(verified, &self.config, &self.state);
        let mut disclosure = self.config.discloses().then(|| Disclosure::blank(verified, &agenda));
        let has_job_for_tomorrow = agenda.has_job_for_tomorrow();
        let (record, meter, sequences, moment) = self.config.in_fixed_time(agenda.time, |cutoff| {
            // Jobs miss the day of installation only if that is truly the phone's first, and a newer job wants its rows.
            let takes_rows = !has_job_for_tomorrow
                || !agenda.answered.is_empty() && !self.state.rows.has_run_before(now.day());
            let is_hurried = self.state.rows.coverage.is_hurried(now);
            let mut moment = Moment { slot, now, takes_rows, is_hurried, backlog: self.state.backlog };
            if takes_rows {
                moment.backlog = self.state.rows.covered(moment).backlog_after(moment.backlog);
            }
            let tables = Tables::of(&self.state, moment, &self.config);
            let mut sequences = self.state.sequences.open_in(slot);
            let (counted, is_in_time) =
                count::record(verified, &agenda, &tables, &mut sequences, self.enrolment.as_deref(), cutoff);
            // Only once in a row, or rows that are too many to count would keep every later one from counting.
            if !is_in_time && self.state.rows.coverage.has_counted_into(self.state.last_day) {
                moment = Moment { takes_rows: false, backlog: self.state.backlog, ..moment };
            }
            let (layout, mut meter) = (verified.offer.layout(), self.state.meter.clone());
            meter.read_clock(now.day());
            let metered = Metered::of(&counted, layout, &agenda, slot, meter, self.config.limits());
            if let Some(disclosure) = &mut disclosure {
                disclosure.fill(&metered, is_in_time, verified, &agenda);
            }
            sequences.hold_back(&metered.held_back);
            (metered.record, metered.meter, sequences, moment)
        });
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
        };
        let first_try = relayed::wrap(&self.config, &pending)?;
        let length = self.run_length();
        let may_send_domains = agenda.answered.iter().any(|it| it.reads_domains);
        self.claim_day(slot.day(), (!token.is_empty()).then(|| length.run_of(slot.day())))?;
        // Commit point. Crash earlier: these bytes never left, and the warnings and the token are still there.
        // Crash later: the cursors have moved, the day is used, the meter is charged, and only these bytes can be sent.
        self.commit_if(
            |config| began.check_is_recent(config),
            |state| {
                (state.last_day, state.pending) = (Some(slot.day()), Some(pending));
                // A later day is from a clock that has been set back.
                state.old_apps_day = state.old_apps_day.min(Some(now.day()));
                state.rows.seal(moment, state.old_apps_day);
                (state.sealed_backlog, state.sequences) = (moment.backlog, sequences);
                (state.meter, state.may_send_domains) = (meter, may_send_domains);
                state.tokens.retain(|run, _| length.last_day(*run) > slot.day());
            },
        )?;
        Ok(first_try)
    }

    /// What has become of uploads in the latest check-in, in order, until a refresh or a fetch of tokens begins.
    /// Each is named by the slot in which it was sealed.
    /// One whose events were carried is listed again if they are [abandoned](Fate::Abandoned).
    pub fn fates(&self) -> &[(Slot, Fate)] {
        &self.fates
    }

    /// How many uploads have ended in a [loss](Fate::is_loss) that has not been reported, in or outside a check-in.
    pub fn losses(&self) -> u32 {
        self.state.lost_uploads
    }

    /// Says that so many of those have been reported.
    pub fn forget_losses(&mut self, reported: u32) -> Result<(), StorageError> {
        self.commit(|state| state.lost_uploads = state.lost_uploads.saturating_sub(reported))
    }

    /// The uploads whose events the phone still holds, oldest first: those that did not count, and then any that is pending.
    pub fn held_uploads(&self) -> &[Slot] {
        self.state.rows.uploads()
    }

    /// Ends the pending upload, and returns its slot with the verdict.
    pub(crate) fn take_receipt(&mut self, response: Response) -> Result<(Slot, Verdict), Refusal> {
        let pending = self.state.pending.as_ref().ok_or(Refusal::OutOfStep)?;
        let receipt = response.ok_or(Refusal::Unanswered)?;
        let receipt: Receipt = *receipt.first_chunk().ok_or(Refusal::ForgedReceipt)?;
        let verdict = pending.receipt_key.check(&receipt).ok_or(Refusal::ForgedReceipt)?;
        let slot = pending.slot;
        self.end_upload(slot, Fate::Answered(verdict)).inspect_err(|why| {
            // No verdict may be left to ask for by the time there is room.
            if why.is_for_lack_of_room() {
                self.keep_receipt(receipt).ok();
            }
        })?;
        Ok((slot, verdict))
    }

    /// Ends the pending upload if its receipt has been kept.
    pub(crate) fn take_kept_receipt(&mut self) -> Result<(), StorageError> {
        let Some((pending, receipt)) = self.state.pending.as_ref().zip(self.state.receipt) else {
            return Ok(());
        };
        let (slot, verdict) = (pending.slot, pending.receipt_key.check(&receipt));
        verdict.map_or(Ok(()), |verdict| self.end_upload(slot, Fate::Answered(verdict)))
    }

    /// Gives up the pending upload if its slot is lost, or if it can get no receipt and the phone cannot ask about it.
    pub(crate) fn discard_if_hopeless(&mut self, view: &View, head: &Head) -> Result<(), StorageError> {
        let is_hopeless = self.state.pending.as_ref().is_some_and(|pending| {
            let is_lost = |(key, _)| keys_that_lost(pending.slot, view, head).contains(&key);
            let has_a_way = !self.config.encapsulates() || pending.gateway.is_some();
            let will_ask = self.config.inquires() && pending.may_have_left && has_a_way;
            !(will_ask || pending.may_get_receipt(head.time)) || pending.name().is_none_or(is_lost)
        });
        if is_hopeless { self.give_up_upload() } else { Ok(()) }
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

    fn note_abandoned(&mut self, mut were_held: Vec<Slot>) {
        were_held.retain(|slot| !self.held_uploads().contains(slot));
        self.fates.extend(were_held.into_iter().map(|slot| (slot, Fate::Abandoned)));
    }
}
