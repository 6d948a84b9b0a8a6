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
    refill::Copies,
    state::{Command, Gate},
};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// While the gate is shut. A group that has the missing entries may come up at any moment.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Returns once `quorum` witnesses hold nothing that the log lacks, and the gate is open.
pub(crate) async fn reconcile(
    node: &Node,
    witnesses: &[Witness],
    quorum: usize,
    copies: &Copies,
) -> Result<(), Unavailable> {
    let mut complained = false;
    loop {
        let (gate, lacking) = judge(node, witnesses, quorum).await?;
        if node.replica.read(|state| state.gate != gate)? {
            node.replica.propose(Command::SetGate(gate.clone())).await?;
        }
        let Some(reason) = gate.refusal() else { return Ok(()) };
        if copies.refill(node, &lacking).await? {
            continue;
        }
        if !std::mem::replace(&mut complained, true) {
            tracing::error!("{reason}");
        }
        sleep(LOOK_AGAIN_AFTER).await;
    }
}

/// Waits for as many witnesses as it takes to decide, and no more. With the gate come the checkpoints that
/// shut it.
async fn judge(
    node: &Node,
    witnesses: &[Witness],
    quorum: usize,
) -> Result<(Gate, Vec<Checkpoint>), Unavailable> {
    let mut reports: FuturesUnordered<_> = witnesses.iter().map(|witness| report(node, witness)).collect();
    let (mut agreeing, mut objections) = (0, Vec::new());
    while let Some(report) = reports.next().await {
        match report? {
            None => agreeing += 1,
            Some(objection) => objections.push(objection),
        }
        if agreeing >= quorum {
            objections.iter().for_each(|(words, _)| tracing::warn!("{words}"));
            return Ok((Gate::Open, Vec::new()));
        }
        if objections.len() > witnesses.len() - quorum {
            break;
        }
    }
    let (mut objections, lacking): (Vec<_>, _) = objections.into_iter().unzip();
    objections.sort();
    let reason = format!(
        "the ledger was rolled back or forked, so it signs nothing and takes no entries ({}); start a \
         group of aggregators that holds the missing entries, or start its replicas on their newest disks",
        objections.join("; ")
    );
    Ok((Gate::Shut(reason), lacking))
}

/// What `witness` holds that the log does not, also in words. It cannot make this up: the log signed it.
async fn report(node: &Node, witness: &Witness) -> Result<Option<(String, Checkpoint)>, Unavailable> {
    let Some(theirs) = last_cosigned(witness).await else { return Ok(None) };
    if node.replica.read(|state| state.holds(&theirs))? {
        return Ok(None);
    }
    // A leader that has been replaced, and does not know it yet, is behind for an innocent reason.
    node.replica.barrier().await?;
    node.replica.read(|state| {
        let (name, size, ours) = (witness.key().name(), theirs.size, state.tree.size());
        let words = match size > ours {
            true => format!("{name} has cosigned {size} entries, and the log has only {ours}"),
            false => format!("{name} has cosigned {size} entries that differ from the log's"),
        };
        (!state.holds(&theirs)).then_some((words, theirs))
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
