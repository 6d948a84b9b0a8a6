//! All that passes between the enclave and its host. Nothing that the host says is trusted, and nothing that it is told
//! depends on a phone's counts, until the ledger has charged a release.
//!
//! A host also runs earlier builds, and a variant is encoded by its place. So new ones go last, and one that is deleted leaves
//! its place reserved.

use std::collections::{BTreeMap, BTreeSet};

use attest::ChipCertificate;
use bytes::Bytes;
use protocol::{
    Day, Endorsement, GroupId, Hash, Header, LogUpdate, PublicKey, Receipt, ReleaseEntry, Slot, Slots,
};
use serde::{Deserialize, Deserializer, Serialize};

/// The only [`Setup::group`] that an enclave takes. It serves every shard.
pub const NODES: GroupId = GroupId(u32::MAX);
/// The state with which an enclave is born. It counts nothing, and all other states share its catalog.
pub const LOG: StateId = 0;
/// The first byte of a checkpoint's **root**. Then comes the [`Sealed`] manifest, and then whatever the host likes.
/// The root's hash is the `mark` of the closes that it stands for.
pub const ROOT_VERSION: u8 = 1;
/// The same, once a slot of its day has been passed over. The fields are alike, but the day's last checkpoint is then the one that
/// was logged last, and earlier releases would take that of the last slot.
pub const UNORDERED_ROOT_VERSION: u8 = 2;

/// The host's first message. It is answered with [`Started`].
#[derive(Serialize, Deserialize)]
pub struct Setup {
    /// It must be [`NODES`].
    pub group: GroupId,
    /// What [`Request::SaveKeyring`] last returned on this machine, if anything.
    pub keyring: Option<Bytes>,
    /// The endorsements of this machine's chip, which peers will ask for.
    pub chip_endorsements: Vec<Endorsement>,
}

/// What an enclave says of itself when it starts.
#[derive(Clone, Serialize, Deserialize)]
pub struct Started {
    /// Its build, as the chip measured it.
    pub measurement: Hash,
    /// Its chip's certificate.
    pub certificate: ChipCertificate,
    /// Drawn at random by this process, which opens no upload until it has a time that is newer than this nonce.
    pub nonce: Hash,
    /// Whether it could unseal [`Setup::keyring`]. If not, it has begun an empty one.
    pub kept_keyring: bool,
    /// Earlier hosts expect these bytes.
    pub reserved: [Reserved; 32],
}

/// A zero, where earlier releases had a value.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Reserved(u8);

/// The host's name for one of the enclave's states.
pub type StateId = u64;

/// What the host may ask. Each variant says what it is answered with, if that is more than `()`. Reserved ones are refused.
#[derive(Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each field is explained with its variant")]
pub enum Request {
    /// Answered with a [`KeyringSummary`].
    DescribeKeyring,
    /// Draws a sealing key, labelled with this day. Answered with its [`SealingKeyId`].
    GenerateSealingKey(Day),
    Reserved2,
    /// Answered with the `Key` entry, terms and quote, for an upload key in the keyring.
    QuoteKey(PublicKey),
    /// Answered with the keyring sealed to the chip, and its summary.
    SaveKeyring(Reserved),
    /// From now on, shows peers these endorsements of its chip.
    ShowEndorsements(Vec<Endorsement>),
    /// Accepts an attested connection from the same build, and sends it the keys of the days for which its chip is endorsed.
    GiveKeys,
    /// Makes such a connection, and adds to the keyring what it lacks.
    TakeKeys,

    Reserved8,
    /// Forgets a state.
    DropState(StateId),
    Reserved10,
    Reserved11,
    Reserved12,
    Reserved13,
    Reserved14,
    Reserved15,
    Reserved16,
    /// Shows a loaded state one of its sealed chunks of ids. It counts nothing until it has been shown them all.
    IndexChunk(StateId, Hash, Bytes),
    /// Says that these chunks are on the host's disk, so that they need not stay in memory.
    ChunksStored(StateId, BTreeSet<Hash>),
    Reserved19,

    /// Accepts an attested connection, and sends it a partial aggregate if the build at its other end may read that.
    GivePartial(StateId, PartialId),
    /// Gathers a release's partial aggregates, and draws its noise. Answered with its entry, and its numbers [`Sealed`].
    PrepareRelease {
        state: StateId,
        job: Hash,
        slots: Slots,
        sort_memory_bytes: usize,
    },
    /// Answered with the blob that the entry names, if the ledger has charged that very entry.
    Reveal(StateId, ReleaseEntry, Sealed),
    Reserved23,

