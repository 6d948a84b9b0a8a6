//! What ships inside the app, and so is beyond the operator's reach.

use std::sync::Arc;

use protocol::Trust;
use tlog::Hash;

use crate::{Limits, cache::Cache};

/// The roots of trust and the phone's limits. Cloning it is cheap.
#[derive(Clone)]
pub struct Config(Arc<Parts>, UsesRelay);

type UsesRelay = bool;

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
        Self(self.0, true)
    }

    /// Whether it is [for such a phone](Self::through_relay).
    pub fn uses_relay(&self) -> bool {
        self.1
    }

    /// The roots of trust.
    pub fn trust(&self) -> &Trust {
        &self.0.trust
    }

    /// The limits.
    pub fn limits(&self) -> &Limits {
        &self.0.limits
    }

    pub(crate) fn digest(&self) -> &Hash {
        &self.0.digest
    }

    pub(crate) fn cache(&self) -> &Cache {
        &self.0.cache
    }

    pub(crate) fn discloses(&self) -> bool {
        self.0.discloses
    }

    fn of(trust: Trust, limits: Limits, cache: Cache, discloses: bool) -> Self {
        Self(Arc::new(Parts { digest: trust.digest(), trust, limits, cache, discloses }), false)
    }
}
