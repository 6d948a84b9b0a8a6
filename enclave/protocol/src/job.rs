//! A job: what phones count, within which bounds, and at what cost in privacy.

use std::{collections::BTreeSet, ops::Deref};

use privacy::{Budget, PrivacyError};
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{Entry, MAX_ENTRY_BYTES, ReleaseKind, Slots, Trust, encode};

const MAX_COHORTS: u64 = 1 << 63;
const MAX_COHORTS_PER_UPLOAD: u32 = 64;
pub(crate) const MAX_COUNTERS: usize = 16;
/// Keeps every sum far below 2^63, whatever the size of the fleet.
const MAX_CAP: u32 = u16::MAX as u32;
const MAX_K: u64 = 1 << 32;
const MAX_DAYS: u32 = 400;

/// A question put to the fleet. Its id is the id of its entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    /// For people. Jobs that follow one another may share it.
    pub name: String,
    /// How a phone works out its cells. Aggregators never read it: whatever it says, the bounds below apply.
    pub question: String,
    /// What engineers need to know, such as how to work out a rate from the counters. Only fronts and the ledger read it.
    pub notes: String,
    /// Each combination of their values is a cohort. With none there is one cohort.
    pub dimensions: Vec<Dimension>,
    /// What is summed in each cohort, besides the number of uploads that name it.
    pub counters: Vec<Counter>,
    /// The most cohorts that one upload may name.
    pub max_cohorts: u32,
    /// A cohort to which fewer phones contributed is withheld.
    pub k: u64,
    /// When it collects.
    pub slots: Slots,
    /// The most that one phone loses over the job's life. `None` means no noise: see [`Trust::no_noise_jobs`].
    pub budget: Option<Budget>,
    /// Its kinds of release, shortest first. The first one's length is the job's window.
    pub releases: Vec<ReleaseKind>,
}

/// A column to group by. A row whose value is outside `domain` is left out of the job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dimension {
    /// Which column.
    pub column: String,
    /// Its values, in order.
    pub domain: Domain,
}

/// The values of a [`Dimension`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Domain {
    /// These names.
    Names(Vec<String>),
    /// Consecutive integers.
    Range {
        /// The least.
        first: i64,
        /// How many.
        count: u64,
    },
    /// Names too many for an entry.
    Listed {
        /// The public blob that holds them, as an encoded list of strings.
        blob: Hash,
        /// How many.
        count: u64,
        /// The length of the blob, so that an offer's size follows from its entries.
        bytes: u64,
    },
    /// Values that nobody listed. A phone packs each into a [`CohortKey`](crate::CohortKey). It must be the job's only
    /// dimension.
    Opaque,
}

/// A number that is summed in each cohort.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counter {
    /// The name of its column in a release.
    pub name: String,
    /// The most that one upload adds to one cohort.
    pub cap: u32,
}

/// A job that is well formed, and whose thresholds keep its published k and delta.
#[derive(Clone, Debug, PartialEq)]
pub struct CheckedJob {
    id: Hash,
    job: Job,
    entry_bytes: usize,
}

