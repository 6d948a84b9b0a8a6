//! What ships inside the app, and so is beyond the operator's reach.

use std::sync::Arc;

use protocol::Trust;
use tlog::Hash;

use crate::{Limits, cache::Cache};

/// The roots of trust and the phone's limits. Cloning it is cheap.
#[derive(Clone)]
pub struct Config(Arc<Parts>);

struct Parts {
    trust: Trust,
    digest: Hash,
    limits: Limits,
    cache: Cache,
}

impl Config {
    /// For a real phone.
    pub fn new(trust: Trust, limits: Limits) -> Self {
        Self(Arc::new(Parts { digest: trust.digest(), trust, limits, cache: Cache::default() }))
    }

    /// For simulated phones. Those opened with clones of the result check each distinct signature and job once
    /// between them, and keep one copy of the checkpoints and entries that they have in common.
    pub fn shared(trust: Trust, limits: Limits) -> Self {
        Self(Arc::new(Parts { digest: trust.digest(), trust, limits, cache: Cache::remembering() }))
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
}
