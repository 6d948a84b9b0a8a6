//! `tally status`.

use anyhow::{Result, ensure};
use deployment::{Node, NodeStatus, Operator, Role};
use ledger::{Missing, Why};

use crate::{
    output::{date, period, say, table},
    target::Folder,
};

/// The most missing releases that are listed.
const MOST_LISTED: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: Folder,
}

pub async fn run(args: Args) -> Result<()> {
    let deployment = args.folder.open()?;
    let nodes = deployment.topology()?.nodes();
    let operator = Operator::new(&deployment)?;
    let answers = operator.statuses(&nodes).await;
    let up: Vec<_> =
        nodes.iter().zip(&answers).filter_map(|(node, answer)| Some((node, answer.as_ref().ok()?))).collect();
    let name = deployment.trust()?.deployment;
    ensure!(!up.is_empty(), "no node of {name} answers; start it with `tally up{}`", args.folder.option());

    let rows = nodes.iter().zip(&answers).map(|(node, answer)| match answer {
        Ok(status) => row(node, status, &up),
        Err(error) => [&node.name, "down", "", "", "", "", &error.to_string()].map(str::to_owned).into(),
    });
    say!("Deployment {name}\n");
    say!("{}", table(["NODE", "STATE", "LAG", "ENTRIES", "WITNESSED (UTC)", "BUILD", "NOTE"], rows));
    let ledger = up.iter().find(|(node, status)| node.role == Role::Ledger && status.waiting_for().is_none());
    match ledger {
        Some((node, _)) => match operator.backlog(node).await {
            Ok(missing) => show_missing(&missing),
            Err(error) => say!("\n{} cannot say which releases are overdue: {error}", node.name),
        },
        None => say!("\nNo ledger replica can say which releases are overdue."),
    }
    let serving = up.iter().filter(|(_, status)| status.waiting_for().is_none()).count();
    ensure!(serving == nodes.len(), "only {serving} of {} nodes are serving", nodes.len());
    Ok(())
}

fn show_missing(missing: &[Missing]) {
    let overdue = missing.iter().filter(|missing| missing.why.is_overdue()).count();
    say!("\nOverdue releases: {overdue}");
    let row = |missing: &Missing| {
        let why = match missing.why {
            Why::NotClosed => "overdue: a group has not closed its slots",
            Why::NotDrafted => "overdue: its coordinator has not logged it",
            Why::NotStored => "overdue: its numbers have not reached the ledger",
            Why::Lost => "lost",
            Why::TooLarge => "too large",
        };
        vec![missing.job.short(), missing.name.clone(), period(missing.slots), why.to_owned()]
    };
    if !missing.is_empty() {
        say!("\n{}", table(["JOB", "NAME", "COVERS", "STATE"], missing.iter().take(MOST_LISTED).map(row)));
    }
    if missing.len() > MOST_LISTED {
        say!("and {} later ones", missing.len() - MOST_LISTED);
    }
}

fn row(node: &Node, status: &NodeStatus, up: &[(&Node, &NodeStatus)]) -> Vec<String> {
    let state = match &status.replica {
        Some(replica) => format!("{:?}", replica.role).to_lowercase(),
        None if status.waiting_for().is_some() => "starting".to_owned(),
        None => "serving".to_owned(),
    };
    // In Raft entries, behind the furthest of its fellows.
    let lag = status.replica.as_ref().and_then(|own| {
        let fellows = up.iter().filter(|(other, _)| other.is_peer_of(node));
        let fellows = fellows.filter_map(|(_, status)| status.replica.as_ref());
        fellows
            .filter(|other| other.generation == own.generation)
            .map(|other| other.applied.saturating_sub(own.applied))
            .max()
    });
    let cells = [
        Some(node.name.clone()),
        Some(state),
        lag.map(|lag| lag.to_string()),
        status.log_size.map(|size| size.to_string()),
        status.witnessed_time.filter(|time| *time > 0).map(date),
        status.measurement.map(|measurement| measurement.short()),
        status.note.clone().or(status.waiting_for().map(|what| format!("waits for {what}"))),
    ];
    cells.map(Option::unwrap_or_default).into()
}
