//! A fetch of tokens in the same run as a check-in, for a phone that gets no other run.
//!
//! The operator runs both servers, and only the issuer knows the account. So neither request may follow from the other:
//!
//! - The check-in makes the requests that it makes on any day, and never learns how the fetch is going.
//! - The fetch leaves from a thread of its own, at a random moment that is drawn before any server has been heard from.
//! - No run is shared while an upload of an earlier shared run is pending, so no upload is seen beside two fetches.
//!
//! Whatever either server delays or refuses, he learns only that the account was awake then, as were all who uploaded within the
//! run's spare time. See `journal/bugs/s10-one-run-a-day.md`.

use std::{io, panic::resume_unwind, thread, time::Duration};

use crate::{
    CheckIn, HttpsError, Tally,
    daily_work::Run,
    https::Call,
    schedule::{now, random_below, real_length},
    session::Session,
};

/// What a fetch is left before the run's deadline: enough to connect and ask twice, on a slow network.
const FETCH_TIME: Duration = Duration::from_secs(6);

impl Tally {
    /// Returns what `check_in` did, and how the fetch ended.
    pub(crate) fn fetch_tokens_beside<T>(
        &self,
        session: &Session,
        run: Run,
        check_in: impl FnOnce() -> T,
    ) -> io::Result<(T, CheckIn)> {
        let has_withdrawn = self.withdrawals.watch();
        self.awaits_issuer.store(true, std::sync::atomic::Ordering::Relaxed);
        let order = self.phone_in_fixed_time().order_tokens(now());
        let requests = order.as_ref().map(phone::TokenOrder::requests).unwrap_or_default();
        let delay = real_length(draw_delay(run));
        let send = |request| match run.issuer.filter(|_| !has_withdrawn()) {
            Some(issuer) => run.limit.fetch(issuer, Call::of(request)),
            None => Err(HttpsError::NotSent { why: "the user has withdrawn consent".into() }),
        };
        let (checked_in, answers) = self.with_issuer(session, || {
            thread::scope(|threads| {
                let fetching = threads.spawn(|| {
                    run.limit.sleep(delay);
                    requests.iter().map(send).collect::<Vec<_>>()
                });
                (check_in(), session.waiting(|| fetching.join()).unwrap_or_else(|panic| resume_unwind(panic)))
            })
        })?;
        session.last_failure.set(None);
        answers.iter().for_each(|answer| session.note_answer(answer));
        let responses = answers.into_iter().map(Result::ok).collect();
        let fetched = order.and_then(|order| self.phone_in_fixed_time().receive_tokens(order, responses));
        Ok((checked_in, CheckIn::of(fetched, 0, session)))
    }
}

/// How long the fetch waits. It must end before the deadline, since such a phone has only three runs in which to get its token.
fn draw_delay(run: Run) -> Duration {
    let left = run.limit.time_left();
    // However short the run, the fetch has a moment of its own.
    let latest = run.spare.min(left.saturating_sub(FETCH_TIME).max(left / 4));
    Duration::from_millis(random_below((latest.as_millis() as u64).max(1)))
}

#[cfg(test)]
mod tests;
