//! `tally alerts`.

use anyhow::{Result, ensure};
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
        output::json(&watched)?;
    } else {
        print(&watched)?;
    }
    let refused =
        Vec::from_iter(watched.iter().filter(|it| !it.refused.is_empty()).map(|it| one_line(&it.job)));
    ensure!(refused.is_empty(), "releases of {} were refused, so alerts may be missing", refused.join(", "));
    Ok(())
}

fn print(watched: &[Watched]) -> Result<()> {
    if watched.is_empty() {
        say!("No job raises alerts. Create one with `alert = TRUE`, such as examples/alerts/outbreaks.sql.");
    }
    for Watched { job, until, has_baseline, unwatched, refused, alerts } in watched {
        let state = match (until, has_baseline) {
            (None, _) if refused.is_empty() => "no release is out".into(),
            (None, _) => "not watched".into(),
            (Some(until), true) if !unwatched.is_empty() => {
                format!("released until {} UTC", date(until.time()))
            }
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
        for why in unwatched {
            say!("  Not watched: {}", one_line(why));
        }
        for why in refused {
            say!("  Refused: {}", one_line(why));
        }
    }
    Ok(())
}
