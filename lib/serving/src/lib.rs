//! HTTPS for the public, at the least cost: many short connections from phones, and a few busy ones from relays.
//!
//! Start some [`Threads`] and [`serve`] a [`Site`]. The protocols are rustls's, httparse's and h2's, and the timeouts
//! are [`transport`]'s. What this crate adds is doing things together: a thread works in rounds, and each round's key
//! exchanges are one computation, and its answers on a connection one write. A connection that waits holds no buffer.
//! See `journal/a-lean-edge.md`.

mod accept;
mod admission;
mod any_origin;
mod backlog;
mod body;
mod budget;
mod certificates;
mod charges;
mod cork;
mod drain;
mod exchanges;
#[cfg(fuzzing)]
#[path = "../../../fuzz/inside/serving.rs"]
pub mod fuzzing;
mod hello;
mod http1;
mod lag;
mod multiplexed;
mod outcomes;
mod permits;
mod server;
mod sha256;
mod site;
mod socket;
mod stream;
mod threads;
mod tls;

pub use admission::Shed;
pub use backlog::Backlog;
pub use body::RequestBody;
pub use budget::{Budget, Buffer};
pub use certificates::{Certificate, Certificates};
pub use charges::Kept;
pub use cork::{Cork, Corked};
pub use drain::{Drain, InHand};
pub use lag::expect_burst;
pub use outcomes::Outcomes;
pub use server::serve;
pub use site::{Site, is_read, refusal};
pub use threads::Threads;
pub use tls::{Callers, Tls, cipher_suites, server_config};
