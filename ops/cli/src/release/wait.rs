//! `tally release get --wait`.

use std::time::Duration;

use anyhow::Result;
use front::api::{self, Client};
use indicatif::{ProgressBar, ProgressFinish};
use protocol::GRACE_SECONDS;
use results::{ReleaseStanding, ReleaseSummary};
use tokio::time::sleep;

use super::choose;
use crate::output::{date, period};

const ASK_EVERY: Duration = Duration::from_secs(1);

/// Returns the job's schedule once release `number`, or else any release, is out or will never be. It waits
/// through outages, and says on standard error what it waits for.
pub async fn until_out(client: &Client, job: &str, number: Option<usize>) -> Result<Vec<ReleaseSummary>> {
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    spinner.enable_steady_tick(Duration::from_millis(120));
    let mut said = String::new();
    loop {
        let news = async { Ok::<_, api::Error>((client.releases(job).await?, client.time().await?)) };
        let (what, countdown) = match news.await {
            Ok((releases, time)) => match awaited(&releases, number)? {
                Some(release) => describe(release, time.witnessed_time),
                None => return Ok(releases),
            },
            Err(error) if error.is_transient() => {
                (format!("Waiting for the deployment: {error}."), String::new())
            }
            Err(error) => return Err(error.into()),
        };
        // A log gets a line for each change, and a terminal a countdown.
        if spinner.is_hidden() && what != said {
            eprintln!("{what}");
        }
        spinner.set_message(format!("{what}{countdown}"));
        said = what;
        sleep(ASK_EVERY).await;
    }
}

fn awaited(releases: &[ReleaseSummary], number: Option<usize>) -> Result<Option<&ReleaseSummary>> {
    let may_come = |release: &&ReleaseSummary| !release.standing.is_final();
    Ok(match choose(releases, number, false) {
        Ok(release) => Some(release).filter(may_come),
        Err(no_such_release) if number.is_some() => return Err(no_such_release),
        Err(_) => releases.iter().filter(may_come).min_by_key(|release| release.slots.end),
    })
}

fn describe(release: &ReleaseSummary, now: u64) -> (String, String) {
    let (period, due) = (period(release.slots), release.slots.end.time() + GRACE_SECONDS);
    if release.standing != ReleaseStanding::Open || now >= due {
        return (format!("Waiting for {period}: the aggregators are making it."), String::new());
    }
    let minutes = (due - now).div_ceil(60);
    let what = format!("Waiting for {period}: its window is still open, and it is due at {}.", date(due));
    (what, format!(" {} h {:02} min to go.", minutes / 60, minutes % 60))
}
