//! `tally alerts`.

use anyhow::Result;
use results::{Alert, Watched};

use crate::{
    output::{self, date, one_line, say},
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
    let watched = target.verifying_client().await?.alerts().await?;
    if json {
        return output::json(&watched);
    }
    if watched.is_empty() {
        say!("No job raises alerts. Create one with `alert = TRUE`, such as examples/alerts/outbreaks.sql.");
    }
    for Watched { job, until, has_baseline, alerts } in &watched {
        let state = match (until, has_baseline) {
            (None, _) => "no release is out".into(),
            (Some(_), false) => {
                "a rise or a new domain cannot be told yet, since a baseline takes four days of releases"
                    .into()
            }
            (Some(until), true) => format!("watched until {} UTC", date(until.time())),
        };
        say!("{}: {} alert(s) in the last week; {state}.", one_line(job), alerts.len());
        for Alert { ended, text, .. } in alerts {
            say!("  {:<7} {}", if ended.is_some() { "over" } else { "FIRING" }, one_line(text));
        }
    }
    Ok(())
}
