//! Calling a keeper. What it shows is checked against the signature of whoever left it there.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tlog::{Policy, VerifierKey};
use transport::{Bytes, Client, Method, PlainText, StatusCode};

use crate::{
    AcceptorState, AddEntries, Error, Held, MAX_PAGE_BYTES, Proposal, Watermark, WatermarkWriter, bad_answer,
    endpoint::Endpoint,
    watermarks::{Answer, Challenge, Holding},
};

/// Bounds what the issuer can make a keeper keep: three times what 40 million accounts need, with their tags.
pub const MAX_ISSUER_BYTES: u64 = 8 << 30;
/// The issuer begins at most one for each run of days and each start of its process.
pub const MAX_ISSUER_FILES: usize = 4096;

/// The place of one keeper. Whichever process has its key, at its address, fills it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seat {
    /// Its name and public key, written as a witness's are.
    pub key: VerifierKey,
    /// `host:port`, or `host:port/prefix`.
    pub address: String,
}

/// One keeper of one log. Clones share their connections.
#[derive(Clone)]
pub struct Keeper {
    endpoint: Endpoint,
    key: VerifierKey,
    log: VerifierKey,
}

impl Seat {
    /// Calls only a server that proves this seat's key.
    pub fn client(&self, plain_text: PlainText) -> Client {
        Client::to(self.key.public_key(), plain_text)
    }

    /// The seats that a configuration names as its `keepers`. If it names none they are those of the `witnesses`, whose
    /// addresses are by name. Either way there are as many as `policy` has witnesses, and they have its quorum.
    pub fn all(
        keepers: &[Self],
        policy: &Policy,
        witnesses: &BTreeMap<String, String>,
    ) -> anyhow::Result<Vec<Self>> {
        if !keepers.is_empty() {
            let (need, keys) =
                (policy.witnesses.len(), keepers.iter().map(|seat| seat.key.clone()).collect());
            ensure!(keepers.len() == need, "`keepers` must name {need} keepers, not {}", keepers.len());
            Policy { witnesses: keys, ..policy.clone() }.check().context("a key in `keepers` is unusable")?;
            return Ok(keepers.to_vec());
        }
        let seat = |key: &VerifierKey| {
            let address = witnesses.get(key.name());
            let address = address.with_context(|| format!("add {}'s address to `witnesses`", key.name()))?;
            Ok(Self { key: key.clone(), address: address.clone() })
        };
        policy.witnesses.iter().map(seat).collect()
    }
}

impl Keeper {
    /// The keeper in `seat`.
    pub fn new(client: Client, seat: &Seat, log: VerifierKey) -> Self {
        Self { endpoint: Endpoint::new(client, &seat.address), key: seat.key.clone(), log }
    }

    /// The keeper's key.
    pub fn key(&self) -> &VerifierKey {
        &self.key
    }

    /// Asks the keeper to keep entries. `None` if it will not: it holds others, is full, or lacks the route.
    pub async fn add_entries(&self, request: &AddEntries) -> Result<Option<Held>, Error> {
        let body = postcard::to_stdvec(request).expect("bytes and numbers always encode");
        let response = self.endpoint.call(Method::POST, "add-entries", body.into()).await?;
        if response.status == StatusCode::NOT_FOUND {
            return Ok(None);
        }
        postcard::from_bytes(&response.ok()?.body).map_err(bad_answer)
    }

    /// Asks the keeper to heed no lower ballot than that of `request`. It has promised so if the answer names no higher one.
    pub async fn promise(&self, request: &Proposal) -> Result<AcceptorState, Error> {
        let body = postcard::to_stdvec(request).expect("bytes and numbers always encode");
        let answer = self.endpoint.call(Method::POST, "promise", body.into()).await?.ok()?;
        let standing: AcceptorState = postcard::from_bytes(&answer.body).map_err(bad_answer)?;
        match standing.is_by(&self.log) {
            true => Ok(standing),
            false => Err(bad_answer("the log did not sign what it shows")),
        }
    }

    /// The first of the entries that the keeper keeps, from number `from` on. The caller must check them.
    pub async fn entries(&self, from: u64) -> Result<Vec<Bytes>, Error> {
        let endpoint = self.endpoint.clone().with_response_limit(MAX_PAGE_BYTES);
        let response = endpoint.call(Method::GET, &format!("entries/{from}"), Bytes::new()).await?;
        postcard::from_bytes(&response.ok()?.body).map_err(bad_answer)
    }

    /// Asks the keeper to keep `watermark`. It does so if it holds a lower one of the same generation, or exactly `replaces`.
    /// Returns what it then holds, which is on its disk. One that holds nothing refuses with 409, unless `replaces` is `None`.
    pub async fn write_watermark(
        &self,
        writer: &WatermarkWriter,
        watermark: Watermark,
        replaces: Option<Watermark>,
    ) -> Result<Holding, Error> {
        self.write_watermark_after(None, writer, watermark, replaces).await
    }

    /// The same, by a replica that has caught up with its group since it saw the keeper's `challenge`.
    pub async fn write_watermark_after(
        &self,
        challenge: Option<Challenge>,
        writer: &WatermarkWriter,
        watermark: Watermark,
        replaces: Option<Watermark>,
    ) -> Result<Holding, Error> {
        let request = writer.request(watermark, replaces).repeating(challenge);
        let body = postcard::to_stdvec(&request).expect("bytes and numbers always encode");
        let response = self.endpoint.call(Method::POST, "watermark", body.into()).await?.ok()?;
        let (answer, rest): (Answer, _) = postcard::take_from_bytes(&response.body).map_err(bad_answer)?;
        let watermark = answer.verify(&self.key, &request).map_err(bad_answer)?;
        let (contact, challenge) = postcard::from_bytes(rest).ok().unzip();
        Ok(Holding { watermark, contact: contact.unwrap_or_default(), challenge })
    }

    /// Whether a server answers at its address.
    pub async fn is_there(&self) -> bool {
        self.endpoint.is_there().await
    }
}
