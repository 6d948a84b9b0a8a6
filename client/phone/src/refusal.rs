//! Why a check-in ended without a receipt, and what the app does about it.

use protocol::{EndorsementError, JobError, KeyError, OfferError, Unendorsed};
use tlog::{Hash, NoteError};

use crate::StorageError;

/// Why a check-in, a refresh or a fetch of tokens stopped. None of it depends on what the phone counted, and
/// nothing counted is lost by it.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("the user has opted out, or has yet to opt in")]
    OptedOut,
    #[error("the phone has already sealed an upload today")]
    DayUsed,
    #[error("the run was stopped, and the next one carries on")]
    Stopped,
    #[error("the front did not answer")]
    Unreachable,
    #[error("the upload has no receipt yet; the next check-in sends it again")]
    Unanswered,
    #[error("the answer to the upload is not a genuine receipt; the next check-in sends it again")]
    ForgedReceipt,
    #[error("the front's answer is malformed")]
    Malformed,
    #[error("the ledger's checkpoint is refused: {0}")]
    Unwitnessed(#[from] NoteError),
    #[error("the ledger's checkpoint is older than one that the phone has seen")]
    Older,
    #[error("the ledger's checkpoint is {hours} hours behind the phone's clock")]
    Stale { hours: u64 },
    #[error("the ledger's checkpoint is {hours} hours ahead of the phone's clock")]
    Early { hours: u64 },
    #[error("the ledger's checkpoint is not proven to extend the phone's; the phone kept both")]
    Inconsistent,
    #[error("the log has signed two histories; the phone kept the proof")]
    Fork,
    #[error("{0} was not shown to be in the ledger")]
    NotLogged(Hash),
    #[error("the offer is not for the present hour")]
    OutOfDate,
    #[error("the ledger has closed the present hour as lost, so an upload would not count")]
    SlotLost,
    #[error("the offer has no usable gateway key, and this phone uploads only through a relay")]
    NoGateway,
    #[error(transparent)]
    BadOffer(#[from] OfferError),
    #[error(transparent)]
    BadKey(#[from] KeyError),
    #[error("an endorsement in the offer is refused: {0}")]
    BadEndorsement(#[from] EndorsementError),
    #[error("too few of the app's endorsers vouch for what would read the upload: {0}")]
    Unendorsed(#[from] Unendorsed),
    #[error("a job in the offer is refused: {0}")]
    BadJob(#[from] JobError),
    #[error("the phone has no token for today; fetch tokens, and check in at another time")]
    NoToken,
    #[error("the group that takes this phone's token today has been taken out of service")]
    NoGroup,
    #[error("the issuer did not give every token that was asked for")]
    Unissued,
    #[error("the issuer's answer is no signature under the key that the ledger names")]
    ForgedToken,
    #[error("the ledger has named two issuer keys for one day")]
    IssuerKeyChanged,
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the responses do not answer the phone's last requests; begin a new check-in")]
    OutOfStep,
}

/// What the app does after a [`Refusal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice {
    /// Accidents cause this. Check in again after a growing, random pause.
    Retry,
    /// There is nothing to do until the next scheduled check-in.
    Wait,
    /// An honest operator never causes this. Tell the app's maker, with any
    /// [`evidence`](crate::Phone::evidence), and wait for the next scheduled check-in.
    Report,
}

impl Refusal {
    /// A short name that will not change, for metrics and reports.
    pub fn code(&self) -> &'static str {
        self.class().0
    }

    /// What to do next.
    pub fn advice(&self) -> Advice {
        self.class().1
    }

    fn class(&self) -> (&'static str, Advice) {
        use Advice::{Report, Retry, Wait};
        match self {
            Self::OptedOut => ("opted-out", Wait),
            Self::DayUsed => ("day-used", Wait),
            Self::NoGroup => ("no-group", Wait),
            Self::Stopped => ("stopped", Retry),
            Self::Unreachable => ("unreachable", Retry),
            Self::Unanswered => ("unanswered", Retry),
            Self::ForgedReceipt => ("forged-receipt", Retry),
            Self::Malformed => ("malformed", Retry),
            Self::Older => ("older", Retry),
            Self::Stale { .. } => ("stale", Retry),
            Self::Early { .. } => ("early", Retry),
            Self::OutOfDate | Self::SlotLost => ("out-of-date", Retry),
            Self::Storage(_) => ("storage", Retry),
            Self::OutOfStep => ("out-of-step", Retry),
            Self::NoToken => ("no-token", Retry),
            Self::Unissued => ("unissued", Retry),
            Self::ForgedToken => ("forged-token", Report),
            Self::IssuerKeyChanged => ("issuer-key-changed", Report),
            Self::Unwitnessed(_) => ("unwitnessed", Report),
            Self::Inconsistent => ("inconsistent", Report),
            Self::NoGateway => ("no-gateway", Report),
            Self::Fork => ("fork", Report),
            Self::NotLogged(_) => ("not-logged", Report),
            Self::BadOffer(OfferError::UnloggedReader(_)) => ("unlogged-build", Report),
            Self::BadOffer(_) => ("bad-offer", Report),
            Self::BadKey(_) => ("bad-key", Report),
            Self::BadEndorsement(_) => ("bad-endorsement", Report),
            Self::Unendorsed(_) => ("unendorsed", Report),
            Self::BadJob(_) => ("bad-job", Report),
        }
    }
}
