//! A register is a growing list that four or six keepers hold, by Paxos. One kind serves segments, the ledger and the issuer.
//!
//! **An end that was committed is part of whatever any later caller finds**, as long as no more than one site's keepers are bad
//! at a time, or two keepers are empty. A keeper is bad while it lies, and from when its disk goes back until it has caught up.
//! No clock or timeout plays any part in that. See `journal/register.md`.
//!
//! | | With no I/O | Over HTTP |
//! |---|---|---|
//! | A keeper | [`Keeper`], and its [`Change`]s | [`Server`], and its [`Disk`] |
//! | A caller | A [`Caller`] becomes a [`TakeOver`], a [`Leader`] or a [`Read`] | [`Keepers`] gives each a [`Driver`] |
//!
//! ```no_run
//! # async fn example(seats: &[register::Seat], seed: &[u8; 32]) -> anyhow::Result<()> {
//! use register::{Keepers, Name, Owner};
//!
//! let keepers = Keepers::of_owner(seats, Owner::Ledger, seed)?;
//! let mut taking = keepers.take_over(keepers.caller(Name::Log));
//! taking.won().await?;
//! let mut leader = taking.into_leader();
//! leader.machine.append("an entry".into())?;
//! let end = leader.commit().await?;
//! # Ok(()) }
//! ```

mod call;
mod caller;
mod client;
mod disk;
mod keeper;
mod keys;
mod leader;
mod lineage;
mod link;
mod list;
mod message;
#[cfg(test)]
mod model;
mod names;
mod read;
mod server;
mod stored;
mod succession;
mod survey;
mod take_over;
mod wire;

pub use call::{Call, Machine};
pub use caller::{Caller, Refusal};
pub use client::{BadSeats, Driver, Keepers, NoAnswer, Seat, VACANT};
pub use disk::{Condition, Disk, Draft, OpenError};
pub use keeper::Keeper;
pub use keys::{Keys, PublicKey, Scheme, Signature, Signed};
pub use leader::{Leader, TooLong};
pub use lineage::{Ancestry, Lineage};
pub use list::{Archive, List};
pub use message::{Answer, Outcome, Page, Request, Span, Stamp, State, Status, Summary};
pub use names::{Ballot, End, Horizon, MAX_SEATS, Name, Owner, ProcessId, Seats, Vote};
pub use read::Read;
pub use server::{Server, Setup};
pub use stored::{Change, Stored};
pub use succession::{Succession, Successor};
pub use survey::Found;
pub use take_over::TakeOver;
pub use wire::{DecodeError, MAX_ENTRY_BYTES, MAX_REGISTERS, Message};
