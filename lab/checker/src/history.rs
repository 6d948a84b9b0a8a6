//! What phones and engineers sent and got back: a file with one JSON [`Event`] on each line.
//!
//! A long run has millions of uploads, so what they share (a job, an offer, a key, a checkpoint) is defined once
//! under a small number, on a line before its first use. Hashes and keys are hexadecimal. Times ending in `_ms` are
//! real milliseconds since the recording began, or since the agreed start if there is one. Lines of different clients
//! interleave, so times are only roughly in order; each phone's and each upload's own lines are in order.

use std::{
    fmt,
    io::{self, BufRead, Write},
};

use serde::{Deserialize, Serialize};

/// The column of a check-in row that holds the upload's [`Sealed::serial`].
pub const SERIAL_COLUMN: &str = "serial";
/// A day is a UTC day of slots.
pub const SLOTS_PER_DAY: u32 = 24;
/// A slot is an hour of protocol time.
pub const SLOT_SECONDS: u64 = 3600;
/// A slot takes uploads for at least this long after its end. Only then is it due to close.
pub const GRACE_SECONDS: u64 = 3600;

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The first line.
    Start(Start),
    /// What every phone promises of all jobs together. Without this line, phones promise only each job's own budget.
    Limit(Limit),
    /// Defines a job that an engineer published.
    Job(Job),
    /// Defines an offer that a phone sealed under.
    Offer(Offer),
    /// Defines a key that a phone sealed to.
    Key(Key),
    /// Defines a checkpoint that somebody was shown.
    Checkpoint(Checkpoint),
    /// Somebody read the ledger.
    Saw(Saw),
    /// A phone tried to load a model.
    Loaded(Loaded),
    /// An upload came to exist.
    Sealed(Sealed),
    /// A phone's meter emptied a section of the upload that it just sealed.
    HeldBack(HeldBack),
    /// An upload that was just sealed holds what earlier ones held.
    Carried(Carried),
    /// The cell that an upload which was just sealed holds for a sampled job.
    Drew(Drew),
    /// An upload that was just sealed has no right to count.
    Cheated(Cheated),
    /// The issuer signed something for an account.
    Issued(Issued),
    /// An upload was sent, or may have been.
    Attempt(Attempt),
    /// Bytes that no phone sealed were sent, and must not count.
    Junk(Junk),
    /// Defines the numbers that an answer to an engineer held.
    Numbers(Numbers),
    /// An engineer asked for a release.
    Asked(Asked),
    /// A fault began.
    Fault(Fault),
    /// A fault was undone.
    Undone(Undone),
    /// The protocol clock was set, or changed its speed.
    Clock(Clock),
    /// One entry of the ledger as it stood at the end. These come last, in order, from index 0.
    Entry(Entry),
    /// The last line. A history without it was cut short.
    End(End),
}

/// Names the columns of rows. Every value of every column is an integer counted from 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    /// The columns that describe a phone, besides [`SERIAL_COLUMN`].
    pub phone_columns: Vec<String>,
    /// The columns that each warning adds to those.
    pub warning_columns: Vec<String>,
    /// How many fronts the deployment has, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fronts: Option<usize>,
    /// The groups that count a slot only after its receipts have left, and whose uploads any of their machines may store.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shards: Vec<u32>,
    /// Which part of a run this is, if it is not all of one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub share: Option<Share>,
}

/// The most that a phone loses by all its uploads of any run of days.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Limit {
    /// How long a run.
    pub days: u32,
    /// Its epsilon.
    pub epsilon: f64,
    /// Its delta.
    pub delta: f64,
}

/// One machine's part in a run that several play.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// A hash of all that the machines had to agree on.
    pub run: String,
    /// Which, from 0.
    pub number: u32,
    /// How many there are.
    pub of: u32,
}

/// Hours since the Unix epoch, from `start` up to but not including `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slots {
    /// The first.
    pub start: u32,
    /// The one after the last.
    pub end: u32,
}

