//! `tally witness`: for a party that runs a witness of someone else's deployment.

use std::path::PathBuf;

use anyhow::Result;
use deployment::{join_as_witness, make_witness_key};

use crate::{output::say, target::Folder};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a witness's key, and print the public half for the operator
    Keygen {
        /// The witness's own folder, which is to hold its secret
        home: PathBuf,
        /// Its machine's name in the operator's topology
        #[arg(long)]
        name: String,
    },
    /// Configure that witness from a deployment's public/ folder
    Join {
        /// The witness's own folder
        home: PathBuf,
        #[command(flatten)]
        folder: Folder,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Keygen { home, name } => {
            let key = make_witness_key(&home, &name)?;
            say!(
                "The secret stays in {}. Send the operator this line, for the machine {name}:",
                home.display()
            );
            say!("witness_key = \"{key}\"");
        }
        Command::Join { home, folder } => {
            let deployment = folder.open()?;
            join_as_witness(&home, &deployment)?;
            say!("This witness will cosign only the log {}", deployment.trust()?.ledger.log);
            say!(
                "It signs the time too, so keep this machine's clock right, with NTP from sources of your own."
            );
            say!("Start it with: tally up --dir {}", home.display());
        }
    }
    Ok(())
}
