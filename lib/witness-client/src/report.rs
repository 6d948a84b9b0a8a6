//! A witness's answer to "what have you stored?".

use aws_lc_rs::signature::Ed25519KeyPair;
use serde::{Deserialize, Serialize};
use tlog::{Ed25519, Hash, SignatureCheck, Signed, VerifierKey};

/// A report as it travels, in JSON. It is no cosignature: it has no time, and a witness gives one
/// even while it doubts its own disk.
#[derive(Serialize, Deserialize)]
pub struct Report {
    /// The stored checkpoint with the log's signature, so that a liar cannot simply make one up.
    note: Option<String>,
    /// Hex.
    signature: String,
}

impl Report {
    /// Says, to whoever drew `nonce`, that `stored` is what the witness with `key` has last cosigned.
    pub fn sign(key: &Ed25519KeyPair, log: &VerifierKey, nonce: &Hash, stored: Option<&Signed>) -> Self {
        let signature = hex::encode(key.sign(message(log, nonce, stored).as_bytes()));
        Self { note: stored.map(|stored| stored.note().to_owned()), signature }
    }

    /// What the witness has stored, if this is its answer to `nonce`.
    pub fn verify(
        &self,
        witness: &VerifierKey,
        log: &VerifierKey,
        nonce: &Hash,
    ) -> Result<Option<Signed>, String> {
        let stored = self.note.as_ref().map(|note| Signed::verify(note, log, &Ed25519));
        let stored = stored.transpose().map_err(|error| error.to_string())?;
        let signature = hex::decode(&self.signature).unwrap_or_default();
        if Ed25519.is_valid(witness.public_key(), message(log, nonce, stored.as_ref()).as_bytes(), &signature)
        {
            Ok(stored)
        } else {
            Err("the report is not its answer to our nonce".into())
        }
    }
}

/// The same key makes cosignatures, whose messages all begin `cosignature/v1`.
fn message(log: &VerifierKey, nonce: &Hash, stored: Option<&Signed>) -> String {
    let text = stored.map(|stored| stored.checkpoint().text()).unwrap_or_default();
    format!("tally/witness-report/v1\nlog {log}\nnonce {nonce}\n{text}")
}
