//! Keeping requests to one server apart.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::{Mutex, MutexGuard},
    time::{Instant, sleep_until},
};

/// Lets one request run at a time, and none begin until a pause after the last has ended. Counting from the end keeps them
/// that far apart as the server sees them, however long each was on its way. Clones share their turns.
#[derive(Clone)]
pub(crate) struct Pace {
    pause: Duration,
    next: Arc<Mutex<Instant>>,
}

/// The pause begins when this is dropped, so a request that is given up counts too.
pub(crate) struct Turn<'a> {
    pause: Duration,
    next: MutexGuard<'a, Instant>,
}

impl Pace {
    pub fn new(pause: Duration) -> Self {
        Self { pause, next: Arc::new(Mutex::new(Instant::now())) }
    }

    /// Callers get theirs in the order in which they asked.
    pub async fn turn(&self) -> Turn<'_> {
        Turn { pause: self.pause, next: self.wait().await }
    }

    /// Returns once a turn could be had, and takes none.
    pub async fn ready(&self) {
        drop(self.wait().await);
    }

    async fn wait(&self) -> MutexGuard<'_, Instant> {
        let next = self.next.lock().await;
        sleep_until(*next).await;
        next
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *self.next = Instant::now() + self.pause;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_request_begins_a_pause_after_the_last_has_ended_or_was_given_up() {
        let (pace, start, ms) = (Pace::new(Duration::from_secs(1)), Instant::now(), Duration::from_millis);
        let request = async |takes| {
            let (_turn, began) = (pace.turn().await, start.elapsed());
            sleep(ms(takes)).await;
            began
        };
        assert_eq!(tokio::join!(request(80), request(80)), (ms(0), ms(1080)));
        assert!(timeout(ms(1040), request(5000)).await.is_err());
        pace.ready().await;
        assert_eq!(request(0).await, ms(3200));
    }
}
