//! Releases as one flat table, in CSV, JSON lines or Parquet. No I/O.
//!
//! The columns depend on the job alone, and are the same in every format: `job_id`, `subtotal`, `release_start`, `release_end`,
//! `hours_missed` and `caveats`; each dimension; then `uploads` and each counter, each with `_low` and `_high`;
//! and then each rate, average and percentile likewise; then `can_answer`, and `_at_least` for each selected count;
//! then `check_ins`, `denominator` and `base`, and each selected count `_per_1000`; then `_at_least` for each measure that can be
//! a lower bound.
//! A subtotal is empty in the dimensions that it rolls up.
//! A name that is taken gains underscores until it is not. A table of several jobs has the columns of them all, and
//! a row is empty in those that its own job lacks.

use std::{collections::BTreeMap, str::FromStr, sync::Arc};

use jiff::Timestamp;
use parquet::{
    basic::{LogicalType, Repetition, TimeUnit, Type as Physical},
    data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int64Type},
    errors::ParquetError,
    file::writer::{SerializedColumnWriter, SerializedFileWriter},
    schema::types::Type,
};
use protocol::{CheckedJob, Domain, Job, Slot};
use query::{
    Caveat,
    days::{self, ByDay},
};
use question::{Formula, Notes, Value};

use super::{Rate, ReleaseReport, ReleaseSummary, Selection, sum};
use crate::engineers::{
    report::Columns,
    sums::{asks_the_same, of_day},
};

/// How a [`Table`] is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// With a heading. Times are RFC 3339.
    Csv,
    /// One object for each row. Times are RFC 3339.
    JsonLines,
    /// Strings, 64-bit integers, doubles and UTC timestamps.
    Parquet,
}

/// One row for each cohort of each release. A withheld cohort has no row.
#[derive(Default)]
pub struct Table {
    columns: Vec<Column>,
    rows: usize,
}

struct Column {
    name: String,
    source: Source,
    /// Rows past the end are empty.
    cells: Vec<Option<Cell>>,
}

#[derive(Clone)]
enum Cell {
    Integer(i64),
    Real(f64),
    Text(String),
}

/// What a column holds. Jobs whose columns have the same source share a column of the table.
#[derive(Clone, PartialEq)]
enum Source {
    JobId,
    /// 1 in a row that is a subtotal of other rows, and otherwise 0.
    Subtotal,
    Start,
    End,
    HoursMissed,
    /// Their names, with spaces between.
    Caveats,
    CanAnswer,
    CheckIns,
    Denominator,
    Base,
    PerThousand {
        name: String,
        part: Part,
    },
    Dimension {
        name: String,
        kind: Kind,
    },
    /// A counter may be named `uploads`, so that column is told apart by `is_counter`.
    Count {
        name: String,
        is_counter: bool,
        part: Part,
    },
    Measure {
        name: String,
        part: Part,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// In Unix seconds.
    Time,
    Integer,
    Real,
    Text,
}

#[derive(Clone, Copy, PartialEq)]
enum Part {
    Value,
    Low,
    High,
    /// 1 if the number is only a lower bound, and otherwise 0.
    AtLeast,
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

/// A [`Table`] of a name's releases, in the making.
pub struct Export {
    table: Table,
    selection: Selection,
    /// The releases of jobs that count by the day of the event. The table gets their days.
    instalments: Vec<(CheckedJob, ReleaseReport)>,
}

impl Export {
    /// With the columns of `jobs`.
    pub fn new<'a>(jobs: impl Iterator<Item = &'a CheckedJob>, selection: Selection) -> Self {
        let mut table = Table::default();
        jobs.for_each(|job| table.add_columns(job));
        Self { table, selection, instalments: Vec::new() }
    }

    /// Takes the next release. `None` if it does not fit its job.
    pub fn add(&mut self, job: &CheckedJob, release: ReleaseReport) -> Option<()> {
        if ByDay::of(job).is_none() {
            return self.table.add_rows(job, &release);
        }
        self.instalments.push((job.clone(), release));
        Some(())
    }

