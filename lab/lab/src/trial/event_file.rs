//! A CSV or Parquet file, read as rows of text.

use std::{fs::File, io::Read, path::Path};

use anyhow::{Context, Result};
use parquet::{
    file::reader::{FileReader, SerializedFileReader},
    record::{Field, reader::RowIter},
};

const PARQUET_MAGIC: &[u8] = b"PAR1";

pub struct EventFile {
    /// In lower case.
    pub columns: Vec<String>,
    /// Each has a cell for each column. An empty cell is NULL.
    pub rows: Box<dyn Iterator<Item = Result<Vec<String>>>>,
}

impl EventFile {
    pub fn open(path: &Path) -> Result<Self> {
        let mut magic = Vec::new();
        File::open(path)?.take(PARQUET_MAGIC.len() as u64).read_to_end(&mut magic)?;
        if magic == PARQUET_MAGIC { Self::parquet(File::open(path)?) } else { Self::csv(File::open(path)?) }
    }

    fn csv(file: File) -> Result<Self> {
        let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(file);
        let heading = reader.headers().context("it is neither Parquet nor CSV with a heading")?;
        let columns = heading.iter().map(str::to_lowercase).collect();
        let rows = reader.into_records().map(|row| Ok(row?.iter().map(String::from).collect()));
        Ok(Self { columns, rows: Box::new(rows) })
    }

    fn parquet(file: File) -> Result<Self> {
        let reader = SerializedFileReader::new(file)?;
        let fields = reader.metadata().file_metadata().schema().get_fields();
        let columns = fields.iter().map(|field| field.name().to_lowercase()).collect();
        let rows = RowIter::from_file_into(Box::new(reader));
        let rows =
            rows.map(|row| Ok(row?.into_columns().into_iter().map(|(_, field)| text(field)).collect()));
        Ok(Self { columns, rows: Box::new(rows) })
    }
}

/// Times become Unix seconds.
fn text(field: Field) -> String {
    match field {
        Field::Null => String::new(),
        Field::Str(text) => text,
        Field::Date(days) => (i64::from(days) * 86_400).to_string(),
        Field::TimestampMillis(time) => (time / 1_000).to_string(),
        Field::TimestampMicros(time) => (time / 1_000_000).to_string(),
        other => other.to_string(),
    }
}
