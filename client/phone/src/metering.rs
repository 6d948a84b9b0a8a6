//! Putting a record through the [`Meter`].

use protocol::{Cell, Hash, Layout, Slot};
use zeroize::Zeroizing;

use crate::{Admitted, Limits, Meter, agenda::Agenda};

/// A record that is paid for. Only this may be sealed, and only together with storing its meter.
pub(crate) struct Metered {
    pub record: Zeroizing<Vec<u8>>,
    pub meter: Meter,
    /// The jobs whose sections were emptied, or lost their narrow counters. What they held is dropped, and not kept for another day.
    pub held_back: Vec<Hash>,
}

impl Metered {
    /// Sections are priced as an aggregator will read them, so the price does not rest on how they were counted.
    pub fn of(
        counted: &[u8],
        layout: &Layout,
        agenda: &Agenda<'_>,
        slot: Slot,
        mut meter: Meter,
        limits: &Limits,
    ) -> Self {
        meter.forget_before(slot);
        let (mut paid, mut held_back) = (Vec::new(), Vec::new());
        for item in &agenda.answered {
            let mut cells = Vec::new();
            layout.read(counted, item.section, |cohort, counts| {
                cells.push(Cell { cohort, counts: counts.iter().map(|count| *count as u32).collect() });
            });
            if cells.is_empty() {
                continue;
            }
            if item.tariff.as_ref().is_some_and(|it| meter.admit(it, &mut cells, limits) != Admitted::Whole) {
                held_back.push(item.job.id());
            }
            paid.push((item.section, cells));
        }
        Self { record: layout.pack_sections(paid), meter, held_back }
    }
}
