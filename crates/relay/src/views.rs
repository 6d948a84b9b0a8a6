//! Making each phone's view here, from the view for everyone and the log's hashes.
//!
//! A phone asks with the size of its last checkpoint. To cache views by that size would pass on the first request for
//! each, and an operator who grew the log between any two phones would make every request a first one. So fronts
//! are asked only for `/v1/view/0` and for tiles, whoever is calling.

use std::{
    sync::{Arc, Mutex, RwLock},
    time::Duration,
};

use bytes::Bytes;
use http::{HeaderMap, StatusCode};
use protocol::{Entry, Hash, ProvenEntry, View, decode, encode};
use serving::{Memo, refusal};
use tlog::{Ed25519, Policy, TileId, TilePath, Tree, Witnessed};
use transport::Problem;

use crate::{
    Response,
    cache::{Fetch, lifetime},
    fronts::Fronts,
};

pub(crate) struct Views {
    fronts: Arc<Fronts>,
    policy: Policy,
    /// Grown only by the one fetch that is under way, and only as far as a witnessed checkpoint.
    tree: RwLock<Tree>,
    fetch: Mutex<Option<Fetch<Fetched>>>,
    newest: Mutex<Option<Arc<Edition>>>,
    /// The newest checkpoint's size and time, even while there is no offer, and so no view.
    position: Mutex<Option<(u64, u64)>>,
}

type Fetched = Result<Arc<Edition>, Arc<Response>>;

/// The views of one checkpoint.
struct Edition {
    whole: View,
    witnessed: Witnessed,
    /// For each of `whole.entries`. A phone needs a new key each day, however long ago it was logged.
    is_key: Vec<bool>,
    headers: HeaderMap,
    made: Memo,
}

impl Views {
    pub fn new(fronts: Arc<Fronts>, policy: Policy) -> Arc<Self> {
        let (tree, fetch, newest, position) = Default::default();
        Arc::new(Self { fronts, policy, tree, fetch, newest, position })
    }

    /// What a front would answer to `GET /v1/view/{since}`.
    pub async fn since(self: &Arc<Self>, since: u64) -> Response {
        let edition = match self.current().result().await {
            Ok(edition) => edition,
            Err(refused) => return Response::clone(&refused),
        };
        // No fetch is made for a phone that is ahead, since that too would tell the front something about it.
        let Some(view) = edition.since(&self.tree, since) else {
            return refusal(Problem::unavailable(
                "behind",
                "this relay has not seen your checkpoint yet; try again",
            ));
        };
        let mut response = Response::new(view);
        response.headers_mut().clone_from(&edition.headers);
        response
    }

    /// The size and witnessed time of the newest checkpoint seen.
    pub fn position(&self) -> Option<(u64, u64)> {
        *self.position.lock().expect("no holder panics")
    }

    /// Catches up with the ledger, as the next phone would otherwise have it do.
    pub async fn refresh(self: &Arc<Self>) {
        if self.current().result().await.is_err() {
            let answer = self.fronts.get("/log/checkpoint").await;
            self.verify(&String::from_utf8_lossy(answer.body()));
        }
    }

    fn current(self: &Arc<Self>) -> Fetch<Fetched> {
        let mut fetch = self.fetch.lock().expect("no holder panics");
        fetch.take_if(|fetch| !fetch.is_current());
        fetch.get_or_insert_with(|| Fetch::start(self.clone().fetch())).clone()
    }

    async fn fetch(self: Arc<Self>) -> (Fetched, Duration) {
        let answer = self.fronts.get("/v1/view/0").await;
        if answer.status() != StatusCode::OK {
            return (Err(answer.into()), Duration::ZERO);
        }
        let Some(edition) = self.edition(&answer).await else {
            let problem = Problem::unavailable("bad_view", "the front's view is not the ledger's; try again");
            return (Err(refusal(problem).into()), Duration::ZERO);
        };
        *self.newest.lock().expect("no holder panics") = Some(edition.clone());
        (Ok(edition), lifetime(&answer))
    }

    /// That of `answer`, or the one before it if that is no older: one front may be behind another.
    async fn edition(&self, answer: &Response) -> Option<Arc<Edition>> {
        let whole: View = decode(answer.body()).ok()?;
        let held = self.newest.lock().expect("no holder panics").clone();
        if held.as_ref().is_some_and(|held| held.whole == whole) {
            return held;
        }
        let witnessed = self.verify(&whole.checkpoint)?;
        if held.as_ref().is_some_and(|held| position(&held.witnessed) > position(&witnessed)) {
            return held;
        }
        self.grow_tree(&witnessed).await?;
        let is_key = |proven: &ProvenEntry| matches!(decode(&proven.entry), Ok(Entry::Key(_)));
        let (is_key, headers) = (whole.entries.iter().map(is_key).collect(), answer.headers().clone());
        Some(Arc::new(Edition { whole, witnessed, is_key, headers, made: Memo::default() }))
    }

    fn verify(&self, note: &str) -> Option<Witnessed> {
        let witnessed = self.policy.verify(note, &Ed25519).ok()?;
        let mut newest = self.position.lock().expect("no holder panics");
        *newest = newest.max(Some(position(&witnessed)));
        Some(witnessed)
    }

    async fn grow_tree(&self, witnessed: &Witnessed) -> Option<()> {
        let checkpoint = witnessed.checkpoint();
        let size = || self.tree.read().expect("no holder panics").size();
        while let Some(id) = TileId::holding(size(), checkpoint.size) {
            let tile = self.fronts.get(&format!("/log/{}", TilePath::Hashes(id))).await;
            let (leaves, _) = tile.body().as_chunks();
            (tile.status() == StatusCode::OK && leaves.len() == usize::from(id.width)).then_some(())?;
            let mut tree = self.tree.write().expect("no holder panics");
            let known = (tree.size() - id.range().start) as usize;
            leaves[known..].iter().for_each(|leaf| tree.push(Hash(*leaf)));
        }
        let mut tree = self.tree.write().expect("no holder panics");
        if tree.root(checkpoint.size) != Some(checkpoint.root) {
            tracing::warn!("a front's tiles are not those of its checkpoint; fetching them all again");
            (*tree, *self.newest.lock().expect("no holder panics")) = Default::default();
            return None;
        }
        Some(())
    }
}

impl Edition {
    fn since(&self, tree: &RwLock<Tree>, since: u64) -> Option<Bytes> {
        self.made.get_or_make(since, || {
            let size = self.witnessed.checkpoint().size;
            let needed = self.whole.entries.iter().zip(&self.is_key);
            let needed = needed.filter(|(entry, is_key)| **is_key || entry.index >= since);
            Some(encode(&View {
                consistency: tree.read().expect("no holder panics").consistency(since, size)?,
                checkpoint: self.whole.checkpoint.clone(),
                offer: self.whole.offer.clone(),
                entries: needed.map(|(entry, _)| entry.clone()).collect(),
            }))
        })
    }
}

fn position(witnessed: &Witnessed) -> (u64, u64) {
    (witnessed.checkpoint().size, witnessed.time())
}
