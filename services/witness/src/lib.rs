//! A witness (c2sp.org/tlog-witness): it cosigns a log's checkpoint only if that extends the last one
//! it cosigned. [`run`] is the server, [`Judge`] its rules, and `witness-client` the log's side.
//!
//! A process cannot tell whether its disk is the latest, so after every start it also asks its peers
//! what they hold, and cosigns nothing that has not been proven to extend enough of their answers.
//!
//! | Request | Answer |
//! |---|---|
//! | `POST /add-checkpoint` | As the specification says, or 503 while too few peers have answered |
//! | `GET /{SHA-256 of the origin}/checkpoint` | The checkpoint last cosigned, for monitors |
//! | `GET /report/{nonce}` | Our addition: what is stored, even nothing, signed with the nonce |
//! | `GET /status` | Our addition: a [`Status`](witness_client::Status) as JSON |
//!
//! Anyone may call them, but strangers' checkpoints wait in a short queue of their own, so that the log's never waits
//! behind more than one of them.
//!
//! A witness only cosigns. Its process also serves the routes of a keeper, which its caller supplies.

mod config;
mod cosigner;
mod judge;
mod server;

pub use config::Config;
pub use judge::{Approved, Judge, Refusal};
pub use server::{run, serve};
