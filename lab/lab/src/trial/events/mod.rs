//! The user's own events, from CSV or Parquet. Each takes 16 bytes, and 4 more for each column that the job reads.
//!
//! `folder.rs` lists the files. One thread turns each into batches of text (`file.rs`, `delimited.rs`, `columnar.rs`),
//! with only the columns that are needed (`layout.rs`). Another turns those into events (`cells.rs`, `numbers.rs`, `times.rs`).
//! See journal/reading-event-files.md.

mod account;
mod cells;
mod columnar;
mod delimited;
mod file;
mod folder;
mod layout;
mod numbers;
mod rows;
mod times;

use std::{collections::BTreeSet, path::Path, sync::mpsc::sync_channel, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use encoding_rs::Encoding;
use indicatif::{HumanCount, ProgressBar};
use phone::{Action, Column};
use protocol::Slot;
use query::Schema;
use question::Value;
use rayon::prelude::*;

pub use self::account::Account;
use self::{
    cells::Cells,
    file::{Batch, Shard, Table, plain_name},
    folder::Listing,
    layout::{KnownNames, Layout},
    numbers::Notation,
    times::{Moment, Times},
};
use super::phones::TrialJob;

const MAX_ROWS: u64 = 100_000_000;
/// A column with more values than this does not hold the names of tables.
const MAX_OTHER_TABLES: usize = 100;

#[derive(clap::Args)]
#[group(requires = "events", multiple = true)]
pub struct Options {
    /// The column that says which events are one phone's [default: phone]
    #[arg(long, value_name = "NAME")]
    phone_column: Option<String>,
    /// The column that says when each event happened [default: time, or a usual name such as timestamp]
    #[arg(long, value_name = "NAME")]
    time_column: Option<String>,
    /// How its times are written, as for strptime, such as '%d/%m/%Y %H:%M' [default: any usual way]
    #[arg(long, value_name = "FORMAT")]
    time_format: Option<String>,
    /// Read no times, and count all rows as one day's
    #[arg(long, conflicts_with_all = ["time_column", "time_format"])]
    one_day: bool,
    /// What separates the cells of a CSV file [default: a comma, semicolon, tab or bar, as the file's start shows]
    #[arg(long, value_name = "CHARACTER", value_parser = delimiter)]
    delimiter: Option<u8>,
    /// What comes before the decimals of a CSV file's numbers: point or comma [default: refuse a number such as 5,000 if in doubt]
    #[arg(long, value_name = "MARK", value_parser = decimal_mark)]
    decimal_mark: Option<char>,
    /// The encoding of a CSV file, such as windows-1252 [default: as the file's start shows]
    #[arg(long, value_name = "NAME", value_parser = encoding)]
    encoding: Option<&'static Encoding>,
}

/// The events of the job's tables, in their order.
pub struct Events<'a> {
    pub list: Vec<Event>,
    pub columns: Columns<'a>,
    pub account: Account,
}

/// They sort by phone and then by time, and otherwise keep the file's order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Event {
    pub phone: u64,
    /// Slot 0, if the file has no times.
    pub hour: Slot,
    /// Since the start of that hour.
    microseconds: u32,
    number: u32,
}

/// What the events hold in the columns that the job reads.
pub struct Columns<'a> {
    cells: Vec<(String, Cells<'a>)>,
    /// The tables that it reads. Only a job with steps can have several.
    tables: Vec<String>,
    /// If there are several, the place of each event's among them.
    table_of: Vec<u8>,
}

struct Reading<'a, 'b> {
    events: Events<'a>,
    options: &'b Options,
    /// The columns of the job's tables, and those of them that the job reads.
    table: Vec<&'a Column>,
    reads: Vec<&'a Column>,
    /// That of the first file, which all must share.
    layout: Option<Layout>,
    times: Times,
    rows: u64,
}

impl<'a> Events<'a> {
    /// `bar` is moved on by the bytes that are read.
    pub fn read(
        path: &Path,
        options: &Options,
        job: &TrialJob,
        schema: &'a Schema,
        bar: &ProgressBar,
    ) -> Result<Self> {
        let (question, read) = (&job.question, job.question.columns(&job.job));
        let table: Vec<_> = schema.columns_for(question).collect();
        let mut tables = BTreeSet::from_iter(question.steps.iter().map(|it| it.from.clone()));
        tables.extend((!question.has_steps()).then(|| question.from.clone()));
        let columns = Columns { cells: Vec::new(), tables: Vec::from_iter(tables), table_of: Vec::new() };
        let reading = Reading {
            events: Self { list: Vec::new(), columns, account: Account::default() },
            options,
            reads: table.iter().copied().filter(|column| read.contains(&*column.name)).collect(),
            table,
            layout: None,
            times: Times::new(options.time_format.clone()),
            rows: 0,
        };
        reading.all(path, bar).with_context(|| format!("cannot use the events in {}", path.display()))
    }
}

