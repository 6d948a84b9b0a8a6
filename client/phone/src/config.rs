//! What ships inside the app, and so is beyond the operator's reach.

use std::sync::Arc;

use protocol::{Endorsers, Trust};
use tlog::Hash;

use crate::{Clock, Limits, Schema, cache::Cache, pace::SystemClock};

/// The roots of trust, the endorsers and the phone's limits. Cloning it is cheap.
#[derive(Clone)]
pub struct Config {
    parts: Arc<Parts>,
    encapsulates: bool,
    discloses: bool,
    is_persistent: bool,
    inquires: bool,
    /// Only a simulated phone can know that.
    is_first_installation: bool,
    notices_restores: bool,
    loads_models: bool,
    schema: Option<Arc<Schema>>,
    /// What hides the time that private work takes. Without one, the sizes of files are not hidden either.
    clock: Option<Arc<dyn Clock>>,
}

struct Parts {
    trust: Trust,
    digest: Hash,
    endorsers: Endorsers,
    limits: Limits,
    cache: Cache,
}

impl Config {
    /// For a real phone.
    pub fn new(trust: Trust, endorsers: Endorsers, limits: Limits) -> Self {
        Self::of(trust, endorsers, limits, Cache::default(), false)
    }

    /// For a real phone that shows its owner what it sends. It keeps a [`Disclosure`](crate::Disclosure), in
    /// the clear, beside its pending upload.
    // Off by default in this crate, since it keeps counts in the clear, and only an app that shows them has a use for
    // that. Turn it on for such an app, as the SDK does. The gain to the owner was not measured. See journal/sdk.md.
    pub fn disclosing(trust: Trust, endorsers: Endorsers, limits: Limits) -> Self {
        Self::of(trust, endorsers, limits, Cache::default(), true)
    }

    /// For simulated phones. Those opened with clones of the result check each distinct signature and job once
    /// between them, and keep one copy of the checkpoints and entries that they have in common. They are
    /// [`unhidden`](Self::unhidden).
    pub fn shared(trust: Trust, endorsers: Endorsers, limits: Limits) -> Self {
        Self::of(trust, endorsers, limits, Cache::remembering(), false).unhidden()
    }

    /// For a simulated phone, which never waits and pads no file. **The times of its requests give its warnings away.**
    /// It is a [`first_installation`](Self::first_installation) too, and is neither [`persistent`](Self::persistent)
    /// nor [`inquiring`](Self::inquiring).
    pub fn unhidden(self) -> Self {
        Self { clock: None, is_persistent: false, inquires: false, ..self.first_installation() }
    }

    /// For a simulated phone that makes the most of each check-in, as every real one does, since its next turn may be a day
    /// away. It sends an unanswered upload twice more, and after an earlier day's receipt it goes on to today's upload.
    pub fn persistent(self) -> Self {
        Self { is_persistent: true, ..self }
    }

    /// For a simulated phone that asks for the verdict on an upload that gets no receipt, as every real one does. Any other
    /// gives it up with its key.
    pub fn inquiring(self) -> Self {
        Self { inquires: true, ..self }
    }

    /// For a simulated phone that has never had the app before, and so may answer jobs that are already running.
    /// Its user has opted in.
    pub fn first_installation(self) -> Self {
        Self { is_first_installation: true, ..self }
    }

    /// For storage that cannot tell whether it [holds a copy](crate::Storage::holds_a_copy), as in a browser. Its meter may
    /// have gone back at any time, so the phone sends only what a job's budget pays for on every day.
    pub fn blind_to_restores(self) -> Self {
        Self { notices_restores: false, ..self }
    }

    /// For an app that cannot load a logged model. It skips rollouts, since it would run the same model in either arm.
    pub fn without_models(self) -> Self {
        Self { loads_models: false, ..self }
    }

    /// For a simulated phone that keeps a [`Disclosure`](crate::Disclosure) too.
    pub fn with_disclosures(self) -> Self {
        Self { discloses: true, ..self }
    }

    /// With another clock than the system's for the fixed times that private work takes.
    pub fn with_clock(self, clock: Arc<dyn Clock>) -> Self {
        Self { clock: Some(clock), ..self }
    }

    /// For a phone whose relay is not to see its uploads' headers or receipts. It sends uploads only by Oblivious HTTP,
    /// to the gateway's key in an offer that it has verified. If the offer has none, it sends nothing.
    // Off by default, since what it hides does not depend on the counts, and the servers then spent 447 to 471 µs on a
    // check-in, against 262 to 290. The gain in privacy was not measured. Turn it on if the relay must not learn even a
    // header, a verdict or a retry. See journal/bundles.md.
    pub fn encapsulating(self) -> Self {
        Self { encapsulates: true, ..self }
    }

    /// For an app that records by `schema`. The phone then skips a job that reads a table or a column which the schema
    /// lacks. Otherwise it would count its rows as failing that column's tests, and so skew the job's rates.
    pub fn with_schema(self, schema: Schema) -> Self {
        Self { schema: Some(schema.into()), ..self }
    }

    /// The app's schema, if it gave one.
    pub fn schema(&self) -> Option<&Schema> {
        self.schema.as_deref()
    }

    /// The roots of trust.
    pub fn trust(&self) -> &Trust {
        &self.parts.trust
    }

    /// Whose endorsements a build needs.
    pub fn endorsers(&self) -> &Endorsers {
        &self.parts.endorsers
    }

    /// The limits.
    pub fn limits(&self) -> &Limits {
        &self.parts.limits
    }

    /// Whether the library fills in a column of this built-in name. A schema may have taken it for one of the app's own.
    pub(crate) fn fills_in(&self, column: &str) -> bool {
        self.schema().is_none_or(|schema| schema.fills_in(column))
    }

    pub(crate) fn digest(&self) -> &Hash {
        &self.parts.digest
    }

    pub(crate) fn cache(&self) -> &Cache {
        &self.parts.cache
    }

    pub(crate) fn encapsulates(&self) -> bool {
        self.encapsulates
    }

    pub(crate) fn is_persistent(&self) -> bool {
        self.is_persistent
    }

    pub(crate) fn inquires(&self) -> bool {
        self.inquires
    }

    pub(crate) fn is_first_installation(&self) -> bool {
        self.is_first_installation
    }

    pub(crate) fn notices_restores(&self) -> bool {
        self.notices_restores
    }

    pub(crate) fn loads_models(&self) -> bool {
        self.loads_models
    }

    pub(crate) fn clock(&self) -> Option<&dyn Clock> {
        self.clock.as_deref()
    }

    pub(crate) fn discloses(&self) -> bool {
        self.discloses
    }

    fn of(trust: Trust, endorsers: Endorsers, limits: Limits, cache: Cache, discloses: bool) -> Self {
        let parts = Arc::new(Parts { digest: trust.digest(), trust, endorsers, limits, cache });
        Self {
            parts,
            encapsulates: false,
            discloses,
            is_persistent: true,
            inquires: true,
            is_first_installation: false,
            notices_restores: true,
            loads_models: true,
            schema: None,
            clock: Some(Arc::new(SystemClock::default())),
        }
    }
}
