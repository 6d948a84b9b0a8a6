//! `tally check`.

use std::{fs::File, io::BufReader, path::PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish};

use crate::output::say;

const BUFFER_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// A history, as `tally fleet --history` writes it
    file: PathBuf,
    /// Print the judgement as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let unreadable = || format!("cannot judge {}", args.file.display());
    let file = File::open(&args.file).with_context(unreadable)?;
    let progress = ProgressBar::new(file.metadata()?.len()).with_finish(ProgressFinish::AndClear);
    let history = BufReader::with_capacity(BUFFER_BYTES, progress.wrap_read(file));
    let judgement = checker::judge(checker::history::read(history)).with_context(unreadable)?;
    progress.finish_and_clear();
    if args.json {
        say!("{}", serde_json::to_string_pretty(&judgement)?);
    } else {
        say!("{judgement}");
    }
    ensure!(judgement.ok(), "the run did not pass; docs/promises.md explains each check");
    Ok(())
}
