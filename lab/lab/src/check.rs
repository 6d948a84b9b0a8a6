//! `tally check`.

use std::{fs::File, io::BufReader, path::PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish};

use crate::output::{self, say};

const BUFFER_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// A history, as `tally fleet --history` writes it; or one for each share of a run
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Print the judgement as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let progress = ProgressBar::new(0).with_finish(ProgressFinish::AndClear);
    let open = |path: &PathBuf| {
        let file = File::open(path).with_context(|| format!("cannot judge {}", path.display()))?;
        progress.inc_length(file.metadata()?.len());
        Ok(checker::history::read(BufReader::with_capacity(BUFFER_BYTES, progress.wrap_read(file))))
    };
    let histories = args.files.iter().map(open).collect::<Result<_>>()?;
    let judgement = checker::shares::merge(histories).and_then(checker::judge).with_context(|| {
        let names: Vec<_> = args.files.iter().map(|path| path.display().to_string()).collect();
        format!("cannot judge {}", names.join(", "))
    })?;
    progress.finish_and_clear();
    if args.json {
        output::json(&judgement)?;
    } else {
        say!("{judgement}");
    }
    ensure!(judgement.ok(), "the run did not pass; lab/checker/README.md explains each check");
    Ok(())
}
