//! Whether each event counts at most once, though a phone may put it in several uploads.

use crate::{
    evidence::Evidence,
    fates::Fate,
    findings::{Check, Findings, Span},
};

/// An upload and the seven that may carry it. One that never left the phone can have counted nothing, so it is not among them.
const MOST_UPLOADS: usize = 8;

pub fn judge(evidence: &Evidence, fates: &[Fate], findings: &mut Findings) {
    let mut uploads_with = Vec::from_iter(evidence.uploads.iter().map(|it| usize::from(it.attempts > 0)));
    for upload in evidence.uploads.iter().filter(|upload| upload.phone.is_some()) {
        if upload.carries.is_empty() {
            findings.case(Check::EventsCountedOnce, true, String::new);
        }
        for &place in &upload.carries {
            let earlier = &evidence.uploads[place];
            uploads_with[place] += usize::from(upload.attempts > 0);
            let fault = if fates[place] == Fate::Counts {
                Some("counted")
            } else if earlier.attempts > 0 && earlier.refused_ms.is_none() {
                Some("was sent, and never refused")
            } else {
                (uploads_with[place] > MOST_UPLOADS)
                    .then_some("had its events in eight uploads that left already")
            };
            findings.case_during(
                Span(earlier.at_ms, upload.at_ms),
                Check::EventsCountedOnce,
                fault.is_none(),
                || {
                    let (later, earlier, fault) = (upload.serial, earlier.serial, fault.unwrap_or_default());
                    format!("upload {later} carries the events of upload {earlier}, which {fault}")
                },
            );
        }
    }
}
