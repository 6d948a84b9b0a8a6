//! Judges a run of Tally from the clients' side alone. It shares no code with the system that it judges.

pub mod history;
mod judgement;

use std::io;

pub use judgement::{Finding, Judgement, Promise};

/// Judges a history against the promises.
pub fn judge(mut events: impl Iterator<Item = io::Result<history::Event>>) -> io::Result<Judgement> {
    events.try_for_each(|event| event.map(drop))?;
    Ok(Judgement { promises: Vec::new(), gaps: vec!["nothing was checked".to_owned()] })
}
