//! Before a proposer signs anything, it makes sure that the keepers have not been rolled back.
//!
//! Any two quorums of witnesses share an honest one. So if a quorum holds nothing that the log lacks, the
//! log holds every checkpoint that was ever witnessed, and what it signs next can contradict none of them.
//!
//! Tally's witnesses show the checkpoint that they hold. A stock one tells only its size, so there it is the keepers' votes alone
//! that say which entries those are. If the keepers were restored too, the log may sign others of that size, which is never witnessed.

use std::time::Duration;

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tlog::{Checkpoint, Ed25519, Signed, Signer};
use tokio::time::{sleep, timeout};
use transport::StatusCode;
use witness_client::{Error, Witness};

use crate::log::{local::LocalLog, state::State};

pub(crate) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// One witness cannot stop the ledger. But if that went on without what the last one cosigned, it would be refused there for good.
const LAST_WITNESS_WAIT: Duration = Duration::from_millis(300);

/// What the witnesses have said so far.
pub(crate) struct Claims<'a> {
    witnesses: &'a [Witness],
    quorum: usize,
    asking: FuturesUnordered<BoxFuture<'a, (&'a str, Claim)>>,
    heard: Vec<(&'a str, Claim)>,
}

/// What a witness says that it has cosigned.
enum Claim {
    /// It cannot make this up, since the log signed it.
    Signed(Checkpoint),
    Size(u64),
    /// Something that the last published checkpoint contradicts.
    OtherHistory,
}

impl<'a> Claims<'a> {
    /// Returns once a `quorum` has answered, and the rest have had a moment.
    pub async fn gather(
        log: &'a LocalLog,
        signer: &'a Signer,
        witnesses: &'a [Witness],
        quorum: usize,
    ) -> Self {
        let ask = |it: &'a Witness| ask(log, signer, it).map(|claim| (it.key().name(), claim)).boxed();
        let mut claims =
            Self { witnesses, quorum, asking: witnesses.iter().map(ask).collect(), heard: Vec::new() };
        while claims.heard.len() < quorum {
            claims.hear_another().await;
        }
        _ = timeout(LAST_WITNESS_WAIT, claims.hear_another()).await;
        claims
    }

    /// Returns at once if all have answered.
    pub async fn hear_another(&mut self) {
        let next = self.asking.next().await;
        self.heard.extend(next);
    }

    /// The size of the largest checkpoint of this log that any has shown.
    pub fn signed(&self, state: &State) -> u64 {
        self.shown().filter(|it| state.holds(it)).map(|it| it.size).max().unwrap_or(0)
    }

    /// The checkpoints that they have shown, and that are not of this log.
    pub fn lacking(&self, state: &State) -> Vec<Checkpoint> {
        self.shown().filter(|it| !state.holds(it)).cloned().collect()
    }

    /// Whether a quorum holds nothing that the log lacks, or else why it must not be signed. `None` until enough have answered.
    pub fn verdict(&self, state: &State) -> Option<Result<(), String>> {
        let mut objections =
            Vec::from_iter(self.heard.iter().filter_map(|(name, it)| it.objection(state, name)));
        if self.heard.len() - objections.len() >= self.quorum {
            return Some(Ok(()));
        }
        objections.sort();
        let holders = match self.witnesses.iter().any(Witness::is_stock) {
            true => "the keepers, or run `tally refill-ledger` with a copy of the log",
            false => "a witness or a group of aggregators that holds the missing entries",
        };
        (objections.len() > self.witnesses.len() - self.quorum).then(|| {
            Err(format!(
                "the ledger was rolled back or forked, so it signs nothing and takes no entries ({}); start \
                 {holders}, or start its replicas on their newest disks",
                objections.join("; ")
            ))
        })
    }

    fn shown(&self) -> impl Iterator<Item = &Checkpoint> {
        self.heard.iter().filter_map(|(_, claim)| match claim {
            Claim::Signed(checkpoint) => Some(checkpoint),
            Claim::Size(_) | Claim::OtherHistory => None,
        })
    }
}

async fn ask(log: &LocalLog, signer: &Signer, witness: &Witness) -> Claim {
    loop {
        let asked = match witness.is_stock() {
            true => resend(log, signer, witness).await,
            false => witness.last_cosigned().await.map(|last| match last {
                Some(signed) => Claim::Signed(signed.checkpoint().clone()),
                None => Claim::Size(0),
            }),
        };
        match asked {
            Ok(claim) => return claim,
            Err(error) => tracing::debug!("{} did not say what it holds: {error}", witness.key().name()),
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
}

/// Sends `witness` the last published checkpoint, or that of the empty log, which every history extends. So the log's key
/// signs nothing new.
async fn resend(log: &LocalLog, signer: &Signer, witness: &Witness) -> Result<Claim, Error> {
    let old = log.read_copy(|state| match &state.head.published {
        Some(published) => Checkpoint { size: published.size, root: published.root, ..state.checkpoint() },
        None => Checkpoint::empty(&state.checkpoint().origin),
    });
    let signed = Signed::verify(&signer.sign(&old), &signer.vkey(), &Ed25519).expect("it was just signed");
    let prove = |from| log.read_copy(|state| state.tree.consistency(from, old.size));
    match witness.cosign(&signed, prove).await {
        Ok(_) => Ok(Claim::Signed(old)),
        Err(Error::Ahead(size)) => Ok(Claim::Size(size)),
        Err(Error::Refused(why)) if why.status == StatusCode::UNPROCESSABLE_ENTITY => Ok(Claim::OtherHistory),
        Err(error) => Err(error),
    }
}

impl Claim {
    /// What the witness `name` holds that the log does not, in words.
    fn objection(&self, state: &State, name: &str) -> Option<String> {
        let ours = state.tree.size();
        let ahead = |size| format!("{name} has cosigned {size} entries, and the log has only {ours}");
        match self {
            Self::Signed(theirs) if state.holds(theirs) => None,
            Self::Signed(theirs) if theirs.size > ours => Some(ahead(theirs.size)),
            Self::Signed(theirs) => {
                Some(format!("{name} has cosigned {} entries that differ from the log's", theirs.size))
            }
            Self::Size(size) => (*size > ours).then(|| ahead(*size)),
            Self::OtherHistory => Some(format!("{name} has cosigned entries that differ from the log's")),
        }
    }
}
