//! Moving a shard's state between the enclave and the stores.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use aggregator::api::SealingKeyId;
use bytes::Bytes;
use enclave_host::{Checkpoint, ShardState};
use futures_util::{StreamExt, stream::FuturesOrdered};
use protocol::{GroupId, Hash, PublicKey, Slot, decode, encode};

use super::{
    files::{Kind, Label, Part, Root, RootName},
    lock,
    pace::Pace,
    stores::Stores,
    turns::Turn,
};
use crate::{
    absence::Sought,
    keys::{Build, secure},
    node::Setback,
};

/// A state has a mutable part for each job and window. They are packed, since each file costs a sync.
const PIECE_BYTES: usize = 8 << 20;
/// Files that are written side by side, while there are cores to spare.
const AT_ONCE: usize = 4;
/// Only a [check](super::losses::check) concludes anything from this.
pub(super) const GONE: &str = "no store has the checkpoint that it needs";

/// The checkpoint that one count is making.
pub(super) struct NewCheckpoint<'a> {
    turn: &'a Turn,
    pub shard: GroupId,
    pub slot: Slot,
    secret: SealingKeyId,
    pub is_unordered: bool,
    pub pace: Pace,
    /// Those that are on a quorum, by the enclave's names.
    chunks: BTreeMap<Hash, Part>,
}

/// The root that the mark names. Roots stay in memory for as long as they are needed.
pub(super) async fn root(stores: Stores<'_>, name: RootName) -> Result<Sought<Arc<Root>>, Setback> {
    if let Some(root) = lock(&stores.node.counter.roots).get(&name) {
        return Ok(Ok(root.clone()));
    }
    let bytes = match stores.get(name.shard, &name.file()).await? {
        Ok(bytes) => bytes,
        Err(nowhere) => return Ok(Err(nowhere)),
    };
    let root = Arc::new(Root::decode(&bytes)?);
    lock(&stores.node.counter.roots).insert(name, root.clone());
    Ok(Ok(root))
}

/// The state of `root`, which can give partials.
pub(super) async fn load(stores: Stores<'_>, build: &Arc<Build>, root: &Root) -> Result<ShardState, Setback> {
    secure(stores.node, build, root.manifest.key).await?.or(Err(GONE))?;
    let mut packed = Vec::new();
    for part in root.parts.iter().filter(|part| part.kind == Kind::Mutable) {
        packed.extend_from_slice(&fetch(stores, root, *part).await?);
    }
    Ok(ShardState::load(&build.enclave, root.encode(), decode(&packed)?).await?)
}

/// Shows that state the day's ids, so that it can count.
pub(super) async fn index(
    stores: Stores<'_>,
    state: &ShardState,
    root: &Root,
    pace: &mut Pace,
) -> Result<(), Setback> {
    // One at a time, since a day's take only seconds, and the pace is not known yet.
    for part in &root.parts {
        let Kind::Ids(name) = part.kind else { continue };
        let sealed = fetch(stores, root, *part).await?;
        pace.rest(sealed.len()).await;
        state.index(name, sealed).await?;
        pace.rest(0).await;
    }
    Ok(())
}

async fn fetch(stores: Stores<'_>, root: &Root, part: Part) -> Result<Bytes, Setback> {
    Ok(stores.get(root.shard, &part.file(root.shard)).await?.or(Err(GONE))?)
}

impl<'a> NewCheckpoint<'a> {
    pub fn new(
        turn: &'a Turn,
        shard: GroupId,
        slot: Slot,
        secret: SealingKeyId,
        previous: Option<&Root>,
        pace: Pace,
    ) -> Self {
        let parts = previous.iter().flat_map(|root| &root.parts);
        let chunks = parts.filter_map(|part| Some((part.kind.chunk()?, *part))).collect();
        Self {
            turn,
            shard,
            slot,
            secret,
            chunks,
            pace,
            is_unordered: previous.is_some_and(|it| it.is_unordered),
        }
    }

