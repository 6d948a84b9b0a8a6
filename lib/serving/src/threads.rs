//! The threads that serve connections: as few as will do, woken as seldom as will do.
//!
//! A check-in is a handful of small events. Waking a core for each costs more than the work, which then also runs
//! on cold caches. So connections are packed onto only as many threads as the load needs, and a thread that has run
//! out of work naps before it looks for more. See `journal/front-threads.md`.

use std::{
    cell::Cell,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use tokio::{
    net::TcpListener,
    runtime::{Builder, Handle},
};

use crate::pacing::{BEFORE_HANDSHAKE, Pacing};

/// The usual length of a round. A thread that runs out of work sooner naps for the rest.
const ROUND: Duration = Duration::from_millis(3);
/// Connections are spread over enough threads to keep each no busier than this.
const TARGET_LOAD: f64 = 0.5;
/// The same for phones' connections. They come evenly, and each further thread would thin the batches of handshakes.
const TARGET_LOAD_FOR_PHONES: f64 = 0.75;
const MEASURE_EVERY: Duration = Duration::from_millis(50);
/// A thread naps only after so many sleeps in a row were cut short. A relay's bundles leave it in peace for longer, and a nap
/// would only keep the rest of one waiting.
const DENSE_WAKINGS: u32 = 16;

thread_local!(static WAKINGS: Cell<Wakings> = Cell::default());

/// One single-threaded runtime for each core. They last as long as the process.
pub struct Threads {
    workers: Vec<Worker>,
    target_load: f64,
    seats: AtomicUsize,
    shed: AtomicUsize,
    demand: Mutex<Demand>,
    pub(crate) pacing: Pacing,
}

/// How many threads connections are spread over, and the reading that said so.
struct Demand {
    threads: usize,
    worked: Duration,
    measured: Instant,
}

struct Worker {
    handle: Handle,
    timesheet: Arc<Mutex<Timesheet>>,
}

#[derive(Clone, Copy, Default)]
struct Timesheet {
    /// `None` while it has nothing to do.
    busy_since: Option<Instant>,
    earlier: Duration,
}

/// How soon a thread has been woken of late.
#[derive(Clone, Copy, Default)]
struct Wakings {
    asleep_since: Option<Instant>,
    early_in_a_row: u32,
}

impl Threads {
    /// They sleep until they are given work.
    pub fn start() -> io::Result<Self> {
        Self::new(ROUND, TARGET_LOAD)
    }

    /// For a server that phones call. Each step of a request may wait for a `round`.
    pub fn with_rounds_of(round: Duration) -> io::Result<Self> {
        Self::new(round, TARGET_LOAD_FOR_PHONES)
    }

    fn new(round: Duration, target_load: f64) -> io::Result<Self> {
        let count = thread::available_parallelism()?.get();
        let pacing = Pacing::new(count, Instant::now());
        let workers = (0..count).map(|_| Worker::start(round));
        let demand = Mutex::new(Demand { threads: 1, worked: Duration::ZERO, measured: Instant::now() });
        let (seats, shed) = Default::default();
        Ok(Self { workers: workers.collect::<io::Result<_>>()?, target_load, seats, shed, demand, pacing })
    }

    /// How many new connections they have closed unanswered, because they were swamped.
    pub fn connections_shed(&self) -> usize {
        self.shed.load(Relaxed)
    }

    /// Counts one such connection.
    pub(crate) fn note_shed(&self) {
        self.shed.fetch_add(1, Relaxed);
        self.pacing.charge(BEFORE_HANDSHAKE, Instant::now());
    }

    pub(crate) fn count(&self) -> usize {
        self.workers.len()
    }

    /// The one that is awake whenever any is.
    pub fn first(&self) -> &Handle {
        &self.workers[0].handle
    }

    /// A listener that the [first](Self::first) thread watches.
    pub async fn listen(&self, address: &str) -> anyhow::Result<TcpListener> {
        let address = address.to_owned();
        Ok(self.first().spawn(async move { transport::listen(&address).await }).await??)
    }

    /// How many threads the work of the last moments calls for.
    pub(crate) fn in_use(&self) -> usize {
        let mut demand = self.demand.lock().expect("no holder panics");
        if demand.measured.elapsed() >= MEASURE_EVERY {
            let worked: Duration = self.workers.iter().map(|worker| worker.timesheet().worked()).sum();
            let cores = worked.saturating_sub(demand.worked).div_duration_f64(demand.measured.elapsed());
            // Threads are added at once and given up one at a time, so that a lull does not crowd them.
            let threads = ((cores / self.target_load).ceil() as usize)
                .max(demand.threads - 1)
                .clamp(1, self.workers.len());
            *demand = Demand { threads, worked, measured: Instant::now() };
        }
        demand.threads
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Handle> {
        self.workers.iter().map(|worker| &worker.handle)
    }

    /// A number for a connection that speaks HTTP/2, and so is likely to stay, and to be busy at times.
    pub(crate) fn seat(&self) -> usize {
        self.seats.fetch_add(1, Relaxed)
    }

    /// Where the connection with that number should run for now.
    pub(crate) fn for_seat(&self, seat: usize) -> &Handle {
        &self.workers[seat % self.in_use()].handle
    }
}

impl Worker {
    fn start(round: Duration) -> io::Result<Self> {
        let timesheet = Arc::new(Mutex::new(Timesheet::default()));
        let (at_rest, at_work) = (timesheet.clone(), timesheet.clone());
        let runtime = Builder::new_current_thread()
            .enable_all()
            // Receipts and new connections come from other threads. Tokio would give them one turn in 31, and they
            // would queue where `lag` does not look.
            .global_queue_interval(2)
            .on_thread_park(move || {
                let busy_for = at_rest.lock().expect("no holder panics").clock_out();
                if WAKINGS.get().are_dense() {
                    thread::park_timeout(round.saturating_sub(busy_for));
                }
                WAKINGS.set(Wakings { asleep_since: Some(Instant::now()), ..WAKINGS.get() });
            })
            .on_thread_unpark(move || {
                WAKINGS.set(WAKINGS.get().and_one_at(Instant::now(), round));
                at_work.lock().expect("no holder panics").busy_since = Some(Instant::now())
            })
            .build()?;
        let handle = runtime.handle().clone();
        thread::Builder::new()
            .name("serving".into())
            .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        Ok(Self { handle, timesheet })
    }

    fn timesheet(&self) -> Timesheet {
        *self.timesheet.lock().expect("no holder panics")
    }
}

impl Wakings {
    fn and_one_at(self, now: Instant, round: Duration) -> Self {
        let is_early = self.asleep_since.is_some_and(|since| now - since < round / 2);
        Self {
            asleep_since: None,
            early_in_a_row: if is_early { self.early_in_a_row.saturating_add(1) } else { 0 },
        }
    }

    fn are_dense(self) -> bool {
        self.early_in_a_row >= DENSE_WAKINGS
    }
}

impl Timesheet {
    /// Since its last break.
    fn busy_for(self) -> Duration {
        self.busy_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn worked(self) -> Duration {
        self.earlier + self.busy_for()
    }

    fn clock_out(&mut self) -> Duration {
        let busy_for = self.busy_for();
        *self = Self { busy_since: None, earlier: self.earlier + busy_for };
        busy_for
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_thread_naps_between_a_crowds_events_but_not_between_the_pieces_of_a_bundle() {
        let naps = |sleeps_us: &[u64]| {
            let (mut wakings, since) = (Wakings::default(), Instant::now());
            let wake = |us: &&u64| {
                wakings.asleep_since = Some(since);
                wakings = wakings.and_one_at(since + Duration::from_micros(**us), ROUND);
                wakings.are_dense()
            };
            sleeps_us.iter().cycle().take(100).filter(wake).count()
        };
        assert_eq!([naps(&[0, 300]), naps(&[6000, 50, 50, 50, 6000, 50])], [85, 0]);
    }

    #[test]
    fn work_from_other_threads_does_not_queue_behind_a_busy_threads_own() {
        let (worker, own_turns) = (Worker::start(ROUND).unwrap(), Arc::new(AtomicUsize::new(0)));
        let ((all_sent, wait), (report, reports)) = (mpsc::channel(), mpsc::channel());
        let turns = own_turns.clone();
        worker.handle.spawn(async move {
            wait.recv().unwrap();
            for turns in std::iter::repeat_n(turns, 10_000) {
                tokio::spawn(async move { turns.fetch_add(1, Relaxed) });
            }
        });
        for (turns, report) in std::iter::repeat_n((own_turns, report), 100) {
            worker.handle.spawn(async move { report.send(turns.load(Relaxed)) });
        }
        all_sent.send(()).unwrap();
        let last_waited = reports.iter().max().unwrap();
        assert!(last_waited <= 200, "{last_waited} of its own went first");
    }
}
