//! Keeping the rows within the fixed size of the state file, and the fixed time for counting them (P7).

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    mem,
};

use protocol::encode;
use question::WARNINGS;
use zeroize::Zeroizing;

use super::{Row, Rows};
use crate::{MAX_WARNINGS, MAX_WARNINGS_BYTES};

/// At least the encoding of a twin's name.
const TWIN_BYTES: usize = 10;

/// A row keeps the names of at least so many of its newest twins, so that the user can still act on those.
const MIN_NAMES: usize = 4;
/// Counted warnings make way for so many, since the user is likelier to act on a fresh one.
const PROMISED_NAMES: usize = 20_000;

/// How full one table is.
#[derive(Default)]
struct Table {
    bytes: usize,
    /// The place and the size of each row, oldest first.
    rows: VecDeque<(usize, usize)>,
}

/// A row, encoded once for all that follows, since this is done for a whole queue within a fixed time.
struct Measured {
    /// Of its name, its event and its twins. Without its few bytes of flags, so that a full file of format 1 still fits.
    size: usize,
    event: Zeroizing<Vec<u8>>,
}

/// Which equal event's row an event may share.
#[derive(Clone, Copy)]
enum Reach {
    /// Only the one just before it, which keeps the order of events.
    Neighbour,
    Oldest,
}

impl Rows {
    /// Brings the rows within their bounds, by the steps that lose least first.
    pub fn make_way(&mut self) {
        let mut measured: Vec<_> = self.rows.iter().map(Row::measure).collect();
        for reach in [Reach::Neighbour, Reach::Oldest] {
            let Some((bytes, rows)) = self.excess(&measured) else { return };
            measured = self.fold(measured, reach, bytes, rows);
        }
        if self.excess(&measured).is_some() {
            let mut sizes = Vec::from_iter(measured.iter().map(|it| it.size));
            self.forget_names(&mut sizes, PROMISED_NAMES);
            self.drop_idle(&mut sizes);
            self.forget_names(&mut sizes, MIN_NAMES);
            self.drop_oldest(sizes);
        }
    }

    /// The bytes that are too many, and each table's rows that are, if any are.
    fn excess(&self, measured: &[Measured]) -> Option<(usize, BTreeMap<String, usize>)> {
        let (mut bytes, mut rows) = (0, BTreeMap::new());
        for (name, table) in tables(&self.rows, measured.iter().map(|it| it.size)) {
            bytes += table.bytes;
            if table.rows.len() > MAX_WARNINGS {
                rows.insert(name.to_owned(), table.rows.len() - MAX_WARNINGS);
            }
        }
        (bytes > MAX_WARNINGS_BYTES || !rows.is_empty())
            .then_some((bytes.saturating_sub(MAX_WARNINGS_BYTES), rows))
    }

    /// Has equal events share a row, which loses none of them. It folds no more than it must. Returns each row that is left, measured.
    fn fold(
        &mut self,
        measured: Vec<Measured>,
        reach: Reach,
        mut excess_bytes: usize,
        mut excess_rows: BTreeMap<String, usize>,
    ) -> Vec<Measured> {
        let (mut firsts, mut before) = (HashMap::new(), None);
        let (mut kept, mut sizes) = (Vec::<Row>::with_capacity(measured.len()), Vec::new());
        let mut is_kept = Vec::with_capacity(measured.len());
        for (row, Measured { size, event }) in self.rows.drain(..).zip(&measured) {
            let excess_rows = excess_rows.get_mut(&row.event.table).filter(|rows| **rows > 0);
            let is_needed = excess_bytes > 0 || excess_rows.is_some();
            // The same for rows that every job will count alike.
            let likeness = (
                &event[..],
                row.actions,
                row.waiting,
                row.sealed,
                row.first_upload.map(|it| it.0),
                row.schema,
                row.told.clone(),
                row.telling,
            );
            let place = match reach {
                Reach::Neighbour => {
                    let follows_its_like = before.as_ref() == Some(&likeness);
                    before = Some(likeness);
                    kept.len() - usize::from(is_needed && follows_its_like)
                }
                Reach::Oldest if is_needed => *firsts.entry(likeness).or_insert(kept.len()),
                Reach::Oldest => kept.len(),
            };
            is_kept.push(place == kept.len());
            let Some(first) = kept.get_mut(place) else {
                kept.push(row);
                sizes.push(*size);
                continue;
            };
            first.times = first.times.saturating_add(row.times);
            if row.event.table == WARNINGS {
                first.twins.extend([row.id].iter().chain(&row.twins));
                let names = TWIN_BYTES * (1 + row.twins.len());
                (sizes[place], excess_bytes) = (sizes[place] + names, excess_bytes + names);
            }
            excess_bytes = excess_bytes.saturating_sub(*size);
            excess_rows.into_iter().for_each(|rows| *rows -= 1);
        }
        self.rows = kept;
        let left = measured.into_iter().zip(is_kept).filter_map(|(it, is_kept)| is_kept.then_some(it));
        left.zip(sizes).map(|(it, size)| Measured { size, ..it }).collect()
    }

