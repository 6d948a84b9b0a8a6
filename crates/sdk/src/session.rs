//! A spell of talking to servers: a check-in, a fetch of tokens, a model's download, or several of them.

use std::{
    cell::Cell,
    sync::{Arc, MutexGuard},
};

use phone::{Request, Response};

use crate::{
    Https, Tally,
    https::fetch,
    store::{Pause, lock},
};

/// A phone has one at a time. Nothing that the app records is written while it lasts.
pub(crate) struct Session<'a> {
    https: MutexGuard<'a, Arc<dyn Https>>,
    /// Why the last request that failed did so. The phone itself is told only that there was no response.
    last_failure: Cell<Option<String>>,
    _pause: Pause<'a>,
}

impl Tally {
    pub(crate) fn session(&self) -> Session<'_> {
        Session { https: lock(&self.https), last_failure: Cell::new(None), _pause: self.store.pause_writer() }
    }
}

impl Session<'_> {
    /// Sends `request` to the relay or front.
    pub fn send(&self, request: &Request) -> Response {
        self.send_through(&**self.https, request)
    }

    pub fn send_through(&self, https: &dyn Https, request: &Request) -> Response {
        fetch(https, request).map_err(|why| self.last_failure.set(Some(why))).ok()
    }

    /// `problem` in words, with the network's part in it if it had one.
    pub fn explain(&self, problem: impl ToString) -> String {
        let cause = self.last_failure.take().map(|why| format!(" ({why})"));
        problem.to_string() + &cause.unwrap_or_default()
    }
}
