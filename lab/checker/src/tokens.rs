//! Anonymous tokens: one for each account and day, and no upload counted without one of its own.

use std::collections::{BTreeMap, HashMap};

use crate::{
    evidence::{Evidence, Upload},
    fates::is_serial,
    findings::{Check, Findings, Span},
    history::{BadToken, Reply, SLOTS_PER_DAY},
    losses::Losses,
};

/// A shard counts later slots past one that it cannot count yet. If the ledger shows that, a token's first use is the one that
/// it met first, and all others must not count.
pub fn put_in_the_ledgers_order(evidence: &mut Evidence) {
    let (losses, uploads) = (Losses::new(evidence), &evidence.uploads);
    let counted_at = |upload: &Upload| {
        let (public, closes) = (&evidence.keys[&upload.key].public, losses.closes());
        let first =
            closes.iter().position(|close| close.public == public && close.slots.contains(upload.slot));
        first.filter(|place| closes[*place].closing == "frozen")
    };
    let mut later_uses = BTreeMap::<usize, Vec<usize>>::new();
    for (place, upload) in uploads.iter().enumerate() {
        if let Some(first) = upload.spent_by.filter(|_| first_use_at_its_shard(evidence, upload).is_some()) {
            later_uses.entry(first).or_default().push(place);
        }
    }
    let mut changes = Vec::new();
    for (first, later) in later_uses {
        let overtakes = |upload: &Upload| {
            let closes = counted_at(upload).zip(counted_at(&uploads[first]));
            (upload.key == uploads[first].key && upload.slot > uploads[first].slot)
                && closes.is_some_and(|(ours, theirs)| ours < theirs)
                && (upload.saved || upload.may_have_arrived && is_listed(evidence, upload))
        };
        let overtaking = later.iter().copied().filter(|place| overtakes(&uploads[*place]));
        if let Some(met_first) = overtaking.min_by_key(|place| counted_at(&uploads[*place])) {
            let mut others =
                Vec::from_iter(later.into_iter().chain([first]).filter(|place| *place != met_first));
            // One of the same slot is tied with it, and must come last.
            others.sort_by_key(|place| uploads[*place].slot == uploads[met_first].slot);
            changes.push((first, met_first, others));
        }
    }
    for (first, met_first, others) in changes {
        let uploads = &mut evidence.uploads;
        (uploads[first].reused_by, uploads[met_first].bad_token, uploads[met_first].spent_by) =
            (None, None, None);
        for other in others {
            (uploads[other].bad_token, uploads[other].spent_by) = (Some(BadToken::Spent), Some(met_first));
            uploads[met_first].reused_by = Some(other);
        }
    }
}

/// Whether a release of the job by serial number has it.
fn is_listed(evidence: &Evidence, upload: &Upload) -> bool {
    evidence.asked.iter().filter(|asked| is_serial(&evidence.jobs[&asked.job])).any(|asked| {
        matches!(&asked.reply, Reply::Released(it) if evidence.numbers[it].rows.iter().any(|row| row.0 == upload.serial))
    })
}

pub fn judge(evidence: &Evidence, losses: &Losses, findings: &mut Findings) {
    for upload in evidence.uploads.iter().filter(|upload| upload.attempts > 0) {
        let (serial, span) = (upload.serial, Span(upload.at_ms, upload.done_ms));
        if let Some(token) = barred_by(evidence, losses, upload) {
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
pub fn barred_by(evidence: &Evidence, losses: &Losses, upload: &Upload) -> Option<BadToken> {
    let forgotten = |first: usize| is_forgotten(evidence, losses, &evidence.uploads[first], upload);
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
/// A shard forgets it only if lost disks took the slot of its first use, and the second was counted without that slot.
fn is_forgotten(evidence: &Evidence, losses: &Losses, first: &Upload, second: &Upload) -> bool {
    let place = |upload| place(evidence, upload);
    let (group, _) = place(first);
    if first_use_at_its_shard(evidence, second).is_some() {
        return losses.of_slot(group, first.slot, u64::MAX).is_some()
            && is_counted_without(evidence, losses, first, second);
    }
    place(first) == place(second) && losses.between(group, first.at_ms, second.done_ms).is_some()
}

/// Whether `second`'s slot was counted from a checkpoint that lacks `first`'s.
///
/// A count begins from its shard's latest slot of that day which the ledger then shows as counted and not lost. So a loss
/// that is logged after that count, or that spares a later checkpoint, frees no token.
fn is_counted_without(evidence: &Evidence, losses: &Losses, first: &Upload, second: &Upload) -> bool {
    let key = |upload: &Upload| &*evidence.keys[&upload.key].public;
    let is_sealed_for = |slot, public| {
        evidence.by_slot.get(&slot).into_iter().flatten().any(|it| key(&evidence.uploads[*it]) == public)
    };
    // By slot and key: whether that checkpoint has the token.
    let (mut checkpoints, mut is_lost) = (BTreeMap::new(), false);
    for close in losses.closes().iter().filter(|close| close.group == place(evidence, first).0) {
        for slot in (first.slot..=second.slot).filter(|slot| close.slots.contains(*slot)) {
            let is_first = (slot, close.public) == (first.slot, key(first));
            if close.closing == "lost" {
                checkpoints.remove(&(slot, close.public));
                is_lost |= is_first;
            // A key that replaces another closes the slots before its offer with no checkpoint.
            } else if close.closing == "frozen"
                && (close.public == key(first) || is_sealed_for(slot, close.public))
            {
                let previous = checkpoints.range(..(slot, "")).next_back();
                let has_it = is_first || previous.is_some_and(|(_, has_it)| *has_it);
                if (slot, close.public) == (second.slot, key(second)) {
                    return is_lost && !has_it;
                }
                checkpoints.insert((slot, close.public), has_it);
            }
        }
    }
    false
}