    /// Takes in the ledger's next entries, for every state, if the witnesses cosigned them.
    FollowLog(LogUpdate),
    /// Draws an upload key for `slots`, which this build and `readers` may read, and its secrets. Answered with its `KeyTerms`.
    GenerateShardKey {
        shard: GroupId,
        slots: Slots,
        readers: BTreeSet<Hash>,
    },
    /// Drops these sealing keys from the keyring.
    EraseSecrets(BTreeSet<SealingKeyId>),
    /// Opens the `uploads` that are for one of `keys`, and seals the records of those from `first_slot` on.
    /// Answered with [`Sections`].
    OpenSections {
        keys: BTreeSet<PublicKey>,
        first_slot: Slot,
        uploads: Vec<Bytes>,
    },
    /// Makes a state from a checkpoint's [root](ROOT_VERSION), and the parts that it names.
    /// With no root it makes an empty one, whose mark is all zeros.
    Load(StateId, Option<Bytes>),
    /// Counts sealed sections, in order. Answered with [`Uses`]. After a refusal, the state may hold some of them.
    CountSections(StateId, Vec<(Header, Bytes)>),
    /// Closes some slots, captures the state, and gives the host its parts, by [`Ask::Listed`] and [`Ask::Store`].
    /// Answered with the [`Sealed`] manifest.
    Checkpoint {
        state: StateId,
        secret: SealingKeyId,
        close: Vec<(PublicKey, Slot)>,
    },
    /// Erases the secrets of the counts that no release needs any more, by the enclave's own log. Answered with a map from each
    /// checkpoints' secret to the first day whose releases' counts it can still open. The keyring is worth saving if that changes.
    EraseReleasedCounts,
    /// Answered with the highest version of a root that it can load.
    DescribeRoots,
    /// Seals a section again, with only the uploads that are marked `true`. Answered with its bytes.
    ThinSection(Header, Bytes, Vec<bool>),
}

/// What the enclave says while it works on a request.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// It needs something from the host before it can go on.
    Ask(Ask),
    /// The encoded answer, or why there is none.
    Done(Result<Bytes, Refusal>),
}

/// What the enclave may ask of its host. Each variant says what it wants back, if that is more than `()`.
#[derive(Serialize, Deserialize)]
pub enum Ask {
    /// Send these TLS records to the peer.
    Send(Bytes),
    /// Wants the peer's next bytes. None at all means that the connection has ended.
    Receive,
    /// Find an enclave that holds this partial aggregate, other than those that have been tried. Wants its [`Source`].
    Connect(PartialId),
    /// Wants a sealed chunk of cells, from a node that holds the key.
    Chunk(PublicKey, Hash),
    /// A sort is about to store at most about this many bytes. The host may give up if it has no room for them.
    Room(u64),
    /// Store a sealed tile of a sort, at this place.
    WriteTile(usize, Bytes),
    /// Wants the tile at this place.
    ReadTile(usize),
    /// The state is captured, and these are its parts. Wants the place of the first part that the host lacks.
    Listed(Vec<PartName>),
    /// Store the next part. Wants the place of the next that the host lacks. Only chunks can be skipped.
    Store(Bytes),
    /// It is never asked.
    Reserved9,
    /// Wants the next of a checkpoint's parts that is not a chunk.
    Part,
    /// Wants the [`SealingKeyId`] to use now.
    SealingKey,
}

/// Where a partial aggregate is to be had.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Source {
    /// It is taken for [`Self::Nowhere`].
    Reserved0,
    /// From the peer that the host has just connected to.
    Peer,
    /// Nowhere, at present.
    Nowhere,
    /// In one of this enclave's states.
    In(StateId),
}

/// Why a request has no answer. It never depends on a phone's counts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The enclave has no time that is newer than its own start.
    #[error("the enclave has not been shown a fresh time yet")]
    NotFresh,
    /// Something sealed does not open: it was altered, or its key is not in the keyring.
    #[error("the enclave cannot unseal {0}")]
    Unsealing(String),
    /// Anything else, in words.
    #[error("{0}")]
    Other(String),
}

/// Names a sealing key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SealingKeyId {
    /// The day for which the host had it drawn. See [`Self::last_day`].
    pub day: Day,
    /// Tells it from others of that day.
    pub random: [u8; 16],
}

/// A message that any enclave can open whose keyring has `key`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sealed {
    /// The sealing key.
    pub key: SealingKeyId,
    /// The ciphertext.
    pub bytes: Bytes,
}

