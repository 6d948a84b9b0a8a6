//! Snapshots: a state as sealed parts that the host stores.
//!
//! A snapshot is one object. It is captured between two commands, and a sealed manifest fixes each part's place and hash.
//! Otherwise the host could restore new counts with old ids, and have one upload counted again and again.
//!
//! Which parts there are, their sizes, and which are written again all follow from the ledger and from how many uploads
//! arrived, never from what they held.

use bytes::Bytes;
use protocol::{Hash, LogUpdate};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    Enclave, Host,
    api::{Ask, PartName, Refusal, Sealed, SealingKeyId, StateId},
    seal::{Purpose, encode_secret},
    state::{Chunk, State},
};

/// A part of a state that has been captured. The slow work of encoding it is left for later.
pub(crate) enum Part {
    Mutable(Box<dyn FnOnce() -> Zeroizing<Vec<u8>>>),
    /// A mutable part names it, so it needs no place in the manifest.
    Chunk(PartName, Chunk),
}

/// Gives a snapshot's mutable parts in turn, each checked against the manifest.
pub(crate) type NextPart<'a> = &'a mut dyn FnMut() -> Result<Zeroizing<Vec<u8>>, Refusal>;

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
            (state.catalog.position().clone(), state.checkpoint.clone(), state.last_day(), state.capture())
        })?;
        key.require_for(last_day)?;
        checkpoint += &" ".repeat(checkpoint.len().next_multiple_of(NOTE_PADDED_TO) - checkpoint.len());
        let mut manifest =
            Manifest { log_size: position.size(), checkpoint, time: position.time(), parts: Vec::new() };

        let mut wanted: usize = host.ask(Ask::Listed(parts.iter().map(Part::name).collect()))?;
        for (place, part) in parts.into_iter().enumerate() {
            let sealed = match part {
                Part::Chunk(..) if place < wanted => continue,
                Part::Chunk(_, chunk) => {
                    chunk.seal().ok_or(Refusal::because("the host has that chunk already"))?
                }
                Part::Mutable(encode) => {
                    let sealed = secret.seal(Purpose::SnapshotPart, &encode());
                    manifest.parts.push(Hash::of(&sealed));
                    sealed
                }
            };
            wanted = host.ask(Ask::Store(sealed))?;
        }
        Ok(Sealed { key, bytes: secret.seal_value(Purpose::SnapshotManifest, &manifest) })
    }

    pub(crate) fn restore(&self, manifest: &Sealed, host: &mut dyn Host) -> Result<State, Refusal> {
        let (key, secret) = (manifest.key, self.keyring().sealing_key(manifest.key)?);
        let manifest: Manifest = secret.open_value(Purpose::SnapshotManifest, &manifest.bytes)?;
        let mismatch = || Refusal::Unsealing("a snapshot whose parts are not those of its manifest".into());

        let mut state = State::new(self.trust.clone());
        let entries: Vec<Bytes> = host.ask(Ask::Entries(manifest.log_size))?;
        // A retired chip knows old sealing keys, and so can forge a manifest. It must not be able to make up a log with it,
        // nor counts of a later day whose readers it chose.
        if manifest.log_size > 0 {
            let (checkpoint, size) =
                (manifest.checkpoint.trim_end_matches(' ').to_owned(), manifest.log_size);
            state.follow(LogUpdate { checkpoint, size, entries }).map_err(|_| mismatch())?;
        }
        state.catalog.witness(manifest.time);

        let mut hashes = manifest.parts.into_iter();
        state.restore(&mut || {
            let sealed: Bytes = host.ask(Ask::Part)?;
            if hashes.next() != Some(Hash::of(&sealed)) {
                return Err(mismatch());
            }
            secret.open(Purpose::SnapshotPart, &sealed)
        })?;
        key.require_for(state.last_day())?;
        Ok(state)
    }
}

impl Part {
    /// A mutable part that holds `value`, which should be cheap to clone.
    pub fn of(value: impl Serialize + 'static) -> Self {
        Self::Mutable(Box::new(move || encode_secret(&value)))
    }

    fn name(&self) -> PartName {
        match self {
            Self::Mutable(_) => PartName::Mutable,
            Self::Chunk(name, _) => *name,
        }
    }
}
