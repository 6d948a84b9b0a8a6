//! The requests that wait for one link's line.
//!
//! HTTP/2 would begin them all at once, and share the line among their bodies. Under a backlog none would then be whole in the time
//! that a front allows, and nothing that had been handed over could be dropped. So they wait here, and not for long.
//! See `journal/bounded-overload.md`.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout_at},
};

/// Of the bodies that have been begun and are not written yet. A longer one goes alone.
const MAX_BEGUN_BYTES: usize = 256 << 10;
/// A stall is waited out for this long.
const STALL: Duration = Duration::from_secs(3);
/// A queue that outlasts that is overload. A request then waits only this long, so that the line serves phones that still wait.
const STANDING_WAIT: Duration = Duration::from_millis(500);

pub(crate) struct Outbox {
    room: Arc<Semaphore>,
    /// Since when every request has had to wait.
    queued_since: Mutex<Option<Instant>>,
}

struct Begun {
    body: Bytes,
    _room: OwnedSemaphorePermit,
}

impl Default for Outbox {
    fn default() -> Self {
        Self { room: Semaphore::new(MAX_BEGUN_BYTES).into(), queued_since: Mutex::default() }
    }
}

impl Outbox {
    /// `body`, once it is its turn, or `None` if that takes too long. The turn ends when the result has been written, and so dropped.
    pub async fn turn_for(&self, body: &Bytes) -> Option<Bytes> {
        let bytes = body.len().min(MAX_BEGUN_BYTES) as u32;
        let at_once = self.room.clone().try_acquire_many_owned(bytes).ok();
        let queued_since = {
            let mut since = self.queued_since.lock().expect("no holder panics");
            *since = at_once.is_none().then(|| since.unwrap_or_else(Instant::now));
            *since
        };
        let _room = match queued_since {
            None => at_once?,
            Some(since) => {
                let deadline = (since + STALL).max(Instant::now() + STANDING_WAIT);
                timeout_at(deadline, self.room.clone().acquire_many_owned(bytes)).await.ok()?.ok()?
            }
        };
        Some(Bytes::from_owner(Begun { body: body.clone(), _room }))
    }
}

impl AsRef<[u8]> for Begun {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}
