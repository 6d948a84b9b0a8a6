//! Attacks on what only Raft groups have: one mutable history, its checkpoints, leaders and watermarks.

mod clones;
mod disks;
mod groups;
mod tokens;
mod toolkit;
mod watermarks;
