//! Keeping a large count out of the way of uploads, which share its cores.
//!
//! While uploads are coming, a count rests after each step until the cores have been idle for as long as it has worked. So it takes
//! half of what is spare, and is not slowed at all where a whole core is. It rests between steps, and so holds no lock meanwhile.
//! See `journal/making-room-for-receipts.md`.

use std::time::Duration;

use store::Store;
use tokio::time::{Instant, sleep};

/// A count that has moved less than this is over before anyone could notice it.
const UNPACED_BYTES: usize = 1 << 20;
/// Shorter steps are taken together.
const STINT: Duration = Duration::from_millis(4);
/// However busy the cores are, it rests for at most this many times as long as it has worked. So every count ends.
const REST_PER_WORK: u32 = 3;
/// A step that would earn a longer rest has been waiting, and not working.
const LONGEST_REST: Duration = Duration::from_millis(200);
/// Idle time that it may keep for later. The system gives that in steps of 10 ms for each core.
const MOST_CREDIT: Duration = Duration::from_millis(20);
/// Uploads are coming if the store has been given a batch within this time.
const UPLOADS_WITHIN: Duration = Duration::from_millis(250);
/// The cores count as crowded for so long after a rest.
const CROWDED_FOR: Duration = Duration::from_secs(1);

/// What a count goes by.
pub(super) trait Machine {
    /// See [`platform::idle_time`]. `None` also while no uploads are coming.
    fn idle_time_beside_uploads(&self) -> Option<Duration>;
}

impl Machine for Store {
    fn idle_time_beside_uploads(&self) -> Option<Duration> {
        self.was_written_within(UPLOADS_WITHIN).then(platform::idle_time)?
    }
}

/// One count's.
pub(super) struct Pace<M = Store> {
    machine: M,
    bytes: usize,
    working_since: Instant,
    /// The machine's idle time, less the credit. `None` while it goes unpaced.
    spent: Option<Duration>,
    rested: Option<Instant>,
}

impl<M: Machine> Pace<M> {
    pub fn new(machine: M) -> Self {
        Self { machine, bytes: 0, working_since: Instant::now(), spent: None, rested: None }
    }

    /// Call it after each step, with the `bytes` that this moved.
    pub async fn rest(&mut self, bytes: usize) {
        self.bytes += bytes;
        let worked = self.working_since.elapsed();
        if self.bytes < UNPACED_BYTES || worked < STINT {
            return;
        }
        let (due, give_up) = (self.spent.map(|it| it + worked), (REST_PER_WORK * worked).min(LONGEST_REST));
        let (began, mut idle) = (Instant::now(), self.machine.idle_time_beside_uploads());
        while idle.zip(due).is_some_and(|(idle, due)| idle < due) && began.elapsed() < give_up {
            sleep(STINT).await;
            (idle, self.rested) = (self.machine.idle_time_beside_uploads(), Some(Instant::now()));
        }
        self.spent = idle.map(|idle| due.unwrap_or(idle).clamp(idle.saturating_sub(MOST_CREDIT), idle));
        self.working_since = Instant::now();
    }

    /// How many steps to take side by side, of the `most` that would help.
    pub fn at_once(&self, most: usize) -> usize {
        if self.rested.is_some_and(|at| at.elapsed() < CROWDED_FOR) { 1 } else { most }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const STEP: Duration = Duration::from_millis(8);

    /// Uploads leave `spare` cores, if there are any uploads. The count takes a whole core while it works.
    struct Cores {
        spare: Option<f64>,
        started: Instant,
        worked: Cell<Duration>,
    }

    impl Machine for &Cores {
        fn idle_time_beside_uploads(&self) -> Option<Duration> {
            Some(self.started.elapsed().mul_f64(self.spare?).saturating_sub(self.worked.get()))
        }
    }

    /// The percentage of its time for which a count works, and how many of four steps it then takes at once.
    async fn share(spare: Option<f64>, bytes_each: usize) -> (u32, usize) {
        let cores = Cores { spare, started: Instant::now(), worked: Cell::default() };
        let mut pace = Pace::new(&cores);
        for _ in 0..1000 {
            sleep(STEP).await;
            cores.worked.update(|it| it + STEP);
            pace.rest(bytes_each).await;
        }
        let share = cores.worked.get().div_duration_f64(cores.started.elapsed());
        ((100.0 * share).round() as u32, pace.at_once(4))
    }

    #[tokio::test(start_paused = true)]
    async fn a_count_takes_half_of_what_uploads_leave_but_never_less_than_a_quarter_of_its_time() {
        assert_eq!(share(Some(2.5), UNPACED_BYTES).await, (100, 4));
        assert!(matches!(share(Some(0.8), UNPACED_BYTES).await, (38..=42, 1)));
        assert_eq!(share(Some(0.0), UNPACED_BYTES).await, (25, 1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_count_never_rests_and_nor_does_any_while_no_uploads_come() {
        assert_eq!([share(Some(0.0), 1000).await, share(None, UNPACED_BYTES).await], [(100, 4); 2]);
    }
}
