//! Runs: the stretches of days for which one token is good.
//!
//! Runs follow each other from the Unix epoch on, so every phone has the same ones and a token's key marks nobody.
//! A run is named by its first day.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Day;

/// How many days a run has: from 1 to 64. A longer run makes tokens cheaper, and lets a broken enclave link more of
/// one phone's uploads to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct RunLength(u8);

const OUT_OF_RANGE: &str = "a token is good for a whole number of days from 1 to 64";

impl RunLength {
    /// What a deployment has unless its operator chooses otherwise.
    pub const DEFAULT: Self = Self(16);
    /// A new token for each day.
    pub const ONE_DAY: Self = Self(1);

    /// The number of days.
    pub const fn days(self) -> u32 {
        self.0 as u32
    }

    /// The run that holds `day`.
    pub fn run_of(self, day: Day) -> Day {
        Day(day.0 - day.0 % self.days())
    }

    /// The last day of `run`.
    pub fn last_day(self, run: Day) -> Day {
        Day(run.0.saturating_add(self.days() - 1))
    }

    /// The runs that hold any of `days`, in order.
    pub fn runs(self, days: RangeInclusive<u32>) -> impl Iterator<Item = Day> + Clone + use<> {
        (self.run_of(Day(*days.start())).0..=*days.end()).step_by(self.0.into()).map(Day)
    }

    /// An offer names the keys for this many days after its own: far enough to reach the next run, and at least two.
    pub fn days_offered_ahead(self) -> u32 {
        self.days().max(2)
    }

    /// The runs whose keys an offer for `day` names, in the offer's order.
    pub fn runs_offered(self, day: Day) -> impl Iterator<Item = Day> + use<> {
        self.runs(day.0..=day.0.saturating_add(self.days_offered_ahead()))
    }
}

impl TryFrom<u8> for RunLength {
    type Error = &'static str;

    fn try_from(days: u8) -> Result<Self, Self::Error> {
        (1..=64).contains(&days).then_some(Self(days)).ok_or(OUT_OF_RANGE)
    }
}

impl From<RunLength> for u8 {
    fn from(length: RunLength) -> Self {
        length.0
    }
}

impl FromStr for RunLength {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse::<u8>().or(Err(OUT_OF_RANGE))?.try_into()
    }
}

impl fmt::Display for RunLength {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
