//! What a job's author wants to be alerted to. Phones pass over it.

use serde::{Deserialize, Serialize};

/// Of one job.
pub const MAX_WATCHES: usize = 8;

/// One thing that raises an alert, in any cohort.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    /// The name of a measure, or `uploads` for a new domain.
    pub of: String,
    /// What must happen to it.
    pub when: When,
    /// Whether a number that is at the limit meets the condition too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub or_equal: bool,
}

/// The kinds of [`Watch`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum When {
    /// It is well above what the cohort had at that time of day in the last week.
    Rises,
    /// It is over this limit.
    Above(f64),
    /// It is under this limit.
    Below(f64),
    /// Many phones name a domain that few did last week.
    NewDomain,
}
