//! The jobs that a request for a rollout or a stage comes to, in the order in which they are logged. No I/O.

use std::{collections::BTreeSet, sync::Arc};

use protocol::{CheckedJob, Hash, Job, Slot};
use query::{
    Circumstances, Schema,
    rollout::{self, Request, RolloutError},
};
use question::{Notes, Stage};
use results::EVERYONE;
use transport::Problem;

use super::{Caller, Neighbours, prepare, rates_of};
use crate::{api::NewRollout, engineers::sql::as_new};

impl Neighbours {
    /// Those of a `new` rollout.
    pub(super) fn first_jobs(
        &self,
        new: &NewRollout,
        candidate: Hash,
        schema: &Schema,
        caller: &Caller,
    ) -> Result<Vec<Job>, Problem> {
        let complete = |job: Job| {
            // A request that failed half way may have left one that measures a rate.
            let left_over = self.to_amend(&job.name).ok().filter(|_| Stage::of(&job).is_none());
            let id_of = |job: &Job| prepare(job.clone(), self.trust()).map(|it| it.0.id());
            let plain = as_new(job.clone(), false, self, caller)?;
            let id = id_of(&plain)?;
            Ok(match left_over {
                Some(left_over) if left_over == id => plain,
                Some(_) => as_new(job, true, self, caller)?,
                // It was taken back, and the same entry cannot be logged twice.
                None if self.ever_named(&job.name).iter().any(|it| it.id() == id) => {
                    let follows = self.newest.get(&job.name).map(|it| it.id());
                    Job { notes: Notes { follows, ..Notes::of(&plain) }.text(), ..plain }
                }
                None => plain,
            })
        };
        self.drafted(new, candidate, schema, self.next_midnight())?.into_iter().map(complete).collect()
    }

    /// Whether `new` asks for the very rollout that began with the stage `first`. The day may have turned since.
    pub(super) fn has_logged(
        &self,
        new: &NewRollout,
        candidate: Hash,
        schema: &Schema,
        first: &Arc<CheckedJob>,
    ) -> Result<bool, Problem> {
        let is_logged = |job: &Job| {
            let is_it = |logged: &Arc<CheckedJob>| {
                let notes = Notes::of(job).logged_as(Notes::of(logged)).text();
                prepare(Job { notes, ..job.clone() }, self.trust())
                    .is_ok_and(|(it, _)| it.id() == logged.id())
            };
            let rate = || self.ever_named(&job.name).iter().rfind(|it| it.slots == first.slots);
            Some(first).filter(|it| it.name == job.name).or_else(rate).is_some_and(is_it)
        };
        let midnight = first.slots.start.min(self.next_midnight());
        let earlier = || self.compiled(rollout::earlier_jobs, new, candidate, schema, midnight);
        Ok(self.drafted(new, candidate, schema, midnight)?.iter().all(is_logged)
            || earlier().is_ok_and(|jobs| jobs.iter().all(is_logged)))
    }

    /// Those of the stage after `last`.
    pub(super) fn next_jobs(
        &self,
        last: &Arc<CheckedJob>,
        percent: u8,
        caller: &Caller,
    ) -> Result<Vec<Job>, Problem> {
        let start = self.next_midnight().max(last.slots.start);
        let rates = rates_of(last);
        let readers = self.narrowest_readers(rates.iter().chain([&last.name]));
        // Each stage gives its rates a whole term. They do not depend on the percentage, so one that starts then will do.
        let will_do =
            |rate: &Job| rate.slots.start == start && self.audience_of(&rate.name).readers == readers;
        let next = |job: &Arc<CheckedJob>| {
            let job = rollout::for_stage(job, percent, start).map_err(bad_rollout)?;
            as_new(if readers.is_some() { with_readers(job, &readers) } else { job }, true, self, caller)
        };
        rates
            .iter()
            .filter_map(|name| self.newest.get(name))
            .filter(|it| !will_do(it))
            .chain([last])
            .map(next)
            .collect()
    }

