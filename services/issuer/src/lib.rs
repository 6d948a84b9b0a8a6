//! The issuer: it gives each account one blind token for each run of days, and cannot recognise the token afterwards.
//!
//! A request's credential is checked by [`Accounts`], the request is appended to the `register` and its `copies`, and only then is it
//! signed with the [`RunKey`]. The `calendar` takes the date from the witnesses, and gives the ledger each run's key
//! well ahead. No log, metric or file names an account. See `docs/tokens.md`.

mod accounts;
mod calendar;
mod clerk;
mod config;
mod copies;
mod counter;
mod line;
mod register;
mod rsa;
mod run_key;
mod server;
mod signing;
mod tags;

pub use accounts::{Accounts, credential};
pub use calendar::days_published_ahead;
pub use config::{Config, KeeperCredential, WitnessLink};
pub use run_key::RunKey;
pub use server::run;
