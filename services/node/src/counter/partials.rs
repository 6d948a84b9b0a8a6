//! Finding a shard's partial aggregates, for this node's releases and for those that others coordinate.

use std::{
    io,
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use aggregator::{
    Request,
    api::{PartialId, SealingKeyId, Source},
};
use bytes::Bytes;
use enclave_host::{
    ShardState,
    peers::{Pass, Peer},
    preparing::Sources,
};
use protocol::{CheckedKey, GroupId, Hash, Slots, encode};
use segment::NodeId;
use tokio::time::Instant;

use super::{
    agenda::root_for,
    build_of,
    checkpoints::{self, GONE},
    files::{Kind, RootName},
    lock, ranks,
    stores::Stores,
};
use crate::{Node, node::Setback};

/// A coordinator that gives up sooner finds the state in memory when it asks again.
const TIMEOUT: Duration = Duration::from_secs(15);

/// What the enclave is given while it prepares one release.
pub(super) struct Errands<'a> {
    stores: Stores<'a>,
    build: Hash,
    secret: SealingKeyId,
    slots: Slots,
    /// The enclave forgets a state when nobody holds it.
    in_use: Mutex<Option<Arc<ShardState>>>,
}

/// Answers a coordinator that wants the partial `id`.
pub(crate) async fn give_partial(node: &Node, id: PartialId, mut peer: Peer) -> io::Result<()> {
    let mut has_answered = false;
    let giving = async {
        let state = state_for(Stores { node, timeout: TIMEOUT }, id).await?;
        let call = state.enclave.begin(Request::GivePartial(state.id, id))?;
        has_answered = true;
        Ok(peer.put_through(Some(call)).await?)
    };
    let outcome = node.counter.suspects.run(Hash::of(&encode(&id)), node.silence(), giving).await;
    if !has_answered {
        peer.say(false).await?;
    }
    outcome.map_err(io::Error::other)
}

/// Answers one that wants a sealed chunk of cells. It gives only the chunk's name.
pub(crate) async fn give_chunk(node: &Node, name: Hash, mut peer: Peer) -> io::Result<()> {
    for root in node.counter.agenda().awaited_checkpoints() {
        if let Ok(found @ Some(_)) = chunk_of(Stores { node, timeout: TIMEOUT }, root, name).await {
            return peer.give_bytes(found).await;
        }
    }
    peer.give_bytes(None).await
}

/// The state that gives the partial `id`. Its enclave checks that the closes name it.
async fn state_for(stores: Stores<'_>, id: PartialId) -> Result<Arc<ShardState>, Setback> {
    let build = build_of(stores.node, &id.key).await?;
    let name = {
        let catalog = &stores.node.log.borrow().catalog;
        let (key, _) = catalog.key(&id.key).ok_or("its log lacks the key")?;
        // The coordinator's log may be ahead of ours.
        if key.slots.within(id.slots).iter().any(|slot| catalog.closing(&id.key, slot).is_none()) {
            return Err("by its log, some of those slots are open".into());
        }
        root_for(catalog, key, id.slots)
    };
    let Some(name) = name else { return Ok(ShardState::empty(&build.enclave).await?.into()) };
    let load = async || {
        let root = checkpoints::root(stores, name).await?.or(Err(GONE))?;
        checkpoints::load(stores, &build, &root).await.map(Arc::new)
    };
    stores.node.counter.states.cell(name.mark).get_or_try_init(load).await.cloned()
}

async fn chunk_of(stores: Stores<'_>, root: RootName, name: Hash) -> Result<Option<Bytes>, Setback> {
    let Ok(root) = checkpoints::root(stores, root).await? else { return Ok(None) };
    let Some(part) = root.parts.iter().find(|part| part.kind == Kind::Cells(name)) else { return Ok(None) };
    Ok(stores.get(root.shard, &part.file(root.shard)).await?.ok())
}

impl<'a> Errands<'a> {
    pub fn new(stores: Stores<'a>, build: Hash, secret: SealingKeyId, slots: Slots) -> Self {
        Self { stores, build, secret, slots, in_use: Mutex::default() }
    }

    /// To load every shard's checkpoint on every node that drafts would take work by the square of the deployment.
    fn is_at_home(&self, key: &CheckedKey) -> bool {
        let node = self.stores.node;
        ranks::home_nodes(&node.configuration.borrow(), key.group).contains(&node.config.id)
    }
}

impl Sources for Errands<'_> {
    /// Another build's partial comes over an attested connection, even from this same host.
    async fn own_partial(&self, key: &CheckedKey, id: PartialId) -> Result<Option<Source>, Setback> {
        if !self.is_at_home(key) || key.build() != self.build {
            return Ok(None);
        }
        let state = state_for(self.stores, id).await?;
        Ok(Some(Source::In(lock(&self.in_use).insert(state).id)))
    }

    async fn own_chunk(&self, key: &CheckedKey, name: Hash) -> Result<Option<Bytes>, Setback> {
        let root = root_for(&self.stores.node.log.borrow().catalog, key, self.slots);
        match root.filter(|_| self.is_at_home(key)) {
            Some(root) => chunk_of(self.stores, root, name).await,
            None => Ok(None),
        }
    }

    /// Any node can give any partial, so the last resort is this one.
    async fn addresses(&self, key: &CheckedKey) -> Result<Vec<String>, Setback> {
        let node = self.stores.node;
        let (configuration, own) = (node.configuration.borrow().clone(), node.config.id);
        let mut givers = ranks::givers_of(&configuration, key.group);
        givers.extend(Some(own).filter(|own| !givers.contains(own)));
        let address = |id: NodeId| {
            let (_, giver) = configuration.document.nodes().find(|it| it.0 == id.0)?;
            Some(node.config.dialled(&giver.partials).to_owned())
        };
        let mut addresses = Vec::from_iter(givers.into_iter().filter_map(address));
        let preferred = lock(&node.counter.preferred).get(&key.group).cloned();
        let preferred = preferred.filter(|(_, since)| since.elapsed() < node.silence()).map(|it| it.0);
        addresses.sort_by_key(|address| Some(address) != preferred.as_ref());
        Ok(addresses)
    }

    /// That lasts for a silence, however often it answers. Then the first in order has another chance.
    fn prefer(&self, group: GroupId, address: &str) {
        let mut preferred = lock(&self.stores.node.counter.preferred);
        if preferred
            .get(&group)
            .is_none_or(|it| it.0 != address || it.1.elapsed() >= self.stores.node.silence())
        {
            preferred.insert(group, (address.to_owned(), Instant::now()));
        }
    }

    fn pass(&self) -> &Pass {
        &self.stores.node.keys.pass
    }

    fn sealing_key(&self) -> Result<SealingKeyId, Setback> {
        Ok(self.secret)
    }

    fn scratch(&self) -> (&Path, u64) {
        (self.stores.node.folder.path(), self.stores.node.config.reserve_bytes)
    }

    /// The draft fails with the same words, and the status shows every task that keeps failing.
    fn report_lack_of_room(&self, _: &str) {}
}
