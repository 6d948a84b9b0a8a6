//! The relay of Oblivious HTTP (RFC 9458). It knows who calls and cannot read what they send; the fronts can read
//! an upload's header, and see only the relay. It is made from public facts, keeps nothing on disk, and never asks
//! for a caller's address. See `docs/relay.md`.
//!
//! Nothing of a phone's request is passed on but an upload's body: `link` writes every request afresh. Reads are
//! answered from a `cache`, and `views` are made here, so that no front learns when a phone last called.

mod backlog;
mod cache;
mod config;
mod fronts;
mod link;
mod phones;
mod server;
mod views;

pub use config::Config;
pub use server::run;

type Response = http::Response<bytes::Bytes>;
