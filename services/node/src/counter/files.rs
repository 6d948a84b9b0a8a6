//! What counters keep in the stores, and under which labels. No I/O. `services/node/README.md` gives the formats.

use aggregator::api::{PartName, ROOT_VERSION, Sealed, UNORDERED_ROOT_VERSION};
use bytes::Bytes;
use protocol::{Day, GroupId, Hash, ReleaseEntry, Slot, Slots, decode, encode};
use segment::Digest;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use store::FileName;

/// A list of digests is cut into pages of 1 MiB, so that a late retry reads only one.
const DIGESTS_PER_PAGE: usize = 1 << 16;
const DRAFT_VERSION: u8 = 1;

/// What a file is. A new format gets a new label, and a node neither copies nor deletes what it does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Label {
    /// A [`Root`].
    Root { shard: GroupId, day: Day },
    /// Something that the count of `slot` stored, and that a root names.
    Part { shard: GroupId, slot: Slot, kind: Kind },
    /// A release's sealed numbers, which hash to `numbers` once revealed.
    Draft { job: Hash, slots: Slots, numbers: Hash },
    /// The same as revealed, for a ledger that loses them. The release ended before `end`.
    Numbers { end: Slot },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    /// A piece of the list of the parts that each checkpoint seals afresh.
    Mutable,
    /// The enclave's chunk of ids with this name.
    Ids(Hash),
    /// Its chunk of a large job's cells.
    Cells(Hash),
    /// A page of the slot's sorted digests, of which this is the first.
    Digests(Digest),
}

/// Names a checkpoint, by what its closes say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(super) struct RootName {
    pub shard: GroupId,
    pub day: Day,
    pub mark: Hash,
}

/// A shard's counts of one day up to `slot`, and the digests of that slot. Its hash is the mark of the slot's closes, and of
/// those of the slots after it that have no uploads.
#[derive(Serialize, Deserialize)]
pub(super) struct Root {
    /// The enclave reads this far.
    pub manifest: Sealed,
    pub shard: GroupId,
    pub slot: Slot,
    /// Those of each kind are in order.
    pub parts: Vec<Part>,
    /// Whether a slot of its day has been passed over. Its version says so.
    #[serde(skip)]
    pub is_unordered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Part {
    /// Whose count stored it. A chunk is stored once, for all the day's later checkpoints.
    pub slot: Slot,
    pub kind: Kind,
    pub hash: Hash,
}

/// Why a file that has the right hash cannot be used. Neither is a loss.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum Unreadable {
    #[error("a stored file has version {0}, which this program does not know: run a newer release")]
    Newer(u8),
    #[error("a stored file is not what its label says")]
    Malformed,
}

impl Label {
    pub fn of(name: &FileName) -> Option<Self> {
        decode(&name.label).ok()
    }

    pub fn of_draft(entry: &ReleaseEntry) -> Self {
        Self::Draft { job: entry.job, slots: entry.slots, numbers: entry.numbers }
    }

    pub fn with_hash(self, hash: Hash) -> FileName {
        FileName { label: encode(&self).into(), hash }
    }
}

/// The shard whose checkpoint or digests a store's file holds, if it holds any.
pub fn shard_of(name: &FileName) -> Option<GroupId> {
    match Label::of(name)? {
        Label::Root { shard, .. } | Label::Part { shard, .. } => Some(shard),
        Label::Draft { .. } | Label::Numbers { .. } => None,
    }
}

/// Whether a store's file holds a release's numbers that are still sealed. Its label does not say whose they are.
pub fn is_draft(name: &FileName) -> bool {
    matches!(Label::of(name), Some(Label::Draft { .. }))
}

impl Kind {
    pub fn of(name: PartName) -> Self {
        match name {
            PartName::Mutable => Self::Mutable,
            PartName::Ids(name) => Self::Ids(name),
            PartName::Cells(name) => Self::Cells(name),
        }
    }

    pub fn chunk(self) -> Option<Hash> {
        match self {
            Self::Ids(name) | Self::Cells(name) => Some(name),
            Self::Mutable | Self::Digests(_) => None,
        }
    }
}

impl RootName {
    pub fn file(self) -> FileName {
        Label::Root { shard: self.shard, day: self.day }.with_hash(self.mark)
    }
}

impl Part {
    pub fn file(self, shard: GroupId) -> FileName {
        Label::Part { shard, slot: self.slot, kind: self.kind }.with_hash(self.hash)
    }
}

impl Root {
    pub fn encode(&self) -> Bytes {
        encode(&(if self.is_unordered { UNORDERED_ROOT_VERSION } else { ROOT_VERSION }, self)).into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        match bytes.starts_with(&[ROOT_VERSION]) {
            true => decode_version(ROOT_VERSION, bytes),
            false => Ok(Self { is_unordered: true, ..decode_version(UNORDERED_ROOT_VERSION, bytes)? }),
        }
    }

    /// The only page that can hold `digest`.
    pub fn page_of(&self, digest: Digest) -> Option<Part> {
        self.parts.iter().copied().rfind(|part| matches!(part.kind, Kind::Digests(first) if first <= digest))
    }
}

pub(super) fn numbers_of(entry: &ReleaseEntry) -> FileName {
    Label::Numbers { end: entry.slots.end }.with_hash(entry.numbers)
}

/// The hash of the numbers that `file` holds, sealed or revealed.
pub(super) fn numbers_in(file: &FileName) -> Option<Hash> {
    match Label::of(file)? {
        Label::Draft { numbers, .. } => Some(numbers),
        Label::Numbers { .. } => Some(file.hash),
        Label::Root { .. } | Label::Part { .. } => None,
    }
}

pub(super) fn encode_draft(sealed: &Sealed) -> Bytes {
    encode(&(DRAFT_VERSION, sealed)).into()
}

pub(super) fn decode_draft(bytes: &[u8]) -> Result<Sealed, Unreadable> {
    decode_version(DRAFT_VERSION, bytes)
}

/// Sorts `digests`, drops repeats, and cuts them into pages.
pub(super) fn pages(mut digests: Vec<Digest>) -> Vec<(Kind, Bytes)> {
    digests.sort_unstable_by_key(|digest| u128::from_be_bytes(digest.0));
    digests.dedup();
    let page = |digests: &[Digest]| {
        (Kind::Digests(digests[0]), Vec::from_iter(digests.iter().map(|it| it.0)).into_flattened().into())
    };
    digests.chunks(DIGESTS_PER_PAGE).map(page).collect()
}

pub(super) fn page_holds(page: &[u8], digest: Digest) -> bool {
    page.as_chunks().0.binary_search(&digest.0).is_ok()
}

fn decode_version<T: Serialize + DeserializeOwned>(known: u8, bytes: &[u8]) -> Result<T, Unreadable> {
    match bytes.split_first() {
        Some((&version, fields)) if version == known => decode(fields).or(Err(Unreadable::Malformed)),
        Some((&version, _)) if version > known => Err(Unreadable::Newer(version)),
        _ => Err(Unreadable::Malformed),
    }
}
