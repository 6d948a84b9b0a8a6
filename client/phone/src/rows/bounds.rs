//! Keeping the rows within the fixed size of the state file, and the fixed time for counting them (P7).

use std::collections::{BTreeMap, VecDeque};

use protocol::{Hash, encode};
use question::WARNINGS;
use zeroize::Zeroizing;

use super::{Row, Rows};
use crate::{MAX_WARNINGS, MAX_WARNINGS_BYTES, padding::encoded_len};

/// At least the encoding of a twin's name.
const TWIN_BYTES: usize = 10;

/// How full one table is.
#[derive(Default)]
struct Table {
    bytes: usize,
    /// The place and the size of each row, oldest first.
    rows: VecDeque<(usize, usize)>,
}

impl Rows {
    /// Brings the rows within their bounds.
    pub fn make_way(&mut self) {
        let tables = self.tables();
        let bytes: usize = tables.values().map(|table| table.bytes).sum();
        let excess =
            tables.iter().map(|(name, it)| (name.to_string(), it.rows.len().saturating_sub(MAX_WARNINGS)));
        let excess_rows: BTreeMap<_, _> = excess.filter(|(_, rows)| *rows > 0).collect();
        if bytes > MAX_WARNINGS_BYTES || !excess_rows.is_empty() {
            self.fold(bytes.saturating_sub(MAX_WARNINGS_BYTES), excess_rows);
            self.drop_oldest();
        }
    }

    /// Has equal events share the row of the oldest, which loses none of them. It folds no more than it must, since it changes their order.
    fn fold(&mut self, mut excess_bytes: usize, mut excess_rows: BTreeMap<String, usize>) {
        let (mut firsts, mut kept) = (BTreeMap::new(), Vec::<Row>::with_capacity(self.rows.len()));
        for row in self.rows.drain(..) {
            let excess_rows = excess_rows.get_mut(&row.event.table).filter(|rows| **rows > 0);
            let is_needed = excess_bytes > 0 || excess_rows.is_some();
            let first = is_needed.then(|| *firsts.entry(row.likeness()).or_insert(kept.len()));
            let Some(first) = first.and_then(|place| kept.get_mut(place)) else {
                kept.push(row);
                continue;
            };
            let (freed, twins) = (row.size(), first.twins.len());
            first.times = first.times.saturating_add(row.times);
            if row.event.table == WARNINGS {
                first.twins.extend([row.id].iter().chain(&row.twins));
            }
            excess_bytes = (excess_bytes + TWIN_BYTES * (first.twins.len() - twins)).saturating_sub(freed);
            excess_rows.into_iter().for_each(|rows| *rows -= 1);
        }
        self.rows = kept;
    }

    /// The oldest of the largest table go first, so that a flood of one kind of event cannot push out a rare kind.
    fn drop_oldest(&mut self) {
        let (mut tables, mut is_kept) = (self.tables(), vec![true; self.rows.len()]);
        let mut dropped = 0;
        loop {
            let is_too_large = tables.values().map(|table| table.bytes).sum::<usize>() > MAX_WARNINGS_BYTES;
            let too_full =
                tables.values_mut().filter(|table| is_too_large || table.rows.len() > MAX_WARNINGS);
            let Some(table) = too_full.max_by_key(|table| table.bytes) else { break };
            let (place, size) = table.rows.pop_front().expect("a table that is too full has a row");
            (is_kept[place], table.bytes) = (false, table.bytes - size);
            let row = &self.rows[place];
            dropped += if row.waiting == 0 { 0 } else { u64::from(row.times) };
        }
        self.dropped += dropped;
        let mut is_kept = is_kept.into_iter();
        self.rows.retain(|_| is_kept.next() == Some(true));
    }

    fn tables(&self) -> BTreeMap<&str, Table> {
        let mut tables = BTreeMap::<_, Table>::new();
        for (place, row) in self.rows.iter().enumerate() {
            let (table, size) = (tables.entry(row.event.table.as_str()).or_default(), row.size());
            table.rows.push_back((place, size));
            table.bytes += size;
        }
        tables
    }
}

impl Row {
    /// Without its few bytes of flags, so that a full file of format 1 still fits.
    fn size(&self) -> usize {
        encoded_len(&(self.id, &self.event)) + TWIN_BYTES * self.twins.len()
    }

    /// The same for rows that every job will count alike.
    fn likeness(&self) -> Hash {
        Hash::of(&Zeroizing::new(encode(&(
            &self.event,
            self.actions,
            self.waiting,
            self.sealed,
            self.first_upload,
        ))))
    }
}
