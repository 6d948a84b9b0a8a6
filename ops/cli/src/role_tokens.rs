//! `tally role-tokens`: the three steps of rotating the tokens with which nodes and the operator call each other.

use anyhow::Result;
use deployment::{add_role_tokens, retire_role_tokens, switch_role_tokens};

use crate::{output::say, target::Folder};

/// To copy a folder over the one that a machine runs from would undo what was set on that machine.
pub const ROLL_OUT: &str = "On each machine that runs elsewhere, run `tally machine update COPY --dir FOLDER` with a fresh \
                            copy of its folder from machines/.\nRestart the roles one at a time";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make new tokens, and have servers accept them beside the old
    Add(Folder),
    /// Have nodes and the operator send the new tokens, if every server accepts them
    Switch(Folder),
    /// Have servers refuse the old tokens
    Retire(Folder),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Add(folder) => {
            add_role_tokens(&folder.open()?).await?;
            say!("{ROLL_OUT}. Then run: tally role-tokens switch{}", folder.option());
        }
        Command::Switch(folder) => {
            switch_role_tokens(&folder.open()?).await?;
            say!("{ROLL_OUT}. Run `tally monitoring` again, for Prometheus's new token.");
            say!("When all that is done, run: tally role-tokens retire{}", folder.option());
        }
        Command::Retire(folder) => {
            retire_role_tokens(&folder.open()?).await?;
            say!(
                "The old tokens are revoked, and every node that reaches the ledger refuses them.\n{ROLL_OUT}."
            );
        }
    }
    Ok(())
}
