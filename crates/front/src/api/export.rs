//! Releases as one flat table, in CSV, JSON lines or Parquet. No I/O.
//!
//! The columns depend on the job alone, and are the same in every format: `release_start`, `release_end` and
//! `hours_missed`; each dimension; then `uploads` and each counter, each followed by its `_low` and `_high`.
//! A name that is taken gains underscores until it is not.

use std::{str::FromStr, sync::Arc};

use jiff::Timestamp;
use parquet::{
    basic::{LogicalType, Repetition, TimeUnit, Type as Physical},
    data_type::{ByteArray, ByteArrayType, Int64Type},
    errors::ParquetError,
    file::writer::SerializedFileWriter,
    schema::types::Type,
};
use protocol::{Domain, Job, Value};

use super::ReleaseReport;
use crate::engineers::report::column_names;

/// How a [`Table`] is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// With a heading. Times are RFC 3339.
    Csv,
    /// One object for each row. Times are RFC 3339.
    JsonLines,
    /// Strings, 64-bit integers and UTC timestamps.
    Parquet,
}

/// One row for each cohort of each release. A withheld cohort has no row.
pub struct Table {
    columns: Vec<(String, Cells)>,
    rows: usize,
}

enum Cells {
    /// In Unix seconds.
    Times(Vec<i64>),
    Integers(Vec<i64>),
    Names(Vec<String>),
}

impl Format {
    /// Its name in paths, and the end of a file's name.
    pub fn name(self) -> &'static str {
        match self {
            Self::Csv => "csv",
            Self::JsonLines => "jsonl",
            Self::Parquet => "parquet",
        }
    }

    /// Its `Content-Type`.
    pub fn media_type(self) -> &'static str {
        match self {
            Self::Csv => "text/csv; charset=utf-8",
            Self::JsonLines => "application/x-ndjson",
            Self::Parquet => "application/vnd.apache.parquet",
        }
    }
}

impl FromStr for Format {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let format = [Self::Csv, Self::JsonLines, Self::Parquet].into_iter().find(|it| it.name() == name);
        format.ok_or("the formats are csv, jsonl and parquet")
    }
}

impl Table {
    /// The table of these releases of `job`. `None` if one of them does not fit it.
    pub fn new(job: &Job, releases: &[ReleaseReport]) -> Option<Self> {
        let rows: Vec<_> =
            releases.iter().flat_map(|release| release.rows.iter().map(move |row| (release, row))).collect();
        let mut table = Self { columns: Vec::new(), rows: rows.len() };
        let each = |number: fn(&ReleaseReport) -> u64| rows.iter().map(|(it, _)| number(it) as i64).collect();
        table.add("release_start", Cells::Times(each(|release| release.slots.start.time())));
        table.add("release_end", Cells::Times(each(|release| release.slots.end.time())));
        table.add("hours_missed", Cells::Integers(each(|release| release.hours_missed.into())));
        for (at, dimension) in job.dimensions.iter().enumerate() {
            let mut cells = match dimension.domain {
                Domain::Range { .. } => Cells::Integers(Vec::new()),
                Domain::Names(_) | Domain::Listed { .. } | Domain::Opaque => Cells::Names(Vec::new()),
            };
            for (_, row) in &rows {
                match (&mut cells, row.labels.get(at)?) {
                    (Cells::Integers(integers), Value::Integer(integer)) => integers.push(*integer),
                    (Cells::Names(names), Value::Name(name)) => names.push(name.clone()),
                    _ => return None,
                }
            }
            table.add(&dimension.column, cells);
        }
        for (at, name) in column_names(job).enumerate() {
            let estimates: Vec<_> =
                rows.iter().map(|(_, row)| row.estimates.get(at)).collect::<Option<_>>()?;
            table.add(name, Cells::Integers(estimates.iter().map(|it| it.value).collect()));
            table.add(&format!("{name}_low"), Cells::Integers(estimates.iter().map(|it| it.low).collect()));
            table.add(&format!("{name}_high"), Cells::Integers(estimates.iter().map(|it| it.high).collect()));
        }
        Some(table)
    }

