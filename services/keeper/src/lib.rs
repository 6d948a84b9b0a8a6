//! A keeper: it remembers what the ledger, the nodes and the issuer must not forget, even if all their own disks go back.
//! Each of them goes on once three of four keepers have synced what it left. A keeper signs no checkpoint, and phones
//! know nothing of it.
//!
//! It either [runs](run) alone, or has its [`routes`] served by a witness, with that one's key, port and folder.
//!
//! | Request | Needs | Answer |
//! |---|---|---|
//! | `/v1/registers…` | The issuer's token | Keeps a copy of the issuer's register |
//! | `POST /register` | The key of the log, of the nodes or of a peer | Any request of the `register` crate, which has its client |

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
    Ok(registers::router(&setup)?.merge(issuer_lines::router(&setup)))
}
