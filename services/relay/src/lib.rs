//! The relay hides phones from fronts. It knows who calls and cannot read what they count; the fronts see only the
//! relay. It forwards uploads in `bundles`, and requests of Oblivious HTTP (RFC 9458) one by one. It is made from
//! public facts, keeps nothing on disk, and neither keeps nor logs a caller's address. See `docs/relay.md`.
//!
//! Nothing of a phone's request is passed on but an upload's body: `link` writes every request afresh. Reads are
//! answered from the relay's own `mirror` of the log, so that no front learns what a phone lacks or when it last called.

mod bundles;
mod config;
mod fronts;
mod link;
mod mirror;
mod outbox;
mod phones;
mod reads;
mod route;
mod server;
mod shown;
mod window;

pub use config::Config;
pub use server::run;

type Response = http::Response<bytes::Bytes>;

#[cfg(test)]
mod tests;
