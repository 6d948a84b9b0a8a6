//! The core that stores, commits and then counts, on the real binaries.

mod counting;
mod fleets;
mod keys;
mod operating;
#[path = "../fleet/operator.rs"]
mod operator;
#[path = "../fleet/random.rs"]
mod random;
mod receipts;
#[allow(dead_code, reason = "the tests of `tally fleet` use the rest")]
#[path = "../fleet/run.rs"]
mod run;
#[path = "../settling/mod.rs"]
mod settling;
#[allow(dead_code, reason = "the tests of accidents use the rest")]
#[path = "../accidents/stage.rs"]
mod stage;
mod stalls;
#[allow(dead_code, reason = "likewise")]
#[path = "../accidents/tap.rs"]
mod tap;
mod verdicts;
mod waits;
