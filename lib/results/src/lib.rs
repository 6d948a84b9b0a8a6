#![doc = include_str!("../README.md")]

mod alerts;
mod answers;
mod bounds;
mod clauses;
mod comparison;
mod coverage;
mod documents;
mod export;
mod exposure;
mod gaps;
mod growth;
mod headline;
pub mod held_back;
mod instalments;
mod lacks;
mod measured;
mod names;
mod noisy;
#[cfg(test)]
mod odd_jobs;
mod periods;
mod presented;
mod prometheus;
mod readers;
mod report;
mod rollouts;
mod selection;
mod sources;
mod standing;
mod sums;
#[cfg(test)]
mod tests;

pub use alerts::{Alert, Readings, Watched, Watcher};
pub use answers::Answers;
pub use comparison::Difference;
pub use coverage::{Context, Logged};
pub use documents::{Column, Coverage, Denominator, Estimate, LabelledRow, Per, Rate, ReleaseReport};
pub use export::{Export, Format, Table};
pub use exposure::Measurement;
pub use growth::{EarlierSchema, Schemas};
pub use headline::{Headline, SizedCaveat, percent};
pub use lacks::Lack;
pub use names::{PER_PHONE, full_name};
pub use periods::{Part, Period, PeriodSum};
pub use presented::{Presented, PresentedSummary};
pub use prometheus::{Charted, Samples};
pub use query::Limit;
pub use readers::{Audience, EVERYONE};
pub use report::{label, label_rows, numbers_of};
pub use rollouts::{DayReport, Evidence, RateReport, Reading, RolloutReport, RolloutState, StageReport};
pub use selection::{BadQuery, ExportQuery, Selection, SumQuery, page_start, summed_by};
pub use standing::{ReleaseStanding, ReleaseSummary, charged};
pub use sums::{SumError, asks_the_same, sum};
