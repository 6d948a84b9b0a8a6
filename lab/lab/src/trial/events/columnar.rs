//! Parquet, a column at a time, so that the columns which a job does not read are never decoded.

use std::{cell::Cell, fmt::Display, fs::File, io::Write, panic, process, sync::Once};

use anyhow::{Context, Result, bail, ensure};
use csv::ByteRecord;
use indicatif::ProgressBar;
use jiff::Timestamp;
use num_bigint::BigInt;
use parquet::{
    basic::{ConvertedType, LogicalType, TimeUnit},
    column::reader::{ColumnReader, ColumnReaderImpl},
    data_type::DataType,
    file::reader::{FileReader, SerializedFileReader},
    schema::types::ColumnDescriptor,
};

use super::{
    check_rows,
    file::{BATCH_ROWS, Batch, Table, plain_name},
};

const DAMAGED: &str = "the Parquet file is damaged or cut short";

pub struct Columnar {
    file: SerializedFileReader<File>,
    /// Of the leaves, so a field of a record is `record.field`.
    heading: Vec<String>,
    bar: ProgressBar,
}

impl Columnar {
    pub fn open(file: File, bar: ProgressBar) -> Result<Self> {
        let file = guarded(|| SerializedFileReader::new(file)).context(DAMAGED)?;
        let about = file.metadata().file_metadata();
        check_rows(about.num_rows().try_into().context(DAMAGED)?)?;
        let heading =
            about.schema_descr().columns().iter().map(|it| plain_name(&it.path().string())).collect();
        Ok(Self { file, heading, bar })
    }

    fn column(&self, group: usize, place: usize) -> Result<(ColumnReader, &ColumnDescriptor)> {
        let about = self.file.metadata().row_group(group).column(place);
        let reader = guarded(|| self.file.get_row_group(group)?.get_column_reader(place));
        Ok((reader.context(DAMAGED)?, about.column_descr()))
    }
}

impl Table for Columnar {
    fn heading(&self) -> &[String] {
        &self.heading
    }

    fn first_row(&self) -> Vec<String> {
        let group = self.file.metadata().row_groups().iter().position(|it| it.num_rows() > 0);
        let cell = |place| {
            let (mut reader, about) = self.column(group?, place).ok()?;
            Some(String::from_utf8_lossy(cells(&mut reader, about, 1, false).ok()?.as_slice()).into())
        };
        (0..self.heading.len()).map(|place| cell(place).unwrap_or_default()).collect()
    }

    fn read(
        self: Box<Self>,
        places: &[usize],
        phone: Option<usize>,
        take: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<u64> {
        let mut done = 0;
        for (group, about) in self.file.metadata().row_groups().iter().enumerate() {
            let end = done + u64::try_from(about.num_rows()).context(DAMAGED)?;
            let mut readers = places.iter().map(|at| self.column(group, *at)).collect::<Result<Vec<_>>>()?;
            while done < end {
                let rows = (end - done).min(BATCH_ROWS as u64);
                // The readers share the file's position, so they must take turns.
                let columns = readers.iter_mut().zip(places).map(|((reader, about), at)| {
                    cells(reader, about, rows as usize, phone == Some(*at))
                        .with_context(|| format!("in the column {}", about.name()))
                });
                take(Batch {
                    numbers: (done + 1..=done + rows).collect(),
                    columns: columns.collect::<Result<_>>()?,
                })?;
                done += rows;
            }
            self.bar.inc(
                about
                    .columns()
                    .iter()
                    .map(|it| it.compressed_size().max(0) as u64)
                    .fold(0, u64::saturating_add),
            );
        }
        ensure!(done == self.file.metadata().file_metadata().num_rows() as u64, DAMAGED);
        Ok(0)
    }
}

/// Calls the library, which panics over some damage. A release build cannot unwind, so the error is given from the hook.
fn guarded<T>(call: impl FnOnce() -> T) -> T {
    thread_local!(static IS_IN_LIBRARY: Cell<bool> = const { Cell::new(false) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if IS_IN_LIBRARY.get() {
                eprintln!(
                    "error: cannot use the events: {DAMAGED}: {}",
                    panic.payload_as_str().unwrap_or("")
                );
                process::exit(1);
            }
            usual(panic);
        }));
    });
    IS_IN_LIBRARY.set(true);
    let result = call();
    IS_IN_LIBRARY.set(false);
    result
}

