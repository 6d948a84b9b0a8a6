//! A batch of uploads, from ciphertext to receipts. Only the enclave of the replica that takes the batch opens it: Raft carries
//! the sealed records. Any replica can, and fronts prefer the leader unless it is late.

use std::{io, sync::Arc, thread::available_parallelism};

use aggregator::{
    Request,
    api::{Opened, Refusal},
};
use enclave_host::{Enclave, is_refusal};
use futures_util::future::try_join_all;
use protocol::{
    Receipt,
    service::{Batch, Outcome},
};
use replica::{Replica, Unavailable};
use tokio::sync::Semaphore;

use crate::{
    register::Register,
    state::{BatchDigests, Command, State},
    verdicts::{LateUploads, says_closed, withhold_expired},
};

#[derive(Clone)]
pub(crate) struct Intake {
    replica: Replica<State>,
    enclave: Enclave,
    register: Arc<Register>,
    cores: Arc<Semaphore>,
}

impl Intake {
    pub fn new(replica: Replica<State>, enclave: Enclave, register: Arc<Register>) -> Self {
        let cores = Arc::new(Semaphore::new(available_parallelism().map_or(1, usize::from)));
        Self { replica, enclave, register, cores }
    }

    /// After an error, the batch may still have been counted; sending it again does no harm.
    pub async fn take(self, uploads: Batch) -> Result<(Vec<Outcome>, bool), Unavailable> {
        let core = self.cores.acquire().await.expect("the semaphore is never closed");
        // Fronts send a retired build nothing, but one of them may be behind the log.
        if self.replica.read(State::is_retired)? {
            return Ok((vec![Outcome::Unknown; uploads.len()], false));
        }
        let request = self.replica.read(|state| state.request_to_open(uploads.clone()))?;
        let request = request.ok_or(Unavailable::CatchingUp)?;
        let mut batch: Opened = self.enclave.call(request).await.map_err(obstacle)?;
        drop(core);

        // The enclave calls an upload invalid only if it has all that it would need to open a good one.
        let is_probe =
            |place: &usize| batch.outcomes[*place] == Outcome::Invalid && probe::is_probe(&uploads[*place]);
        let probes: Vec<_> = (0..uploads.len()).filter(is_probe).collect();
        let answer_probes = async { !probes.is_empty() && self.could_give_receipts().await };
        let (counted, are_answered) = tokio::join!(self.count(&uploads, &mut batch), answer_probes);
        counted?;
        let answer = if are_answered { Outcome::Receipt(probe::ANSWER) } else { Outcome::Retry };
        probes.into_iter().for_each(|place| batch.outcomes[place] = answer);
        Ok((batch.outcomes, are_answered || !batch.commands.is_empty()))
    }

    /// Goes through both of an upload's commit points. The watermark does not move, so no rollback is reported for a probe.
    async fn could_give_receipts(&self) -> bool {
        self.replica.read(State::is_current) == Ok(true)
            && match self.replica.propose(Command::PROBE).await {
                Ok(reply) => self.register.confirm(&self.replica, reply.watermark).await,
                Err(_) => false,
            }
    }

    /// Commits what `batch` has to count, and puts the receipts among its outcomes.
    async fn count(&self, uploads: &Batch, batch: &mut Opened) -> Result<(), Unavailable> {
        if batch.commands.is_empty() {
            return Ok(());
        }

        // Commit point. The verdicts are decided as each command is applied, after a majority's fsync.
        // Only the enclave knows which upload is in which command, so each command names them all.
        let digests = BatchDigests::of(uploads, &batch.outcomes);
        let count = |records| Command::Count { keys: batch.keys.clone(), records, digests: digests.clone() };
        let propose = |records| self.replica.propose(count(records));
        let replies = try_join_all(batch.commands.iter().cloned().map(propose)).await?;
        let watermark = replies.iter().map(|reply| reply.watermark).max_by_key(|it| it.batches);
        // One watermark must vouch for every receipt, and cannot if a cold start came between two commands.
        if replies.iter().any(|reply| Some(reply.watermark.generation) != watermark.map(|it| it.generation)) {
            return Err(Unavailable::NoQuorum);
        }

        // Second commit point. No receipt leaves until a rollback of the group's disks could no longer hide it.
        if let Some(watermark) = watermark.filter(|_| replies.iter().any(|reply| reply.verdicts.is_some()))
            && !self.register.store(&self.replica, watermark).await
        {
            return Err(Unavailable::NoQuorum);
        }

        let verdicts = replies.into_iter().map(|reply| reply.verdicts).collect();
        let request = Request::WriteReceipts { receipt_keys: batch.receipt_keys.clone(), verdicts };
        let receipts: Vec<(usize, Receipt)> = self.enclave.call(request).await.map_err(obstacle)?;
        receipts.into_iter().for_each(|(place, receipt)| batch.outcomes[place] = Outcome::Receipt(receipt));
        if batch.outcomes.iter().any(says_closed)
            && let Some(late) =
                self.replica.read(|state| LateUploads::find(state, uploads, &mut batch.outcomes))?
        {
            late.answer(&self.enclave, batch).await;
            self.replica.read(|state| withhold_expired(state, uploads, &mut batch.outcomes))?;
        }
        Ok(())
    }
}

/// The front will try another replica.
fn obstacle(error: io::Error) -> Unavailable {
    if !is_refusal(&error, &Refusal::NotFresh) {
        tracing::warn!("a batch of uploads was turned away: {error}");
    }
    Unavailable::CatchingUp
}
