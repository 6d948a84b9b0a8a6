//! HTTPS for the public, at the least cost: many short connections from phones, and a few busy ones from relays.
//!
//! Start some [`Threads`] and [`serve`] a [`Site`]. The protocols are rustls's, hyper's and h2's, and the timeouts
//! are [`transport`]'s. What this crate adds is doing things together: a thread works in rounds, and each round's key
//! exchanges are one computation, and its answers on a connection one write. See `journal/working-in-rounds.md`.

mod accept;
mod any_origin;
mod backlog;
mod body;
mod budget;
mod certificates;
mod charges;
mod cork;
mod drain;
mod exchanges;
mod lag;
mod multiplexed;
mod outcomes;
mod pacing;
mod permits;
mod ranges;
mod server;
mod sha256;
mod site;
mod socket;
mod threads;
mod tls;

pub use backlog::Backlog;
pub use body::RequestBody;
pub use budget::{Budget, Buffer};
pub use certificates::{Certificate, Certificates};
pub use charges::Kept;
pub use cork::{Cork, Corked};
pub use drain::{Drain, InHand};
pub use lag::expect_burst;
pub use outcomes::Outcomes;
pub use pacing::Shed;
pub use ranges::part_of;
pub use server::serve;
pub use site::{Site, is_read, refusal};
pub use threads::Threads;
pub use tls::{Callers, Tls, cipher_suites, server_config};
