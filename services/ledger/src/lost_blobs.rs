//! Lists and models that the log names and the blob store lacks, as after a restore. Witnesses keep only entries.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use ledger_client::Visibility::Public;
use protocol::{CheckedJob, Domain, Hash};

use crate::{node::Node, state::State};

/// Fronts have this long to give a list back.
const PATIENCE: Duration = Duration::from_secs(20);

/// Since when each job has lacked a list. No phone can answer any job of an offer that has such a one.
#[derive(Default)]
pub(crate) struct Listless(BTreeMap<Hash, Instant>);

impl Listless {
    /// Those that offers should leave out now.
    pub fn overdue(&mut self, node: &Node, state: &State) -> BTreeSet<Hash> {
        let since =
            |job: &Arc<CheckedJob>| (job.id(), self.0.get(&job.id()).copied().unwrap_or_else(Instant::now));
        self.0 = jobs_without_lists(node, state).map(since).collect();
        self.0.iter().filter(|(_, since)| since.elapsed() >= PATIENCE).map(|(id, _)| *id).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// For the status.
pub(crate) fn warnings(node: &Node, state: &State) -> Vec<String> {
    let jobs = jobs_without_lists(node, state).map(|job| {
        format!(
            "it lacks a list of the job {:?}, which cannot be offered: give its `tally job create` again, or retire it",
            job.name
        )
    });
    let newest = state.slot().and_then(|now| state.catalog.current_offer(now)?.offer().models.last());
    let model = newest.and_then(|id| state.catalog.models().get(id));
    let model = model.filter(|model| model.files.values().any(|file| is_lost(node, *file))).map(|model| {
        format!(
            "it lacks a file of model {}: give its `tally model publish` again, or retire it",
            model.version
        )
    });
    jobs.chain(model).collect()
}

fn jobs_without_lists<'a>(node: &Node, state: &'a State) -> impl Iterator<Item = &'a Arc<CheckedJob>> {
    state.catalog.jobs().values().map(|logged| &logged.job).filter(|job| {
        state.slot() < Some(job.slots.end)
            && job
                .dimensions
                .iter()
                .any(|it| matches!(it.domain, Domain::Listed { blob, .. } if is_lost(node, blob)))
            && !admission::is_retired(job, &state.config.current().retired)
    })
}

fn is_lost(node: &Node, blob: Hash) -> bool {
    node.has_peers_blobs.load(Relaxed) && !node.shelves.has(Public, blob)
}
