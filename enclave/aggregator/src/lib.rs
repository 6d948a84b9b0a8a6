//! The aggregator's enclave: the only place outside a phone where its counts are in the clear.
//!
//! It has no network, disk or clock. It answers the [`Request`]s of its host over one socket, and the host is the
//! adversary: he may send any request, in any order, to any number of clones. Privacy must then rest on three facts.
//!
//! 1. An upload enters only releases that cover the slot in its header (`intake`, `state::counts`).
//! 2. Any one state counts it at most once (`state::ids`, `checkpoint`).
//! 3. A release sums one partial aggregate for each key, and leaves only once the ledger has charged it (`partial`, `release`).
//!
//! Start with [`api`], which lists all that the host can ask, and then `enclave`, which passes each request on.

pub mod api;
pub mod channel;
mod checkpoint;
mod draft;
mod enclave;
mod intake;
mod keyring;
mod late;
mod log;
mod partial;
mod peer;
mod ratchet;
mod release;
mod scratch;
mod seal;
mod state;
#[cfg(any(test, feature = "taint-check"))]
mod tests;

pub use api::Request;
pub use channel::serve;
pub use enclave::{Enclave, Host};
#[cfg(fuzzing)]
pub use keyring::fuzzing;
pub use ratchet::days_awaiting_counts;
#[cfg(feature = "taint-check")]
pub use tests::taint;
