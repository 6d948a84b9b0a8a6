//! One step of an exchange with the front or the issuer, and how the last one ends. Whoever calls these makes the requests.

use phone::{Advice, Destination, Fate, Phone, Refusal, Step, StorageError, Verdict};
use protocol::Slot;

use crate::{folder::Folder, history};

/// How a check-in or a fetch of tokens ended. None of it depends on what the phone counted, so it may go
/// into the app's own metrics.
#[derive(serde::Serialize, uniffi::Record)]
#[serde(rename_all = "camelCase")]
pub struct CheckIn {
    /// What to do next.
    pub outcome: Outcome,
    /// A short name that will not change, such as `saved`, `stocked`, `no-token` or `unreachable`.
    pub code: String,
    /// For logs.
    pub detail: String,
    /// How many days' uploads this call gave up without knowing that they had counted. If there are any, the code is never `saved`.
    #[uniffi(default = 0)]
    pub days_lost: u32,
}

/// What the app does after a check-in.
#[derive(PartialEq, serde::Serialize, uniffi::Enum)]
#[serde(rename_all = "camelCase")]
pub enum Outcome {
    /// Schedule tomorrow's.
    Done,
    /// Call again after a pause. Nothing will be counted twice. An upload that is sealed already can get its verdict only
    /// until the end of the next UTC day.
    Retry,
    /// The front showed something that an honest operator never would. Tell the app's maker, with the code and
    /// any evidence, and schedule tomorrow's.
    Report,
}

pub(crate) type Begin = fn(&mut Phone<Folder>, u64) -> Result<Step, Refusal>;

/// Takes one step, and brings the history up to date. `fates` are those of the step before, and become this one's.
pub(crate) fn take(
    phone: &mut Phone<Folder>,
    folder: &Folder,
    fates: &mut Vec<(Slot, Fate)>,
    take: impl FnOnce(&mut Phone<Folder>) -> Result<Step, Refusal>,
) -> Result<Step, Refusal> {
    let step = take(phone);
    let seen = std::mem::replace(fates, phone.fates().to_vec());
    for &(slot, fate) in phone.fates().iter().filter(|it| !seen.contains(it)) {
        let verdict = match fate {
            Fate::Answered(verdict) => verdict,
            Fate::Unsent => Verdict::Refused,
            Fate::Expired | Fate::Abandoned => continue,
        };
        // The upload is done with either way. If this fails, the history goes on saying "unconfirmed".
        history::confirm(folder, slot, verdict).ok();
    }
    let step = match step {
        Err(Refusal::OutOfStep) if phone.is_opted_out() => return Err(Refusal::OptedOut),
        step => step?,
    };
    let is_upload = |request: &phone::Request| request.body.is_some() && request.to != Destination::Issuer;
    if let (Step::Send(requests), Some(disclosure)) = (&step, phone.disclosure())
        && requests.iter().any(is_upload)
        && !phone.awaits_proof()
    {
        // Commit point. No upload leaves that the history does not hold.
        history::add(folder, disclosure).map_err(|why| StorageError::Failed(phone::File::State, why))?;
    }
    Ok(step)
}

/// The step that follows `requests`. There are no `responses` if it is certain that none of them left.
pub(crate) fn resume(
    phone: &mut Phone<Folder>,
    requests: &[phone::Request],
    responses: Option<Vec<phone::Response>>,
    is_stopped: bool,
) -> Result<Step, Refusal> {
    // A stop is as harmless as a kill. To go on would seal an upload that cannot leave, or give up on a proof
    // that was never refused. But the phone must hear what has become of an upload or of its tokens.
    if is_stopped && (phone.awaits_proof() || requests.iter().all(|it| it.body.is_none())) {
        return Err(Refusal::Unreachable);
    }
    match responses {
        Some(responses) => phone.resume(responses),
        None => phone.resume_unsent(),
    }
}

/// `problem` in words, with the network's `failure` if that had a part in it.
pub(crate) fn explain(problem: impl ToString, failure: Option<String>) -> String {
    problem.to_string() + &failure.map(|why| format!(" ({why})")).unwrap_or_default()
}

impl CheckIn {
    pub(crate) fn new(
        result: Result<phone::Outcome, Refusal>,
        fates: &[(Slot, Fate)],
        is_stopped: bool,
        explain: impl FnOnce(&Refusal) -> String,
    ) -> Self {
        let days_lost = fates.iter().filter(|(_, fate)| fate.is_loss()).count() as u32;
        let (outcome, code, detail) = match result {
            Ok(phone::Outcome::Answered { verdict: Verdict::Closed, .. }) => (
                Outcome::Done,
                "closed",
                "the upload's hour has closed, and it may not have counted".to_owned(),
            ),
            Ok(phone::Outcome::Answered { verdict: Verdict::Refused, .. }) => (
                Outcome::Done,
                "refused",
                "the upload did not count, so the next day's carries its events".to_owned(),
            ),
            Ok(phone::Outcome::Stocked { days }) => {
                (Outcome::Done, "stocked", format!("the phone holds tokens for {days} days"))
            }
            Ok(phone::Outcome::Refreshed) => (Outcome::Done, "verified", "the offer is verified".to_owned()),
            Ok(_) if days_lost > 0 => (
                Outcome::Done,
                "earlier-lost",
                "today's upload is saved, but an earlier day's may not have counted".to_owned(),
            ),
            Ok(_) => (Outcome::Done, "saved", "the upload is saved".to_owned()),
            Err(refusal) => {
                let outcome = match refusal.advice() {
                    Advice::Retry => Outcome::Retry,
                    Advice::Wait => Outcome::Done,
                    Advice::Report => Outcome::Report,
                };
                if outcome == Outcome::Retry && is_stopped {
                    (outcome, "stopped", "the run was stopped, and the next one carries on".to_owned())
                } else {
                    (outcome, refusal.code(), explain(&refusal))
                }
            }
        };
        Self { outcome, code: code.to_owned(), detail, days_lost }
    }
}
