//! A node: the host of an aggregator's enclaves, with a store. Any node takes any shard's uploads.
//!
//! It sees no phone's counts, and nothing here protects privacy. It puts each batch on two of its triple's three stores, commits
//! that at three of four keepers, and gives receipts. Slots are counted afterwards, as a function of the ledger. See
//! `docs/segments.md`.

mod config;
mod configured;
#[allow(dead_code, unused_imports, reason = "late uploads are not looked up yet")]
mod counter;
mod health;
#[allow(dead_code, unused_imports, reason = "the writer and the counter are not wired in yet")]
mod keys;
mod log;
mod node;
mod routes;
mod stores;

pub use config::{NodeConfig, RESERVE_BYTES, SILENCE_MS};
#[cfg(fuzzing)]
pub use counter::fuzzing;
pub use log::Log;
pub use node::{Node, run};
pub use stores::AnyStore;
