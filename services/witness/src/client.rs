//! Calling a witness. Cosignatures and reports are verified before they are returned.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use platform::Seed;
use serde::de::DeserializeOwned;
use tlog::{AddCheckpoint, Ed25519, Hash, MAX_NOTE_BYTES, Signed, VerifierKey};
use transport::{Bytes, CallError, Client, Method, Problem, Response, StatusCode};

use crate::{
    AcceptorState, AddEntries, Held, Proposal, Status, Watermark, WatermarkWriter, copy::MAX_PAGE_BYTES,
    report::Report, watermarks::Answer,
};

/// For each request. It covers one synced write on a slow disk.
const TIMEOUT: Duration = Duration::from_secs(5);

/// How many sizes one witness may ask for proofs from. One of four that has just started asks for up
/// to four, after our first guess.
const MAX_PROOFS: usize = 16;

/// One witness of one log. Clones share their connections and what they know of its size.
#[derive(Clone)]
pub struct Witness {
    client: Client,
    address: String,
    prefix: String,
    key: VerifierKey,
    log: VerifierKey,
    /// The size that it last cosigned for us. A wrong guess costs one request.
    size: Arc<AtomicU64>,
}

/// A witness's genuine cosignature of the checkpoint that it was asked about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cosignature {
    /// Ready to append to the note.
    pub line: String,
    /// The time that it states.
    pub time: u64,
}

