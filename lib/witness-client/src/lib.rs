//! The clients of a [`Witness`], which cosigns the log's checkpoints, and of a [`Keeper`], which remembers what the log,
//! the groups and the issuer leave with it. Their servers share the messages here, and `witness` and `keeper` list the routes.

mod endpoint;
mod entries;
mod keeper;
mod log_key;
mod pace;
mod report;
mod setup;
mod stock;
pub mod watermarks;
mod witness;

pub use entries::{AcceptorState, AddEntries, Held, MAX_PAGE_BYTES, PAGE_ENTRIES, Proven, is_entry_length};
pub use keeper::{Keeper, MAX_ISSUER_BYTES, MAX_ISSUER_FILES, Seat};
pub use log_key::{Ballot, LogKey, Proposal, is_from_the_issuer, is_from_the_log};
pub use report::Report;
pub use setup::{DiskProblems, Joining, KeeperSetup, MountKeeper};
pub use stock::StockWitness;
use transport::{CallError, Problem};
pub use watermarks::{Watermark, WatermarkKey, WatermarkWriter};
pub use witness::{Cosignature, Heard, Status, Witness};

/// Why a witness or a keeper gave no usable answer. One of them may lie, so none of these is proof of anything.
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
