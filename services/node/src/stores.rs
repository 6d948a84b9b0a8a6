//! Calling any node's store, this one's included.

use std::time::Duration;

use bytes::Bytes;
use segment::{BatchName, Excerpt, Listing, NodeId, Purpose, Reading, SegmentId};
use store::{FileName, Remote, RemoteError, Store};

use crate::Node;

/// A store, with the calls of [`Remote`] that are not only for its own node.
#[derive(Clone)]
pub enum AnyStore {
    /// This node's. A call fails after the same time as a remote one, since a disk can hang.
    Own(Store, Duration),
    /// Another's.
    Remote(Remote),
}

impl Node {
    /// The store of the node `id`, unless that is unknown or has been declared lost. `timeout` bounds each call.
    pub fn store_of(&self, id: NodeId, timeout: Duration) -> Option<AnyStore> {
        let host = self.host_of(id)?;
        Some(match id == self.config.id {
            _ if self.copies.is_copy() => {
                AnyStore::Remote(Remote::through(self.copies.ledger.clone(), id, timeout))
            }
            true => AnyStore::Own(self.store.clone(), timeout),
            false => AnyStore::Remote(Remote::new(self.client.clone(), id, host, timeout)),
        })
    }

    /// What this node dials for the host port of the node `id`, unless that is unknown or has been declared lost.
    pub(crate) fn host_of(&self, id: NodeId) -> Option<String> {
        let configuration = self.configuration.borrow();
        let (_, other) = configuration.document.nodes().find(|(other, _)| *other == id.0)?;
        Some(self.config.dialled(&other.host).to_owned())
    }
}

#[allow(missing_docs, reason = "`Remote` documents them")]
impl AnyStore {
    pub async fn put_batch(
        &self,
        name: BatchName,
        bytes: Bytes,
        purpose: Purpose,
    ) -> Result<(), RemoteError> {
        match self {
            Self::Own(store, timeout) => within(*timeout, store.put_batch(name, bytes, purpose)).await,
            Self::Remote(store) => store.put_batch(name, bytes, purpose).await,
        }
    }

    pub async fn get_batch(&self, name: BatchName) -> Result<Option<Bytes>, RemoteError> {
        match self {
            Self::Own(store, timeout) => within(*timeout, store.get_batch(name)).await,
            Self::Remote(store) => store.get_batch(name).await,
        }
    }

    pub async fn get_excerpt(&self, reading: &Reading) -> Result<Option<Excerpt>, RemoteError> {
        match self {
            Self::Own(store, timeout) => within(*timeout, store.get_excerpt(reading.clone())).await,
            Self::Remote(store) => store.get_excerpt(reading).await,
        }
    }

    pub async fn list_batches(&self, segment: SegmentId) -> Result<Listing, RemoteError> {
        match self {
            Self::Own(store, timeout) => within(*timeout, store.list_batches(segment)).await,
            Self::Remote(store) => store.list_batches(segment).await,
        }
    }

    pub async fn list_segments(&self) -> Result<Vec<SegmentId>, RemoteError> {
        match self {
            Self::Own(store, _) => Ok(store.list_segments()),
            Self::Remote(store) => store.list_segments().await,
        }
    }

    pub async fn put_file(&self, name: FileName, bytes: Bytes) -> Result<(), RemoteError> {
        match self {
            Self::Own(store, timeout) => within(*timeout, store.put_file(name, bytes)).await,
            Self::Remote(store) => store.put_file(name, bytes).await,
        }
    }

    pub async fn get_file(&self, name: FileName) -> Result<Option<Bytes>, RemoteError> {
        match self {
            Self::Own(store, timeout) => within(*timeout, store.get_file(name)).await,
            Self::Remote(store) => store.get_file(name).await,
        }
    }

    pub async fn list_files(&self) -> Result<Vec<FileName>, RemoteError> {
        match self {
            Self::Own(store, _) => Ok(store.list_files()),
            Self::Remote(store) => store.list_files().await,
        }
    }
}

async fn within<T>(
    timeout: Duration,
    call: impl Future<Output = Result<T, store::Error>>,
) -> Result<T, RemoteError> {
    let hung = |_| Err(store::Error::Failed(format!("it has not answered in {timeout:?}")));
    let outcome = tokio::time::timeout(timeout, call).await.unwrap_or_else(hung);
    outcome.map_err(|why| RemoteError::Refused(why.into()))
}
