//! A batch of uploads, from ciphertext to receipts. Any replica can do this, so the cost of opening is paid once
//! and spread over the group.

use std::{collections::BTreeMap, sync::Arc, thread::available_parallelism};

use bytes::Bytes;
use protocol::{
    Hash, Header, Opener, ReceiptKey, Upload, Verdict,
    service::{Batch, Outcome},
};
use replica::{Replica, Unavailable};
use tokio::sync::Semaphore;
use zeroize::Zeroizing;

use crate::{
    rounds::Answer,
    state::{Command, Records, Secret, State},
};

#[derive(Clone)]
pub(crate) struct Intake {
    replica: Replica<State>,
    trust: Hash,
    cores: Arc<Semaphore>,
}

/// What is needed to answer a batch.
pub(crate) struct OpenedBatch {
    /// One for each upload. Those that opened say [`Outcome::Retry`] until they have a verdict.
    outcomes: Vec<Outcome>,
    /// For each header under which something opened: its uploads' places in the batch, and the keys to their receipts.
    senders: Vec<Vec<(usize, ReceiptKey)>>,
}

impl Intake {
    pub fn new(replica: Replica<State>, trust: Hash) -> Self {
        let cores = Arc::new(Semaphore::new(available_parallelism().map_or(1, usize::from)));
        Self { replica, trust, cores }
    }

    /// After an error, the batch may still have been counted; sending it again does no harm.
    pub async fn take(self, batch: Batch) -> Answer {
        let core = self.cores.acquire_owned().await.expect("the semaphore is never closed");
        let (replica, trust) = (self.replica.clone(), self.trust);
        // Off the runtime's thread, which must go on answering.
        let opening = tokio::task::spawn_blocking(move || {
            let _core = core;
            open(&batch, &trust, |header| replica.read(|state| state.recipient(header)))
        });
        let (records, opened) = opening.await.map_err(|_| Unavailable::Stopped)??;
        if records.is_empty() {
            return Ok((opened.outcomes, None));
        }
        // Commit point. The verdicts are decided as the command is applied, after a majority's fsync.
        let reply = self.replica.propose(Command::Count(records)).await?;
        Ok((opened.answer(reply.verdicts), Some(reply.bookmark)))
    }
}

impl OpenedBatch {
    /// One outcome for each upload, given the reply to [`Command::Count`].
    pub fn answer(mut self, verdicts: Vec<Option<Verdict>>) -> Vec<Outcome> {
        for (verdict, senders) in verdicts.into_iter().zip(self.senders) {
            let Some(verdict) = verdict else { continue };
            for (place, receipt_key) in senders {
                self.outcomes[place] = Outcome::Receipt(receipt_key.write(verdict));
            }
        }
        self.outcomes
    }
}

/// Opens what it can of `batch`, with the secrets that `recipient` finds: see [`State::recipient`].
pub(crate) fn open(
    batch: &[Bytes],
    trust: &Hash,
    recipient: impl Fn(&Header) -> Result<Result<(Secret, usize), Outcome>, Unavailable>,
) -> Result<(Vec<Records>, OpenedBatch), Unavailable> {
    let mut by_header = BTreeMap::<Header, Vec<_>>::new();
    for (place, bytes) in batch.iter().enumerate() {
        if let Ok(upload) = Upload::parse(bytes) {
            by_header.entry(upload.header).or_default().push((place, upload));
        }
    }
    let mut records = Vec::new();
    let mut opened = OpenedBatch { outcomes: vec![Outcome::Invalid; batch.len()], senders: vec![] };
    for (header, uploads) in by_header {
        let (secret, record_bytes) = match recipient(&header)? {
            Ok(recipient) => recipient,
            Err(outcome) => {
                uploads.iter().for_each(|(place, _)| opened.outcomes[*place] = outcome);
                continue;
            }
        };
        let fitting = uploads.into_iter().filter(|(_, upload)| upload.record_bytes() == record_bytes);
        let (places, uploads): (Vec<_>, Vec<_>) = fitting.unzip();
        let mut bytes = Zeroizing::new(Vec::with_capacity(uploads.len() * Records::stride(record_bytes)));
        let mut senders = Vec::with_capacity(uploads.len());
        for (place, upload) in
            places.into_iter().zip(Opener::new(secret.key(), trust, &header).open_all(&uploads))
        {
            let Ok(upload) = upload else { continue };
            bytes.extend_from_slice(&upload.id);
            bytes.extend_from_slice(&upload.record);
            senders.push((place, upload.receipt_key));
            opened.outcomes[place] = Outcome::Retry;
        }
        if !senders.is_empty() {
            records.push(Records { header, bytes: Bytes::from_owner(bytes) });
            opened.senders.push(senders);
        }
    }
    Ok((records, opened))
}
