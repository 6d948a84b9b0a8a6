//! How a check-in's two requests travel, in each [`Mode`].

use std::io;

use fleet::https::{Call, Connection, Dialer, Pool, Reply};

use crate::Mode;

/// One thread's way to one front.
pub(crate) struct Route {
    dialer: Dialer,
    address: String,
    pool: Option<Pool>,
}

impl Route {
    pub fn new(mode: Mode, dialer: Dialer, address: String) -> Self {
        Self { dialer, address, pool: (mode == Mode::Pooled).then(|| Pool::new(1)) }
    }

    /// Makes `call` on the shared connection, or else on the check-in's `own`, which it opens if need be.
    pub async fn call(&self, own: &mut Option<Connection>, call: Call) -> io::Result<Reply> {
        match (&self.pool, own) {
            (Some(pool), _) => pool.call(&self.dialer, &self.address, call).await,
            (None, Some(connection)) => connection.call(call).await,
            (None, own) => own.insert(self.dialer.open(&self.address).await?).call(call).await,
        }
    }
}
