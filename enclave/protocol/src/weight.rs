//! How an offer shares uploads among its keys.

use std::{fmt, num::NonZeroU8, str::FromStr};

use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::GroupId;

/// From 1 to 255, in one byte. A key gets the share of uploads that its weight is of its offer's total.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Weight(NonZeroU8);

/// One place in an offer's lineup: a key, or a [vacancy](Self::vacant).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferedKey {
    /// The id of its entry.
    pub id: Hash,
    /// Its share.
    pub weight: Weight,
}

/// The place of the key that `lot` falls to: of each run of as many lots as the weights add up to, every key in turn
/// takes its weight. `None` if there are no keys.
///
/// An offer's weights add up to less than 2^19, so a uniform lot gives each share to within 2^-45 of itself.
pub fn pick(keys: &[OfferedKey], lot: u64) -> Option<usize> {
    let weights = || keys.iter().map(|key| u64::from(key.weight.get()));
    let (lot, mut taken) = (lot.checked_rem(weights().sum())?, 0);
    weights().position(|weight| {
        taken += weight;
        lot < taken
    })
}

impl OfferedKey {
    /// The place of a `group` that has left a day. No token may move within a day, so the place keeps its share of the
    /// lots, and those get no key. Its id is 28 zero bytes and then the group's number, which is no entry's hash.
    pub fn vacant(group: GroupId, weight: Weight) -> Self {
        let mut id = Hash::default();
        id.0[28..].copy_from_slice(&group.0.to_be_bytes());
        Self { id, weight }
    }

    /// The group that has left this place, if it is vacant.
    pub fn vacated_by(&self) -> Option<GroupId> {
        let (zeros, group) = self.id.0.split_last_chunk()?;
        (zeros == [0; 28]).then(|| GroupId(u32::from_be_bytes(*group)))
    }
}

impl Weight {
    /// `None` for 0.
    pub fn new(weight: u8) -> Option<Self> {
        NonZeroU8::new(weight).map(Self)
    }

    /// Never 0.
    pub fn get(self) -> u8 {
        self.0.get()
    }
}

impl Default for Weight {
    /// 50, so that another group can differ by a fiftieth, or take five times as much.
    fn default() -> Self {
        Self::new(50).expect("it is not 0")
    }
}

impl FromStr for Weight {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self).map_err(|_| "a weight is a whole number from 1 to 255")
    }
}

impl fmt::Display for Weight {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl From<Hash> for OfferedKey {
    /// With the default weight.
    fn from(id: Hash) -> Self {
        Self { id, weight: Weight::default() }
    }
}
