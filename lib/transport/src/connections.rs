//! A server's open connections: how many there may be, and which must go.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::net::TcpListener;

use crate::{
    activity::{Activity, Turn},
    memory::Memory,
    raise_file_limit,
};

/// How often timeouts are looked for, and so how late one may be.
pub const SWEEP_EVERY: Duration = Duration::from_millis(500);
/// The rest after a failed accept, in which shed connections close.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(20);
/// Shedding closes one connection in this many, so that a flood pays for one sort many times over.
const SHED_ONE_IN: usize = 16;
/// Ended connections are forgotten whenever the list has doubled, and has at least this many.
const MIN_TIDY: usize = 64;

/// How much a server puts up with. Each byte moved extends a timeout by a millisecond, so large
/// transfers need only keep up 1 kB/s. Handlers are not timed: each bounds its own waits.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Open connections; never more than half the process's file limit. At the cap, the connections
    /// that have kept us waiting longest make way for new ones.
    pub connections: usize,
    /// Bytes that they may make the server hold between them. Past it, those that have held the most for the longest
    /// are closed.
    pub memory: usize,
    /// For the handshake and headers, and again for the body.
    pub request_timeout: Duration,
    /// For taking an answer and beginning the next request.
    pub idle_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 32_768,
            memory: 256 << 20,
            request_timeout: Duration::from_secs(15),
            idle_timeout: Duration::from_secs(60),
        }
    }
}

impl Limits {
    /// For a port whose callers show a token before a body is read, and may send a snapshot of any size.
    pub(crate) fn for_peers() -> Self {
        Self { memory: usize::MAX, ..Self::default() }
    }
}

/// A server's hold on one connection. Dropping it closes the connection.
pub trait Served {
    /// When connections must be shed, an address that has more than one in so many of them pays first.
    const LARGE_SHARE_ONE_IN: usize;

    /// Whether it has closed by itself.
    fn has_ended(&self) -> bool;

    /// Its caller's address. That is asked for only when connections must be shed, and is not kept.
    fn caller(&self) -> Option<IpAddr>;
}

/// A server's open connections. Dropping it closes them all.
pub struct Connections<S> {
    limits: Limits,
    memory: Arc<Memory>,
    open: Vec<Connection<S>>,
    tidy_at: usize,
}

struct Connection<S> {
    activity: Arc<Activity>,
    served: S,
}

impl<S: Served> Connections<S> {
    /// For those that `listener` will accept.
    pub fn of(listener: &TcpListener, limits: Limits) -> Self {
        // Strangers may never take the descriptors that this process needs for its files and its own calls.
        let connections = limits.connections.min(raise_file_limit() / 2);
        // Accepted sockets inherit this.
        let _ = rustix::net::sockopt::set_tcp_nodelay(listener, true);
        let memory = Memory::new(limits.memory);
        Self { limits: Limits { connections, ..limits }, memory, open: Vec::new(), tidy_at: MIN_TIDY }
    }

    /// What they hold between them. Their owner must watch it, and [`make_room`](Self::make_room).
    pub fn memory(&self) -> Arc<Memory> {
        self.memory.clone()
    }

    /// The record of a connection that is about to be [admitted](Self::admit).
    pub fn new_activity(&self) -> Arc<Activity> {
        Arc::new(Activity::new(self.memory()))
    }

    /// Closes the connections that have held the most for the longest, if together they hold too much.
    pub fn make_room(&mut self) {
        let now = Instant::now();
        let weigh = |Connection { activity, .. }: &Connection<S>| {
            let unused = if activity.is(Turn::Handler) { Duration::ZERO } else { activity.waited(now) };
            activity.account.weigh(unused)
        };
        let weights: Vec<_> = self.open.iter().map(weigh).collect();
        let mut held: usize = weights.iter().map(|(bytes, _)| bytes).sum();
        if held > self.limits.memory {
            let mut weighed: Vec<_> = weights.into_iter().zip(self.open.drain(..)).collect();
            weighed.sort_by_key(|((_, weight), _)| *weight);
            while held > self.limits.memory - self.limits.memory / SHED_ONE_IN
                && let Some(((bytes, _), _closed)) = weighed.pop()
            {
                held -= bytes;
            }
            self.open.extend(weighed.into_iter().map(|(_, connection)| connection));
        }
    }

    /// Takes charge of a new connection, making room for it if need be.
    pub fn admit(&mut self, activity: Arc<Activity>, served: S) {
        let cap = self.limits.connections;
        if self.open.len() >= self.tidy_at.min(cap) {
            self.sweep();
            self.shed_to(cap.saturating_sub(cap.div_ceil(SHED_ONE_IN)));
        }
        self.open.push(Connection { activity, served });
    }

    /// Forgets the connections that have ended, and closes those that have timed out.
    pub fn sweep(&mut self) {
        let (now, limits) = (Instant::now(), self.limits);
        self.open.retain(|Connection { activity, served }| {
            let timeout = if activity.is(Turn::Idle) { limits.idle_timeout } else { limits.request_timeout };
            !served.has_ended() && (activity.is(Turn::Handler) || activity.waited(now) < timeout)
        });
        self.tidy_at = MIN_TIDY.max(2 * self.open.len());
    }

    /// Gives some sockets back to the system.
    pub fn shed(&mut self) {
        self.sweep();
        self.shed_to(self.open.len() - self.open.len().div_ceil(SHED_ONE_IN));
    }

    /// Keeps those that wait for us, and then those that we have waited for least. But addresses that have a large share
    /// pay first, from the largest down, so that a flood from one place sheds nobody else.
    fn shed_to(&mut self, keep: usize) {
        if self.open.len() > keep {
            let sources = Vec::from_iter(self.open.iter().map(|it| it.served.caller().map(source)));
            let mut counts = BTreeMap::<_, usize>::new();
            sources.iter().flatten().for_each(|it| *counts.entry(*it).or_default() += 1);
            counts.retain(|_, count| S::LARGE_SHARE_ONE_IN * *count > sources.len());
            let (now, mut open) = (Instant::now(), Vec::from_iter(self.open.drain(..).zip(sources)));
            // Cached, because the connections go on changing while we sort.
            open.sort_by_cached_key(|(Connection { activity, .. }, source)| {
                (
                    source.and_then(|it| counts.get(&it)),
                    Reverse(activity.is(Turn::Handler)),
                    activity.waited(now),
                )
            });
            self.open.extend(open.into_iter().take(keep).map(|(connection, _)| connection));
        }
    }
}

/// The address, or its /64.
fn source(caller: IpAddr) -> IpAddr {
    match caller.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
