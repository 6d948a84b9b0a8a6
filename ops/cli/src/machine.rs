//! `tally machine`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use deployment::{
    Deployment, MachineFolder, NODE_FILE, Node, Operator, Role, add_issuer, admit_chip, move_machine,
    replace_machine, update_machine,
};
use protocol::{Catalog, LogPosition};
use transport::{CallError, MOVES_FILE};

use crate::{output::say, target::Folder};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Declare machines and their disks gone for good, so that nothing waits for them
    Lost {
        /// Every machine that is lost
        #[arg(required = true)]
        names: Vec<String>,
        #[command(flatten)]
        folder: Folder,
    },
    /// Ready a lost machine's folder for new hardware, which takes over its name
    Replace {
        /// The machine's name
        name: String,
        /// Where the new hardware is, if not where the old was
        #[arg(long)]
        address: Option<String>,
        #[command(flatten)]
        folder: Folder,
    },
    /// Make the folder of one more issuer, which is a standby for the others
    AddIssuer {
        /// The new machine's name
        name: String,
        /// Where it is
        #[arg(value_name = "[REGION/]ADDRESS")]
        place: String,
        #[command(flatten)]
        folder: Folder,
    },
    /// On a machine: take new role tokens, gateway keys, chip endorsements and issuers from the operator's copy of its folder, and nothing else
    Update {
        /// The operator's copy, from machines/
        from: PathBuf,
        /// The folder that the machine runs from
        #[arg(long, value_name = "FOLDER")]
        dir: PathBuf,
    },
    /// Give machines the logged endorsements of their chips, without which other aggregators refuse them
    ///
    /// Trial endorsers need no such step. Start a new machine first, so that the ledger logs its chip. Then run this,
    /// and it says what to ask of the endorsers.
    Admit {
        /// Machines that run an aggregator
        #[arg(required = true)]
        names: Vec<String>,
        #[command(flatten)]
        folder: Folder,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Lost { names, folder } => declare_lost(&folder.open()?, &names).await,
        Command::Replace { name, address, folder } => {
            replace(&folder.open()?, &name, address.as_deref()).await
        }
        Command::AddIssuer { name, place, folder } => {
            let deployment = folder.open()?;
            add_issuer(&deployment, &name, &place)?;
            say!(
                "Copy {} to the new machine, and run `tally up` on it.",
                deployment.machine(&name).path().display()
            );
            say!(
                "It is ready once you have run `tally machine update` at each other issuer, and restarted that."
            );
            say!("Then hand out public/ again.");
            Ok(())
        }
        Command::Update { from, dir } => update(&from, &dir),
        Command::Admit { names, folder } => admit(&folder.open()?, &names).await,
    }
}

fn update(from: &Path, installed: &Path) -> Result<()> {
    let open = |path: &Path| {
        MachineFolder::at(path).with_context(|| format!("{} is not a machine's folder", path.display()))
    };
    for (file, settings) in update_machine(&open(installed)?, &open(from)?)? {
        say!(
            "{} keeps its own {}. Set the same in the operator's copy, from which a replacement would be made.",
            file.display(),
            settings.join(", ")
        );
    }
    say!("It has the operator's tokens and gateway keys. Restart its roles, one at a time.");
    Ok(())
}

async fn admit(deployment: &Deployment, names: &[String]) -> Result<()> {
    let (trust, ledger) = (deployment.trust()?, deployment.ledger()?);
    let (log, _) =
        ledger.follow(LogPosition::default(), &trust.ledger).await.context("cannot read the ledger")?;
    let mut catalog = Catalog::new(trust.into());
    catalog.advance(log);
    let mut refusals = String::new();
    for name in names {
        let machine = deployment.machine(name);
        match admit_chip(&machine, &catalog) {
            Ok(chip) => say!(
                "Chip {} of {name} is endorsed. If it runs elsewhere, run `tally machine update` there with a fresh \
                 copy of {}. Restart its aggregator.",
                chip.short(),
                machine.path().display()
            ),
            Err(error) => refusals += &format!("\n  {name}: {error:#}"),
        }
    }
    ensure!(refusals.is_empty(), "some machines cannot be admitted yet:{refusals}");
    Ok(())
}

