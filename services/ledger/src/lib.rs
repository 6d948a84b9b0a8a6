//! One replica of the ledger: the transparency log and its blob store. It serves the interface that
//! `ledger-client` documents, and these routes for the operator:
//!
//! | Request | Answer |
//! |---|---|
//! | `GET /status` | A [`Status`] as JSON |
//! | `GET /v1/backlog` | Every [`Missing`] release, as JSON |
//! | `POST /v1/machines/{name}/lost` | Stops waiting for a machine that will never come back |
//!
//! An entry is committed by Raft, then signed, then cosigned, and only then shown to anyone. Every replica
//! serves from the same state (`state`, `blobs`, `server`), and probes the groups (`probing`). The leader also has checkpoints cosigned
//! (`reconcile`, `deposit`, `cosign`) and keeps offers logged ahead of time (`plan`, `offers`).

mod backlog;
mod ballots;
mod blobs;
mod chips;
mod clocks;
mod config;
mod configuring;
mod cosign;
mod deposit;
mod health;
mod node;
mod offers;
mod permissions;
mod plan;
mod probing;
mod quotas;
mod reconcile;
mod refill;
mod registers;
mod segments;
mod server;
mod shards;
mod state;
mod status;
mod timekeeping;

pub use backlog::{Missing, Why};
pub use config::{Config, Group};
pub use node::run;
pub use plan::{Lineup, retired_on_offer, settled_lineup, slots_ahead};
pub use probing::{PROBES_CA_FILE, PROBES_FILE};
pub use status::Status;
