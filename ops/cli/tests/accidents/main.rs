//! The accidents of `README.md`, on the real binaries.

mod bars;
mod chips;
mod copies;
mod disks;
mod full_disk;
mod keepers;
mod keys;
mod machines;
mod old_copies;
mod old_disks;
mod planted;
mod power;
mod releases;
mod rollbacks;
mod slots;
mod starts;

use harness::{stage, tap};
