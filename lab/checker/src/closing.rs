//! Whether each `closed` receipt was true, and each `refused` to an upload with a good token, which also says that its slot is closed.
//!
//! A phone that is told `closed` throws its day away, and no total shows that. So a group that said it too readily
//! would keep every other promise while it lost uploads.

use std::collections::{HashMap, HashSet};

use crate::{
    evidence::{Evidence, Upload},
    findings::{Check, Findings, Span},
    history::{GRACE_SECONDS, SLOT_SECONDS},
    losses::Losses,
};

/// The history's times are whole milliseconds on another clock than the servers read.
const ROUNDING_MS: u64 = 10;

pub fn judge(evidence: &Evidence, losses: &Losses, findings: &mut Findings) {
    let mut logged = HashSet::new();
    for close in losses.closes() {
        logged.extend((close.slots.start..close.slots.end).map(|slot| (close.public, slot)));
    }
    // For each key and slot: when a client was first told that it was closed, and when that client first asked.
    let mut first_told = HashMap::<(u32, u32), (u64, u64)>::new();
    let closed = evidence.uploads.iter().filter_map(|it| Some((it, it.closed_ms?, Check::ClosedWasTrue)));
    let good = evidence.uploads.iter().filter(|it| it.bad_token.is_none());
    let refused = good.filter_map(|it| Some((it, it.refused_ms?, Check::GoodTokensAccepted)));
    for (upload, told_ms, check) in closed.chain(refused) {
        let first = first_told.entry((upload.key, upload.slot)).or_insert((u64::MAX, 0));
        *first = (told_ms, upload.first_sent_ms).min(*first);

        let is_logged = logged.contains(&(evidence.keys[&upload.key].public.as_str(), upload.slot));
        let untruth = if !is_logged && evidence.all_lost_ms.is_none() {
            Some("the ledger has no close of that slot")
        } else {
            let may_be_lost = check == Check::ClosedWasTrue;
            is_too_early(evidence, losses, upload, told_ms, may_be_lost, findings)
                .then_some("the slot was not yet due")
        };
        findings.case_during(Span(upload.at_ms, told_ms), check, untruth.is_none(), || {
            let (serial, slot, untruth) = (upload.serial, upload.slot, untruth.unwrap_or_default());
            format!("upload {serial} was told at {told_ms} ms that slot {slot} was closed, but {untruth}")
        });
    }
    for upload in evidence.uploads.iter().filter(|upload| upload.attempts > 0) {
        let told = first_told.get(&(upload.key, upload.slot));
        let Some(&(told_ms, asked_ms)) = told.filter(|told| told.0 < upload.first_sent_ms) else { continue };
        // A rollback may undo a close that the ledger did not have yet. A shard tells of none before that.
        let group = evidence.keys[&upload.key].group.filter(|group| !evidence.shards.contains(group));
        let undone_by = losses.between(group, asked_ms, upload.done_ms);
        if let Some(loss) = undone_by.filter(|_| upload.saved) {
            findings.excuse(format!("slot {} took uploads after it had closed, since {loss}", upload.slot));
        }
        let holds = !upload.saved || undone_by.is_some();
        findings.case_during(Span(told_ms, upload.done_ms), Check::ClosedWasTrue, holds, || {
            let (serial, slot) = (upload.serial, upload.slot);
            format!("slot {slot} was called closed at {told_ms} ms, and later took the new upload {serial}")
        });
    }
}

/// A slot takes uploads until its grace is over, unless its group lost it, or lost its key before it began.
fn is_too_early(
    evidence: &Evidence,
    losses: &Losses,
    upload: &Upload,
    told_ms: u64,
    may_be_lost: bool,
    findings: &mut Findings,
) -> bool {
    let due = (u64::from(upload.slot) + 1) * SLOT_SECONDS + GRACE_SECONDS;
    if due <= evidence.time_at(told_ms + ROUNDING_MS) {
        return false;
    }
    let key = &evidence.keys[&upload.key];
    let loss = (losses.of_slot(key.group, upload.slot, told_ms).filter(|_| may_be_lost))
        .or_else(|| losses.of_key(&key.public, upload.slot, told_ms));
    if let Some(loss) = loss {
        findings.excuse(format!("slot {} closed before it was due, since {loss}", upload.slot));
    }
    loss.is_none()
}
