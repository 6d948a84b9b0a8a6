//! Reading from whichever store has a thing, and writing to a quorum of them.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use protocol::GroupId;
use segment::{Batch, BatchError, BatchName, NodeId, Open};
use store::FileName;
use tokio::time::timeout;

use super::ranks;
use crate::{AnyStore, Node, node::Setback};

/// After this long with no answer, another store is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(250);

/// All the deployment's stores. Where a call gives `None`, **every** node has said that it lacks the thing.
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
    pub async fn get(self, shard: GroupId, name: &FileName) -> Result<Option<Bytes>, Setback> {
        self.first(self.home_of(shard), |store| async move { Ok(store.get_file(name.clone()).await?) }).await
    }

    /// The name of any file that `is_wanted`.
    pub async fn find(
        self,
        shard: GroupId,
        is_wanted: impl Fn(&FileName) -> bool,
    ) -> Result<Option<FileName>, Setback> {
        let is_wanted = &is_wanted;
        let find =
            |store: AnyStore| async move { Ok(store.list_files().await?.into_iter().rfind(is_wanted)) };
        self.first(self.home_of(shard), find).await
    }

    /// The files of the stores that answer, and why some store did not.
    pub async fn list(self) -> (BTreeSet<FileName>, Result<(), Setback>) {
        let list = |id| async move { (id, async { Ok(self.store(id)?.list_files().await?) }.await) };
        let mut lists = FuturesUnordered::from_iter(self.in_order(Vec::new()).into_iter().map(list));
        let (mut files, mut outcome) = (BTreeSet::new(), Ok(()));
        while let Some((id, list)) = lists.next().await {
            match list {
                Ok(list) => files.extend(list),
                Err(why) => outcome = Err(self.blame(id, why)),
            }
        }
        (files, outcome)
    }

    /// The batch of that name. It must still be checked against its chain.
    ///
    /// A guess is asked of one store alone, the last that was of use. To hedge them all would bury stores that are only busy.
    pub async fn batch(
        self,
        open: &Open,
        name: BatchName,
        is_a_guess: bool,
    ) -> Result<Option<Batch>, Setback> {
        let get = |store: AnyStore| async move {
            match store.get_batch(name).await?.map(Batch::decode) {
                Some(Err(newer @ BatchError::Newer(_))) => Err(newer.into()),
                batch => Ok(batch.and_then(Result::ok).filter(|batch| batch.name() == name)),
            }
        };
        if !is_a_guess {
            return self.first(open.stores.clone(), get).await;
        }
        let last = NodeId(self.node.counter.last_source.load(Relaxed));
        let source = open.stores.contains(&last).then_some(last);
        match source.or_else(|| self.in_order(open.stores.clone()).first().copied()) {
            Some(source) => get(self.store(source)?).await,
            None => Ok(None),
        }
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
    ) -> Result<Option<T>, Setback> {
        let ask = &ask;
        let ask = |id| async move { (id, async { ask(self.store(id)?).await }.await) };
        let (mut unasked, mut asking) = (self.in_order(likely).into_iter(), FuturesUnordered::new());
        let mut outcome = Ok(None);
        loop {
            asking.extend(unasked.next().map(ask));
            match timeout(HEDGE_AFTER, asking.next()).await {
                Ok(Some((id, Ok(Some(found))))) => {
                    self.node.counter.last_source.store(id.0, Relaxed);
                    return Ok(Some(found));
                }
                Ok(Some((id, Err(why)))) => outcome = Err(self.blame(id, why)),
                Ok(Some((_, Ok(None)))) | Err(_) => {}
                Ok(None) => return outcome,
            }
        }
    }

    /// Every node. The `likely` ones come first, and of those this one, and then the last that was of use.
    fn in_order(self, likely: Vec<NodeId>) -> Vec<NodeId> {
        let (own, last) = (self.node.config.id, NodeId(self.node.counter.last_source.load(Relaxed)));
        let mut nodes =
            Vec::from_iter(self.node.configuration.borrow().document.nodes().map(|it| NodeId(it.0)));
        nodes.sort_by_key(|id| (!likely.contains(id), *id != own, *id != last));
        nodes
    }

    fn home_of(self, shard: GroupId) -> Vec<NodeId> {
        ranks::triples_for(&self.node.configuration.borrow(), shard).into_iter().next().unwrap_or_default()
    }
}
