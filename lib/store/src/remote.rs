//! Calling another machine's store.

use std::time::Duration;

use bytes::Bytes;
use protocol::{Hash, decode};
use segment::{BatchName, Excerpt, Listing, NodeId, Purpose, Reading, SegmentId};
use serde::{Serialize, de::DeserializeOwned};
use transport::{CallError, Client, Method, Problem, Replicas, StatusCode};

use crate::{
    Error, FileName, MAX_BLOB_BYTES,
    files::to_hex,
    routes::{ABSENT, FIRSTHAND_HEADER, OPENING, root},
};

/// One node's [`Store`](crate::Store), with the same calls. Only that very store can make a get say `None`.
#[derive(Clone)]
pub struct Remote {
    servers: Replicas,
    root: String,
    timeout: Duration,
}

/// A call did not succeed. A put or a delete may have had its effect all the same.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RemoteError {
    /// There was no answer.
    #[error(transparent)]
    Unanswered(#[from] CallError),
    /// The store, or whatever is at its address, said no.
    #[error(transparent)]
    Refused(#[from] Problem),
    /// It answered with something else than was asked for.
    #[error("the store's answer is not what was asked for")]
    Garbled,
}

impl Remote {
    /// `client` carries the caller's token, and `timeout` bounds each call.
    pub fn new(client: Client, node: NodeId, address: impl Into<String>, timeout: Duration) -> Self {
        Self::through(
            Replicas::new(client.with_response_limit(MAX_BLOB_BYTES), vec![address.into()]),
            node,
            timeout,
        )
    }

    /// The same store, by way of any of some `servers` that pass calls on to it.
    pub fn through(servers: Replicas, node: NodeId, timeout: Duration) -> Self {
        Self { servers, root: root(node), timeout }
    }

    /// Returns once the batch is durable there.
    pub async fn put_batch(
        &self,
        name: BatchName,
        bytes: Bytes,
        purpose: Purpose,
    ) -> Result<(), RemoteError> {
        let path = match purpose {
            Purpose::Open => format!("{}?{OPENING}", named("batches", &name)),
            Purpose::Write => named("batches", &name),
            Purpose::Copy => named("copies", &name),
        };
        self.call(Method::PUT, &path, bytes).await.map(drop)
    }

    /// A batch, which the caller must still check against its segment's chain.
    pub async fn get_batch(&self, name: BatchName) -> Result<Option<Bytes>, RemoteError> {
        self.get(&named("batches", &name)).await
    }

    /// The next sections of `reading`, if it has the batch that this needs next. That store checks them against the chain.
    pub async fn get_excerpt(&self, reading: &Reading) -> Result<Option<Excerpt>, RemoteError> {
        let goes_on = |excerpt: &Excerpt| excerpt.rest.end.length < reading.from.end.length;
        match self.get(&named("excerpts", reading)).await {
            // During an upgrade, it may run a release that gives only whole batches.
            Err(RemoteError::Refused(problem)) if problem.status == StatusCode::NOT_FOUND => {
                let Some(bytes) = self.get_batch(reading.next_batch()).await? else { return Ok(None) };
                Ok(reading.excerpt_of(bytes).map_err(|why| Problem::from(Error::from(why)))?)
            }
            found => {
                found?.map(|it| decode(&it).ok().filter(goes_on).ok_or(RemoteError::Garbled)).transpose()
            }
        }
    }

    /// Which of a segment's batches it has.
    pub async fn list_batches(&self, segment: SegmentId) -> Result<Listing, RemoteError> {
        let path = format!("{}/{}", self.root, named("segments", &segment));
        let answer = self.servers.call(Method::GET, &path, Bytes::new(), self.timeout).await?.ok()?;
        let mut listing: Listing = decode(&answer.body).map_err(|_| RemoteError::Garbled)?;
        listing.is_firsthand = answer.headers.contains_key(FIRSTHAND_HEADER);
        Ok(listing)
    }

    /// The segments that take up space there.
    pub async fn list_segments(&self) -> Result<Vec<SegmentId>, RemoteError> {
        self.list("segments").await
    }

    /// Deletes all of a segment's batches.
    pub async fn delete_segment(&self, segment: SegmentId) -> Result<(), RemoteError> {
        self.call(Method::DELETE, &named("segments", &segment), Bytes::new()).await.map(drop)
    }

    /// Returns the blob's name once it is durable there.
    pub async fn put_blob(&self, bytes: Bytes) -> Result<Hash, RemoteError> {
        let hash = Hash::of(&bytes);
        self.call(Method::PUT, &named("blobs", &hash), bytes).await.map(|_| hash)
    }

    /// A blob, checked against its hash.
    pub async fn get_blob(&self, hash: Hash) -> Result<Option<Bytes>, RemoteError> {
        self.get_checked(&named("blobs", &hash), hash).await
    }

    /// The blobs that it has.
    pub async fn list_blobs(&self) -> Result<Vec<Hash>, RemoteError> {
        self.list("blobs").await
    }

    /// Deletes a blob.
    pub async fn delete_blob(&self, hash: Hash) -> Result<(), RemoteError> {
        self.call(Method::DELETE, &named("blobs", &hash), Bytes::new()).await.map(drop)
    }

    /// Returns once the file is durable there.
    pub async fn put_file(&self, name: FileName, bytes: Bytes) -> Result<(), RemoteError> {
        self.call(Method::PUT, &named("files", &name), bytes).await.map(drop)
    }

    /// A file, checked against its hash.
    pub async fn get_file(&self, name: FileName) -> Result<Option<Bytes>, RemoteError> {
        self.get_checked(&named("files", &name), name.hash).await
    }

    /// The files that it has.
    pub async fn list_files(&self) -> Result<Vec<FileName>, RemoteError> {
        self.list("files").await
    }

    async fn get_checked(&self, path: &str, hash: Hash) -> Result<Option<Bytes>, RemoteError> {
        match self.get(path).await? {
            Some(bytes) if Hash::of(&bytes) != hash => Err(RemoteError::Garbled),
            found => Ok(found),
        }
    }

    async fn get(&self, path: &str) -> Result<Option<Bytes>, RemoteError> {
        match self.call(Method::GET, path, Bytes::new()).await {
            Err(RemoteError::Refused(problem)) if problem.code == ABSENT => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    async fn list<T: Serialize + DeserializeOwned>(&self, path: &str) -> Result<T, RemoteError> {
        decode(&self.call(Method::GET, path, Bytes::new()).await?).map_err(|_| RemoteError::Garbled)
    }

    async fn call(&self, method: Method, path: &str, body: Bytes) -> Result<Bytes, RemoteError> {
        let path = format!("{}/{path}", self.root);
        Ok(self.servers.call(method, &path, body, self.timeout).await?.ok()?.body)
    }
}

fn named(kind: &str, name: &impl Serialize) -> String {
    format!("{kind}/{}", to_hex(name))
}
