//! The digests of a slot's uploads, and proofs against its close that one is among them or is not. No I/O.
//!
//! Such a proof takes the place of a receipt once the upload's key is erased. It needs no secret, and trusts only the log.
//!
//! ```text
//! close's mark ──▶ root ── its last 32 bytes ──▶ index ── a Merkle tree for each page ──▶ leaf
//! ```
//!
//! Only a slot's first close decides what counted. So a proof that an upload did not count also has every entry that was logged
//! between its sealing and that close.

mod list;
mod stretch;

use std::{fmt, str::FromStr};

use bytes::Bytes;
use protocol::{Closing, Entry, Malformed, ProvenEntry, PublicKey, Slot, Slots, Verdict, decode};
use serde::{Deserialize, Serialize};
use tlog::{Checkpoint, Hash, verify_inclusion};

pub use self::{
    list::{Index, Page, ProvenLeaf},
    stretch::Stretch,
};

/// A phone may ask until so many days after its upload's have ended. It would carry its events no longer.
pub const DAYS_KEPT: u32 = 7;
/// A [`Query`] follows this in a path. The answer is an optional [`Proof`], which is absent if there will never be one.
pub const PATH: &str = "/v1/verdict/";
/// The longest answer. Oblivious HTTP can carry it.
pub const MAX_ANSWER_BYTES: usize = 250 << 10;

/// Names an upload to a host, which cannot see its id. A retry has the same bytes, and so the same digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

/// Asks whether an upload counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Query {
    /// What it was sealed to.
    pub key: PublicKey,
    /// When it was sealed.
    pub slot: Slot,
    /// Its digest.
    pub digest: Digest,
    /// The size of the checkpoint in which the close is to be proven.
    pub size: u64,
    /// No close among so many first entries can have counted it. At first this is the size of the log under which it was sealed.
    pub since: u64,
}

/// Shows whether an upload counted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proof {
    /// The close of its key and slot.
    pub close: ProvenEntry,
    /// None is needed if that counted no uploads.
    pub excerpt: Option<Excerpt>,
    /// The entries before that close. None is needed if it counted the upload, or is not after [`Query::since`].
    pub before: Stretch,
}

/// What a [`Proof`] shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shown {
    /// [`Verdict::Saved`] or [`Verdict::Refused`].
    Verdict(Verdict),
    /// The entries before the close did not fit in one answer. This asks for the rest.
    Part(Query),
}

/// The way from a close's mark to the place where a digest would be.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    /// It hashes to the mark, and ends with the hash of the index.
    pub root: Bytes,
    /// An encoded [`Index`].
    pub index: Bytes,
    /// The leaf whose range has the digest.
    pub leaf: ProvenLeaf,
}

/// A proof shows nothing of the upload that was asked about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the proof does not hold")]
pub struct Unproven;

impl Digest {
    /// Of a whole upload, as the phone sent it.
    pub fn of(upload: &[u8]) -> Self {
        let hash = Hash::of_parts(&[b"tally upload digest v1\n", upload]);
        Self(*hash.0.first_chunk().expect("a hash is longer"))
    }
}

impl Proof {
    /// As much as the log at `checkpoint` bears out.
    pub fn check(&self, query: &Query, checkpoint: &Checkpoint) -> Result<Shown, Unproven> {
        let ProvenEntry { index, entry, proof } = &self.close;
        verify_inclusion(&Hash::leaf(entry), *index, proof, checkpoint).or(Err(Unproven))?;
        let Ok(Entry::Close(close)) = decode(entry) else { return Err(Unproven) };
        let is_listed = match close.closing {
            _ if (close.key, close.slots) != (query.key, Slots::starting(query.slot, 1)) => None,
            Closing::Frozen { uploads: 0, .. } => Some(false),
            Closing::Frozen { mark, .. } => self.excerpt.as_ref().and_then(|it| it.lists(mark, query)),
            Closing::Lost | Closing::Unused => None,
        };
        if is_listed.ok_or(Unproven)? {
            return Ok(Shown::Verdict(Verdict::Saved));
        }
        if *index <= query.since {
            return Ok(Shown::Verdict(Verdict::Refused));
        }
        let closes_it = |entry: &Bytes| matches!(decode(entry), Ok(Entry::Close(it)) if it.key == query.key && it.slots.contains(query.slot));
        match self.before.end(query.since, checkpoint)? {
            _ if self.before.entries.iter().any(closes_it) => Err(Unproven),
            since if since < *index => Ok(Shown::Part(Query { since, ..*query })),
            _ => Ok(Shown::Verdict(Verdict::Refused)),
        }
    }
}

impl Excerpt {
    /// Whether the count that has this `mark` has the upload. `None` if it shows neither.
    pub fn lists(&self, mark: Hash, query: &Query) -> Option<bool> {
        let is_named = Hash::of(&self.root) == mark && self.root.ends_with(&Hash::of(&self.index).0);
        let index = Index::decode(&self.index).ok().filter(|index| is_named && index.slot == query.slot)?;
        index.lists(query.digest, &self.leaf)
    }
}

impl fmt::Display for Query {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (key, digest) = (Hash::from(self.key), u128::from_be_bytes(self.digest.0));
        write!(f, "{key}/{}/{digest:032x}/{}/{}", self.slot.0, self.size, self.since)
    }
}

impl FromStr for Query {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let parse = || {
            let [key, slot, digest, size, since] = Vec::from_iter(text.split('/')).try_into().ok()?;
            Some(Self {
                key: key.parse::<Hash>().ok()?.into(),
                slot: Slot(slot.parse().ok()?),
                digest: Digest(u128::from_str_radix(digest, 16).ok()?.to_be_bytes()),
                size: size.parse().ok()?,
                since: since.parse().ok()?,
            })
        };
        parse().ok_or(Malformed("query"))
    }
}

#[cfg(test)]
mod tests;
