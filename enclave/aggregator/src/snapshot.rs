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
    api::{Ask, PartName, ROOT_VERSION, Refusal, Sealed, SealingKeyId, StateId, UNORDERED_ROOT_VERSION},
    seal::{Purpose, Secret, encode_secret, parse},
    state::{Chunk, JobWindow, State, is_needed},
};

/// A part of a state that has been captured. The slow work of encoding it is left for later.
pub(crate) enum Part {
    /// If it holds counts, it says whose.
    Mutable(Option<JobWindow>, Box<dyn FnOnce() -> Zeroizing<Vec<u8>>>),
    /// A mutable part names it, so it needs no place in the manifest.
    Chunk(PartName, Chunk),
}

/// Gives a snapshot's mutable parts in turn, each checked against the manifest.
pub(crate) trait Parts {
    fn next(&mut self) -> Result<Zeroizing<Vec<u8>>, Refusal>;

    /// The next holds the counts of `window`. It may be left out if no release needs them.
    fn next_counts(&mut self, _window: JobWindow) -> Result<Option<Zeroizing<Vec<u8>>>, Refusal> {
        self.next().map(Some)
    }
}

/// The parts as the host gives them.
struct Stored<'a, F> {
    hashes: std::vec::IntoIter<Hash>,
    secret: &'a Secret,
    secret_of_counts: F,
    host: &'a mut dyn Host,
}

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
        let mut links = self.keyring().links(key);
        let manifest =
            store_parts(parts, &secret, |window| links.of_counts(&self.log.catalog(), window), host)?;
        Ok(Sealed { key, bytes: secret.seal_value(Purpose::CheckpointManifest, &manifest) })
    }

    pub(crate) fn load(&self, root: Option<Bytes>, host: &mut dyn Host) -> Result<State, Refusal> {
        let mut state = State::new(self.log.clone());
        state.mark = Some(root.as_deref().map(Hash::of).unwrap_or_default());
        let Some(root) = root else { return Ok(state) };
        let fields = root.strip_prefix(&[ROOT_VERSION]).or(root.strip_prefix(&[UNORDERED_ROOT_VERSION]));
        let Sealed { key, bytes } =
            parse(fields.ok_or(Refusal::because("this build does not know the checkpoint's version"))?)?;
        let secret = self.keyring().sealing_key(key)?;
        let (hashes, mut links) =
            (secret.open_value(Purpose::CheckpointManifest, &bytes)?, self.keyring().links(key));
        let secret_of_counts = |window| {
            let catalog = self.log.catalog();
            is_needed(&catalog, window).then(|| links.of_counts(&catalog, window)).transpose()
        };
        restore_parts(&mut state, hashes, &secret, secret_of_counts, host)?;
        // A retired chip knows old secrets. It must not make up counts of a later day, whose readers it would choose.
        key.require_for(state.last_day())?;
        Ok(state)
    }
}

/// Gives the host the parts that it lacks. Returns the hash of each mutable one, as it was sealed.
pub(crate) fn store_parts(
    parts: Vec<Part>,
    secret: &Secret,
    mut secret_of_counts: impl FnMut(JobWindow) -> Result<Secret, Refusal>,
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
            Part::Mutable(window, encode) => {
                let secret = window.map_or_else(|| Ok(secret.clone()), &mut secret_of_counts)?;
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
    secret_of_counts: impl FnMut(JobWindow) -> Result<Option<Secret>, Refusal>,
    host: &mut dyn Host,
) -> Result<(), Refusal> {
    state.restore(&mut Stored { hashes: hashes.into_iter(), secret, secret_of_counts, host })
}

impl<F> Stored<'_, F> {
    fn next_sealed(&mut self) -> Result<Bytes, Refusal> {
        let sealed: Bytes = self.host.ask(Ask::Part)?;
        if self.hashes.next() != Some(Hash::of(&sealed)) {
            return Err(mismatch());
        }
        Ok(sealed)
    }
}

impl<F: FnMut(JobWindow) -> Result<Option<Secret>, Refusal>> Parts for Stored<'_, F> {
    fn next(&mut self) -> Result<Zeroizing<Vec<u8>>, Refusal> {
        self.secret.open(Purpose::SnapshotPart, &self.next_sealed()?)
    }

    fn next_counts(&mut self, window: JobWindow) -> Result<Option<Zeroizing<Vec<u8>>>, Refusal> {
        let sealed = self.next_sealed()?;
        (self.secret_of_counts)(window)?.map(|it| it.open(Purpose::SnapshotPart, &sealed)).transpose()
    }
}

pub(crate) fn mismatch() -> Refusal {
    Refusal::Unsealing("a snapshot whose parts are not those of its manifest".into())
}

impl Part {
    /// A mutable part that holds `value`, which should be cheap to clone.
    pub fn of(value: impl Serialize + 'static) -> Self {
        Self::Mutable(None, Box::new(move || encode_secret(&value)))
    }

    fn name(&self) -> PartName {
        match self {
            Self::Mutable(..) => PartName::Mutable,
            Self::Chunk(name, _) => *name,
        }
    }
}
