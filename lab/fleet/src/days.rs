//! Following each check-in's events until they count, so as to say how many were lost.

use std::collections::BTreeSet;

use protocol::Slot;

/// One phone's check-ins, oldest first.
#[derive(Default)]
pub struct Days {
    open: Vec<Day>,
    /// What the phone said last of the uploads whose events it holds.
    held: Vec<Slot>,
}

struct Day {
    arrived_s: f64,
    /// The slot and the serial number of each upload that has held its events.
    uploads: Vec<(Slot, u64)>,
}

/// How many check-ins' events had not counted when the run ended.
#[derive(Clone, Copy, Default)]
pub struct Uncounted {
    /// Phones held them for a later upload.
    pub held: u64,
    /// They did not, or had held them for too long.
    pub lost: u64,
}

impl Day {
    fn is_held(&self, held: &[Slot]) -> bool {
        self.uploads.first().is_none_or(|(slot, _)| held.contains(slot))
    }
}

impl Days {
    /// A check-in has arrived.
    pub fn begin(&mut self, arrived_s: f64) {
        self.open.push(Day { arrived_s, uploads: Vec::new() });
    }

    /// The phone holds the events of these uploads, and any that it has not sealed yet.
    pub fn hold(&mut self, held: &[Slot]) {
        self.held = held.to_vec();
    }

    /// It has sealed all that it holds. Returns the earlier uploads that had some of that.
    pub fn seal(&mut self, slot: Slot, serial: u64) -> BTreeSet<u64> {
        let mut earlier = BTreeSet::new();
        for day in self.open.iter_mut().filter(|day| day.is_held(&self.held)) {
            earlier.extend(day.uploads.first().map(|(_, serial)| *serial));
            day.uploads.push((slot, serial));
        }
        earlier
    }

    /// These uploads have counted.
    pub fn forget(&mut self, has_counted: impl Fn(u64) -> bool) {
        self.open.retain(|day| !day.uploads.iter().any(|(_, serial)| has_counted(*serial)));
    }

    /// Adds what is left to `uncounted`. A check-in that arrived before `overdue_s` is lost, even if it is held.
    pub fn count(&self, overdue_s: f64, uncounted: &mut Uncounted) {
        for day in &self.open {
            let is_held = day.is_held(&self.held) && day.arrived_s >= overdue_s;
            *if is_held { &mut uncounted.held } else { &mut uncounted.lost } += 1;
        }
    }
}
