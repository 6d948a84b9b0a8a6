//! What a job's SQL leaves to the deployment and to the moment.

use admission::PARTS;
use protocol::{Job, Slot};
use question::Notes;

use crate::lead_in;

/// All that a job depends on, besides its name, its SQL and the schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Circumstances {
    /// The first slot that it can have whole.
    pub earliest: Slot,
    /// The first slot of its [lead-in](lead_in), if it may have one.
    pub lead_in: Option<Slot>,
    /// Whether its budget is spread over one day more even if it has none, as that of a job which it replaces was.
    pub is_spread: bool,
    /// How many jobs that give no epsilon fit in what a phone allows.
    pub parts: u32,
    /// Whether phones of earlier editions are to [skip the job](question::Question::least_edition).
    pub names_edition: bool,
}

impl Circumstances {
    /// For a job that is created at the witnessed `time`, in Unix seconds.
    pub fn at(time: u64, parts: u32) -> Self {
        Self {
            lead_in: Some(lead_in::first_hour(time)),
            parts: parts.clamp(*PARTS.start(), *PARTS.end()),
            ..admission::earliest_start(time).into()
        }
    }

    /// Those in which a `logged` term would have been made. Whatever its notes say, they give SQL no more than its due.
    pub(crate) fn of(logged: &Job) -> Self {
        let (Notes { lead_in_hours, one_part_in, .. }, earliest) = (Notes::of(logged), logged.slots.start);
        Self {
            earliest,
            lead_in: lead_in_hours
                .filter(|it| *it > 0)
                .and_then(|hours| earliest.0.checked_sub(hours))
                .map(Slot),
            is_spread: lead_in_hours == Some(0),
            parts: one_part_in.filter(|it| PARTS.contains(it)).unwrap_or(*PARTS.start()),
            names_edition: question::names_edition(&logged.question),
        }
    }
}

impl From<Slot> for Circumstances {
    /// With no lead-in, and a deployment's defaults.
    fn from(earliest: Slot) -> Self {
        Self { earliest, lead_in: None, is_spread: false, parts: *PARTS.start(), names_edition: false }
    }
}
