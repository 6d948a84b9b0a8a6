//! Which uploads were counted, and how often.
//!
//! A phone that got no receipt cannot know. The job with no noise in which each upload is its own cohort says so
//! exactly, and every other job is then held to that same set.

use crate::{
    answers::Released,
    evidence::{Evidence, Upload},
    findings::{Check, Findings, Span},
    history::{Job, Reply, SERIAL_COLUMN},
    losses::Losses,
    tokens::{barred_by, first_use_at_its_shard, tied_with},
    totals::Bounds,
};

/// Whether an upload belongs in the totals.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// Once: it was acknowledged, or the serial job counted it.
    Counts,
    /// Not at all.
    Dropped,
    /// Nobody knows, since it has no receipt and no release of the serial job covers it.
    Open,
}

/// Whether `job`'s releases list the uploads that counted.
pub fn is_serial(job: &Job) -> bool {
    let by_serial = matches!(&job.dimensions[..], [only] if only.column == SERIAL_COLUMN);
    by_serial && job.budget.is_none() && job.k == 1
}

/// Returns the fate of each of [`Evidence::uploads`].
pub fn judge(
    evidence: &Evidence,
    released: &[Released],
    losses: &Losses,
    findings: &mut Findings,
) -> Vec<Fate> {
    let mut fates: Vec<Fate> =
        evidence.uploads.iter().map(|upload| known_to_sender(evidence, losses, upload)).collect();
    for release in released.iter().filter(|release| is_serial(release.job)) {
        read_serials(evidence, losses, release, &mut fates, findings);
    }
    // A group that has lost its key closes that key's later slots as unused, and its next key may be offered only a slot
    // later. The slot between is not collected, so nothing that was sealed for it may be in any total.
    for asked in evidence.asked.iter().filter(|asked| asked.reply == Reply::NotCollected) {
        let job = &evidence.jobs[&asked.job];
        if is_serial(job) && evidence.groups_lost.iter().any(|(_, lost_ms)| *lost_ms <= asked.done_ms) {
            for place in evidence.uploads_to(job, asked.slots).filter(|place| !evidence.uploads[*place].saved)
            {
                fates[place] = Fate::Dropped;
            }
        }
    }
    // A stale view can offer no job at all. An upload under it is in no total, whatever became of it.
    let has_jobs = |upload: &Upload| !evidence.offers[&upload.offer].jobs.is_empty();
    let lists = evidence.jobs.values().filter(|job| is_serial(job));
    let lists = lists.flat_map(|job| job.releases.iter().map(move |terms| (job, terms.slots)));
    let lost: Vec<_> = lists
        .filter(|(job, slots)| {
            losses.of_release(job, *slots, u64::MAX).or(losses.of_numbers(job, *slots, u64::MAX)).is_some()
        })
        .collect();
    let is_excused = |upload: &Upload| lost.iter().any(|(_, slots)| slots.contains(upload.slot));
    let open = (evidence.uploads.iter().zip(&fates))
        .filter(|(upload, fate)| **fate == Fate::Open && has_jobs(upload) && !is_excused(upload))
        .count();
    if open > 0 && evidence.all_lost_ms.is_none() {
        findings.gap(format!("{open} uploads have no receipt, and no release by serial number covers them"));
    }
    for upload in evidence.uploads.iter().filter(|upload| upload.attempts > 0) {
        let span = Span(upload.at_ms, upload.done_ms);
        findings.case_during(span, Check::ReceiptsAuthentic, !upload.forged_receipt, || {
            format!("upload {} got a receipt that was not its own", upload.serial)
        });
    }
    for junk in &evidence.junk {
        findings.case_during(
            Span(junk.at_ms, junk.at_ms),
            Check::JunkRefused,
            junk.status != Some(200),
            || format!("\"{}\" bytes got a receipt at {} ms", junk.kind, junk.at_ms),
        );
    }
    fates
}

fn known_to_sender(evidence: &Evidence, losses: &Losses, upload: &Upload) -> Fate {
    match (upload.saved, upload.may_have_arrived) {
        _ if tied_with(evidence, upload).is_some() => Fate::Open,
        _ if barred_by(evidence, losses, upload).is_some() => Fate::Dropped,
        (true, _) => Fate::Counts,
        (false, true) => Fate::Open,
        (false, false) => Fate::Dropped,
    }
}

fn read_serials(
    evidence: &Evidence,
    losses: &Losses,
    release: &Released,
    fates: &mut [Fate],
    findings: &mut Findings,
) {
    let mut listed: Vec<(u64, i64, bool)> = (release.numbers.rows.iter())
        .map(|(serial, values)| (*serial, values.first().copied().unwrap_or(0), false))
        .collect();
    listed.sort_unstable();
    let (bounds, mut cells) = (Bounds::new(evidence, release.job), Vec::new());
    for place in evidence.uploads_to(release.job, release.terms.slots) {
        let upload = &evidence.uploads[place];
        let (serial, span) = (upload.serial, Span(upload.at_ms, release.span.1));
        bounds.cells(upload, &mut cells);
        // An attacker need not name itself.
        if cells != [(serial, [1, 0, 0, 0])] {
            continue;
        }
        let times = listed.binary_search_by_key(&serial, |(serial, ..)| *serial).map_or(0, |at| {
            listed[at].2 = true;
            listed[at].1
        });
        let rival_counts = tied_with(evidence, upload)
            .map(|rival| listed.binary_search_by_key(&rival.serial, |(serial, ..)| *serial).is_ok());
        let barred = barred_by(evidence, losses, upload);
        let is_a_repeat = barred.is_some() && first_use_at_its_shard(evidence, upload).is_some();
        if upload.saved && (rival_counts.is_some() || !is_a_repeat) {
            let holds = times > 0 || rival_counts == Some(true);
            findings.case_during(span, Check::AcknowledgedCounted, holds, || {
                format!(
                    "upload {serial}, sealed at {} ms and acknowledged, is not in {release}",
                    upload.at_ms
                )
            });
        }
        findings.case_during(span, Check::NeverCountedTwice, times <= 1, || {
            format!("upload {serial}, sent {} times, is counted {times} times in {release}", upload.attempts)
        });
        if let Some(token) = barred {
            let holds = times == 0 || rival_counts == Some(false);
            findings.case_during(span, Check::BadTokensRefused, holds, || {
                format!("upload {serial} is in {release}, though its token was {token:?}")
            });
        }
        if upload.bad_token.is_none() && upload.refused_ms.is_some() {
            findings.case_during(span, Check::GoodTokensAccepted, times == 0, || {
                format!("upload {serial} is in {release}, though it was told that it is not counted")
            });
        }
        if times > 0 {
            findings.case_during(span, Check::OnlySentCounted, upload.may_have_arrived, || {
                format!("upload {serial} is in {release}, but was never sent, or was refused for good")
            });
        }
        if fates[place] == Fate::Open {
            fates[place] = if times > 0 { Fate::Counts } else { Fate::Dropped };
        }
    }
    for (serial, ..) in listed.iter().filter(|(.., claimed)| !claimed) {
        findings.case_during(release.span, Check::OnlySentCounted, false, || {
            format!("{release} counts upload {serial}, which nobody sealed for it")
        });
    }
}
