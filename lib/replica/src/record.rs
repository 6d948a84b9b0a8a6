//! Cold starts that consult a *record* outside the group, of all that it has acknowledged.
//!
//! By its disks alone a group must wait for every machine that may be a member, since any other disk may be an old copy. A record
//! can show that the best log lacks nothing, and then any majority may go on. Such a start is *fenced*: the record first makes sure
//! that nothing which was committed before can still be acknowledged.
//!
//! A fenced start breaks the invariant of [`crate::cold_start`], for an old membership may name none who know of it. So every start
//! that does without a machine consults the record, unless an operator has declared that machine lost.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures_util::future::BoxFuture;

use crate::cold_start::{Decision, Lineage, Report, decide, everyone, is_lost};
use crate::ids::{Generation, MachineId};

/// The low half of a fenced generation's tag.
const FENCED: u32 = u32::from_be_bytes(*b"fnce");

/// Given the state that a [`Candidate`]'s commands follow, finds whether anything acknowledged is lacking. An error says why the log
/// cannot be relied on. The function itself must be quick.
pub type Consult<S> =
    fn(&S, &<S as crate::StateMachine>::Context, Candidate) -> BoxFuture<'static, Result<(), String>>;

/// The log from which a generation is about to start. No earlier generation can commit any more.
pub struct Candidate {
    /// Its encoded commands that are not known to be committed.
    pub commands: Vec<Bytes>,
    /// Its history.
    pub history: Lineage,
    /// The new generation, if the start must be fenced.
    pub fenced_for: Option<Generation>,
}

/// As [`decide`], for a fenced start. It never reports a loss: for that, the absent disks are still worth waiting for.
pub(crate) fn decide_fenced(size: usize, reports: &BTreeMap<MachineId, Report>) -> Decision {
    let mut excusing = reports.clone();
    for report in excusing.values_mut() {
        report.standing.lost = everyone(size).collect();
        report
            .settled
            .iter_mut()
            .chain(&mut report.pending)
            .for_each(|roll| roll.machines.extend(everyone(size)));
    }
    match decide(size, &excusing) {
        Decision::Start(plan) if plan.loss.is_none() => Decision::Start(plan),
        _ => decide(size, reports),
    }
}

/// Whether a start from these reports does without a machine that may have a newer disk.
pub(crate) fn is_needed(size: usize, reports: &BTreeMap<MachineId, Report>) -> bool {
    everyone(size).any(|machine| !reports.contains_key(&machine) && !is_lost(machine, reports))
}

impl Generation {
    pub(crate) fn fenced(self) -> Self {
        Self { tag: self.tag << u32::BITS | u64::from(FENCED), ..self }
    }

    /// Whether the record showed, at its start, that nothing was acknowledged which its history lacks.
    pub(crate) fn is_fenced(self) -> bool {
        self.tag as u32 == FENCED
    }
}
