//! Room in what phones remember of each job: the accounts of their meters, and how far they are through its steps.
//!
//! A phone keeps those until the job's own end, even if it has been retired or amended, since it may come back. A job that finds
//! no room is told nothing, above all by the phones with most events, and no release shows that.

use std::{collections::BTreeSet, sync::Arc};

use phone::{MAX_ACCOUNTS, MAX_SEQUENCES, Tariff};
use protocol::{CheckedJob, Slot, Slots};
use question::Question;

use crate::can_renew;

/// What phones would have no room for.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum NoMemory {
    #[error(
        "phones keep {MAX_ACCOUNTS} privacy accounts, one for each job and two with noise = 'typical', and retired and amended \
         jobs keep theirs until they would have ended; start after some of them end"
    )]
    Accounts,
    #[error(
        "phones follow the steps of {MAX_SEQUENCES} jobs, counting retired and amended ones until they would have ended; \
         start after some of them end"
    )]
    Sequences,
}

/// Whether phones have room for `job` and its renewals, beside the `others` that they have been or will be offered. The `renewing` ones keep their room.
pub fn check_memory<'a>(
    job: &'a Arc<CheckedJob>,
    others: impl IntoIterator<Item = &'a Arc<CheckedJob>>,
    renewing: &[Arc<CheckedJob>],
) -> Result<(), NoMemory> {
    // A job takes over from an earlier one of its name, which is then not renewed.
    let renewing = renewing.iter().filter(|it| it.name != job.name || it.slots.start > job.slots.start);
    let renewing = BTreeSet::from_iter(renewing.chain(can_renew(job).then_some(job)).map(|it| it.id()));
    let held = |it: &CheckedJob| Slots {
        end: if renewing.contains(&it.id()) { Slot(u32::MAX) } else { it.slots.end },
        ..it.slots
    };
    let (own, mut seen) = (held(job), BTreeSet::new());
    let all = others.into_iter().chain([job]).filter(|it| held(it).overlaps(own) && seen.insert(it.id()));
    let all = Vec::from_iter(all);
    // It is seldom worth reading their questions.
    if all.len() <= MAX_SEQUENCES.min(MAX_ACCOUNTS / 2) {
        return Ok(());
    }
    let fits = |needs: fn(&CheckedJob) -> usize, room: usize| {
        let all = Vec::from_iter(all.iter().map(|it| (held(it), needs(it))));
        // The sum rises only where a job starts.
        let peaks = BTreeSet::from_iter(all.iter().map(|(slots, _)| slots.start.max(own.start)));
        let sum = |slot| all.iter().filter(|it| it.0.contains(slot)).map(|it| it.1).sum::<usize>();
        needs(job) == 0 || peaks.into_iter().all(|slot| sum(slot) <= room)
    };
    fits(accounts, MAX_ACCOUNTS).then_some(()).ok_or(NoMemory::Accounts)?;
    fits(sequences, MAX_SEQUENCES).then_some(()).ok_or(NoMemory::Sequences)
}

fn accounts(job: &CheckedJob) -> usize {
    Tariff::of(job, job.slots.start).map_or(0, |it| it.accounts())
}

fn sequences(job: &CheckedJob) -> usize {
    job.question.parse().is_ok_and(|it: Question| it.has_steps()).into()
}
