//! Why a store says no.

use std::io::{self, ErrorKind};

use segment::BatchError;
use transport::{Problem, StatusCode};

/// A store's refusal. None of them harms what is already stored.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("the store's disk is full: free some space on it, or make it larger")]
    Full,
    #[error("too much is waiting for the store's disk: try again later")]
    Busy,
    #[error("the store takes at most {limit} bytes in one piece")]
    TooLarge { limit: usize },
    #[error("the store already has other bytes under that name")]
    Conflict,
    #[error("the bytes do not have the hash that they were sent under")]
    WrongHash,
    #[error("the store's copy is damaged: fetch it from another store, and put it here again")]
    Damaged,
    #[error(transparent)]
    Unusable(#[from] BatchError),
    #[error("the store's disk failed: {0}")]
    Failed(String),
}

impl Error {
    pub(crate) fn demand_at_most(limit: usize, bytes: &[u8]) -> Result<(), Self> {
        if bytes.len() <= limit { Ok(()) } else { Err(Self::TooLarge { limit }) }
    }

    pub(crate) fn stopped() -> Self {
        Self::Failed("its thread has stopped".into())
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        anyhow::Error::from(error).into()
    }
}

impl From<anyhow::Error> for Error {
    fn from(error: anyhow::Error) -> Self {
        match error.downcast_ref().map(io::Error::kind) {
            Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => Self::Full,
            _ => Self::Failed(format!("{error:#}")),
        }
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let (status, code) = match error {
            Error::Full => (StatusCode::INSUFFICIENT_STORAGE, "disk_full"),
            Error::Busy => (StatusCode::SERVICE_UNAVAILABLE, "busy"),
            Error::TooLarge { .. } => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Error::Conflict => (StatusCode::CONFLICT, "conflict"),
            Error::WrongHash => (StatusCode::BAD_REQUEST, "wrong_hash"),
            Error::Damaged => (StatusCode::SERVICE_UNAVAILABLE, "damaged"),
            Error::Unusable(_) => (StatusCode::CONFLICT, "unusable"),
            Error::Failed(_) => (StatusCode::SERVICE_UNAVAILABLE, "disk_failed"),
        };
        Self::new(status, code, error)
    }
}
