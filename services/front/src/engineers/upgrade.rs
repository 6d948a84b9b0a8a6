//! Rolls for the jobs that an earlier release logged.

use std::{sync::Arc, time::Duration};

use protocol::CheckedJob;
use query::rolls;
use tokio::time::sleep;
use transport::Problem;

use super::{
    Shared, compute, create::append_measuring, lead_ins::is_lead_in, measuring::Measuring, starting,
    teams::Caller,
};

const PAUSE: Duration = Duration::from_secs(1);

/// Logs one for each running job that needs it and never had it. A front does this once, for the jobs that were logged
/// before it started. A later one gets its roll when it is created.
pub(super) async fn add_rolls(shared: Shared) {
    while let Err(problem) = try_adding_rolls(&shared).await {
        tracing::debug!(why = problem.detail, "cannot yet see whether jobs lack rolls");
        sleep(PAUSE).await;
    }
}

async fn try_adding_rolls(shared: &Shared) -> Result<(), Problem> {
    shared.basis()?;
    shared.catch_up().await?;
    let jobs = shared.read(|catalog| Ok(Vec::from_iter(catalog.jobs().values().map(|it| it.job.clone()))))?;
    let first_size = shared.mirror.first_size().ok_or_else(starting)?;
    let running = shared.read(|catalog| {
        let mut running = shared.neighbours_in(catalog, Arc::default()).jobs;
        running.retain(|it| catalog.index_of(&it.id()).is_some_and(|index| index < first_size));
        Ok(running)
    })?;
    // One that was retired stays so.
    let sorted = move || {
        let rolls: Arc<[_]> = jobs.into_iter().filter(|it| rolls::demands(it).is_some()).collect();
        Ok((rolls, Vec::from_iter(running.into_iter().filter(|it| rolls::can_have(it) && !is_lead_in(it)))))
    };
    let (mut ever_logged, running) = compute(sorted).await?;
    for job in running {
        while let (basis, Some(roll)) =
            (shared.basis()?, next_roll(shared, job.clone(), ever_logged.clone()).await?)
        {
            let with_it = ever_logged.iter().chain([&roll.job]).cloned().collect();
            if append_measuring(shared, basis, roll, &Caller::named("tally")).await? {
                ever_logged = with_it;
            }
        }
    }
    Ok(())
}

async fn next_roll(
    shared: &Shared,
    job: Arc<CheckedJob>,
    ever_logged: Arc<[Arc<CheckedJob>]>,
) -> Result<Option<Measuring>, Problem> {
    let neighbours = shared.neighbours().await?;
    let has_time = job.slots.end > neighbours.now.day().slots().end;
    compute(move || {
        let had = || ever_logged.iter().chain(&neighbours.jobs);
        let classes = neighbours.classes_of(&job).into_iter();
        let mut lacking = classes.filter(|class| has_time && !had().any(|it| class.is_counted_by(it)));
        Ok(lacking.find_map(|class| neighbours.roll_for(&job, &class)))
    })
    .await
}
