//! Whole groups, over real sockets and files. Names such as `f1_` refer to the documented faults.

mod harness;
mod network;
mod notebook;

mod cold_starts;
mod disks;
mod power;
mod restarts;
mod service;
mod sickness;
mod stress;
