//! The host of an aggregator's enclave: its network, its disk and its place in a Raft group.
//!
//! The host sees no phone's counts, and nothing here protects privacy. It protects against accidents: with honest hosts, an
//! acknowledged upload survives the loss of any minority of a group's machines, and a greater loss is reported.
//!
//! `state` is what a group's hosts agree on. The other modules each drive one trip through it and through the enclave:
//!
//! - an upload: `host_api` → `intake` → [Raft] → `state` → `register` → a receipt, through `verdicts` if it is late;
//! - the ledger: `following` → [Raft] → `state`, and back out as `close` entries, as far as `floor` allows;
//! - rollback detection: `register` and `watermarks` → [Raft] → `state`, and back out to the witnesses and the ledger;
//! - a key: `keyring` → [Raft] → every other machine's `keyring`, through `peers`;
//! - a release: `releasing` → `preparing` → [Raft] → the ledger → the blob store.

mod config;
mod floor;
mod following;
mod health;
mod host_api;
mod inquiries;
mod intake;
mod keyring;
mod keyring_upkeep;
mod ledger_copy;
mod node;
mod peers;
mod preparing;
mod register;
mod releasing;
mod revocations;
mod state;
mod verdicts;
mod watermarks;

pub use config::HostConfig;
pub use node::run;
