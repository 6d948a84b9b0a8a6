//! From events to a record.

use protocol::Hash;
use zeroize::Zeroizing;

use crate::{
    Cutoff,
    agenda::{Agenda, Answered},
    arm::{self, Enrolment},
    reading::Verified,
    sequences::Sequences,
    tables::Tables,
};

/// The record for all the offer's jobs. Those that the phone does not answer get empty sections. If counting is not done
/// by the cutoff, every section is empty: the upload must leave on time, and part of a count would be a wrong count.
/// With the record comes whether it was done in time.
pub(crate) fn record<'a>(
    verified: &Verified,
    agenda: &'a Agenda<'a>,
    tables: &Tables<'a>,
    sequences: &mut Sequences,
    enrolment: Option<&Enrolment>,
    cutoff: &Cutoff<'_>,
) -> (Zeroizing<Vec<u8>>, bool) {
    let (mut sections, mut coins) = (Vec::new(), coins());
    for item @ Answered { section, job, question, .. } in &agenda.answered {
        if question.has_steps() && question.rollout.is_none() {
            let rows = sequences.advance(item, verified.slot, tables, cutoff);
            sections.push((*section, question.cells(job, rows.iter(), &*verified.known, &mut coins)));
            continue;
        }
        let in_time = tables.rows(item).take_while(|_| !cutoff.has_passed());
        let cells = match question.rollout {
            None => question.cells(job, in_time, &*verified.known, &mut coins),
            Some(_) => arm::cells(enrolment, item, verified, in_time, &mut coins),
        };
        sections.push((*section, cells));
    }
    let is_in_time = !cutoff.has_passed();
    if !is_in_time {
        sections.clear();
        sequences.carry_sealed();
    }
    (verified.offer.layout().pack_sections(sections), is_in_time)
}

/// Secret random numbers, all from one seed, so the system is asked for the same whatever the phone has recorded.
fn coins() -> impl FnMut() -> u64 {
    let (mut seed, mut drawn) = (crate::random::<40>(), 0u64);
    move || {
        drawn += 1;
        seed[32..].copy_from_slice(&drawn.to_le_bytes());
        u64::from_le_bytes(*Hash::of(&*seed).0.first_chunk().expect("a hash has eight bytes"))
    }
}
