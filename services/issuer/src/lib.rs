//! The issuer: it gives each account one blind token for each run of days, and cannot recognise the token afterwards.
//!
//! A request's credential is checked by [`Accounts`], the `desk` commits its line to the register at the keepers, and only then is it
//! signed with the [`RunKey`]. The `calendar` takes the date from the witnesses, and gives the ledger each run's key
//! well ahead. No log, metric or file names an account. See `docs/tokens.md`.

mod accounts;
mod archive;
mod calendar;
mod clerk;
mod config;
mod contents;
mod continuity;
mod counter;
mod desk;
mod import;
mod journal;
mod line;
mod peers;
mod rsa;
mod run_key;
mod server;
mod signing;

pub use accounts::{Accounts, credential};
pub use calendar::days_published_ahead;
pub use config::{Config, KeeperCredential, RegisterConfig, WitnessLink};
pub use contents::Contents;
pub use journal::contents_in;
pub use run_key::RunKey;
pub use server::run;

/// How many characters of a keeper's error are shown.
const MAX_QUOTED: usize = 200;
