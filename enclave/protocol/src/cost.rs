//! What a job costs the aggregators, and how much of that one offer may ask for.
//!
//! An aggregator must do the same work whichever cohorts an upload names, so it has two ways to count. For a
//! **small** job it compares every upload with every cohort, and keeps only a table of totals. For a **large** job it
//! stores every upload's cells on disk, empty or not, and sorts them when a release is due.

use std::{iter::Sum, ops::Add};

use crate::Job;

/// The fleet that every admitted job has room for. Each phone uploads once a day.
pub const FLEET_UPLOADS_PER_DAY: u64 = 40_000_000;

/// Above this much work for each upload, storing and sorting a job's cells costs less than scanning its cohorts.
const MAX_SMALL_JOB_WORK: u64 = 1 << 19;
/// Unpacking a job's cells takes about as long as scanning this many more cohorts.
const UNPACKING_COHORTS: u64 = 64;
/// Adding up a cohort's matches takes about as long as comparing this many more cells with it.
const ADDING_CELLS: u64 = 4;
/// Many cells outgrow the processor's nearest cache. With this many, each takes twice as long to compare.
const CACHED_CELLS: u64 = 40;
/// A table that outgrows the caches, and is copied after each checkpoint, costs this much more for each total.
const TOTAL_WORK: u64 = 4;
/// Records are copied a few times on their way to a block, at this cost for each bit.
const RECORD_BIT_WORK: u64 = 32;
/// The work of copying one upload's cells aside, for a large job.
const STORING_WORK: u64 = 1 << 14;
/// Measured on one server core: see `journal/oblivious-counting.md`.
const WORK_PER_SECOND: u64 = 500_000_000_000;
const SORTED_BYTES_PER_SECOND: u64 = 30_000_000;
/// Each window is a part of every checkpoint, however small its table. This much is charged for that.
const WINDOW_BYTES: u64 = 128 << 10;
/// A large job has up to two open windows, and each keeps up to 4 MiB of cells in memory until they are a chunk.
const OPEN_CELLS_BYTES: u64 = 8 << 20;
const REPLICAS: u64 = 3;

/// What one job, or the sum of an offer's jobs, costs the aggregators. Figures for a day or a disk assume that one
/// group takes all of [`FLEET_UPLOADS_PER_DAY`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServerCost {
    /// The steps that each replica takes to count one upload. A core does about 500,000 in a microsecond.
    pub work: u64,
    /// What each replica stores for one upload, until the releases that cover it are made. Zero for a small job.
    pub stored_bytes: u64,
    /// The most disk that a replica needs at once, for stored cells and for sorting them.
    pub disk_bytes: u64,
    /// The memory in which each replica keeps a total for each window, until the longest release that covers it is made.
    pub memory_bytes: u64,
    /// An estimate of a day's processor time: counting on three replicas, and sorting on one.
    pub cpu_seconds: u64,
    /// Whether some release could have more rows than fit in one.
    pub lacks_room: bool,
}

/// Why jobs cost the aggregators too much.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum CostError {
    #[error(
        "with 40 million uploads a day, a release could have more rows than fit in one; raise k, or lower the \
         cohorts that one upload may name"
    )]
    Room,
    #[error(
        "counting would take {percent}% of the processor time that aggregators allow an upload; use fewer cohorts \
         or counters, or wait for another job to end"
    )]
    Work { percent: u64 },
    #[error(
        "stored cells would take {percent}% of the disk that aggregators allow them; use shorter releases or fewer \
         cohorts in an upload, or wait for another large job to end"
    )]
    Disk { percent: u64 },
    #[error(
        "totals that wait for a release would take {percent}% of the memory that aggregators allow them; make the \
         longest release shorter or the shortest longer, or wait for another job to end"
    )]
    Memory { percent: u64 },
}

impl ServerCost {
    /// The most [`work`](Self::work) in one offer. It bounds the pause in which a block of uploads is counted.
    pub const MAX_WORK: u64 = 1 << 21;
    /// The most [`disk_bytes`](Self::disk_bytes) in one offer.
    pub const MAX_DISK_BYTES: u64 = 32 << 30;
    /// The most [`memory_bytes`](Self::memory_bytes) in one offer. It also bounds the pause in which a checkpoint is taken.
    pub const MAX_MEMORY_BYTES: u64 = 128 << 20;