/// Why a witness gave no usable answer. One witness may lie, so none of these is proof of anything.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// No answer came. Try again.
    #[error(transparent)]
    Call(#[from] CallError),
    /// It said no: 503 while it starts, or 422 to what it takes for a fork.
    #[error(transparent)]
    Refused(#[from] Problem),
    /// It wants a checkpoint that extends a larger tree than ours.
    #[error("the witness knows of a tree of size {0}, which is larger than ours")]
    Ahead(u64),
    /// The caller could not give the proof that it wants.
    #[error("we have no consistency proof from size {0}")]
    NoProof(u64),
    /// It went on asking for proofs: it restarted meanwhile, or its peers hold another tree.
    #[error("the witness was not convinced by proofs from the sizes {0:?}")]
    Unconvinced(Vec<u64>),
    /// The answer was malformed, forged or replayed.
    #[error("the witness's answer is not valid: {0}")]
    BadAnswer(String),
}

impl Witness {
    /// The witness with `key` at `address`, which is `host:port`, or `host:port/prefix`.
    pub fn new(client: Client, address: &str, key: VerifierKey, log: VerifierKey) -> Self {
        let (address, prefix) = address.split_at(address.find('/').unwrap_or(address.len()));
        Self {
            client: client.with_response_limit(MAX_NOTE_BYTES),
            address: address.to_owned(),
            prefix: prefix.trim_end_matches('/').to_owned(),
            key,
            log,
            size: Arc::default(),
        }
    }

    /// The witness's key.
    pub fn key(&self) -> &VerifierKey {
        &self.key
    }

    /// Gets `signed` cosigned by any C2SP witness. `prove(old)` gives the consistency proof from size
    /// `old` to that checkpoint, for each size that the witness asks about.
    pub async fn cosign(
        &self,
        signed: &Signed,
        mut prove: impl FnMut(u64) -> Option<Vec<Hash>>,
    ) -> Result<Cosignature, Error> {
        let size = signed.checkpoint().size;
        let (mut old, mut tried) = (self.size.load(Relaxed).min(size), Vec::new());
        while !tried.contains(&old) && tried.len() < MAX_PROOFS {
            tried.push(old);
            let proof = prove(old).ok_or(Error::NoProof(old))?;
            let request = AddCheckpoint { old, proof, note: signed.note().to_owned() };
            let response = self.call(Method::POST, "add-checkpoint", request.text().into()).await?;
            if response.status != StatusCode::CONFLICT {
                let body = response.ok()?.body;
                let lines = str::from_utf8(&body).map_err(bad_answer)?;
                let (line, time) = signed.cosignature(lines, &self.key, &Ed25519).map_err(bad_answer)?;
                self.size.store(size, Relaxed);
                return Ok(Cosignature { line, time });
            }
            old = String::from_utf8_lossy(&response.body).trim().parse().map_err(bad_answer)?;
            if old > size {
                return Err(Error::Ahead(old));
            }
        }
        Err(Error::Unconvinced(tried))
    }

    /// What the witness has stored, or `None` if nothing, at some moment during this call: the answer
    /// is signed together with a fresh nonce. This is our addition, which other witnesses lack.
    pub async fn last_cosigned(&self) -> Result<Option<Signed>, Error> {
        let nonce = Hash(*Seed::generate().bytes());
        let report: Report = self.get(&format!("report/{nonce}")).await?;
        report.verify(&self.key, &self.log, &nonce).map_err(Error::BadAnswer)
    }

    /// Asks the witness to keep entries. `None` if it will not: it holds others, is full, or lacks the route.
    pub async fn add_entries(&self, request: &AddEntries) -> Result<Option<Held>, Error> {
        let body = postcard::to_stdvec(request).expect("bytes and numbers always encode");
        let response = self.call(Method::POST, "add-entries", body.into()).await?;
        if response.status == StatusCode::NOT_FOUND {
            return Ok(None);
        }
        postcard::from_bytes(&response.ok()?.body).map_err(bad_answer)
    }

    /// Asks the witness to heed no lower ballot than that of `request`. It has promised so if the answer names no higher one.
    pub async fn promise(&self, request: &Proposal) -> Result<AcceptorState, Error> {
        let body = postcard::to_stdvec(request).expect("bytes and numbers always encode");
        let answer = self.call(Method::POST, "promise", body.into()).await?.ok()?;
        let standing: AcceptorState = postcard::from_bytes(&answer.body).map_err(bad_answer)?;
        match standing.is_by(&self.log) {
            true => Ok(standing),
            false => Err(bad_answer("the log did not sign what it shows")),
        }
    }

    /// The first of the entries that the witness keeps, from number `from` on. The caller must check them.
    pub async fn entries(&self, from: u64) -> Result<Vec<Bytes>, Error> {
        let client = self.client.clone().with_response_limit(MAX_PAGE_BYTES);
        let path = format!("{}/entries/{from}", self.prefix);
        let response = client.call(Method::GET, &self.address, &path, Bytes::new(), TIMEOUT).await?;
        postcard::from_bytes(&response.ok()?.body).map_err(bad_answer)
    }

    /// Asks the witness to keep `watermark`. It does so if it holds a lower one of the same generation, or exactly `replaces`.
    /// Returns what it then holds, which is on its disk. One that holds nothing refuses with 409, unless `replaces` is `None`.
    pub async fn write_watermark(
        &self,
        writer: &WatermarkWriter,
        watermark: Watermark,
        replaces: Option<Watermark>,
    ) -> Result<Watermark, Error> {
        let request = writer.request(watermark, replaces);
        let body = postcard::to_stdvec(&request).expect("bytes and numbers always encode");
        let response = self.call(Method::POST, "watermark", body.into()).await?.ok()?;
        let answer: Answer = postcard::from_bytes(&response.body).map_err(bad_answer)?;
        answer.verify(&self.key, &request).map_err(bad_answer)
    }

    /// How the witness says it is doing. Unlike the other answers, this one is not signed.
    pub async fn status(&self) -> Result<Status, Error> {
        self.get("status").await
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        serde_json::from_slice(&self.call(Method::GET, path, Bytes::new()).await?.ok()?.body)
            .map_err(bad_answer)
    }

    async fn call(&self, method: Method, path: &str, body: Bytes) -> Result<Response, CallError> {
        self.client.call(method, &self.address, &format!("{}/{path}", self.prefix), body, TIMEOUT).await
    }
}

fn bad_answer(error: impl ToString) -> Error {
    Error::BadAnswer(error.to_string())
}
