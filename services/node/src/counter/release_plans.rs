//! What each job's releases need. No I/O.
//!
//! After an outage thousands are due at once, and each charge is a new entry. So a job is planned again only if it may have changed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use configuration::Configuration;
use protocol::{
    Catalog, CheckedKey, Entry, GroupId, Hash, LoggedJob, ReleaseStatus, Slot, Slots, coordinator, decode,
};

use super::{
    agenda::{Task, may_be_shard, root_for},
    files::RootName,
};

#[derive(Debug, Default, PartialEq)]
pub(super) struct ReleasePlans {
    /// A job that has ended is left out once none of its releases needs counts.
    pub by_job: BTreeMap<Hash, Arc<Plan>>,
    /// How many entries they follow from, and all else that they do.
    read: u64,
    basis: Option<Basis>,
}

#[derive(Debug, PartialEq)]
struct Basis {
    finished_below: Slot,
    due_below: Slot,
    shards: Vec<GroupId>,
    drained: BTreeSet<GroupId>,
}

#[derive(Debug, PartialEq)]
pub(super) struct Plan {
    /// No release that covers an earlier slot needs counts.
    settled_below: Slot,
    /// The ranges of those that may yet need counts of finished slots, and the checkpoints that they would read.
    pub unreleased: Vec<Slots>,
    pub needed: BTreeSet<RootName>,
    /// The same of those that are ready.
    pub drafts: Vec<Task>,
    pub awaited: BTreeSet<RootName>,
}

impl ReleasePlans {
    /// The plans of a log that has grown since these.
    pub fn next(&self, catalog: &Catalog, configuration: &Configuration, finished_below: Slot) -> Self {
        let basis = Some(Basis {
            finished_below,
            due_below: Slot::first_not_due(catalog.position().time()),
            shards: configuration.document.shards().collect(),
            drained: configuration.drained.clone(),
        });
        let charged = (basis == self.basis).then(|| self.only_charged(catalog)).flatten();
        let plan = |logged: &LoggedJob, start| {
            Arc::new(Plan::of(catalog, configuration, logged, Slots { start, end: finished_below }))
        };
        let mut by_job = self.by_job.clone();
        for (job, old) in
            by_job.iter_mut().filter(|(job, _)| charged.as_ref().is_none_or(|it| it.contains(job)))
        {
            *old = plan(&catalog.jobs()[job], old.settled_below);
        }
        by_job.extend(
            catalog.jobs_logged_from(self.read).map(|logged| (logged.job.id(), plan(logged, Slot(0)))),
        );
        by_job.retain(|job, plan| plan.settled_below < catalog.jobs()[job].job.slots.end);
        Self { by_job, read: catalog.position().size(), basis }
    }

    /// The jobs that have been charged since, unless some other entry may bear on any job.
    fn only_charged(&self, catalog: &Catalog) -> Option<BTreeSet<Hash>> {
        let mut charged = BTreeSet::new();
        for entry in &catalog.entries()[self.read as usize..] {
            match decode(entry) {
                Ok(Entry::Release(release)) => _ = charged.insert(release.job),
                // Segments' records are no entries to the catalog.
                Ok(Entry::Nonce(_)) | Err(_) => {}
                Ok(_) => return None,
            }
        }
        Some(charged)
    }
}

impl Plan {
    fn of(catalog: &Catalog, configuration: &Configuration, logged: &LoggedJob, during: Slots) -> Self {
        let (unreleased, needed, drafts, awaited) = Default::default();
        let (job, mut plan) =
            (logged.job.id(), Self { settled_below: during.end, unreleased, needed, drafts, awaited });
        let is_shard = |key: &&Arc<CheckedKey>| configuration.document.is_shard(key.group);
        for release in logged.job.schedule_during(during) {
            let (slots, standing) = (release.slots, catalog.standing(logged, &release));
            if !standing.needs_counts() {
                continue;
            }
            plan.settled_below = plan.settled_below.min(slots.start);
            plan.unreleased.push(slots);
            let keys = match standing {
                ReleaseStatus::Ready(keys) => {
                    let drafter = coordinator(job, slots, &keys).filter(is_shard);
                    plan.drafts.extend(drafter.map(|key| Task::Draft { shard: key.group, job, slots }));
                    plan.awaited
                        .extend(keys.iter().filter(is_shard).filter_map(|key| root_for(catalog, key, slots)));
                    keys
                }
                _ => offered_keys(catalog, job, slots),
            };
            let kept = keys.iter().filter(|key| may_be_shard(configuration, key.group));
            plan.needed.extend(kept.filter_map(|key| root_for(catalog, key, slots)));
        }
        plan
    }
}

/// Each once, though a day's offers may be hundreds.
fn offered_keys(catalog: &Catalog, job: Hash, slots: Slots) -> Vec<Arc<CheckedKey>> {
    let mut keys = BTreeMap::new();
    for offer in catalog.offers_during(slots) {
        let has_news = offer.keys().iter().any(|key| !keys.contains_key(&key.public));
        if has_news && offer.offer().jobs.contains(&job) {
            keys.extend(offer.keys().iter().map(|key| (key.public, key.clone())));
        }
    }
    keys.into_values().collect()
}