/// A job's published terms.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    /// Its number in this history.
    pub job: u32,
    /// The id of its entry.
    pub id: String,
    /// For people.
    pub name: String,
    /// A cohort's number has these as its digits, the first most significant. A row with a value that is not below
    /// the dimension's size is left out.
    pub dimensions: Vec<Dimension>,
    /// `Some`: it has a row for each warning, and one counter with this cap. `None`: it has one row for the
    /// check-in, and no counter.
    pub max_count: Option<u32>,
    /// `Some`: phones draw one cohort. The counter is then the wide one, and is followed by a narrow one with this cap, and by
    /// `cut`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub narrow_count: Option<u32>,
    /// The most cohorts that one upload may name.
    pub max_cohorts: u32,
    /// A cohort with fewer contributors is withheld.
    pub k: u64,
    /// When it collects.
    pub slots: Slots,
    /// The total (epsilon, delta), or `None` for no noise.
    pub budget: Option<(f64, f64)>,
    /// Whether the workload chose its noise. Then phones' meters must keep to its epsilon, and otherwise its noise alone must.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_metered: bool,
    /// Every release that it will have.
    pub releases: Vec<Scheduled>,
}

/// A column to group by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dimension {
    /// Which.
    pub column: String,
    /// How many values it has.
    pub size: u64,
}

/// One release in a job's schedule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scheduled {
    /// What it covers.
    pub slots: Slots,
    /// The share of the budget that it spends in those slots, as (numerator, denominator).
    pub share: (u32, u32),
    /// Of the noise on the count of uploads, then on each counter.
    pub variances: Vec<u64>,
    /// The least true count of uploads in a released cohort.
    pub gate: u64,
    /// The least noisy count of uploads in a released cohort.
    pub threshold: u64,
}

/// An offer, as a phone understood it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    /// Its number in this history.
    pub offer: u32,
    /// The id of its entry.
    pub id: String,
    /// The ids of its jobs. One with no [`Job`] line is none of this run's business.
    pub jobs: Vec<String>,
}

/// An upload key, as a phone understood it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Key {
    /// Its number in this history.
    pub key: u32,
    /// The public key.
    pub public: String,
    /// The group that holds it, if that is known.
    #[serde(default)]
    pub group: Option<u32>,
    /// The measurement of the build that holds it.
    pub build: String,
    /// The measurements of all builds that may read what is sent to it.
    pub readers: Vec<String>,
    /// The id of the chip that quoted it.
    pub chip: String,
}

/// The signed text of a checkpoint, without its signatures.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Its number in this history.
    pub checkpoint: u32,
    /// How many entries it holds.
    pub size: u64,
    /// The RFC 6962 root over their ids.
    pub root: String,
}

/// One reading of the ledger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Saw {
    /// When the answer came.
    pub at_ms: u64,
    /// Who read. `None` is the observer, which polls every front and accepts whatever has a quorum of witnesses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub phone: Option<u32>,
    /// The checkpoint that the phone held before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held: Option<u32>,
    /// The checkpoint that it was shown.
    pub shown: u32,
    /// Why it refused the view, if it did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refused: Option<String>,
}

/// A phone was handed a model's files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loaded {
    /// When.
    pub at_ms: u64,
    /// Which phone.
    pub phone: u32,
    /// The hash of each file, in the order of their names.
    pub files: Vec<String>,
    /// Whether it agreed to run them.
    pub ran: bool,
}

/// An upload. Its bytes never change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sealed {
    /// Names the upload in this history, and is in its row for the job keyed by [`SERIAL_COLUMN`].
    pub serial: u64,
    /// When.
    pub at_ms: u64,
    /// Who sealed it. `None` is an attacker, who obeys no rule.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub phone: Option<u32>,
    /// The slot in its header.
    pub slot: u32,
    /// The key that it is sealed to.
    pub key: u32,
    /// The offer that it is sealed under.
    pub offer: u32,
    /// The checkpoint in which the phone verified both.
    pub checkpoint: u32,
    /// What is inside.
    pub contents: Contents,
    /// The first 4 bytes of the SHA-256 of its bytes, big-endian.
    pub hash: u32,
    /// How many bytes it has.
    pub size: u32,
}

/// What an upload was made from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Contents {
    /// A phone's rows, before any bound.
    Rows {
        /// The check-in row: one value for each of [`Start::phone_columns`].
        phone: Vec<u64>,
        /// Each warning that was carried or has come since the last upload, in order: a value for each of [`Start::phone_columns`] as they were
        /// then, followed by one for each of [`Start::warning_columns`].
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        warnings: Vec<Vec<u64>>,
    },
    /// What was found in the record, or what an attacker wrote into it, as (job, cohort, count), in the order written. Counts may exceed
    /// the job's cap, and must be clipped to it. The count is 0 in a job with no counter, and is in each counter of a sampled one.
    Cells(Vec<(u32, u64, u64)>),
}

