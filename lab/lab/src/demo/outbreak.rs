//! A scam campaign in one region, which goes on until the front has raised an alert for it.

use anyhow::{Context, Result};
use front::api::Alert;
use indicatif::ProgressBar;
use phone::Value;
use protocol::{Slot, Slots};
use tokio::time::timeout;

use super::{
    app::OUTBREAK_REGION,
    crowd::Crowd,
    days::{RELEASE_PATIENCE, live},
    stage::{Stage, patiently},
};

/// With too few phones there is never an alert, and the story goes on after so many steps of the clock.
const MOST_STEPS: usize = 7;

/// Begins at `start`. Returns the alert, if one came, and the first hour that has not been lived.
pub async fn until_alerted(stage: &Stage, crowd: &Crowd, start: Slot) -> Result<(Option<Alert>, Slot)> {
    let (mut alert, mut hour) = (None, start);
    let is_ours = |it: &Alert| it.ended.is_none() && it.labels == [Value::Name(OUTBREAK_REGION.into())];
    crowd.app().set_outbreak(true);
    for _ in 0..MOST_STEPS {
        let hours = Slots { start: hour, end: hour.plus(super::STEP_HOURS).min(hour.day().slots().end) };
        live(stage, crowd, hours, &ProgressBar::hidden()).await?;
        hour = hours.end;
        stage.jump_to(hour)?;
        let read = async || {
            let watched = stage.reader.alerts().await?.pop();
            watched.filter(|it| it.until > Some(hours.start)).context("the hour is not released")
        };
        // The aggregators may have missed a jump of the clock, and then release this hour with the next.
        if let Ok(watched) = timeout(RELEASE_PATIENCE, patiently("read the alerts", read)).await {
            alert = watched?.alerts.into_iter().find(is_ours);
        }
        if alert.is_some() {
            break;
        }
    }
    crowd.app().set_outbreak(false);
    Ok((alert, hour))
}