    /// Stores the chunks that `state` has filled so far, so that a large slot need not fit in the enclave's memory.
    pub async fn spill(&mut self, state: &ShardState) -> Result<(), Setback> {
        self.seal(state, Vec::new()).await?;
        Ok(state.free_chunks(self.chunks.keys().copied().collect()).await?)
    }

    /// Whether each chunk that it builds on is still in some store.
    pub async fn has_its_chunks(&self) -> bool {
        let has_all =
            |held: BTreeSet<_>| self.chunks.values().all(|part| held.contains(&part.file(self.shard)));
        has_all(self.turn.node.store.list_files().into_iter().collect())
            || has_all(self.turn.stores().list().await.0)
    }

    /// Closes the slot for `keys`, puts the state and the `pages` of digests on a quorum, and returns their mark.
    pub async fn finish(
        mut self,
        state: &ShardState,
        keys: &[PublicKey],
        pages: Vec<(Kind, Bytes)>,
    ) -> Result<Hash, Setback> {
        let Self { shard, slot, .. } = self;
        let Checkpoint { manifest, parts: sealed } =
            self.seal(state, keys.iter().map(|key| (*key, slot)).collect()).await?;
        let (mut parts, mut mutable) = (Vec::new(), Vec::new());
        for (name, bytes) in sealed {
            match Kind::of(name).chunk() {
                Some(chunk) => parts.push(self.chunks[&chunk]),
                None => mutable.extend(bytes),
            }
        }
        let packed = Bytes::from(encode(&mutable));
        let pieces = packed.chunks(PIECE_BYTES).map(|piece| (Kind::Mutable, packed.slice_ref(piece)));
        let files = pieces.chain(pages).collect();
        parts.extend(self.store(files).await);
        let root = Root { manifest, shard, slot, parts, is_unordered: self.is_unordered };
        Ok(self.turn.put(shard, Label::Root { shard, day: slot.day() }, root.encode()).await)
    }

    /// Seals `state`, and stores its new chunks.
    async fn seal(
        &mut self,
        state: &ShardState,
        close: Vec<(PublicKey, Slot)>,
    ) -> Result<Checkpoint, Setback> {
        let mut sealed = state.checkpoint(self.secret, close, |name| self.chunks.contains_key(&name)).await?;
        let mut new = Vec::new();
        for (name, bytes) in &mut sealed.parts {
            let kind = Kind::of(*name);
            if let Some(bytes) = bytes.take_if(|_| kind.chunk().is_some()) {
                new.push((kind, self.earlier_copy(kind).await.unwrap_or(bytes)));
            }
        }
        let stored = self.store(new).await;
        self.chunks.extend(stored.into_iter().filter_map(|part| Some((part.kind.chunk()?, part))));
        Ok(sealed)
    }

    /// A chunk's name fixes its contents, but each sealing differs. A count that keeps failing must not fill the disks.
    async fn earlier_copy(&self, kind: Kind) -> Option<Bytes> {
        let (store, label) =
            (&self.turn.node.store, Label::Part { shard: self.shard, slot: self.slot, kind });
        let name = store.list_files().into_iter().find(|name| Label::of(name) == Some(label))?;
        self.turn.stores().get(self.shard, &name).await.ok()?.ok()
    }

    async fn store(&mut self, files: Vec<(Kind, Bytes)>) -> Vec<Part> {
        let Self { turn, shard, slot, .. } = *self;
        let put = |(kind, bytes): (Kind, Bytes)| async move {
            let (label, length) = (Label::Part { shard, slot, kind }, bytes.len());
            (Part { slot, kind, hash: turn.put(shard, label, bytes).await }, length)
        };
        let (mut files, mut puts, mut parts) = (files.into_iter(), FuturesOrdered::new(), Vec::new());
        self.pace.rest(0).await;
        loop {
            let room = self.pace.at_once(AT_ONCE).saturating_sub(puts.len());
            puts.extend(files.by_ref().take(room).map(put));
            let Some((part, length)) = puts.next().await else { return parts };
            parts.push(part);
            self.pace.rest(length).await;
        }
    }
}
