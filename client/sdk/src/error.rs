//! What the SDK throws.

use std::io;

use phone::StorageError;

/// Why a call failed. The message says what to do.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum TallyError {
    /// The app was built with something other than a deployment's public files.
    #[error("{0}")]
    Deployment(String),
    /// The app was built with something other than a deployment's `schema.toml`.
    #[error("this is not a deployment's public/schema.toml: {0}")]
    Schema(String),
    /// A test asked what was recorded, and something could not be. Only calls whose names begin with `test` throw this.
    #[error("{0}")]
    Recording(String),
    /// The folder is open already, here or in another process.
    #[error("Tally's folder is open already; open it once, in one process, and after any fork")]
    InUse,
    /// A file cannot be read or written. The call can be repeated.
    #[error("{0}")]
    Storage(String),
    /// Both copies of the checkpoint are lost, and Tally will not guess what it has seen.
    #[error("{0}")]
    Damaged(String),
    /// Another version of Tally wrote the folder. It is left as it is, so do not delete it: update the app.
    #[error("{0}")]
    UnknownFormat(String),
    /// There is no model that the ledger vouches for.
    #[error("{0}")]
    Model(String),
    /// There is no preview, because the ledger could not be read or verified, or the user has not opted in.
    #[error("{0}")]
    Unverified(String),
}

impl From<StorageError> for TallyError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Failed(..) => Self::Storage(error.to_string()),
            StorageError::UnknownFormat(_) => Self::UnknownFormat(error.to_string()),
            StorageError::Damaged(_) => Self::Damaged(error.to_string()),
        }
    }
}

impl From<io::Error> for TallyError {
    fn from(error: io::Error) -> Self {
        Self::Storage(format!("Tally's folder cannot be read or written: {error}"))
    }
}
