//! Judges a run of Tally from the clients' side alone. It shares no code with the system that it judges.
//!
//! [`history`] is the record of a run, and [`judge`] holds it against the promises. `lab/checker/README.md` lists the
//! checks. [`shares`] makes one history of those that several machines wrote.

mod accuracy;
mod answers;
mod budget;
mod carrying;
mod closing;
mod comparison;
mod coordinator;
mod draws;
mod evidence;
mod fates;
mod findings;
pub mod history;
mod holding_back;
mod judgement;
mod ledger;
mod losses;
mod noise;
mod phones;
mod privacy_loss;
pub mod shares;
mod spending;
mod statistics;
mod tokens;
mod totals;

use std::io;

use crate::{
    evidence::Evidence, fates::Fate, findings::Findings, history::Event, ledger::Ledger, losses::Losses,
};
pub use accuracy::{Accuracy, Cohorts, ErrorSizes};
pub use judgement::{Finding, Judgement, Promise};

/// Judges a history against the promises.
///
/// An error means that it could not be read, or is no history: it uses a name that it never defined, say. That
/// is the recorder's fault. Whatever the system did wrong is in the [`Judgement`].
pub fn judge(events: impl Iterator<Item = io::Result<Event>>) -> io::Result<Judgement> {
    let mut evidence = Evidence::gather(events)?;
    tokens::put_in_the_ledgers_order(&mut evidence);
    let ledger = Ledger::new(&evidence)?;
    let mut findings = Findings::new(&evidence.faults);
    let losses = Losses::new(&evidence);

    let released = answers::judge(&evidence, &losses, &mut findings);
    let fates = fates::judge(&evidence, &released, &losses, &mut findings);
    carrying::judge(&evidence, &fates, &mut findings);
    closing::judge(&evidence, &losses, &mut findings);
    let (errors, cohorts) = comparison::judge(&evidence, &released, &fates, &mut findings);
    noise::judge(&errors, &mut findings);
    budget::judge(&evidence, &mut findings);
    privacy_loss::judge(&evidence, &mut findings);
    holding_back::judge(&evidence, &mut findings);
    draws::judge(&evidence, &mut findings);
    spending::judge(&evidence, &released, &fates, &losses, &mut findings);
    phones::judge(&evidence, &ledger, &mut findings);
    tokens::judge(&evidence, &losses, &mut findings);

    if evidence.ended && evidence.clock.is_empty() {
        findings.gap("the history does not record the protocol clock".into());
    }
    if !evidence.ended {
        findings.gap("the history was cut short".into());
    }
    let counted = evidence.uploads.iter().zip(fates).filter(|(_, fate)| *fate == Fate::Counts);
    Ok(Judgement {
        counted: counted.map(|(upload, _)| upload.serial).collect(),
        ..findings.conclude(Accuracy { cohorts, error: ErrorSizes::of(&errors) })
    })
}