    /// Whether an offer may cost this much.
    pub fn check(&self) -> Result<(), CostError> {
        let percent = |used: u64, most: u64| used.saturating_mul(100).div_ceil(most);
        if self.lacks_room {
            Err(CostError::Room)
        } else if self.work > Self::MAX_WORK {
            Err(CostError::Work { percent: percent(self.work, Self::MAX_WORK) })
        } else if self.disk_bytes > Self::MAX_DISK_BYTES {
            Err(CostError::Disk { percent: percent(self.disk_bytes, Self::MAX_DISK_BYTES) })
        } else if self.memory_bytes > Self::MAX_MEMORY_BYTES {
            Err(CostError::Memory { percent: percent(self.memory_bytes, Self::MAX_MEMORY_BYTES) })
        } else {
            Ok(())
        }
    }
}

impl Job {
    /// Whether aggregators count it in a table, rather than by storing and sorting its cells.
    pub fn is_small(&self) -> bool {
        self.scanning_work() <= MAX_SMALL_JOB_WORK
    }

    /// What it costs the aggregators. The job must be [calibrated](Self::calibrated).
    pub fn server_cost(&self) -> ServerCost {
        let counting_seconds = |work| REPLICAS * work * FLEET_UPLOADS_PER_DAY / WORK_PER_SECOND;
        let windows =
            u64::from(self.releases.last().map_or(0, |longest| longest.length / self.releases[0].length));
        if self.is_small() {
            let totals = self.cohorts() * self.columns() as u64;
            let work =
                self.scanning_work() + TOTAL_WORK * totals + RECORD_BIT_WORK * self.section_bits() as u64;
            let memory_bytes = windows * (WINDOW_BYTES + 8 * totals);
            return ServerCost {
                work,
                memory_bytes,
                cpu_seconds: counting_seconds(work),
                ..ServerCost::default()
            };
        }
        let calibrations = || self.releases.iter().flat_map(|kind| &kind.calibrations);
        let uploads_in = |days: u32| FLEET_UPLOADS_PER_DAY * u64::from(days);
        let most_uploads = calibrations().map(|(days, _)| uploads_in(*days)).max().unwrap_or_default();
        let stored_bytes = self.stored_bytes() as u64;
        // Each kind of release sorts every cell once.
        let sorted_bytes = self.sorted_bytes_per_upload().saturating_mul(self.releases.len() as u64);
        ServerCost {
            work: STORING_WORK,
            stored_bytes,
            memory_bytes: windows * WINDOW_BYTES + OPEN_CELLS_BYTES,
            disk_bytes: most_uploads.saturating_mul(stored_bytes + self.sorted_bytes_per_upload()),
            cpu_seconds: counting_seconds(STORING_WORK)
                + sorted_bytes.saturating_mul(FLEET_UPLOADS_PER_DAY) / SORTED_BYTES_PER_SECOND,
            lacks_room: calibrations().any(|(days, calibration)| {
                self.room_in(calibration).is_some_and(|room| room < uploads_in(*days))
            }),
        }
    }

    /// While it is sorted, each cell takes whole 64-bit words.
    pub fn sorted_bytes_per_upload(&self) -> u64 {
        self.cell_bits().div_ceil(64) as u64 * 8 * u64::from(self.max_cohorts)
    }

    /// A scan treats each bit of each column on its own.
    fn scanning_work(&self) -> u64 {
        let column_bits = 1 + self.counter_bits().sum::<usize>() as u64;
        let cells = u64::from(self.max_cohorts);
        let per_cohort = column_bits.saturating_mul(cells + cells * cells / CACHED_CELLS + ADDING_CELLS);
        self.cohorts().saturating_add(UNPACKING_COHORTS).saturating_mul(per_cohort)
    }
}

impl Add for ServerCost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            work: self.work.saturating_add(other.work),
            stored_bytes: self.stored_bytes.saturating_add(other.stored_bytes),
            disk_bytes: self.disk_bytes.saturating_add(other.disk_bytes),
            memory_bytes: self.memory_bytes.saturating_add(other.memory_bytes),
            cpu_seconds: self.cpu_seconds.saturating_add(other.cpu_seconds),
            lacks_room: self.lacks_room || other.lacks_room,
        }
    }
}

impl Sum for ServerCost {
    fn sum<I: Iterator<Item = Self>>(costs: I) -> Self {
        costs.fold(Self::default(), Add::add)
    }
}
