//! Whether an app would accept the endorsements that an offer names.

use std::collections::BTreeSet;

use protocol::{Catalog, CheckedOffer, EndorserKey, Endorsers, Hash, Subject, Unendorsed};
use serde::{Deserialize, Serialize};

/// An app may heed so few endorsers for a while, whatever the quorum was before and is now.
pub const USUAL_QUORUM: usize = 2;

/// Whether any phone may have sent to `build` under a logged `offer`. Phones count only the endorsements that an offer names.
/// Today's `endorsers` are no guide to whose those must be, since phones may have heeded others.
pub fn had_quorum(catalog: &Catalog, endorsers: &Endorsers, offer: &CheckedOffer, build: Hash) -> bool {
    let fewest = endorsers.quorum.min(catalog.trust().chip_endorsers.quorum).clamp(1, USUAL_QUORUM);
    signers(offer, catalog, Subject::Build(build)).len() >= fewest
}

fn signers(offer: &CheckedOffer, catalog: &Catalog, subject: Subject) -> BTreeSet<EndorserKey> {
    let named = offer.offer().endorsements.iter().map(|id| &catalog.endorsements()[id]);
    named.filter(|it| it.covers(subject, offer.slots().start.day())).map(|it| it.endorser).collect()
}

/// Each build and chip that an offer relies on, and who vouches for it in the endorsements that the offer names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NamedSigners(Vec<(Subject, BTreeSet<EndorserKey>)>);

impl NamedSigners {
    /// Those of a logged `offer`.
    pub fn of(offer: &CheckedOffer, catalog: &Catalog) -> Self {
        let subjects: BTreeSet<_> = offer.keys().iter().flat_map(|key| key.subjects()).collect();
        Self(subjects.into_iter().map(|subject| (subject, signers(offer, catalog, subject))).collect())
    }

    /// Fails if a phone that heeds `app` would refuse any of the offer's keys.
    pub fn require(&self, app: &Endorsers) -> Result<(), Unendorsed> {
        self.0.iter().try_for_each(|(subject, signers)| {
            let (found, quorum) = (signers.iter().filter(|key| app.includes(key)).count(), app.quorum.max(1));
            if found >= quorum { Ok(()) } else { Err(Unendorsed { subject: *subject, found, quorum }) }
        })
    }
}