    /// The table, given the selected releases that are `not_out`. `None` if some release does not fit its job.
    pub fn finish(mut self, not_out: &[ReleaseSummary]) -> Option<Table> {
        for alike in self.instalments.chunk_by(|one, next| asks_the_same(&one.0, &next.0)) {
            let releases: Vec<_> = alike.iter().map(|(job, release)| (job, release)).collect();
            let mut not_out = not_out.to_vec();
            not_out.retain(|it| alike.iter().any(|(job, _)| job.id() == it.job));
            let Ok(all) = sum(&releases, &not_out, None, self.selection) else { continue };
            // Each row has its own day's period, coverage and caveats.
            let alone = |start: Slot| {
                let (releases, not_out, day) = of_day(start.day(), &releases, &not_out);
                Some((days::label(start.day()), sum(&releases, &not_out, None, day).ok()?))
            };
            let mut days: BTreeMap<_, _> = all.slots.iter().step_by(24).filter_map(alone).collect();
            let date = ByDay::of(releases[0].0)?.dimension;
            for rows in all.rows.chunk_by(|one, next| one.labels[date] == next.labels[date]) {
                let day = days.get_mut(&rows[0].labels[date])?;
                day.rows = rows.to_vec();
                self.table.add_rows(releases[0].0, day)?;
            }
        }
        Some(self.table)
    }
}

impl Table {
    /// How many rows it has.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Adds those of the job's columns that the table lacks.
    pub fn add_columns(&mut self, job: &Job) {
        sources(job).into_iter().for_each(|source| _ = self.place_of(source));
    }

