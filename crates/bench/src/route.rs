//! How a check-in's two requests travel, in each [`Mode`].

use std::{
    cell::Cell,
    io::{self, ErrorKind},
    time::{Duration, Instant},
};

use fleet::https::{Call, Connection, Dialer, Pool, Reply};
use futures_util::future::join_all;
use relay::Turns;
use tokio::time::timeout;

use crate::Mode;

/// A front that is alive answers sooner, even during an election.
const SILENCE: Duration = Duration::from_secs(2);
/// As many as a front allows on one connection.
const STREAMS: usize = 256;
/// The most that one thread opens to one front. With all their streams in use, requests wait, on the clock.
const MAX_CONNECTIONS: usize = 128;

/// The error of a call whose own connection the front closed before the handshake.
pub(crate) const TURNED_AWAY: ErrorKind = ErrorKind::ResourceBusy;

/// One thread's way to the fronts. It passes over those that have failed, until they all have.
pub(crate) struct Route {
    dialer: Dialer,
    fronts: Vec<Front>,
    /// Shared connections take a relay's turns. Phones know nothing of a front's load, so they keep to the first.
    turns: Option<Turns>,
}

struct Front {
    address: String,
    has_failed: Cell<bool>,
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
        let front = |address| Front {
            address,
            has_failed: Cell::new(false),
            shared: (0..connections).map(shared).collect(),
        };
        let turns = (mode == Mode::Pooled).then(|| Turns::new(addresses.len()));
        Self { dialer, fronts: addresses.into_iter().map(front).collect(), turns }
    }

    /// Makes `call` before the load begins. Like a relay, it then has a shared connection to each front that is up.
    pub async fn open(&self, call: Call) -> io::Result<Reply> {
        if self.turns.is_some() {
            let greet = async |front| self.call_on(front, &mut None, call.clone()).await;
            join_all((0..self.fronts.len()).map(greet)).await;
        }
        self.call(&mut None, call).await
    }

    /// Makes `call` on a shared connection, or else on the check-in's `own`, which it opens if need be.
    ///
    /// A `GET` that fails is tried on the next front. An upload is not: it may have been counted, and the caller
    /// must know that.
    pub async fn call(&self, own: &mut Option<Connection>, call: Call) -> io::Result<Reply> {
        if let [only] = &self.fronts[..] {
            return only.call(&self.dialer, own, call).await;
        }
        match (self.call_on(self.choose(), own, call.clone()).await, &call) {
            (Err(_), Call::Get(_)) => self.call_on(self.choose(), own, call).await,
            (reply, _) => reply,
        }
    }

    fn choose(&self) -> usize {
        let turn = self.turns.as_ref().map_or(0, |turns| turns.take(Instant::now()));
        let mut in_order = (turn..self.fronts.len()).chain(0..turn);
        in_order.find(|front| !self.fronts[*front].has_failed.get()).unwrap_or_else(|| {
            self.fronts.iter().for_each(|front| front.has_failed.set(false));
            turn
        })
    }

    async fn call_on(&self, front: usize, own: &mut Option<Connection>, call: Call) -> io::Result<Reply> {
        let (sent, is_read) = (Instant::now(), matches!(call, Call::Get(_)));
        let reply = timeout(SILENCE, self.fronts[front].call(&self.dialer, own, call)).await;
        let reply = reply.unwrap_or_else(|elapsed| Err(elapsed.into()));
        let is_served = reply.as_ref().is_ok_and(|reply| !reply.status.is_server_error());
        if let (Some(turns), true) = (&self.turns, !is_read || !is_served) {
            turns.note(front, is_served.then(|| sent.elapsed()));
        }
        if reply.is_err() {
            *own = None;
            self.fronts[front].has_failed.set(true);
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
