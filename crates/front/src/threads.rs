//! The threads that serve connections: as few as will do, woken as seldom as will do.
//!
//! A check-in is a handful of small events. Waking a core for each costs more than the work, which then also runs
//! on cold caches. So connections are packed onto the first thread until it is busy, and a thread that has run out
//! of work naps before it looks for more. See `journal/front-threads.md`.

use std::{
    io,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::Duration,
};

use tokio::runtime::{Builder, Handle};

/// A thread takes new connections until it has this many tasks, which is about what saturates it with handshakes.
const BUSY_TASKS: usize = 192;

/// One single-threaded runtime for each core. They last as long as the process.
pub struct Threads {
    handles: Vec<Handle>,
    turn: AtomicUsize,
}

impl Threads {
    pub fn start() -> io::Result<Self> {
        if std::env::var("X_SHARED").is_ok() {
            return Ok(Self { handles: vec![Handle::current()], turn: AtomicUsize::new(0) });
        }
        let nap = Duration::from_micros(std::env::var("X_NAP").map_or(1000, |n| n.parse().unwrap()));
        let start = |_| {
            let runtime = Builder::new_current_thread()
                .enable_all()
                .on_thread_park(move || thread::sleep(nap))
                .build()?;
            let handle = runtime.handle().clone();
            thread::Builder::new()
                .name("front".into())
                .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
            Ok(handle)
        };
        let handles = (0..thread::available_parallelism()?.get()).map(start).collect::<io::Result<_>>()?;
        Ok(Self { handles, turn: AtomicUsize::new(0) })
    }

    /// The one that is awake whenever any is.
    pub fn first(&self) -> &Handle {
        &self.handles[0]
    }
}

impl transport::Threads for Threads {
    fn for_new(&self) -> &Handle {
        let tasks = |handle: &&Handle| handle.metrics().num_alive_tasks().max(BUSY_TASKS);
        self.handles.iter().min_by_key(tasks).expect("there is at least one thread")
    }

    fn for_busy(&self) -> &Handle {
        &self.handles[self.turn.fetch_add(1, Relaxed) % self.handles.len()]
    }
}
