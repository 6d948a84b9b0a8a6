//! What ships inside the app, and so is beyond the operator's reach.

use std::sync::Arc;

use protocol::Trust;
use tlog::Hash;

use crate::{Limits, cache::Cache};

/// The roots of trust and the phone's limits. Cloning it is cheap.
#[derive(Clone)]
pub struct Config {
    parts: Arc<Parts>,
    uses_relay: bool,
}

struct Parts {
    trust: Trust,
    digest: Hash,
    limits: Limits,
    cache: Cache,
    discloses: bool,
}

impl Config {
    /// For a real phone.
    pub fn new(trust: Trust, limits: Limits) -> Self {
        Self::of(trust, limits, Cache::default(), false)
    }

    /// For a real phone that shows its owner what it sends. It keeps a [`Disclosure`](crate::Disclosure), in
    /// the clear, beside its pending upload.
    pub fn disclosing(trust: Trust, limits: Limits) -> Self {
        Self::of(trust, limits, Cache::default(), true)
    }

    /// For simulated phones. Those opened with clones of the result check each distinct signature and job once
    /// between them, and keep one copy of the checkpoints and entries that they have in common.
    pub fn shared(trust: Trust, limits: Limits) -> Self {
        Self::of(trust, limits, Cache::remembering(), false)
    }

    /// For a phone whose requests go to a relay. It sends uploads only by Oblivious HTTP, to the gateway's key in an
    /// offer that it has verified. If the offer has none, it sends nothing.
    pub fn through_relay(self) -> Self {
        Self { uses_relay: true, ..self }
    }

    /// The roots of trust.
    pub fn trust(&self) -> &Trust {
        &self.parts.trust
    }

    /// The limits.
    pub fn limits(&self) -> &Limits {
        &self.parts.limits
    }

    pub(crate) fn digest(&self) -> &Hash {
        &self.parts.digest
    }

    pub(crate) fn cache(&self) -> &Cache {
        &self.parts.cache
    }

    pub(crate) fn uses_relay(&self) -> bool {
        self.uses_relay
    }

    pub(crate) fn discloses(&self) -> bool {
        self.parts.discloses
    }

    fn of(trust: Trust, limits: Limits, cache: Cache, discloses: bool) -> Self {
        let parts = Arc::new(Parts { digest: trust.digest(), trust, limits, cache, discloses });
        Self { parts, uses_relay: false }
    }
}
