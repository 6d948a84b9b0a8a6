//! Checks a deployment from outside, trusting only the [`Trust`](protocol::Trust) and the
//! [`Endorsers`](protocol::Endorsers) that phones carry.
//!
//! An [`Auditor`] reads the log's static files and the public blobs from a [`Source`], which may be a front, a
//! cache or a copy. It holds the log against the checkpoint in its [`Memory`] and against what the witnesses say,
//! and gives a [`Report`].
//! `docs/auditing.md` lists each check.

mod admission;
mod auditor;
mod closes;
mod endorsements;
mod evidence;
mod exposure;
mod finding;
mod memory;
mod report;
mod review;
mod source;
mod tiles;
mod witnesses;

pub use ::admission::spending::{Loss, Spending};
pub use auditor::Auditor;
pub use endorsements::{Endorser, FormerEndorser};
pub use evidence::proves_fork;
pub use exposure::Reader;
pub use finding::{Error, Fault, Finding};
pub use memory::Memory;
pub use report::{JobAccount, Report, worst_loss_with_renewals};
pub use review::{Review, Reviewed};
pub use source::Source;
pub use witnesses::WitnessAnswer;
