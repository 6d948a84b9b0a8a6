//! Keeps a [`StateMachine`] identical on a group of machines, through a [`Replica`] in each process.
//!
//! It is Raft (openraft) with a sealed log and sealed checkpoints, and one rule more. Sealing proves
//! who wrote a file, not that it is the latest, so **no process resumes its old vote**:
//!
//! - A process starts under a new Raft id, joins as a learner, catches up and replaces its old id.
//! - The leader removes a voter that has ended or is long silent, and takes it back when it returns. Every quorum stays a
//!   majority of the group's machines.
//! - When no quorum is left, a [`cold_start`] begins a new generation from the most advanced log.
//!
//! So nothing acknowledged is lost while a majority of disks is intact, even if every machine loses
//! power, and the other disks are empty, damaged or restored from old copies.
//!
//! To read the code, start with [`cold_start`] and [`roster`], which hold the decisions and do no I/O.
//! `node` carries them out, `store` holds the log and the state, and `disk` and `net` lie beneath.
//!
//! openraft logs a great deal under the target `openraft`; programs should turn that target off.

mod alarm;
mod api;
mod appendix;
pub mod cold_start;
mod disk;
mod handle;
mod ids;
mod lineage;
mod locks;
mod net;
mod node;
mod raft;
pub mod record;
pub mod roster;
mod store;

pub use api::{
    Config, Failure, MAX_COMMAND_BYTES, Machine, Part, Role, StartError, StateMachine, Status, Unavailable,
};
pub use cold_start::{Generation, Loss};
pub use handle::{Duty, Replica, check_folder};
pub use ids::Position;
pub use store::Stopped;
