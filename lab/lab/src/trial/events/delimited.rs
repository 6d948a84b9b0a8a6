//! CSV and its relatives. `csv_nose` guesses the encoding and the delimiter, `encoding_rs` decodes, and `csv` parses.

use std::{cmp::Reverse, collections::VecDeque, mem::replace};

use anyhow::{Context, Result, ensure};
use csv::ByteRecord;
use csv_nose::{Quote, Sniffer};
use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;

use super::{
    Options,
    file::{BATCH_ROWS, Batch, Bytes, Table, plain_name},
    layout::KnownNames,
    rows::Rows,
};

/// The heading is one of so many rows at the top.
const TOP_ROWS: usize = 50;

pub struct Delimited {
    rows: Rows,
    heading: Vec<String>,
    /// The places of the job's columns that hold integers.
    integers: Vec<usize>,
    /// How many rows were above it.
    titles: u64,
    /// The line at which the latest row ended.
    line: u64,
    /// Those below it that were read in looking for it.
    top: VecDeque<Result<ByteRecord>>,
}

impl Delimited {
    /// `None` if it has nothing but empty rows. `head` is the start of `bytes`.
    pub fn open(head: &[u8], bytes: Bytes, options: &Options, known: &KnownNames) -> Result<Option<Self>> {
        let sniffed = Sniffer::new().quote(Quote::Some(b'"')).sniff_bytes(head).ok();
        let guess = sniffed.as_ref().and_then(|it| Encoding::for_label(it.encoding.name.as_bytes()));
        let is_known =
            options.encoding.is_some() || Encoding::for_bom(head).is_some() || is_mostly_utf8(head);
        let legacy = guess.filter(|_| !is_known);
        // UTF-8 is passed on unchecked, so that a stray byte matters only in a cell that the job reads.
        let encoding = options.encoding.filter(|it| *it != UTF_8);
        let mut decoder = DecodeReaderBytesBuilder::new();
        let text = decoder.encoding(encoding).utf8_passthru(true).strip_bom(true).build(bytes);
        // In a file of one column, the sniffer settles for the spaces of a time or the slashes of a link.
        let delimiter = sniffed.map(|it| it.dialect.delimiter).filter(|it| b";\t|".contains(it));
        let delimiter = options.delimiter.or(delimiter).unwrap_or(b',');
        let mut rows = Rows::new(text, delimiter, legacy);

        let mut top = VecDeque::new();
        while top.len() < TOP_ROWS && top.back().is_none_or(Result::is_ok) {
            let mut row = ByteRecord::new();
            let Some(row) = rows.next(&mut row).map(|more| more.then_some(row)).transpose() else { break };
            top.push_back(row);
        }
        if top.iter().all(|row| row.as_ref().is_ok_and(is_empty)) {
            return Ok(None);
        }
        let names_known = |row: &ByteRecord| known.among(&names(row));
        let readable = top.iter().flatten().enumerate();
        let (titles, _) = readable.min_by_key(|(_, row)| Reverse(names_known(row))).unzip();
        let titles = titles.unwrap_or(0);
        let heading =
            top.drain(..=titles).next_back().context("it has no heading")?.context("in the heading")?;
        ensure!(
            names_known(&heading) > [0; 3],
            "it is neither Parquet nor CSV with a heading that names one of the table's columns; it begins {:.60}",
            format!("{:?}", names(&heading).join(","))
        );
        let (line, heading) = (line(&heading), names(&heading));
        let integers = (0..heading.len()).filter(|at| known.integers.contains(&heading[*at])).collect();
        Ok(Some(Self { rows, heading, integers, titles: titles as u64, line, top }))
    }

    fn next(&mut self, row: &mut ByteRecord) -> Result<bool> {
        match self.top.pop_front() {
            Some(early) => early.map(|early| *row = early).map(|()| true),
            None => self.rows.next(row),
        }
    }

    /// Joined files repeat their heading.
    fn is_heading(&self, row: &ByteRecord) -> bool {
        let last = self.heading.len() - 1;
        let could_be = row.get(last).is_some_and(|it| it.trim_ascii().len() == self.heading[last].len());
        could_be && row.iter().zip(&self.heading).all(|(cell, name)| is_named(cell, name))
    }

    fn check(&mut self, row: &ByteRecord, width: usize) -> Result<()> {
        self.rows.check_is_one(row, width, &self.integers)?;
        // `csv` passes over blank lines, and they are how DuckDB writes NULL if it has no other column.
        let has_gap = line(row) > replace(&mut self.line, line(row)) + 1;
        ensure!(
            self.heading.len() > 1 || !has_gap,
            "a blank line is above it, which in a file of one column could be a row; remove it, or write NULL"
        );
        let mut extra = row.iter().skip(self.heading.len());
        ensure!(
            row.len() == self.heading.len() || row.len() >= width && extra.all(is_blank),
            "it has {} cell(s), and the heading has {width}",
            row.len()
        );
        Ok(())
    }
}

impl Table for Delimited {
    fn heading(&self) -> &[String] {
        &self.heading
    }

    fn first_row(&self) -> Vec<String> {
        let row = self.top.iter().flatten().find(|row| !is_empty(row));
        row.into_iter().flatten().map(|cell| String::from_utf8_lossy(cell).into()).collect()
    }

    fn delimiter(&self) -> Option<u8> {
        Some(self.rows.delimiter)
    }

    fn read(
        mut self: Box<Self>,
        places: &[usize],
        _: Option<usize>,
        take: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<u64> {
        let width = self.heading.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        let (mut row, mut batch, mut passed_over) =
            (ByteRecord::new(), Batch::new(places.len()), self.titles);
        for number in 1u64.. {
            let place = || format!("in row {number}");
            if !self.next(&mut row).with_context(place)? {
                break;
            }
            // In a file of one column, an empty cell is a row whose value is NULL.
            if is_empty(&row) && self.heading.len() > 1 || self.is_heading(&row) {
                (passed_over, self.line) = (passed_over + 1, line(&row));
                continue;
            }
            self.check(&row, width).with_context(place)?;
            batch.numbers.push(number);
            batch.columns.iter_mut().zip(places).for_each(|(column, at)| column.push_field(&row[*at]));
            if batch.numbers.len() == BATCH_ROWS {
                take(replace(&mut batch, Batch::new(places.len())))?;
            }
        }
        take(batch)?;
        Ok(passed_over)
    }
}

/// Whether at least as many of its letters beyond ASCII are whole as are broken.
fn is_mostly_utf8(head: &[u8]) -> bool {
    let whole = head.utf8_chunks().flat_map(|it| it.valid().chars()).filter(|it| !it.is_ascii());
    whole.count() >= head.utf8_chunks().filter(|it| !it.invalid().is_empty()).count()
}

fn names(row: &ByteRecord) -> Vec<String> {
    row.iter().map(|cell| plain_name(&String::from_utf8_lossy(cell))).collect()
}

fn line(row: &ByteRecord) -> u64 {
    row.position().map_or(0, csv::Position::line)
}

fn is_named(cell: &[u8], name: &str) -> bool {
    // The first test spares nearly every row the second.
    cell.len() >= name.len() && plain_name(&String::from_utf8_lossy(cell)) == name
}

fn is_empty(row: &ByteRecord) -> bool {
    is_blank(row.as_slice())
}

fn is_blank(cell: &[u8]) -> bool {
    cell.trim_ascii().is_empty()
}
