//! The phone's side of Tally. No I/O: the app supplies the network, the [`Storage`] and the clock.
//!
//! A [`Phone`] records [`Warning`]s. Once a day it checks in: it verifies the ledger and an aggregator's
//! attestation, seals one upload for all jobs, and sends those same bytes until it gets a receipt. If that says that
//! the upload did not count, the next day's carries its events.
//!
//! ```
//! use phone::{Columns, Config, MemoryStorage, Outcome, Phone, Refusal, Request, Step, Warning};
//!
//! # fn https(_: &Request) -> Option<bytes::Bytes> { None }
//! fn one_day(config: Config, now: u64) -> Result<Outcome, Refusal> {
//!     let mut phone = Phone::open(config, MemoryStorage::default())?;
//!     phone.opt_in()?; // once the user has agreed
//!     phone.describe(Columns::default().name("region", "PT"))?;
//!     let warning = phone.record(Warning::new(Columns::default().integer("model_version", 2)))?;
//!     phone.record_action(warning, phone::Action::Blocked)?;
//!
//!     let mut step = phone.check_in(now)?;
//!     loop {
//!         match step {
//!             Step::Send(requests) => step = phone.resume(requests.iter().map(https).collect())?,
//!             Step::Done(outcome) => return Ok(outcome),
//!         }
//!     }
//! }
//! ```
//!
//! The app must check in on a schedule that does not depend on what it recorded, and also when it recorded
//! nothing: the operator sees who uploads when. At another time of day it calls [`Phone::fetch_tokens`].
//! For the same reason, a real phone's steps take fixed times, so they may block for a few seconds.

mod agenda;
mod arm;
mod attachments;
mod blinding;
mod cache;
mod change;
mod change_log;
mod check_in;
mod config;
mod count;
pub mod coverage;
mod disclosure;
mod effort;
mod endorsements;
mod event;
mod evidence;
mod facts;
mod head;
mod inquiry;
mod issuing;
mod known;
mod limits;
mod list;
mod meter;
mod metering;
mod migration;
mod model;
mod outline;
mod pace;
mod padding;
mod parity;
mod phone;
mod price;
mod reading;
mod recovery;
mod refusal;
mod relayed;
mod request;
mod rows;
mod schema;
mod sequences;
mod state;
mod storage;
mod tables;
mod tokens;
mod trial;
mod upload;
mod validation;
mod vault;

pub use arm::Candidate;
pub use blinding::{Blinding, Token};
pub use change::Change;
pub use check_in::{Outcome, Step};
pub use config::Config;
pub use disclosure::{Answer, Cohort, Disclosure, PaddedDisclosure};
pub use effort::{effort, work};
pub use event::{
    Action, Columns, Event, HOURS_AGO, MAX_COLUMNS_BYTES, MAX_HOURS_AGO, MAX_WARNINGS, MAX_WARNINGS_BYTES,
    RECENT_HOURS, WARNINGS_RECENT, WARNINGS_SEEN, Warning, WarningId,
};
pub use evidence::{Evidence, Finding};
pub use facts::Facts;
pub use issuing::TokenOrder;
pub use limits::{Excess, Limits};
pub use meter::{Admitted, HeldBack, MAX_ACCOUNTS, Meter};
pub use model::{CheckedModel, ModelError};
pub use pace::{Clock, Cutoff, counting_time};
pub use phone::Phone;
pub use price::{Squares, Tariff};
pub use protocol::Verdict;
pub use question::{CHECK_INS, Expr, Question, Value, WARNINGS, sentence};
pub use reading::MAX_OFFER_BYTES;
pub use refusal::{Advice, Refusal};
pub use request::{Destination, MAX_LIST_BYTES, MAX_VIEW_BYTES, Request, Response};
pub use rows::HOURS_TO_ACT;
pub use schema::{Column, Frequency, Schema, SchemaError, Subject, Table, UPLOADS, Values};
pub use sequences::MAX_SEQUENCES;
pub use storage::{File, MemoryStorage, Place, Storage, StorageError};
pub use tokens::Stock;
pub use upload::Fate;
pub use validation::ColumnError;

fn random<const N: usize>() -> zeroize::Zeroizing<[u8; N]> {
    let mut bytes = zeroize::Zeroizing::new([0; N]);
    aws_lc_rs::rand::fill(&mut *bytes).expect("the system has randomness");
    bytes
}

/// As `collect`, which would add a sort of 4 KB to every app for each place that calls it.
fn map_of<K: Ord, V>(entries: impl Iterator<Item = (K, V)>) -> std::collections::BTreeMap<K, V> {
    let mut map = std::collections::BTreeMap::new();
    map.extend(entries);
    map
}
