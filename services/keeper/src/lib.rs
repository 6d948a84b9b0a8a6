//! A keeper: it remembers what the ledger, the nodes and the issuer must not forget, even if all their own disks go back.
//! Each of them goes on once three of four keepers have synced what it left. A keeper signs no checkpoint, and phones
//! know nothing of it.
//!
//! It either [runs](run) alone, or has its [`routes`] served by a witness, with that one's key, port and folder.
//!
//! | Request | Needs | Answer |
//! |---|---|---|
//! | `/v1/issuer-key`, `/v1/chunks…`, `/v1/shelf…` | See `witness-client` | Keeps the issuers' key and their older lines |
//! | `/v1/registers…` | The issuer's token | Keeps an earlier release's lines, until the issuer has imported them |
//! | `POST /register` | The key of the log, of the nodes, of the issuers or of a peer | Any request of the `register` crate, which has its client |

mod issuer_chunks;
mod issuer_key;
mod issuer_lines;
mod registers;
mod server;

use std::time::Duration;

use anyhow::Result;
use axum::Router;
pub use server::{Config, run, serve};
use witness_client::KeeperSetup;

const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// Opens a keeper's files, which blocks, and returns its routes. It is a [`witness_client::MountKeeper`].
pub fn routes(setup: KeeperSetup) -> Result<Router> {
    let (routes, registers) = registers::mount(&setup)?.unzip();
    Ok(routes.unwrap_or_default().merge(issuer_lines::router(&setup, registers)))
}
