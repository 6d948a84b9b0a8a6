//! A register is a growing list that four or six keepers hold, by Paxos. One kind serves segments, the ledger and the issuer.

mod keys;
mod message;
mod names;
mod wire;

pub use keys::{Keys, PublicKey, Signature, Signed};
pub use message::{Answer, Outcome, Page, Request, Span, Stamp, State, Status, Summary};
pub use names::{Ballot, End, Horizon, MAX_SEATS, Name, Owner, ProcessId, Seats, Vote};
pub use wire::{DecodeError, MAX_ENTRY_BYTES, Message};
