//! Whether an app would accept the endorsements that an offer names.

use std::collections::BTreeSet;

use protocol::{Catalog, CheckedOffer, EndorserKey, Endorsers, Subject, Unendorsed};
use serde::{Deserialize, Serialize};

/// Each build and chip that an offer relies on, and who vouches for it in the endorsements that the offer names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NamedSigners(Vec<(Subject, BTreeSet<EndorserKey>)>);

impl NamedSigners {
    /// Those of a logged `offer`.
    pub fn of(offer: &CheckedOffer, catalog: &Catalog) -> Self {
        let signers = |subject| {
            let named = offer.offer().endorsements.iter().map(|id| &catalog.endorsements()[id]);
            let covering = named.filter(|it| it.covers(subject, offer.slots().start.day()));
            (subject, covering.map(|it| it.endorser).collect())
        };
        let subjects: BTreeSet<_> = offer.keys().iter().flat_map(|key| key.subjects()).collect();
        Self(subjects.into_iter().map(signers).collect())
    }

    /// Fails if a phone that heeds `app` would refuse any of the offer's keys.
    pub fn require(&self, app: &Endorsers) -> Result<(), Unendorsed> {
        self.0.iter().try_for_each(|(subject, signers)| {
            let (found, quorum) = (signers.iter().filter(|key| app.includes(key)).count(), app.quorum.max(1));
            if found >= quorum { Ok(()) } else { Err(Unendorsed { subject: *subject, found, quorum }) }
        })
    }
}
