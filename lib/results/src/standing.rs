//! Whether a scheduled release can be read.

use privacy::Fraction;
use protocol::{Hash, ReleaseEntry, ReleaseStatus, Slots, coordinator};
use serde::{Deserialize, Serialize};

/// One line about a scheduled release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseSummary {
    /// The id of its job, which matters when a name covers several.
    pub job: Hash,
    /// What it covers.
    pub slots: Slots,
    /// What it spends of the budget for those slots.
    pub share: Fraction,
    /// Whether it can be read.
    pub standing: ReleaseStanding,
    /// See [`ReleaseReport::hours_missed`](crate::ReleaseReport::hours_missed). Only hours that have begun count.
    pub hours_missed: u32,
}

/// Whether a scheduled release can be read, and if not, why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReleaseStanding {
    /// Its slots are not all closed.
    Open,
    /// They are, and the aggregators are at work on it, or it lacks endorsers that this front demands.
    Pending,
    /// It can be read, now and for good.
    Released,
    /// An aggregator group lost some of its uploads, so it will never be released.
    Lost,
    /// Phones were never offered the job in its slots.
    NotCollected,
    /// Entries that the schedule did not call for have used up its share of the budget.
    Unaffordable,
    /// It had more uploads than a job with so many cohorts has room for, so it will never be released.
    TooLarge,
    /// Its budget was charged for numbers that no endorsed build produced. They are not served.
    Unattested,
}

impl ReleaseStanding {
    /// Its name in JSON, and the code of the problem that a request for its numbers gets.
    pub fn code(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Pending => "pending",
            Self::Released => "released",
            Self::Lost => "lost",
            Self::NotCollected => "not_collected",
            Self::Unaffordable => "unaffordable",
            Self::TooLarge => "too_large",
            Self::Unattested => "unattested",
        }
    }

    /// What it means, for people.
    pub fn explanation(self) -> &'static str {
        match self {
            Self::Open => {
                "its window is still open; it comes out by itself about an hour after the window ends"
            }
            Self::Pending => {
                "its window has closed and the release is being made, or lacks endorsers that this front demands; try again shortly, and if this lasts, see `tally status`"
            }
            Self::Released => "it is out",
            Self::Lost => "some of its uploads were lost, so it will never be released",
            Self::NotCollected => {
                "phones were never offered the job in those hours, so there is nothing to release"
            }
            Self::Unaffordable => "entries outside the job's schedule have used up its share of the budget",
            Self::TooLarge => {
                "it had more uploads than the job has room for; make a job with fewer cohorts or shorter releases"
            }
            Self::Unattested => {
                "its budget was spent on numbers that no endorsed build produced; find out who can write to the ledger"
            }
        }
    }

    /// Whether it will stay as it is.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Open | Self::Pending)
    }
}

/// A charged release's entry, or else why there are no numbers.
pub fn charged(standing: ReleaseStatus) -> Result<ReleaseEntry, ReleaseStanding> {
    match standing {
        ReleaseStatus::Charged(entry) => Ok(entry),
        ReleaseStatus::Open => Err(ReleaseStanding::Open),
        // Only an offer that was logged by hand leaves no build that may read all the keys. The job only picks among those.
        ReleaseStatus::Ready(keys) if coordinator(Hash::default(), keys[0].slots, &keys).is_none() => {
            Err(ReleaseStanding::Lost)
        }
        ReleaseStatus::Ready(_) => Err(ReleaseStanding::Pending),
        ReleaseStatus::Lost => Err(ReleaseStanding::Lost),
        ReleaseStatus::NotCollected => Err(ReleaseStanding::NotCollected),
        ReleaseStatus::Unaffordable => Err(ReleaseStanding::Unaffordable),
    }
}
