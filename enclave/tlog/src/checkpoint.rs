//! The head of a log (c2sp.org/tlog-checkpoint).

use serde::{Deserialize, Serialize};

use crate::{
    Hash, Malformed,
    text::{is_name, parse_decimal, parse_hash, to_base64},
};

/// Names one state of one log. By itself it is only a claim: see [`Witnessed`](crate::Witnessed).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The log's name, which is also the name of its key.
    pub origin: String,
    /// How many entries the log holds.
    pub size: u64,
    /// The root of the Merkle tree over those entries.
    pub root: Hash,
}

impl Checkpoint {
    /// The log before its first entry. Every checkpoint of that log extends this one.
    pub fn empty(origin: &str) -> Self {
        Self { origin: origin.to_owned(), size: 0, root: Hash::empty_root() }
    }

    /// The three lines that the log and its witnesses sign.
    pub fn text(&self) -> String {
        format!("{}\n{}\n{}\n", self.origin, self.size, to_base64(&self.root.0))
    }

    /// The inverse of [`text`](Self::text). The format allows extension lines, but they are refused
    /// here: with them a log could show two readers different texts for one tree (P4).
    pub fn parse(text: &str) -> Result<Self, Malformed> {
        match text.splitn(4, '\n').collect::<Vec<_>>()[..] {
            [origin, size, root, ""] if is_name(origin) => {
                Ok(Self { origin: origin.to_owned(), size: parse_decimal(size)?, root: parse_hash(root)? })
            }
            _ => Err(Malformed("a checkpoint of three lines: origin, size and root")),
        }
    }
}
