//! Stopping a run, at its deadline or when the app says so.
//!
//! A stop ends every wait for the network at once. It never cuts a fixed time short, since where that ended would show how far the
//! phone had got with its warnings (P7). See `journal/stopping-a-run.md`.

use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    process,
    sync::{Arc, Condvar, Mutex, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use bytes::Bytes;

use crate::{
    Https, HttpsError,
    https::{Call, fetch},
    schedule::real_length,
    store::lock,
};

const STOPPED: &str = "the run was cancelled, or reached its deadline";

/// The threads of requests that may not have ended, each with its process. A fork copies this list, and none of the threads.
static SENDERS: Mutex<Vec<(u32, JoinHandle<()>)>> = Mutex::new(Vec::new());

/// Returns once every `Https.send` has returned that a stopped run left behind. Python's package calls it at exit, since a thread
/// that is still in the interpreter then would abort the process.
#[uniffi::export]
pub fn await_stopped_requests() {
    let own: Vec<_> = lock(&SENDERS).extract_if(.., |(owner, _)| *owner == process::id()).collect();
    own.into_iter().for_each(|(_, sender)| drop(sender.join()));
}

/// Stops the runs of `do_daily_work` that it is given to. It cannot be undone, so make one for each run.
#[derive(Default, uniffi::Object)]
pub struct Cancellation {
    is_cancelled: Mutex<bool>,
    /// Also notified when a request ends.
    changed: Condvar,
}

#[uniffi::export]
impl Cancellation {
    /// One that has not been cancelled.
    #[uniffi::constructor]
    pub fn new() -> Self {
        Self::default()
    }

    /// It returns at once, so any thread may call it. **Never call it because of a warning**: the operator sees the run end.
    pub fn cancel(&self) {
        *lock(&self.is_cancelled) = true;
        self.changed.notify_all();
    }
}

/// When a run must stop. By default, never.
#[derive(Clone, Default)]
pub(crate) struct Limit {
    deadline: Option<Instant>,
    /// There is one whenever there is a deadline.
    cancellation: Option<Arc<Cancellation>>,
}

impl Limit {
    pub fn new(time: Option<Duration>, cancellation: Option<Arc<Cancellation>>) -> Self {
        let deadline = time.and_then(|time| Instant::now().checked_add(time));
        Self { deadline, cancellation: cancellation.or(deadline.map(|_| Arc::default())) }
    }

    pub fn is_reached(&self) -> bool {
        #[cfg(test)]
        self.cancellation.iter().for_each(|it| tests::note_look(it));
        self.time_left().is_zero() || self.cancellation.as_ref().is_some_and(|it| *lock(&it.is_cancelled))
    }

    /// Until the deadline.
    pub fn time_left(&self) -> Duration {
        self.deadline.map_or(Duration::MAX, |it| it.saturating_duration_since(Instant::now()))
    }

    /// Returns early if the limit is reached.
    pub fn sleep(&self, time: Duration) {
        self.wait(real_length(time), &mut || false);
    }

    /// An app's [`Https`] cannot be interrupted, so each request that may be stopped gets a thread, which a stop leaves behind.
    pub fn fetch(&self, https: &Arc<dyn Https>, call: Call) -> Result<Bytes, HttpsError> {
        let Some(cancellation) = self.cancellation.clone() else { return fetch(&**https, call) };
        if self.is_reached() {
            return Err(HttpsError::NotSent { why: STOPPED.into() });
        }
        let (https, (answer, answered)) = (https.clone(), mpsc::channel());
        let sender = thread::Builder::new().name("tally-request".into()).spawn(move || {
            answer.send(catch_unwind(AssertUnwindSafe(|| fetch(&*https, call)))).ok();
            // Under the lock, or it could come between the waiter's look and its sleep.
            let _turn = lock(&cancellation.is_cancelled);
            cancellation.changed.notify_all();
        });
        let sender = sender.map_err(|why| HttpsError::NotSent { why: why.to_string() })?;
        let mut senders = lock(&SENDERS);
        senders.retain(|(_, earlier)| !earlier.is_finished());
        senders.push((process::id(), sender));
        drop(senders);
        let mut response = None;
        self.wait(Duration::MAX, &mut || {
            response = answered.try_recv().ok();
            response.is_some()
        });
        let response = response.ok_or_else(|| HttpsError::NoResponse { why: STOPPED.into() })?;
        response.unwrap_or_else(|panic| resume_unwind(panic))
    }

    /// Waits until `is_done`, the limit is reached, or `time` has passed.
    fn wait(&self, time: Duration, is_done: &mut dyn FnMut() -> bool) {
        let Some(it) = &self.cancellation else { return thread::sleep(time) };
        let must_wait = |is_cancelled: &mut bool| !is_done() && !*is_cancelled;
        drop(it.changed.wait_timeout_while(lock(&it.is_cancelled), time.min(self.time_left()), must_wait));
    }
}

#[cfg(test)]
pub(crate) mod tests;
