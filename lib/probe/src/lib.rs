//! When a slot has had its grace. No I/O.
//!
//! A phone that could not get its upload in must have an hour in which it can. Nobody reasons about why it might not. Once a minute
//! a *prober* does what a phone does: it reads a view, and sends each group a *probe* that looks like an upload. A group that could
//! have opened such an upload gives the [`ANSWER`] once it has committed something.
//!
//! A group's *floor* passes a slot when one prober has had 55 answers while phones were shown the next slot, or else 62, which span
//! a whole hour, while they were shown any later ones. The slot is then
//! [due](first_not_due) an hour after its end, and without the floor a day after. See `journal/probes.md`.

mod floor;
mod message;
mod target;

pub use floor::{Answers, Pace, first_not_due};
pub use message::{ANSWER, is_probe, probe};
pub use target::{Target, groups_to_probe};

/// `GET` this, a slash and a group's number, from one ledger replica: the group's floor by that replica's probes, as a `Slot`.
pub const FLOOR_PATH: &str = "/v1/floor";
