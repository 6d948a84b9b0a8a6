//! A spell of talking to servers: a check-in, a fetch of tokens, a model's download, or several of them.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, TryLockError, atomic::Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;

use crate::{
    Https, HttpsError, Tally,
    device::Notes,
    https::{Call, is_within_a_request},
    limit::Limit,
    store::{Pause, lock},
};

/// A session makes no request once it has lasted this long, and a second more for each so many bytes that it has received.
/// Otherwise a server could keep it going with many requests, each answered just in time.
const PATIENCE: Duration = Duration::from_mins(10);
const LEAST_BYTES_PER_SECOND: u64 = 16 << 10;

/// For each spell of this length that a session waits, it writes what the app has recorded. That is within a flush's patience.
pub(crate) const FLUSH_INTERVAL: Duration = Duration::from_secs(12);

/// A phone has one at a time. While it lasts, nothing is written because the app has recorded it.
pub(crate) struct Session<'a> {
    https: MutexGuard<'a, Arc<dyn Https>>,
    pub issuer: Option<Arc<dyn Https>>,
    pub notes: Notes,
    deadline: Cell<Instant>,
    /// Whether a write that was under way when it began has been waited out.
    pub has_flushed: Cell<bool>,
    pub limit: Limit,
    /// How long it has waited since it last wrote what the app recorded.
    waited: Cell<Duration>,
    pub tally: &'a Tally,
    _pause: Pause<'a>,
}

impl Tally {
    /// Waits for any other session. `None` within a request, whose session would be waiting for this one.
    pub(crate) fn session(&self) -> Option<Session<'_>> {
        self.store.check_process();
        (!is_within_a_request()).then(|| self.session_with(lock(&self.https)))
    }

    /// Waits for any other session, but not for the issuer. That knows the account, and by holding back its answer it could
    /// choose the moment of the upload.
    pub(crate) fn session_for_upload(&self) -> Option<Session<'_>> {
        self.session_unless(&|| self.awaits_issuer.load(Relaxed))
    }

    /// Waits for any other session, until `limit` is reached.
    pub(crate) fn session_within(&self, limit: &Limit) -> Option<Session<'_>> {
        let session = (!is_within_a_request()).then(|| self.session_unless(&|| limit.is_reached()))??;
        Some(Session { limit: limit.clone(), ..session })
    }

    fn session_unless(&self, gives_up: &dyn Fn() -> bool) -> Option<Session<'_>> {
        self.store.check_process();
        loop {
            match self.https.try_lock() {
                Ok(https) => return Some(self.session_with(https)),
                Err(TryLockError::Poisoned(poisoned)) => {
                    return Some(self.session_with(poisoned.into_inner()));
                }
                Err(TryLockError::WouldBlock) if gives_up() || is_within_a_request() => return None,
                Err(TryLockError::WouldBlock) => thread::sleep(Duration::from_millis(10)),
            }
        }
    }

    fn session_with<'a>(&'a self, https: MutexGuard<'a, Arc<dyn Https>>) -> Session<'a> {
        self.awaits_issuer.store(false, Relaxed);
        Session {
            https,
            issuer: None,
            notes: Notes::default(),
            has_flushed: Cell::new(false),
            deadline: Cell::new(Instant::now() + PATIENCE),
            limit: Limit::default(),
            waited: Cell::default(),
            tally: self,
            _pause: self.store.pause_writer(),
        }
    }
}

impl Session<'_> {
    /// Reaches the relay or front.
    pub fn front(&self) -> &Arc<dyn Https> {
        &self.https
    }

    pub fn call(&self, https: &Arc<dyn Https>, call: Call) -> Result<Bytes, HttpsError> {
        if !self.notes.is_for_models.get() && self.tally.is_opted_out() {
            return Err(HttpsError::NotSent { why: "the user has opted out".into() });
        }
        let is_late = Instant::now() >= self.deadline.get();
        let too_slow = || HttpsError::NotSent { why: "the server is too slow".into() };
        let fetched = if is_late { Err(too_slow()) } else { self.waiting(|| self.limit.fetch(https, call)) };
        self.note_answer(&fetched);
        let body = fetched?;
        self.deadline
            .update(|it| it + Duration::from_millis(1000 * body.len() as u64 / LEAST_BYTES_PER_SECOND));
        Ok(body)
    }

    pub fn note_answer(&self, answer: &Result<Bytes, HttpsError>) {
        self.notes.has_network.update(|it| it.max(Some(!matches!(answer, Err(HttpsError::NotSent { .. })))));
        if let Err(why) = answer {
            self.notes.last_failure.set(Some(why.to_string()));
        }
    }

    /// Does `wait`, for a server or a pause, and meanwhile keeps to the [`FLUSH_INTERVAL`]. Those writes are the same whether or not
    /// anything was recorded (P7).
    pub fn waiting<T>(&self, wait: impl FnOnce() -> T) -> T {
        let mut result = None;
        self.flush_during(Box::new(|| result = Some(wait())));
        result.expect("the wait has returned")
    }

    /// It is not generic, so that apps carry one copy of its thread's code.
    fn flush_during(&self, wait: Box<dyn FnOnce() + '_>) {
        let (tally, mut waited) = (self.tally, self.waited.get());
        let (has_ended, ending) = (Mutex::new(false), Condvar::new());
        let keep_flushing = || loop {
            let (since, left) = (Instant::now(), tally.flush_interval.saturating_sub(waited));
            let ended = ending.wait_timeout_while(lock(&has_ended), left, |has_ended| !*has_ended);
            if *ended.unwrap_or_else(PoisonError::into_inner).0 {
                waited += since.elapsed();
                return;
            }
            // If this write fails, the rows stay in the queue.
            drop(tally.flush_in_fixed_time());
            waited = Duration::ZERO;
        };
        let result = thread::scope(|threads| {
            threads.spawn(keep_flushing);
            let result = catch_unwind(AssertUnwindSafe(wait));
            *lock(&has_ended) = true;
            ending.notify_all();
            result
        });
        self.waited.set(waited);
        result.unwrap_or_else(|panic| resume_unwind(panic));
    }

    #[cfg(test)]
    pub fn use_up_patience(&self) {
        self.deadline.set(Instant::now());
    }
}
