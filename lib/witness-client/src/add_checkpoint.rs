//! What a log sends to a witness (c2sp.org/tlog-witness).

use tlog::{Hash, Malformed, parse_decimal, parse_hash, to_base64};

/// The format's bound on a consistency proof.
const MAX_PROOF_HASHES: usize = 63;

/// The body of `POST /add-checkpoint`. Nothing in it has been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AddCheckpoint {
    /// The size that the log believes the witness to be at.
    pub old: u64,
    /// The consistency proof from that size.
    pub proof: Vec<Hash>,
    /// The new checkpoint with the log's signature.
    pub note: String,
}

impl AddCheckpoint {
    /// The body as it is sent.
    pub fn text(&self) -> String {
        let proof: String = self.proof.iter().map(|hash| to_base64(&hash.0) + "\n").collect();
        format!("old {}\n{proof}\n{}", self.old, self.note)
    }

    /// The inverse of [`text`](Self::text).
    pub fn parse(text: &str) -> Result<Self, Malformed> {
        let malformed = Malformed("\"old SIZE\", at most 63 hashes, a blank line and a checkpoint");
        let (head, note) = text.split_once("\n\n").ok_or(malformed)?;
        let mut lines = head.split('\n');
        let old = parse_decimal(lines.next().and_then(|line| line.strip_prefix("old ")).ok_or(malformed)?)?;
        let proof = lines.by_ref().take(MAX_PROOF_HASHES).map(parse_hash).collect::<Result<_, _>>()?;
        if lines.next().is_some() { Err(malformed) } else { Ok(Self { old, proof, note: note.to_owned() }) }
    }
}
