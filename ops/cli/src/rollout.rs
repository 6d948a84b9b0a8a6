//! `tally rollout`.

use std::path::PathBuf;

use anyhow::Result;
use front::api::{NewRollout, NextStage, Promotion, Role};
use results::{DayReport, RateReport, RolloutReport, RolloutState, StageReport};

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
#[command(after_help = "Examples:
  tally model publish models/2 --version 2 --candidate
  tally rollout start overruled.sql --guard missed.sql --model 2 --percent 1
  tally rollout show overruled
  tally rollout widen overruled --percent 10
  tally rollout promote overruled")]
pub enum Command {
    /// Give a candidate model to some phones, from the next midnight UTC
    ///
    /// It is judged by up to four rates. The first is its aim, and the rest are guards. It stops by itself if any is surely worse.
    Start {
        /// SQL that selects the aim, and any guards of the same table. The rollout takes the file's name
        file: PathBuf,
        /// SQL that selects more guards. It may be given again
        #[arg(long, value_name = "FILE")]
        guard: Vec<PathBuf>,
        /// The version that `tally model publish --candidate` logged
        #[arg(long, value_name = "VERSION")]
        model: u32,
        /// Of phones, from 1 to 99
        #[arg(long, default_value_t = 1)]
        percent: u8,
        /// The rates in which higher is better. In the others lower is
        #[arg(long, value_name = "RATE,...", value_delimiter = ',')]
        higher_is_better: Vec<String>,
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
    /// Give the candidate to every phone, if its verdict is `better`
    Promote {
        #[command(flatten)]
        rollout: Named,
        /// Whatever its verdict
        #[arg(long)]
        force: bool,
    },
    /// Take the candidate back. Phones drop it at their next check-in
    Back(Named),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Start { file, guard, model, percent, higher_is_better, target } => {
            let (name, sql) =
                (file.file_stem().unwrap_or_default().to_string_lossy().into(), read_text(&file)?);
            let guards = guard.iter().map(|it| read_text(it)).collect::<Result<_>>()?;
            let new = NewRollout { name, sql, guards, model, percent, higher_is_better };
            let client = target.client(Role::Engineer)?;
            announce(client.rollout(&new.name).await.ok(), &client.start_rollout(&new).await?);
        }
        Command::Widen { rollout: Named { name, target }, percent } => {
            let client = target.client(Role::Engineer)?;
            announce(
                client.rollout(&name).await.ok(),
                &client.widen_rollout(&name, NextStage { percent }).await?,
            );
        }
        Command::Show { rollout: Named { name, target }, json } => {
            let report = target.client(Role::Reader)?.rollout(&name).await?;
            let report = target.verifying_client().await?.rollout(&name, report).await?;
            if json { output::json(&report)? } else { show(&report) }
        }
        Command::Promote { rollout: Named { name, target }, force } => {
            target.client(Role::Engineer)?.promote_rollout(&name, Promotion { force }).await?;
            say!("Promoted. Every phone takes the model at its next check-in.");
        }
        Command::Back(Named { name, target }) => {
            target.client(Role::Engineer)?.roll_back(&name).await?;
            say!("Rolled back. Phones drop the candidate at their next check-in.");
        }
    }
    Ok(())
}

/// Says how a rollout stands, which stood as `before` when it was asked to begin a stage.
fn announce(before: Option<RolloutReport>, RolloutReport { name, state, stages, .. }: &RolloutReport) {
    let Some(StageReport { job, slots, percent, model, rates, .. }) = stages.last() else { return };
    if !state.is_live() {
        say!("Logged, but the rollout {} since.", in_words(*state));
        return;
    }
    if before.is_some_and(|it| it.stages.last().is_some_and(|it| it.job == *job)) {
        say!(
            "This is logged already, so nothing has changed. Its last stage ends at {} UTC.",
            date(slots.end.time())
        );
    } else {
        say!("Logged.");
    }
    say!("From {} UTC, {percent}% of phones take model {model} as they check in.", date(slots.start.time()));
    for (at, RateReport { criterion, .. }) in rates.iter().enumerate() {
        let worse = if criterion.higher_is_better { "lower" } else { "higher" };
        say!("It stops if its {} {} is surely {worse}.", role(at), one_line(&criterion.name));
    }
    say!("Read it daily with `tally rollout show {}`.", one_line(name));
}

fn in_words(state: RolloutState) -> &'static str {
    match state {
        RolloutState::Scheduled => "is scheduled",
        RolloutState::Running => "is running",
        RolloutState::Ended => "has ended, and phones have dropped the candidate",
        RolloutState::RolledBack => "was rolled back",
        RolloutState::Promoted => "was promoted",
    }
}

fn show(RolloutReport { state, summary, stages, .. }: &RolloutReport) {
    say!("{}\nThe rollout {}.", one_line(summary), in_words(*state));
    for StageReport { percent, slots, is_called_off, rates, days, .. } in
        stages.iter().filter(|it| it.slots.start < it.slots.end)
    {
        if *is_called_off {
            say!("\nThe stage of {percent}% was called off before it began.");
            continue;
        }
        say!("\n{percent}% of phones, from {} UTC", date(slots.start.time()));
        let heading = ["RATE", "ROLE", "CONTROL", "CANDIDATE", "DIFFERENCE", "VERDICT", "CAVEATS"];
        say!("{}", table(heading, rates.iter().enumerate().map(rate)));
        if !days.is_empty() {
            let names = rates.iter().map(|it| format!("{} SO FAR", it.criterion.name));
            let heading =
                ["DAY", "CHECK-INS"].map(String::from).into_iter().chain(names).chain(["VERDICT".into()]);
            say!("\n{}", table(heading, days.iter().map(|it| day(it, rates))));
        }
    }
}

fn role(at: usize) -> &'static str {
    if at == 0 { "aim" } else { "guard" }
}

fn rate((at, RateReport { criterion, reading }): (usize, &RateReport)) -> Vec<String> {
    let mut row = vec![criterion.name.clone(), role(at).into()];
    if let Some(reading) = reading {
        let lacks = reading.lacks.iter().map(|it| format!("lacks_{it:?}").to_lowercase());
        let caveats = Vec::from_iter(reading.caveats.iter().map(ToString::to_string).chain(lacks));
        row.extend(reading.arms.map(|it| reading.in_words(it.value)));
        row.extend([reading.between(reading.difference), reading.verdict.code().into(), caveats.join(" ")]);
    }
    row.resize(7, "-".into());
    row
}

fn day(
    DayReport { slots, verdict, check_ins, differences }: &DayReport,
    rates: &[RateReport],
) -> Vec<String> {
    let check_ins = check_ins.map(|it| it.map_or("too few".into(), |it| it.to_string())).join(" and ");
    let differences = rates.iter().zip(differences).map(|(rate, difference)| {
        rate.reading.as_ref().zip(*difference).map_or("-".into(), |(reading, it)| reading.between(it))
    });
    let date = query::days::label(slots.start.day()).to_string();
    [date, check_ins].into_iter().chain(differences).chain([verdict.code().into()]).collect()
}
