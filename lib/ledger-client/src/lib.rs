//! The ledger's private interface, as its followers and writers use it. Nothing that it answers is trusted.
//!
//! Every request but one carries the caller's token, and `ledger/src/api/permissions.rs` says what each role may do.
//! A front's writes have daily quotas (`ledger/src/log/quotas.rs`), past which the answer is 429.
//! A replica that cannot answer says 503, and the next is tried. So it is after any refusal that may be that replica's alone.
//!
//! | Request | Answer |
//! |---|---|
//! | `GET /v1/follow/{size}/{time}` | A [`LogUpdate`], as soon as there is a witnessed checkpoint with more entries or a later time, or else after [`FOLLOW_WAIT`]. It may hold only the first of the new entries |
//! | `POST /v1/entries` | The body is a list of encoded entries, appended in order unless already logged. Answers once a witnessed checkpoint holds them all |
//! | `POST /v1/entries/{group}/{read}` | The same for a shard's closes and releases, but only if nothing after the first `read` entries has outdated them |
//! | `POST /v1/segments` | The body is a node's [`Record`](segment::Record), which is logged with others if it has an effect. Answers once that is witnessed |
//! | `POST /v1/jobs/{count}` | The body is a job's entry. As above, but only if the log holds exactly `count` jobs' entries, and any [`Basis`] in the query holds |
//! | `PUT /v1/blobs/{public or private}` | Answers once the body is on a majority of disks |
//! | `GET` or `HEAD /v1/blobs/{public or private}/{hash}` | The blob, or 404 |
//! | `GET /v1/unstored` | The hashes of the charged releases whose numbers the blob store lacks |
//! | `GET /v1/endorsers` | The [`Endorsers`] whom offers need |
//! | `POST /v1/refill` | From the operator: a witnessed checkpoint and its last entries, for a log that has lost them |
//! | `POST /v1/time/{time}` | The operator's word that this time has come, so that witnessed time may leap to it or a day beyond |
//! | `GET /v1/chips/{id}` | A [`ChipStanding`] |
//! | `GET /v1/config` | A [`Reading`] of the configuration |
//! | `GET /v1/config/schema-versions` | The texts of the schemas that it has had, oldest first |
//! | `GET /v1/config/held` | For the operator: this replica's copy of it, which may be old |
//! | `GET /v1/revocations/{hash}` | With no token: the [ids](transport::Revoked::id) of the revoked tokens, or nothing if that answer has this hash |
//! | `POST /v1/revocations` | From the operator: the hashes of tokens that this replica is to shut out at once, and log when it can |
//! | `PUT /v1/config` | The body is the operator's [`Swap`](configuration::Swap). Answers whether it took effect, once that is witnessed |
//! | `POST /v1/config/changes` | The body is a named [`Change`](configuration::Change). Answers with a [`Reading`] that has it, or with 409 if a [`Basis`] in the query no longer holds |
//! | `GET /v1/floor/{group}` | How far this replica's probes of that group have got; see the crate `probe` |
//! | `/v1/registers` | One replica's copy of an earlier release's issuer's lines; see `issuer/src/import.rs` |

mod basis;
mod config;
pub mod given_up;
mod revocations;
mod segments;
pub mod unverified;

use std::time::Duration;

use bytes::Bytes;
use http::{Method, StatusCode};
use protocol::{
    Advance, Endorsement, Endorsers, Entry, FollowError, GroupId, LogPosition, LogUpdate, Malformed, decode,
    encode,
};
use serde::{Deserialize, Serialize};
use tlog::{Ed25519, Hash, MAX_ENTRY_BYTES, Policy, Witnessed};
use transport::{CallError, Client, Party, Problem, Replicas, RoleToken};

pub use crate::{
    basis::Basis,
    config::Reading,
    revocations::{REVOCATIONS_PATH, REVOCATIONS_TIMEOUT, heed_revocations},
    segments::SEGMENTS_PATH,
};

