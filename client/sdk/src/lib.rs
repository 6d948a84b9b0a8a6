//! Tally for apps in Kotlin, Swift and Python: the `phone` crate with files, a clock and UniFFI bindings.
//!
//! The app opens one [`Tally`], records to it, and calls its daily work when told to. See `docs/sdk.md`. The comments on
//! exported items become the bindings' documentation. The folders `kotlin` and `python` add [`Https`] to those bindings.

mod check_in;
mod daily_work;
mod deployment;
mod download;
mod error;
mod folder;
mod history;
mod https;
mod limit;
#[cfg(test)]
mod lives;
mod models;
mod public_text;
mod queue;
mod recording;
#[cfg(test)]
mod released;
mod schedule;
mod session;
mod shared_run;
mod store;
mod tally;
#[cfg(test)]
mod test_app;
mod timetable;
mod vault;
mod verification;
mod withdrawals;

// The phone's tests' operator.
#[cfg(test)]
#[allow(dead_code, reason = "the phone's own tests use the rest")]
#[path = "../../phone/tests/phone/issuer.rs"]
mod issuer;
#[cfg(test)]
#[allow(dead_code, reason = "the phone's own tests use the rest")]
#[path = "../../phone/tests/phone/world.rs"]
mod world;

pub use check_in::{CheckIn, Outcome};
pub use daily_work::DailyWork;
pub use deployment::{Deployment, deployment_files};
pub use error::TallyError;
pub use history::{Build, Delivery, Job, Upload};
pub use https::{Https, HttpsError, Request, Response};
pub use limit::Cancellation;
pub use models::Model;
pub use queue::{RecordingError, RecordingErrorKind};
pub use recording::{Action, Row, Value};
pub use schedule::{seconds_until_next_check_in, seconds_until_retry};
pub use tally::Tally;
pub use vault::{Vault, VaultError, vault_in_folder};
pub use verification::{EndorsedBuild, OfferedJob, Verification};

uniffi::setup_scaffolding!();
