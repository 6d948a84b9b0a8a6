//! The newer of the demo's two models is a candidate, which half of the phones pick for themselves.

use anyhow::{Context, Result, ensure};
use protocol::{Day, Entry, Hash, Job, Model, Slot};
use query::{
    Schema,
    rollout::{self, Request},
};

use super::{
    app::VERSIONS,
    screen::{self, aside, done},
    stage::{Stage, patiently},
};

pub const NAME: &str = "model-4";
/// Its aim, and a guard against a model that has stopped warning.
const RATES: [&str; 2] = [include_str!("jobs/missed.sql"), include_str!("jobs/warned.sql")];

/// Those that give it to phones from the midnight `start` on.
pub fn jobs(schema: &Schema, start: Slot) -> Result<Vec<Job>> {
    let files = classifier::shipped(2).context("a model is missing")?;
    let files = files.into_iter().map(|(name, file)| (name, Hash::of(&file))).collect();
    let candidate = Entry::Model(Model { version: VERSIONS[1], files }).id();
    let (sql, stage) = (RATES.map(String::from), question::Stage { candidate, percent: 50 });
    let request =
        Request { name: NAME, sql: &sql, higher_is_better: &["warned".into()], model: VERSIONS[1], stage };
    Ok(rollout::jobs(&request, schema, start.into())?)
}

/// Tells the front's verdict, once that takes in `day`.
pub async fn tell_verdict(stage: &Stage, day: Day) -> Result<()> {
    let read = async || {
        let report = stage.reader.rollout(NAME).await?;
        let mut days = report.stages.iter().flat_map(|it| &it.days);
        ensure!(
            report.verdict.stops() || days.any(|it| it.slots == day.slots()),
            "the day's releases are not out"
        );
        Ok(report.summary)
    };
    let summary = screen::during("judging", patiently("read the rollout's verdict", read)).await?;
    done("Model 4 is rolled out to half the phones, and no server knows which");
    summary.split_inclusive(". ").take(2).map(str::trim).for_each(aside);
    Ok(())
}
