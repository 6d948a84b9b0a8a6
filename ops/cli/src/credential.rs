//! `tally credential`.

use anyhow::{Result, ensure};

use crate::{output::say, target::Folder};

#[derive(clap::Args)]
pub struct Args {
    /// Any name. Each gets tokens for one upload a day
    account: String,
    #[command(flatten)]
    folder: Folder,
}

pub fn run(args: &Args) -> Result<()> {
    let deployment = args.folder.open()?;
    ensure!(
        deployment.issuer()?.is_some(),
        "this deployment has no issuer, so its phones need no credentials"
    );
    say!("{}", deployment.credential(&args.account)?.reveal());
    Ok(())
}
