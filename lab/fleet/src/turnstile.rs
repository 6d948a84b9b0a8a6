//! Letting retries go only as fast as this machine can carry them out.
//!
//! Real phones each have a processor. Ours share a few, and once those are seconds behind, attempts time out on servers
//! that have answered, and each brings another. See `journal/working-off-a-backlog.md`.

use std::time::Duration;

use tokio::{
    runtime::Handle,
    sync::Semaphore,
    time::{Instant, sleep},
};

/// On an idle machine these let through several times what a core can do. On a full one, about as many are at work.
const PLACES_FOR_EACH_THREAD: usize = 16;
const SHORTEST_SLEEP: Duration = Duration::from_millis(1);

/// A place in it is held for one trip through the runtime's queue, so the longer that is, the fewer pass.
/// It does not count attempts that wait for a server: a slow one is spared nothing.
pub struct Turnstile(Semaphore);

impl Turnstile {
    /// For the runtime on which it is made.
    pub fn new() -> Self {
        Self(Semaphore::new(PLACES_FOR_EACH_THREAD * Handle::current().metrics().num_workers()))
    }

    /// Returns how long it took.
    pub async fn pass(&self) -> Duration {
        let came = Instant::now();
        let _place = self.0.acquire().await;
        sleep(SHORTEST_SLEEP).await;
        came.elapsed()
    }
}
