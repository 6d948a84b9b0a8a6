//! Checkpoints: a state as sealed parts that the host stores.
//!
//! A checkpoint is one object. It is captured between two sections, and a sealed manifest fixes each part's place and hash.
//! Otherwise the host could load new counts with old ids, and have one upload counted again and again.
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
    log::Log,
    ratchet::Links,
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

/// Gives a checkpoint's mutable parts in turn, each checked against the manifest.
pub(crate) trait Parts {
    fn next(&mut self) -> Result<Zeroizing<Vec<u8>>, Refusal>;

    /// The next holds the counts of `window`. It may be left out if no release needs them.
    fn next_counts(&mut self, _window: JobWindow) -> Result<Option<Zeroizing<Vec<u8>>>, Refusal> {
        self.next().map(Some)
    }
}

/// The parts as the host gives them.
struct Stored<'a> {
    hashes: std::vec::IntoIter<Hash>,
    secret: Secret,
    links: Links,
    log: &'a Log,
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
        let (mut links, mut hashes) = (self.keyring().links(key), Vec::new());
        let mut wanted: usize = host.ask(Ask::Listed(parts.iter().map(Part::name).collect()))?;
        for (place, part) in parts.into_iter().enumerate() {
            let sealed = match part {
                Part::Chunk(..) if place < wanted => continue,
                Part::Chunk(_, chunk) => {
                    chunk.seal().ok_or(Refusal::because("the host has that chunk already"))?
                }
                Part::Mutable(window, encode) => {
                    let of_counts = window.map(|it| links.of_counts(&self.log.catalog(), it)).transpose()?;
                    let sealed =
                        of_counts.as_ref().unwrap_or(&secret).seal(Purpose::CheckpointPart, &encode());
                    hashes.push(Hash::of(&sealed));
                    sealed
                }
            };
            wanted = host.ask(Ask::Store(sealed))?;
        }
        Ok(Sealed { key, bytes: secret.seal_value(Purpose::CheckpointManifest, &hashes) })
    }

    pub(crate) fn load(&self, root: Option<Bytes>, host: &mut dyn Host) -> Result<State, Refusal> {
        let mut state = State::new(self.log.clone());
        state.mark = Some(root.as_deref().map(Hash::of).unwrap_or_default());
        let Some(root) = root else { return Ok(state) };
        let fields = root.strip_prefix(&[ROOT_VERSION]).or(root.strip_prefix(&[UNORDERED_ROOT_VERSION]));
        let Sealed { key, bytes } =
            parse(fields.ok_or(Refusal::because("this build does not know the checkpoint's version"))?)?;
        let secret = self.keyring().sealing_key(key)?;
        let hashes: Vec<Hash> = secret.open_value(Purpose::CheckpointManifest, &bytes)?;
        let links = self.keyring().links(key);
        state.restore(&mut Stored { hashes: hashes.into_iter(), secret, links, log: &self.log, host })?;
        // A retired chip knows old secrets. It must not make up counts of a later day, whose readers it would choose.
        key.require_for(state.last_day())?;
        Ok(state)
    }
}

impl Stored<'_> {
    fn next_sealed(&mut self) -> Result<Bytes, Refusal> {
        let sealed: Bytes = self.host.ask(Ask::Part)?;
        if self.hashes.next() != Some(Hash::of(&sealed)) {
            return Err(Refusal::Unsealing("a checkpoint whose parts are not those of its manifest".into()));
        }
        Ok(sealed)
    }
}

impl Parts for Stored<'_> {
    fn next(&mut self) -> Result<Zeroizing<Vec<u8>>, Refusal> {
        let sealed = self.next_sealed()?;
        self.secret.open(Purpose::CheckpointPart, &sealed)
    }

    fn next_counts(&mut self, window: JobWindow) -> Result<Option<Zeroizing<Vec<u8>>>, Refusal> {
        let sealed = self.next_sealed()?;
        let secret = {
            let catalog = self.log.catalog();
            is_needed(&catalog, window).then(|| self.links.of_counts(&catalog, window)).transpose()?
        };
        secret.map(|it| it.open(Purpose::CheckpointPart, &sealed)).transpose()
    }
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