/// Why a job is refused.
#[derive(Clone, Debug, thiserror::Error)]
pub enum JobError {
    /// It breaks the rule given.
    #[error("{0}")]
    Shape(&'static str),
    /// Its budget and its noise do not go together.
    #[error(transparent)]
    Privacy(#[from] PrivacyError),
    /// It has no noise.
    #[error("only a test deployment runs jobs without noise; give the job an epsilon and a delta")]
    NoNoise,
}

impl Job {
    /// Checks everything that phones and aggregators demand of any job. A phone adds its own limits.
    pub fn check(self, trust: &Trust) -> Result<CheckedJob, JobError> {
        self.check_for(trust.no_noise_jobs)
    }

    /// The same, for any deployment that allows jobs without noise, or for any that does not.
    pub fn check_for(self, no_noise_jobs: bool) -> Result<CheckedJob, JobError> {
        self.check_shape()?;
        (self.budget.is_some() || no_noise_jobs).then_some(()).ok_or(JobError::NoNoise)?;
        self.check_calibrations()?;
        let entry = encode(&Entry::Job(self.clone()));
        require(
            entry.len() <= MAX_ENTRY_BYTES,
            "a job must fit in 64 KiB; put long lists of names in blobs",
        )?;
        Ok(CheckedJob { id: Hash::leaf(&entry), job: self, entry_bytes: entry.len() })
    }

    /// How many numbers each cohort has: the uploads that name it, then each counter.
    pub fn columns(&self) -> usize {
        1 + self.counters.len()
    }

    /// How many cohorts it has. They are numbered from 0. An [opaque](Self::is_opaque) job has too many to number,
    /// and gives `u64::MAX`.
    pub fn cohorts(&self) -> u64 {
        self.dimensions.iter().map(|dimension| dimension.domain.size()).fold(1, u64::saturating_mul)
    }

    /// Whether its cohorts are values that nobody listed: see [`Domain::Opaque`].
    pub fn is_opaque(&self) -> bool {
        matches!(self.dimensions[..], [Dimension { domain: Domain::Opaque, .. }])
    }

    pub(crate) fn check_shape(&self) -> Result<(), JobError> {
        require(
            (1..=MAX_DAYS).contains(&self.slots.days_touched()),
            "a job must run for 1 hour to 400 days",
        )?;
        require((1..=MAX_K).contains(&self.k), "k must be between 1 and 2^32")?;
        require(
            (1..=MAX_COHORTS_PER_UPLOAD).contains(&self.max_cohorts),
            "the cohorts that one upload may name must number 1 to 64",
        )?;
        require(self.counters.len() <= MAX_COUNTERS, "a job may have at most 16 counters")?;
        require(
            self.counters.iter().all(|counter| (1..=MAX_CAP).contains(&counter.cap)),
            "each counter's cap must be between 1 and 65535",
        )?;
        let dimensions = self.dimensions.iter().map(|dimension| &dimension.column);
        require(
            distinct(dimensions.chain(self.counters.iter().map(|counter| &counter.name))),
            "dimensions and counters must all have different names",
        )?;
        require(
            self.dimensions.iter().all(|dimension| dimension.domain.is_sound()),
            "each dimension needs at least one value, and may not repeat one",
        )?;
        self.check_schedule()?;
        require(
            self.is_opaque() || self.dimensions.iter().all(|dimension| dimension.domain != Domain::Opaque),
            "an opaque dimension must be the job's only one",
        )?;
        require(
            self.cohorts() <= MAX_COHORTS || self.is_opaque(),
            "a job may have at most 2^63 cohorts; use fewer or smaller dimensions",
        )
    }
}

impl CheckedJob {
    /// The id of its entry.
    pub fn id(&self) -> Hash {
        self.id
    }

    /// The length of its entry.
    pub fn entry_bytes(&self) -> usize {
        self.entry_bytes
    }

    /// The cohort with these positions in the dimensions' domains. The first dimension varies slowest.
    pub fn cohort(&self, positions: &[u64]) -> u64 {
        self.dimensions
            .iter()
            .zip(positions)
            .fold(0, |cohort, (d, position)| cohort * d.domain.size() + position)
    }

    /// The inverse of [`cohort`](Self::cohort).
    pub fn positions(&self, mut cohort: u64) -> Vec<u64> {
        let mut positions = vec![0; self.dimensions.len()];
        for (position, dimension) in positions.iter_mut().zip(&self.dimensions).rev() {
            *position = cohort % dimension.domain.size();
            cohort /= dimension.domain.size();
        }
        positions
    }
}

impl Deref for CheckedJob {
    type Target = Job;

    fn deref(&self) -> &Job {
        &self.job
    }
}

impl Domain {
    /// How many values there are.
    pub fn size(&self) -> u64 {
        match self {
            Self::Names(names) => names.len() as u64,
            Self::Range { count, .. } | Self::Listed { count, .. } => *count,
            Self::Opaque => u64::MAX,
        }
    }

    fn is_sound(&self) -> bool {
        self.size() > 0
            && match self {
                Self::Names(names) => distinct(names.iter()),
                Self::Range { first, count } => first.checked_add_unsigned(count - 1).is_some(),
                Self::Listed { .. } | Self::Opaque => true,
            }
    }
}

pub(crate) fn require(holds: bool, rule: &'static str) -> Result<(), JobError> {
    holds.then_some(()).ok_or(JobError::Shape(rule))
}

pub(crate) fn distinct<T: Ord>(mut items: impl Iterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.all(|item| seen.insert(item))
}
