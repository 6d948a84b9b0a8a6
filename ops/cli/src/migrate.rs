//! `tally migrate`.

use anyhow::Result;

use crate::{output::say, target::Folder};

#[derive(clap::Args)]
pub struct Args {
    /// Check that nothing of release 0.1 is needed any more, and delete its settings. The next release needs this
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    folder: Folder,
}

pub async fn run(args: &Args) -> Result<()> {
    if args.finish {
        deployment::finish_migration(&args.folder.open()?).await?;
        say!(
            "The migration is finished. Run `tally machine update` on each machine, which can then take the next release."
        );
        return Ok(());
    }
    let lines = deployment::migrate(&args.folder.open()?)?;
    say!(
        "The folders under machines/ have the settings that this release needs. Release 0.1 does not start from them."
    );
    say!(
        "On each machine, run `tally machine update` just before you restart it, in the order that CHANGELOG.md gives."
    );
    say!(
        "Other parties put these lines first in their witness.toml when they upgrade:\n\n{}",
        lines.trim_end()
    );
    Ok(())
}
