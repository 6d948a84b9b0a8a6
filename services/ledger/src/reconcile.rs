//! Before a leader signs anything, it makes sure that the log has not been rolled back.
//!
//! Any two quorums of witnesses share an honest one. So if a quorum holds nothing that the log lacks, the
//! log holds every checkpoint that was ever witnessed, and what it signs next can contradict none of them.
//! It then wins a ballot, which takes back what was left with the keepers and not cosigned yet: it may have signed that too.
//!
//! Tally's witnesses show the checkpoint that they hold. A stock one tells only its size, so there it is the keepers' votes alone
//! that say which entries those are. If the keepers were restored too, the log may sign others of that size, which is never witnessed.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use tlog::{Checkpoint, Ed25519, Signed, Signer};
use tokio::time::{sleep, timeout};
use transport::StatusCode;
use witness_client::{Error, Witness};

use crate::{
    ballots::{Ballots, Lost},
    node::{Node, Unavailable},
    refill::Copies,
    state::{Command, Gate, State},
};

pub(crate) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
const LAST_WITNESS_WAIT: Duration = Duration::from_millis(300);
/// While the gate is shut. A group that has the missing entries may come up at any moment.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// What a witness says that it has cosigned.
enum Claim {
    /// It cannot make this up, since the log signed it.
    Signed(Checkpoint),
    Size(u64),
    /// Something that the last published checkpoint contradicts.
    OtherHistory,
}

/// What a witness holds that the log does not: in words, and as a checkpoint if it has shown one.
type Objection = (String, Option<Checkpoint>);

/// Returns once `quorum` witnesses hold nothing that the log lacks, and the gate is open. The answer is the size of
/// the largest checkpoint of this log that any of them has shown.
pub(crate) async fn reconcile(
    node: &Node,
    signer: &Signer,
    witnesses: &[Witness],
    quorum: usize,
    copies: &Copies,
    ballots: &mut Ballots<'_>,
) -> Result<u64, Lost> {
    let mut complained = false;
    loop {
        let (gate, lacking, signed) = judge(node, signer, witnesses, quorum).await?;
        let was = node.read(|state| state.gate.clone())?;
        let set_gate = async || {
            if was != gate {
                node.propose(Command::SetGate(gate.clone())).await?;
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
                    node.propose(Command::SetGate(Gate::Unchecked)).await?;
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
        // The keepers' votes are signed roots too, and winning a ballot takes their entries.
        if witnesses.iter().any(Witness::is_stock) {
            let before = node.read(State::head)?;
            if let Err(Lost::Raft(why)) = ballots.win(node, signed).await {
                return Err(why.into());
            }
            if node.read(State::head)? != before {
                continue;
            }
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
    signer: &Signer,
    witnesses: &[Witness],
    quorum: usize,
) -> Result<(Gate, Vec<Checkpoint>, u64), Unavailable> {
    let mut reports: FuturesUnordered<_> =
        witnesses.iter().map(|witness| report(node, signer, witness)).collect();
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
    if node.read(|state| state.gate != Gate::Open)? {
        while let Ok(Some(report)) = timeout(LAST_WITNESS_WAIT, reports.next()).await {
            match report? {
                Ok(size) => signed = signed.max(size),
                Err(objection) => objections.push(objection),
            }
        }
    }
    let (mut objections, shown): (Vec<_>, Vec<_>) = objections.into_iter().unzip();
    let lacking = shown.into_iter().flatten().collect();
    if agreeing >= quorum {
        objections.iter().for_each(|words| tracing::warn!("{words}"));
        return Ok((Gate::Open, lacking, signed));
    }
    objections.sort();
    let holders = match witnesses.iter().any(Witness::is_stock) {
        true => "the keepers, or run `tally refill-ledger` with a copy of the log",
        false => "a witness or a group of aggregators that holds the missing entries",
    };
    let reason = format!(
        "the ledger was rolled back or forked, so it signs nothing and takes no entries ({}); start \
         {holders}, or start its replicas on their newest disks",
        objections.join("; ")
    );
    Ok((Gate::Shut(reason), lacking, signed))
}

/// The size of the largest checkpoint of this log that `witness` is known to have cosigned, or else its objection.
async fn report(
    node: &Node,
    signer: &Signer,
    witness: &Witness,
) -> Result<Result<u64, Objection>, Unavailable> {
    let claim = loop {
        let asked = match witness.is_stock() {
            true => resend(node, signer, witness).await?,
            false => witness.last_cosigned().await.map(|last| match last {
                Some(signed) => Claim::Signed(signed.checkpoint().clone()),
                None => Claim::Size(0),
            }),
        };
        match asked {
            Ok(claim) => break claim,
            Err(error) => tracing::debug!("{} did not say what it holds: {error}", witness.key().name()),
        }
        sleep(ASK_AGAIN_AFTER).await;
    };
    let hear = |state: &State| claim.against(state, witness.key().name());
    if let Ok(size) = node.read(hear)? {
        return Ok(Ok(size));
    }
    // A leader that has been replaced, and does not know it yet, is behind for an innocent reason.
    node.barrier().await?;
    node.read(hear)
}

/// Sends `witness` the last published checkpoint, or that of the empty log, which every history extends. So the log's key
/// signs nothing new.
async fn resend(
    node: &Node,
    signer: &Signer,
    witness: &Witness,
) -> Result<Result<Claim, Error>, Unavailable> {
    let old = node.read(|state| match &state.published {
        Some(published) => Checkpoint { size: published.size, root: published.root, ..state.head() },
        None => Checkpoint::empty(&state.head().origin),
    })?;
    let signed = Signed::verify(&signer.sign(&old), &signer.vkey(), &Ed25519).expect("it was just signed");
    let prove = |from| node.read(|state| state.tree.consistency(from, old.size)).ok()?;
    Ok(match witness.cosign(&signed, prove).await {
        Ok(_) => Ok(Claim::Signed(old)),
        Err(Error::Ahead(size)) => Ok(Claim::Size(size)),
        Err(Error::Refused(why)) if why.status == StatusCode::UNPROCESSABLE_ENTITY => Ok(Claim::OtherHistory),
        Err(error) => Err(error),
    })
}

impl Claim {
    /// As [`report`] returns it, for the witness `name`.
    fn against(&self, state: &State, name: &str) -> Result<u64, Objection> {
        let ours = state.tree.size();
        let ahead = |size| format!("{name} has cosigned {size} entries, and the log has only {ours}");
        match self {
            Self::Signed(theirs) if state.holds(theirs) => Ok(theirs.size),
            Self::Signed(theirs) if theirs.size > ours => Err((ahead(theirs.size), Some(theirs.clone()))),
            Self::Signed(theirs) => Err((
                format!("{name} has cosigned {} entries that differ from the log's", theirs.size),
                Some(theirs.clone()),
            )),
            Self::Size(size) if *size <= ours => Ok(0),
            Self::Size(size) => Err((ahead(*size), None)),
            Self::OtherHistory => {
                Err((format!("{name} has cosigned entries that differ from the log's"), None))
            }
        }
    }
}
