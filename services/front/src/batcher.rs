//! Gathering uploads into batches. A batch costs one request, and up to one fsync
//! on each store, however many uploads it holds.

use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use protocol::service::{Batch, MAX_BATCH_BYTES, Outcome};
use serving::Backlog;
use tokio::{
    runtime::Handle,
    sync::{Notify, oneshot},
    task::AbortHandle,
    time::timeout_at,
};

use crate::dispatch::Dispatcher;

/// How long a batch's first upload waits for company.
const LINGER: Duration = Duration::from_millis(20);
/// The least time between a batch and the next, if a relay's bundle is in that one. A bundle has lingered already, and
/// one relay's come less often than this, so they do not wait. Many relays' bundles share a batch.
const PACE: Duration = Duration::from_millis(10);
/// A larger batch would keep one of an aggregator's cores busy for too long.
const FULL_UPLOADS: usize = 1024;
/// Leaves room for the length before each upload.
const FULL_BYTES: usize = MAX_BATCH_BYTES - 4 * FULL_UPLOADS;
/// Uploads that may wait for one group, unless their queue [stands](Backlog::is_full). Beyond this, phones are told to come back later.
const MAX_WAITING: usize = 16_384;
/// We may have shown phones a new offer a moment before the group read it. A later batch will do.
const TRIES_WHILE_UNKNOWN: usize = 4;

/// Dropping it ends its task, and its dispatcher's.
pub struct Batcher(Arc<Shared>, AbortHandle);

struct Shared {
    dispatcher: Dispatcher,
    /// Where batches are sent from, whichever thread filled them.
    home: Handle,
    filling: Mutex<Filling>,
    /// Rung when the batch that is filling falls due sooner.
    rescheduled: Notify,
    waiting: AtomicUsize,
    backlog: Backlog,
}

#[derive(Default)]
struct Filling {
    uploads: Batch,
    bytes: usize,
    waiters: Vec<Waiter>,
    /// When these uploads leave, if there are any.
    due: Option<Instant>,
    /// When the batch before them left.
    last_sent: Option<Instant>,
}

/// Whoever waits for the next of a batch's outcomes, or for the next so many.
enum Waiter {
    Phone(oneshot::Sender<Outcome>),
    Relay(usize, oneshot::Sender<Vec<Outcome>>),
}

impl Batcher {
    /// Starts a task that sends each batch when it has lingered long enough. All its work stays on this runtime.
    pub fn start(dispatcher: Dispatcher) -> Self {
        let home = Handle::current();
        let shared = Shared {
            dispatcher,
            home,
            filling: Mutex::default(),
            rescheduled: Notify::new(),
            waiting: 0.into(),
            backlog: Backlog::default(),
        };
        let shared = Arc::new(shared);
        let timer = shared.clone();
        let task = tokio::spawn(async move {
            loop {
                let due = timer.filling().due;
                match due {
                    Some(due) => _ = timeout_at(due.into(), timer.rescheduled.notified()).await,
                    None => timer.rescheduled.notified().await,
                }
                let mut filling = timer.filling();
                if filling.due.is_some_and(|due| due <= Instant::now()) {
                    timer.send(&mut filling);
                }
            }
        });
        Self(shared, task.abort_handle())
    }

    /// See [`Dispatcher::reaches_quorum`].
    pub fn reaches_quorum(&self) -> bool {
        self.0.dispatcher.reaches_quorum()
    }

    /// See [`Dispatcher::witnessed_time`].
    pub fn witnessed_time(&self) -> u64 {
        self.0.dispatcher.witnessed_time()
    }

    /// See [`Dispatcher::note_begun`].
    pub fn note_begun(&self, slot: protocol::Slot) {
        self.0.dispatcher.note_begun(slot);
    }

    /// What the group makes of `upload`. `None` only if it was never sent, because too many are waiting: a batch that
    /// one replica called unknown may have been counted by another.
    pub async fn deliver(&self, upload: Bytes) -> Option<Outcome> {
        let mut outcome = None;
        for _ in 0..TRIES_WHILE_UNKNOWN {
            let Some(answer) = self.submit(upload.clone()) else { break };
            outcome = Some(answer.await.unwrap_or(Outcome::Retry));
            if outcome != Some(Outcome::Unknown) {
                break;
            }
        }
        outcome
    }

