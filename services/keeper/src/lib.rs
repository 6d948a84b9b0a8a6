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
//! | `/v1/registers…` | The issuer's token | Keeps the lines of release 0.1's issuer, until those are imported |
//! | `/v1/shelf…`, `/v1/chunks…` | The issuer's token | Keeps the chunks that the issuer's register names |
//! | `POST /register` | The log's key, or a peer's | Any request of the `register` crate, which has its client |
//!
//! The messages and the client are in `witness-client`.

mod copy;
mod issuer_chunks;
mod issuer_lines;
mod log_routes;
mod registers;
mod server;
mod watermarks;

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use axum::Router;
pub use copy::EntryStore;
pub use server::{Config, run, serve};
use transport::Health;
use witness_client::KeeperSetup;

const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// Opens a keeper's files, which blocks, and returns its routes and health. It is a [`witness_client::MountKeeper`].
pub fn routes(setup: KeeperSetup) -> Result<(Router, Arc<dyn Health>)> {
    let problems = setup.problems.clone();
    let (routes, registers) = open(setup)?;
    Ok((routes, Arc::new(server::Shown { problems, registers })))
}

fn open(setup: KeeperSetup) -> Result<(Router, Option<register::Server>)> {
    let (server, registers) = registers::router(&setup)?;
    let routes = log_routes::router(&setup, server.clone())?.merge(watermarks::router(&setup)?);
    let for_issuer =
        issuer_lines::router(&setup, server.clone()).merge(issuer_chunks::router(&setup, server.clone()));
    Ok((routes.merge(for_issuer).merge(registers), server))
}
