//! Which jobs may give phones a model, by whatever route they came.

use std::sync::Arc;

use protocol::{Catalog, CheckedJob, Hash, Job};
use query::rollout::{MAX_RATES, has_a_stages_schedule};
use question::{Notes, Rollout, Stage};
use transport::Problem;

use super::{Neighbours, Shared, refusal};

impl Shared {
    /// Refuses `job` if it is a rollout's, and could not be judged or taken back.
    pub(in crate::engineers) fn check_rollout(
        &self,
        job: &CheckedJob,
        neighbours: &Neighbours,
    ) -> Result<(), Problem> {
        let live = || neighbours.jobs.iter().filter(|it| neighbours.amended.lasts_until(it, neighbours.now));
        let Some((candidate, is_stage)) = part(job) else { return Ok(()) };
        let version = self.read(|catalog| self.check_candidate(catalog, &candidate))?;
        let described = question::Value::Integer(version.into());
        if (neighbours.schema)().and_then(|it| it.may_describe("model_version", &described)) == Some(false) {
            return Err(refusal(
                "apps would pass over this model, since the schema's model_version cannot hold its version",
            ));
        }
        if !has_a_stages_schedule(job) {
            return Err(refusal(&query::rollout::RolloutError::Schedule.to_string()));
        }
        if !is_stage {
            return Ok(());
        }
        let (Notes { rollout, team, .. }, readers) = (Notes::of(job), neighbours.readers_with(job));
        // A rollout is open to a team as a whole, or not at all.
        let is_measured = |name: &String| {
            live().filter(|it| it.name == *name && part(it) == Some((candidate, false))).any(|it| {
                let its = neighbours.audience_of(name);
                it.slots.covers(job.slots) && (&its.team, &its.readers) == (&team, &readers)
            })
        };
        let is_sound = Stage::of(job).and(rollout).is_some_and(|it| {
            it.model == version
                && (1..=MAX_RATES).contains(&it.rates.len())
                && it.rates.iter().all(|it| is_measured(&it.job))
        });
        if !is_sound {
            return Err(refusal(
                "a stage names its candidate's version, and its team's jobs that measure its rates; `tally rollout start` logs them all",
            ));
        }
        let is_rival = |it: &&Arc<CheckedJob>| {
            it.name != job.name && neighbours.amended.slots(it).overlaps(job.slots) && Stage::of(it).is_some()
        };
        live().find(is_rival).map_or(Ok(()), |rival| {
            Err(refusal(&format!("phones take part in one rollout at a time; end {} first", rival.name)))
        })
    }

    /// Returns the version of the model `id`, if that could take the place of the one that phones run.
    pub(super) fn check_candidate(&self, catalog: &Catalog, id: &Hash) -> Result<u32, Problem> {
        let config = self.groups.configuration();
        let is_held = |id: &Hash| config.document.candidates.contains(id);
        let mut models = catalog.models().iter().filter(|(id, _)| !config.retired.contains(id));
        let newest = models.clone().filter(|(id, _)| !is_held(id)).map(|(_, it)| it.version).max();
        let (_, model) = models.find(|(it, _)| *it == id && is_held(id)).ok_or_else(no_candidate)?;
        match newest {
            Some(newest) if newest < model.version => Ok(model.version),
            _ => Err(refusal(
                "phones must have a model to compare it with, and its version must be above theirs",
            )),
        }
    }
}

impl Neighbours {
    /// Refuses `job` if its name is in use, and only one of the two is that part of a rollout.
    pub(in crate::engineers) fn check_name_beside_rollouts(&self, job: &Job) -> Result<(), Problem> {
        let mut namesakes =
            self.jobs.iter().filter(|it| it.name == job.name && self.amended.lasts_until(it, self.now));
        if namesakes.any(|it| part(it) != part(job)) {
            return Err(refusal(
                "a rollout cannot share a name with another job; end that one first, or choose another name",
            ));
        }
        Ok(())
    }
}

/// The candidate of a rollout's `job`, and whether that is a stage.
fn part(job: &Job) -> Option<(Hash, bool)> {
    Rollout::of(job).map(|it| (it.candidate, it.percent.is_some()))
}

pub(super) fn no_candidate() -> Problem {
    refusal("that model is not a candidate; `tally model publish --candidate` logs one")
}
