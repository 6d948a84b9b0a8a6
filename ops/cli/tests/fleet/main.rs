//! `tally fleet` on real clusters: every key, attack, action and role of the workload format.
//!
//! Each test demands that the promises were kept, and that what it is about really happened. None depends on speed.

mod backlogs;
mod changes;
mod command;
mod faults;
mod outages;
mod overtime;
mod phones;
mod regions;
mod rollbacks;
mod rolling;
mod seeds;
mod shares;
mod tokens;

use harness::{operator, random, run};
