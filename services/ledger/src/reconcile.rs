//! Before a leader signs anything, it makes sure that the log has not been rolled back.
//!
//! Any two quorums of witnesses share an honest one. So if a quorum holds nothing that the log lacks, the
//! log holds every checkpoint that was ever witnessed, and what it signs next can contradict none of them.
//! It then wins a ballot, which takes back what was left with the keepers and not cosigned yet: it may have signed that too.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use replica::Unavailable;
use tlog::Checkpoint;
use tokio::time::{sleep, timeout};
use witness_client::Witness;

use crate::{
    ballots::{Ballots, Lost},
    node::Node,
    refill::Copies,
    state::{Command, Gate},
};

pub(crate) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
const LAST_WITNESS_WAIT: Duration = Duration::from_millis(300);
/// While the gate is shut. A group that has the missing entries may come up at any moment.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Returns once `quorum` witnesses hold nothing that the log lacks, and the gate is open. The answer is the size of
/// the largest checkpoint of this log that any of them has shown.
pub(crate) async fn reconcile(
    node: &Node,
    witnesses: &[Witness],
    quorum: usize,
    copies: &Copies,
    ballots: &mut Ballots<'_>,
) -> Result<u64, Lost> {
    let mut complained = false;
    loop {
        let (gate, lacking, signed) = judge(node, witnesses, quorum).await?;
        let was = node.replica.read(|state| state.gate.clone())?;
        let set_gate = async || {
            if was != gate {
                node.replica.propose(Command::SetGate(gate.clone())).await?;
            }
            Ok::<_, Lost>(())
        };
        let Some(reason) = gate.refusal() else {
            // One witness cannot shut the gate. But if we went on without what it cosigned, it would refuse us for good.
            if was != Gate::Open && copies.refill(node, &lacking, signed).await? {
                continue;
            }
            match ballots.win(node, signed).await {
                Err(Lost::Overtaken) => {
                    node.replica.propose(Command::SetGate(Gate::Unchecked)).await?;
                    continue;
                }
                won => won?,
            };
            return set_gate().await.map(|()| signed);
        };
        set_gate().await?;
        if copies.refill(node, &lacking, signed).await? {
            continue;
        }
        if !std::mem::replace(&mut complained, true) {
            tracing::error!("{reason}");
        }
        sleep(LOOK_AGAIN_AFTER).await;
    }
}

/// Waits for as many witnesses as it takes to decide, and a moment for the rest if no entries are being taken anyway.
/// With the gate come the checkpoints that the log lacks, and the size of the largest that it holds.
async fn judge(
    node: &Node,
    witnesses: &[Witness],
    quorum: usize,
) -> Result<(Gate, Vec<Checkpoint>, u64), Unavailable> {
    let mut reports: FuturesUnordered<_> = witnesses.iter().map(|witness| report(node, witness)).collect();
    let (mut agreeing, mut objections, mut signed) = (0, Vec::new(), 0);
    while agreeing < quorum
        && objections.len() <= witnesses.len() - quorum
        && let Some(report) = reports.next().await
    {
        match report? {
            Ok(size) => (agreeing, signed) = (agreeing + 1, signed.max(size)),
            Err(objection) => objections.push(objection),
        }
    }
    if node.replica.read(|state| state.gate != Gate::Open)? {
        while let Ok(Some(report)) = timeout(LAST_WITNESS_WAIT, reports.next()).await {
            match report? {
                Ok(size) => signed = signed.max(size),
                Err(objection) => objections.push(objection),
            }
        }
    }
    let (mut objections, lacking): (Vec<_>, _) = objections.into_iter().unzip();
    if agreeing >= quorum {
        objections.iter().for_each(|words| tracing::warn!("{words}"));
        return Ok((Gate::Open, lacking, signed));
    }
    objections.sort();
    let reason = format!(
        "the ledger was rolled back or forked, so it signs nothing and takes no entries ({}); start a \
         witness or a group of aggregators that holds the missing entries, or start its replicas on their newest disks",
        objections.join("; ")
    );
    Ok((Gate::Shut(reason), lacking, signed))
}

/// The size that `witness` has cosigned, or else what it holds that the log does not, also in words. It can make up
/// neither: the log signed them.
async fn report(node: &Node, witness: &Witness) -> Result<Result<u64, (String, Checkpoint)>, Unavailable> {
    let Some(theirs) = last_cosigned(witness).await else { return Ok(Ok(0)) };
    if node.replica.read(|state| state.holds(&theirs))? {
        return Ok(Ok(theirs.size));
    }
    // A leader that has been replaced, and does not know it yet, is behind for an innocent reason.
    node.replica.barrier().await?;
    node.replica.read(|state| {
        let (name, size, ours) = (witness.key().name(), theirs.size, state.tree.size());
        let words = match size > ours {
            true => format!("{name} has cosigned {size} entries, and the log has only {ours}"),
            false => format!("{name} has cosigned {size} entries that differ from the log's"),
        };
        if state.holds(&theirs) { Ok(size) } else { Err((words, theirs)) }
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
