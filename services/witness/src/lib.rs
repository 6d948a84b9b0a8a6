//! A witness (c2sp.org/tlog-witness): it cosigns a log's checkpoint only if that extends the last one
//! it cosigned. [`run`] is the server, [`Judge`] its rules, and [`client`] the log's side.
//!
//! A process cannot tell whether its disk is the latest, so after every start it also asks its peers
//! what they hold, and cosigns nothing that has not been proven to extend enough of their answers.
//!
//! | Request | Answer |
//! |---|---|
//! | `POST /add-checkpoint` | As the specification says, or 503 while too few peers have answered |
//! | `GET /{SHA-256 of the origin}/checkpoint` | The checkpoint last cosigned, for monitors |
//! | `GET /report/{nonce}` | Our addition: what is stored, even nothing, signed with the nonce |
//! | `POST /add-entries` | Our addition: keeps the entries of an [`AddEntries`], and answers [`Held`], or nothing if it will not |
//! | `GET /entries/{from}` | Our addition: a page of those entries, for a log that has lost them |
//! | `POST /promise` | Our addition: promises to heed no lower [`Ballot`] than that of a [`Proposal`], and answers with its [`AcceptorState`] |
//! | `POST /watermark` | Our addition: keeps how far a group of aggregators has got, and answers with what it then holds |
//! | `/v1/registers…` | Our addition: keeps a copy of the issuer's register, for the holder of [its token](LogKey::issuer_token_for) |
//! | `GET /status` | A [`Status`] as JSON |
//!
//! The three routes for entries and promises need the log's [token](LogKey::token_for). Anyone may call the others, but strangers'
//! checkpoints wait in a short queue of their own, so that the log's never waits behind more than one of them.

pub mod client;
mod config;
mod copy;
mod cosigner;
mod issuer_lines;
mod judge;
mod log_key;
mod report;
mod server;
mod watermarks;

pub use config::Config;
pub use copy::{AcceptorState, AddEntries, EntryStore, Held, PAGE_ENTRIES, Proven};
pub use cosigner::Status;
pub use issuer_lines::{MAX_ISSUER_BYTES, MAX_ISSUER_FILES};
pub use judge::{Approved, Judge, Refusal};
pub use log_key::{Ballot, LogKey, Proposal};
pub use server::{run, serve};
pub use watermarks::{Watermark, WatermarkKey, WatermarkWriter};