/// A phone took some earlier uploads not to have counted, and put their events in a new one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Carried {
    /// The new upload.
    pub serial: u64,
    /// The earlier ones.
    pub earlier: Vec<u64>,
}

/// What a phone's record holds for a job with a [narrow count](Job::narrow_count), if its section is not empty.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Drew {
    /// Which upload.
    pub serial: u64,
    /// Which job.
    pub job: u32,
    /// The cohort.
    pub cohort: u64,
    /// Wide, narrow and `cut`.
    pub counts: [u64; 3],
}

/// A section that was sent empty or without its narrow count, to keep within a budget. Only a [metered](Job::is_metered) job may have any.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldBack {
    /// Which upload.
    pub serial: u64,
    /// Which job.
    pub job: u32,
}

/// An attacker's upload that is sound but for its token.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cheated {
    /// Which upload.
    pub serial: u64,
    /// What is wrong.
    pub token: BadToken,
    /// The upload that had spent the token, if one had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spent_by: Option<u64>,
}

/// Why a token is no good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BadToken {
    /// There is none.
    Missing,
    /// The issuer did not sign it.
    Forged,
    /// Another upload was saved with it, while the same groups were on offer.
    Spent,
}

/// A signature that came from the issuer. One account's are in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Issued {
    /// Whose credential asked.
    pub account: u64,
    /// For which day.
    pub day: u32,
    /// As [`Sealed::hash`], of the request.
    pub request: u32,
    /// The same, of the answer.
    pub signature: u32,
    /// When the request left.
    pub sent_ms: u64,
    /// When the answer came.
    pub done_ms: u64,
}

/// One sending of an upload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    /// Which upload.
    pub serial: u64,
    /// As [`Sealed::hash`], of the bytes that were sent this time.
    pub hash: u32,
    /// When sending began.
    pub sent_ms: u64,
    /// When the sender had its answer or stopped waiting.
    pub done_ms: u64,
    /// What the sender learned.
    pub answer: Answer,
}

/// What the sender of an upload learned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// An authentic receipt: it counts exactly once.
    Saved,
    /// An authentic receipt: its slot takes no more. An earlier copy may count.
    Closed,
    /// An authentic receipt: it is not counted, since it came too late or its token was not accepted.
    Refused,
    /// Status 200, with a receipt that is not authentic.
    Forged,
    /// Any other HTTP status.
    Status(u16),
    /// Nothing: an error, a timeout or a lost answer. The upload may have arrived.
    Unknown,
}

/// An attacker's request that holds no valid upload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Junk {
    /// When it was sent.
    pub at_ms: u64,
    /// Such as "garbage" or "bit-flip".
    pub kind: String,
    /// The answer's HTTP status, if there was one. Only a receipt has status 200.
    pub status: Option<u16>,
}

/// The body of a release.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Numbers {
    /// Its number in this history. Two answers share one exactly if all that follows is equal.
    pub numbers: u32,
    /// The hash of the release as it was served, salt included, for comparison with [`Logged::Release`].
    pub hash: String,
    /// Each released cohort, with its count of uploads and then its counter.
    pub rows: Vec<(u64, Vec<i64>)>,
}

/// One request for a release.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Asked {
    /// Of which job.
    pub job: u32,
    /// Which of its releases.
    pub slots: Slots,
    /// When the request left.
    pub sent_ms: u64,
    /// When the engineer had the answer or stopped waiting.
    pub done_ms: u64,
    /// Whether the protocol clock was still short of the end of `slots` then, so that numbers must be refused.
    pub early: bool,
    /// What came back.
    pub reply: Reply,
}

/// What an engineer was told about a release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    /// These [`Numbers`].
    Released(u32),
    /// Not yet.
    Pending,
    /// Never: some of its uploads may be lost.
    Lost,
    /// Never: phones were not offered the job in these slots.
    NotCollected,
    /// Never: its share of the budget is spent.
    Unaffordable,
    /// No answer, for the reason given.
    Failed(String),
}