    /// Adds the rows of a release of `job`. `None` if the release does not fit the job.
    pub fn add_rows(&mut self, job: &Job, release: &ReleaseReport) -> Option<()> {
        let places: Vec<_> = sources(job).into_iter().map(|source| self.place_of(source)).collect();
        let when = [release.slots.start.time(), release.slots.end.time(), release.hours_missed.into()];
        let caveats: Vec<_> = release.caveats.iter().map(Caveat::to_string).collect();
        let label = |value: &Value| match value {
            Value::Name(name) => Cell::Text(name.clone()),
            Value::Integer(integer) => Cell::Integer(*integer),
        };
        for row in release.rows.iter().chain(&release.totals) {
            let is_subtotal = row.labels.len() < job.dimensions.len();
            let mut cells =
                vec![Some(Cell::Text(release.job.to_string())), Some(Cell::Integer(is_subtotal.into()))];
            cells.extend(when.iter().map(|number| Some(Cell::Integer(*number as i64))));
            let caveats =
                caveats.iter().map(String::as_str).chain(row.beyond_bounds.map(|_| "beyond_bounds"));
            cells.push(Some(Cell::Text(caveats.collect::<Vec<_>>().join(" "))));
            cells.extend((0..job.dimensions.len()).map(|at| row.labels.get(at).map(label)));
            let counts = row.estimates.iter().flat_map(|it| [it.value, it.low, it.high]);
            cells.extend(counts.map(|count| Some(Cell::Integer(count))));
            for measure in &row.measures {
                cells.extend(
                    measure
                        .map_or([None; 3], |it| [it.value, it.low, it.high].map(Some))
                        .map(|it| it.map(Cell::Real)),
                );
            }
            cells.push(release.can_answer.map(|share| Cell::Real(share.value)));
            let selected = row.estimates.iter().zip(&release.columns).filter(|(_, column)| !column.is_part);
            cells.extend(selected.map(|(count, _)| Some(Cell::Integer(count.at_least.into()))));
            cells.push(Some(Cell::Integer(release.coverage.check_ins.try_into().unwrap_or(i64::MAX))));
            cells.push(Some(Cell::Text(release.coverage.denominator.code().into())));
            cells.push(row.base.map(|it| Cell::Real(it.value)));
            for at in 0..release.counts().count() {
                let rate = row.per_1000.get(at).map(|Rate { interval: it, at_least }| {
                    [
                        Cell::Real(it.value),
                        Cell::Real(it.low),
                        Cell::Real(it.high),
                        Cell::Integer((*at_least).into()),
                    ]
                });
                cells.extend(rate.map(|cells| cells.map(Some)).unwrap_or_default());
            }
            for (at, measure) in release.measures.iter().enumerate() {
                if may_be_lower_bound(&measure.formula) {
                    let is_low = Cell::Integer(row.measures_at_least.contains(&at).into());
                    cells.push(row.measures.get(at)?.and(Some(is_low)));
                }
            }
            if cells.len() != places.len() {
                return None;
            }
            for (place, cell) in places.iter().zip(cells) {
                let column = &mut self.columns[*place];
                column.cells.resize(self.rows, None);
                column.cells.push(cell);
            }
            self.rows += 1;
        }
        Some(())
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

    fn place_of(&mut self, source: Source) -> usize {
        self.columns.iter().position(|column| column.source == source).unwrap_or_else(|| {
            let mut name = source.name();
            // SQL engines ignore case.
            while name.is_empty() || self.columns.iter().any(|taken| taken.name.eq_ignore_ascii_case(&name)) {
                name.push('_');
            }
            self.columns.push(Column { name, source, cells: Vec::new() });
            self.columns.len() - 1
        })
    }

    fn csv(&self) -> csv::Result<Vec<u8>> {
        let mut csv = csv::Writer::from_writer(Vec::new());
        csv.write_record(self.columns.iter().map(|column| inert(column.name.clone())))?;
        for row in 0..self.rows {
            csv.write_record(self.columns.iter().map(|column| inert(column.text(row).unwrap_or_default())))?;
        }
        csv.into_inner().map_err(|error| error.into_error().into())
    }

    fn json_lines(&self) -> Vec<u8> {
        let quote = |text: &str| serde_json::Value::from(text).to_string();
        let line = |row| {
            let member = |column: &Column| {
                let value = match (column.text(row), column.source.kind()) {
                    (None, _) => "null".into(),
                    (Some(text), Kind::Time | Kind::Text) => quote(&text),
                    (Some(number), _) => number,
                };
                format!("{}:{value}", quote(&column.name))
            };
            format!("{{{}}}\n", self.columns.iter().map(member).collect::<Vec<_>>().join(","))
        };
        (0..self.rows).map(line).collect::<String>().into_bytes()
    }

    fn parquet(&self) -> Result<Vec<u8>, ParquetError> {
        let fields = self.columns.iter().map(|column| {
            let (physical, logical) = match column.source.kind() {
                Kind::Time => (Physical::INT64, Some(LogicalType::timestamp(true, TimeUnit::MILLIS))),
                Kind::Integer => (Physical::INT64, None),
                Kind::Real => (Physical::DOUBLE, None),
                Kind::Text => (Physical::BYTE_ARRAY, Some(LogicalType::String)),
            };
            let field = Type::primitive_type_builder(&column.name, physical).with_logical_type(logical);
            field.with_repetition(Repetition::OPTIONAL).build().map(Arc::new)
        });
        let schema =
            Type::group_type_builder("release").with_fields(fields.collect::<Result<_, _>>()?).build()?;
        let mut file = SerializedFileWriter::new(Vec::new(), schema.into(), Arc::default())?;
        let mut group = file.next_row_group()?;
        for column in &self.columns {
            let writer = group.next_column()?.expect("the schema has a field for each column");
            let rows = 0..self.rows;
            match column.source.kind() {
                Kind::Time => write::<Int64Type>(writer, rows.map(|row| Some(column.integer(row)? * 1000)))?,
                Kind::Integer => write::<Int64Type>(writer, rows.map(|row| column.integer(row)))?,
                Kind::Real => write::<DoubleType>(writer, rows.map(|row| column.real(row)))?,
                Kind::Text => {
                    let bytes = |row| column.text(row).map(|text| ByteArray::from(text.into_bytes()));
                    write::<ByteArrayType>(writer, rows.map(bytes))?;
                }
            }
        }
        group.close()?;
        file.into_inner()
    }
}

/// A spreadsheet runs a cell that begins like a formula, and names are anybody's. An apostrophe makes it text. One is
/// also put before an apostrophe, so that a reader can always take the first away again.
fn inert(cell: String) -> String {
    let is_number = || cell.parse::<f64>().is_ok_and(f64::is_finite);
    let is_formula = cell.trim_start().starts_with(['=', '+', '-', '@']) && !is_number();
    if is_formula || cell.starts_with(['\'', '\t', '\r']) { format!("'{cell}") } else { cell }
}

/// The job's columns, in the order of a row's cells.
fn sources(job: &Job) -> Vec<Source> {
    let mut sources = vec![
        Source::JobId,
        Source::Subtotal,
        Source::Start,
        Source::End,
        Source::HoursMissed,
        Source::Caveats,
    ];
    let columns = Columns::of(job);
    sources.extend(job.dimensions.iter().enumerate().map(|(at, dimension)| {
        let is_date = columns.by_day.is_some_and(|it| it.dimension == at);
        let kind = if matches!(dimension.domain, Domain::Range { .. }) && !is_date {
            Kind::Integer
        } else {
            Kind::Text
        };
        Source::Dimension { name: dimension.column.clone(), kind }
    }));
    let count = |at: usize, part| Source::Count { name: columns.names[at].clone(), is_counter: at > 0, part };
    for at in 0..columns.names.len() {
        sources.extend([Part::Value, Part::Low, Part::High].map(|part| count(at, part)));
    }
    for measure in Notes::of(job).shown_measures() {
        sources.extend(
            [Part::Value, Part::Low, Part::High]
                .map(|part| Source::Measure { name: measure.name.clone(), part }),
        );
    }
    sources.push(Source::CanAnswer);
    let selected = (0..columns.names.len()).filter(|at| !columns.is_part(*at));
    sources.extend(selected.map(|at| count(at, Part::AtLeast)));
    sources.extend([Source::CheckIns, Source::Denominator, Source::Base]);
    for at in (usize::from(columns.names.len() > 1)..columns.names.len()).filter(|at| !columns.is_part(*at)) {
        let rate = |part| Source::PerThousand { name: columns.names[at].clone(), part };
        sources.extend([Part::Value, Part::Low, Part::High, Part::AtLeast].map(rate));
    }
    let measures = Notes::of(job).shown_measures().into_iter().filter(|it| may_be_lower_bound(&it.formula));
    sources.extend(measures.map(|it| Source::Measure { name: it.name, part: Part::AtLeast }));
    sources
}

fn may_be_lower_bound(formula: &Formula) -> bool {
    match formula {
        Formula::Hourly { .. } => true,
        Formula::Arithmetic(term) => term.rises_with_counts(&|_| true),
        Formula::Ratio { .. } | Formula::Percentile { .. } => false,
    }
}

fn write<T: DataType>(
    mut writer: SerializedColumnWriter<'_>,
    cells: impl Iterator<Item = Option<T::T>>,
) -> Result<(), ParquetError> {
    let (present, values): (Vec<_>, Vec<_>) = cells.map(|cell| (i16::from(cell.is_some()), cell)).unzip();
    let values: Vec<_> = values.into_iter().flatten().collect();
    writer.typed::<T>().write_batch(&values, Some(&present), None)?;
    writer.close()
}

impl Source {
    fn name(&self) -> String {
        match self {
            Self::JobId => "job_id".into(),
            Self::Subtotal => "subtotal".into(),
            Self::Start => "release_start".into(),
            Self::End => "release_end".into(),
            Self::HoursMissed => "hours_missed".into(),
            Self::CheckIns => "check_ins".into(),
            Self::Denominator => "denominator".into(),
            Self::Base => "base".into(),
            Self::PerThousand { name, part } => {
                Self::Measure { name: format!("{name}_per_1000"), part: *part }.name()
            }
            Self::Caveats => "caveats".into(),
            Self::CanAnswer => "can_answer".into(),
            Self::Dimension { name, .. } => name.clone(),
            Self::Count { name, part, .. } | Self::Measure { name, part } => match part {
                Part::Value => name.clone(),
                Part::Low => format!("{name}_low"),
                Part::High => format!("{name}_high"),
                Part::AtLeast => format!("{name}_at_least"),
            },
        }
    }

