//! Tally for apps in Kotlin, Swift and Python: the `phone` crate with files, a clock and UniFFI bindings.
//!
//! The app opens one [`Tally`], records to it, and calls its daily work when told to. See `docs/sdk.md`. The comments on
//! exported items become the bindings' documentation. The folders `kotlin`, `swift` and `python` add [`Https`] to those bindings.
//! As WebAssembly it is driven by the TypeScript in the folder `web` instead.
#![cfg_attr(
    target_family = "wasm",
    allow(dead_code, reason = "a page has no use for some of what it shares with apps")
)]

mod changes;
mod deployment;
mod device;
mod error;
mod history;
mod public_text;
mod run;
mod schedule;
mod shared_run;
mod standing;
mod steps;
mod tasks;
mod timetable;
mod verification;

// With files and threads.
#[cfg(unix)]
mod app;
#[cfg(unix)]
mod check_in;
#[cfg(unix)]
mod daily_work;
#[cfg(unix)]
mod download;
#[cfg(unix)]
mod folder;
#[cfg(unix)]
mod https;
#[cfg(unix)]
mod limit;
#[cfg(unix)]
mod models;
#[cfg(unix)]
mod queue;
#[cfg(unix)]
mod recording;
#[cfg(unix)]
mod session;
#[cfg(unix)]
mod store;
#[cfg(unix)]
mod tally;
#[cfg(unix)]
mod vault;
#[cfg(unix)]
mod withdrawals;

// With neither.
#[cfg(target_family = "wasm")]
#[path = "web/folder.rs"]
mod folder;
#[cfg(any(target_family = "wasm", test))]
mod page_clock;
#[cfg(target_family = "wasm")]
mod web;

#[cfg(test)]
mod lives;
#[cfg(test)]
mod released;
#[cfg(test)]
mod test_app;

// The phone's tests' operator.
#[cfg(test)]
#[allow(dead_code, reason = "the phone's own tests use the rest")]
#[path = "../../phone/tests/phone/issuer.rs"]
mod issuer;
#[cfg(test)]
#[allow(dead_code, reason = "the phone's own tests use the rest")]
#[path = "../../phone/tests/phone/world.rs"]
mod world;

pub use changes::Action;
pub use deployment::{Deployment, deployment_files};
pub use error::TallyError;
pub use history::{Build, Delivery, Job, Upload};
pub use run::DailyWork;
pub use schedule::{seconds_until_next_check_in, seconds_until_retry};
pub use steps::{CheckIn, Outcome};
pub use verification::{EndorsedBuild, OfferedJob, Verification};
#[cfg(unix)]
pub use {
    https::{Https, HttpsError, Request, Response},
    limit::{Cancellation, await_stopped_requests},
    models::Model,
    queue::{RecordingError, RecordingErrorKind},
    recording::{Row, Value},
    tally::Tally,
    vault::{Vault, VaultError, vault_in_folder},
};

uniffi::setup_scaffolding!();
