//! What an [`Operator`] has to work with. Every call blocks, and waits for as long as a loaded machine may need.

pub mod files;
mod gateway;
mod group;
pub mod jobs;
mod log;
mod network;
mod operator;
mod own_host;
mod peephole;

use std::{
    fmt::Display,
    sync::LazyLock,
    thread::sleep,
    time::{Duration, Instant},
};

pub use gateway::Held;
pub use group::{Group, Replica};
pub use log::Log;
pub use network::{Turn, impostor_as};
pub use operator::{Operator, Phone, Setup, TALLY, genuine_binary};
pub use own_host::{Count, Launch, OwnHost};
pub use peephole::{Peephole, Seen, http2, https_from};
use protocol::{Day, Slots};
use tokio::runtime::{Builder, Runtime};

/// Every test begins in the first hour of this day, 2030-01-01.
pub const DAY: Day = Day(21915);
pub const HOUR: u64 = 3600;
/// For one request.
pub const TIMEOUT: Duration = Duration::from_secs(20);
const PATIENCE: Duration = Duration::from_secs(180);

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap());

/// The hours of [`DAY`] from `start` up to `end`.
pub fn hours(start: u32, end: u32) -> Slots {
    Slots::starting(DAY.slots().start.plus(start), end - start)
}

pub fn wait<T>(future: impl Future<Output = T>) -> T {
    RUNTIME.block_on(future)
}

/// Tries until it works.
#[track_caller]
pub fn persist<T, E: Display>(what: &str, mut attempt: impl FnMut() -> Result<T, E>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(why) => assert!(Instant::now() < deadline, "gave up waiting for {what}: {why}"),
        }
        sleep(Duration::from_millis(100));
    }
}

#[track_caller]
pub fn find<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    persist(what, || look().ok_or("there is none"))
}

#[track_caller]
pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    persist(what, || holds().then_some(()).ok_or("it is not so"));
}

#[track_caller]
pub fn assert_refused<T>(outcome: std::io::Result<T>, words: &str) {
    let why = outcome.err().expect("the enclave did as it was asked").to_string();
    assert!(why.contains(words), "{why}");
}
