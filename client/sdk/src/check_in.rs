//! Driving a phone's exchanges with the front and the issuer.

use std::sync::Arc;

use phone::{Advice, Destination, Phone, Refusal, Step, StorageError, Verdict};
use protocol::Slot;

use crate::{Https, Tally, folder::Folder, history, schedule::now, session::Session};

/// How a check-in or a fetch of tokens ended. None of it depends on what the phone counted, so it may go
/// into the app's own metrics.
#[derive(uniffi::Record)]
pub struct CheckIn {
    /// What to do next.
    pub outcome: Outcome,
    /// A short name that will not change, such as `saved`, `stocked`, `no-token` or `unreachable`.
    pub code: String,
    /// For logs.
    pub detail: String,
}

/// What the app does after a check-in.
#[derive(PartialEq, uniffi::Enum)]
pub enum Outcome {
    /// Schedule tomorrow's.
    Done,
    /// Call again after a pause. Nothing will be counted twice. An upload that is sealed already must arrive before its
    /// hour closes, so do not put the call off.
    Retry,
    /// The front showed something that an honest operator never would. Tell the app's maker, with the code and
    /// any evidence, and schedule tomorrow's.
    Report,
}

type Begin = fn(&mut Phone<Folder>, u64) -> Result<Step, Refusal>;

#[uniffi::export]
impl Tally {
    /// Verifies the ledger and an aggregator, and sends the day's upload, with all that was recorded before the call.
    /// It blocks on the network. The app may be killed at any point in it.
    ///
    /// `do_daily_work` calls it. An app that keeps its own timers must call it every day, warnings or not.
    pub fn check_in(&self) -> CheckIn {
        let Some(session) = self.session_for_upload() else {
            let detail =
                "tokens are being fetched; check in later, at a time of the app's own choosing".to_owned();
            return CheckIn { outcome: Outcome::Retry, code: "busy".to_owned(), detail };
        };
        CheckIn::of(self.upload(&session), &session)
    }

    /// Fetches the anonymous token that pays for the next run of days, if it is due. Call it every day, at a time that
    /// has nothing to do with the check-in's. On most days it makes no request; on the others it blocks on the network.
    ///
    /// `issuer` sends requests to the deployment's issuer, and adds the account's credential. It gets no other request.
    pub fn fetch_tokens(&self, issuer: Arc<dyn Https>) -> CheckIn {
        let session = self.session();
        CheckIn::of(self.exchange(&session, Some(&*issuer), Phone::fetch_tokens), &session)
    }
}

impl Tally {
    pub(crate) fn upload(&self, session: &Session) -> Result<phone::Outcome, Refusal> {
        // If this write fails, the rows stay in the queue, for a later upload.
        let was_pending = self.flush_in_fixed_time().0.pending().is_some();
        session.has_flushed.set(true);
        let result = self.exchange(session, None, Phone::check_in);
        let Ok(phone::Outcome::Answered { slot, .. }) = result else { return result };
        if was_pending && slot.day() < Slot::at(now()).day() {
            // That upload was an earlier day's. The ledger's clock decides whether there is room for today's.
            match self.exchange(session, None, Phone::check_in) {
                Err(Refusal::DayUsed) => {}
                todays => return todays,
            }
        }
        result
    }

    pub(crate) fn exchange(
        &self,
        session: &Session,
        issuer: Option<&dyn Https>,
        begin: Begin,
    ) -> Result<phone::Outcome, Refusal> {
        let has_withdrawn = self.withdrawals.watch();
        self.awaits_issuer.fetch_or(issuer.is_some(), std::sync::atomic::Ordering::Relaxed);
        let send = |request: &phone::Request| match request.to {
            _ if request.body.is_some() && has_withdrawn() => None,
            Destination::Front => session.send(request),
            Destination::Issuer => session.send_through(issuer?, request),
        };
        if !session.has_flushed.replace(true) {
            // The fixed time of the first step would not hide a write that is under way.
            drop(self.flush_in_fixed_time());
        }
        let mut step = self.step(|phone| begin(phone, now()))?;
        loop {
            match step {
                Step::Send(requests) => {
                    let mut responses = Vec::new();
                    for request in &requests {
                        // The phone needs all of a front's answers, but keeps each token that comes.
                        let is_futile = request.to == Destination::Front && responses.last() == Some(&None);
                        responses.push(if is_futile { None } else { send(request) });
                    }
                    step = self.step(|phone| phone.resume(responses))?;
                }
                Step::Done(outcome) => return Ok(outcome),
            }
        }
    }

    /// Takes one step, and brings the history up to date under the same lock, so that no opt-out comes between.
    fn step(&self, take: impl FnOnce(&mut Phone<Folder>) -> Result<Step, Refusal>) -> Result<Step, Refusal> {
        let mut phone = self.phone_in_fixed_time();
        let step = match take(&mut phone) {
            Err(Refusal::OutOfStep) if phone.is_opted_out() => return Err(Refusal::OptedOut),
            step => step?,
        };
        let is_upload =
            |request: &phone::Request| request.body.is_some() && request.to != Destination::Issuer;
        match (&step, phone.disclosure()) {
            // Commit point. No upload leaves that the history does not hold.
            (Step::Send(requests), Some(disclosure)) if requests.iter().any(is_upload) => {
                history::add(&self.folder, disclosure)
                    .map_err(|why| StorageError::Failed(phone::File::State, why))?;
            }
            (Step::Done(phone::Outcome::Answered { verdict, slot }), _) => {
                // The upload is done with either way. If this fails, the history goes on saying "unconfirmed".
                history::confirm(&self.folder, *slot, *verdict).ok();
            }
            _ => {}
        }
        Ok(step)
    }
}

impl CheckIn {
    pub(crate) fn of(result: Result<phone::Outcome, Refusal>, session: &Session) -> Self {
        let (outcome, code, detail) = match result {
            Ok(phone::Outcome::Answered { verdict: Verdict::Closed, .. }) => {
                (Outcome::Done, "closed", "the upload's hour takes no more uploads".to_owned())
            }
            Ok(phone::Outcome::Answered { verdict: Verdict::Refused, .. }) => {
                (Outcome::Done, "refused", "the upload's token was not accepted".to_owned())
            }
            Ok(phone::Outcome::Stocked { days }) => {
                (Outcome::Done, "stocked", format!("the phone holds tokens for {days} days"))
            }
            Ok(_) => (Outcome::Done, "saved", "the upload is saved".to_owned()),
            Err(refusal) => {
                let outcome = match refusal.advice() {
                    Advice::Retry => Outcome::Retry,
                    Advice::Wait => Outcome::Done,
                    Advice::Report => Outcome::Report,
                };
                (outcome, refusal.code(), session.explain(&refusal))
            }
        };
        Self { outcome, code: code.to_owned(), detail }
    }
}
