//! Work that goes on for a while after its caller has given up.
//!
//! A new connection costs a handshake. If each call that is too slow took its connection with it, the next would be slower still,
//! and a server that was briefly late or far away would never be reached again.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use std::sync::Arc;
use tokio::{runtime::Handle, sync::Semaphore, time::timeout};

const LINGER_FOR: Duration = Duration::from_secs(5);
/// For each client and its clones. Any more end at once.
pub(crate) const MAX_LINGERING: usize = 256;

/// If this is dropped before its work is done, a task finishes that.
pub(crate) struct Lingering<'a, T: Send + 'static, F: FnOnce(T) + Send + 'static> {
    unfinished: Option<(Work<T>, F)>,
    room: &'a Arc<Semaphore>,
}

type Work<T> = Pin<Box<dyn Future<Output = T> + Send>>;

impl<'a, T: Send + 'static, F: FnOnce(T) + Send + 'static> Lingering<'a, T, F> {
    /// That task gives the outcome to `keep`.
    pub fn new(room: &'a Arc<Semaphore>, work: impl Future<Output = T> + Send + 'static, keep: F) -> Self {
        Self { unfinished: Some((Box::pin(work), keep)), room }
    }
}

impl<T: Send + 'static, F: FnOnce(T) + Send + Unpin + 'static> Future for Lingering<'_, T, F> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let outcome =
            ready!(self.unfinished.as_mut().expect("it is not polled again").0.as_mut().poll(context));
        self.unfinished = None;
        Poll::Ready(outcome)
    }
}

impl<T: Send + 'static, F: FnOnce(T) + Send + 'static> Drop for Lingering<'_, T, F> {
    fn drop(&mut self) {
        if let Some((work, keep)) = self.unfinished.take()
            && let (Ok(runtime), Ok(place)) = (Handle::try_current(), self.room.clone().try_acquire_owned())
        {
            runtime.spawn(async move {
                _ = timeout(LINGER_FOR, work).await.map(keep);
                drop(place);
            });
        }
    }
}
