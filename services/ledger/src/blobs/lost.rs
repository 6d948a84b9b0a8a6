//! Lists and models that the log names and the blob store lacks, as after a restore. Witnesses keep only entries.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::{Duration, Instant},
};

use ledger_client::Visibility::Public;
use protocol::{CheckedJob, Domain, Hash, Model, Slot};
use tokio::{sync::watch, time::sleep};

use super::{shelves::Shelves, store::BlobStore};
use crate::log::{local::LocalLog, state::State};

/// Fronts have this long to give a list back.
const PATIENCE: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Those that no proposer has, and since when.
pub(crate) type LostBlobs = BTreeMap<Hash, Instant>;

/// Runs for as long as the proposer does. That our own disk lacks a blob proves nothing, since it may be full.
pub(crate) async fn keep_looking(
    log: &LocalLog,
    store: &BlobStore,
    found: &watch::Sender<LostBlobs>,
) -> Infallible {
    loop {
        let mut lacked = log.read_copy(|state| {
            let files = newest_model(state).into_iter().flat_map(|model| model.files.values().copied());
            Vec::from_iter(open_jobs(state).flat_map(lists).chain(files))
        });
        lacked.retain(|blob| !store.shelves.has(Public, *blob));
        let before = found.borrow().clone();
        if !lacked.is_empty() {
            match store.absent_among(Public, lacked.clone()).await {
                Ok(absent) => lacked = absent,
                Err(_) => lacked.retain(|blob| before.contains_key(blob)),
            }
        }
        let since = |blob| (blob, before.get(&blob).copied().unwrap_or_else(Instant::now));
        let lost = LostBlobs::from_iter(lacked.into_iter().map(since));
        if lost != before {
            found.send_replace(lost);
        }
        sleep(LOOK_EVERY).await;
    }
}

/// The jobs that offers should leave out. No phone can answer any job of an offer that names a lost list.
pub(crate) fn unanswerable_jobs(lost: &LostBlobs, state: &State) -> BTreeSet<Hash> {
    let is_overdue = |blob| lost.get(&blob).is_some_and(|since| since.elapsed() >= PATIENCE);
    open_jobs(state).filter(|job| lists(job).any(is_overdue)).map(CheckedJob::id).collect()
}

/// For the status.
pub(crate) fn warnings(lost: &LostBlobs, shelves: &Shelves, state: &State) -> Vec<String> {
    let is_lost = |blob| lost.contains_key(&blob) && !shelves.has(Public, blob);
    let jobs = open_jobs(state).filter(|job| lists(job).any(is_lost)).map(|job| {
        format!(
            "it lacks a list of the job {:?}, which cannot be offered: give its `tally job create` again, or retire it",
            job.name
        )
    });
    let model = newest_model(state).filter(|model| model.files.values().copied().any(is_lost)).map(|model| {
        format!(
            "it lacks a file of model {}: give its `tally model publish` again, or retire it",
            model.version
        )
    });
    jobs.chain(model).collect()
}

fn open_jobs(state: &State) -> impl Iterator<Item = &CheckedJob> {
    let open = state.catalog.jobs_ending_after(state.slot().unwrap_or(Slot(0))).map(|logged| &*logged.job);
    open.filter(|job| !admission::is_retired(job, &state.config.current().retired))
}

fn lists(job: &CheckedJob) -> impl Iterator<Item = Hash> {
    job.dimensions.iter().filter_map(|it| match it.domain {
        Domain::Listed { blob, .. } => Some(blob),
        _ => None,
    })
}

fn newest_model(state: &State) -> Option<&Model> {
    let id = state.catalog.current_offer(state.slot()?)?.offer().models.last()?;
    state.catalog.models().get(id)
}
