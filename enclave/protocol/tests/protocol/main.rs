//! The wire formats and the checks on them.

mod batches;
mod catalog;
mod chips;
mod codec;
mod costs;
mod fixtures;
mod jobs;
mod records;
mod tokens;
mod uploads;
mod vectors;
mod weights;
mod xwing;
