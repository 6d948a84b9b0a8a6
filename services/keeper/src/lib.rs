//! A keeper: it remembers what the ledger, the groups and the issuer must not forget, even if all their own disks go back.
//! Each of them goes on once three of four keepers have synced what it left. A keeper signs no checkpoint, and phones
//! know nothing of it.
//!
//! It either [runs](run) alone, or has its [`routes`] served by a witness, with that one's key, port and folder.
//!
//! | Request | Needs | Answer |
//! |---|---|---|
//! | `POST /promise`, `POST /add-entries`, `GET /entries/{from}` | The log's token | Keeps the entries of release 0.1's ledger, until that is imported |
//! | `POST /watermark` | A certified signature | Keeps how far a group of aggregators has got, and answers with what it then holds |
//! | `/v1/registers…` | The issuer's token | Keeps a copy of the issuer's register |
//! | `POST /register` | The log's key, or a peer's | Any request of the `register` crate, which has its client |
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
    let (server, registers) = registers::router(&setup)?;
    let routes = log_routes::router(&setup, server)?.merge(watermarks::router(&setup)?);
    Ok(routes.merge(issuer_lines::router(&setup)).merge(registers))
}