    /// Makes room by forgetting the oldest names in the rows that have most. Those warnings still count, but take no more actions.
    fn forget_names(&mut self, sizes: &mut [usize], least: usize) {
        let excess = sizes.iter().sum::<usize>().saturating_sub(MAX_WARNINGS_BYTES).div_ceil(TWIN_BYTES);
        let beyond = |row: &Row, kept: usize| row.twins.len().saturating_sub(kept);
        let mut kept = MAX_WARNINGS_BYTES / TWIN_BYTES;
        while kept > least && self.rows.iter().map(|row| beyond(row, kept)).sum::<usize>() < excess {
            kept = least.max(kept - kept.div_ceil(8));
        }
        for (row, size) in self.rows.iter_mut().zip(sizes) {
            *size -= TWIN_BYTES * row.twins.drain(..beyond(row, kept)).len();
        }
    }

    /// Makes room by dropping the oldest of the warnings that every job has counted.
    fn drop_idle(&mut self, sizes: &mut Vec<usize>) {
        let mut bytes: usize = sizes.iter().sum();
        let mut warnings = self.rows.iter().filter(|row| row.event.table == WARNINGS).count();
        let mut all_sizes = mem::take(sizes).into_iter();
        self.rows.retain(|row| {
            let size = all_sizes.next().expect("each row has a size");
            let must_go = row.is_idle() && (bytes > MAX_WARNINGS_BYTES || warnings > MAX_WARNINGS);
            if must_go {
                (bytes, warnings) = (bytes - size, warnings.saturating_sub(1));
            } else {
                sizes.push(size);
            }
            !must_go
        });
    }

    /// The oldest of the largest table go first, so that a flood of one kind of event cannot push out a rare kind.
    fn drop_oldest(&mut self, sizes: Vec<usize>) {
        let (mut tables, mut is_kept) = (tables(&self.rows, sizes), vec![true; self.rows.len()]);
        loop {
            let is_too_large = tables.values().map(|table| table.bytes).sum::<usize>() > MAX_WARNINGS_BYTES;
            let too_full =
                tables.values_mut().filter(|table| is_too_large || table.rows.len() > MAX_WARNINGS);
            let Some(table) = too_full.max_by_key(|table| table.bytes) else { break };
            let (place, size) = table.rows.pop_front().expect("a table that is too full has a row");
            (is_kept[place], table.bytes) = (false, table.bytes - size);
            let row = &self.rows[place];
            *if row.waiting == 0 { &mut self.dropped_if_carried } else { &mut self.dropped } +=
                u64::from(row.times);
        }
        let mut is_kept = is_kept.into_iter();
        self.rows.retain(|_| is_kept.next() == Some(true));
    }
}

impl Row {
    fn measure(&self) -> Measured {
        let event = Zeroizing::new(encode(&self.event));
        // A name is a varint, which has seven bits in a byte.
        let name = (self.id.0 | 1).ilog2() as usize / 7 + 1;
        Measured { size: name + event.len() + TWIN_BYTES * self.twins.len(), event }
    }
}

fn tables(rows: &[Row], sizes: impl IntoIterator<Item = usize>) -> BTreeMap<&str, Table> {
    let mut tables = BTreeMap::<_, Table>::new();
    for (place, (row, size)) in rows.iter().zip(sizes).enumerate() {
        let table = tables.entry(row.event.table.as_str()).or_default();
        table.rows.push_back((place, size));
        table.bytes += size;
    }
    tables
}
