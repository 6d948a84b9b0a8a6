//! How a check-in's two requests travel, in each [`Mode`].

use std::{
    cell::Cell,
    io::{self, ErrorKind},
    time::Duration,
};

use fleet::https::{Call, Connection, Dialer, Pool, Reply};
use tokio::time::timeout;

use crate::Mode;

/// A front that is alive answers sooner, even while a node fails.
const SILENCE: Duration = Duration::from_secs(2);
/// As many as a front allows on one connection.
const STREAMS: usize = 256;
/// The most that one thread opens to one front. With all their streams in use, requests wait, on the clock.
const MAX_CONNECTIONS: usize = 128;

/// The error of a call whose own connection the front closed before the handshake.
pub(crate) const TURNED_AWAY: ErrorKind = ErrorKind::ResourceBusy;

/// One thread's way to the fronts. It keeps to one until that fails, and then moves to the next.
pub(crate) struct Route {
    dialer: Dialer,
    fronts: Vec<Front>,
    current: Cell<usize>,
    wanders: bool,
}

struct Front {
    address: String,
    /// Empty in [`Mode::Direct`].
    shared: Vec<Shared>,
}

/// A long-lived connection, opened when it is first needed.
struct Shared {
    connection: Pool,
    streams: Cell<usize>,
}

/// One of a [`Shared`] connection's streams, in use until dropped.
struct Stream<'a>(&'a Shared);

impl Route {
    pub fn new(mode: Mode, dialer: Dialer, addresses: Vec<String>) -> Self {
        let connections = if mode == Mode::Pooled { MAX_CONNECTIONS } else { 0 };
        let shared = |_| Shared { connection: Pool::new(1), streams: Cell::new(0) };
        let front = |address| Front { address, shared: (0..connections).map(shared).collect() };
        Self {
            dialer,
            fronts: addresses.into_iter().map(front).collect(),
            current: Cell::new(0),
            wanders: false,
        }
    }

    /// One that picks a front at random for each call, as phones do. Under overload, threads that keep to one gather at whichever
    /// refuses them soonest, and leave the others idle.
    pub fn wandering(self) -> Self {
        Self { wanders: true, ..self }
    }

    /// Makes `call` on a shared connection, or else on the check-in's `own`, which it opens if need be.
    ///
    /// A `GET` that fails is tried on the next front. An upload is not: it may have been counted, and the caller
    /// must know that.
    pub async fn call(&self, own: &mut Option<Connection>, call: Call) -> io::Result<Reply> {
        if let [only] = &self.fronts[..] {
            return only.call(&self.dialer, own, call).await;
        }
        match (self.call_current(own, call.clone()).await, &call) {
            (Err(_), Call::Get(_)) => self.call_current(own, call).await,
            (reply, _) => reply,
        }
    }

    async fn call_current(&self, own: &mut Option<Connection>, call: Call) -> io::Result<Reply> {
        let tried = if self.wanders { rand::random_range(0..self.fronts.len()) } else { self.current.get() };
        let reply = timeout(SILENCE, self.fronts[tried].call(&self.dialer, own, call)).await;
        let reply = reply.unwrap_or_else(|elapsed| Err(elapsed.into()));
        if reply.is_err() {
            *own = None;
            if self.current.get() == tried {
                self.current.set((tried + 1) % self.fronts.len());
            }
        }
        reply
    }
}

impl Front {
    async fn call(&self, dialer: &Dialer, own: &mut Option<Connection>, call: Call) -> io::Result<Reply> {
        match (self.stream(), own) {
            (Some(stream), _) => stream.0.connection.call(dialer, &self.address, call).await,
            (None, Some(connection)) => connection.call(call).await,
            (None, own) => {
                own.insert(dialer.open(&self.address).await.map_err(name_refusal)?).call(call).await
            }
        }
    }

    /// On the first connection that has room, so that later ones are opened in a rush and fall idle after it.
    fn stream(&self) -> Option<Stream<'_>> {
        let with_room = self.shared.iter().find(|shared| shared.streams.get() < STREAMS);
        let shared = with_room.or_else(|| self.shared.iter().min_by_key(|shared| shared.streams.get()))?;
        shared.streams.update(|streams| streams + 1);
        Some(Stream(shared))
    }
}

impl Drop for Stream<'_> {
    fn drop(&mut self) {
        self.0.streams.update(|streams| streams - 1);
    }
}

/// Failing to connect at all is no refusal: the front may be dead, or we may be out of ports.
fn name_refusal(error: io::Error) -> io::Error {
    match error.kind() {
        ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe => TURNED_AWAY.into(),
        _ => error,
    }
}
