//! All that the log's entries show by themselves. No I/O.
//!
//! The auditor and the console's Transparency page both report a [`Review`], so they cannot disagree about an entry.

use std::collections::BTreeSet;

use log_copy::LogCopy;
use protocol::{Catalog, Endorsers, Entry, Hash, Ignored, OfferError, PublicKey, Slots, decode, encode};
use segment::Round;
use serde::{Deserialize, Serialize};

use crate::{Fault, Finding, FormerEndorser, Reader, admission::Admission, closes, endorsements, exposure};

/// The verdict on a log's entries.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Review {
    /// Every build that any logged key names as a reader.
    pub readers: Vec<Reader>,
    /// What is odd but harms nobody, or has an innocent cause.
    pub notes: Vec<String>,
    /// Empty if the audit passed.
    pub findings: Vec<Finding>,
}

/// The verdict on a log's first entries, from which a review can go on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reviewed {
    size: u64,
    /// The hash of the endorsers that it went by.
    heeded: Hash,
    /// Those with genuine quotes.
    pub(crate) keys: BTreeSet<PublicKey>,
    readers: Vec<Reader>,
    notes: Vec<String>,
    findings: Vec<Finding>,
}

impl Review {
    /// Judges every entry of `catalog`.
    pub fn of(catalog: &Catalog, endorsers: &Endorsers) -> Self {
        Self::with_former(catalog, endorsers, &[])
    }

    /// The same, for a deployment that has replaced the `former` endorsers.
    pub fn with_former(catalog: &Catalog, endorsers: &Endorsers, former: &[FormerEndorser]) -> Self {
        Reviewed::default().extended(&catalog.into(), endorsers, former).review(catalog)
    }
}

impl Reviewed {
    /// How many entries it has judged.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// With the later entries of `log`, which has forgotten nothing since it had this size.
    pub fn extended(&self, log: &LogCopy, endorsers: &Endorsers, former: &[FormerEndorser]) -> Self {
        let (admission, readers) =
            (Admission::of(&log.catalog), exposure::readers(log, self.size, &self.readers));
        let mut next =
            Self { size: log.tree.size(), heeded: digest(endorsers, former), readers, ..self.clone() };
        next.keys.extend(log.catalog.keys().map(|key| key.public));
        next.notes.extend(admission.notes.into_iter().filter(|note| !self.notes.contains(note)));
        let found = admission.findings.into_iter().chain(endorsements::unendorsed_offers(
            &log.catalog,
            endorsers,
            former,
        ));
        next.findings.extend(found.filter(|finding| finding.entry >= Some(self.size)));
        next.findings.extend(closes::contradictions(log, self.size));
        for (&index, why) in log.ignored().range(self.size..) {
            match Round::decode(&log.entries().get(index).unwrap_or_default()) {
                Ok(_) => next.add_ignored(log, index, why),
                Err(newer) => next.findings.push(Fault::BadEntry.because(newer).at(index)),
            }
        }
        next.findings.sort_by_key(|finding| finding.entry);
        next
    }

    /// For people. `catalog` is of the same entries.
    pub fn review(&self, catalog: &Catalog) -> Review {
        let notes = oddities(catalog, &self.readers).into_iter().chain(self.notes.clone()).collect();
        Review { readers: self.readers.clone(), notes, findings: self.findings.clone() }
    }

    /// Whether going on from here must find the same as a review from the start. It need not if a later entry has anything to
    /// do with what `log` has forgotten, or if a later endorsement could clear an old finding.
    pub(crate) fn is_enough_for(
        &self,
        log: &LogCopy,
        endorsers: &Endorsers,
        former: &[FormerEndorser],
    ) -> bool {
        let (catalog, horizon) = (&log.catalog, log.catalog.horizon());
        // An offer is held against all that named its issuer keys ahead of it.
        let first_run = |day| catalog.trust().days_per_token.runs_offered(day).next();
        let is_recent = |entry: Entry| match entry {
            Entry::Key(key) if self.keys.contains(&key.terms.public) => catalog
                .key(&key.terms.public)
                .and_then(|(_, id)| log.index_of(&id))
                .is_some_and(|at| at < self.size),
            Entry::Offer(offer) => {
                catalog.trust().days_per_token.runs_offered(horizon.day()).last()
                    < first_run(offer.slots.start.day())
            }
            Entry::Watermark(_) => true,
            entry => {
                Some(catalog.span(&entry)).is_some_and(|span| span == Slots::ALL || horizon <= span.start)
            }
        };
        let at = |index: &u64| decode(&log.entries().get(*index)?).ok();
        self.heeded == digest(endorsers, former)
            && self.findings.iter().all(|finding| finding.fault != Fault::Unendorsed)
            && (self.size..log.tree.size()).filter_map(|index| at(&index)).all(is_recent)
            && log.ignored().range(self.size..).all(|(index, _)| matches!(at(index), Some(Entry::Release(_))))
    }

    fn add_ignored(&mut self, log: &LogCopy, index: u64, why: &Ignored) {
        let readers = exposure::readers_under_ignored_offer(log, index);
        if !readers.is_empty() {
            let readers: Vec<_> = readers.iter().map(|reader| reader.short()).collect();
            let detail = format!(
                "phones can send uploads under this offer to build {}, although it has no effect: {why}",
                readers.join(" and build ")
            );
            return self.findings.push(Fault::HiddenOffer.because(detail).at(index));
        }
        let fault = match why {
            // Races and restarts cause these, as when two leaders each log a release.
            Ignored::Conflict(_) => return self.notes.push(format!("entry {index} has no effect: {why}")),
            Ignored::Offer(OfferError::UnloggedReader(_)) => Fault::UnloggedBuild,
            Ignored::Key(_) | Ignored::Chip(_) => Fault::BadKey,
            Ignored::Malformed(_) | Ignored::Job(_) | Ignored::Endorsement(_) | Ignored::Offer(_) => {
                Fault::BadEntry
            }
        };
        self.findings.push(fault.because(why).at(index));
    }
}

fn digest(endorsers: &Endorsers, former: &[FormerEndorser]) -> Hash {
    Hash::of(&encode(&(endorsers, Vec::from_iter(former.iter().map(|it| (it.key, it.last_day))))))
}

fn oddities(catalog: &Catalog, readers: &[Reader]) -> BTreeSet<String> {
    let mut notes = BTreeSet::new();
    if catalog.trust().no_noise_jobs {
        notes.insert("this is a test deployment: it allows jobs without noise".to_owned());
    }
    // A group's first keys are logged before its build is published. Only an offer of them is a fault.
    for reader in readers.iter().filter(|reader| !reader.published) {
        let build = reader.measurement.short();
        notes.insert(format!("a key may be read by build {build}, which is not published"));
    }
    let mut versions = BTreeSet::new();
    for model in catalog.models().values().filter(|model| !versions.insert(model.version)) {
        notes.insert(format!("several models claim version {}", model.version));
    }
    notes
}
