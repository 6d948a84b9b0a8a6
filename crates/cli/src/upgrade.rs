//! `tally upgrade`.

use std::path::PathBuf;

use anyhow::Result;
use deployment::{Group, Survey, Upgrade};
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
    when: group::When,
    #[command(flatten)]
    folder: Folder,
}

pub async fn run(Args { build, commit, when, folder }: Args) -> Result<()> {
    let binary = files::read(&build)?;
    let (survey, measurement) = (&mut Survey::of(&folder.open()?).await?, Hash::of(&binary));
    let Upgrade { new, old } = survey.begin_upgrade(binary.into(), &commit).await?;
    say!("Build {measurement} is logged.");
    if folder.open()?.trial_endorsers()?.is_empty() {
        say!(
            "Its groups will not be ready until its endorsers have run: tally endorse build --commit {commit}"
        );
    }
    if !old.is_empty() {
        group::see_started(survey, &new, &folder).await?;
        survey.drain(&old).await?;
    }
    when.apply(survey).await?;
    if !old.is_empty() {
        group::tell_added(survey, &new).await?;
        group::tell_drained(survey, &old, &folder).await?;
    }
    let is_still_offered =
        |group: &Group| group.build != Some(measurement) && survey.drained_from(group.id).is_some();
    match survey.groups()?.iter().any(is_still_offered) {
        true => {
            say!("Uploads go to build {} once its groups serve, or at once with --now.", measurement.short())
        }
        false => say!("New uploads go to build {}.", measurement.short()),
    }
    Ok(())
}
