//! Which endorsements an offer names.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{Catalog, CheckedEndorsement, Day, EndorserKey, Endorsers, Hash, Subject};

/// The ids of a few logged endorsements that give each of `subjects` a quorum on `day`, as far as any can.
///
/// A phone downloads and verifies an endorsement only when its offer first names it. So this keeps to those that
/// are named already until they expire, although endorsers log newer ones every week.
pub fn choose(catalog: &Catalog, endorsers: &Endorsers, subjects: &BTreeSet<Subject>, day: Day) -> Vec<Hash> {
    let last_offer = |day: Day| catalog.offers_during(day.slots()).next_back();
    let offers = [Day(day.0.saturating_sub(1)), day].into_iter().filter_map(last_offer);
    let named: BTreeSet<_> = offers.flat_map(|offer| &offer.offer().endorsements).collect();

    let mut signers: BTreeMap<Subject, BTreeSet<EndorserKey>> =
        subjects.iter().map(|subject| (*subject, BTreeSet::new())).collect();
    let mut chosen = BTreeSet::new();
    loop {
        let helps = |endorsement: &CheckedEndorsement, subject: &Subject, so_far: &BTreeSet<EndorserKey>| {
            so_far.len() < endorsers.quorum
                && !so_far.contains(&endorsement.endorser)
                && endorsement.covers(*subject, day)
        };
        let candidates = catalog.endorsements().iter().filter(|(_, it)| endorsers.includes(&it.endorser));
        let ranked = candidates.map(|(id, endorsement)| {
            let helped = signers.iter().filter(|(subject, so_far)| helps(endorsement, subject, so_far));
            ((helped.count(), named.contains(id), endorsement.last_day, *id), endorsement)
        });
        let Some(((1.., _, _, id), best)) = ranked.max_by_key(|(rank, _)| *rank) else {
            return chosen.into_iter().collect();
        };
        for (_, so_far) in signers.iter_mut().filter(|(subject, so_far)| helps(best, subject, so_far)) {
            so_far.insert(best.endorser);
        }
        chosen.insert(id);
    }
}
