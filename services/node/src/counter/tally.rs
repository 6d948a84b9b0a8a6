//! Giving one slot's sections to the enclave, and making a checkpoint of what it has counted.

use std::{collections::BTreeMap, fmt::Display, sync::Arc};

use aggregator::{Request, api::SealingKeyId};
use enclave_host::{ShardState, is_end};
use protocol::{Hash, PublicKey};
use segment::{Digest, Section};
use tokio::task::spawn_blocking;

use super::{
    agenda::Count,
    checkpoints::{self, GONE, NewCheckpoint},
    count::Uncountable,
    files::pages,
    pace::Pace,
    turns::Turn,
};
use crate::{keys::Build, node::Setback};

/// Sections go to the enclave in requests of about this size. Uploads that are being opened share its socket.
const REQUEST_BYTES: usize = 256 << 10;
/// After so many bytes of sections, the chunks that they filled leave the enclave's memory.
const SPILL_BYTES: usize = 128 << 20;

/// A count that has met an upload. A slot with none costs neither the enclave nor the stores anything.
pub(super) struct Tally<'a> {
    state: ShardState,
    checkpoint: NewCheckpoint<'a>,
    waiting: Vec<Section>,
    waiting_bytes: usize,
    unspilled_bytes: usize,
    first_uses: BTreeMap<PublicKey, u64>,
    digests: Vec<Digest>,
}

impl<'a> Tally<'a> {
    /// The checkpoint is sealed under the secret of `key`, which has uploads, and so is known to be held.
    pub async fn begin(
        turn: &'a Turn,
        build: &Arc<Build>,
        count: &Count,
        key: &PublicKey,
    ) -> Result<Self, Setback> {
        if count.passes_over {
            let too_old = "an earlier slot of its day is open, and its build cannot pass over one";
            build.enclave.call::<u8>(Request::DescribeRoots).await.or(Err(too_old))?;
        }
        let secret = SealingKeyId::of_checkpoints(key, count.slot.day());
        let root = match count.previous {
            Some(name) => Some(checkpoints::root(turn.stores(), name).await?.or(Err(GONE))?),
            None => None,
        };
        let mut pace = Pace::new(turn.node.store.clone());
        let state = match &root {
            Some(root) => {
                let state = checkpoints::load(turn.stores(), build, root).await?;
                checkpoints::index(turn.stores(), &state, root, &mut pace).await?;
                state
            }
            None => ShardState::empty(&build.enclave).await?,
        };
        let mut checkpoint = NewCheckpoint::new(turn, count.shard, count.slot, secret, root.as_deref(), pace);
        checkpoint.is_unordered |= count.passes_over;
        Ok(Self {
            state,
            checkpoint,
            waiting: Vec::new(),
            waiting_bytes: 0,
            unspilled_bytes: 0,
            first_uses: BTreeMap::new(),
            digests: Vec::new(),
        })
    }

    pub async fn add(&mut self, section: Section) -> Result<(), Setback> {
        self.waiting_bytes += section.sealed.len();
        self.waiting.push(section);
        if self.waiting_bytes >= REQUEST_BYTES {
            self.count_waiting().await?;
        }
        if self.unspilled_bytes >= SPILL_BYTES {
            self.unspilled_bytes = 0;
            self.checkpoint.spill(&self.state).await?;
        }
        Ok(())
    }

    /// Gives the enclave the sections that wait to fill a request.
    pub async fn count_waiting(&mut self) -> Result<(), Setback> {
        let bytes = std::mem::take(&mut self.waiting_bytes);
        self.unspilled_bytes += bytes;
        let waiting = std::mem::take(&mut self.waiting);
        for sections in Vec::from_iter(waiting.chunk_by(|a, b| a.header.key == b.header.key)) {
            let sealed = sections.iter().map(|it| (it.header, it.sealed.clone())).collect();
            let uses = match self.state.count(sealed).await {
                Err(why) if !is_end(&why) => return Err(self.uncountable(why)),
                uses => uses?,
            };
            let listed: usize = sections.iter().map(|it| it.digests.len()).sum();
            // Each digest stands for a receipt that may have left.
            if uses.first + uses.repeats != listed as u64 {
                return Err(self.uncountable(format!(
                    "its batches list {listed} uploads, and the enclave found {uses:?}"
                )));
            }
            *self.first_uses.entry(sections[0].header.key).or_default() += uses.first;
            self.digests.extend(sections.iter().flat_map(|it| &it.digests));
        }
        self.checkpoint.pace.rest(bytes).await;
        Ok(())
    }

    pub fn uploads(&self) -> u64 {
        self.first_uses.values().sum()
    }

    /// Whether its state, and all that this builds on, have outlasted a wait. `is_held` says that of a key's secrets.
    pub async fn can_go_on(&self, is_held: impl Fn(&PublicKey) -> bool) -> bool {
        self.first_uses.keys().all(is_held)
            && self.checkpoint.has_its_chunks().await
            && !self.state.enclave.has_ended()
    }

    /// A mended program might count it yet, so only a person gives it up.
    fn uncountable(&self, why: impl Display) -> Setback {
        Uncountable { shard: self.checkpoint.shard, slot: self.checkpoint.slot, why: why.to_string() }.into()
    }

    /// Returns the checkpoint's mark, how many uploads each key counted, and how many different ones there were.
    pub async fn finish(
        mut self,
        keys: &[PublicKey],
    ) -> Result<(Hash, BTreeMap<PublicKey, u64>, u64), Setback> {
        self.count_waiting().await?;
        let pages = spawn_blocking(move || pages(self.digests)).await?;
        self.checkpoint.pace.rest(0).await;
        let distinct = pages.iter().map(|(_, page)| (page.len() / size_of::<Digest>()) as u64).sum();
        Ok((self.checkpoint.finish(&self.state, keys, pages).await?, self.first_uses, distinct))
    }
}
