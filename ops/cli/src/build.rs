//! `tally build`.

use std::path::PathBuf;

use anyhow::Result;
use deployment::{Binaries, Survey};
use front::api::Role;
use protocol::{Endorsers, Hash, Subject};

use crate::{
    files, group,
    output::say,
    target::{Folder, Target},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Log an aggregator binary, for good. Phones send nothing to a build that is not logged and endorsed
    Publish {
        /// The binary [default: the tally-aggregator beside this program]
        binary: Option<PathBuf>,
        /// The source commit from which auditors can build the same bytes
        #[arg(long)]
        commit: String,
        #[command(flatten)]
        target: Target,
    },
    /// Drain a build's groups, and never offer phones a key of it again. With tokens, their phones then send nothing for up to two days, which is every phone if no other build serves yet
    Retire {
        /// The start of its measurement, as in `tally group list`
        build: String,
        #[command(flatten)]
        folder: Folder,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Publish { binary, commit, target } => publish(binary, &commit, &target).await,
        Command::Retire { build, folder } => {
            let survey = &mut Survey::of(&folder.open()?).await?;
            let groups = survey.retire_build(&build).await?;
            say!("Build {build} is retired, and no offer names its keys any more.");
            say!(
                "Within two minutes no upload reaches it any more, not even one that was sealed earlier. Those that it \
                 has not saved by then are never counted."
            );
            say!("It can still read uploads until the releases that it began are out.");
            group::tell_drained(survey, &groups, &folder).await
        }
    }
}

async fn publish(binary: Option<PathBuf>, commit: &str, target: &Target) -> Result<()> {
    let client = target.client(Role::Publisher)?;
    let path = binary.unwrap_or(Binaries::current()?.aggregator);
    let binary = files::read(&path)?;
    let measurement = Hash::of(&binary);
    let published = client.publish_build(binary.into(), commit).await?;
    say!("Build {measurement} is entry {} of the ledger.", published.index);
    let deployment = target.folder.open()?;
    if deployment.endorse_on_trial(&client, [Subject::Build(measurement)].into()).await? {
        say!("The trial endorsers have endorsed it. Their keys are yours, and they did not rebuild it.");
    } else {
        let Endorsers { quorum, keys } = deployment.endorsers()?;
        say!("Phones send it nothing until {quorum} of its {} endorsers have run:", keys.len());
        say!("  tally endorse build --commit {commit} --source REPOSITORY");
    }
    Ok(())
}
