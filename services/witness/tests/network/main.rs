//! Four witnesses on real sockets and disks, with an operator between them.

#[path = "../common/mod.rs"]
mod common;
mod protocol;
mod restarts;
mod rig;
mod strangers;
