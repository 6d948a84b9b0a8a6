//! HTTPS for the public, at the least cost: many short connections from phones, and a few busy ones from relays.
//!
//! Start some [`Threads`] and [`serve`] a [`Site`]. Each thread runs one `event_loop` over a table of connections, in
//! rounds. rustls does every handshake, and a round's key exchanges are one computation. A connection then keeps only its
//! keys, and holds no buffer while it waits. One that speaks HTTP/2 is handed over to a task. The timeouts and the bounds
//! are [`transport`]'s. See `journal/one-loop-for-many-connections.md`.

mod accept;
mod any_origin;
mod backlog;
mod body;
mod budget;
mod certificates;
mod charges;
mod connection;
mod cork;
mod drain;
mod event_loop;
mod exchanges;
mod hello;
mod http1;
mod inbox;
mod lag;
mod multiplexed;
mod outcomes;
mod pacing;
mod permits;
mod queue;
mod ranges;
mod records;
mod retry_budget;
mod server;
mod session;
mod sha256;
mod site;
mod socket;
mod stream;
mod threads;
mod tls;

pub use backlog::Backlog;
pub use body::RequestBody;
pub use budget::{Budget, Buffer};
pub use certificates::{Certificate, Certificates};
pub use charges::Kept;
pub use cork::{Cork, Corked};
pub use drain::{Drain, InHand};
#[cfg(fuzzing)]
pub use event_loop::fuzzing;
pub use lag::expect_burst;
pub use outcomes::Outcomes;
pub use pacing::Shed;
pub use ranges::part_of;
pub use retry_budget::RetryBudget;
pub use server::serve;
pub use site::{Site, is_read, refusal};
pub use threads::Threads;
pub use tls::{Callers, Tls, cipher_suites, server_config};
