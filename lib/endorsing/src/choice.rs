//! Which endorsements an offer names, and which a chip shows its peers.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{Catalog, CheckedEndorsement, Day, Endorsement, EndorserKey, Endorsers, Hash, Subject};

/// A named endorsement may be replaced once it has fewer days left than this.
const REPLACE_BELOW_DAYS: u32 = 5;

/// The ids of a few logged endorsements that give each of `subjects` a quorum on `day`, as far as any can.
///
/// A phone downloads and verifies an endorsement only when its offer first names it. So this keeps to those that
/// are named already, although endorsers log newer ones every week. It replaces them shortly before they expire, and
/// one a day, so that no check-in has to carry several.
pub fn choose(catalog: &Catalog, endorsers: &Endorsers, subjects: &BTreeSet<Subject>, day: Day) -> Vec<Hash> {
    let named = worth_keeping(catalog, day);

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

/// The logged endorsements by which aggregators admit `chip` for longest: one each from a quorum of those whom they heed.
pub fn to_show_peers(catalog: &Catalog, chip: Hash) -> Vec<Endorsement> {
    /// They must fit in one message of a TLS handshake, which has 64 KiB.
    const MAX_BYTES: usize = 56 << 10;
    let endorsers = &catalog.trust().chip_endorsers;
    let mut vouching = Vec::from_iter(catalog.endorsements().values());
    vouching.retain(|it| endorsers.includes(&it.endorser) && it.subjects.contains(&Subject::Chip(chip)));
    vouching.retain(|it| protocol::encode(it.signed()).len() < MAX_BYTES / endorsers.quorum.max(1));
    vouching.sort_by_key(|it| std::cmp::Reverse(it.last_day));
    let mut signers = BTreeSet::new();
    let longest = vouching.into_iter().filter(|it| signers.insert(it.endorser)).take(endorsers.quorum.max(1));
    longest.map(|it| it.signed().clone()).collect()
}

/// What the offers for `day` and the day before name, except for the one whose turn it is to be replaced.
fn worth_keeping(catalog: &Catalog, day: Day) -> BTreeSet<&Hash> {
    let named_on = |day: Day| {
        catalog.offers_during(day.slots()).next_back().map_or(&[][..], |it| &it.offer().endorsements)
    };
    let (yesterday, last_day) =
        (named_on(Day(day.0.saturating_sub(1))), |id: &&Hash| catalog.endorsements()[*id].last_day);
    let expiring = yesterday
        .iter()
        .min_by_key(last_day)
        .filter(|id| last_day(id).0 < day.0.saturating_add(REPLACE_BELOW_DAYS));
    yesterday.iter().chain(named_on(day)).filter(|id| Some(*id) != expiring).collect()
}