/// The next `rows` cells of a column, as a CSV file would have them. Cells that `are_ids` stay as different as they were.
fn cells(
    reader: &mut ColumnReader,
    about: &ColumnDescriptor,
    rows: usize,
    are_ids: bool,
) -> Result<ByteRecord> {
    ensure!(about.max_rep_level() == 0, "it holds lists");
    let integer = |number: i64, unsigned: u64, out: &mut Vec<u8>| match (
        about.converted_type(),
        about.logical_type_ref(),
    ) {
        (ConvertedType::DECIMAL, _) => decimal(number.into(), about.type_scale(), out),
        (ConvertedType::DATE, _) => time(number * 86_400, out),
        (ConvertedType::TIMESTAMP_MILLIS, _) => time(number.div_euclid(1_000), out),
        (ConvertedType::TIMESTAMP_MICROS, _) => time(number.div_euclid(1_000_000), out),
        (_, Some(LogicalType::Timestamp(it))) => {
            let in_a_second = match it.unit {
                TimeUnit::MILLIS => 1_000,
                TimeUnit::MICROS => 1_000_000,
                TimeUnit::NANOS => 1_000_000_000,
            };
            time(number.div_euclid(in_a_second), out)
        }
        (ConvertedType::TIME_MILLIS | ConvertedType::TIME_MICROS, _) | (_, Some(LogicalType::Time(_))) => {
            bail!("it holds times of day, with no dates")
        }
        (ConvertedType::UINT_32 | ConvertedType::UINT_64, _) => show(unsigned, out),
        _ => show(number, out),
    };
    let bytes = |bytes: &[u8], out: &mut Vec<u8>| match (about.converted_type(), about.logical_type_ref()) {
        (ConvertedType::DECIMAL, _) => decimal(BigInt::from_signed_bytes_be(bytes), about.type_scale(), out),
        (ConvertedType::INTERVAL, _) => bail!("it holds intervals"),
        (ConvertedType::UTF8, _) => Ok(out.write_all(bytes)?),
        (_, Some(LogicalType::Float16)) => show(half::f16::from_le_bytes(bytes.try_into()?), out),
        (_, kind) if are_ids || kind == Some(&LogicalType::Uuid) || str::from_utf8(bytes).is_err() => {
            show(hex::encode(bytes), out)
        }
        _ => Ok(out.write_all(bytes)?),
    };
    let check_exact = |number: f64, digits: u32| {
        ensure!(
            !are_ids || number.abs() < f64::from(digits).exp2(),
            "it holds ids as floating-point numbers, which has rounded them; save it as integers or text"
        );
        Ok(())
    };
    let level = about.max_def_level();
    match reader {
        ColumnReader::BoolColumnReader(it) => each(it, rows, level, show),
        ColumnReader::FloatColumnReader(it) => {
            each(it, rows, level, |it, out| check_exact(it.into(), f32::MANTISSA_DIGITS).and(show(it, out)))
        }
        ColumnReader::DoubleColumnReader(it) => {
            each(it, rows, level, |it, out| check_exact(it, f64::MANTISSA_DIGITS).and(show(it, out)))
        }
        ColumnReader::Int32ColumnReader(it) => {
            each(it, rows, level, |it, out| integer(it.into(), it.cast_unsigned().into(), out))
        }
        ColumnReader::Int64ColumnReader(it) => {
            each(it, rows, level, |it, out| integer(it, it.cast_unsigned(), out))
        }
        ColumnReader::Int96ColumnReader(it) => each(it, rows, level, |it, out| time(it.to_seconds(), out)),
        ColumnReader::ByteArrayColumnReader(it) => each(it, rows, level, |it, out| bytes(it.data(), out)),
        ColumnReader::FixedLenByteArrayColumnReader(it) => {
            each(it, rows, level, |it, out| bytes(it.data(), out))
        }
    }
}

/// A cell is NULL unless its definition level is `defined`. A column that cannot be NULL has no levels.
fn each<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    rows: usize,
    defined: i16,
    write: impl Fn(T::T, &mut Vec<u8>) -> Result<()>,
) -> Result<ByteRecord> {
    let (mut levels, mut values) = (Vec::new(), Vec::new());
    let (read, ..) =
        guarded(|| reader.read_records(rows, Some(&mut levels), None, &mut values)).context(DAMAGED)?;
    ensure!(read == rows, DAMAGED);
    let (mut values, mut cells, mut cell) = (values.into_iter(), ByteRecord::new(), Vec::new());
    for row in 0..rows {
        cell.clear();
        if levels.get(row).is_none_or(|level| *level == defined) {
            write(values.next().context(DAMAGED)?, &mut cell)?;
        }
        cells.push_field(&cell);
    }
    Ok(cells)
}

fn show(value: impl Display, out: &mut Vec<u8>) -> Result<()> {
    Ok(write!(out, "{value}")?)
}

fn time(seconds: i64, out: &mut Vec<u8>) -> Result<()> {
    show(Timestamp::from_second(seconds)?, out)
}

fn decimal(digits: BigInt, scale: i32, out: &mut Vec<u8>) -> Result<()> {
    let unit = BigInt::from(10).pow(u8::try_from(scale).context(DAMAGED)?.into());
    if &digits % &unit == BigInt::ZERO {
        show(digits / unit, out)
    } else {
        show(format_args!("{digits}e-{scale}"), out)
    }
}
