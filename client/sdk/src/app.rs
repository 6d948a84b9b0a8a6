//! An app as a [`Device`]. It blocks on its network, and uses a thread to do two things at once.

use std::{
    ops::DerefMut,
    panic::resume_unwind,
    pin::pin,
    sync::atomic::Ordering::Relaxed,
    task::{Context, Poll, Waker},
    thread,
    time::Duration,
};

use bytes::Bytes;
use phone::{Config, Destination, Phone, Request, Response};

use crate::{
    HttpsError, TallyError,
    device::{Device, Notes, Responses},
    folder::Folder,
    https::Call,
    schedule::{now, on_since, real_length},
    session::Session,
};

/// Does a task of a [`Session`].
pub(crate) fn block_on<T>(task: impl Future<Output = T>) -> T {
    match pin!(task).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => result,
        Poll::Pending => unreachable!("a session blocks whenever it waits"),
    }
}

impl Device for Session<'_> {
    fn config(&self) -> &Config {
        &self.tally.config
    }

    fn folder(&self) -> &Folder {
        &self.tally.folder
    }

    fn notes(&self) -> &Notes {
        &self.notes
    }

    fn phone(&self) -> impl DerefMut<Target = Phone<Folder>> {
        self.tally.phone_in_fixed_time()
    }

    fn is_opted_out(&self) -> bool {
        self.tally.is_opted_out()
    }

    fn has_issuer(&self) -> bool {
        self.issuer.is_some()
    }

    fn is_stopped(&self) -> bool {
        self.limit.is_reached()
    }

    fn time_left(&self) -> Duration {
        self.limit.time_left()
    }

    /// Only once in a session. The fixed time of a step would not hide a write that is under way.
    fn flush(&self) {
        if !self.has_flushed.replace(true) {
            // If these writes fail, the rows stay in the queue, and the day is only missing from the next upload's coverage.
            self.tally.flush_in_fixed_time().0.note_on(on_since(), now()).ok();
        }
    }

    fn note_drops(&self, phone: &Phone<Folder>) {
        self.tally.store.with_queue(|queue| queue.dropped = phone.dropped_events());
    }

    fn begin_exchange(&self, may_ask_issuer: bool) -> impl Fn() -> bool + Sync {
        let has_withdrawn = self.tally.withdrawals.watch();
        self.tally.awaits_issuer.fetch_or(may_ask_issuer, Relaxed);
        has_withdrawn
    }

    async fn sleep(&self, time: Duration) {
        self.waiting(|| self.limit.sleep(time));
    }

    async fn send(&self, requests: &[Request], has_withdrawn: &impl Fn() -> bool) -> Responses {
        let (mut responses, mut may_have_left) = (Vec::new(), false);
        for request in requests {
            // The phone needs all of a front's answers, but keeps each token that comes.
            let is_futile = request.to == Destination::Front && responses.last() == Some(&None);
            let sent = (!is_futile).then(|| self.send_one(request, has_withdrawn));
            may_have_left |= !matches!(sent, None | Some(Err(HttpsError::NotSent { .. })));
            responses.push(sent.and_then(Result::ok));
        }
        may_have_left.then_some(responses)
    }

    async fn send_beside<T>(
        &self,
        requests: &[Request],
        delay: Duration,
        has_withdrawn: &(impl Fn() -> bool + Sync),
        check_in: impl Future<Output = T>,
    ) -> (T, Vec<Response>) {
        let (issuer, limit, delay) = (self.issuer.as_ref(), &self.limit, real_length(delay));
        let send = |request| match issuer.filter(|_| !has_withdrawn()) {
            Some(issuer) => limit.fetch(issuer, Call::of(request)),
            None => Err(HttpsError::NotSent { why: "the user has withdrawn consent".into() }),
        };
        let (checked_in, answers) = thread::scope(|threads| {
            let fetching = threads.spawn(|| {
                limit.sleep(delay);
                requests.iter().map(send).collect::<Vec<_>>()
            });
            (
                block_on(check_in),
                self.waiting(|| fetching.join()).unwrap_or_else(|panic| resume_unwind(panic)),
            )
        });
        self.notes.last_failure.set(None);
        answers.iter().for_each(|answer| self.note_answer(answer));
        (checked_in, answers.into_iter().map(Result::ok).collect())
    }

    fn forget_lists(&self) {
        self.tally.forget_lists();
    }

    fn download_model(&self) -> Result<(), TallyError> {
        self.tally.download_model(self, None, false).map(drop)
    }
}

impl Session<'_> {
    fn send_one(&self, request: &Request, has_withdrawn: &impl Fn() -> bool) -> Result<Bytes, HttpsError> {
        self.limit.sleep(request.pause);
        let https = if request.to == Destination::Front { Some(self.front()) } else { self.issuer.as_ref() };
        let https = https.filter(|_| (request.body.is_none() || !has_withdrawn()) && !self.is_stopped());
        let https = https.ok_or(HttpsError::NotSent { why: String::new() })?;
        match request.hash_of_blob() {
            Some(list) => self.tally.download_list(self, request, &list),
            None => self.call(https, Call::of(request)),
        }
    }
}
