//! Keeping servers and phones out of each other's way.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

const NAP: Duration = Duration::from_micros(500);
/// Linux gives these times in hundredths of a second.
const MS_PER_TICK: u64 = 10;

/// This process's cores, split in two.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cores {
    /// For every server process.
    pub servers: Vec<usize>,
    /// For the load. It has a thread on each.
    pub phones: Vec<usize>,
}

/// Sums over some cores.
pub(crate) struct Times {
    /// Whatever ran on them.
    pub busy: Duration,
    /// They had work, but the virtual machine's host ran something else.
    pub stolen: Duration,
}

/// The kind of processor that this machine has.
#[derive(Clone, Debug, Serialize)]
pub struct Processor {
    /// Its name, family and model, as Linux gives them.
    pub model: String,
    /// Whether it has the AVX-512 instructions that make the cryptography cheaper.
    pub avx512: bool,
}

impl Processor {
    pub(crate) fn detect() -> Result<Self> {
        let info = std::fs::read_to_string("/proc/cpuinfo")?;
        let field = |name| {
            let mut fields = info.lines().filter_map(|line| line.split_once(':'));
            fields.find(|(key, _)| key.trim() == name).map_or("unknown", |(_, value)| value.trim())
        };
        Ok(Self {
            model: format!(
                "{}, family {}, model {}",
                field("model name"),
                field("cpu family"),
                field("model")
            ),
            avx512: field("flags").split(' ').any(|flag| flag == "avx512ifma"),
        })
    }
}

impl Cores {
    /// For when the servers are on other machines.
    pub fn all_for_phones() -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        Ok(Self {
            servers: Vec::new(),
            phones: (0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu)).collect(),
        })
    }

    /// Gives the servers `count` cores, or by default a quarter of them, up to four.
    pub fn split(count: Option<usize>) -> Result<Self> {
        let mut phones = Self::all_for_phones()?.phones;
        let count = count.unwrap_or((phones.len() / 4).clamp(1, 4));
        ensure!(
            (1..phones.len()).contains(&count),
            "there are {} cores here, and servers and phones each need at least one; lower --server-cores",
            phones.len()
        );
        // The last ones, because the first tend to take the machine's interrupts.
        let servers = phones.split_off(phones.len() - count);
        Ok(Self { servers, phones })
    }

    /// How the servers' cores have spent their time since the machine started.
    pub(crate) fn servers_times(&self) -> Result<Times> {
        let (stat, mut busy, mut stolen) = (std::fs::read_to_string("/proc/stat")?, 0, 0);
        for core in &self.servers {
            let line = stat.lines().find_map(|line| line.strip_prefix(&format!("cpu{core} ")));
            let ticks: Vec<u64> = line.unwrap_or_default().split_whitespace().flat_map(str::parse).collect();
            let [user, nice, system, _idle, _iowait, irq, softirq, steal, ..] = ticks[..] else {
                bail!("/proc/stat does not give the times of core {core}");
            };
            busy += user + nice + system + irq + softirq;
            stolen += steal;
        }
        let [busy, stolen] = [busy, stolen].map(|ticks| Duration::from_millis(ticks * MS_PER_TICK));
        Ok(Times { busy, stolen })
    }

    /// Readies the calling thread, and those that it starts, to play the phones.
    pub fn take_phones_side(&self) -> Result<()> {
        transport::raise_file_limit();
        pin(&self.phones)
    }
}

/// Keeps the calling thread on `cores`.
fn pin(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    Ok(sched_setaffinity(None, &set)?)
}

/// Runs `work` on a new thread with a runtime of its own, kept on `core`.
pub(crate) fn run_on<T: Send + 'static>(
    core: usize,
    work: impl AsyncFnOnce() -> Result<T> + Send + 'static,
) -> impl Future<Output = Result<T>> {
    let (done, outcome) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        let run = || {
            pin(&[core])?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            tokio::task::LocalSet::new().block_on(&runtime, work())
        };
        let _ = done.send(run());
    });
    async { outcome.await? }
}

/// From now on the calling runtime looks at its sockets between short naps, and never sleeps on them.
///
/// Over loopback, whoever writes to a socket pays to wake the core that sleeps on it, and in a virtual machine that
/// can cost more than the request. A real server does not pay to wake its callers, so ours should not.
pub(crate) fn never_wait_to_be_woken() {
    tokio::task::spawn_local(async {
        loop {
            std::thread::sleep(NAP);
            tokio::task::yield_now().await;
        }
    });
}

/// The CPU time that the calling thread has used, in microseconds.
pub(crate) fn thread_cpu_us() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}
