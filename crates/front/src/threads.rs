//! The threads that serve connections: as few as will do, woken as seldom as will do.
//!
//! A check-in is a handful of small events. Waking a core for each costs more than the work, which then also runs
//! on cold caches. So connections are packed onto the first thread that is keeping up, and a thread that has run
//! out of work naps before it looks for more. See `journal/front-threads.md`.

use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use tokio::runtime::{Builder, Handle};

/// A thread that runs out of work sooner than this naps for the rest.
const ROUND: Duration = Duration::from_millis(1);
/// A thread that has worked for this long without a break is given no new connections, if another can take them.
const BEHIND: Duration = Duration::from_millis(4);
/// Nor is one that has this many tasks. Connections that are quiet now may all be busy later.
const CROWDED_TASKS: usize = 256;
/// A thread that is both turns away a caller who has waited this long for it, and might not wait for the rest.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

/// One single-threaded runtime for each core. They last as long as the process.
pub struct Threads {
    workers: Vec<Worker>,
    turn: AtomicUsize,
}

struct Worker {
    handle: Handle,
    /// `None` while it has nothing to do.
    busy_since: Arc<Mutex<Option<Instant>>>,
}

impl Threads {
    pub fn start() -> io::Result<Self> {
        let workers = (0..thread::available_parallelism()?.get()).map(|_| Worker::start());
        Ok(Self { workers: workers.collect::<io::Result<_>>()?, turn: AtomicUsize::new(0) })
    }

    /// The one that is awake whenever any is.
    pub fn first(&self) -> &Handle {
        &self.workers[0].handle
    }
}

impl transport::Threads for Threads {
    fn for_new(&self) -> &Handle {
        let keeps_up = |worker: &&Worker| worker.tasks() < CROWDED_TASKS && worker.busy_for() < BEHIND;
        let least_crowded = || self.workers.iter().min_by_key(|worker| worker.tasks());
        &self.workers.iter().find(keeps_up).or_else(least_crowded).expect("there is at least one").handle
    }

    fn for_busy(&self) -> &Handle {
        &self.workers[self.turn.fetch_add(1, Relaxed) % self.workers.len()].handle
    }

    fn is_swamped(&self, waited: Duration) -> bool {
        let is_swamped = |worker: &Worker| worker.tasks() >= CROWDED_TASKS && worker.busy_for() >= BEHIND;
        let is_current = |worker: &&Worker| worker.handle.id() == Handle::current().id();
        waited > LONGEST_WAIT && self.workers.iter().find(is_current).is_some_and(is_swamped)
    }
}

impl Worker {
    fn start() -> io::Result<Self> {
        let busy_since = Arc::new(Mutex::new(None::<Instant>));
        let (since, again) = (busy_since.clone(), busy_since.clone());
        let nap = move || {
            let worked = since
                .lock()
                .expect("no holder panics")
                .take()
                .map_or(Duration::ZERO, |since| since.elapsed());
            thread::sleep(ROUND.saturating_sub(worked));
        };
        let busy = move || *again.lock().expect("no holder panics") = Some(Instant::now());
        let runtime =
            Builder::new_current_thread().enable_all().on_thread_park(nap).on_thread_unpark(busy).build()?;
        let handle = runtime.handle().clone();
        thread::Builder::new()
            .name("front".into())
            .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        Ok(Self { handle, busy_since })
    }

    fn tasks(&self) -> usize {
        self.handle.metrics().num_alive_tasks()
    }

    fn busy_for(&self) -> Duration {
        self.busy_since.lock().expect("no holder panics").map_or(Duration::ZERO, |since| since.elapsed())
    }
}
