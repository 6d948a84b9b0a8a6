//! Which jobs are to measure coverage and count respondents for a new job. No I/O.

use std::{collections::BTreeSet, sync::Arc};

use protocol::{CheckedJob, Day, Hash, Job};
use query::{Schema, coverage, respondents};
use question::Notes;

use super::create::Neighbours;

const NAME: &str = "coverage";
/// Jobs of a name that have not begun, and will not within so many hours, measure nothing for today's jobs.
const SOON: u32 = 7 * 24;

/// A job that measures coverage or counts respondents, and is still to be logged.
pub(super) struct Measuring {
    pub job: Arc<CheckedJob>,
    /// Those for earlier schemas that have not begun. They are retired, and it takes their place.
    pub replaced: BTreeSet<Hash>,
}

impl Neighbours {
    /// The next that `job` needs, of at most two.
    pub(super) fn measuring_for(&self, job: &Job) -> Option<Measuring> {
        let respondents = || Some(Measuring { job: self.respondents_for(job)?, replaced: BTreeSet::new() });
        self.coverage_for(job).or_else(respondents)
    }

    /// If `job` needs one, and the deployment has none for its present schema that will go on. It follows one for an earlier
    /// schema when that one's term ends. If it cannot, the earlier one goes on, and `job` does without.
    fn coverage_for(&self, job: &Job) -> Option<Measuring> {
        let schema: Schema = coverage::needs_newer_sdk(job).then(|| (self.schema)())??;
        let present: Vec<_> = self.renewing.iter().filter(|it| self.measures_soon(it)).collect();
        let regions = Vec::from_iter(coverage::regions(&schema));
        if present
            .iter()
            .any(|it| Notes::of(it).schema_size == Some(schema.size()) && it.dimensions == regions)
        {
            return None;
        }
        let term = |name: &str, day: Day| {
            coverage::job(name, day.slots().start, &schema).check(self.trust()).ok().map(Arc::new)
        };
        let is_new = |term: &Arc<CheckedJob>| !self.retired.contains(&term.id());
        let Some(last) = present.into_iter().min_by_key(|it| it.slots.end) else {
            let name = self.unused_name(NAME, job);
            let job = self.first_days(job).map_while(|day| term(&name, day)).find(is_new)?;
            return Some(Measuring { job, replaced: BTreeSet::new() });
        };
        // A renewal stays, since the term before it would not be renewed a second time.
        let is_waiting = |it: &&Arc<CheckedJob>| {
            it.name == last.name
                && it.slots.start >= self.earliest
                && coverage::is_term(it)
                && matches!(Notes::of(it), Notes { renewal_of: None, schema_size, .. } if schema_size < Some(schema.size()))
        };
        let waiting = self.jobs.iter().filter(is_waiting);
        let start = waiting.clone().map(|it| it.slots.start).min().unwrap_or(last.slots.end);
        let job = term(&last.name, start.day()).filter(is_new)?;
        let replaced = waiting.map(|it| it.id()).collect();
        let mut without = self.clone();
        without.retire(&replaced);
        without.admit(&job).is_ok().then_some(Measuring { job, replaced })
    }

    /// If `job` needs one, and the deployment has none that will do.
    fn respondents_for(&self, job: &Job) -> Option<Arc<CheckedJob>> {
        Notes::of(job).schema_size?;
        let is_long = respondents::is_long(job);
        let mut present = if is_long { &self.jobs } else { &self.renewing }.iter();
        if present.any(|it| respondents::serves(it, job) && (is_long || self.begins_soon(it))) {
            return None;
        }
        let schema = (self.schema)()?;
        let term = |retired_before: usize| {
            // A long job's can begin only with that job, so it takes another name in place of a later day.
            let (days, underscores) = if is_long { (0, retired_before) } else { (retired_before, 0) };
            let term = respondents::job_for(job, self.first_days(job).nth(days)?, &schema)?;
            let name = self.unused_name(&(term.name.clone() + &"_".repeat(underscores)), job);
            Job { name, ..term }.check(self.trust()).ok().map(Arc::new)
        };
        let found = (0..).map_while(term).find(|it| !self.retired.contains(&it.id()));
        found.filter(|it| respondents::serves(it, job) && (is_long || self.begins_soon(it)))
    }

    /// Those on which a job that measures `job` can begin. One that was retired cannot be logged again, but the same can start
    /// a day later.
    fn first_days(&self, job: &Job) -> impl Iterator<Item = Day> {
        (self.earliest.min(job.slots.start).max(self.now).0.div_ceil(24)..).map(Day)
    }

    fn unused_name(&self, wanted: &str, job: &Job) -> String {
        let mut name = wanted.to_owned();
        while name == job.name || self.jobs.iter().any(|it| it.name == name) {
            name.push('_');
        }
        name
    }

    /// Whether `last` or a term before it is under way, or soon will be.
    fn begins_soon(&self, last: &Arc<CheckedJob>) -> bool {
        self.jobs.iter().chain([last]).any(|it| it.name == last.name && it.slots.start <= self.now.plus(SOON))
    }

    /// Takes these jobs as withdrawn.
    pub(super) fn retire(&mut self, ids: &BTreeSet<Hash>) {
        self.jobs.retain(|it| !ids.contains(&it.id()));
        self.renewing.retain(|it| !ids.contains(&it.id()));
        self.retired.extend(ids);
    }

    /// Whether `last` is such a job, and it or one before it is under way.
    fn measures_soon(&self, last: &Arc<CheckedJob>) -> bool {
        let mut terms = self.jobs.iter().chain([last]).filter(|it| it.name == last.name);
        coverage::is_term(last)
            && terms.any(|it| it.slots.start <= self.now.plus(SOON) && coverage::is_term(it))
    }
}