    /// The teams that may read the results of `job` once it is logged. `None` if all may.
    pub(super) fn readers_with(&self, job: &Job) -> Option<BTreeSet<String>> {
        Notes::of(job)
            .readers
            .or_else(|| self.audience_of(&job.name).readers)
            .filter(|it| !it.contains(EVERYONE))
    }

    fn drafted(
        &self,
        new: &NewRollout,
        candidate: Hash,
        schema: &Schema,
        midnight: Slot,
    ) -> Result<Vec<Job>, Problem> {
        let jobs = self.compiled(rollout::jobs, new, candidate, schema, midnight)?;
        // Each job has a name of its own, which would keep its own list.
        let readers =
            Notes::of(&jobs[0]).readers.or_else(|| self.narrowest_readers(jobs.iter().map(|it| &it.name)));
        Ok(jobs.into_iter().map(|job| with_readers(job, &readers)).collect())
    }

    fn compiled(
        &self,
        compile: fn(&Request<'_>, &Schema, Circumstances) -> Result<Vec<Job>, RolloutError>,
        new: &NewRollout,
        candidate: Hash,
        schema: &Schema,
        midnight: Slot,
    ) -> Result<Vec<Job>, Problem> {
        let NewRollout { name, sql, guards, model, percent, higher_is_better } = new;
        let sql = Vec::from_iter([sql].into_iter().chain(guards).cloned());
        let request = Request {
            name,
            sql: &sql,
            higher_is_better,
            model: *model,
            stage: Stage { candidate, percent: *percent },
        };
        let circumstances = Circumstances { parts: self.circumstances.parts, ..midnight.into() };
        let jobs = compile(&request, schema, circumstances).map_err(|why| match why {
            RolloutError::Sql(0, why) => Problem::bad_request("bad_sql", why.render(name, &sql[0])),
            RolloutError::Sql(at, why) => {
                Problem::bad_request("bad_sql", why.render(&format!("guard {at}"), &sql[at]))
            }
            other => bad_rollout(other),
        })?;
        Ok(jobs.into_iter().map(|job| query::with_least_schema(job, schema, &self.earlier_schemas)).collect())
    }

    /// The teams that may read the results of all these `names`. `None` if all may.
    fn narrowest_readers<'a>(&self, names: impl Iterator<Item = &'a String>) -> Option<BTreeSet<String>> {
        names.filter_map(|name| self.audience_of(name).readers).reduce(|one, other| &one & &other)
    }
}

fn with_readers(job: Job, readers: &Option<BTreeSet<String>>) -> Job {
    Job { notes: Notes { readers: readers.clone(), ..Notes::of(&job) }.text(), ..job }
}

fn bad_rollout(why: RolloutError) -> Problem {
    Problem::bad_request("bad_rollout", why)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rollout_that_the_release_before_logged_is_found_again_unless_it_was_edited() {
        let (schema, candidate): (Schema, _) = (Schema::EXAMPLE.parse().unwrap(), Hash([1; 32]));
        let mut all = Neighbours::none(22_000 * 86_400, &schema, 100);
        let asking = |options: &str| NewRollout {
            name: "trial".into(),
            sql: format!(
                "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1{options}) COUNTIF(action = 'trusted') / COUNT(*) AS r FROM warnings"
            ),
            guards: Vec::new(),
            model: 2,
            percent: 1,
            higher_is_better: Vec::new(),
        };
        let jobs = all
            .compiled(rollout::earlier_jobs, &asking(""), candidate, &schema, all.next_midnight())
            .unwrap();
        assert_ne!(jobs, all.drafted(&asking(""), candidate, &schema, all.next_midnight()).unwrap());
        let jobs = Vec::from_iter(jobs.into_iter().map(|it| prepare(it, all.trust()).unwrap().0));
        all.by_name = Arc::new(jobs.iter().map(|it| (it.name.clone(), vec![it.clone()])).collect());
        let is_found = |options| all.has_logged(&asking(options), candidate, &schema, &jobs[1]).unwrap();
        assert!(is_found("") && !is_found(", threshold = 1000"));
    }
}
