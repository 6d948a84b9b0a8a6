//! `tally budget`.

use anyhow::Result;
use front::api::{JobBudget, Role, TeamBudget};

use crate::{
    output::{self, say, table},
    target::Target,
};

#[derive(clap::Args)]
pub struct Args {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { json, target }: Args) -> Result<()> {
    let report = target.client(Role::Reader)?.budget().await?;
    if json {
        return output::json(&report);
    }
    let heading = ["TEAM", "QUOTA", "HELD", "FREE", "LARGEST EPSILON", "FREE DELTA", "FREE WORK"];
    say!("{}\n", table(heading, report.teams.iter().map(team_row)));
    let jobs =
        Vec::from_iter(report.teams.iter().flat_map(|team| team.jobs.iter().map(|it| job_row(team, it))));
    if !jobs.is_empty() {
        say!("{}\n", table(["JOB", "TEAM", "EPSILON", "HOLDS", "OF DELTA", "OF WORK"], jobs));
    }
    say!(
        "A phone allows all jobs epsilon 4 at delta 1e-9 in 28 days, and {} of that is free.",
        percent(report.free.privacy)
    );
    say!(
        "Shares add up, and epsilons do not. The largest epsilon is for one more job of 28 days, whose smaller delta raises it."
    );
    Ok(())
}

fn team_row(team @ TeamBudget { quota, held, free, largest_epsilon, .. }: &TeamBudget) -> Vec<String> {
    let [quota, held, free, delta, work] =
        [*quota, held.privacy, free.privacy, free.delta, free.work].map(percent);
    vec![name(team), quota, held, free, largest_epsilon.to_string(), delta, work]
}

fn job_row(team: &TeamBudget, job: &JobBudget) -> Vec<String> {
    let [privacy, delta, work] = [job.held.privacy, job.held.delta, job.held.work].map(percent);
    vec![
        job.name.clone(),
        name(team),
        job.epsilon.map_or("-".into(), |it| it.to_string()),
        privacy,
        delta,
        work,
    ]
}

fn name(TeamBudget { team, .. }: &TeamBudget) -> String {
    if team.is_empty() { "(none)".into() } else { team.clone() }
}

fn percent(share: f64) -> String {
    format!("{:.1}%", 100.0 * share)
}
