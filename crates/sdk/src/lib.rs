//! Tally for apps in Kotlin, Swift and Python: the `phone` crate with files, a clock and UniFFI bindings.
//!
//! The app opens one [`Tally`], gives it a folder and [`Https`], and wakes it once a day. See `docs/sdk.md`.
//! The comments on exported items become the bindings' documentation.

mod check_in;
mod error;
mod folder;
mod history;
mod https;
mod models;
mod schedule;
mod tally;

pub use check_in::{CheckIn, Outcome};
pub use error::TallyError;
pub use history::{Build, Delivery, Job, Upload};
pub use https::{Https, HttpsError, Request, Response};
pub use models::Model;
pub use schedule::{seconds_until_next_check_in, seconds_until_retry};
pub use tally::{Action, Tally, Value};

uniffi::setup_scaffolding!();
