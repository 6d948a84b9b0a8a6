//! One proposer of the ledger: the transparency log and its blob store. It serves the interface that
//! `ledger-client` documents, and these routes for the operator:
//!
//! | Request | Answer |
//! |---|---|
//! | `GET /status` | A [`Status`] as JSON |
//! | `GET /v1/backlog` | Every [`Missing`] release, as JSON |
//!
//! An entry is committed at the keepers, then signed, then cosigned, and only then shown to anyone. Every proposer serves from
//! its own copy (`state`, `following`, `cache`, `blobs`, `server`), and probes the groups (`probing`). One of them leads
//! (`election`, `leading`, `reconcile`): it holds the registers (`holder`, `proposing`), has checkpoints cosigned (`cosign`), and
//! keeps offers logged ahead of time (`plan`, `offers`). See `journal/the-ledger-without-raft.md`.

mod backlog;
mod blobs;
mod cache;
mod chips;
mod clocks;
mod complaints;
mod config;
mod configuring;
mod cosign;
mod distance;
mod duty;
mod election;
mod fitness;
mod following;
mod head;
mod health;
mod holder;
mod leading;
mod lost_blobs;
mod member;
mod node;
mod offers;
mod peers;
mod permissions;
mod plan;
mod probing;
mod proposing;
mod quotas;
mod reconcile;
mod refill;
mod registers;
mod revocations;
mod segments;
mod server;
mod shards;
mod state;
mod status;
mod stores;
mod succession;
mod timekeeping;
mod turns;

pub use backlog::{Missing, Why};
pub use cache::require_bridged;
pub use config::{Config, Group};
pub use member::{Machine, ReplicaStatus, Role};
pub use node::run;
pub use plan::{Lineup, retired_on_offer, settled_lineup, slots_ahead};
pub use probing::{PROBES_CA_FILE, PROBES_FILE};
pub use status::Status;
