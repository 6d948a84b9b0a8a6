//! A small job's exact totals.

use constant_time::{classify_shared, min};
use privacy::MAX_COUNT;
use protocol::{CheckedJob, Malformed};
use zeroize::Zeroizing;

use crate::bits;

/// Every column of every cohort of a small job, cohort by cohort.
#[derive(Clone)]
pub struct Table {
    pub(crate) totals: Zeroizing<Vec<u64>>,
}

impl Table {
    /// A table of zeros. `job` must be [small](protocol::Job::is_small).
    pub fn new(job: &CheckedJob) -> Self {
        assert!(job.is_small(), "only a small job has a table");
        Self { totals: Zeroizing::new(vec![0; job.cohorts() as usize * job.columns()]) }
    }

    /// Reads what [`Self::to_bytes`] wrote. Only the length is checked, since any refusal can be seen.
    #[inline(never)]
    pub fn from_bytes(job: &CheckedJob, bytes: &[u8]) -> Result<Self, Malformed> {
        let mut table = Self::new(job);
        if bytes.len() != size_of_val(&table.totals[..]) {
            return Err(Malformed("table of totals"));
        }
        classify_shared(bytes);
        bits::load(&mut table.totals, bytes);
        Ok(table)
    }

    /// Eight bytes for each total.
    #[inline(never)]
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let mut bytes = Zeroizing::new(Vec::with_capacity(size_of_val(&self.totals[..])));
        bits::store(&self.totals, &mut bytes);
        bytes
    }

    /// Adds another table of the same job.
    ///
    /// The operator's own build may have written it, so sums saturate. If he could make one wrap around, then whether
    /// its cohort was released would show him, without noise, whether the honest count had reached a number of his choice.
    #[inline(never)]
    pub fn add(&mut self, other: &Self) {
        for (total, more) in self.totals.iter_mut().zip(other.totals.iter()) {
            *total = min(min(*total, MAX_COUNT).wrapping_add(min(*more, MAX_COUNT)), MAX_COUNT);
        }
    }
}
