//! Calling a witness. Cosignatures and reports are verified before they are returned.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use platform::{ClockReading, Seed};
use serde::{Deserialize, Serialize};
use tlog::{AddCheckpoint, Ed25519, Hash, Signed, VerifierKey};
use tokio::sync::watch;
use transport::{Client, Method, StatusCode};

use crate::{Error, Report, StockWitness, bad_answer, endpoint::Endpoint, pace::Pace};

/// How many sizes one witness may ask for proofs from. One of four that has just started asks for up
/// to four, after our first guess.
const MAX_PROOFS: usize = 16;
/// How many characters of an error are remembered. The witness chooses the words.
const MAX_QUOTED: usize = 300;

/// One witness of one log. Clones share their connections and what they know of its size.
#[derive(Clone)]
pub struct Witness {
    endpoint: Endpoint,
    key: VerifierKey,
    log: VerifierKey,
    /// The size that it last cosigned for us. A wrong guess costs one request.
    size: Arc<AtomicU64>,
    /// Only a stock witness has one.
    pace: Option<Pace>,
    heard: watch::Sender<Heard>,
}

/// What came of asking a witness to cosign.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heard {
    /// The size of the checkpoint that it last cosigned for this client, and the time that it stated.
    pub cosigned: Option<(u64, u64)>,
    /// Why the last request failed, if it did.
    pub trouble: Option<String>,
    /// Whether that was for want of a server.
    pub is_down: bool,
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
    /// The key by which its keeper knows the aggregators' segments.
    pub segments_key: Option<tlog::Hash>,
}

impl Witness {
    /// The witness with `key` at `address`, which is `host:port`, or `host:port/prefix`.
    pub fn new(client: Client, address: &str, key: VerifierKey, log: VerifierKey) -> Self {
        let (endpoint, size, heard) = (Endpoint::new(client, address), Arc::default(), Default::default());
        Self { endpoint, key, log, size, pace: None, heard }
    }

    /// A witness that only [cosigns](Self::cosign).
    pub fn stock(stock: &StockWitness, log: VerifierKey) -> anyhow::Result<Self> {
        Ok(Self {
            endpoint: stock.endpoint()?,
            key: stock.key.clone(),
            log,
            // The first checkpoint that it is sent is one that it should have already.
            size: Arc::new(u64::MAX.into()),
            pace: Some(Pace::new(Duration::from_millis(stock.pause_ms))),
            heard: watch::Sender::default(),
        })
    }

    /// Whether it is a [`StockWitness`].
    pub fn is_stock(&self) -> bool {
        self.pace.is_some()
    }

    /// Returns once a request could be sent without waiting.
    pub async fn ready(&self) {
        if let Some(pace) = &self.pace {
            pace.ready().await;
        }
    }

    /// Counts a request that another process may just have sent.
    pub async fn miss_a_turn(&self) {
        if let Some(pace) = &self.pace {
            drop(pace.turn().await);
        }
    }

    /// How long its next request will be given. That is longer for a far witness.
    pub fn timeout(&self) -> Duration {
        self.endpoint.timeout()
    }

    /// How it has answered lately.
    pub fn heard(&self) -> Heard {
        self.heard.borrow().clone()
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
        prove: impl FnMut(u64) -> Option<Vec<Hash>>,
    ) -> Result<Cosignature, Error> {
        let outcome = self.add_checkpoint(signed, prove).await;
        self.heard.send_modify(|heard| {
            heard.is_down = match &outcome {
                Err(Error::Refused(problem)) => problem.status.is_server_error(),
                outcome => matches!(outcome, Err(Error::Call(_))),
            };
            heard.trouble = outcome.as_ref().err().map(|why| format!("{:.MAX_QUOTED$}", why.to_string()));
            heard.cosigned =
                outcome.as_ref().map_or(heard.cosigned, |it| Some((signed.checkpoint().size, it.time)));
        });
        outcome
    }

    async fn add_checkpoint(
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
            let _turn = match &self.pace {
                Some(pace) => Some(pace.turn().await),
                None => None,
            };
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
                self.size.store(old, Relaxed);
                return Err(Error::Ahead(old));
            }
        }
        Err(Error::Unconvinced(tried))
    }

    /// What the witness has stored, or `None` if nothing, at some moment during this call: the answer
    /// is signed together with a fresh nonce. This is our addition, which stock witnesses lack.
    pub async fn last_cosigned(&self) -> Result<Option<Signed>, Error> {
        let nonce = Hash(*Seed::generate().bytes());
        let report: Report = self.endpoint.json(&format!("report/{nonce}")).await?;
        report.verify(&self.key, &self.log, &nonce).map_err(Error::BadAnswer)
    }

    /// Whether a server answers at its address. A stock witness is not asked, and is judged by its last answer.
    pub async fn is_there(&self) -> bool {
        if self.is_stock() { !self.heard().is_down } else { self.endpoint.is_there().await }
    }

    /// How the witness says it is doing. Unlike the other answers, this one is not signed.
    pub async fn status(&self) -> Result<Status, Error> {
        self.endpoint.json("status").await
    }
}