    /// The whole file.
    pub fn write(&self, format: Format) -> Vec<u8> {
        const IN_MEMORY: &str = "a table with columns of one length can be written to memory";
        match format {
            Format::Csv => self.csv().expect(IN_MEMORY),
            Format::JsonLines => self.json_lines(),
            Format::Parquet => self.parquet().expect(IN_MEMORY),
        }
    }

    fn add(&mut self, name: &str, cells: Cells) {
        let mut name = name.to_owned();
        // SQL engines ignore case.
        while name.is_empty() || self.columns.iter().any(|(taken, _)| taken.eq_ignore_ascii_case(&name)) {
            name.push('_');
        }
        self.columns.push((name, cells));
    }

    fn csv(&self) -> csv::Result<Vec<u8>> {
        let mut csv = csv::Writer::from_writer(Vec::new());
        csv.write_record(self.columns.iter().map(|(name, _)| name))?;
        for row in 0..self.rows {
            csv.write_record(self.columns.iter().map(|(_, cells)| cells.text(row)))?;
        }
        csv.into_inner().map_err(|error| error.into_error().into())
    }

    fn json_lines(&self) -> Vec<u8> {
        let quote = |text: &str| serde_json::Value::from(text).to_string();
        let line = |row| {
            let member = |(name, cells): &(String, Cells)| match cells {
                Cells::Integers(_) => format!("{}:{}", quote(name), cells.text(row)),
                Cells::Times(_) | Cells::Names(_) => format!("{}:{}", quote(name), quote(&cells.text(row))),
            };
            format!("{{{}}}\n", self.columns.iter().map(member).collect::<Vec<_>>().join(","))
        };
        (0..self.rows).map(line).collect::<String>().into_bytes()
    }

    fn parquet(&self) -> Result<Vec<u8>, ParquetError> {
        let fields = self.columns.iter().map(|(name, cells)| {
            let (physical, logical) = match cells {
                Cells::Times(_) => (Physical::INT64, Some(LogicalType::timestamp(true, TimeUnit::MILLIS))),
                Cells::Integers(_) => (Physical::INT64, None),
                Cells::Names(_) => (Physical::BYTE_ARRAY, Some(LogicalType::String)),
            };
            let field = Type::primitive_type_builder(name, physical).with_logical_type(logical);
            field.with_repetition(Repetition::REQUIRED).build().map(Arc::new)
        });
        let schema =
            Type::group_type_builder("release").with_fields(fields.collect::<Result<_, _>>()?).build()?;
        let mut file = SerializedFileWriter::new(Vec::new(), schema.into(), Arc::default())?;
        let mut group = file.next_row_group()?;
        for (_, cells) in &self.columns {
            let mut column = group.next_column()?.expect("the schema has a field for each column");
            match cells {
                Cells::Times(seconds) => {
                    let milliseconds: Vec<_> = seconds.iter().map(|seconds| seconds * 1000).collect();
                    column.typed::<Int64Type>().write_batch(&milliseconds, None, None)?
                }
                Cells::Integers(integers) => column.typed::<Int64Type>().write_batch(integers, None, None)?,
                Cells::Names(names) => {
                    let names: Vec<_> = names.iter().map(|name| ByteArray::from(name.as_str())).collect();
                    column.typed::<ByteArrayType>().write_batch(&names, None, None)?
                }
            };
            column.close()?;
        }
        group.close()?;
        file.into_inner()
    }
}

impl Cells {
    fn text(&self, row: usize) -> String {
        match self {
            Self::Times(seconds) => {
                Timestamp::from_second(seconds[row]).unwrap_or(Timestamp::MAX).to_string()
            }
            Self::Integers(integers) => integers[row].to_string(),
            Self::Names(names) => names[row].clone(),
        }
    }
}
