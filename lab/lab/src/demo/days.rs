//! How the demo's time passes. The phones drive the clock: it moves to an hour, and stands still until every phone of that
//! hour has its receipt. A slow machine therefore has longer days, and loses no upload.

use std::{convert::Infallible, ops::Range, time::Duration};

use anyhow::{Result, bail};
use front::api::{JobState, JobSummary};
use indicatif::ProgressBar;
use protocol::{Day, Hash, Slot, Slots};
use tokio::time::{Instant, sleep_until, timeout};

use super::{
    app::Truth,
    crowd::Crowd,
    stage::{Stage, patiently},
};

/// While nobody waits for a first result, a day takes a minute, and the machine is mostly idle.
const UNHURRIED_HOUR: Duration = Duration::from_millis(2500);
/// The clock runs as fast as it can until every new job has had this many releases, enough to draw a line.
const FIRST_RELEASES: usize = 3;
/// How long the story waits for a release before it lets another hour pass.
pub const RELEASE_PATIENCE: Duration = Duration::from_secs(20);

/// Moves the clock to the first of `hours`, and has all their phones check in then.
pub async fn live(stage: &Stage, crowd: &Crowd, hours: Slots, bar: &ProgressBar) -> Result<Truth> {
    stage.jump_to(hours.start)?;
    crowd.wait_for(hours.start).await?;
    crowd.check_in(phones_in(hours, crowd.size()), bar).await
}

/// Goes on from the end of `day` until `job`'s release for it is out, and returns the first hour that has not been lived.
///
/// Uploads may come an hour late, so that is usually one in the morning. But only time in which the aggregators were in
/// service counts, and on a busy machine they can miss a jump of the clock.
pub async fn until_released(stage: &Stage, crowd: &Crowd, job: Hash, day: Day) -> Result<Slot> {
    for hour in Slots::starting(day.slots().end, 23).iter() {
        live(stage, crowd, Slots::starting(hour, 1), &ProgressBar::hidden()).await?;
        stage.jump_to(hour.plus(1))?;
        let release = async || Ok(stage.reader.release(job, day.slots()).await?);
        if let Ok(outcome) = timeout(RELEASE_PATIENCE, patiently("read the day's release", release)).await {
            return outcome.map(|_| hour.plus(1));
        }
    }
    bail!(
        "the day's release is not out a day later; the nodes' logs are in {}",
        stage.deployment().path().display()
    )
}

/// Goes on from `hour` for ever, an hour at a time.
pub async fn keep_going(stage: &Stage, crowd: &Crowd, mut hour: Slot) -> Result<Infallible> {
    let is_new = |job: &JobSummary| {
        matches!(job.state, JobState::Scheduled | JobState::Running)
            && job.renewal_of.is_none()
            && job.releases_charged < FIRST_RELEASES
    };
    loop {
        let began = Instant::now();
        live(stage, crowd, Slots::starting(hour, 1), &ProgressBar::hidden()).await?;
        if !stage.reader.jobs().await.is_ok_and(|jobs| jobs.iter().any(is_new)) {
            sleep_until(began + UNHURRIED_HOUR).await;
        }
        hour = hour.plus(1);
    }
}

/// The numbers of the phones that check in during `hours`, which lie in one day. As on the SDK's schedule, each hour has a 24th.
pub fn phones_in(hours: Slots, phones: u32) -> Range<u32> {
    let midnight = hours.start.day().slots().start;
    let before = |hour: Slot| (u64::from(phones) * u64::from(hour.0 - midnight.0) / 24) as u32;
    before(hours.start)..before(hours.end)
}
