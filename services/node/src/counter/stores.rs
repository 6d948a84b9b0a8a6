//! Reading from whichever store has a thing, and writing to a quorum of them.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use protocol::GroupId;
use segment::{Excerpt, NodeId, Open, Reading};
use store::FileName;
use tokio::time::{Instant, timeout_at};

use super::ranks;
use crate::{
    AnyStore, Node,
    absence::{Roll, Sought},
    node::Setback,
};

/// After this long with no answer, another store is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// The same for a store that is unlikely to have the thing. There may be hundreds, and the silent one may only be busy.
const STRAY_AFTER: Duration = Duration::from_secs(1);

/// All the deployment's stores.
#[derive(Clone, Copy)]
pub(super) struct Stores<'a> {
    pub node: &'a Node,
    /// Bounds each call to one store.
    pub timeout: Duration,
}

impl Stores<'_> {
    /// Returns once a majority of one triple has synced the file. The rest of that triple is still sent it.
    pub async fn put(self, shard: GroupId, name: &FileName, bytes: &Bytes) -> Result<(), Setback> {
        let _in_hand = self.node.counter.puts.begin();
        let triples = ranks::triples_to_store_on(&self.node.configuration.borrow(), shard);
        let mut failure = "too few stores keep the file".into();
        for triple in triples {
            let put = |id: &NodeId| {
                let (id, store, name, bytes) = (*id, self.store(*id), name.clone(), bytes.clone());
                let put = async move { Ok(store?.put_file(name, bytes).await?) };
                tokio::spawn(async move { (id, put.await) })
            };
            let (mut puts, mut holders) = (FuturesUnordered::from_iter(triple.iter().map(put)), Vec::new());
            while let Some(joined) = puts.next().await {
                match joined? {
                    (id, Ok(())) => holders.push(id),
                    (id, Err(why)) => failure = self.blame(id, why),
                }
                // A store that is refilled waits only for its mates' puts. So anyone else asks again.
                if holders.len() > triple.len() / 2 && !triple.contains(&self.node.config.id) {
                    holders = self.holders_among(holders, name).await;
                }
                if holders.len() > triple.len() / 2 {
                    return Ok(());
                }
            }
        }
        Err(failure)
    }

    async fn holders_among(self, stores: Vec<NodeId>, name: &FileName) -> Vec<NodeId> {
        let holder =
            |id| async move { self.store(id).ok()?.list_files().await.ok()?.contains(name).then_some(id) };
        join_all(stores.into_iter().map(holder)).await.into_iter().flatten().collect()
    }

    /// One of the files of `shard`, checked against its hash.
    pub async fn get(self, shard: GroupId, name: &FileName) -> Result<Sought<Bytes>, Setback> {
        self.first(self.home_of(shard), |store| async move { Ok(store.get_file(name.clone()).await?) }).await
    }

    /// The name of any file that `is_wanted`.
    pub async fn find(
        self,
        shard: GroupId,
        is_wanted: impl Fn(&FileName) -> bool,
    ) -> Result<Sought<FileName>, Setback> {
        let is_wanted = &is_wanted;
        let find =
            |store: AnyStore| async move { Ok(store.list_files().await?.into_iter().rfind(is_wanted)) };
        self.first(self.home_of(shard), find).await
    }

    /// The files of the stores that answer, and then who those were, or why some store did not.
    pub async fn list(self) -> (BTreeSet<FileName>, Result<Roll, Setback>) {
        let roll = Roll::of(self.node);
        let list = |id| async move { (id, async { Ok(self.store(id)?.list_files().await?) }.await) };
        let mut lists = FuturesUnordered::from_iter(self.in_order(&roll, &[]).into_iter().map(list));
        let (mut files, mut outcome) = (BTreeSet::new(), Ok(roll));
        while let Some((id, list)) = lists.next().await {
            match list {
                Ok(list) => files.extend(list),
                Err(why) => outcome = Err(self.blame(id, why)),
            }
        }
        (files, outcome)
    }

    /// The next sections of `reading`, which is of the segment that began with `open`.
    pub async fn excerpt(self, open: &Open, reading: &Reading) -> Result<Sought<Excerpt>, Setback> {
        // Once it is sealed, the whole triple copies it.
        let mut likely = open.stores.clone();
        {
            let document = &self.node.configuration.borrow().document;
            let triple = document.triple_of(open.node.0);
            likely.extend(triple.into_iter().flat_map(|(triple, _)| ranks::members(document, triple)));
        }
        self.first(likely, |store| async move { Ok(store.get_excerpt(reading).await?) }).await
    }

    pub fn store(self, id: NodeId) -> Result<AnyStore, Setback> {
        Ok(self.node.store_of(id, self.timeout).ok_or("it has left the configuration")?)
    }

    /// Says whose store failed.
    pub fn blame(self, id: NodeId, why: Setback) -> Setback {
        let configuration = self.node.configuration.borrow();
        let machine = configuration.document.nodes().find(|it| it.0 == id.0).map(|it| &it.1.machine[..]);
        format!("it needs the store of {}: {why}", machine.unwrap_or("a node")).into()
    }

    /// Asks one store after another, but does not wait long for a silent one.
    async fn first<T, F: Future<Output = Result<Option<T>, Setback>>>(
        self,
        likely: Vec<NodeId>,
        ask: impl Fn(AnyStore) -> F,
    ) -> Result<Sought<T>, Setback> {
        let (ask, roll) = (&ask, Roll::of(self.node));
        let ask = |id| async move { (id, async { ask(self.store(id)?).await }.await) };
        let (mut unasked, mut asking) =
            (VecDeque::from(self.in_order(&roll, &likely)), FuturesUnordered::new());
        let (mut outcome, mut hedge_at) = (Ok(roll), Instant::now());
        loop {
            if asking.is_empty() || hedge_at <= Instant::now() {
                asking.extend(unasked.pop_front().map(ask));
                let is_likely =
                    unasked.front().is_some_and(|id| likely.contains(id) || *id == self.last_source());
                hedge_at = Instant::now() + if is_likely { HEDGE_AFTER } else { STRAY_AFTER };
            }
            match timeout_at(hedge_at, asking.next()).await {
                Ok(Some((id, Ok(Some(found))))) => {
                    if id != self.node.config.id {
                        self.node.counter.last_source.store(id.0, Relaxed);
                    }
                    return Ok(Ok(found));
                }
                Ok(Some((id, Err(why)))) => outcome = Err(self.blame(id, why)),
                Ok(Some((_, Ok(None)))) | Err(_) => {}
                Ok(None) => return outcome?.confirm(self.node).await.map(Err),
            }
        }
    }

    /// Every node. The `likely` ones come first, and of those this one, and then the last that was of use.
    fn in_order(self, roll: &Roll, likely: &[NodeId]) -> Vec<NodeId> {
        let (own, last) = (self.node.config.id, self.last_source());
        let mut nodes = Vec::from_iter(roll.nodes().map(|(id, _)| id));
        nodes.sort_by_key(|id| (!likely.contains(id), *id != own, *id != last));
        nodes
    }

    fn last_source(self) -> NodeId {
        NodeId(self.node.counter.last_source.load(Relaxed))
    }

    fn home_of(self, shard: GroupId) -> Vec<NodeId> {
        ranks::triples_for(&self.node.configuration.borrow(), shard).into_iter().next().unwrap_or_default()
    }
}
