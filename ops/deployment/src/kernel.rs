//! What the kernel says about processes.

use std::{fs, time::Duration};

use rustix::{param::clock_ticks_per_second, process::Pid};

/// What a node has used, over all its starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// User and system time of all its processes.
    pub cpu: Duration,
    /// The sum of its processes' peaks, in the start that needed most. A process that ends by itself takes
    /// its peak with it, so such a start counts as it was when last asked about.
    pub peak_rss_bytes: u64,
}

/// One line of `/proc/PID/stat`.
pub(crate) struct Stat {
    pid: i32,
    /// Its own, and that of the children it has reaped.
    ticks: u64,
    /// The page faults that needed no disk, as when it first touches new memory.
    pub page_faults: u64,
    /// Whether it has let go of its sockets, locks and memory.
    pub ended: bool,
}

impl Stat {
    fn of(pid: i32) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // proc(5) numbers fields from 1. The second is the program's name, which may hold anything.
        let fields: Vec<_> = text.rsplit_once(") ")?.1.split(' ').collect();
        let number = |field: usize| fields.get(field - 3)?.parse::<u64>().ok();
        Some(Self {
            pid,
            ticks: (14..=17).map(number).sum::<Option<u64>>()?,
            page_faults: number(10)?,
            // The first thread can be a zombie while others are still on their way out.
            ended: matches!(fields[0], "Z" | "X") && number(20)? <= 1,
        })
    }

    /// Every process in the group that `leader` leads.
    pub fn of_group(leader: Pid) -> Vec<Self> {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let in_group = |pid: &i32| {
            Pid::from_raw(*pid).is_some_and(|pid| rustix::process::getpgid(Some(pid)) == Ok(leader))
        };
        pids.filter(in_group).filter_map(Self::of).collect()
    }

    pub fn resident_bytes(&self) -> Option<u64> {
        self.memory("VmRSS:")
    }

    /// From the disk or its cache. Sockets are not counted.
    pub fn bytes_read(&self) -> Option<u64> {
        let figures = fs::read_to_string(format!("/proc/{}/io", self.pid)).ok()?;
        figures.lines().find_map(|line| line.strip_prefix("rchar: "))?.parse().ok()
    }

    /// Some sandboxes' kernels keep no peak.
    fn peak_rss_bytes(&self) -> Option<u64> {
        self.memory("VmHWM:").or_else(|| self.resident_bytes())
    }

    fn memory(&self, name: &str) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).ok()?;
        let field = status.lines().find_map(|line| line.strip_prefix(name))?;
        let kib: u64 = field.split_whitespace().next()?.parse().ok()?;
        Some(kib * 1024)
    }
}

impl Usage {
    pub(crate) fn of_group(leader: Pid) -> Self {
        let members = Stat::of_group(leader);
        let ticks: u64 = members.iter().map(|stat| stat.ticks).sum();
        Self {
            cpu: Duration::from_millis(ticks * 1000 / clock_ticks_per_second()),
            peak_rss_bytes: members.iter().filter_map(Stat::peak_rss_bytes).sum(),
        }
    }

    /// Of two looks at one start.
    pub(crate) fn max(self, other: Self) -> Self {
        Self { cpu: self.cpu.max(other.cpu), peak_rss_bytes: self.peak_rss_bytes.max(other.peak_rss_bytes) }
    }

    /// Of two starts, one after the other.
    pub(crate) fn then(self, later: Self) -> Self {
        Self { cpu: self.cpu + later.cpu, ..self.max(later) }
    }
}
