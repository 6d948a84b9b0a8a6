//! All that only the replicas of a Raft group need, with `state::replica`. A node's enclave reaches none of it.

pub(crate) mod budget;
mod intake;
mod snapshot;

use std::collections::BTreeSet;

use bytes::Bytes;
use protocol::{PublicKey, Slot, encode};
use serde::{Deserialize, Serialize};

use crate::{
    Enclave, Host, Request,
    api::{Refusal, Sealed},
    log::Log,
    state::State,
};

/// What is public about a state.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StateSummary {
    /// How many of the ledger's entries it holds.
    pub log_size: u64,
    /// How many uploads it remembers, of the days that it has not forgotten.
    pub remembered_ids: usize,
    /// How many it has found too late since it was made or restored. Those that share a token count as one.
    pub late_uploads: u64,
    /// Whether some closed slot has records that are not counted yet. Its releases wait for them.
    pub has_leftovers: bool,
    /// Whether the request made it drop chunks, whose files only the next snapshot will delete.
    pub dropped_chunks: bool,
}

/// A batch of uploads that has been opened.
#[derive(Serialize, Deserialize)]
pub struct Opened {
    /// One for each upload. Those that are left to count say `Retry`, until they have a receipt.
    pub outcomes: Vec<protocol::service::Outcome>,
    /// What counts those, in as many pieces as it takes to keep each pause short.
    pub commands: Vec<Sealed>,
    /// The upload keys that they are for.
    pub keys: BTreeSet<PublicKey>,
    /// The keys to their receipts, sealed to this process.
    pub receipt_keys: Bytes,
}

/// The result of counting one command.
#[derive(Serialize, Deserialize)]
pub struct Counted {
    /// Each upload's verdict, sealed together with the command's hash.
    pub verdicts: Sealed,
    /// How many uploads were new, for each open slot that was sent any.
    pub new_uploads: Vec<(PublicKey, Slot, usize)>,
    /// The state afterwards.
    pub summary: StateSummary,
}

/// For each of [`Counted::new_uploads`], which uploads those were. Each is named by its rank among those of its batch that have
/// its key and slot, and that were left to count.
pub type FirstUses = Vec<Vec<usize>>;

impl Enclave {
    pub(crate) fn answer_as_replica(
        &self,
        request: Request,
        host: &mut dyn Host,
    ) -> Result<Vec<u8>, Refusal> {
        Ok(match request {
            Request::GenerateUploadKey { slots, mut readers } => {
                readers.insert(self.measurement());
                let group = self.keyring().group;
                encode(&self.keyring().generate_upload_key(group, slots, readers)?)
            }
            Request::NewState(id) => encode(&self.add_state(id, State::new(Log::new(self.trust.clone())))),
            Request::Follow(id, update) => encode(&self.change(id, |state| {
                let summary = state.follow(update)?;
                self.note_time_of(&state.log);
                Ok::<_, Refusal>(summary)
            })??),
            Request::Close { state, slots, forget_before } => {
                encode(&self.change(state, |state| state.close(slots, forget_before))?)
            }

            Request::Open { state, keys, sealing_key, uploads } => {
                encode(&self.open(state, &keys, sealing_key, &uploads)?)
            }
            Request::Count(id, command) => encode(&self.count(id, &command)?),
            Request::WriteReceipts { receipt_keys, verdicts } => {
                encode(&self.write_receipts(&receipt_keys, verdicts)?)
            }

            Request::Snapshot(id, sealing_key) => encode(&self.snapshot(id, sealing_key, host)?),
            Request::Restore(id, manifest) => {
                let state = self.restore(&manifest, host)?;
                let summary = state.summary(false);
                self.add_state(id, state);
                encode(&summary)
            }
            Request::SealChunk(id, name) => {
                encode(&self.read(id, |state| state.chunk_of_cells(name))?.and_then(|chunk| chunk.seal()))
            }
            Request::LookUp(id, command) => encode(&self.look_up(id, &command)?),
            _ => return Err(Refusal::because("only a node's enclave answers that")),
        })
    }
}
