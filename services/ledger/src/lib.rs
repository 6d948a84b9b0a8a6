//! One proposer of the ledger: the transparency log and its blob store. It serves the interface that
//! `ledger-client` documents, and these routes for the operator:
//!
//! | Request | Answer |
//! |---|---|
//! | `GET /status` | A [`Status`] as JSON |
//! | `GET /v1/backlog` | Every [`Missing`] release, as JSON |
//!
//! An entry is committed at the keepers, then signed, then cosigned, and only then shown to anyone. See
//! `journal/the-ledger-without-raft.md`.
//!
//! Each of these folders imports only those before it: `log`, `election`, `replication`, `leadership`, `blobs`, `offers`,
//! `segments` and `api`. Only `proposer` knows every part.

mod api;
mod blobs;
mod clocks;
mod complaints;
mod config;
mod election;
mod errors;
mod leadership;
mod log;
mod member;
mod offers;
mod peers;
mod proposer;
mod replication;
mod segments;

pub use api::{
    backlog::{Missing, Why},
    status::Status,
};
pub use config::{Config, Group};
pub use member::{Machine, ReplicaStatus, Role};
pub use offers::plan::{Lineup, retired_on_offer, settled_lineup, slots_ahead};
pub use proposer::run;
pub use replication::cache::require_bridged;
pub use segments::probing::{PROBES_CA_FILE, PROBES_FILE};
