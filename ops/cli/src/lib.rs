//! What the two command-line programs, `tally` and `tally-lab`, have in common.

#![expect(
    missing_docs,
    reason = "these modules are parts of our own two programs, and not an interface for others"
)]

pub mod door;
pub mod files;
pub mod guesses;
pub mod job_file;
pub mod lab;
pub mod output;
pub mod switch;
pub mod target;
