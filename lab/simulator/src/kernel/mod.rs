//! A small simulated operating system, on which unchanged programs run deterministically.
//!
//! Every system call that the code makes is [trapped](trap) and answered from memory. Its threads are coroutines on one
//! real thread, and a seeded generator picks the next to run. Time passes only when all of them wait, and then jumps to
//! the next timer. So a run follows from its seed alone.
//!
//! | File | What it simulates |
//! |---|---|
//! | `trap`, `arguments`, `calls` | How a system call gets here, and which part answers it |
//! | `threads`, `processes` | Scheduling, time and futexes; starting, pausing and killing |
//! | `thread_locals`, `statics` | A separate copy of each, for every thread and every process |
//! | `descriptors` | File descriptors and epoll |
//! | `network` | TCP, with delays, cuts and retransmission |
//! | `disk`, `files` | What survives a power cut; the file system's calls |
//! | `entropy` | Randomness |
//! | `memory`, `signatures` | Nothing. They make a run cheaper |
#![allow(unsafe_code)]

mod arguments;
mod calls;
mod descriptors;
mod disk;
mod entropy;
mod files;
mod memory;
mod network;
mod processes;
mod signatures;
mod statics;
mod thread_locals;
mod threads;
mod trap;

use std::{
    cell::{OnceCell, RefCell, RefMut},
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{RngExt, SeedableRng};

pub use self::{
    disk::{DiskHealth, Image},
    files::StoreWrite,
    processes::{Ending, Stop, wait_for_any_line, wait_for_line},
    trap::{exit, print},
};

/// The generator behind every random choice. Its output is the same on every platform.
pub type Random = rand_chacha::ChaCha8Rng;

/// An index into [`Kernel::machines`].
pub type MachineId = usize;

/// What a system call returns: a number, or an `errno`.
type Outcome = Result<usize, i32>;

/// The whole simulated world.
pub struct Kernel {
    /// The time since the simulation began.
    pub now: Duration,
    /// Every machine. The first runs the scenario itself, and suffers no faults.
    pub machines: Vec<Machine>,
    /// No packets pass from the first machine of each pair to the second.
    pub cuts: BTreeSet<(MachineId, MachineId)>,
    /// A new connection that a cut keeps from one of these machines is refused, as by a firewall that rejects it.
    pub rejecting: BTreeSet<MachineId>,
    /// A firewall drops every packet of the connections that the first machine of each pair dials to the second.
    pub blocked_dials: BTreeSet<(MachineId, MachineId)>,
    /// The longest that a packet takes.
    pub slowest_packet: Duration,
    /// The longest that a thread which is ready waits for a core.
    pub slowest_wake: Duration,
    /// How many cores each machine appears to have.
    pub cores: usize,
    /// Whether what processes write to their standard error is printed.
    pub prints_log: bool,
    /// A hash of the time and result of every system call, and of samples of the bytes written.
    pub fingerprint: u64,
    /// If set, it gains all that stores write, whatever becomes of their disks.
    pub store_writes: Option<Vec<StoreWrite>>,
    random: Random,
    timers: BTreeMap<TimerId, Timer>,
    timers_set: u64,
    scheduler: threads::Scheduler,
    processes: Vec<processes::Process>,
    statics: statics::Statics,
    listening_for: Option<processes::Listener>,
    descriptions: Vec<descriptors::Description>,
    network: network::Network,
    inodes: disk::Inodes,
}

/// One machine, which runs one process at a time.
#[derive(Default)]
pub struct Machine {
    /// Its name in the log.
    pub name: String,
    /// How far its wall clock is ahead, in milliseconds.
    pub clock_error_ms: i64,
    /// The longest that a sync takes.
    pub slowest_sync: Duration,
    /// If set, its threads often wait for a core, for up to this long.
    pub starved_for: Option<Duration>,
    /// If set, it takes this long to open a file of batches for reading.
    pub slow_reads: Option<Duration>,
    /// Whether its disk works.
    pub disk_health: DiskHealth,
    /// If set, the machine stops in this way just before it makes that many more changes to its disk.
    pub crash_countdown: Option<(u32, Stop)>,
    /// The lines that its processes have logged.
    pub log: Vec<String>,
    /// A machine without power answers no packet, not even with a refusal.
    is_off: bool,
    /// Its latest process, which may have ended.
    process: Option<processes::ProcessId>,
}

/// When a timer is due, and a serial number that orders those which are due together.
type TimerId = (Duration, u64);

enum Timer {
    Wake(threads::ThreadId),
    Deliver(network::SocketId),
}

struct OneThread<T>(T);

// SAFETY: a process that simulates has only one real thread.
unsafe impl<T> Sync for OneThread<T> {}

static KERNEL: OneThread<OnceCell<RefCell<Kernel>>> = OneThread(OnceCell::new());

/// The simulated world. Do not hold it across a system call, which needs it too.
pub fn kernel() -> RefMut<'static, Kernel> {
    KERNEL.0.get().expect("a simulation is running").borrow_mut()
}

