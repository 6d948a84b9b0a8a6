//! One attempt's calls, with their timeout.

use std::time::Duration;

use ohttp_codec::KeyConfig;
use phone::{Outcome, Phone, Refusal, Step, Storage};
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout, timeout_at};

use super::{Call, Connection, Dialer, Pool, Reply};

/// One attempt's way to a front. Once a call has failed it carries no more, so an attempt times out only once.
pub struct Line<'a> {
    dialer: &'a Dialer,
    address: &'a str,
    timeout: Duration,
    /// Servers that would do as well, and how long each but the last has to take a connection.
    failover: (&'a [String], Duration),
    pool: Option<&'a Pool>,
    gateway: Option<KeyConfig>,
    connection: Option<Connection>,
    broken: bool,
}

impl Dialer {
    /// A line to the server at `address`, which is `host:port`. It connects for its first call, and waits `timeout`
    /// for each answer.
    pub fn line<'a>(&'a self, address: &'a str, timeout: Duration) -> Line<'a> {
        Line {
            dialer: self,
            address,
            timeout,
            failover: (&[], timeout),
            pool: None,
            gateway: None,
            connection: None,
            broken: false,
        }
    }
}

impl<'a> Line<'a> {
    /// Borrows from `pool`, if there is one, in place of a connection of its own.
    pub fn through(self, pool: Option<&'a Pool>) -> Self {
        Self { pool, ..self }
    }

    /// Dials the other `servers`, in a random order, whenever one has taken no connection within `patience`.
    pub fn failing_over(self, servers: &'a [String], patience: Duration) -> Self {
        Self { failover: (servers, patience), ..self }
    }

    /// Encapsulates each bare upload to `gateway`, if there is one, and opens the answer.
    pub fn wrapping(self, gateway: Option<KeyConfig>) -> Self {
        Self { gateway, ..self }
    }

    /// Whether a call has failed.
    pub fn is_broken(&self) -> bool {
        self.broken
    }

    /// Fails the line from now on.
    pub fn hang_up(&mut self) {
        (self.connection, self.broken) = (None, true);
    }

    /// Connects now, unless the line is connected, broken or shared.
    pub async fn connect(&mut self) {
        if self.connection.is_none() && !self.broken && self.pool.is_none() {
            let (servers, patience) = self.failover;
            let mut others = Vec::from_iter(servers.iter().filter(|it| *it != self.address));
            others.shuffle(&mut rand::rng());
            loop {
                let wait = if others.is_empty() { self.timeout } else { patience };
                self.connection =
                    timeout(wait, self.dialer.open(self.address)).await.ok().and_then(Result::ok);
                let Some(next) = others.pop().filter(|_| self.connection.is_none()) else { break };
                self.address = next;
            }
            self.broken = self.connection.is_none();
        }
    }

    /// One request. `None` after an error or a timeout.
    pub async fn call(&mut self, call: Call) -> Option<Reply> {
        let Some(gateway) = self.gateway.filter(|_| matches!(call, Call::Upload { .. })) else {
            return self.call_as_it_is(call).await;
        };
        let (sealed, exchange) = gateway.encapsulate(&call.inner())?;
        Some(self.call_as_it_is(Call::encapsulated(sealed)).await?.opened_by(&exchange))
    }

    async fn call_as_it_is(&mut self, call: Call) -> Option<Reply> {
        let spread = match call {
            Call::Get(_) | Call::Token { .. } => Duration::ZERO,
            Call::Upload { spread, .. } | Call::Encapsulated { spread, .. } => spread,
        };
        let deadline = Instant::now() + self.timeout + spread;
        self.connect().await;
        let reply = match (self.pool, &mut self.connection) {
            (Some(pool), _) if !self.broken => {
                timeout_at(deadline, pool.call(self.dialer, self.address, call)).await
            }
            (_, Some(connection)) => timeout_at(deadline, connection.call(call)).await,
            _ => return None,
        };
        let reply = reply.ok().and_then(Result::ok);
        if reply.is_none() {
            self.hang_up();
        }
        reply
    }

    /// Carries a check-in or a refresh from its first `step` to its end.
    pub async fn carry<S: Storage>(
        &mut self,
        phone: &mut Phone<S>,
        mut step: Step,
    ) -> Result<Outcome, Refusal> {
        loop {
            let requests = match step {
                Step::Send(requests) => requests,
                Step::Done(outcome) => return Ok(outcome),
            };
            let mut responses = Vec::new();
            for request in requests {
                responses.push(self.call(request.into()).await.and_then(Reply::for_phone));
            }
            step = phone.resume(responses)?;
        }
    }
}
