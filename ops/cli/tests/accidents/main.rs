//! The accidents of `docs/accidents.md`, on the real binaries.

mod chips;
mod disks;
mod keepers;
mod keys;
mod machines;
mod planted;
mod power;
mod releases;
mod rollbacks;
mod slots;
mod stage;
mod tap;
