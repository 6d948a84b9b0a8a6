//! The newer of the demo's two models is a candidate, which half of the phones pick for themselves.

use anyhow::{Result, ensure};
use protocol::{Day, Hash, Job};
use query::{Schema, rollout::first_stage};
use question::Aim;

use super::{
    app::VERSIONS,
    stage::{Stage, patiently},
};

const NAME: &str = "model-4";

/// The stage that gives the model `candidate` to phones from this `day` on.
pub fn job(candidate: Hash, day: Day) -> Result<Job> {
    let rate =
        query::compile(NAME, include_str!("jobs/model-4.sql"), &Schema::EXAMPLE.parse()?, day.slots().start)?;
    let aim = Aim { model: VERSIONS[1], higher_is_better: false };
    Ok(first_stage(&rate, question::Stage { candidate, percent: 50 }, aim)?)
}

/// The front's verdict, once that takes in `day`.
pub async fn verdict(stage: &Stage, day: Day) -> Result<String> {
    let read = async || {
        let report = stage.reader.rollout(NAME).await?;
        let mut days = report.stages.iter().flat_map(|it| &it.days);
        ensure!(days.any(|it| it.slots == day.slots()), "the day's release is not out");
        Ok(report.summary)
    };
    patiently("read the rollout's verdict", read).await
}
