//! The nodes, which store, commit and then count, on the real binaries.

mod absences;
mod builds;
mod copies;
mod counting;
mod disks;
mod draining;
mod fleets;
mod homes;
mod inquiries;
mod keys;
mod losses;
mod metrics;
mod one_by_one;
mod operating;
mod receipts;
mod refilling;
mod removing;
mod replaced;
mod rollbacks;
mod stalls;
mod triple;

use harness::{operator, random, run, stage, tap};
