//! How a check-in's two requests travel, in each [`Mode`].

use std::{cell::Cell, io, time::Duration};

use fleet::https::{Call, Connection, Dialer, Pool, Reply};
use tokio::time::timeout;

use crate::Mode;

/// A front that is alive answers sooner, even during an election.
const SILENCE: Duration = Duration::from_secs(2);

/// One thread's way to the fronts. Like a relay, it keeps to one until that fails, and then moves to the next.
pub(crate) struct Route {
    dialer: Dialer,
    fronts: Vec<Front>,
    current: Cell<usize>,
}

struct Front {
    address: String,
    pool: Option<Pool>,
}

impl Route {
    pub fn new(mode: Mode, dialer: Dialer, addresses: Vec<String>) -> Self {
        let front = |address| Front { address, pool: (mode == Mode::Pooled).then(|| Pool::new(1)) };
        Self { dialer, fronts: addresses.into_iter().map(front).collect(), current: Cell::new(0) }
    }

    /// Makes `call` on the shared connection, or else on the check-in's `own`, which it opens if need be.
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
        let tried = self.current.get();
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
        match (&self.pool, own) {
            (Some(pool), _) => pool.call(dialer, &self.address, call).await,
            (None, Some(connection)) => connection.call(call).await,
            (None, own) => own.insert(dialer.open(&self.address).await?).call(call).await,
        }
    }
}
