//! Connections that stay open, and are shared.

use std::{
    io,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use tokio::sync::Mutex;

use super::{Call, Connection, Dialer, Reply};

/// So many connections, which carry many phones' requests at once, as a relay's do.
pub struct Pool {
    connections: Vec<Mutex<Option<Connection>>>,
    turn: AtomicUsize,
}

impl Pool {
    /// A pool that opens `size` connections as they are needed.
    pub fn new(size: usize) -> Self {
        Self { connections: (0..size).map(|_| Mutex::default()).collect(), turn: AtomicUsize::new(0) }
    }

    /// Makes `call` on the next connection, which is opened to `address` if it has ended.
    pub async fn call(&self, dialer: &Dialer, address: &str, call: Call) -> io::Result<Reply> {
        let place = &self.connections[self.turn.fetch_add(1, Relaxed) % self.connections.len()];
        let mut connection = {
            let mut kept = place.lock().await;
            if kept.as_ref().is_none_or(Connection::is_closed) {
                *kept = Some(dialer.multiplexing().open(address).await?);
            }
            kept.as_ref().and_then(Connection::share).ok_or(io::ErrorKind::Unsupported)?
        };
        connection.call(call).await
    }
}