    /// Where the outcome will arrive, or `None` if too many uploads are waiting. If the group gives no answer
    /// in time the channel closes, and the upload may or may not have been saved.
    fn submit(&self, upload: Bytes) -> Option<oneshot::Receiver<Outcome>> {
        let (phone, outcome) = oneshot::channel();
        self.0.add(&[upload], Waiter::Phone(phone)).then_some(outcome)
    }

    /// What the group makes of each upload of a relay's bundle, or `None` if too many are waiting.
    pub async fn deliver_bundle(&self, uploads: Batch) -> Option<Vec<Outcome>> {
        let ((relay, outcomes), count) = (oneshot::channel(), uploads.len());
        self.0.add(&uploads, Waiter::Relay(count, relay)).then_some(())?;
        drop(uploads);
        let mut outcomes = outcomes.await.unwrap_or_default();
        outcomes.resize(count, Outcome::Retry);
        Some(outcomes)
    }

    /// Whether more is sent to the group than it can count. `None` if nothing waits for it.
    pub fn is_backed_up(&self) -> Option<bool> {
        (self.0.waiting.load(Relaxed) > 0).then(|| self.0.backlog.refuses(Instant::now()))
    }
}

impl Drop for Batcher {
    fn drop(&mut self) {
        self.1.abort();
    }
}

impl Shared {
    /// Puts `uploads` in one batch, unless too many are waiting.
    fn add(self: &Arc<Self>, uploads: &[Bytes], waiter: Waiter) -> bool {
        let with_these = |count| Some(count + uploads.len()).filter(|count| *count <= MAX_WAITING);
        let now = Instant::now();
        if self.backlog.is_full(now) || self.waiting.fetch_update(Relaxed, Relaxed, with_these).is_err() {
            return false;
        }
        let mut filling = self.filling();
        let bytes: usize = uploads.iter().map(Bytes::len).sum();
        if filling.uploads.len() + uploads.len() > FULL_UPLOADS || filling.bytes + bytes > FULL_BYTES {
            self.send(&mut filling);
        }
        let due = match waiter {
            Waiter::Phone(_) => now + LINGER,
            Waiter::Relay(..) => filling.last_sent.map_or(now, |sent| sent + PACE),
        };
        filling.bytes += bytes;
        filling.uploads.extend_from_slice(uploads);
        filling.waiters.push(waiter);
        if filling.uploads.len() == FULL_UPLOADS || due <= now {
            self.send(&mut filling);
        } else if filling.due.is_none_or(|earlier| due < earlier) {
            filling.due = Some(due);
            self.rescheduled.notify_one();
        }
        true
    }

    fn send(self: &Arc<Self>, filling: &mut Filling) {
        let next = Filling { last_sent: Some(Instant::now()), ..Filling::default() };
        let (Filling { uploads, waiters, .. }, shared) = (std::mem::replace(filling, next), self.clone());
        if uploads.is_empty() {
            return;
        }
        self.home.spawn(async move {
            let count = uploads.len();
            let place = shared.backlog.join(count, Instant::now());
            let outcomes = shared.dispatcher.send(uploads).await.unwrap_or_default();
            if outcomes.iter().any(|outcome| matches!(outcome, Outcome::Receipt(_))) {
                serving::expect_burst(place.answered(Instant::now()));
            }
            let mut outcomes = outcomes.into_iter();
            shared.waiting.fetch_sub(count, Relaxed);
            // A caller may have hung up. It will send the same bytes again.
            for waiter in waiters {
                match waiter {
                    Waiter::Phone(phone) => _ = outcomes.next().map(|outcome| phone.send(outcome)),
                    Waiter::Relay(count, relay) => _ = relay.send(outcomes.by_ref().take(count).collect()),
                }
            }
        });
    }

    fn filling(&self) -> MutexGuard<'_, Filling> {
        self.filling.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests;
