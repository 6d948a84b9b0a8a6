//! Putting a record through the [`Meter`].

use protocol::{Cell, Hash, Layout, Slot};
use zeroize::Zeroizing;

use crate::{Limits, Meter, Squares, Tariff, agenda::Agenda};

/// A record that is paid for. Only this may be sealed, and only together with storing its meter.
pub(crate) struct Metered {
    pub record: Zeroizing<Vec<u8>>,
    pub meter: Meter,
    /// The jobs whose sections were emptied. What they held is dropped, and not kept for another day.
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
        for item in agenda.answered_by_priority() {
            let (mut cells, mut squares) = (Vec::new(), Squares::default());
            layout.read(counted, item.section, |cohort, counts| {
                squares.add(counts);
                cells.push(Cell { cohort, counts: counts.iter().map(|count| *count as u32).collect() });
            });
            if cells.is_empty() {
                continue;
            }
            match Tariff::of(item.job, slot).map(|tariff| meter.pay(&tariff, &squares, limits)) {
                None | Some(Ok(_)) => paid.push((item.job.id(), cells)),
                Some(Err(_)) => held_back.push(item.job.id()),
            }
        }
        let record = layout.pack(|job| {
            let cells = paid.iter_mut().find(|(id, _)| *id == job.id());
            cells.map(|(_, cells)| std::mem::take(cells)).unwrap_or_default()
        });
        Self { record, meter, held_back }
    }
}
