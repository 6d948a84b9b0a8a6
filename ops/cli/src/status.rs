//! `tally status`.

mod causes;
mod clocks;

use anyhow::{Result, ensure};
use deployment::{Deployment, FrontStatus, Node, NodeStatus, Operator, Role};
use ledger::{Missing, Why};
use protocol::{Hash, Trust};
use serde::Serialize;
use serde_json::json;
use witness_client::Heard;

use self::causes::{Findings, has_full_disk, refuses_token};
use crate::{
    output::{self, date, period, say, table},
    target::Folder,
};

/// The most missing releases that are listed.
const MOST_LISTED: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    folder: Folder,
}

/// One node.
#[derive(Default, Serialize)]
struct Line {
    name: String,
    state: String,
    /// How far a ledger replica is behind the furthest of its fellows.
    lag: Option<u64>,
    log_size: Option<u64>,
    witnessed_time: Option<u64>,
    build: Option<Hash>,
    note: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let deployment = args.folder.open()?;
    let nodes = deployment.topology()?.nodes();
    let operator = Operator::new(&deployment)?;
    let answers = operator.patient_statuses(&nodes).await;
    let up: Vec<_> =
        nodes.iter().zip(&answers).filter_map(|(node, answer)| Some((node, answer.as_ref().ok()?))).collect();
    let Trust { deployment: name, ledger: policy, .. } = deployment.trust()?;
    let any_answers = !up.is_empty() || answers.iter().any(|it| has_full_disk(it) || refuses_token(it));
    ensure!(any_answers, "no node of {name} answers; start it with `tally up{}`", args.folder.option());

    let wrong_clocks = clocks::wrong_clocks(&up);
    let mut lines: Vec<_> = (nodes.iter().zip(&answers))
        .map(|(node, answer)| match answer {
            Ok(status) => line(node, status, &up, wrong_clocks.get(&node.name)),
            Err(error) => {
                let state = if has_full_disk(answer) {
                    "disk full"
                } else if refuses_token(answer) {
                    "refusing"
                } else {
                    "down"
                };
                let note = Some(last_words(&deployment, node).unwrap_or_else(|| error.to_string()));
                Line { name: node.name.clone(), state: state.to_owned(), note, ..Line::default() }
            }
        })
        .collect();
    lines.extend(stock_witnesses(&up));
    let ledger = up.iter().find(|(node, status)| node.role == Role::Ledger && status.waiting_for().is_none());
    let missing = match ledger {
        Some((node, _)) => (operator.backlog(node).await)
            .map_err(|error| format!("{} cannot say which releases are overdue: {error}", node.name)),
        None => Err("No ledger replica can say which releases are overdue.".to_owned()),
    };
    let weights = ledger.map(|(_, status)| &status.weights);
    let missing_builds = ledger.map(|(_, status)| &status.missing_builds);
    let mut causes = Findings {
        nodes: &nodes,
        answers: &answers,
        wrong_clocks: &wrong_clocks,
        missing: missing.as_deref().unwrap_or_default(),
        witness_quorum: policy.quorum,
        endorsers: &deployment.endorsers(),
    }
    .causes();
    if let Err(why) = deployment::require_unmoved(&deployment, &nodes, &answers) {
        causes.insert(0, format!("{why:#}"));
    }
    if args.json {
        output::json(&json!({
            "deployment": name,
            "nodes": lines,
            "weights": weights,
            "missing_releases": missing.ok(),
            "missing_builds": missing_builds,
            "problems": causes,
        }))?;
    } else {
        let heading = ["NODE", "STATE", "LAG", "ENTRIES", "WITNESSED (UTC)", "BUILD", "NOTE"];
        say!("Deployment {name}\n\n{}", table(heading, lines.into_iter().map(row)));
        if let Some(weights) = weights.filter(|weights| weights.len() > 1) {
            let each: Vec<_> = weights.iter().map(|(group, weight)| format!("{group}={weight}")).collect();
            say!("\nWeights of the groups on offer: {}", each.join(" "));
        }
        for build in missing_builds.into_iter().flatten() {
            say!(
                "\nThe ledger lacks the binary of build {}: run `tally build publish` with it again.",
                build.short()
            );
        }
        if deployment.operator_token()?.plain_text().is_tolerated() {
            say!(
                "\nThe roles' tokens are from an earlier release, which sent them without TLS: rotate them with `tally role-tokens`."
            );
        } else {
            for (node, _) in up.iter().filter(|(_, it)| it.plain_text.is_some_and(|it| it.is_tolerated())) {
                say!(
                    "\n{} still takes tokens that were sent without TLS: after `tally role-tokens retire`, update and restart it. Another party does that by `tally witness join`, with the new public/.",
                    node.name
                );
            }
        }
        for (node, _) in &up {
            if operator.is_keyless_relay(node).await {
                say!("\n{} does not run from its folder, so its status was read in plain HTTP.", node.name);
            }
        }
        match missing {
            Ok(missing) => show_missing(&missing),
            Err(why) => say!("\n{why}"),
        }
    }
    ensure!(causes.is_empty(), "{}", causes.join("\n also: "));
    Ok(())
}

