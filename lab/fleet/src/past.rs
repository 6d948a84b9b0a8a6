//! The entries that the workload's jobs would have left in the log, had they run for months before.

use anyhow::Result;
use bytes::Bytes;
use deployment::Deployment;
use ledger_client::Visibility;
use privacy::{Budget, Fraction};
use protocol::{Entry, Hash, Job, ReleaseEntry, ReleaseKind, Slot, Slots};

use crate::{
    jobs::Jobs,
    prepare::{MOST_ENTRIES_AT_ONCE, persist},
};

const TERM_DAYS: u32 = 28;

/// Logs the whole terms that fit in so many `days` before `first`, and their releases. Those all name the same numbers.
pub async fn log_past_terms(days: u32, jobs: &Jobs, first: Slot, deployment: &Deployment) -> Result<()> {
    let (ledger, mut earlier) = (deployment.ledger()?, vec![None; jobs.planned.len()]);
    for terms_ago in (1..=days / TERM_DAYS).rev() {
        let store =
            async || Ok(ledger.put_blob(Visibility::Private, Bytes::from_static(b"past numbers")).await?);
        let numbers = persist("store the past releases", store).await?;
        let slots = Slots::starting(Slot(first.0.saturating_sub(terms_ago * TERM_DAYS * 24)), TERM_DAYS * 24);
        let mut entries = Vec::new();
        for (planned, earlier) in jobs.planned.iter().zip(&mut earlier).skip(1) {
            let term = Entry::Job(term(&planned.job, slots, *earlier)?);
            let job = *earlier.insert(term.id());
            let release = |day| {
                let slots = Slots::starting(slots.start.plus(24 * day), 24);
                Entry::Release(ReleaseEntry {
                    job,
                    slots,
                    share: Fraction::ONE,
                    numbers,
                    is_too_large: false,
                })
            };
            entries.extend([term].into_iter().chain((0..TERM_DAYS).map(release)));
        }
        for entries in entries.chunks(MOST_ENTRIES_AT_ONCE) {
            persist("log the past terms", async || Ok(ledger.append(entries).await?)).await?;
        }
    }
    Ok(())
}

fn term(job: &Job, slots: Slots, renewal_of: Option<Hash>) -> Result<Job> {
    let notes = question::Notes { renewal_of, ..question::Notes::of(job) }.text();
    let (budget, releases) =
        (Some(Budget { epsilon: 1.0, delta: 1e-9 }), vec![ReleaseKind::new(24, Fraction::ONE)]);
    Ok(Job { notes, slots, budget, releases, ..job.clone() }.calibrated()?)
}
