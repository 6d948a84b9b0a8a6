//! One bound on the memory that all of a server's callers make it hold.
//!
//! Each connection has an [`Account`], which is charged for its buffers, for what it has sent that is still in hand, and
//! for the answers that it has not taken. Past the limit, the server closes the connections that have held the most for
//! the longest. It does not refuse new requests instead, since strangers could then crowd out phones for nothing.
//!
//! A connection frees its memory only when its thread next runs it. So a little way past the limit, nobody is read from
//! until that has happened.

use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use tokio::sync::Notify;

/// The sum of a server's accounts.
pub struct Memory {
    limit: usize,
    held: AtomicUsize,
    exceeded: Notify,
    paused: Mutex<Vec<Waker>>,
}

/// What one connection holds.
pub(crate) struct Account {
    memory: Arc<Memory>,
    opened: Instant,
    /// `None` once the connection has closed.
    held: Mutex<Option<Held>>,
}

#[derive(Default)]
struct Held {
    /// Buffers that have grown, and stay so until the connection closes.
    buffers: usize,
    claimed: usize,
    /// The sum, over the claimed bytes, of the millisecond at which each was claimed. It may wrap.
    moments: u64,
}

/// Some bytes that count against a connection until this is dropped.
pub struct Claim {
    account: Arc<Account>,
    bytes: AtomicUsize,
    moments: AtomicU64,
}

impl Memory {
    pub(crate) fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, held: 0.into(), exceeded: Notify::new(), paused: Mutex::default() })
    }

    /// Resolves once the limit has been passed, and [`Connections::make_room`](crate::Connections::make_room) is due.
    pub async fn exceeded(&self) {
        self.exceeded.notified().await;
    }

    fn is_full(&self) -> bool {
        self.held.load(Relaxed) > self.limit.saturating_add(self.limit / 4)
    }

    fn add(&self, bytes: usize) {
        if self.held.fetch_add(bytes, Relaxed) + bytes > self.limit {
            self.exceeded.notify_one();
        }
    }

    fn subtract(&self, bytes: usize) {
        if self.held.fetch_sub(bytes, Relaxed) > self.limit {
            let mut paused = self.paused.lock().expect("no holder panics");
            if !self.is_full() {
                paused.drain(..).for_each(Waker::wake);
            }
        }
    }
}

impl Account {
    pub fn new(memory: Arc<Memory>) -> Arc<Self> {
        Arc::new(Self { memory, opened: Instant::now(), held: Mutex::new(Some(Held::default())) })
    }

    pub fn claim(self: &Arc<Self>) -> Claim {
        Claim { account: self.clone(), bytes: 0.into(), moments: 0.into() }
    }

    pub fn grow_buffers(&self, bytes: usize) {
        if let Some(held) = &mut *self.held() {
            held.buffers += bytes;
            self.memory.add(bytes);
        }
    }

    /// Whether the connection may read.
    pub fn poll_room(&self, context: &Context<'_>) -> Poll<()> {
        if self.memory.is_full() {
            let mut paused = self.memory.paused.lock().expect("no holder panics");
            if self.memory.is_full() {
                paused.push(context.waker().clone());
                return Poll::Pending;
            }
        }
        Poll::Ready(())
    }

    /// The bytes held, and the same in byte-milliseconds. Buffers count for as long as they have been `unused`.
    pub fn weigh(&self, unused: Duration) -> (usize, u64) {
        let Some(Held { buffers, claimed, moments }) = *self.held() else { return (0, 0) };
        // Each byte counts for at least a millisecond.
        let of_claims = (claimed as u64).wrapping_mul(self.now_ms() + 1).wrapping_sub(moments);
        let of_buffers = (buffers as u64).saturating_mul(unused.as_millis() as u64 + 1);
        (buffers + claimed, of_claims.saturating_add(of_buffers))
    }

    pub fn close(&self) {
        if let Some(Held { buffers, claimed, .. }) = self.held().take() {
            self.memory.subtract(buffers + claimed);
        }
    }

    fn now_ms(&self) -> u64 {
        self.opened.elapsed().as_millis() as u64
    }

    fn held(&self) -> MutexGuard<'_, Option<Held>> {
        self.held.lock().expect("no holder panics")
    }
}

impl Claim {
    /// Adds `bytes`. One claim counts for half of the limit at most, so that a single long answer can always be sent.
    pub fn grow(&self, bytes: usize) {
        let Account { memory, .. } = &*self.account;
        if let Some(held) = &mut *self.account.held() {
            let bytes = bytes.min((memory.limit / 2).saturating_sub(self.bytes.load(Relaxed)));
            let moments = (bytes as u64).wrapping_mul(self.account.now_ms());
            self.bytes.fetch_add(bytes, Relaxed);
            self.moments.fetch_add(moments, Relaxed);
            held.claimed += bytes;
            held.moments = held.moments.wrapping_add(moments);
            memory.add(bytes);
        }
    }

    /// Takes over all of `other`, which must be the same connection's.
    pub fn absorb(&self, other: &Self) {
        let _held = self.account.held();
        self.bytes.fetch_add(other.bytes.swap(0, Relaxed), Relaxed);
        self.moments.fetch_add(other.moments.swap(0, Relaxed), Relaxed);
    }

    /// Gives all of it back.
    pub fn clear(&self) {
        if let Some(held) = &mut *self.account.held() {
            let bytes = self.bytes.swap(0, Relaxed);
            held.claimed -= bytes;
            held.moments = held.moments.wrapping_sub(self.moments.swap(0, Relaxed));
            self.account.memory.subtract(bytes);
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if *self.bytes.get_mut() > 0 {
            self.clear();
        }
    }
}
