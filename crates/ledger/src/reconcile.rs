//! Before a leader signs anything, it makes sure that the log has not been rolled back.
//!
//! Any two quorums of witnesses share an honest one. So if a quorum holds nothing that the log lacks, the
//! log holds every checkpoint that was ever witnessed, and what it signs next can contradict none of them.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use replica::Unavailable;
use tlog::Checkpoint;
use tokio::time::sleep;
use witness::client::Witness;

use crate::{
    node::Node,
    state::{Command, Gate},
};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// While the gate is shut. Little but an operator can change the answer.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// Returns once `quorum` witnesses hold nothing that the log lacks, and the gate is open.
pub(crate) async fn reconcile(node: &Node, witnesses: &[Witness], quorum: usize) -> Result<(), Unavailable> {
    loop {
        let gate = judge(node, witnesses, quorum).await?;
        if node.replica.read(|state| state.gate != gate)? {
            node.replica.propose(Command::SetGate(gate.clone())).await?;
        }
        let Some(reason) = gate.refusal() else { return Ok(()) };
        tracing::error!("{reason}");
        sleep(LOOK_AGAIN_AFTER).await;
    }
}

/// Waits for as many witnesses as it takes to decide, and no more.
async fn judge(node: &Node, witnesses: &[Witness], quorum: usize) -> Result<Gate, Unavailable> {
    let mut reports: FuturesUnordered<_> = witnesses.iter().map(|witness| report(node, witness)).collect();
    let (mut agreeing, mut objections) = (0, Vec::new());
    while let Some(report) = reports.next().await {
        match report? {
            None => agreeing += 1,
            Some(objection) => {
                tracing::warn!("{objection}");
                objections.push(objection);
            }
        }
        if agreeing >= quorum {
            return Ok(Gate::Open);
        }
        if objections.len() > witnesses.len() - quorum {
            break;
        }
    }
    objections.sort();
    Ok(Gate::Shut(format!(
        "the ledger was rolled back or forked, so it signs nothing and takes no entries ({}); stop its \
         replicas and start them on their newest disks",
        objections.join("; ")
    )))
}

/// What `witness` holds that the log does not, in words. It cannot make this up: the log signed it.
async fn report(node: &Node, witness: &Witness) -> Result<Option<String>, Unavailable> {
    let Some(theirs) = last_cosigned(witness).await else { return Ok(None) };
    if node.replica.read(|state| state.holds(&theirs))? {
        return Ok(None);
    }
    // A leader that has been replaced, and does not know it yet, is behind for an innocent reason.
    node.replica.barrier().await?;
    node.replica.read(|state| {
        let (name, size, ours) = (witness.key().name(), theirs.size, state.tree.size());
        (!state.holds(&theirs)).then(|| match size > ours {
            true => format!("{name} has cosigned {size} entries, and the log has only {ours}"),
            false => format!("{name} has cosigned {size} entries that differ from the log's"),
        })
    })
}

async fn last_cosigned(witness: &Witness) -> Option<Checkpoint> {
    loop {
        match witness.last_cosigned().await {
            Ok(signed) => return signed.map(|signed| signed.checkpoint().clone()),
            Err(error) => tracing::debug!("{} did not say what it holds: {error}", witness.key().name()),
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
}
