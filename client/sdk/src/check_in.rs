//! Driving a phone's exchanges with the front and the issuer.

use std::{io, sync::Arc};

use phone::{Destination, Phone, Refusal, Step};

use crate::{
    CheckIn, Https, HttpsError, Outcome, Tally,
    folder::Folder,
    https::Call,
    schedule::{DAY, now, on_since},
    session::{BUSY, Session},
    steps::{self, Begin},
    timetable::Timetable,
};

#[uniffi::export]
impl Tally {
    /// Verifies the ledger and an aggregator, and sends the day's upload, with all that was recorded before the call.
    /// It blocks on the network. The app may be killed at any point in it.
    ///
    /// `do_daily_work` calls it. An app that keeps its own timers must call it every day, warnings or not.
    pub fn check_in(&self) -> CheckIn {
        let Some(session) = self.session_for_upload() else {
            return CheckIn::busy(BUSY);
        };
        let check_in = self.upload(&session, |_| false);
        self.note_reported(&check_in);
        check_in
    }

    /// Says which account is signed in, by any name of it that never changes. Call it after each opening, before any task.
    /// The name never leaves the phone. Without it, the issuer can learn which accounts share this device.
    pub fn name_account(&self, name: String) {
        self.store.phone().name_account(&name);
    }

    /// Fetches the anonymous token that pays for the next run of days, if it is due. Call it every day, at a time that
    /// has nothing to do with the check-in's. On most days it makes no request; on the others it blocks on the network.
    ///
    /// `issuer` sends requests to the deployment's issuer, and adds the account's credential. It gets no other request.
    pub fn fetch_tokens(&self, issuer: Arc<dyn Https>) -> CheckIn {
        let Some(session) = self.session() else { return CheckIn::busy(BUSY) };
        self.flush_for(&session);
        let stock = self.phone_in_fixed_time().token_stock(now());
        if stock.is_due && stock.days > 0 && self.timetable(&session).objects_to_a_fetch(now()) {
            return CheckIn::busy(
                "the token can wait, and must be fetched apart from the daily work's check-in",
            );
        }
        CheckIn::of(self.exchange(&session, Some(&issuer), Phone::fetch_tokens), 0, &session)
    }
}

impl Tally {
    /// Checks in, as often as `tries_again` says, and tells the timetable.
    pub(crate) fn upload(&self, session: &Session, mut tries_again: impl FnMut(&Refusal) -> bool) -> CheckIn {
        self.flush_for(session);
        let (day, is_seen) = (now() / DAY, !self.is_opted_out());
        let bar_fetch = |timetable: &mut Timetable| {
            if is_seen {
                timetable.fetch.bar(now())
            }
        };
        // A disk that cannot take the timetable cannot take a request for a token either, and a pending upload must still leave.
        self.change_timetable(session, |it| {
            it.begin_check_in(now());
            bar_fetch(it);
        })
        .ok();
        let mut result = self.exchange(session, None, Phone::check_in);
        while result.as_ref().is_err_and(&mut tries_again) {
            result = self.exchange(session, None, Phone::check_in);
        }
        let phone = self.phone_in_fixed_time();
        let done_through = steps::done_through(&result, &phone, day);
        let days_lost = phone.losses();
        self.store.with_queue(|queue| queue.dropped = phone.dropped_events());
        drop(phone);
        self.change_timetable(session, |it| {
            it.done_through = done_through.unwrap_or(it.done_through);
            bar_fetch(it);
        })
        .ok();
        CheckIn::of(result, days_lost, session)
    }

    /// This comes last in a task, so that no kill can keep a loss from the app. If it fails, the loss is reported again.
    pub(crate) fn note_reported(&self, check_in: &CheckIn) {
        if check_in.days_lost > 0 {
            self.phone_in_fixed_time().forget_losses(check_in.days_lost).ok();
        }
    }

    /// Writes what has been recorded, once in a session. The fixed time of a step would not hide a write that is under way.
    pub(crate) fn flush_for(&self, session: &Session) {
        if !session.has_flushed.replace(true) {
            // If these writes fail, the rows stay in the queue, and the day is only missing from the next upload's coverage.
            self.flush_in_fixed_time().0.note_on(on_since(), now()).ok();
        }
    }

    /// Has `ask` call the issuer, and bars the check-in from before that until well after it.
    pub(crate) fn with_issuer<T>(&self, session: &Session, ask: impl FnOnce() -> T) -> io::Result<T> {
        let bar = || self.change_timetable(session, |it| it.check_in.bar(now()));
        bar()?;
        let answer = ask();
        // If this fails, the first bar still outlasts the session.
        bar().ok();
        Ok(answer)
    }

    pub(crate) fn exchange(
        &self,
        session: &Session,
        issuer: Option<&Arc<dyn Https>>,
        begin: Begin,
    ) -> Result<phone::Outcome, Refusal> {
        let has_withdrawn = self.withdrawals.watch();
        self.awaits_issuer.fetch_or(issuer.is_some(), std::sync::atomic::Ordering::Relaxed);
        let send = |request: &phone::Request| {
            session.limit.sleep(request.pause);
            let https = if request.to == Destination::Front { Some(session.front()) } else { issuer };
            let https = https.filter(|_| request.body.is_none() || !has_withdrawn());
            // Before `with_issuer`, which would bar the check-in for a request that is not made.
            let https = https.filter(|_| !session.limit.is_reached());
            let https = https.ok_or(HttpsError::NotSent { why: String::new() })?;
            let send = || session.send(https, Call::of(request));
            match (request.to, request.hash_of_blob()) {
                (Destination::Front, Some(list)) => self.download_list(session, request, &list),
                (Destination::Front, None) => send(),
                (Destination::Issuer, _) => self
                    .with_issuer(session, send)
                    .map_err(|why| HttpsError::NotSent { why: why.to_string() })?,
            }
        };
        self.flush_for(session);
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
                    step = self
                        .step(session, |phone| steps::resume(phone, responses, session.limit.is_reached()))?;
                }
                Step::Done(outcome) => {
                    // A fetch of tokens need not have read the offer.
                    if issuer.is_none() {
                        self.forget_lists();
                    }
                    return Ok(outcome);
                }
            }
        }
    }

    /// Takes one step, and brings the history up to date under the same lock, so that no opt-out comes between.
    fn step(
        &self,
        session: &Session,
        take: impl FnOnce(&mut Phone<Folder>) -> Result<Step, Refusal>,
    ) -> Result<Step, Refusal> {
        steps::take(&mut self.phone_in_fixed_time(), &self.folder, &mut session.fates.borrow_mut(), take)
    }
}

impl CheckIn {
    fn busy(detail: &str) -> Self {
        Self { outcome: Outcome::Retry, code: "busy".to_owned(), detail: detail.to_owned(), days_lost: 0 }
    }

    pub(crate) fn of(result: Result<phone::Outcome, Refusal>, days_lost: u32, session: &Session) -> Self {
        let failure = result.as_ref().err().and_then(|_| session.last_failure.take());
        Self::new(result, days_lost, failure)
    }
}
