//! `tally migrate`. The steps themselves are the bridge's, and opening a deployment that needs them fails with their list.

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
    // The ledger may know of a group that this copy of `admin/` lacks.
    folder.open()?.configuration().await?;
    say!("The migration is finished. This deployment has no Raft group, and no setting of release 0.1.");
    Ok(())
}
