//! Keeping connections to a distant server open.
//!
//! A new one costs two round trips. Calls need many at once when traffic begins, or moves from a server that has failed.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

/// A server is distant if no round trip to it has been quicker than this.
pub const DISTANT_FROM: Duration = Duration::from_millis(15);
const WARM_EVERY: Duration = Duration::from_secs(5);
/// Until it has first answered.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// The first call may have to connect, and a busy machine may delay another.
const TIMED_CALLS: usize = 3;

/// Runs for good. While the server is distant, it makes a cheap `call` on so many `connections` side by side, every few seconds.
/// A call says whether it was answered.
pub async fn keep_warm<F: Future<Output = bool>>(connections: usize, call: impl Fn() -> F) {
    let mut quickest = Duration::MAX;
    loop {
        let mut answered = 0;
        while answered < TIMED_CALLS {
            let asked = Instant::now();
            if !call().await {
                break;
            }
            (quickest, answered) = (quickest.min(asked.elapsed()), answered + 1);
            if quickest < DISTANT_FROM {
                return std::future::pending().await;
            }
        }
        if answered == TIMED_CALLS {
            join_all((0..connections).map(|_| call())).await;
        }
        sleep(if quickest == Duration::MAX { TRY_AGAIN_AFTER } else { WARM_EVERY }).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_distant_server_that_answers_gets_calls_side_by_side() {
        // The first call's time, the others', whether they are answered, and the most that overlap after the first seconds.
        for (first_ms, later_ms, answers, expected) in
            [(210, 70, true, 8), (210, 1, true, 0), (70, 70, false, 1)]
        {
            let (calls, open, most, start) = (Cell::new(0), Cell::new(0), Cell::new(0), Instant::now());
            let call = || async {
                open.set(open.get() + 1);
                most.set(if start.elapsed() < WARM_EVERY { 0 } else { most.get().max(open.get()) });
                sleep(Duration::from_millis(if calls.replace(1) == 0 { first_ms } else { later_ms })).await;
                open.set(open.get() - 1);
                answers
            };
            _ = timeout(4 * WARM_EVERY, keep_warm(8, call)).await;
            assert_eq!(most.get(), expected, "{later_ms} ms");
        }
    }
}
