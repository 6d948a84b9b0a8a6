//! On the story's last afternoon a scam campaign hits one region, and the front raises an alert.

use anyhow::{Context, Result};
use protocol::{Day, Slots};

use super::{
    screen::{self, aside, done},
    stage::{Stage, patiently},
};

/// The largest.
pub const REGION: &str = "IN";
/// Each of its phones has just had so many links, all of one campaign.
pub const LINKS: usize = 4;

/// One release of the job that watches for it.
pub fn hours(last_day: Day) -> Slots {
    Slots::starting(last_day.slots().start.plus(12), 6)
}

/// Tells the front's alerts, once they take in the outbreak.
pub async fn tell_alerts(stage: &Stage, last_day: Day) -> Result<()> {
    let read = async || {
        let watched = stage.reader.alerts().await?.pop();
        watched.filter(|it| it.until >= Some(hours(last_day).end)).context("the afternoon is not released")
    };
    let watched = screen::during("watching", patiently("read the alerts", read)).await?;
    if watched.alerts.is_empty() {
        aside("A scam campaign hit one region, but too few phones saw it to raise an alert.");
    }
    for alert in watched.alerts {
        done("A scam campaign hit one region that afternoon, and raised an alert");
        alert.text.split_inclusive(". ").take(2).map(str::trim).for_each(aside);
    }
    Ok(())
}
