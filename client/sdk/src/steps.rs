//! One step of an exchange with the front or the issuer, and how the last one ends. Whoever calls these makes the requests.

use std::{io, mem};

use phone::{Advice, Destination, Fate, Phone, Refusal, Response, Step, StorageError, Verdict};
use protocol::Slot;

use crate::{
    folder::Folder,
    history::{self, Ending},
};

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
    /// How many days' uploads were given up since the last check-in, without knowing that they had counted.
    /// If there are any, the code is never `saved`.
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
    /// for seven days.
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
    let seen = mem::replace(fates, phone.fates().to_vec());
    phone.fates().iter().filter(|it| !seen.contains(it)).for_each(|it| note_fate(folder, *it));
    let step = match step {
        Err(Refusal::OutOfStep) if phone.is_opted_out() => return Err(Refusal::OptedOut),
        step => step?,
    };
    let is_upload = |request: &phone::Request| request.body.is_some() && request.to != Destination::Issuer;
    if let (Step::Send(requests), Some(disclosure)) = (&step, phone.disclosure())
        && requests.iter().any(is_upload)
    {
        // Commit point. No upload leaves that the history does not hold.
        if let Err(why) = history::add(folder, disclosure) {
            phone.cancel_unsent()?;
            let why = io::Error::new(why.kind(), format!("nor can the history: {why}"));
            return Err(StorageError::Failed(phone::File::State, why).into());
        }
    }
    Ok(step)
}

/// The step that follows the last one's requests. There are no `responses` if it is certain that none of them left.
pub(crate) fn resume(
    phone: &mut Phone<Folder>,
    responses: Option<Vec<Response>>,
    is_stopped: bool,
) -> Result<Step, Refusal> {
    match responses {
        responses if is_stopped => phone.resume_stopped(responses),
        Some(responses) => phone.resume(responses),
        None => phone.resume_unsent(),
    }
}

/// The last day that needs no check-in any more, if one that began on `day` has moved that.
pub(crate) fn done_through(
    result: &Result<phone::Outcome, Refusal>,
    phone: &Phone<Folder>,
    day: u64,
) -> Option<u64> {
    match result {
        // The ledger's day may be behind the phone's, whose upload is then still to come. A ledger whose time stands
        // still looks just like a clock that is fast.
        Ok(_) | Err(Refusal::DayUsed) => phone.last_day().map(|last| day.min(last.0.into())),
        Err(Refusal::OptedOut) => None,
        Err(why) => (why.advice() != Advice::Retry).then_some(day),
    }
}

/// Notes the uploads that ended outside a check-in. Once the user has turned domains off, none that never left may stay.
pub(crate) fn tidy_history(phone: &Phone<Folder>, folder: &Folder) -> io::Result<()> {
    phone.fates().iter().for_each(|it| note_fate(folder, *it));
    let has_withdrawn =
        phone::Storage::read(&mut folder.clone(), phone::File::NoDomains)?.is_some_and(|it| it.is_empty());
    if has_withdrawn { history::forget_unsent(folder) } else { Ok(()) }
}

/// Tells the history what became of an upload.
fn note_fate(folder: &Folder, (slot, fate): (Slot, Fate)) {
    let ending = match fate {
        Fate::Answered(Verdict::Saved) => Ending::Saved,
        Fate::Answered(Verdict::Closed) => Ending::Closed,
        Fate::Answered(Verdict::Refused) => Ending::Refused,
        Fate::Unsent => Ending::Unsent,
        Fate::Expired | Fate::Abandoned => return,
    };
    // The upload is done with either way. If this fails, the history goes on saying "unconfirmed".
    history::confirm(folder, slot, ending).ok();
}

/// `problem` in words, with the network's `failure` if that had a part in it.
pub(crate) fn explain(problem: impl ToString, failure: Option<String>) -> String {
    problem.to_string() + &failure.map(|why| format!(" ({why})")).unwrap_or_default()
}

impl CheckIn {
    pub(crate) fn new(
        result: Result<phone::Outcome, Refusal>,
        days_lost: u32,
        failure: Option<String>,
    ) -> Self {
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
                (outcome, refusal.code(), explain(&refusal, failure))
            }
        };
        Self { outcome, code: code.to_owned(), detail, days_lost }
    }
}
