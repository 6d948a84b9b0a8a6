//! What a path's `{job}` stands for. An id is one job. A name is a *series*: every job that has had the name, one
//! after another, with one list of releases.

use std::{collections::BTreeSet, sync::Arc};

use admission::{Amended, hours_missed};
use log_copy::LogCopy;
use protocol::{CheckedJob, Hash, LoggedJob, ReleaseStatus, Slot, Slots};
use transport::Problem;

use super::about;
use crate::api::{Page, Selection};

/// One job or more, oldest first.
pub(super) struct Series<'a> {
    pub log: &'a LogCopy,
    pub jobs: Vec<&'a LoggedJob>,
    retired: BTreeSet<Hash>,
    amended: Amended,
}

/// One release of a series.
pub(super) struct Listed {
    pub job: Arc<CheckedJob>,
    pub slots: Slots,
    pub share: privacy::Fraction,
    pub hours_missed: u32,
    pub standing: ReleaseStatus,
}

impl<'a> Series<'a> {
    pub fn find(
        log: &'a LogCopy,
        id_or_name: &str,
        is_retired: impl Fn(&CheckedJob) -> bool,
    ) -> Option<Self> {
        let catalog = &log.catalog;
        let jobs: Vec<_> = match id_or_name.parse::<Hash>().ok().and_then(|id| catalog.jobs().get(&id)) {
            Some(logged) => vec![logged],
            None => {
                let all = catalog.in_log_order(catalog.jobs()).map(|(_, logged)| logged);
                all.filter(|logged| logged.job.name == id_or_name).collect()
            }
        };
        let retired = jobs.iter().filter(|it| is_retired(&it.job)).map(|it| it.job.id()).collect();
        (!jobs.is_empty()).then(|| Self { log, jobs, retired, amended: Amended::of(catalog) })
    }

    /// The job that stands for the series: the one that runs now, or else the next to run, or else the newest.
    pub fn current(&self) -> &'a LoggedJob {
        let live = self.jobs.iter().filter(|it| {
            self.amended.lasts_until(&it.job, self.now()) && !self.retired.contains(&it.job.id())
        });
        live.min_by_key(|logged| logged.job.slots.start).or(self.jobs.last()).expect("a series has a job")
    }

    /// The releases that are `wanted`, by first slot and then by length.
    pub fn releases(&self, wanted: impl Fn(&CheckedJob, Slots) -> bool) -> Result<Vec<Listed>, Problem> {
        self.schedule(wanted)?.into_iter().map(|(slots, job)| self.list(job, slots)).collect()
    }

    /// One page of them all, each with its number.
    pub fn page(&self, Page { last, before, hours }: Page) -> Result<Vec<(usize, Listed)>, Problem> {
        let (mut all, now) = (Vec::from_iter((1..).zip(self.schedule(|_, _| true)?)), self.now());
        all.retain(|(_, (slots, job))| {
            hours.is_none() || Selection { hours, ..Selection::default() }.includes(job, *slots)
        });
        let end = match (before, last) {
            (Some(before), _) => all.partition_point(|(number, _)| *number < before),
            (None, Some(_)) => {
                all.partition_point(|(_, (slots, _))| slots.start <= now).max(1).min(all.len())
            }
            (None, None) => all.len(),
        };
        let page = &all[last.map_or(0, |count| end.saturating_sub(count))..end];
        page.iter().map(|&(number, (slots, job))| Ok((number, self.list(job, slots)?))).collect()
    }

    /// The release of exactly these slots. If two jobs have one, it is the newer job's.
    pub fn release(&self, slots: Slots) -> Option<Result<Listed, Problem>> {
        let logged = self.jobs.iter().rfind(|logged| logged.job.scheduled(slots).is_some())?;
        Some(self.list(&logged.job, slots))
    }

    fn schedule(
        &self,
        wanted: impl Fn(&CheckedJob, Slots) -> bool,
    ) -> Result<Vec<(Slots, &'a Arc<CheckedJob>)>, Problem> {
        let mut all = Vec::new();
        for (at, LoggedJob { job, .. }) in self.jobs.iter().copied().enumerate() {
            // A job that was retired early, or amended, may have given its place to another. From then on, its releases are
            // left out unless they hold something.
            let successors = self.jobs[at + 1..].iter().map(|it| it.job.slots.start);
            let replaced_at = successors.min().filter(|_| self.retired.contains(&job.id()));
            let replaced_at = self.amended.at(job).or(replaced_at);
            let end = replaced_at.map_or(job.slots.end, |slot| slot.max(self.now().plus(1)));
            for slots in BTreeSet::from_iter(
                job.ranges_during(Slots { end, ..job.slots }).filter(|it| wanted(job, *it)),
            ) {
                if replaced_at.is_none_or(|at| slots.start < at) || self.has_uploads(&self.list(job, slots)?)
                {
                    all.push((slots, job));
                }
            }
        }
        all.sort_by_key(|(slots, _)| *slots);
        Ok(all)
    }

    fn list(&self, job: &Arc<CheckedJob>, slots: Slots) -> Result<Listed, Problem> {
        let (catalog, release) =
            (about(self.log, job)?, job.scheduled(slots).expect("it is from the job's schedule"));
        Ok(Listed {
            job: job.clone(),
            slots,
            share: release.share,
            hours_missed: hours_missed(&catalog, &job.id(), slots),
            standing: catalog.standing(&catalog.jobs()[&job.id()], &release),
        })
    }

    fn has_uploads(&self, release: &Listed) -> bool {
        let begun = Slots { end: self.now().plus(1), ..release.slots }.within(release.slots);
        release.hours_missed < begun.len()
    }

    fn now(&self) -> Slot {
        Slot::at(self.log.catalog.position().time())
    }
}
