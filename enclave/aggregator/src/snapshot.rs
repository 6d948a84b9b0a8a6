//! Snapshots: a state as sealed parts that the host stores.
//!
//! A snapshot is one object. It is captured between two commands, and a sealed manifest fixes each part's place and hash.
//! Otherwise the host could restore new counts with old ids, and have one upload counted again and again.
//!
//! Which parts there are, their sizes, and which are written again all follow from the ledger and from how many uploads
//! arrived, never from what they held.

use bytes::Bytes;
use protocol::{Hash, PublicKey, Slot};
use serde::Serialize;
use zeroize::Zeroizing;

use crate::{
    Enclave, Host,
    api::{Ask, PartName, ROOT_VERSION, Refusal, Sealed, SealingKeyId, StateId},
    seal::{Purpose, Secret, encode_secret, parse},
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

impl Enclave {
    pub(crate) fn checkpoint(
        &self,
        state: StateId,
        key: SealingKeyId,
        close: Vec<(PublicKey, Slot)>,
        host: &mut dyn Host,
    ) -> Result<Sealed, Refusal> {
        let secret = self.keyring().sealing_key(key)?;
        let parts = self.change(state, |state| {
            state.finish(close);
            key.require_for(state.last_day()).map(|()| state.capture())
        })??;
        let manifest = store_parts(parts, &secret, host)?;
        Ok(Sealed { key, bytes: secret.seal_value(Purpose::CheckpointManifest, &manifest) })
    }

    pub(crate) fn load(&self, root: Option<Bytes>, host: &mut dyn Host) -> Result<State, Refusal> {
        let mut state = State::new(self.log.clone());
        state.mark = Some(root.as_deref().map(Hash::of).unwrap_or_default());
        let Some(root) = root else { return Ok(state) };
        let fields = root.strip_prefix(&[ROOT_VERSION]);
        let Sealed { key, bytes } =
            parse(fields.ok_or(Refusal::because("this build does not know the checkpoint's version"))?)?;
        let secret = self.keyring().sealing_key(key)?;
        restore_parts(&mut state, secret.open_value(Purpose::CheckpointManifest, &bytes)?, &secret, host)?;
        // A retired chip knows old secrets. It must not make up counts of a later day, whose readers it would choose.
        key.require_for(state.last_day())?;
        Ok(state)
    }
}

/// Gives the host the parts that it lacks. Returns the hash of each mutable one, as it was sealed.
pub(crate) fn store_parts(
    parts: Vec<Part>,
    secret: &Secret,
    host: &mut dyn Host,
) -> Result<Vec<Hash>, Refusal> {
    let mut hashes = Vec::new();
    let mut wanted: usize = host.ask(Ask::Listed(parts.iter().map(Part::name).collect()))?;
    for (place, part) in parts.into_iter().enumerate() {
        let sealed = match part {
            Part::Chunk(..) if place < wanted => continue,
            Part::Chunk(_, chunk) => {
                chunk.seal().ok_or(Refusal::because("the host has that chunk already"))?
            }
            Part::Mutable(encode) => {
                let sealed = secret.seal(Purpose::SnapshotPart, &encode());
                hashes.push(Hash::of(&sealed));
                sealed
            }
        };
        wanted = host.ask(Ask::Store(sealed))?;
    }
    Ok(hashes)
}

/// The inverse of [`store_parts`], for a state that has only its catalog.
pub(crate) fn restore_parts(
    state: &mut State,
    hashes: Vec<Hash>,
    secret: &Secret,
    host: &mut dyn Host,
) -> Result<(), Refusal> {
    let mut hashes = hashes.into_iter();
    state.restore(&mut || {
        let sealed: Bytes = host.ask(Ask::Part)?;
        if hashes.next() != Some(Hash::of(&sealed)) {
            return Err(mismatch());
        }
        secret.open(Purpose::SnapshotPart, &sealed)
    })
}

pub(crate) fn mismatch() -> Refusal {
    Refusal::Unsealing("a snapshot whose parts are not those of its manifest".into())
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
