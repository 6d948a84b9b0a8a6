//! Gathering one group's uploads into batches. A batch costs one request, and up to one Raft entry and one fsync
//! on each replica, however many uploads it holds.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use protocol::{
    MAX_UPLOAD_BYTES,
    service::{Batch, MAX_BATCH_BYTES, Outcome},
};
use tokio::{
    runtime::Handle,
    sync::{Notify, oneshot},
    task::AbortHandle,
    time::timeout,
};

use crate::dispatch::Dispatcher;

/// How long a batch's first upload waits for company.
const LINGER: Duration = Duration::from_millis(20);
/// A larger batch would keep one of an aggregator's cores busy for too long.
const FULL_UPLOADS: usize = 1024;
/// Leaves room for one more upload, and for the length before each.
const FULL_BYTES: usize = MAX_BATCH_BYTES - MAX_UPLOAD_BYTES - 4 * FULL_UPLOADS;
/// Uploads that may wait for one group. Beyond this, phones are told at once to come back later.
const MAX_WAITING: usize = 16_384;
/// A group is backed up when this many wait for it and its last answer was [`LATE`]. One that is only far away has
/// fewer waiting, and one that is only busy answers sooner.
const LONG_QUEUE: usize = 4096;
const LATE: Duration = Duration::from_millis(150);
/// We may have shown phones a new offer a moment before the group read it. A later batch will do.
const TRIES_WHILE_UNKNOWN: usize = 4;

/// Dropping it ends its task, and its dispatcher's.
pub struct Batcher(Arc<Shared>, AbortHandle);

struct Shared {
    dispatcher: Dispatcher,
    /// Where batches are sent from, whichever thread filled them.
    home: Handle,
    filling: Mutex<Filling>,
    /// Rung when a batch gets its first upload.
    begun: Notify,
    waiting: AtomicUsize,
    answered_late: AtomicBool,
}

#[derive(Default)]
struct Filling {
    uploads: Batch,
    bytes: usize,
    phones: Vec<oneshot::Sender<Outcome>>,
}

impl Batcher {
    /// Starts a task that sends each batch when it has lingered long enough. All its work stays on this runtime.
    pub fn start(dispatcher: Dispatcher) -> Self {
        let home = Handle::current();
        let shared = Shared {
            dispatcher,
            home,
            filling: Mutex::default(),
            begun: Notify::new(),
            waiting: 0.into(),
            answered_late: false.into(),
        };
        let shared = Arc::new(shared);
        let timer = shared.clone();
        let task = tokio::spawn(async move {
            loop {
                timer.begun.notified().await;
                // A batch that fills up leaves by itself, and the next one has its own time.
                while timeout(LINGER, timer.begun.notified()).await.is_ok() {}
                let batch = std::mem::take(&mut *timer.filling.lock().expect("no holder panics"));
                timer.send(batch);
            }
        });
        Self(shared, task.abort_handle())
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
        let shared = &self.0;
        shared
            .waiting
            .fetch_update(Relaxed, Relaxed, |count| (count < MAX_WAITING).then_some(count + 1))
            .ok()?;
        let (phone, outcome) = oneshot::channel();
        let mut filling = shared.filling.lock().expect("no holder panics");
        filling.bytes += upload.len();
        filling.uploads.push(upload);
        filling.phones.push(phone);
        if filling.uploads.len() == FULL_UPLOADS || filling.bytes >= FULL_BYTES {
            shared.send(std::mem::take(&mut *filling));
        } else if filling.uploads.len() == 1 {
            shared.begun.notify_one();
        }
        Some(outcome)
    }

    /// Whether more is sent to the group than it can count. `None` if nothing waits for it.
    pub fn is_backed_up(&self) -> Option<bool> {
        let waiting = self.0.waiting.load(Relaxed);
        (waiting > 0).then(|| waiting > LONG_QUEUE && self.0.answered_late.load(Relaxed))
    }
}

impl Drop for Batcher {
    fn drop(&mut self) {
        self.1.abort();
    }
}

impl Shared {
    fn send(self: &Arc<Self>, Filling { uploads, phones, .. }: Filling) {
        if uploads.is_empty() {
            return;
        }
        let shared = self.clone();
        self.home.spawn(async move {
            let sent = Instant::now();
            let outcomes = shared.dispatcher.send(uploads).await.unwrap_or_default();
            shared.answered_late.store(sent.elapsed() > LATE, Relaxed);
            shared.waiting.fetch_sub(phones.len(), Relaxed);
            for (phone, outcome) in phones.into_iter().zip(outcomes) {
                // The phone may have hung up. It will send the same bytes again.
                let _ = phone.send(outcome);
            }
        });
    }
}

#[cfg(test)]
mod tests;