/// The replicas on the machine `name`, none of which may answer.
async fn silent_replicas(deployment: &Deployment, name: &str) -> Result<Vec<Node>> {
    let (mut lost, operator) = (deployment.topology()?.nodes(), Operator::new(deployment)?);
    lost.retain(|node| node.machine == name && node.role.is_replicated());
    ensure!(!lost.is_empty(), "no machine named {name} runs a replica; `tally status` lists them");
    for (node, answer) in lost.iter().zip(operator.patient_statuses(&lost).await) {
        // A refusal is an answer too, such as that of a node whose disk is full.
        match answer {
            Ok(_) => bail!("{} still answers, so its machine is not lost", node.name),
            Err(error) => ensure!(
                error.downcast_ref().is_some_and(|error| !matches!(error, CallError::Stranger { .. })),
                "{} still answers, so its machine is not lost. It says: {error:#}",
                node.name
            ),
        }
    }
    Ok(lost)
}

async fn replace(deployment: &Deployment, name: &str, address: Option<&str>) -> Result<()> {
    deployment::require_known_moves(deployment, &[name.to_owned()]).await?;
    let machine = deployment.topology()?.machines.into_iter().find(|machine| machine.name == name);
    let machine =
        machine.with_context(|| format!("no machine is named {name}; `tally status` lists them"))?;
    let has_replicas = machine.nodes().iter().any(|node| node.role.is_replicated());
    let (folder, has_node) = (deployment.machine(name), machine.aggregator.is_some());
    if has_node && address.is_none_or(|it| it == machine.address) && folder.awaits_number()? {
        deployment.renumber_lost_node(name).await?;
        let file = folder.path().join(NODE_FILE);
        say!("The node on {name} has its number. Copy {} there, and it will start.", file.display());
        return Ok(());
    }
    // A node's number is logged, so a machine that is needed to bring the ledger back gets that afterwards.
    let must_wait = has_node && machine.ledger.is_some() && is_ledger_silent(deployment).await?;
    if has_replicas {
        silent_replicas(deployment, name).await?;
        if has_node && !must_wait {
            deployment.renumber_lost_node(name).await?;
        }
        let kept = replace_machine(deployment, name)?;
        if must_wait {
            folder.withhold_number()?;
        }
        say!("What was left of the old {name} is in {}.", kept.display());
    }
    if let Some(address) = address {
        move_machine(deployment, name, address)?;
        say!(
            "{name} is now at {address}. Copy admin/{MOVES_FILE} into the folder of every machine that runs"
        );
        say!("elsewhere; none needs a restart. If public/ gives its address, hand that out again.");
    }
    if machine.witness_key.is_none() {
        say!("Copy {} to the new machine, and run `tally up` on it.", folder.path().display());
        say!("It lacks any setting that was made only on the old machine.");
    }
    if machine.aggregator.is_some() && deployment.trial_endorsers()?.is_empty() {
        say!("Its new chip needs endorsing: once it runs, `tally machine admit {name}` says how.");
    }
    if has_replicas {
        say!("Its servers will catch up before they answer.");
    }
    if machine.nodes().iter().any(|node| node.role == Role::Issuer) {
        say!(
            "Stop the old issuer for good: only one can hold the register, and phones would wait at the other."
        );
    }
    if must_wait {
        say!("No replica of the ledger runs, so its node has no number yet, and cannot start.");
        say!("Once one does, run `tally machine replace {name}` again.");
    }
    Ok(())
}

async fn is_ledger_silent(deployment: &Deployment) -> Result<bool> {
    let mut replicas = deployment.topology()?.nodes();
    replicas.retain(|node| node.role == Role::Ledger);
    Ok(Operator::new(deployment)?.patient_statuses(&replicas).await.iter().all(Result::is_err))
}

async fn declare_lost(deployment: &Deployment, names: &[String]) -> Result<()> {
    deployment::require_known_moves(deployment, names).await?;
    let mut lost = Vec::new();
    for name in names {
        lost.extend(silent_replicas(deployment, name).await?);
    }
    let writers = Vec::from_iter(lost.extract_if(.., |node| node.role == Role::Aggregator));
    for Node { name, .. } in lost {
        say!("The ledger does not wait for {name}, and need not be told.");
    }
    for Node { machine, .. } in writers {
        deployment.declare_node_lost(&machine).await?;
        say!("The ledger knows that the store on {machine} is lost, and nothing waits for it.");
        say!("Its aggregator can serve again only after `tally machine replace {machine}`.");
    }
    Ok(())
}
