//! Which job is to measure coverage for a new job. No I/O.

use std::{collections::BTreeSet, sync::Arc};

use protocol::{CheckedJob, Day, Hash, Job};
use query::{Schema, coverage};
use question::Notes;

use super::create::Neighbours;

const NAME: &str = "coverage";
/// Jobs of a name that have not begun, and will not within so many hours, measure nothing for today's jobs.
const SOON: u32 = 7 * 24;

/// A job that measures coverage, and is still to be logged.
pub(super) struct Measuring {
    pub job: Arc<CheckedJob>,
    /// Those for earlier schemas that have not begun. They are retired, and it takes their place.
    pub replaced: BTreeSet<Hash>,
}

impl Neighbours {
    /// If `job` needs one, and the deployment has none for its present schema that will go on. It follows one for an earlier
    /// schema when that one's term ends. If it cannot, the earlier one goes on, and `job` does without.
    pub(super) fn coverage_for(&self, job: &Job) -> Option<Measuring> {
        let schema: Schema = coverage::matters_to(job).then(|| (self.schema)())??;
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
            let mut name = NAME.to_owned();
            while name == job.name || self.jobs.iter().any(|it| it.name == name) {
                name.push('_');
            }
            // One that was retired cannot be logged again, but a first one can start a day later.
            let days = self.earliest.min(job.slots.start).max(self.now).0.div_ceil(24)..;
            let job = days.map_while(|day| term(&name, Day(day))).find(is_new)?;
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
