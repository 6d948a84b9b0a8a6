//! What the endorsers have vouched for, and whether the operator has offered anything else. No I/O.

use std::{collections::BTreeSet, sync::Arc};

use protocol::{Catalog, CheckedOffer, Day, EndorserKey, Endorsers, Slot, Slots, Subject};
use serde::Serialize;

use crate::{Fault, Finding};

/// One of the endorsers whom the audit trusts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Endorser {
    /// As `endorsers.toml` names it.
    pub name: String,
    /// Its public key.
    pub key: EndorserKey,
    /// The builds and chips that its unexpired endorsements list.
    pub subjects: BTreeSet<Subject>,
    /// The last day of the one that lasts longest. `None` if it has logged none.
    pub last_day: Option<Day>,
}

impl Endorser {
    /// What the log says of each of `endorsers`, as of `today`.
    pub fn all(catalog: &Catalog, endorsers: &Endorsers, today: Day) -> Vec<Self> {
        let describe = |(name, key): (&String, &EndorserKey)| {
            let own = || catalog.endorsements().values().filter(|endorsement| endorsement.endorser == *key);
            let unexpired = own().filter(|endorsement| endorsement.last_day >= today);
            Self {
                name: name.clone(),
                key: *key,
                subjects: unexpired.flat_map(|endorsement| &endorsement.subjects).copied().collect(),
                last_day: own().map(|endorsement| endorsement.last_day).max(),
            }
        };
        endorsers.keys.iter().map(describe).collect()
    }
}

/// An endorser who has been replaced, and whose word counted in its time.
#[derive(Clone, Copy, Debug)]
pub struct FormerEndorser {
    /// Its public key.
    pub key: EndorserKey,
    /// The last day on which any app heeded it.
    pub last_day: Day,
}

/// Each offer of a key that lacked a quorum of endorsers when the offer was logged. Phones refuse those.
///
/// The past must not fail because an endorser has been replaced since. So every earlier endorsement counts here, and not
/// only those that the offer names, and the `former` endorsers count for their days. Even without that list, an offer
/// passes if it had a quorum of some keys, and the present endorsers have signed for the same subject by then or since.
pub(crate) fn unendorsed_offers(
    catalog: &Catalog,
    endorsers: &Endorsers,
    former: &[FormerEndorser],
) -> Vec<Finding> {
    let logged: Vec<_> = catalog.endorsements().iter().map(|(id, it)| (catalog.index_of(id), it)).collect();
    let offers = catalog.offers_during(Slots { start: Slot(0), end: Slot(u32::MAX) });
    let fault_of = |offer: &Arc<CheckedOffer>| {
        let (index, day) = (catalog.index_of(&offer.id())?, offer.slots().start.day());
        let earlier =
            || logged.iter().filter(|(at, _)| *at < Some(index)).map(|(_, endorsement)| *endorsement);
        let mut heeded = endorsers.clone();
        heeded
            .keys
            .extend(former.iter().filter(|it| day <= it.last_day).map(|it| (it.key.0.to_string(), it.key)));
        let is_borne_out = |subject: &Subject| {
            let then = earlier().filter(|it| it.covers(*subject, day));
            let since = logged
                .iter()
                .map(|(_, it)| *it)
                .filter(|it| it.last_day >= day && it.subjects.contains(subject));
            let then: BTreeSet<_> = then.map(|it| it.endorser).collect();
            let since: BTreeSet<_> =
                since.map(|it| it.endorser).filter(|key| endorsers.includes(key)).collect();
            then.len().min(since.len()) >= endorsers.quorum.max(1)
        };
        let subjects: BTreeSet<_> = offer.keys().iter().flat_map(|key| key.subjects()).collect();
        let lack = subjects.into_iter().find_map(|subject| {
            heeded.require(subject, day, earlier()).err().filter(|_| !is_borne_out(&subject))
        })?;
        Some(
            Fault::Unendorsed.because(format!("phones refuse a key of this offer, because {lack}")).at(index),
        )
    };
    offers.filter_map(fault_of).collect()
}
