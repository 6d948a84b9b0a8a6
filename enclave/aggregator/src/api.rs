//! All that passes between the enclave and its host. Nothing that the host says is trusted, and nothing that it is told
//! depends on a phone's counts, until the ledger has charged a release.

use std::collections::{BTreeMap, BTreeSet};

use attest::ChipCertificate;
use bytes::Bytes;
use protocol::{Day, Endorsement, GroupId, Hash, LogUpdate, PublicKey, ReleaseEntry, Slot, Slots};
use serde::{Deserialize, Serialize};

/// The host's first message. It is answered with [`Started`].
#[derive(Serialize, Deserialize)]
pub struct Setup {
    /// The group that this replica belongs to. It only keeps an honest host from mixing up two groups' keys.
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
    /// A key for the host's own files. It belongs to the keyring, so that a disk which has lost its keyring counts as empty.
    pub host_key: [u8; 32],
}

/// The host's name for one of the enclave's states.
pub type StateId = u64;

/// What the host may ask. Each variant says what it is answered with, if that is more than `()`.
#[derive(Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each field is explained with its variant")]
pub enum Request {
    /// Answered with a [`KeyringSummary`].
    DescribeKeyring,
    /// Draws a sealing key, labelled with this day. Answered with its [`SealingKeyId`].
    GenerateSealingKey(Day),
    /// Draws an upload key for `slots`, which this build and `readers` may read. Answered with its `KeyTerms`.
    GenerateUploadKey { slots: Slots, readers: BTreeSet<Hash> },
    /// Answered with the `Key` entry, terms and quote, for an upload key in the keyring.
    QuoteKey(PublicKey),
    /// Drops the sealing keys of earlier days than this. Answered with the keyring sealed to the chip, and its summary.
    SaveKeyring { drop_before: Day },
    /// From now on, shows peers these endorsements of its chip.
    ShowEndorsements(Vec<Endorsement>),
    /// Accepts an attested connection from the same build, and sends it the keys of the days for which its chip is endorsed.
    GiveKeys,
    /// Makes such a connection, and adds to the keyring what it lacks.
    TakeKeys,

    /// Makes an empty state.
    NewState(StateId),
    /// Forgets a state.
    DropState(StateId),
    /// Takes in the ledger's next entries, if the witnesses cosigned them. Answered with a [`StateSummary`].
    Follow(StateId, LogUpdate),
    /// Stops counting for `slots`, and forgets the ids of the days before `forget_before`. It also counts some of the
    /// records that were left waiting by this or an earlier close. Answered with a [`StateSummary`].
    Close { state: StateId, slots: Vec<(PublicKey, Slot)>, forget_before: Option<Day> },

    /// Opens the `uploads` that are for one of `keys`, and seals their records under `sealing_key`. It changes nothing.
    /// Answered with [`Opened`].
    Open { state: StateId, keys: BTreeSet<PublicKey>, sealing_key: SealingKeyId, uploads: Vec<Bytes> },
    /// Counts one of [`Opened::commands`]. Answered with [`Counted`].
    Count(StateId, Sealed),
    /// Takes [`Opened::receipt_keys`], and the verdicts on each of its commands that has any.
    /// Answered with a list of receipts, each with its upload's place in the batch.
    WriteReceipts { receipt_keys: Bytes, verdicts: Vec<Option<Sealed>> },

    /// Captures a state and gives the host its parts, by [`Ask::Listed`] and [`Ask::Store`]. Answered with the manifest.
    Snapshot(StateId, SealingKeyId),
    /// Makes a state from a manifest, and the parts that it names. Answered with a [`StateSummary`].
    Restore(StateId, Sealed),
    /// Shows a restored state one of its sealed chunks of ids. It counts nothing until it has been shown them all.
    IndexChunk(StateId, Hash, Bytes),
    /// Says that these chunks are on the host's disk, so that they need not stay in memory.
    ChunksStored(StateId, BTreeSet<Hash>),
    /// Answered with the sealed chunk, if it is one of cells and still in memory.
    SealChunk(StateId, Hash),

    /// Accepts an attested connection, and sends it a partial aggregate if the build at its other end may read that.
    GivePartial(StateId, PartialId),
    /// Gathers a release's partial aggregates, and draws its noise. Answered with its entry, and its numbers [`Sealed`].
    PrepareRelease { state: StateId, job: Hash, slots: Slots, sort_memory_bytes: usize },
    /// Answered with the blob that the entry names, if the ledger has charged that very entry.
    Reveal(StateId, ReleaseEntry, Sealed),

    // A host also runs older builds, which know the requests above by their places. So new ones go last.
    /// Says which uploads of one of [`Opened::commands`] a state had counted when their slots closed. It changes nothing.
    /// Answered with [`Sealed`] verdicts, of which an upload for an open slot has none.
    LookUp(StateId, Sealed),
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
    /// Find a replica that holds this partial aggregate, other than those that have been tried. Wants its [`Source`].
    Connect(PartialId),
    /// Wants a sealed chunk of cells, from the group that holds the key.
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
    /// Wants the ledger's first entries, as many as this.
    Entries(u64),
    /// Wants the next of a snapshot's parts that is not a chunk.
    Part,
    /// Wants the [`SealingKeyId`] to use now.
    SealingKey,
}

/// Where a partial aggregate is to be had.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Source {
    /// In the state that is preparing the release.
    Here,
    /// From the peer that the host has just connected to.
    Peer,
    /// Nowhere, at present.
    Nowhere,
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

/// What is public about a state.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StateSummary {
    /// How many of the ledger's entries it holds.
    pub log_size: u64,
    /// How many uploads it remembers, of the days that it has not forgotten.
    pub remembered_ids: usize,
    /// How many it has found too late since it was made or restored. Those that share a token count as one.
    pub late_uploads: u64,
    /// Whether some closed slot has records that are not counted yet. Its releases wait for them.
    pub has_leftovers: bool,
    /// Whether the request made it drop chunks, whose files only the next snapshot will delete.
    pub dropped_chunks: bool,
}

/// A batch of uploads that has been opened.
#[derive(Serialize, Deserialize)]
pub struct Opened {
    /// One for each upload. Those that are left to count say `Retry`, until they have a receipt.
    pub outcomes: Vec<protocol::service::Outcome>,
    /// What counts those, in as many pieces as it takes to keep each pause short.
    pub commands: Vec<Sealed>,
    /// The upload keys that they are for.
    pub keys: BTreeSet<PublicKey>,
    /// The keys to their receipts, sealed to this process.
    pub receipt_keys: Bytes,
}

/// The result of counting one command.
#[derive(Serialize, Deserialize)]
pub struct Counted {
    /// Each upload's verdict, sealed together with the command's hash.
    pub verdicts: Sealed,
    /// How many uploads were new, for each open slot that was sent any.
    pub new_uploads: Vec<(PublicKey, Slot, usize)>,
    /// The state afterwards.
    pub summary: StateSummary,
}

/// What a part of a snapshot is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum PartName {
    /// One that every snapshot writes afresh, so that the host cannot see whether it has changed.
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
