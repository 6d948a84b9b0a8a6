//! Rolls for the jobs that an earlier release logged.

use std::{sync::Arc, time::Duration};

use query::{coverage, rolls};
use tokio::time::sleep;
use transport::Problem;

use super::{Shared, compute, create::append_measuring, starting};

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
    shared.groups.settings.confirmed_at().ok_or_else(starting)?;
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
        Ok((rolls, Vec::from_iter(running.into_iter().filter(|it| coverage::matters_to(it)))))
    };
    let (ever_logged, running) = compute(sorted).await?;
    for job in running {
        let (neighbours, ever_logged) = (shared.neighbours().await?, ever_logged.clone());
        let wanted = move || {
            let class =
                neighbours.class_of(&job).filter(|_| job.slots.end > neighbours.now.day().slots().end)?;
            let has_had_one = ever_logged.iter().chain(&neighbours.jobs).any(|it| class.is_counted_by(it));
            (!has_had_one).then(|| neighbours.roll_for(&job, &class))?
        };
        if let Some(roll) = compute(move || Ok(wanted())).await? {
            append_measuring(shared, roll, "tally").await?;
        }
    }
    Ok(())
}
