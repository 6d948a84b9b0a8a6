//! Closes that contradict earlier ones. No I/O.

use log_copy::LogCopy;
use protocol::{Close, Closing, Entry, decode};

use crate::{Fault, Finding};

/// One for each close from entry `first` on that gives a counted slot another count. Releases and phones go by the earlier.
pub(crate) fn contradictions(log: &LogCopy, first: u64) -> impl Iterator<Item = Finding> {
    frozen(log, first, log.tree.size()).filter_map(move |(index, close)| {
        let (key, id) = log.catalog.key(&close.key)?;
        let slots = close.slots.within(key.slots);
        // Nearly every close stands as it was logged, and needs no search.
        slots.iter().find(|slot| log.catalog.closing(&close.key, *slot) != Some(close.closing))?;
        let differs =
            |it: &Close| it.key == close.key && it.slots.overlaps(slots) && it.closing != close.closing;
        let (earlier, _) = frozen(log, log.index_of(&id)?, index).find(|(_, it)| differs(it))?;
        let detail = format!("it closes a slot that entry {earlier} had closed with another count");
        Some(Fault::SecondClose.because(detail).at(index))
    })
}

fn frozen(log: &LogCopy, start: u64, end: u64) -> impl Iterator<Item = (u64, Close)> {
    (start..).zip(log.entries().range(start..end)).filter_map(|(index, entry)| match decode(&entry) {
        Ok(Entry::Close(close @ Close { closing: Closing::Frozen { .. }, .. })) => Some((index, close)),
        _ => None,
    })
}
