//! All that the log's entries show by themselves. No I/O.
//!
//! The auditor and the console's Transparency page both report a [`Review`], so they cannot disagree about an entry.

use std::collections::BTreeSet;

use protocol::{Catalog, Endorsers, Ignored, OfferError};
use segment::Round;
use serde::Serialize;

use crate::{Fault, Finding, FormerEndorser, Reader, admission::Admission, endorsements, exposure};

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

impl Review {
    /// Judges every entry of `catalog`.
    pub fn of(catalog: &Catalog, endorsers: &Endorsers) -> Self {
        Self::with_former(catalog, endorsers, &[])
    }

    /// The same, for a deployment that has replaced the `former` endorsers.
    pub fn with_former(catalog: &Catalog, endorsers: &Endorsers, former: &[FormerEndorser]) -> Self {
        let (admission, readers) = (Admission::of(catalog), exposure::readers(catalog));
        let notes = oddities(catalog, &readers).into_iter().chain(admission.notes).collect();
        let mut review = Self { readers, notes, findings: admission.findings };
        review.findings.extend(endorsements::unendorsed_offers(catalog, endorsers, former));
        for (&index, why) in catalog.ignored() {
            // Enclaves and phones pass over the records about segments, which bear on no privacy.
            match Round::decode(&catalog.entries()[index as usize]) {
                Ok(Some(_)) => {}
                Ok(None) => review.add_ignored(catalog, index, why),
                Err(newer) => review.findings.push(Fault::BadEntry.because(newer).at(index)),
            }
        }
        review.findings.sort_by_key(|finding| finding.entry);
        review
    }

    fn add_ignored(&mut self, catalog: &Catalog, index: u64, why: &Ignored) {
        let readers = exposure::readers_under_ignored_offer(catalog, index);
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
