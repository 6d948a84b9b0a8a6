//! Writing a [`Table`] as CSV, JSON lines or Parquet.

use std::{str::FromStr, sync::Arc};

use jiff::Timestamp;
use parquet::{
    basic::{LogicalType, Repetition, TimeUnit, Type as Physical},
    data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int64Type},
    errors::ParquetError,
    file::writer::{SerializedColumnWriter, SerializedFileWriter},
    schema::types::Type,
};

use super::{
    Column, Table,
    columns::{Cell, Kind},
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
    /// The whole file.
    pub fn write(&self, format: Format) -> Vec<u8> {
        const IN_MEMORY: &str = "a table with columns of one length can be written to memory";
        match format {
            Format::Csv => self.csv().expect(IN_MEMORY),
            Format::JsonLines => self.json_lines(),
            Format::Parquet => self.parquet().expect(IN_MEMORY),
        }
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

fn write<T: DataType>(
    mut writer: SerializedColumnWriter<'_>,
    cells: impl Iterator<Item = Option<T::T>>,
) -> Result<(), ParquetError> {
    let (present, values): (Vec<_>, Vec<_>) = cells.map(|cell| (i16::from(cell.is_some()), cell)).unzip();
    let values: Vec<_> = values.into_iter().flatten().collect();
    writer.typed::<T>().write_batch(&values, Some(&present), None)?;
    writer.close()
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
            (Cell::Text(text), _) => text.to_string(),
        })
    }
}
