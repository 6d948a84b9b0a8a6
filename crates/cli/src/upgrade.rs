//! `tally upgrade`.

use std::path::PathBuf;

use anyhow::Result;
use deployment::{Survey, Upgrade};
use protocol::Hash;

use crate::{files, group, output::say, target::Folder};

#[derive(clap::Args)]
pub struct Args {
    /// The new tally-aggregator
    build: PathBuf,
    /// The source commit from which auditors can build the same bytes
    #[arg(long)]
    commit: String,
    #[command(flatten)]
    folder: Folder,
}

pub async fn run(Args { build, commit, folder }: Args) -> Result<()> {
    let binary = files::read(&build)?;
    let (survey, measurement) = (&mut Survey::of(&folder.open()?).await?, Hash::of(&binary));
    let Upgrade { new, old } = survey.begin_upgrade(binary.into(), &commit).await?;
    say!("Build {measurement} is logged.");
    if !old.is_empty() {
        group::see_offered(survey, &new, &folder).await?;
        survey.drain(&old).await?;
        group::tell_drained(survey, &old, &folder).await?;
    }
    say!("New uploads go to build {}.", measurement.short());
    Ok(())
}
