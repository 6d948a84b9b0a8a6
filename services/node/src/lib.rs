//! A node: the host of an aggregator's enclaves, with a store. Any node takes any shard's uploads.
//!
//! It sees no phone's counts, and nothing here protects privacy. It puts each batch on two of its triple's three stores, commits
//! that at three of four keepers, and gives receipts. Slots are counted afterwards, as a function of the ledger. See
//! `docs/segments.md`.

mod absence;
mod config;
mod configured;
mod copies;
mod counter;
mod disk_probe;
mod health;
mod intake;
mod keys;
mod log;
mod membership;
mod node;
mod routes;
mod stores;
mod writing;

pub use config::{NodeConfig, RESERVE_BYTES, SILENCE_MS};
#[cfg(fuzzing)]
pub use counter::fuzzing;
pub use counter::{
    files::{is_draft, shard_of},
    ranks::home_nodes,
};
pub use keys::Launcher;
pub use log::Log;
#[cfg(fuzzing)]
pub use log::file::fuzzing as log_fuzzing;
pub use node::{Node, run};
pub use stores::AnyStore;
