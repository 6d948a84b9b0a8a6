//! The nodes, which store, commit and then count, on the real binaries.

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
#[path = "../fleet/operator.rs"]
mod operator;
#[path = "../fleet/random.rs"]
mod random;
mod receipts;
mod refilling;
mod removing;
mod replaced;
mod rollbacks;
#[allow(dead_code, reason = "the tests of `tally fleet` use the rest")]
#[path = "../fleet/run.rs"]
mod run;
#[allow(dead_code, reason = "the tests of accidents use the rest")]
#[path = "../settling/mod.rs"]
mod settling;
#[allow(dead_code, reason = "likewise")]
#[path = "../accidents/stage.rs"]
mod stage;
mod stalls;
#[allow(dead_code, reason = "likewise")]
#[path = "../accidents/tap.rs"]
mod tap;
mod triple;
