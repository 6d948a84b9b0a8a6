//! What endorsers, the operator and readers of releases do with [endorsements](protocol::Endorsement). No I/O.
//!
//! The check that phones make is in `protocol`. Nothing here is needed inside an enclave.

mod choice;
mod compilers;
mod expiry;
mod named;
mod release;
mod signer;

pub use choice::{choose, to_show_peers};
pub use compilers::compilers_of;
pub use expiry::{WARN_BELOW_DAYS, days_endorsed, first_to_expire};
pub use named::{NamedSigners, USUAL_QUORUM, had_quorum};
pub use release::{CheckedRelease, QuotedRelease, ReleaseError, require_endorsed_for};
pub use signer::{RENEW_AFTER_DAYS, Signer, TRIAL_PREFIX, policy_of};
