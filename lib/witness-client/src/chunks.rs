//! The issuer's older lines, which a keeper has on its disk and not in its memory. To a keeper, a *chunk* is only bytes.
//!
//! | Request | Needs | Answer |
//! |---|---|---|
//! | `GET /v1/issuer-key` | | The [`IssuerCertificate`] in `postcard`, or 404 |
//! | `PUT /v1/issuer-key` | | Answers once that is on the keeper's disk, and it serves the issuer |
//! | `GET /v1/chunks/{name}` | | That chunk. Only the issuer and the keepers know any name |
//! | `PUT /v1/chunks/{name}` | The issuer's token | Answers once the body is on the keeper's disk |
//! | `GET /v1/shelf/{hash}` | The same | Its chunks' names in `postcard`, or nothing if those have this hash |
//! | `DELETE /v1/chunks-before/{run}` | The same | Removes the chunks of earlier runs |

mod folder;

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};
use tlog::Hash;
use transport::{Bytes, Client, Method};

pub use self::folder::ChunkFolder;
use crate::{Error, IssuerCertificate, bad_answer, endpoint::Endpoint};

/// The longest chunk.
pub const MAX_CHUNK_BYTES: usize = 1 << 20;
/// Bounds what the issuer can make a keeper keep: nearly twice what 400 million accounts need, with three runs open.
pub const MAX_SHELF_BYTES: u64 = 32 << 30;
/// The code with which a keeper refuses the issuer's token.
pub const NO_ISSUER: &str = "no_issuer";
/// The code with which it says that it lacks a chunk.
pub const NO_SUCH_CHUNK: &str = "no_such_chunk";
/// A chunk counts for at least this much of a keeper's limit, which so bounds their number too.
const LEAST_CHUNK_BYTES: u32 = 64 << 10;
const MAX_LISTING_BYTES: usize = 32 << 20;

/// Names a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChunkName {
    /// The first day of the tokens that it is about.
    pub run: u32,
    /// Its length.
    pub bytes: u32,
    /// Of its bytes.
    pub hash: Hash,
}

/// Which chunks there are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Runs that begin before this day are forgotten, so nothing is signed for them again.
    pub first_run: u32,
    /// Each was on a quorum of the keepers before it was named here.
    pub chunks: BTreeSet<ChunkName>,
}

/// The client of one keeper's chunks.
#[derive(Clone)]
pub struct Shelf(Endpoint);

impl Manifest {
    /// Each entry of the issuer's register begins with a byte for its version, and then one of these.
    pub fn of_entry(entry: &[u8]) -> Option<Self> {
        Some(postcard::take_from_bytes(entry.get(1..)?).ok()?.0)
    }
}

impl ChunkName {
    /// The name of `bytes`, of which there are at most [`MAX_CHUNK_BYTES`].
    pub fn of(run: u32, bytes: &[u8]) -> Self {
        Self { run, bytes: bytes.len() as u32, hash: Hash::of(bytes) }
    }

    /// The reverse of `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        let mut parts = text.splitn(3, '-');
        let (run, bytes) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        Some(Self { run, bytes, hash: parts.next()?.parse().ok()? }).filter(|name| name.to_string() == text)
    }

    /// How much of [`MAX_SHELF_BYTES`] they take.
    pub fn total_bytes(chunks: &BTreeSet<Self>) -> u64 {
        chunks.iter().map(|chunk| u64::from(chunk.bytes.max(LEAST_CHUNK_BYTES))).sum()
    }

    /// As a keeper lists them.
    pub fn listing(chunks: &BTreeSet<Self>) -> Vec<u8> {
        postcard::to_stdvec(chunks).expect("hashes and numbers always encode")
    }
}

impl fmt::Display for ChunkName {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(to, "{}-{}-{}", self.run, self.bytes, self.hash)
    }
}

impl Shelf {
    /// `address` is `host:port`, or `host:port/prefix`.
    pub fn new(client: Client, address: &str) -> Self {
        Self(Endpoint::new(client, address))
    }

    /// The certificate that it holds, which nobody has checked.
    pub async fn certificate(&self) -> Result<IssuerCertificate, Error> {
        let answer = self.0.call(Method::GET, "v1/issuer-key", Bytes::new()).await?.ok()?;
        postcard::from_bytes(&answer.body).map_err(bad_answer)
    }

    /// Has it serve the issuer from now on.
    pub async fn introduce(&self, certificate: &IssuerCertificate) -> Result<(), Error> {
        self.0.call(Method::PUT, "v1/issuer-key", certificate.encode().into()).await?.ok()?;
        Ok(())
    }

    /// Brings our list of its chunks up to date.
    pub async fn update(&self, chunks: &mut BTreeSet<ChunkName>) -> Result<(), Error> {
        let path = format!("v1/shelf/{}", Hash::of(&ChunkName::listing(chunks)));
        let endpoint = self.0.clone().with_response_limit(MAX_LISTING_BYTES);
        let answer = endpoint.call(Method::GET, &path, Bytes::new()).await?.ok()?;
        if !answer.body.is_empty() {
            *chunks = postcard::from_bytes(&answer.body).map_err(bad_answer)?;
        }
        Ok(())
    }

    /// Has it store a chunk.
    pub async fn put(&self, name: ChunkName, bytes: Bytes) -> Result<(), Error> {
        self.0.call(Method::PUT, &format!("v1/chunks/{name}"), bytes).await?.ok()?;
        Ok(())
    }

    /// A chunk, checked against its name.
    pub async fn get(&self, name: ChunkName) -> Result<Bytes, Error> {
        let endpoint = self.0.clone().with_response_limit(MAX_CHUNK_BYTES);
        let bytes = endpoint.call(Method::GET, &format!("v1/chunks/{name}"), Bytes::new()).await?.ok()?.body;
        (ChunkName::of(name.run, &bytes) == name)
            .then_some(bytes)
            .ok_or_else(|| bad_answer("it is another chunk"))
    }

    /// Has it delete the chunks of the runs that begin before `run`.
    pub async fn forget_before(&self, run: u32) -> Result<(), Error> {
        self.0.call(Method::DELETE, &format!("v1/chunks-before/{run}"), Bytes::new()).await?.ok()?;
        Ok(())
    }
}
