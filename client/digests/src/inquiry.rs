//! What a phone asks, and what a front answers.

use protocol::{ProvenEntry, PublicKey, Slot};
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::Proof;

/// How the path of every [`Inquiry`] begins. A host answers at the same path, with a [`Proof`] if it has the list.
pub const PATH: &str = "/v1/verdict/";
/// The longest [`Answer`] that a phone downloads. It has room for a bucket of a hundred times the usual size.
pub const MAX_ANSWER_BYTES: usize = 64 << 10;

/// Asks whether a closed slot holds an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inquiry {
    /// From the upload's header.
    pub key: PublicKey,
    /// From the upload's header.
    pub slot: Slot,
    /// The [prefix](crate::Digest::prefix) of its digest.
    pub prefix: u32,
    /// The size of the phone's checkpoint.
    pub size: u64,
}

/// A front's answer to an [`Inquiry`].
#[derive(Clone, Serialize, Deserialize)]
pub enum Answer {
    /// No list of that slot is left. Nobody signs this.
    NoList,
    /// The list's entry is not in the phone's checkpoint, so the phone must ask again with a newer one.
    Newer,
    /// With the [entry](Proof::entry) that the proof leads to.
    Proven(Proof, ProvenEntry),
}

impl Inquiry {
    /// The path to `GET`.
    pub fn path(&self) -> String {
        format!("{PATH}{}/{}/{}/{}", Hash(self.key.0), self.slot.0, self.prefix, self.size)
    }

    /// The inverse of [`Self::path`].
    pub fn parse(path: &str) -> Option<Self> {
        let mut parts = path.strip_prefix(PATH)?.split('/');
        let inquiry = Self {
            key: PublicKey(parts.next()?.parse::<Hash>().ok()?.0),
            slot: Slot(parts.next()?.parse().ok()?),
            prefix: parts.next()?.parse().ok()?,
            size: parts.next()?.parse().ok()?,
        };
        (inquiry.path() == path).then_some(inquiry)
    }
}
