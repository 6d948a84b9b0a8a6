//! `tally load`.

use std::path::PathBuf;

use anyhow::Result;
use bench::Agreement;
use deployment::{Binaries, Deployment, read_toml};

use crate::{
    files::{read, write},
    output::say,
    target::Folder,
};

#[derive(clap::Args)]
pub struct Args {
    /// What all the machines agree on, in TOML: start_at, seconds, rate, mode, jobs and shares, and perhaps hours
    run: PathBuf,
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// On each server, before `tally up`: write the plan that `tally init --test-clock` named
    Clock {
        /// Where
        file: PathBuf,
    },
    /// On each machine of phones: offer one share of the load to a deployment that has not been used
    Offer {
        #[command(flatten)]
        folder: Folder,
        /// Which, from 0
        #[arg(long)]
        share: u32,
        /// Write what was sent here
        #[arg(long, value_name = "FILE")]
        record: PathBuf,
    },
    /// Afterwards: check every release against the sum of the records, and print the figures as JSON
    Check {
        #[command(flatten)]
        folder: Folder,
        /// One for each share
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
}

pub async fn run(args: Args) -> Result<()> {
    let agreement: Agreement = read_toml(&args.run)?;
    match args.step {
        Step::Clock { file } => agreement.clock()?.write(file),
        Step::Offer { folder, share, record } => {
            // A bad path should not cost a whole run.
            write(&record, &[])?;
            let build = read(&Binaries::current()?.aggregator)?;
            eprintln!("Offering share {share} for {} s from {}.", agreement.seconds, agreement.start_at);
            write(&record, &agreement.offer(Deployment::open(folder.dir)?, share, build.into()).await?)
        }
        Step::Check { folder, records } => {
            let records = records.iter().map(|path| read(path)).collect::<Result<Vec<_>>>()?;
            let merged = agreement.check(Deployment::open(folder.dir)?, &records).await?;
            eprintln!("Every release agrees with the records.");
            say!("{}", serde_json::to_string(&merged)?);
            Ok(())
        }
    }
}
