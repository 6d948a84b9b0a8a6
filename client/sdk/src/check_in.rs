//! Driving a phone's exchanges with the front and the issuer.

use std::sync::Arc;

use phone::{Destination, Phone, Refusal, Step};

use crate::{
    CheckIn, Https, HttpsError, Outcome, Preview, Tally, TallyError,
    folder::Folder,
    schedule::now,
    session::Session,
    steps::{self, Begin},
};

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
            return CheckIn { outcome: Outcome::Retry, code: "busy".to_owned(), detail, days_lost: 0 };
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

    /// Verifies the ledger and an aggregator, and says what an upload would tell each job now. It blocks on the network, but
    /// uploads nothing and spends no budget. The operator sees the read, so **never call it because of a warning**.
    pub fn preview(&self) -> Result<Preview, TallyError> {
        let session = self.session();
        let read = self.exchange(&session, None, Phone::begin_preview);
        let counted = read.and_then(|_| self.phone_in_fixed_time().take_preview(now()));
        let counted = counted.map_err(|why| TallyError::Unverified(session.explain(why)))?;
        drop(session);
        Ok(counted.into())
    }
}

impl Tally {
    pub(crate) fn upload(&self, session: &Session) -> Result<phone::Outcome, Refusal> {
        // If this write fails, the rows stay in the queue, for a later upload.
        drop(self.flush_in_fixed_time());
        session.has_flushed.set(true);
        // If this write fails, the day is only missing from the next upload's coverage.
        let note_failure = |_: &Refusal| drop(self.phone_in_fixed_time().note_failed_check_in(now()));
        self.exchange(session, None, Phone::check_in).inspect_err(note_failure)
    }

    pub(crate) fn exchange(
        &self,
        session: &Session,
        issuer: Option<&dyn Https>,
        begin: Begin,
    ) -> Result<phone::Outcome, Refusal> {
        let has_withdrawn = self.withdrawals.watch();
        self.awaits_issuer.fetch_or(issuer.is_some(), std::sync::atomic::Ordering::Relaxed);
        let front: &dyn Https = &session.front();
        let send = |request: &phone::Request| {
            session.limit.sleep(request.pause);
            let https = if request.to == Destination::Front { Some(front) } else { issuer };
            let https = https.filter(|_| request.body.is_none() || !has_withdrawn());
            session.send_through(https.ok_or(HttpsError::NotSent { why: String::new() })?, request)
        };
        if !session.has_flushed.replace(true) {
            // The fixed time of the first step would not hide a write that is under way.
            drop(self.flush_in_fixed_time());
        }
        let mut step = self.step(session, |phone| begin(phone, now()))?;
        loop {
            match step {
                Step::Send(requests) => {
                    let (mut responses, mut may_have_left) = (Vec::new(), false);
                    for request in &requests {
                        // The phone needs all of a front's answers, but keeps each token that comes.
                        let is_futile = request.to == Destination::Front && responses.last() == Some(&None);
                        let sent = (!is_futile).then(|| send(request));
                        may_have_left |= !matches!(sent, None | Some(Err(HttpsError::NotSent { .. })));
                        responses.push(sent.and_then(Result::ok));
                    }
                    let responses = may_have_left.then_some(responses);
                    step = self.step(session, |phone| {
                        steps::resume(phone, &requests, responses, session.limit.is_reached())
                    })?;
                }
                Step::Done(outcome) => return Ok(outcome),
            }
        }
    }

    /// Takes one step, and brings the history up to date under the same lock, so that no opt-out comes between.
    fn step(
        &self,
        session: &Session,
        take: impl FnOnce(&mut Phone<Folder>) -> Result<Step, Refusal>,
    ) -> Result<Step, Refusal> {
        let mut phone = self.phone_in_fixed_time();
        let step = steps::take(&mut phone, &self.folder, &mut session.fates.borrow_mut(), take);
        self.stock.note(&phone);
        step
    }
}

impl CheckIn {
    pub(crate) fn of(result: Result<phone::Outcome, Refusal>, session: &Session) -> Self {
        Self::new(result, &session.fates.borrow(), session.limit.is_reached(), |why| session.explain(why))
    }
}
