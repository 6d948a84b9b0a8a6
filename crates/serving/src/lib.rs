//! HTTPS for the public, at the least cost: many short connections from phones, and a few busy ones from relays.
//!
//! Start some [`Threads`] and call [`serve`]. The protocols are rustls's and hyper's, and the bounds and timeouts are
//! [`transport`]'s. What this crate adds is doing things together: a thread works in rounds, and each round's key
//! exchanges are one computation, and its answers on a connection one write. See `journal/front-threads.md`.

mod cork;
mod exchanges;
mod hmac_sha256;
mod lag;
mod multiplexed;
mod server;
mod threads;
mod tls;

pub use lag::is_behind;
pub use server::serve;
pub use threads::Threads;
pub use tls::{Certificate, Tls, server_config};
