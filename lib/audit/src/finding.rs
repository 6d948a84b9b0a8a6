//! What an audit can find, and why one can end early.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Something that an honest, working deployment never shows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{fault}: {detail}")]
pub struct Finding {
    /// What kind of thing.
    pub fault: Fault,
    /// The place in the log of the entry at fault, if one is.
    pub entry: Option<u64>,
    /// For people. It may quote the operator.
    pub detail: String,
}

/// The kinds of [`Finding`]. Each is written as a short code that will not change. Saved audits go by their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// The checkpoint lacks the log's signature or the witnesses' quorum.
    Unwitnessed,
    /// No quorum has cosigned the checkpoint for as long as phones accept one.
    Stale,
    /// A file that the checkpoint or an entry calls for is not served.
    Missing,
    /// A tile or a bundle of entries is not of the checkpoint's tree.
    ForgedTile,
    /// The log has signed two histories.
    Fork,
    /// The log is shorter than it was.
    Rollback,
    /// The witnesses have cosigned entries that the operator does not show.
    Withheld,
    /// Too few witnesses confirm that nothing is withheld. By itself this is no verdict, and it is listed only beside
    /// other findings.
    Undecided,
    /// A blob does not have the hash that names it.
    SwappedBlob,
    /// An offer sends uploads to a build that is not published.
    UnloggedBuild,
    /// An offer sends uploads to a build or a chip that too few endorsers vouch for.
    Unendorsed,
    /// Phones accept an offer that has no effect for those who replay the log.
    HiddenOffer,
    /// A key's quote or terms are false.
    BadKey,
    /// Offers name two issuer keys for one day, or leave out one that was named before.
    IssuerKeyChanged,
    /// One day's offers name more than two gateway keys.
    GatewayKeys,
    /// Any other entry that phones would refuse.
    BadEntry,
    /// A release is not the one that the log was charged for.
    UnloggedRelease,
    /// No endorsed build produced a release.
    UnattestedRelease,
    /// Two closes give one slot different counts.
    SecondClose,
}

/// Why an audit gave no report.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// What was served cannot be believed, so there is nothing to report on.
    #[error(transparent)]
    Caught(#[from] Finding),
    /// No verdict: the server did not answer, or said to try later.
    #[error("{0}")]
    Unreachable(String),
    /// No verdict: something is wrong on the auditor's side.
    #[error("{0}")]
    Local(String),
}

impl Fault {
    /// Its code.
    pub fn code(self) -> &'static str {
        match self {
            Self::Unwitnessed => "unwitnessed",
            Self::Stale => "stale",
            Self::Missing => "missing",
            Self::ForgedTile => "forged-tile",
            Self::Fork => "fork",
            Self::Rollback => "rollback",
            Self::Withheld => "withheld",
            Self::Undecided => "undecided",
            Self::SwappedBlob => "swapped-blob",
            Self::UnloggedBuild => "unlogged-build",
            Self::Unendorsed => "unendorsed",
            Self::HiddenOffer => "hidden-offer",
            Self::BadKey => "bad-key",
            Self::IssuerKeyChanged => "issuer-key-changed",
            Self::GatewayKeys => "gateway-keys",
            Self::BadEntry => "bad-entry",
            Self::UnloggedRelease => "unlogged-release",
            Self::UnattestedRelease => "unattested-release",
            Self::SecondClose => "second-close",
        }
    }

    pub(crate) fn because(self, detail: impl ToString) -> Finding {
        Finding { fault: self, entry: None, detail: detail.to_string() }
    }
}

impl Finding {
    pub(crate) fn at(self, entry: u64) -> Self {
        Self { entry: Some(entry), ..self }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.code())
    }
}
