//! Storing a blob at most proposers, and finding one there.
//!
//! A blob never changes and is never deleted, so the proposers need agree on nothing. One is **stored** once most of them have
//! it, and nobody is told that it is there before then, since its sender would drop his own copy.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use ledger_client::Visibility;
use tlog::Hash;
use tokio::time::timeout;
use transport::Problem;

use super::{
    remote::{self, LENGTH_TIMEOUT},
    shelves::{Name, Shelves},
};
use crate::{election::elector::Elector, peers::Peer};

/// The shelves of all the proposers that this one hears.
pub(crate) struct BlobStore {
    pub shelves: Shelves,
    pub elector: Arc<Elector>,
}

/// One proposer's disk: a peer's, or else our own.
type Place<'a> = Option<&'a Peer>;

/// What the proposers have said of one blob.
#[derive(Default)]
struct Census {
    copies: usize,
    answers: usize,
    length: Option<u64>,
}

impl BlobStore {
    /// Returns once most proposers have synced the blob.
    pub async fn store(&self, name: Name, blob: Bytes) -> Result<(), Problem> {
        let put = async |place: Place<'_>| match place {
            Some(peer) => remote::put_at(peer, name, blob.clone()).await,
            None => Ok(self.shelves.put(name.0, blob.clone()).await?),
        };
        let (mut puts, mut copies, mut failure) = (FuturesUnordered::new(), 0, None);
        for place in self.places() {
            puts.push(put(place));
        }
        while !self.elector.is_majority(copies) {
            match puts.next().await {
                Some(Ok(())) => copies += 1,
                Some(Err(error)) => failure = Some(error),
                None => return Err(too_few(failure)),
            }
        }
        // The rest get a moment, which mostly spares them a repair.
        _ = timeout(Duration::from_millis(50), puts.count()).await;
        Ok(())
    }

    /// Whether any proposer that answers has the blob.
    pub async fn is_known(&self, name: Name) -> bool {
        self.shelves.has(name.0, name.1) || self.census(name).await.copies > 0
    }

    /// The blob's length, if it is stored. One that too few proposers have is stored first.
    pub async fn find(&self, name: Name) -> Result<Option<u64>, Problem> {
        let Census { copies, answers, length } = self.census(name).await;
        if !self.elector.is_majority(answers) {
            return Err(too_few(None));
        }
        if copies > 0 && !self.elector.is_majority(copies) {
            self.store(name, self.fetch(name).await.ok_or_else(|| too_few(None))?).await?;
        }
        Ok(length)
    }

    /// Those of `hashes` that no proposer has. It fails unless all the others are stored, since callers both report losses and
    /// delete their copies by the answer.
    pub async fn absent_among(&self, shelf: Visibility, mut hashes: Vec<Hash>) -> Result<Vec<Hash>, Problem> {
        let (digest, ours) = self.shelves.list();
        let theirs = self.names_at_peers(digest).await?;
        let lists = Vec::from_iter(theirs.iter().map(|names| names.as_ref().unwrap_or(&ours)).chain([&ours]));
        let copies =
            |hash: &Hash| lists.iter().filter(|names| names.binary_search(&(shelf, *hash)).is_ok()).count();
        let counts = hashes.iter().map(copies).chain([lists.len()]);
        if !counts.filter(|count| *count > 0).all(|count| self.elector.is_majority(count)) {
            return Err(too_few(None));
        }
        hashes.retain(|hash| copies(hash) == 0);
        Ok(hashes)
    }

    /// For each peer that is heard, the names of its blobs, unless they have this `digest`.
    pub(super) async fn names_at_peers(&self, digest: Hash) -> Result<Vec<Option<Vec<Name>>>, Problem> {
        let asking =
            try_join_all(self.elector.heard_peers().into_iter().map(|peer| remote::names_at(peer, digest)));
        asking.await.map_err(|error| too_few(Some(error)))
    }

    /// The blob, from the first proposer that has a sound copy.
    pub async fn fetch(&self, name: Name) -> Option<Bytes> {
        for place in self.places() {
            let blob = match place {
                Some(peer) => remote::fetch_from(peer, name).await.ok(),
                None => self.shelves.get(name).await.ok().flatten(),
            };
            if blob.is_some() {
                return blob;
            }
        }
        None
    }

    /// Unless most have the blob, it waits for all: of the two that stored it, one may have lost its disk since.
    async fn census(&self, name: Name) -> Census {
        let ask = async |place: Place<'_>| match place {
            Some(peer) => remote::length_at(peer, name).await.ok(),
            None => timeout(LENGTH_TIMEOUT, self.shelves.length(name)).await.ok()?.ok(),
        };
        let (mut asking, mut census) = (FuturesUnordered::new(), Census::default());
        for place in self.places() {
            asking.push(ask(place));
        }
        while !self.elector.is_majority(census.copies)
            && let Some(answer) = asking.next().await
        {
            census.answers += usize::from(answer.is_some());
            census.copies += usize::from(answer.flatten().is_some());
            census.length = census.length.max(answer.flatten());
        }
        census
    }

    /// Our own disk, and then those of the peers that are not silent.
    fn places(&self) -> Vec<Place<'_>> {
        [None].into_iter().chain(self.elector.heard_peers().into_iter().map(Some)).collect()
    }
}

pub(crate) fn too_few(failure: Option<anyhow::Error>) -> Problem {
    let cause = failure.map_or(String::new(), |error| format!(": {error}"));
    Problem::unavailable(
        "too_few_stores",
        format!("blobs need the disks of most of the ledger's machines{cause}"),
    )
}
