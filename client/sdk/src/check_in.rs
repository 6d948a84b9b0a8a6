//! Driving a phone's exchanges with the front and the issuer.

use std::{io, sync::Arc};

use phone::{Advice, Destination, Fate, Phone, Refusal, Step, StorageError, Verdict};
use protocol::Slot;

use crate::{
    Https, HttpsError, Tally,
    folder::Folder,
    history::{self, Ending},
    https::Call,
    schedule::{DAY, now, on_since},
    session::{BUSY, Session},
    timetable::Timetable,
};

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
    /// How many days' uploads were given up since the last check-in, without knowing that they had counted.
    /// If there are any, the code is never `saved`.
    #[uniffi(default = 0)]
    pub days_lost: u32,
}

/// What the app does after a check-in.
#[derive(PartialEq, uniffi::Enum)]
pub enum Outcome {
    /// Schedule tomorrow's.
    Done,
    /// Call again after a pause. Nothing will be counted twice. An upload that is sealed already can get its verdict only
    /// for seven days.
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
        let done_through = match &result {
            // The ledger's day may be behind the phone's, whose upload is then still to come. A ledger whose time stands
            // still looks just like a clock that is fast.
            Ok(_) | Err(Refusal::DayUsed) => phone.last_day().map(|last| day.min(last.0.into())),
            Err(Refusal::OptedOut) => None,
            Err(why) => (why.advice() != Advice::Retry).then_some(day),
        };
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
            match request.to {
                Destination::Front => send(),
                Destination::Issuer => self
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
                    step = self.step(session, |phone| match may_have_left.then_some(responses) {
                        responses if session.limit.is_reached() => phone.resume_stopped(responses),
                        Some(responses) => phone.resume(responses),
                        None => phone.resume_unsent(),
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
        let step = take(&mut phone);
        let seen = session.fates.replace(phone.fates().to_vec());
        phone.fates().iter().filter(|it| !seen.contains(it)).for_each(|it| self.note_fate(*it));
        let step = match step {
            Err(Refusal::OutOfStep) if phone.is_opted_out() => return Err(Refusal::OptedOut),
            step => step?,
        };
        let is_upload =
            |request: &phone::Request| request.body.is_some() && request.to != Destination::Issuer;
        if let (Step::Send(requests), Some(disclosure)) = (&step, phone.disclosure())
            && requests.iter().any(is_upload)
        {
            // Commit point. No upload leaves that the history does not hold.
            if let Err(why) = history::add(&self.folder, disclosure) {
                phone.cancel_unsent()?;
                let why = io::Error::new(why.kind(), format!("nor can the history: {why}"));
                return Err(StorageError::Failed(phone::File::State, why).into());
            }
        }
        Ok(step)
    }

    /// Tells the history what became of an upload.
    pub(crate) fn note_fate(&self, (slot, fate): (Slot, Fate)) {
        let ending = match fate {
            Fate::Answered(Verdict::Saved) => Ending::Saved,
            Fate::Answered(Verdict::Closed) => Ending::Closed,
            Fate::Answered(Verdict::Refused) => Ending::Refused,
            Fate::Unsent => Ending::Unsent,
            Fate::Expired | Fate::Abandoned => return,
        };
        // The upload is done with either way. If this fails, the history goes on saying "unconfirmed".
        history::confirm(&self.folder, slot, ending).ok();
    }
}

impl CheckIn {
    fn busy(detail: &str) -> Self {
        Self { outcome: Outcome::Retry, code: "busy".to_owned(), detail: detail.to_owned(), days_lost: 0 }
    }

    pub(crate) fn of(result: Result<phone::Outcome, Refusal>, days_lost: u32, session: &Session) -> Self {
        let (outcome, code, detail) = match result {
            Ok(phone::Outcome::Answered { verdict: Verdict::Closed, .. }) => (
                Outcome::Done,
                "closed",
                "the upload's hour has closed, and it may not have counted".to_owned(),
            ),
            Ok(phone::Outcome::Answered { verdict: Verdict::Refused, .. }) => (
                Outcome::Done,
                "refused",
                "the upload did not count, so the next day's carries its events".to_owned(),
            ),
            Ok(phone::Outcome::Stocked { days }) => {
                (Outcome::Done, "stocked", format!("the phone holds tokens for {days} days"))
            }
            Ok(_) if days_lost > 0 => (
                Outcome::Done,
                "earlier-lost",
                "today's upload is saved, but an earlier day's may not have counted".to_owned(),
            ),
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
        Self { outcome, code: code.to_owned(), detail, days_lost }
    }
}
