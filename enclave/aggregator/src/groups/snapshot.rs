//! A replica's snapshot. Each of its states has a catalog of its own, so the manifest also says which log that was.

use bytes::Bytes;
use protocol::{Hash, LogUpdate};
use serde::{Deserialize, Serialize};

use crate::{
    Enclave, Host,
    api::{Ask, Refusal, Sealed, SealingKeyId, StateId},
    log::Log,
    seal::Purpose,
    snapshot::{mismatch, restore_parts, store_parts},
    state::State,
};

const NOTE_PADDED_TO: usize = 2048;

#[derive(Serialize, Deserialize)]
struct Manifest {
    /// The ledger's entries are public, and the host has them. These fix which they are.
    log_size: u64,
    /// A signed note, padded so that its size does not show how many witnesses answered.
    checkpoint: String,
    time: u64,
    /// The hash of each mutable part, as it was sealed.
    parts: Vec<Hash>,
}

impl Enclave {
    pub(crate) fn snapshot(
        &self,
        state: StateId,
        key: SealingKeyId,
        host: &mut dyn Host,
    ) -> Result<Sealed, Refusal> {
        let secret = self.keyring().sealing_key(key)?;
        let (position, mut checkpoint, last_day, parts) = self.read(state, |state| {
            let position = state.log.catalog().position().clone();
            (position, state.checkpoint.clone(), state.last_day(), state.capture())
        })?;
        key.require_for(last_day)?;
        checkpoint += &" ".repeat(checkpoint.len().next_multiple_of(NOTE_PADDED_TO) - checkpoint.len());
        let parts = store_parts(parts, &secret, |_| Ok(secret.clone()), host)?;
        let manifest = Manifest { log_size: position.size(), checkpoint, time: position.time(), parts };
        Ok(Sealed { key, bytes: secret.seal_value(Purpose::SnapshotManifest, &manifest) })
    }

    pub(crate) fn restore(&self, manifest: &Sealed, host: &mut dyn Host) -> Result<State, Refusal> {
        let (key, secret) = (manifest.key, self.keyring().sealing_key(manifest.key)?);
        let manifest: Manifest = secret.open_value(Purpose::SnapshotManifest, &manifest.bytes)?;

        let mut state = State::new(Log::new(self.trust.clone()));
        let entries: Vec<Bytes> = host.ask(Ask::Entries(manifest.log_size))?;
        // A retired chip knows old sealing keys, and so can forge a manifest. It must not be able to make up a log with it,
        // nor counts of a later day whose readers it chose.
        if manifest.log_size > 0 {
            let (checkpoint, size) =
                (manifest.checkpoint.trim_end_matches(' ').to_owned(), manifest.log_size);
            state.follow(LogUpdate { checkpoint, size, entries }).map_err(|_| mismatch())?;
        }
        state.log.0.write().expect("no holder panics").witness(manifest.time);

        restore_parts(&mut state, manifest.parts, &secret, |_| Ok(Some(secret.clone())), host)?;
        key.require_for(state.last_day())?;
        Ok(state)
    }
}
