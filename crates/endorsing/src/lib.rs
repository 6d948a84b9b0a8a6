//! What endorsers and the operator do with [endorsements](protocol::Endorsement). No I/O.
//!
//! The check that phones make is in `protocol`. Nothing here is needed inside an enclave.

mod signer;

pub use signer::{RENEW_AFTER_DAYS, Signer, policy_of};
