//! What the ledger remembers besides its entries. The second register keeps the last value. No I/O.

use bytes::Bytes;
use protocol::{decode, encode};
use serde::{Deserialize, Serialize};
use tlog::{Checkpoint, Hash, Witnessed};

use super::quotas::Quotas;

const VERSION: u8 = 1;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    /// The checkpoint that is served.
    pub published: Option<Published>,
    /// A time that the operator says has come, or zero.
    pub confirmed: u64,
    pub quotas: Quotas,
    /// How many values the register has had.
    pub serial: u64,
}

/// A witnessed checkpoint. One proposer verified it, and the others take its word.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Published {
    pub note: String,
    pub size: u64,
    pub time: u64,
    /// The same, less any lead that the witnesses had over the leader's reckoning.
    pub reckoned: u64,
    pub root: Hash,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Unreadable {
    #[error("the ledger's head has version {0}, and this program knows only {VERSION}: run a newer release")]
    Newer(u8),
    #[error("the ledger's head is malformed")]
    Malformed,
}

impl Head {
    /// Of two heads, the later has the greater. The serial alone would not do, since keepers may forget it.
    pub fn order(&self) -> (u64, u64, u64) {
        let (size, time) = self.published.as_ref().map_or((0, 0), |it| (it.size, it.time));
        (size, time, self.serial)
    }

    pub fn to_bytes(&self) -> Bytes {
        encode(&(VERSION, self)).into()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Unreadable> {
        match bytes.split_first() {
            Some((&VERSION, rest)) => decode(rest).or(Err(Unreadable::Malformed)),
            Some((&version, _)) if version > VERSION => Err(Unreadable::Newer(version)),
            _ => Err(Unreadable::Malformed),
        }
    }
}

impl Published {
    pub fn of(witnessed: &Witnessed, reckoned: u64) -> Self {
        let Checkpoint { size, root, .. } = *witnessed.checkpoint();
        Self { note: witnessed.note().to_owned(), size, time: witnessed.time(), reckoned, root }
    }
}
