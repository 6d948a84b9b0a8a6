//! One replica of the ledger: the transparency log and its blob store. It serves the interface that
//! `ledger-client` documents, and two routes for the operator:
//!
//! | Request | Answer |
//! |---|---|
//! | `GET /status` | A [`Status`] as JSON |
//! | `POST /v1/machines/{name}/lost` | Stops waiting for a machine that will never come back |
//!
//! An entry is committed by Raft, then signed, then cosigned, and only then shown to anyone. Every replica
//! serves from the same state (`state`, `blobs`, `server`). The leader also has checkpoints cosigned
//! (`reconcile`, `cosign`) and keeps offers logged ahead of time (`plan`, `offers`).

mod blobs;
mod config;
mod cosign;
mod node;
mod offers;
mod plan;
mod reconcile;
mod refill;
mod server;
mod state;
mod status;

pub use config::{Config, Group};
pub use node::run;
pub use status::Status;
