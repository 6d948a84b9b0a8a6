//! The client of a [`Witness`], which cosigns the log's checkpoints, and what witnesses, keepers and their callers share.
//! The crates `witness` and `keeper` list the routes, and `register` has the client of a keeper's registers.

mod chunks;
mod endpoint;
mod issuer_key;
mod keeper;
mod log_key;
mod pace;
mod report;
mod setup;
mod stock;
mod witness;

pub use chunks::{
    ChunkFolder, ChunkName, MAX_CHUNK_BYTES, MAX_SHELF_BYTES, Manifest, NO_ISSUER, NO_SUCH_CHUNK, Shelf,
};
pub use issuer_key::IssuerCertificate;
pub use keeper::{MAX_ISSUER_BYTES, MAX_ISSUER_FILES, Seat};
pub use log_key::{LogKey, is_from_the_issuer, is_from_the_log};
pub use report::Report;
pub use setup::{DiskProblems, KeeperSetup, MountKeeper};
pub use stock::StockWitness;
use transport::{CallError, Problem};
pub use witness::{Cosignature, Heard, Status, Witness};

/// Why a witness gave no usable answer. It may lie, so none of these is proof of anything.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// No answer came. Try again.
    #[error(transparent)]
    Call(#[from] CallError),
    /// It said no: 503 while it starts, or 422 to what it takes for a fork.
    #[error(transparent)]
    Refused(#[from] Problem),
    /// It wants a checkpoint that extends a larger tree than ours.
    #[error("the witness knows of a tree of size {0}, which is larger than ours")]
    Ahead(u64),
    /// The caller could not give the proof that it wants.
    #[error("we have no consistency proof from size {0}")]
    NoProof(u64),
    /// It went on asking for proofs: it restarted meanwhile, or its peers hold another tree.
    #[error("the witness was not convinced by proofs from the sizes {0:?}")]
    Unconvinced(Vec<u64>),
    /// The answer was malformed, forged or replayed.
    #[error("its answer is not valid: {0}")]
    BadAnswer(String),
}

fn bad_answer(error: impl ToString) -> Error {
    Error::BadAnswer(error.to_string())
}