/// How long a replica holds a follower's request when it has nothing new.
pub const FOLLOW_WAIT: Duration = Duration::from_millis(500);
/// How long a replica waits for appended entries to be witnessed before it says 503, unless its keepers are far away.
pub const APPEND_WAIT: Duration = Duration::from_secs(2);
/// How long a replica waits for a round at the keepers before it says 503.
pub const ROUND_WAIT: Duration = Duration::from_secs(5);
/// The longest that either wait grows while the keepers answer, but are far away.
pub const LONGEST_ROUND_WAIT: Duration = Duration::from_secs(15);
/// The largest blob.
pub const MAX_BLOB_BYTES: usize = protocol::MAX_RELEASE_BYTES + protocol::MAX_ATTESTATION_BYTES;
/// The largest file of a model that phones in the field download.
pub const MAX_MODEL_FILE_BYTES: usize = 64 << 20;
/// In the answer to `HEAD`: at most how many bytes the blob has.
pub const BLOB_SIZE_HEADER: &str = "tally-blob-bytes";

/// Added to the waits above, after which a replica is taken to be gone.
const MARGIN: Duration = Duration::from_secs(1);
/// The slowest transfer of a blob that is waited for.
const BLOB_BYTES_PER_SECOND: usize = 1 << 20;
/// In bytes a second. A blob that travels more slowly than the first is also sent to the next replica, and one below the second is given up.
const SLOW_LINE: usize = 256 << 10;
const NARROWEST_LINE: usize = 32 << 10;
const BLOB_READ_TIMEOUT: Duration = Duration::from_secs(5);

/// The ledger's replicas.
#[derive(Clone)]
pub struct Ledger(Replicas, Caller);

#[derive(Clone, Copy)]
enum Caller {
    Server,
    Operator,
}

/// Who may read a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Visibility {
    /// Anyone: builds, models and long lists of names.
    Public,
    /// Engineers: releases.
    Private,
}

/// How the log vouches for one chip.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChipStanding {
    /// What it should show its peers.
    pub endorsements: Vec<Endorsement>,
    /// For how many days, from today on, it has a quorum both of the endorsers whom aggregators heed and of the ledger's.
    pub days_endorsed: u32,
}

