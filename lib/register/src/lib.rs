//! A register is a growing list that four or six keepers hold, by Paxos. One kind serves segments, the ledger and the issuer.

mod call;
mod caller;
mod keeper;
mod keys;
mod leader;
mod list;
mod message;
mod names;
mod read;
mod stored;
mod survey;
mod take_over;
mod wire;

pub use call::{Call, Machine};
pub use caller::{Caller, Refusal};
pub use keeper::Keeper;
pub use keys::{Keys, PublicKey, Signature, Signed};
pub use leader::{Leader, TooLong};
pub use list::List;
pub use message::{Answer, Outcome, Page, Request, Span, Stamp, State, Status, Summary};
pub use names::{Ballot, End, Horizon, MAX_SEATS, Name, Owner, ProcessId, Seats, Vote};
pub use read::Read;
pub use stored::{Change, Stored};
pub use survey::Found;
pub use take_over::TakeOver;
pub use wire::{DecodeError, MAX_ENTRY_BYTES, Message};