/// The time and the [fingerprint](Kernel::fingerprint). Both are zero if it is the kernel itself that is failing.
pub fn progress() -> (Duration, u64) {
    let kernel = KERNEL.0.get().and_then(|kernel| kernel.try_borrow().ok());
    kernel.map(|kernel| (kernel.now, kernel.fingerprint)).unwrap_or_default()
}

/// Turns this process into a simulation, and runs `scenario` in it. The scenario ends it by calling [`exit`].
pub fn simulate(seed: u64, scenario: impl FnOnce() + 'static) -> anyhow::Result<std::convert::Infallible> {
    // Variables such as `RUST_BACKTRACE` and `TOKIO_WORKER_THREADS` would change the run.
    // SAFETY: there is only one thread.
    unsafe { libc::clearenv() };
    let mut first = Kernel {
        now: Duration::ZERO,
        machines: Vec::new(),
        cuts: BTreeSet::new(),
        rejecting: BTreeSet::new(),
        blocked_dials: BTreeSet::new(),
        slowest_packet: Duration::from_millis(1),
        slowest_wake: Duration::ZERO,
        cores: 1,
        prints_log: false,
        fingerprint: 0,
        store_writes: None,
        random: Random::seed_from_u64(seed),
        timers: BTreeMap::new(),
        timers_set: 0,
        scheduler: threads::Scheduler::new()?,
        processes: Vec::new(),
        statics: statics::Statics::find()?,
        listening_for: None,
        descriptions: Vec::new(),
        network: network::Network::default(),
        inodes: disk::Inodes::new(),
    };
    let machine = first.add_machine("scenario");
    first.start(machine, move || {
        scenario();
        Ok(())
    });
    KERNEL.0.get_or_init(|| RefCell::new(first));
    entropy::replace_the_source_of_aws_lc();
    trap::trap_system_calls()?;
    threads::run()
}

impl Kernel {
    /// Adds a machine that runs nothing yet.
    pub fn add_machine(&mut self, name: &str) -> MachineId {
        self.machines.push(Machine { name: name.to_owned(), ..Machine::default() });
        self.machines.len() - 1
    }

    fn set_timer(&mut self, at: Duration, timer: Timer) -> TimerId {
        self.timers_set += 1;
        self.timers.insert((at, self.timers_set), timer);
        (at, self.timers_set)
    }

    /// A delay that is usually short, and one time in eight may be as long as `longest`.
    fn delay(&mut self, longest: Duration) -> Duration {
        let longest = if self.random.random_ratio(1, 8) { longest } else { longest / 8 };
        Duration::from_micros(self.random.random_range(0..=longest.as_micros() as u64))
    }

    fn add_to_fingerprint(&mut self, word: u64) {
        self.fingerprint = (self.fingerprint.rotate_left(5) ^ word).wrapping_mul(0x517c_c1b7_2722_0a95);
    }
}
