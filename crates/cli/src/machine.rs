//! `tally machine`.

use anyhow::{Result, ensure};
use deployment::Operator;

use crate::{output::say, target::Folder};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Declare a machine and its disk gone for good, so that its fellow replicas stop waiting for it
    Lost {
        /// The machine's name
        name: String,
        #[command(flatten)]
        folder: Folder,
    },
}

pub async fn run(Command::Lost { name, folder }: Command) -> Result<()> {
    let deployment = folder.open()?;
    let (nodes, operator) = (deployment.topology()?.nodes(), Operator::new(&deployment)?);
    let lost: Vec<_> =
        nodes.iter().filter(|node| node.machine == name && node.role.is_replicated()).collect();
    ensure!(!lost.is_empty(), "no machine named {name} runs a replica; `tally status` lists them");
    for node in &lost {
        ensure!(operator.status(node).await.is_err(), "{} still answers, so {name} is not lost", node.name);
    }
    for node in lost {
        let mut told = 0;
        for fellow in nodes.iter().filter(|other| other.is_peer_of(node) && *other != node) {
            match operator.declare_lost(fellow, &name).await {
                Ok(()) => {
                    say!("{} no longer waits for {name}.", fellow.name);
                    told += 1;
                }
                Err(error) => say!("{} was not told: {error:#}", fellow.name),
            }
        }
        ensure!(told > 0, "none of {}'s fellows could be told; start them, and try again", node.name);
    }
    Ok(())
}