    fn kind(&self) -> Kind {
        match self {
            Self::JobId | Self::Caveats | Self::Denominator => Kind::Text,
            Self::Subtotal => Kind::Integer,
            Self::Start | Self::End => Kind::Time,
            Self::HoursMissed
            | Self::CheckIns
            | Self::PerThousand { part: Part::AtLeast, .. }
            | Self::Measure { part: Part::AtLeast, .. }
            | Self::Count { .. } => Kind::Integer,
            Self::Dimension { kind, .. } => *kind,
            Self::CanAnswer | Self::Base | Self::PerThousand { .. } | Self::Measure { .. } => Kind::Real,
        }
    }
}

impl Column {
    fn cell(&self, row: usize) -> Option<&Cell> {
        self.cells.get(row)?.as_ref()
    }

    fn integer(&self, row: usize) -> Option<i64> {
        if let Cell::Integer(integer) = self.cell(row)? { Some(*integer) } else { None }
    }

    fn real(&self, row: usize) -> Option<f64> {
        if let Cell::Real(real) = self.cell(row)? { Some(*real) } else { None }
    }

    fn text(&self, row: usize) -> Option<String> {
        Some(match (self.cell(row)?, self.source.kind()) {
            (Cell::Integer(seconds), Kind::Time) => {
                Timestamp::from_second(*seconds).unwrap_or(Timestamp::MAX).to_string()
            }
            (Cell::Integer(integer), _) => integer.to_string(),
            // With a decimal point even if it is whole, so that readers infer one type for the column.
            (Cell::Real(real), _) => format!("{real:?}"),
            (Cell::Text(text), _) => text.clone(),
        })
    }
}
