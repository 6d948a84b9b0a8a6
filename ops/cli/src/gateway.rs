//! `tally gateway`: the three steps of changing the key that phones encapsulate to.

use anyhow::Result;
use deployment::{add_gateway_key, offer_gateway_key, retire_gateway_keys};

use crate::{output::say, role_tokens::ROLL_OUT, target::Folder};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give the fronts a new key, beside the one in use
    Add(Folder),
    /// Have the ledger offer the new key, if every front is running with it
    Offer(Folder),
    /// Take from the fronts the keys that no phone can still be using
    Retire(Folder),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Add(folder) => {
            say!("The fronts' folders have the new key {:?}.", add_gateway_key(&folder.open()?).await?);
            say!("{ROLL_OUT}, and then run: tally gateway offer{}", folder.option());
        }
        Command::Offer(folder) => {
            say!("Offers are to name the key {:?}.", offer_gateway_key(&folder.open()?).await?);
            say!("In three days run: tally gateway retire{}", folder.option());
        }
        Command::Retire(folder) => match retire_gateway_keys(&folder.open()?).await? {
            0 | 1 => say!("The fronts' folders have no old key left.\n{ROLL_OUT}."),
            left => {
                say!("Recent offers still name {} old key(s), which were kept. Try again tomorrow.", left - 1)
            }
        },
    }
    Ok(())
}
