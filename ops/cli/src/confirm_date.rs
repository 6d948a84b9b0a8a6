//! `tally confirm-date`.

use anyhow::{Context, Result};
use jiff::{civil::Date, tz::TimeZone};

use crate::{output::say, target::Folder};

#[derive(clap::Args)]
pub struct Args {
    /// Today's date in UTC, such as 2030-01-31. Take it from a calendar, and not from the deployment's machines
    date: Date,
    #[command(flatten)]
    folder: Folder,
}

pub async fn run(Args { date, folder }: Args) -> Result<()> {
    let midnight = date.to_zoned(TimeZone::UTC)?.timestamp().as_second();
    let midnight = midnight.try_into().context("that date is before 1970")?;
    folder.open()?.ledger()?.confirm_time(midnight).await.context("see `tally status`, and try again")?;
    say!("Witnessed time may now leap as far as the end of {date}, if the clocks agree.");
    Ok(())
}