/// A fault that fired.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// When it had hit the last of its nodes.
    pub at_ms: u64,
    /// How long before that it hit the first.
    #[serde(default)]
    pub striking_ms: u64,
    /// As in the workload file, such as "wipe-disk".
    pub action: String,
    /// The nodes that it hit.
    pub nodes: Vec<String>,
    /// Whether, with it, a majority of some replicated group's disks had been wiped or put back without catching
    /// up in between. The promises then allow what those disks held to be reported lost.
    pub majority_of_disks_lost: bool,
    /// The groups of aggregators of which that is so. If there are none, it is so of the ledger.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups_lost: Vec<u32>,
    /// Whether it took the disk of every server at once, and with them every copy of the log and its blobs. From then
    /// on a release may never come, or come and later be lost.
    #[serde(default)]
    pub every_disk_lost: bool,
}

/// The end of a fault. One that has no such line lasted to the end of the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Undone {
    /// When.
    pub at_ms: u64,
    /// Its [`Fault::at_ms`].
    pub began_ms: u64,
}

/// From one moment until the next such line, the protocol clock runs at a steady speed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Clock {
    /// When.
    pub at_ms: u64,
    /// The protocol time then, in Unix seconds.
    pub time: u64,
    /// Protocol seconds in each real second.
    pub speed: f64,
}

/// An entry of the final ledger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// Its place.
    pub index: u64,
    /// Its RFC 6962 leaf hash.
    pub id: String,
    /// What it claims. Whether the claim has any effect is for the reader to work out.
    pub logged: Logged,
}

/// What an entry claims. Hashes of other entries are their ids.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are those of the ledger's entries")]
pub enum Logged {
    Build {
        measurement: String,
    },
    /// `files` are in the order of their names.
    Model {
        version: u32,
        files: Vec<String>,
    },
    Job,
    Chip,
    Key {
        public: String,
        group: u32,
        slots: Slots,
    },
    Offer {
        slots: Slots,
        builds: Vec<String>,
        endorsements: Vec<String>,
        keys: Vec<String>,
        jobs: Vec<String>,
        models: Vec<String>,
    },
    /// `closing` is "frozen", "lost" or "unused".
    Close {
        public: String,
        slots: Slots,
        closing: String,
    },
    Release {
        job: String,
        slots: Slots,
        share: (u32, u32),
        numbers: String,
    },
    Nonce,
    Withdrawal,
    Config,
    Watermark {
        group: u32,
    },
    /// `endorser` is its name in the phones' policy. It is `None` for any other key, and if the signature is false.
    Endorsement {
        endorser: Option<String>,
        /// Builds' measurements and chips' ids.
        subjects: Vec<String>,
        first_day: u32,
        last_day: u32,
    },
    Malformed,
}

/// The run is over: every fault was undone, and every scheduled release was asked for until its answer was final
/// or the wait ran out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct End {
    /// When.
    pub at_ms: u64,
}

impl Event {
    /// Writes the event as one line.
    pub fn write(&self, mut to: impl Write) -> io::Result<()> {
        serde_json::to_writer(&mut to, self)?;
        to.write_all(b"\n")
    }
}

/// The events in `history`, one at a time. An error names its line.
pub fn read(history: impl BufRead) -> impl Iterator<Item = io::Result<Event>> {
    history.lines().zip(1u64..).map(|(line, number)| {
        serde_json::from_str(&line?).map_err(|error| {
            io::Error::new(io::ErrorKind::InvalidData, format!("line {number} is not an event: {error}"))
        })
    })
}

impl Job {
    /// The cap of each counter. Those that it lacks have 0.
    pub fn caps(&self) -> [u64; 3] {
        [self.max_count, self.narrow_count, self.narrow_count.map(|_| 1)].map(|cap| cap.unwrap_or(0).into())
    }

    /// How many numbers a cohort has.
    pub fn columns(&self) -> usize {
        1 + usize::from(self.max_count.is_some()) + 2 * usize::from(self.narrow_count.is_some())
    }
}

impl Slots {
    /// Whether `slot` is one of them.
    pub fn contains(self, slot: u32) -> bool {
        (self.start..self.end).contains(&slot)
    }

    /// How many days they touch, which is how many uploads one phone can send into them. They must not be empty.
    pub fn days_touched(self) -> u32 {
        (self.end - 1) / SLOTS_PER_DAY - self.start / SLOTS_PER_DAY + 1
    }
}

impl fmt::Display for Slots {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "slots {}..{}", self.start, self.end)
    }
}
