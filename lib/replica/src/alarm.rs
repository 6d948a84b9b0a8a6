//! The one switch that stops a replica for good.

use std::fmt::Display;
use std::io;

use tokio::sync::watch;

use crate::Failure;

/// Raised when the outcome of a write is unknown, or the state can no longer be trusted.
#[derive(Clone, Default)]
pub(crate) struct Alarm(watch::Sender<Option<Failure>>);

impl Alarm {
    /// Keeps the first cause, and returns an error for the caller to pass on.
    pub fn raise(&self, cause: impl Display) -> io::Error {
        self.0.send_modify(|failure| {
            failure.get_or_insert_with(|| Failure(cause.to_string()));
        });
        io::Error::other(cause.to_string())
    }

    pub fn is_raised(&self) -> bool {
        self.0.borrow().is_some()
    }

    pub async fn raised(&self) -> Failure {
        let mut changes = self.0.subscribe();
        let raised = changes.wait_for(Option::is_some).await.ok().and_then(|failure| failure.clone());
        raised.expect("the sender is borrowed, and the wait ends only on a failure")
    }
}
