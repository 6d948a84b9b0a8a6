//! What identifies a cohort in a record and in a release.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A 256-bit number, most significant word first.
///
/// In most jobs it is the cohort's [number](crate::CheckedJob::cohort). In a job with an
/// [opaque](crate::Domain::Opaque) dimension it is any value but zero, and aggregators give it no meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CohortKey(pub [u64; 4]);

impl CohortKey {
    /// How many bits an opaque key takes in a record.
    pub const BITS: usize = 256;

    /// The key as a cohort's number, if it is small enough to be one.
    pub fn number(self) -> Option<u64> {
        if let [0, 0, 0, number] = self.0 { Some(number) } else { None }
    }
}

impl From<u64> for CohortKey {
    fn from(number: u64) -> Self {
        Self([0, 0, 0, number])
    }
}

/// A cohort's number in decimal, or a wider key in hexadecimal.
impl fmt::Display for CohortKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.number() {
            Some(number) => number.fmt(f),
            None => self.0.iter().try_for_each(|word| write!(f, "{word:016x}")),
        }
    }
}
