//! A verdict that needs no key. No I/O.
//!
//! Aggregators' hosts keep a [`List`] of the [`Digest`]s of each closed slot's uploads. A phone that gets no receipt makes an
//! [`Inquiry`], and is given a [`Proof`] from that list. The proof leads to an entry that no front or relay may log, so neither
//! can make a phone count its events twice. See `journal/verdicts-without-a-key.md`.

mod inquiry;
mod list;

use protocol::{Day, Slot};
use serde::{Deserialize, Serialize};
use tlog::Hash;

pub use self::{
    inquiry::{Answer, Inquiry, MAX_ANSWER_BYTES, PATH},
    list::{Index, Indexer, List, Proof},
};

/// A slot's list is kept until the end of this many days after its own.
pub const DAYS_KEPT: u32 = 7;

/// Names an upload to a host, which cannot see its id. A retry has the same bytes, and so the same digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// Of a whole upload, as the phone sent it.
    pub fn of(upload: &[u8]) -> Self {
        let hash = Hash::of_parts(&[b"tally upload digest v1\n", upload]);
        Self(*hash.0.first_chunk().expect("a hash is longer"))
    }

    /// Its first four bytes, which say where it belongs in any list.
    pub fn prefix(self) -> u32 {
        u32::from_be_bytes(*self.0.first_chunk().expect("a digest is longer"))
    }
}

/// Whether the lists of `day` are still kept at this witnessed `time`.
pub fn are_kept(day: Day, time: u64) -> bool {
    Slot::at(time).day().0 <= day.0.saturating_add(DAYS_KEPT)
}
