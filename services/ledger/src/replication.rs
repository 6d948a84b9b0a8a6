//! Moving the log about: commands go to the leader, and committed entries to every proposer and its disk.

pub(crate) mod cache;
pub(crate) mod following;
pub(crate) mod proposing;
pub(crate) mod refill;
