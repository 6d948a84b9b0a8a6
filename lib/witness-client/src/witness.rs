//! Calling a witness. Cosignatures and reports are verified before they are returned.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use platform::{ClockReading, Seed};
use serde::{Deserialize, Serialize};
use tlog::{AddCheckpoint, Ed25519, Hash, Signed, VerifierKey};
use transport::{Client, Method, StatusCode};

use crate::{Error, Report, bad_answer, endpoint::Endpoint};

/// How many sizes one witness may ask for proofs from. One of four that has just started asks for up
/// to four, after our first guess.
const MAX_PROOFS: usize = 16;

/// One witness of one log. Clones share their connections and what they know of its size.
#[derive(Clone)]
pub struct Witness {
    endpoint: Endpoint,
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

/// The answer to `GET /status`. It is unsigned, and for people and supervisors only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Whether enough peers have answered since it started.
    pub ready: bool,
    /// Whether it has cosigned since it started.
    pub caught_up: bool,
    /// The size of the checkpoint that it last cosigned.
    pub size: u64,
    /// The time on that cosignature, or zero if there is none.
    pub time: u64,
    /// Its clock, now.
    pub clock: ClockReading,
    /// What is wrong with its disk, in words.
    #[serde(default)]
    pub problems: Vec<String>,
}

impl Witness {
    /// The witness with `key` at `address`, which is `host:port`, or `host:port/prefix`.
    pub fn new(client: Client, address: &str, key: VerifierKey, log: VerifierKey) -> Self {
        Self { endpoint: Endpoint::new(client, address), key, log, size: Arc::default() }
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
            let response = self.endpoint.call(Method::POST, "add-checkpoint", request.text().into()).await?;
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
        let report: Report = self.endpoint.json(&format!("report/{nonce}")).await?;
        report.verify(&self.key, &self.log, &nonce).map_err(Error::BadAnswer)
    }

    /// Whether a server answers at its address.
    pub async fn is_there(&self) -> bool {
        self.endpoint.is_there().await
    }

    /// How the witness says it is doing. Unlike the other answers, this one is not signed.
    pub async fn status(&self) -> Result<Status, Error> {
        self.endpoint.json("status").await
    }
}
