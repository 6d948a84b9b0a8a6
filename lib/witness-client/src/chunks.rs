//! The issuer's older lines, which a keeper has on its disk and not in its memory. To a keeper, a *chunk* is only bytes.
//!
//! | Request | Answer |
//! |---|---|
//! | `GET /v1/shelf/{hash}` | The [`Shelf`] in `postcard`, or nothing if that has this hash |
//! | `PUT /v1/chunks/{run}` | Answers once the body is on the keeper's disk |
//! | `GET /v1/chunks/{run}/{bytes}/{hash}` | That chunk |
//! | `DELETE /v1/chunks-before/{run}` | Removes the chunks of earlier runs |

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tlog::Hash;
use transport::{Bytes, Method};

use crate::{Error, Keeper, bad_answer};

/// The longest chunk.
pub const MAX_CHUNK_BYTES: usize = 1 << 20;
/// The code with which a keeper refuses the issuer if it has no [`IssuerTerms`] with its key.
pub const NO_ISSUER: &str = "no_issuer";
/// A chunk counts for at least this much of a keeper's limit, which so bounds their number too.
const LEAST_CHUNK_BYTES: u32 = 32 << 10;
const MAX_SHELF_BYTES: usize = 32 << 20;

/// On what terms a keeper serves the issuer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuerTerms {
    /// The key with which the issuer signs its votes.
    pub key: Hash,
    /// How much of the keeper's disk the chunks may take.
    pub max_gib: u32,
}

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

/// What a keeper says that it has for the issuer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelf {
    /// From its configuration.
    pub terms: IssuerTerms,
    /// Those that would survive a power cut.
    pub chunks: BTreeSet<ChunkName>,
}

/// Which chunks there are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Runs that begin before this day are forgotten, so nothing is signed for them again.
    pub first_run: u32,
    /// Each was on a quorum of the keepers before it was named here.
    pub chunks: BTreeSet<ChunkName>,
}

impl Manifest {
    /// Each entry of the issuer's register begins with a byte for its version, and then one of these.
    pub fn of_entry(entry: &[u8]) -> Option<Self> {
        Some(postcard::take_from_bytes(entry.get(1..)?).ok()?.0)
    }
}

impl IssuerTerms {
    /// `max_gib` in bytes.
    pub fn max_bytes(self) -> u64 {
        u64::from(self.max_gib) << 30
    }
}

impl ChunkName {
    /// Where chunks are, in the data folder of a keeper or an issuer.
    pub const FOLDER: &str = "issuer-chunks";

    /// The name of `bytes`, of which there are at most [`MAX_CHUNK_BYTES`].
    pub fn of(run: u32, bytes: &[u8]) -> Self {
        Self { run, bytes: bytes.len() as u32, hash: Hash::of(bytes) }
    }

    /// Its label in a store.
    pub fn label(self) -> Bytes {
        [self.run, self.bytes].map(u32::to_be_bytes).concat().into()
    }

    /// The reverse of [`label`](Self::label).
    pub fn labelled(label: &[u8], hash: Hash) -> Option<Self> {
        let (&[run, bytes], []) = label.as_chunks() else { return None };
        Some(Self { run: u32::from_be_bytes(run), bytes: u32::from_be_bytes(bytes), hash })
    }

    /// How much of a keeper's limit they take.
    pub fn total_bytes(chunks: &BTreeSet<Self>) -> u64 {
        chunks.iter().map(|chunk| u64::from(chunk.bytes.max(LEAST_CHUNK_BYTES))).sum()
    }
}

impl Shelf {
    /// As a keeper sends it.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("hashes and numbers always encode")
    }
}

/// All but [`chunk`](Self::chunk) need the token that the issuer makes with its own key.
impl Keeper {
    /// Brings our copy of its shelf up to date.
    pub async fn update_shelf(&self, shelf: &mut Shelf) -> Result<(), Error> {
        let path = format!("v1/shelf/{}", Hash::of(&shelf.encode()));
        let endpoint = self.endpoint.clone().with_response_limit(MAX_SHELF_BYTES);
        let answer = endpoint.call(Method::GET, &path, Bytes::new()).await?.ok()?;
        if !answer.body.is_empty() {
            *shelf = postcard::from_bytes(&answer.body).map_err(bad_answer)?;
        }
        Ok(())
    }

    /// Has it store a chunk.
    pub async fn put_chunk(&self, run: u32, bytes: Bytes) -> Result<(), Error> {
        self.endpoint.call(Method::PUT, &format!("v1/chunks/{run}"), bytes).await?.ok()?;
        Ok(())
    }

    /// A chunk, checked against its name.
    pub async fn chunk(&self, name: ChunkName) -> Result<Bytes, Error> {
        let path = format!("v1/chunks/{}/{}/{}", name.run, name.bytes, name.hash);
        let endpoint = self.endpoint.clone().with_response_limit(MAX_CHUNK_BYTES);
        let bytes = endpoint.call(Method::GET, &path, Bytes::new()).await?.ok()?.body;
        (ChunkName::of(name.run, &bytes) == name)
            .then_some(bytes)
            .ok_or_else(|| bad_answer("it is another chunk"))
    }

    /// Has it delete the chunks of the runs that begin before `run`.
    pub async fn forget_chunks_before(&self, run: u32) -> Result<(), Error> {
        self.endpoint.call(Method::DELETE, &format!("v1/chunks-before/{run}"), Bytes::new()).await?.ok()?;
        Ok(())
    }
}
