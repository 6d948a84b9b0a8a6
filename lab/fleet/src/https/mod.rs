//! A phone's HTTPS: a connection of its own with a full handshake, or one borrowed from a few that stay open.

mod call;
mod connection;
mod counted;
mod line;
mod pool;
mod ports;

pub use call::{Call, Reply};
pub use connection::{Connection, Dialer};
pub use line::Line;
pub use pool::Pool;