/// Why the ledger was of no use this time. Every request is safe to repeat.
#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    /// No replica answered.
    #[error("the ledger cannot be reached: {0}")]
    Call(#[from] CallError),
    /// A replica said no.
    #[error("the ledger refused: {0}")]
    Refused(#[from] Problem),
    /// The answer was not what was asked for.
    #[error("the ledger's answer is unusable: {0}")]
    Malformed(#[from] Malformed),
    /// The configuration is not one that this program knows.
    #[error(transparent)]
    Unreadable(#[from] configuration::Unreadable),
    /// The answer failed its proof.
    #[error(transparent)]
    Follow(#[from] FollowError),
}

impl Ledger {
    /// The ledger at `addresses`, each `host:port`.
    pub fn new(addresses: Vec<String>, token: &RoleToken) -> Self {
        Self(
            Replicas::new(
                Client::holding(token.shown_to(Party::Ledger))
                    .allowing_for_narrow_lines()
                    .with_response_limit(MAX_BLOB_BYTES),
                addresses,
            ),
            Caller::Server,
        )
    }

    /// For the operator's token. His requests follow a round at the keepers, so they are given longer.
    pub fn for_operator(self) -> Self {
        Self(self.0, Caller::Operator)
    }

    /// Where it is.
    pub fn replicas(&self) -> &Replicas {
        &self.0
    }

    /// Waits a little for news after `position`, and checks what comes. There may be nothing new in it.
    pub async fn follow(
        &self,
        position: LogPosition,
        policy: &Policy,
    ) -> Result<(Advance, Witnessed), LedgerError> {
        let mut entries = Vec::new();
        loop {
            let size = position.size() + entries.len() as u64;
            let path = format!("/v1/follow/{size}/{}", position.time());
            let answer = self.0.call(Method::GET, &path, Bytes::new(), FOLLOW_WAIT + MARGIN).await?.ok()?;
            let page: LogUpdate = decode(&answer.body)?;
            let done = page.entries.is_empty() || size + page.entries.len() as u64 >= page.size;
            // So what is held unchecked is bounded by the size of a witnessed log, however long that has grown.
            if !done
                && policy.verify(&page.checkpoint, &Ed25519).map_err(FollowError::from)?.checkpoint().size
                    != page.size
            {
                return Err(FollowError::Inconsistent.into());
            }
            if page.entries.iter().any(|entry| entry.len() > MAX_ENTRY_BYTES) {
                return Err(Malformed("entry").into());
            }
            entries.extend(page.entries);
            if done {
                return Ok(position.check(LogUpdate { entries, ..page }, policy)?);
            }
        }
    }

    /// Logs `entries`, and returns once the ledger says that they are witnessed.
    pub async fn append(&self, entries: &[Entry]) -> Result<(), LedgerError> {
        self.post_entries("/v1/entries", entries).await
    }

    /// The same, unless what has been logged after the first `read` entries outdates these for the shard `group`.
    pub async fn append_fenced(
        &self,
        entries: &[Entry],
        group: GroupId,
        read: u64,
    ) -> Result<(), LedgerError> {
        self.post_entries(&format!("/v1/entries/{}/{read}", group.0), entries).await
    }

    /// Logs the job `entry` as [`append`](Self::append) does, but only while the log holds exactly `count` jobs' entries,
    /// and the `basis` holds.
    pub async fn append_job(&self, entry: &Entry, count: usize, basis: Basis) -> Result<(), LedgerError> {
        self.post(&basis.added_to(&format!("/v1/jobs/{count}")), encode(entry)).await.map(drop)
    }

    /// Stores `blob` for good, and returns its name.
    pub async fn put_blob(&self, shelf: Visibility, blob: Bytes) -> Result<Hash, LedgerError> {
        let allowing = |rate: usize| APPEND_WAIT + MARGIN + Duration::from_secs((blob.len() / rate) as u64);
        // A second copy would share the line with the first, so none is sent soon, and none to a replica that is frozen.
        if blob.len() >= SLOW_LINE {
            self.0.pass_over_silent("/livez", APPEND_WAIT + MARGIN).await;
        }
        // A public one is first charged to a quota, at the keepers.
        let charging = if shelf == Visibility::Public { LONGEST_ROUND_WAIT } else { Duration::ZERO };
        let (usual, longest) = (allowing(SLOW_LINE), allowing(NARROWEST_LINE) + charging);
        let path = format!("/v1/blobs/{}", shelf.name());
        self.0.call_patiently(Method::PUT, &path, blob.clone(), usual, longest).await?.ok()?;
        Ok(Hash::of(&blob))
    }

    /// Whether the blob named `hash` is stored.
    pub async fn has_blob(&self, shelf: Visibility, hash: &Hash) -> Result<bool, LedgerError> {
        Ok(self.blob_size(shelf, hash).await?.is_some())
    }

    /// At most how many bytes the blob named `hash` has, if it is stored.
    async fn blob_size(&self, shelf: Visibility, hash: &Hash) -> Result<Option<usize>, LedgerError> {
        let path = format!("/v1/blobs/{}/{hash}", shelf.name());
        let answer = self.0.call(Method::HEAD, &path, Bytes::new(), BLOB_READ_TIMEOUT).await?;
        if answer.status == StatusCode::NOT_FOUND && answer.holds_for_all() {
            return Ok(None);
        }
        let said = answer.ok()?.headers.get(BLOB_SIZE_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        Ok(Some(MAX_BLOB_BYTES.min(said.unwrap_or(usize::MAX))))
    }

    /// The hashes of the charged releases whose numbers the blob store lacks, perhaps as of a moment ago.
    pub async fn unstored_releases(&self) -> Result<Vec<Hash>, LedgerError> {
        self.unstored_releases_as_of(0).await
    }

    /// The same, from a replica that has at least so many entries. Only this shows that a release which those charge is stored.
    pub async fn unstored_releases_as_of(&self, log_size: u64) -> Result<Vec<Hash>, LedgerError> {
        let path = format!("/v1/unstored?{log_size}");
        let answer = self.0.call(Method::GET, &path, Bytes::new(), BLOB_READ_TIMEOUT).await?;
        Ok(decode(&answer.ok()?.body)?)
    }

    /// The blob named `hash`, checked against its name, or `None` if it has not been stored.
    pub async fn blob(&self, shelf: Visibility, hash: &Hash) -> Result<Option<Bytes>, LedgerError> {
        // Asked first, so that a large blob has as long as it had to be stored, and a small one does not.
        let Some(size) = self.blob_size(shelf, hash).await? else { return Ok(None) };
        self.read_blob(&format!("/v1/blobs/{}/{hash}", shelf.name()), hash, size).await
    }

    /// The binary of a published build. This is the only kind of blob that an aggregator reads.
    pub async fn build(&self, measurement: &Hash) -> Result<Option<Bytes>, LedgerError> {
        self.read_blob(&format!("/v1/builds/{measurement}"), measurement, MAX_BLOB_BYTES).await
    }

    async fn read_blob(&self, path: &str, hash: &Hash, size: usize) -> Result<Option<Bytes>, LedgerError> {
        let timeout = BLOB_READ_TIMEOUT + Duration::from_secs((size / BLOB_BYTES_PER_SECOND) as u64);
        let answer = self.0.call(Method::GET, path, Bytes::new(), timeout).await?;
        if answer.status == StatusCode::NOT_FOUND && answer.holds_for_all() {
            return Ok(None);
        }
        let blob = answer.ok()?.body;
        if Hash::of(&blob) != *hash {
            return Err(Malformed("copy of the blob").into());
        }
        Ok(Some(blob))
    }

    /// Whose endorsements count. Phones and readers have lists of their own, which the operator keeps this one in step with.
    pub async fn endorsers(&self) -> Result<Endorsers, LedgerError> {
        Ok(decode(&self.confirmed(Method::GET, "/v1/endorsers", Vec::new()).await?)?)
    }

    /// How the log vouches for the chip `id`.
    pub async fn chip_standing(&self, id: &Hash) -> Result<ChipStanding, LedgerError> {
        Ok(decode(
            &self.0.call(Method::GET, &format!("/v1/chips/{id}"), Bytes::new(), MARGIN).await?.ok()?.body,
        )?)
    }

    /// Says that `time` has come, after a deployment was off for over a day. Only the operator may.
    pub async fn confirm_time(&self, time: u64) -> Result<(), LedgerError> {
        self.confirmed(Method::POST, &format!("/v1/time/{time}"), Vec::new()).await.map(drop)
    }

    /// Gives a log that was rolled back the `entries` that end with the witnessed checkpoint in `note`. Only the operator may.
    pub async fn refill(&self, note: &str, entries: &[Bytes]) -> Result<(), LedgerError> {
        let body = encode(&(note, entries));
        let timeout = Duration::from_secs(30 + (body.len() / BLOB_BYTES_PER_SECOND) as u64);
        self.0.call(Method::POST, "/v1/refill", body.into(), timeout).await?.ok()?;
        Ok(())
    }

    async fn post_entries(&self, path: &str, entries: &[Entry]) -> Result<(), LedgerError> {
        let entries: Vec<Bytes> = entries.iter().map(|entry| encode(entry).into()).collect();
        self.post(path, encode(&entries)).await.map(drop)
    }

    /// For a request that a replica answers only after a round at the keepers, or several if it changes anything.
    async fn confirmed(&self, method: Method, path: &str, body: Vec<u8>) -> Result<Bytes, LedgerError> {
        let (usual, rounds) = if method == Method::GET { (MARGIN, 2) } else { (APPEND_WAIT + MARGIN, 5) };
        let rounds = rounds + if matches!(self.1, Caller::Operator) { 2 } else { 0 };
        Ok(self
            .0
            .call_patiently(method, path, body.into(), usual, usual + rounds * ROUND_WAIT)
            .await?
            .ok()?
            .body)
    }

    async fn post(&self, path: &str, body: Vec<u8>) -> Result<Bytes, LedgerError> {
        match self.1 {
            Caller::Server => {
                Ok(self.0.call(Method::POST, path, body.into(), APPEND_WAIT + MARGIN).await?.ok()?.body)
            }
            Caller::Operator => self.confirmed(Method::POST, path, body).await,
        }
    }
}

impl Visibility {
    /// Its name in paths.
    pub fn name(self) -> &'static str {
        match self {
            Self::Public => "public",
            Self::Private => "private",
        }
    }
}
