//! The issuer: it gives each account one blind token a day, and cannot recognise the token afterwards.
//!
//! A request's credential is checked by [`Accounts`], the request is written in the `register`, and only then is it
//! signed with the [`DayKey`]. The `calendar` takes the date from the witnesses, and gives the ledger each day's key a
//! week ahead. No log, metric or file names an account. See `docs/tokens.md`.

mod accounts;
mod calendar;
mod clerk;
mod config;
mod counter;
mod day_key;
mod register;
mod rsa;
mod server;

pub use accounts::{Accounts, credential};
pub use calendar::PUBLISH_AHEAD;
pub use config::Config;
pub use day_key::DayKey;
pub use server::run;
