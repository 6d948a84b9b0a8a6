//! Stopping a run, at its deadline or when the app says so.
//!
//! A stop ends every wait for the network at once, but never cuts a fixed time short, since where that ended would show how far the
//! phone had got with its warnings (P7). See `journal/stopping-a-run.md`.

use std::{
    sync::{Arc, Condvar, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use crate::{
    Https, HttpsError, Request, Response,
    store::{Store, lock},
};

const STOPPED: &str = "the run was cancelled, or reached its deadline";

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
        self.deadline.is_some_and(|it| Instant::now() >= it)
            || self.cancellation.as_ref().is_some_and(|it| *lock(&it.is_cancelled))
    }

    /// Until the deadline.
    pub fn time_left(&self) -> Duration {
        self.deadline.map_or(Duration::MAX, |it| it.saturating_duration_since(Instant::now()))
    }

    /// Returns early if the limit is reached.
    pub fn sleep(&self, time: Duration) {
        self.wait(time, || false);
    }

    /// Waits until `is_done`, the limit is reached, or `time` has passed.
    fn wait(&self, time: Duration, mut is_done: impl FnMut() -> bool) {
        let Some(it) = &self.cancellation else { return thread::sleep(time) };
        let left = time.min(self.time_left());
        drop(
            it.changed.wait_timeout_while(lock(&it.is_cancelled), left, |is_cancelled| {
                !is_done() && !*is_cancelled
            }),
        );
    }
}

/// An app's [`Https`] within a [`Limit`]. That cannot be interrupted, so each request gets a thread, which a stop leaves behind.
pub(crate) struct Limited<'a> {
    pub https: Arc<dyn Https>,
    pub limit: &'a Limit,
    pub store: &'a Store,
}

impl Https for Limited<'_> {
    fn send(&self, request: Request) -> Result<Response, HttpsError> {
        let Some(cancellation) = self.limit.cancellation.clone() else { return self.https.send(request) };
        if self.limit.is_reached() {
            return Err(HttpsError::NotSent { why: STOPPED.into() });
        }
        let (https, (ask, asked), (answer, answered)) =
            (self.https.clone(), mpsc::channel(), mpsc::channel());
        let sender = thread::Builder::new().name("tally-request".into()).spawn(move || {
            asked.recv().map(|request| answer.send(https.send(request))).ok();
            // Under the lock, or it could come between the waiter's look and its sleep.
            let _turn = lock(&cancellation.is_cancelled);
            cancellation.changed.notify_all();
        });
        let sender = sender.map_err(|why| HttpsError::NotSent { why: why.to_string() })?;
        // First, so that a flush from within the request is known for one, and takes a fixed time.
        let _pause = self.store.pause_writer_for(sender.thread().id());
        ask.send(request).ok();
        let mut response = None;
        self.limit.wait(Duration::MAX, || {
            response = answered.try_recv().ok();
            response.is_some()
        });
        response.unwrap_or_else(|| Err(HttpsError::NoResponse { why: STOPPED.into() }))
    }
}

#[cfg(test)]
mod tests;
