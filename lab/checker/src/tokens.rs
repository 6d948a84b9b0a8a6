//! Anonymous tokens: one for each account and day, and no upload counted without one of its own.

use std::collections::HashMap;

use crate::{
    evidence::{Evidence, Upload},
    findings::{Check, Findings, Span},
    history::{BadToken, Logged, SLOTS_PER_DAY},
};

pub fn judge(evidence: &Evidence, findings: &mut Findings) {
    for upload in evidence.uploads.iter().filter(|upload| upload.attempts > 0) {
        let (serial, span) = (upload.serial, Span(upload.at_ms, upload.done_ms));
        if let Some(token) = barred_by(evidence, upload) {
            let holds = !upload.saved || first_use_at_its_shard(evidence, upload).is_some();
            findings.case_during(span, Check::BadTokensRefused, holds, || {
                format!("upload {serial} was saved, though its token was {token:?}")
            });
        } else if upload.bad_token.is_some() && upload.saved {
            findings.excuse(format!(
                "upload {serial} was saved with a spent token, since its group lost its disks"
            ));
        } else if upload.bad_token.is_none() && (upload.refused_ms.is_some() || !evidence.issued.is_empty()) {
            // Whether it had come too late is judged with the closes.
            let holds = upload.refused_ms.is_none() || !upload.saved;
            findings.case_during(span, Check::GoodTokensAccepted, holds, || {
                format!("upload {serial} was both saved and refused, though its token was good and its own")
            });
        }
    }
    let mut latest = HashMap::new();
    for issued in &evidence.issued {
        let earlier = latest.insert((issued.account, issued.day), issued).unwrap_or(issued);
        let span = Span(earlier.sent_ms, issued.done_ms);
        let holds = earlier.request == issued.request && earlier.signature == issued.signature;
        findings.case_during(span, Check::OneTokenADay, holds, || {
            format!("account {} got two different signatures for day {}", issued.account, issued.day)
        });
    }
}

/// Why `upload` must not count, if it must not.
pub fn barred_by(evidence: &Evidence, upload: &Upload) -> Option<BadToken> {
    let forgotten = |first: usize| is_forgotten(evidence, &evidence.uploads[first], upload);
    upload.bad_token.filter(|token| !(*token == BadToken::Spent && upload.spent_by.is_some_and(forgotten)))
}

/// The other use of `upload`'s token, if a shard took both for one slot. Exactly one of the two counts, and it may be either.
pub fn tied_with<'a>(evidence: &'a Evidence, upload: &Upload) -> Option<&'a Upload> {
    let second = upload.reused_by.map(|place| &evidence.uploads[place]);
    let second = second.filter(|second| first_use_at_its_shard(evidence, second).is_some());
    // Of three uses only two are tied, and the other must not count.
    let is_its_first =
        |first: &&Upload| first.reused_by.is_some_and(|it| evidence.uploads[it].serial == upload.serial);
    let other = first_use_at_its_shard(evidence, upload).filter(is_its_first).or(second)?;
    let may_count = |it: &Upload| it.saved || it.may_have_arrived && it.refused_ms.is_none();
    (other.slot == upload.slot && may_count(upload) && may_count(other)).then_some(other)
}

/// A shard learns of a token's second use only when it counts the slot, so it may have called that upload saved.
pub fn first_use_at_its_shard<'a>(evidence: &'a Evidence, second: &Upload) -> Option<&'a Upload> {
    let first = &evidence.uploads[second.spent_by.filter(|_| second.bad_token == Some(BadToken::Spent))?];
    let is_shard = evidence.shards.contains(&place(evidence, first).0?);
    (is_shard && place(evidence, first) == place(evidence, second)).then_some(first)
}

/// Its group and its day.
fn place(evidence: &Evidence, upload: &Upload) -> (Option<u32>, u32) {
    (evidence.keys[&upload.key].group, upload.slot / SLOTS_PER_DAY)
}

/// A token is good with one group on one day. That group forgets it only by losing most of its disks between the two uses.
/// A shard forgets it only with a slot, from the first use to before the second, that it has logged as lost.
fn is_forgotten(evidence: &Evidence, first: &Upload, second: &Upload) -> bool {
    if first_use_at_its_shard(evidence, second).is_some() {
        let is_lost = |slot| {
            evidence.entries.iter().any(|entry| {
                matches!(&entry.logged, Logged::Close { public, slots, closing } if closing == "lost"
                    && *public == evidence.keys[&first.key].public
                    && slots.contains(slot))
            })
        };
        // A loss takes the whole of a slot, and so also a first use that came later in it.
        let took_it = |(group, at_ms): &(u32, u64)| {
            evidence.shards.contains(group) && (first.at_ms <= *at_ms || is_lost(first.slot))
        };
        return evidence.groups_lost.iter().any(took_it) && (first.slot..second.slot).any(is_lost);
    }
    let place = |upload| place(evidence, upload);
    let forgot = |(group, at_ms): &(u32, u64)| {
        place(first).0 == Some(*group) && (first.at_ms..=second.done_ms).contains(at_ms)
    };
    place(first) == place(second) && evidence.groups_lost.iter().any(forgot)
}