/// What is public about a keyring.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyringSummary {
    /// Its sealing keys.
    pub sealing_keys: BTreeSet<SealingKeyId>,
    /// Its upload keys.
    pub upload_keys: BTreeSet<PublicKey>,
    /// The latest witnessed time that it knows of. Upload keys expire by this time.
    pub time: u64,
    /// Whether that time is newer than the start of this process.
    pub is_fresh: bool,
    /// The upload keys that it will not open with yet, each with a nonce. It will once it has read that nonce in the
    /// ledger, or has had the key from a peer that opens with it.
    pub stale: BTreeMap<PublicKey, Hash>,
}

/// A batch of uploads that have been opened.
#[derive(Serialize, Deserialize)]
pub struct Sections {
    /// One for each upload. Those that are in a section say `Retry`.
    pub outcomes: Vec<protocol::service::Outcome>,
    /// The uploads that passed every check.
    pub sections: Vec<OpenedSection>,
    /// How many this process has found too late. Those that share a token count as one.
    pub late_uploads: u64,
    /// For each section, those of its uploads. An earlier build's answer ends before this, and an earlier host does not read it.
    #[serde(deserialize_with = "unless_absent")]
    pub tags: Vec<Vec<Tag>>,
}

/// A keyed hash of what an upload spends: its token's nullifier, or else its id. Uploads to one key share it if they share that.
pub type Tag = [u8; 8];

fn unless_absent<'de, D: Deserializer<'de>>(rest: D) -> Result<Vec<Vec<Tag>>, D::Error> {
    Ok(Vec::deserialize(rest).unwrap_or_default())
}

/// Some uploads that share a header.
#[derive(Serialize, Deserialize)]
pub struct OpenedSection {
    /// What they had in the clear.
    pub header: Header,
    /// Each one's place in the batch, and its receipts.
    pub uploads: Vec<(usize, Receipts)>,
    /// Their records, unless they are late.
    pub sealed: Option<Bytes>,
}

/// All that a phone can be told of one upload. Only the host can know which is true, so it chooses.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Receipts {
    /// It counts once.
    pub saved: Receipt,
    /// It does not count, and never will.
    pub not_counted: Receipt,
    /// It is late, and nobody can tell whether an earlier copy was counted.
    pub closed: Receipt,
}

/// What some sections held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uses {
    /// Uploads that were counted: the day's first with each token, or with each id if they need no token.
    pub first: u64,
    /// The others.
    pub repeats: u64,
}

/// What a part of a checkpoint is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum PartName {
    /// One that every checkpoint writes afresh, so that the host cannot see whether it has changed.
    Mutable,
    /// An immutable chunk of ids.
    Ids(Hash),
    /// An immutable chunk of a large job's cells.
    Cells(Hash),
}

/// Names a partial aggregate: one upload key's exact counts for one release.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialId {
    /// The upload key.
    pub key: PublicKey,
    /// The release's job.
    pub job: Hash,
    /// The release's slots.
    pub slots: Slots,
}

impl SealingKeyId {
    /// The secret that seals the sections of the upload key `key`, whose slots are on `day`.
    pub fn of_batches(key: &PublicKey, day: Day) -> Self {
        Self::of(b"btch", key, day)
    }

    /// The secret that travels with that key for sealing checkpoints. It outlives the other.
    pub fn of_checkpoints(key: &PublicKey, day: Day) -> Self {
        Self::of(b"ckpt", key, day)
    }

    fn of(kind: &[u8; 4], key: &PublicKey, day: Day) -> Self {
        let random = *[&key.0[..12], kind].concat().first_chunk().expect("there are 16 bytes");
        Self { day: Day(day.0.saturating_sub(1)), random }
    }

    /// The last day whose uploads may be sealed under it, in any form, and so the day through which a chip must be
    /// endorsed to hold it. It is the day after its own, so that nothing waits for the next key at midnight.
    pub fn last_day(self) -> Day {
        Day(self.day.0.saturating_add(1))
    }

    pub(crate) fn require_for(self, day: Day) -> Result<(), Refusal> {
        let too_old =
            || Refusal::because(format!("a sealing key of day {} is too old for day {}", self.day.0, day.0));
        (day <= self.last_day()).then_some(()).ok_or_else(too_old)
    }
}

impl Refusal {
    pub(crate) fn because(why: impl ToString) -> Self {
        Self::Other(why.to_string())
    }
}
