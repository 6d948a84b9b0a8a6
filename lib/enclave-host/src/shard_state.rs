//! One shard's counts of one day, inside a node's enclave, and how they go into a checkpoint and come back.

use std::{
    collections::BTreeSet,
    io,
    sync::atomic::{AtomicU64, Ordering},
};

use aggregator::{
    Request,
    api::{Ask, LOG, PartName, Sealed, SealingKeyId, StateId, Uses},
};
use bytes::Bytes;
use protocol::{Hash, Header, PublicKey, Slot};

use crate::{Enclave, Step, out_of_turn};

/// One of the enclave's states, which it forgets when this is dropped.
pub struct ShardState {
    /// The enclave's name for it.
    pub id: StateId,
    /// The enclave that holds it.
    pub enclave: Enclave,
}

/// A state, sealed.
pub struct Checkpoint {
    /// Fixes the parts. The checkpoint's [root](aggregator::api::ROOT_VERSION) begins with it.
    pub manifest: Sealed,
    /// In order. A chunk that the host has already comes without its bytes.
    pub parts: Vec<(PartName, Option<Bytes>)>,
}

impl ShardState {
    /// A state that has counted nothing.
    pub async fn empty(enclave: &Enclave) -> io::Result<Self> {
        let state = Self::unmade(enclave);
        enclave.call(Request::Load(state.id, None)).await.map(|()| state)
    }

    /// The state of a checkpoint. It can give partials at once, but counts only once it has every [index](Self::index).
    pub async fn load(enclave: &Enclave, root: Bytes, mutable_parts: Vec<Bytes>) -> io::Result<Self> {
        let (state, mut parts) = (Self::unmade(enclave), mutable_parts.into_iter());
        let mut call = enclave.begin(Request::Load(state.id, Some(root)))?;
        loop {
            match call.next().await? {
                Step::Ask(Ask::Part) => call.answer(&parts.next().unwrap_or_default())?,
                step => return step.done().map(|()| state),
            }
        }
    }

    /// Shows a loaded state one of its chunks of ids. Several can be shown at once.
    pub async fn index(&self, name: Hash, sealed: Bytes) -> io::Result<()> {
        self.enclave.call(Request::IndexChunk(self.id, name, sealed)).await
    }

    /// Counts sealed sections, in order. After an error the state may hold some of them, and must be dropped.
    pub async fn count(&self, sections: Vec<(Header, Bytes)>) -> io::Result<Uses> {
        self.enclave.call(Request::CountSections(self.id, sections)).await
    }

    /// Closes the slots in `close`, and seals the state under `secret`. `has_chunk` says which chunks are stored already.
    pub async fn checkpoint(
        &self,
        secret: SealingKeyId,
        close: Vec<(PublicKey, Slot)>,
        has_chunk: impl Fn(Hash) -> bool,
    ) -> io::Result<Checkpoint> {
        let mut call = self.enclave.begin(Request::Checkpoint { state: self.id, secret, close })?;
        let Step::<Sealed>::Ask(Ask::Listed(names)) = call.next().await? else { return Err(out_of_turn()) };
        let mut parts = Vec::new();
        for (place, name) in names.into_iter().enumerate() {
            if matches!(name, PartName::Ids(chunk) | PartName::Cells(chunk) if has_chunk(chunk)) {
                parts.push((name, None));
                continue;
            }
            call.answer(&place)?;
            let Step::<Sealed>::Ask(Ask::Store(part)) = call.next().await? else { return Err(out_of_turn()) };
            parts.push((name, Some(part)));
        }
        call.answer(&parts.len())?;
        Ok(Checkpoint { manifest: call.next().await?.done()?, parts })
    }

    /// Lets the enclave free the memory of chunks that are stored. Later checkpoints must then say that the host has them.
    pub async fn free_chunks(&self, names: BTreeSet<Hash>) -> io::Result<()> {
        self.enclave.call(Request::ChunksStored(self.id, names)).await
    }

    fn unmade(enclave: &Enclave) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(LOG + 1);
        Self { id: NEXT_ID.fetch_add(1, Ordering::Relaxed), enclave: enclave.clone() }
    }
}

impl Drop for ShardState {
    fn drop(&mut self) {
        // Nobody waits for the answer. An enclave that has stopped holds nothing anyway.
        _ = self.enclave.begin(Request::DropState(self.id));
    }
}
