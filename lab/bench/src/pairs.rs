//! What more jobs, more ids or a hot cohort add to the cost of a check-in.
//!
//! A machine's speed drifts by more than these differences. So two clusters stay up on the same cores, and take
//! the load in turn.

use std::num::NonZeroU8;

use anyhow::Result;
use indicatif::ProgressBar;
use serde::Serialize;

use crate::{Scenario, Trial, load::Phase, results::Results, trial::Run};

/// A scenario's cost against its control's.
#[derive(Clone, Debug, Serialize)]
pub struct Pairs {
    /// The median, over the rounds, of the scenario's CPU over the control's.
    pub ratio: f64,
    /// The median CPU for each check-in.
    pub cpu_us: f64,
    /// Likewise.
    pub control_cpu_us: f64,
    /// The CPU for each check-in in every round: the control's, and the scenario's.
    pub rounds: Vec<[f64; 2]>,
    /// Check-ins that were not saved, on either side. Costs are comparable only if there are none.
    pub not_saved: u64,
    /// Released numbers that had to match the tallies exactly, and did.
    pub exact_numbers: u64,
}

/// Offers `rate` to `scenario` and to its control, `rounds` times each. Fails if any release is wrong.
pub async fn pairs(
    scenario: &Scenario,
    rate: f64,
    rounds: NonZeroU8,
    progress: &ProgressBar,
) -> Result<Pairs> {
    let (control, phase) = (scenario.control(), Phase { rate, seconds: scenario.seconds });
    let seconds = phase.seconds * f64::from(rounds.get());
    let runs =
        [Run::prepare(&control, seconds, progress).await?, Run::prepare(scenario, seconds, progress).await?];
    let (mut results, mut costs, mut not_saved) = ([Vec::new(), Vec::new()], Vec::new(), 0);
    for round in 0..rounds.get() {
        let mut cost = [0.0; 2];
        for side in if round % 2 == 0 { [0, 1] } else { [1, 0] } {
            let (trial, offered) = turn(&runs[side], phase).await?;
            cost[side] = trial.cpu_us_per_checkin;
            not_saved += trial.refused + trial.unanswered;
            results[side].push(offered);
        }
        costs.push(cost);
    }
    let mut exact_numbers = 0;
    for (run, results) in runs.iter().zip(&mut results) {
        exact_numbers += run.check(results).await?.exact_numbers;
    }
    let median = |of: fn(&[f64; 2]) -> f64| {
        let mut values: Vec<_> = costs.iter().map(of).collect();
        values.sort_by(f64::total_cmp);
        values[(values.len() - 1) / 2].midpoint(values[values.len() / 2])
    };
    let (ratio, cpu_us, control_cpu_us) =
        (median(|[control, cost]| cost / control), median(|cost| cost[1]), median(|cost| cost[0]));
    Ok(Pairs { ratio, cpu_us, control_cpu_us, rounds: costs, not_saved, exact_numbers })
}

async fn turn(run: &Run<'_>, phase: Phase) -> Result<(Trial, Results)> {
    let before = run.stage.cpu_by_role();
    let (results, ()) = run.offer(&[phase], async |_| Ok(())).await?;
    Ok((Trial::of(&results, phase.rate, phase.seconds, run.stage.cpu_since(&before)), results))
}
