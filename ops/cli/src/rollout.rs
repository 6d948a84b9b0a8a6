//! `tally rollout`.

use std::path::PathBuf;

use anyhow::Result;
use front::api::{DayReport, NewRollout, NextStage, Role, RolloutReport, RolloutState};
use query::verdict::Verdict;

use crate::{
    files::read_text,
    output::{self, date, one_line, say, table},
    target::Target,
};

#[derive(clap::Args)]
pub struct Named {
    /// The rollout's name
    name: String,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give a candidate model to some phones, from the next midnight UTC
    Start {
        /// SQL that selects the one rate by which it is judged. The rollout takes the file's name
        file: PathBuf,
        /// The version that `tally model publish --candidate` logged
        #[arg(long, value_name = "VERSION")]
        model: u32,
        /// Of phones, from 1 to 99
        #[arg(long, default_value_t = 1)]
        percent: u8,
        /// The candidate should raise the rate, and not lower it
        #[arg(long)]
        higher_is_better: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Show a rollout's verdict, and each day's numbers
    Show {
        #[command(flatten)]
        rollout: Named,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Begin a stage with another share of phones, at the next midnight UTC
    Widen {
        #[command(flatten)]
        rollout: Named,
        /// Of phones, from 1 to 99
        #[arg(long)]
        percent: u8,
    },
    /// Give the candidate to every phone
    Promote(Named),
    /// Take the candidate back. Phones drop it at their next check-in
    Back(Named),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Start { file, model, percent, higher_is_better, target } => {
            let (name, sql) =
                (file.file_stem().unwrap_or_default().to_string_lossy().into(), read_text(&file)?);
            let new = NewRollout { name, sql, model, percent, higher_is_better };
            announce(&target.client(Role::Publisher)?.start_rollout(&new).await?);
        }
        Command::Widen { rollout: Named { name, target }, percent } => {
            announce(&target.client(Role::Publisher)?.widen_rollout(&name, NextStage { percent }).await?);
        }
        Command::Show { rollout: Named { name, target }, json } => {
            let report = target.client(Role::Reader)?.rollout(&name).await?;
            let report = report.verified(&name, &target.verifying_client().await?).await?;
            if json { output::json(&report)? } else { show(&report) }
        }
        Command::Promote(Named { name, target }) => {
            target.client(Role::Publisher)?.promote_rollout(&name).await?;
            say!("Promoted. Every phone takes the model at its next check-in.");
        }
        Command::Back(Named { name, target }) => {
            target.client(Role::Engineer)?.roll_back(&name).await?;
            say!("Rolled back. Phones drop the candidate at their next check-in.");
        }
    }
    Ok(())
}

fn announce(RolloutReport { name, stages, .. }: &RolloutReport) {
    if let Some(stage) = stages.last() {
        let start = date(stage.slots.start.time());
        say!(
            "Logged. From {start} UTC, {}% of phones take model {} as they check in.",
            stage.percent,
            stage.model
        );
        say!("Read it daily with `tally rollout show {}`.", one_line(name));
    }
}

fn show(RolloutReport { state, summary, stages, .. }: &RolloutReport) {
    let state = match state {
        RolloutState::Scheduled => "is scheduled",
        RolloutState::Running => "is running",
        RolloutState::Ended => "has ended, and phones have dropped the candidate",
        RolloutState::RolledBack => "was rolled back",
        RolloutState::Promoted => "was promoted",
    };
    say!("{}\nThe rollout {state}.", one_line(summary));
    for stage in stages {
        say!("\n{}% of phones, from {} UTC", stage.percent, date(stage.slots.start.time()));
        if !stage.days.is_empty() {
            let heading = ["DAY", "CHECK-INS", "CONTROL SO FAR", "CANDIDATE SO FAR", "DIFFERENCE", "VERDICT"];
            say!("{}", table(heading, stage.days.iter().map(row)));
        }
    }
}

fn row(DayReport { slots, reading }: &DayReport) -> Vec<String> {
    let check_ins =
        reading.check_ins.map(|it| it.map_or("too few".into(), |it| it.to_string())).join(" and ");
    let rate = |arm: usize| reading.rates.map_or("-".into(), |it| format!("{:.2}%", 100.0 * it[arm]));
    let difference =
        reading.difference.map(|it| format!("{:+.2} to {:+.2}", 100.0 * it.low, 100.0 * it.high));
    let verdict = match reading.verdict {
        Verdict::Undecided => "undecided",
        Verdict::Better => "better",
        Verdict::Worse => "worse",
        Verdict::Unbalanced => "unbalanced",
    };
    vec![
        date(slots.start.time()),
        check_ins,
        rate(0),
        rate(1),
        difference.unwrap_or("-".into()),
        verdict.into(),
    ]
}
