//! `tally migrate`. It brings the issuers' files up to date. The steps from Raft are the bridge's, and opening a deployment that needs them fails with their list.

use anyhow::Result;

use crate::{output::say, target::Folder};

#[derive(clap::Args)]
pub struct Args {
    /// As the bridge's last step has it. Here it changes nothing
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    folder: Folder,
}

pub async fn run(Args { folder, .. }: Args) -> Result<()> {
    let deployment = folder.open()?;
    // The ledger may know of a group that this copy of `admin/` lacks.
    deployment.configuration_by_either_token().await?;
    for machine in deployment.give_issuers_a_register()? {
        say!(
            "{machine} has a new setting. Once every witness and keeper runs this release, run `tally machine update`"
        );
        say!("there, and restart it on this release. An earlier one cannot read its file from then on.");
    }
    say!("The migration is finished. This deployment has no Raft group, and no setting of release 0.1.");
    Ok(())
}
