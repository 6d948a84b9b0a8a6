//! A keeper: it remembers what the ledger, the groups and the issuer must not forget, even if all their own disks go back.
//! Each of them goes on once three of four keepers have synced what it left. A keeper signs no checkpoint, and phones
//! know nothing of it.
//!
//! It either [runs](run) alone, or has its [`routes`] served by a witness, with that one's key, port and folder.
//!
//! | Request | Needs | Answer |
//! |---|---|---|
//! | `POST /promise` | The log's token | Promises to heed no lower ballot than that of a `Proposal`, and answers with its `AcceptorState` |
//! | `POST /add-entries` | The same | Keeps the entries of an `AddEntries`, and answers `Held`, or nothing if it will not |
//! | `GET /entries/{from}` | The same | A page of those entries, for a log that has lost them |
//! | `POST /watermark` | A certified signature | Keeps how far a group of aggregators has got, and answers with what it then holds |
//! | `/v1/registers…` | The issuer's token | Keeps a copy of the issuer's register |
//! | `POST /register` | The log's key, or a peer's | Any request of the `register` crate, which has its client. No role calls it yet |
//!
//! The messages and the client are in `witness-client`.

mod copy;
mod issuer_lines;
mod log_routes;
mod registers;
mod server;
mod watermarks;

use std::time::Duration;

use anyhow::Result;
use axum::Router;
pub use copy::EntryStore;
pub use server::{Config, run, serve};
use witness_client::KeeperSetup;

const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// Opens a keeper's files, which blocks, and returns its routes. It is a [`witness_client::MountKeeper`].
pub fn routes(setup: KeeperSetup) -> Result<Router> {
    let routes = log_routes::router(&setup)?.merge(watermarks::router(&setup)?);
    Ok(routes.merge(issuer_lines::router(&setup)).merge(registers::router(&setup)?))
}
