//! A *segment* is a hash chain of one node's batches. Stores hold the batches, keepers hold how far it has got, and the
//! ledger holds where it begins and ends. Nothing here does I/O.
//!
//! > Every acknowledged batch lies within its segment's seal, unless two keepers **and** a quorum of stores have
//! > forgotten it. Even then, a seal that lacks a marked batch is known to be lost.
//!
//! A node runs one [`Writer`]. It decides when to start three machines which have no clock, and on which alone that
//! promise rests: an [`Opener`], an [`Appender`] and a [`Sealer`]. [`Segments`] replays the ledger's [`Record`]s, and
//! tells a counter what a slot holds. `lib/segment/README.md` gives the argument.

mod appender;
mod batch;
mod call;
mod copies;
mod listing;
mod names;
mod opener;
mod outline;
mod reading;
mod records;
mod replay;
mod sealer;
mod writer;

pub use appender::{AppendError, Appender};
pub use batch::{Batch, BatchError, Digest, MAX_BATCH_BYTES, Section};
pub use call::{Call, Machine, Reply, Request};
pub use listing::Listing;
pub use names::{BatchName, NodeId, Purpose, SegmentId};
pub use opener::{Opener, Placement};
pub use outline::{Outline, Outlines};
pub use reading::{Excerpt, Reading};
pub use records::{Open, Record, Round, RoundError};
pub use register::{Ballot, End, ProcessId, Vote};
pub use replay::{Contents, Seal, Segment, Segments};
pub use sealer::Sealer;
pub use writer::{Fate, Timing, Writer};
