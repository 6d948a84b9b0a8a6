//! Taking a candidate back when its verdict says so.
//!
//! Every front does this. They all work out the same verdict from the log, and to retire a job twice is harmless, so any one will do.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledger_client::Basis;
use protocol::{Hash, Slot};
use results::RolloutState;
use tokio::time::sleep;
use transport::Problem;

use super::{Logged, Shared, stage_of};

const PAUSE: Duration = Duration::from_secs(1);
/// After a failure, or while a release is on its way.
const LONG_PAUSE: Duration = Duration::from_secs(10);

/// What needs no second look.
#[derive(Default)]
struct Seen {
    basis: Option<Basis>,
    /// For each rollout, its last stage and how many releases it had.
    judged: BTreeMap<String, (Hash, usize)>,
}

/// What is to be done about a rollout.
enum Finding {
    Sound,
    /// A release is on its way.
    Waiting,
    /// Its jobs are to be retired, for this reason.
    Over(&'static str),
}

/// It never ends.
pub(in crate::engineers) async fn watch(shared: Shared) {
    let mut seen = Seen::default();
    loop {
        let looked = shared.look_at_rollouts(&mut seen).await;
        let is_done = looked.unwrap_or_else(|problem| {
            tracing::warn!(why = problem.detail, "cannot see to a rollout");
            false
        });
        sleep(if is_done { PAUSE } else { LONG_PAUSE }).await;
    }
}

impl Shared {
    /// Returns whether there is nothing more to do until the log grows.
    async fn look_at_rollouts(&self, seen: &mut Seen) -> Result<bool, Problem> {
        let Some(basis) = self.basis().ok().filter(|it| seen.basis != Some(*it)) else { return Ok(true) };
        let names = self.read(|catalog| {
            let jobs = catalog.jobs_ending_after(Slot::at(catalog.position().time())).map(|it| &it.job);
            let stages = jobs.filter(|it| stage_of(it).is_some() && !self.groups.is_retired(it));
            Ok(BTreeSet::from_iter(stages.map(|it| it.name.clone())))
        })?;
        seen.judged.retain(|name, _| names.contains(name));
        let mut is_done = true;
        for name in names {
            // Its stage may have ended early, and left the name to another job.
            let Ok(rollout) = self.rollout(&name) else { continue };
            let judged = (rollout.last().id(), rollout.releases);
            match self.finding(&rollout, seen.judged.get(&name) == Some(&judged)).await? {
                Finding::Sound => _ = seen.judged.insert(name, judged),
                Finding::Waiting => is_done = false,
                Finding::Over(_) => self.stop(&name).await?,
            }
        }
        seen.basis = is_done.then_some(basis);
        Ok(is_done)
    }

    /// A rollout that `was_judged` has had no release since.
    async fn finding(&self, rollout: &Logged, was_judged: bool) -> Result<Finding, Problem> {
        Ok(match rollout.state {
            _ if !rollout.has_live_stage => Finding::Sound,
            // The front that promoted it may have failed half way.
            RolloutState::Promoted => Finding::Over("promoted"),
            _ if rollout.is_unguarded => Finding::Over("a rate is no longer measured"),
            _ if was_judged => Finding::Sound,
            _ => match self.judge(rollout).await? {
                (report, _) if report.verdict.stops() => Finding::Over(report.verdict.code()),
                (_, true) => Finding::Waiting,
                (_, false) => Finding::Sound,
            },
        })
    }

    /// That is for good, so it is decided again on all that the ledger knows.
    async fn stop(&self, name: &str) -> Result<(), Problem> {
        loop {
            let (basis, rollout) = (self.catch_up().await?, self.rollout(name)?);
            let Finding::Over(why) = self.finding(&rollout, false).await? else { return Ok(()) };
            if self.end(basis, rollout).await? {
                tracing::warn!(name, why, "stopped a rollout");
                return Ok(());
            }
        }
    }
}
