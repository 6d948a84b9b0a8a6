//! How far behind the calling thread is. Under overload the queue is in sockets that have not been read, so it cannot
//! be counted. It can be timed: by how long a task waits for its turn.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

/// A thread that has had a break within this time is keeping up, whatever held it up for a moment.
const NO_BREAK: Duration = Duration::from_millis(100);
/// A check-in takes four turns or so, so at this wait for each it is already slow.
const LONG_WAIT: Duration = Duration::from_millis(20);

thread_local! {
    static LAST_BREAK: Cell<Option<Instant>> = const { Cell::new(None) };
    /// When the task that is timing the queue joined it.
    static QUEUED: Cell<Option<Instant>> = const { Cell::new(None) };
    /// How long the one before it waited.
    static WAITED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Whether the calling thread, which is one of the [`Threads`](crate::Threads), should refuse new work.
pub(crate) fn is_behind() -> bool {
    if since_last_break() < NO_BREAK {
        return false;
    }
    let queued = QUEUED.get().unwrap_or_else(|| {
        tokio::spawn(async { WAITED.set(QUEUED.take().map_or(Duration::ZERO, |queued| queued.elapsed())) });
        Instant::now()
    });
    QUEUED.set(Some(queued));
    WAITED.get().max(queued.elapsed()) > LONG_WAIT
}

/// Notes that the calling thread is back from having nothing to do.
pub(crate) fn break_ended() {
    LAST_BREAK.set(Some(Instant::now()));
    WAITED.set(Duration::ZERO);
}

fn since_last_break() -> Duration {
    LAST_BREAK.get().map_or(Duration::ZERO, |ended| ended.elapsed())
}