/// The error with which `node` ended, if it runs on this machine and that is the last line of its log.
fn last_words(deployment: &Deployment, node: &Node) -> Option<String> {
    let tail = deployment.machine(&node.machine).log_tail(node.role);
    Some(format!("it stopped: {}", tail.lines().last()?.strip_prefix("error: ")?))
}

fn show_missing(missing: &[Missing]) {
    let overdue = missing.iter().filter(|missing| missing.why.is_overdue()).count();
    say!("\nOverdue releases: {overdue}");
    let row = |missing: &Missing| {
        let why = match missing.why {
            Why::NotClosed => "overdue: a group has not closed its slots",
            Why::NotDrafted => "overdue: its coordinator has not logged it",
            Why::NotStored => "overdue: its numbers have not reached the ledger",
            Why::Stranded => {
                "pending: its group no longer has its numbers; start every front, and run `tally release give-up`"
            }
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

fn line(node: &Node, status: &NodeStatus, up: &[(&Node, &NodeStatus)], wrong_clock: Option<&String>) -> Line {
    let is_cut_off = |front: &FrontStatus| !front.follows_ledger || !front.unreachable_groups.is_empty();
    let state = match &status.replica {
        Some(replica) => format!("{:?}", replica.role).to_lowercase(),
        None if status.waiting_for().is_some() => "starting".to_owned(),
        None if status.front.as_ref().is_some_and(is_cut_off) => "cut off".to_owned(),
        None => "serving".to_owned(),
    };
    let lag = status.replica.as_ref().and_then(|own| {
        let fellows = up.iter().filter(|(other, _)| other.is_peer_of(node));
        let fellows = fellows.filter_map(|(_, status)| status.replica.as_ref());
        fellows.map(|other| other.applied.saturating_sub(own.applied)).max()
    });
    let note = status.note.clone().or(status.waiting_for().map(|what| format!("waits for {what}")));
    Line {
        name: node.name.clone(),
        state,
        lag,
        log_size: status.log_size,
        witnessed_time: status.witnessed_time.filter(|time| *time > 0),
        build: status.measurement,
        note: wrong_clock
            .cloned()
            .into_iter()
            .chain(note)
            .chain(status.problems.iter().cloned())
            .reduce(|first, second| format!("{first}; {second}")),
    }
}

/// They are not asked, since they allow the log few requests. The ledger's leader says how they have answered it.
fn stock_witnesses(up: &[(&Node, &NodeStatus)]) -> Vec<Line> {
    let leader = up.iter().find(|(node, status)| node.role == Role::Ledger && status.is_leader());
    let line = |(name, heard): (&String, &Heard)| {
        let state = match (&heard.trouble, heard.cosigned) {
            _ if heard.is_down => "down",
            (Some(_), _) => "refusing",
            (None, Some(_)) => "cosigning",
            (None, None) => "not asked yet",
        };
        let (log_size, witnessed_time) = heard.cosigned.unzip();
        let (name, state, note) = (name.clone(), state.to_owned(), heard.trouble.clone());
        Line { name, state, log_size, witnessed_time, note, ..Line::default() }
    };
    leader.into_iter().flat_map(|(_, status)| &status.stock_witnesses).map(line).collect()
}

fn row(line: Line) -> Vec<String> {
    let cells = [
        Some(line.name),
        Some(line.state),
        line.lag.map(|lag| lag.to_string()),
        line.log_size.map(|size| size.to_string()),
        line.witnessed_time.map(date),
        line.build.map(|build| build.short()),
        line.note,
    ];
    cells.map(Option::unwrap_or_default).into()
}
