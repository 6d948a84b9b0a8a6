//! The accidents of `ops/cli/tests/accidents/README.md`, on the real binaries.

mod bars;
mod chips;
mod copies;
mod disks;
mod keepers;
mod keys;
mod machines;
mod planted;
mod power;
mod raft;
mod releases;
mod rollbacks;
#[path = "../settling/mod.rs"]
mod settling;
mod slots;
mod stage;
mod starts;
mod tap;
