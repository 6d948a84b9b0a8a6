//! A *segment* is a hash chain of one node's batches. Stores hold the batches, keepers hold how far it has got, and the
//! ledger holds where it begins and ends. Nothing here does I/O.

mod batch;
mod listing;
mod names;
mod records;
mod replay;

pub use batch::{Batch, BatchError, Digest, MAX_BATCH_BYTES, Section};
pub use listing::Listing;
pub use names::{BatchName, NodeId, Purpose, SegmentId};
pub use records::{Open, Record, Round, RoundError};
pub use register::{Ballot, End, ProcessId, Vote};
pub use replay::{Contents, Seal, Segment, Segments};
