//! The HTTPS requests that a phone asks the app to make.

use std::time::Duration;

use bytes::Bytes;
use protocol::{Day, MAX_ENTRY_BYTES, TOKENS_PATH};
use tlog::Hash;

/// The longest view that a phone downloads.
pub const MAX_VIEW_BYTES: usize = 4 << 20;
/// An entry, its index and the longest proof.
const MAX_PROVEN_ENTRY_BYTES: usize = MAX_ENTRY_BYTES + 4096;
/// A receipt, and whatever a later version adds after it.
const MAX_RECEIPT_BYTES: usize = 1024;
/// A blind signature, or the document that comes with a 409.
const MAX_ISSUED_BYTES: usize = 1024;
/// The longest list of names that a phone downloads.
pub const MAX_LIST_BYTES: usize = 16 << 20;

const BLOBS: &str = "/v1/blobs/";

/// Who a [`Request`] is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    /// Any front, or the relay of a phone that uses one. The app adds no cookie and nothing else that names the phone.
    Front,
    /// The issuer of tokens, directly. The app adds the account's credential, as `Authorization: Bearer …`.
    Issuer,
}

/// One HTTPS request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// Who it is for.
    pub to: Destination,
    /// From the first slash on.
    pub path: String,
    /// `POST` these bytes; with none, `GET`.
    pub body: Option<Bytes>,
    /// The app may give up on a response that is longer.
    pub max_response_bytes: usize,
    /// How long the app waits before it sends it. Only a retry waits, and only for seconds.
    pub pause: Duration,
}

/// The body of a 200 response, or of the issuer's 409. `None` for any other status, an error or a timeout: only what is signed can
/// change a phone's mind.
pub type Response = Option<Bytes>;

impl Request {
    /// The `Content-Type` that the app must give the body.
    pub fn content_type(&self) -> &'static str {
        match self.to {
            Destination::Issuer => "application/private-token-request",
            Destination::Front if self.path == ohttp_codec::PATH => ohttp_codec::REQUEST_TYPE,
            Destination::Front => "application/octet-stream",
        }
    }

    pub(crate) fn view(since: u64) -> Self {
        Self::get(format!("/v1/view/{since}"), MAX_VIEW_BYTES)
    }

    pub(crate) fn entry(id: &Hash, size: u64) -> Self {
        Self::get(format!("/v1/entry/{id}/{size}"), MAX_PROVEN_ENTRY_BYTES)
    }

    pub(crate) fn list(blob: &Hash) -> Self {
        Self::blob(blob, MAX_LIST_BYTES)
    }

    /// A read of the blob with this `hash`.
    pub fn blob(hash: &Hash, max_response_bytes: usize) -> Self {
        Self::get(format!("{BLOBS}{hash}"), max_response_bytes)
    }

    /// The hash of the blob that it reads, if it reads one. The app may then fetch that in parts, or find it on its disk.
    pub fn hash_of_blob(&self) -> Option<Hash> {
        self.path.strip_prefix(BLOBS)?.parse().ok()
    }

    pub(crate) fn upload(upload: Bytes) -> Self {
        Self { body: Some(upload), ..Self::get("/v1/upload".into(), MAX_RECEIPT_BYTES) }
    }

    pub(crate) fn token(run: Day, request: Bytes) -> Self {
        let path = format!("{TOKENS_PATH}/{}", run.0);
        Self { to: Destination::Issuer, body: Some(request), ..Self::get(path, MAX_ISSUED_BYTES) }
    }

    /// A read from a front.
    pub fn get(path: String, max_response_bytes: usize) -> Self {
        Self { to: Destination::Front, path, body: None, max_response_bytes, pause: Duration::ZERO }
    }

    pub(crate) fn encapsulated(upload: Bytes, answer_bytes: usize) -> Self {
        Self {
            path: ohttp_codec::PATH.into(),
            max_response_bytes: ohttp_codec::OVERHEAD_BYTES + answer_bytes,
            ..Self::upload(upload)
        }
    }
}

pub(crate) fn bounded(response: Response, request: &Request) -> Response {
    response.filter(|body| body.len() <= request.max_response_bytes)
}
