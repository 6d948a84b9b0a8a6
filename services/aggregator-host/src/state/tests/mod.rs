//! The state machine over a real enclave, under real uploads, real quotes and a really witnessed log, with no network, disks
//! or clocks. A test named `a…` or `f…` makes the attack, or tells the accident, of that label.
//!
//! The noise and the enclave's other secrets are tested in the enclave's own crate.

mod accidents;
mod attacks;
mod bounds;
mod broken_chip;
mod counting;
mod group;
mod histories;
mod large_group;
mod leaks;
mod outages;
mod partials;
mod pauses;
mod random;
mod rollbacks;
mod scale;
mod stored_cells;
mod tokens;
mod verdicts;
mod world;
