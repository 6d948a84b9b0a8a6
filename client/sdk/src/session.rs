//! A spell of talking to servers: a check-in, a fetch of tokens, a model's download, or several of them.

use std::{
    cell::{Cell, RefCell},
    sync::{Arc, MutexGuard, TryLockError, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use bytes::Bytes;
use phone::{Fate, Request, Response};
use protocol::Slot;

use crate::{
    Https, HttpsError, Tally,
    https::fetch,
    limit::{Limit, Limited},
    store::{Pause, Store, lock},
};

/// A session makes no request once it has lasted this long, and a second more for each so many bytes that it has received.
/// Otherwise a server could keep it going with many requests, each answered just in time.
const PATIENCE: Duration = Duration::from_mins(10);
const LEAST_BYTES_PER_SECOND: u64 = 16 << 10;

/// A phone has one at a time. Nothing that the app records is written while it lasts.
pub(crate) struct Session<'a> {
    https: MutexGuard<'a, Arc<dyn Https>>,
    /// Why the last request that failed did so. The phone itself is told only that there was no response.
    pub last_failure: Cell<Option<String>>,
    deadline: Cell<Instant>,
    /// What has become of uploads in its latest exchange.
    pub fates: RefCell<Vec<(Slot, Fate)>>,
    /// Whether a write that was under way when it began has been waited out.
    pub has_flushed: Cell<bool>,
    /// Whether the app has asked for a model, which alone needs no consent.
    pub is_for_models: Cell<bool>,
    pub limit: Limit,
    store: &'a Store,
    _pause: Pause<'a>,
}

impl Tally {
    pub(crate) fn session(&self) -> Session<'_> {
        self.store.check_process();
        self.session_with(lock(&self.https))
    }

    /// Waits for any other session, but not for the issuer. That knows the account, and by holding back its answer it could
    /// choose the moment of the upload.
    pub(crate) fn session_for_upload(&self) -> Option<Session<'_>> {
        self.session_unless(|| self.awaits_issuer.load(Relaxed))
    }

    /// Waits for any other session, until the limit is reached.
    pub(crate) fn session_within(&self, limit: &Limit) -> Option<Session<'_>> {
        self.session_unless(|| limit.is_reached()).map(|session| Session { limit: limit.clone(), ..session })
    }

    fn session_unless(&self, gives_up: impl Fn() -> bool) -> Option<Session<'_>> {
        self.store.check_process();
        loop {
            match self.https.try_lock() {
                Ok(https) => return Some(self.session_with(https)),
                Err(TryLockError::Poisoned(poisoned)) => {
                    return Some(self.session_with(poisoned.into_inner()));
                }
                Err(TryLockError::WouldBlock) if gives_up() => return None,
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(10)),
            }
        }
    }

    fn session_with<'a>(&'a self, https: MutexGuard<'a, Arc<dyn Https>>) -> Session<'a> {
        self.awaits_issuer.store(false, Relaxed);
        Session {
            https,
            last_failure: Cell::new(None),
            fates: RefCell::default(),
            has_flushed: Cell::new(false),
            deadline: Cell::new(Instant::now() + PATIENCE),
            is_for_models: Cell::new(false),
            limit: Limit::default(),
            store: &self.store,
            _pause: self.store.pause_writer(),
        }
    }
}

impl Session<'_> {
    /// Sends `request` to the relay or front.
    pub fn send(&self, request: &Request) -> Response {
        self.send_through(&self.front(), request).ok()
    }

    pub fn front(&self) -> Limited<'_> {
        Limited { https: self.https.clone(), limit: &self.limit, store: self.store }
    }

    pub fn send_through(&self, https: &dyn Https, request: &Request) -> Result<Bytes, HttpsError> {
        if !self.is_for_models.get() && self.store.with_queue(|queue| queue.is_opted_out()) {
            return Err(HttpsError::NotSent { why: "the user has opted out".into() });
        }
        let is_late = Instant::now() >= self.deadline.get();
        let too_slow = || HttpsError::NotSent { why: "the server is too slow".into() };
        let fetched = if is_late { Err(too_slow()) } else { fetch(https, request) };
        let body = fetched.inspect_err(|why| self.last_failure.set(Some(why.to_string())))?;
        self.deadline
            .update(|it| it + Duration::from_millis(1000 * body.len() as u64 / LEAST_BYTES_PER_SECOND));
        Ok(body)
    }

    #[cfg(test)]
    pub fn use_up_patience(&self) {
        self.deadline.set(Instant::now());
    }

    /// `problem` in words, with the network's part in it if it had one.
    pub fn explain(&self, problem: impl ToString) -> String {
        crate::steps::explain(problem, self.last_failure.take())
    }
}
