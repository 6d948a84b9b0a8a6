//! `tally build`.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use deployment::Binaries;
use front::api::Role;
use protocol::Hash;

use crate::{output::say, target::Target};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Log an aggregator binary, for good. Phones send nothing to a build that is not logged
    Publish {
        /// The binary [default: the tally-aggregator beside this program]
        binary: Option<PathBuf>,
        /// The source commit from which auditors can build the same bytes
        #[arg(long)]
        commit: String,
        #[command(flatten)]
        target: Target,
    },
}

pub async fn run(Command::Publish { binary, commit, target }: Command) -> Result<()> {
    let client = target.client(Role::Publisher)?;
    let path = binary.unwrap_or(Binaries::current()?.aggregator);
    let binary = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let measurement = Hash::of(&binary);
    let published = client.publish_build(binary.into(), &commit).await?;
    say!("Build {measurement} is entry {} of the ledger.", published.index);
    Ok(())
}