impl Columns<'_> {
    /// `None` if the file does not have that column, and `Some(None)` for NULL.
    pub fn get(&self, event: &Event, column: &str) -> Option<Option<&Value>> {
        self.cells.iter().find(|(name, _)| name == column).map(|(_, cells)| cells.get(event.number))
    }

    pub fn table(&self, event: &Event) -> &str {
        &self.tables[self.table_of.get(event.number as usize).map_or(0, |place| usize::from(*place))]
    }
}

impl<'a> Reading<'a, '_> {
    fn all(mut self, path: &Path, bar: &ProgressBar) -> Result<Events<'a>> {
        let Listing { shards, links } = Listing::of(path)?;
        let known = KnownNames::new(self.options, &self.table, &self.reads);
        bar.set_length(shards.iter().map(|shard| shard.bytes).sum());
        for shard in &shards {
            let table = shard.open(self.options, &known, bar);
            let read = table.and_then(|table| table.map_or(Ok(()), |table| self.shard(shard, table)));
            if shard.path == path {
                read
            } else {
                read.with_context(|| format!("in {}", shard.name.display()))
            }?;
        }
        let Events { mut list, mut columns, mut account } = self.events;
        let layout = self.layout.context("it is empty")?;
        let others: Vec<_> =
            account.rows_of_other_tables.keys().map(|name| format!(", but has some of {name:?}")).collect();
        ensure!(
            !list.is_empty(),
            "it has no rows of the table {}{}",
            columns.tables.join(" or "),
            others.first().map_or("", |it| it)
        );
        let hour = self.times.finish()?;
        list.iter_mut().for_each(|event| event.hour = hour(event.hour));
        list.par_sort_unstable();
        // Counting would otherwise wait for memory at each cell. Here many cells are fetched at once.
        columns
            .cells
            .iter_mut()
            .for_each(|(_, cells)| cells.reorder(list.par_iter().map(|event| event.number)));
        columns.table_of = list
            .par_iter()
            .filter_map(|event| columns.table_of.get(event.number as usize).copied())
            .collect();
        list.par_iter_mut().enumerate().for_each(|(at, event)| event.number = at as u32);
        (account.files, account.links, account.rows) = (shards.len(), links, list.len() as u64);
        (account.names_phones, account.time_column) = (layout.phone.is_some(), layout.time);
        account.from_action =
            layout.columns.into_iter().filter_map(|(name, action)| action.map(|_| name)).collect();
        account.not_domains = columns.cells.iter().map(|(_, cells)| cells.not_domains).sum();
        account.long_domains =
            columns.cells.iter().flat_map(|(_, cells)| cells.long_domains.clone()).collect();
        Ok(Events { list, columns, account })
    }

    fn shard(&mut self, shard: &Shard, table: Box<dyn Table>) -> Result<()> {
        let (mut heading, width) = (table.heading().to_vec(), table.heading().len());
        let (names, constants): (Vec<_>, Vec<_>) =
            shard.partitions().into_iter().filter(|(name, _)| !heading.contains(name)).unzip();
        heading.extend(names);
        let first_row = || {
            let mut row = table.first_row();
            row.resize(width, String::new());
            [row, constants.clone()].concat()
        };
        let layout = Layout::of(&heading, first_row, self.options, &self.table, &self.reads)?;
        let places = layout.places(&heading)?;
        let has = [&layout.phone, &layout.time, &layout.table].map(Option::is_some);
        self.adopt(layout)?;
        // Parquet's numbers come with a point, whatever the user says of CSV.
        let delimiter = table.delimiter();
        let decimal_mark = self.options.decimal_mark.filter(|mark| delimiter.is_some() || *mark == '.');
        let notation = Notation { decimal_mark, delimiter };
        self.events.columns.cells.iter_mut().for_each(|(_, cells)| cells.expect(notation));

        let phone = has[0].then(|| places[0]);
        let (sender, batches) = sync_channel(4);
        let in_file: Vec<_> = places.iter().copied().filter(|at| *at < width).collect();
        let passed_over = thread::scope(|scope| {
            let reader =
                scope.spawn(move || table.read(&in_file, phone, &mut |batch| Ok(sender.send(batch)?)));
            for mut batch in batches {
                for (column, place) in places.iter().enumerate().filter(|(_, at)| **at >= width) {
                    batch
                        .columns
                        .insert(column, batch.numbers.iter().map(|_| &constants[place - width]).collect());
                }
                self.batch(shard, &batch, has)?;
            }
            reader.join().map_err(|_| anyhow!("it is damaged"))?
        });
        self.events.account.rows_without_events += passed_over?;
        Ok(())
    }

    fn adopt(&mut self, layout: Layout) -> Result<()> {
        if let Some(first) = &self.layout {
            ensure!(*first == layout, "it does not have the same columns as the files before it");
            return Ok(());
        }
        let tables = &self.events.columns.tables;
        ensure!(
            tables.len() == 1 || layout.table.is_some(),
            "the job reads {}, so the file needs a column named table that says which each row is in",
            tables.join(" and ")
        );
        for (name, action) in &layout.columns {
            let source = action.map_or(&**name, |_| Action::COLUMN);
            let column =
                self.table.iter().find(|it| it.name == source).context("the schema lacks a column")?;
            self.events.columns.cells.push((name.clone(), Cells::new(column, *action)));
        }
        self.layout = Some(layout);
        Ok(())
    }

    /// The file `has` a column for the phone, the time and the table, or not.
    fn batch(&mut self, shard: &Shard, batch: &Batch, has: [bool; 3]) -> Result<()> {
        if let Some(twin) = shard.twin.as_ref().filter(|_| !batch.numbers.is_empty()) {
            bail!(
                "it seems to be a copy of {}; remove one, or join them in one file if both should count",
                twin.display()
            );
        }
        self.rows += batch.numbers.len() as u64;
        check_rows(self.rows)?;
        let mut columns = batch.columns.iter();
        let [phones, times, tables] = has.map(|has| if has { columns.next() } else { None });
        // What needs no other row is done on all cores. Whatever fails there is done again below, in order.
        let alone = |row: usize| {
            let time = times.and_then(|times| self.times.plain(cells::text(&times[row], "time").ok()?));
            (phones.and_then(|phones| cells::phone(&phones[row]).ok()), time)
        };
        let alone: Vec<_> = (0..batch.numbers.len()).into_par_iter().with_min_len(512).map(alone).collect();
        for (row, (number, (phone, time))) in batch.numbers.iter().zip(alone).enumerate() {
            let mut add = || {
                let Some(table) = tables.map_or(Ok(Some(0)), |tables| self.table_named(&tables[row]))? else {
                    return anyhow::Ok(());
                };
                let Events { list, columns: read, .. } = &mut self.events;
                let has_several = read.tables.len() > 1;
                read.table_of.extend(has_several.then_some(table as u8));
                for ((_, cells), column) in read.cells.iter_mut().zip(columns.clone()) {
                    if has_several && !cells.column.is_in(&read.tables[table]) {
                        cells.push_null();
                    } else {
                        cells.push(&column[row])?;
                    }
                }
                let place = || format!("in row {number} of {}", shard.path.display());
                let Moment { hour, microseconds } = match (time, times) {
                    (None, Some(times)) => self.times.read(cells::text(&times[row], "time")?, place)?,
                    _ => time.unwrap_or(Moment::at(0, 0)),
                };
                let phone = match (phone, phones) {
                    (None, Some(phones)) => cells::phone(&phones[row])?,
                    _ => phone.unwrap_or(list.len() as u64),
                };
                list.push(Event { hour, microseconds, phone, number: list.len() as u32 });
                Ok(())
            };
            add().with_context(|| format!("in row {number}"))?;
        }
        Ok(())
    }

    /// Its place among the job's tables. The row is counted if it has none.
    fn table_named(&mut self, cell: &[u8]) -> Result<Option<usize>> {
        let place = |name: &[u8]| self.events.columns.tables.iter().position(|it| it.as_bytes() == name);
        if let Some(place) = place(cell) {
            return Ok(Some(place));
        }
        let name = plain_name(cells::text(cell, "table")?);
        ensure!(!name.is_empty(), "table is empty; say which each row is in, or leave the column out");
        if let Some(place) = place(name.as_bytes()) {
            return Ok(Some(place));
        }
        let others = &mut self.events.account.rows_of_other_tables;
        *others.entry(name).or_default() += 1;
        ensure!(
            others.len() <= MAX_OTHER_TABLES,
            "the column table names over {MAX_OTHER_TABLES} other tables"
        );
        Ok(None)
    }
}

fn check_rows(rows: u64) -> Result<()> {
    ensure!(
        rows <= MAX_ROWS,
        "it has more than the limit of {} rows; take a sample of its phones, and give --scale",
        HumanCount(MAX_ROWS)
    );
    Ok(())
}

fn delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        br"\t" => Ok(b'\t'),
        [byte] if !b"\"\r\n".contains(byte) && !byte.is_ascii_alphanumeric() => Ok(*byte),
        _ => Err("it must be one mark of ASCII, or \\t for a tab"),
    }
}

fn decimal_mark(text: &str) -> Result<char, &'static str> {
    match text {
        "point" | "." => Ok('.'),
        "comma" | "," => Ok(','),
        _ => Err("it must be point or comma"),
    }
}

fn encoding(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(name.as_bytes()).ok_or("no encoding has that name")
}
