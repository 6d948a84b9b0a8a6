//! The rows of delimited text. `csv` takes any quotation marks at all, so each row is compared with the bytes that it came from.

use std::{
    collections::VecDeque,
    io::{self, Read, Take},
};

use anyhow::{Context, Result, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder};
use encoding_rs::Encoding;
use memchr::{memchr2, memchr3, memmem};

use super::{cells::may_be_an_integer, file::Bytes};

const MAX_ROW_BYTES: u64 = 4 << 20;
/// Follows the text, as a row of its own. `csv` lets a quotation run to the end, which shows by its swallowing this.
const END: &[u8] = b"\n\0the end\0";
const OPEN_QUOTE: &str = "a quotation mark is not closed";
/// A quotation mark inside a cell, as RFC 4180 writes it and as Spark does.
const DOUBLED: &[u8] = br#""""#;
const ESCAPED: &[u8] = br#"\""#;

pub struct Rows {
    reader: Reader<Kept>,
    pub delimiter: u8,
    /// A guess, for the cells that are not UTF-8. One stray byte can mislead it, so it is applied to no others.
    legacy: Option<&'static Encoding>,
}

/// A text, and those of its bytes that have been read and are in no row yet.
struct Kept {
    text: Take<Bytes>,
    unused: VecDeque<u8>,
}

impl Read for Kept {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.text.read(buffer).inspect(|length| self.unused.extend(&buffer[..*length]))
    }
}

impl Rows {
    pub fn new(text: impl Read + Send + 'static, delimiter: u8, legacy: Option<&'static Encoding>) -> Self {
        let kept = Kept { text: (Box::new(text.chain(END)) as Bytes).take(0), unused: VecDeque::new() };
        Self { reader: dialect(delimiter).buffer_capacity(1 << 16).from_reader(kept), delimiter, legacy }
    }

    /// Whether there was another.
    pub fn next(&mut self, row: &mut ByteRecord) -> Result<bool> {
        self.reader.get_mut().text.set_limit(MAX_ROW_BYTES);
        let start = self.reader.position().byte();
        let has_row = self.reader.read_byte_record(row).context("the file is damaged or cut short")?;
        ensure!(
            self.reader.get_ref().text.limit() > 0,
            "it is longer than the limit of {} MiB, or {OPEN_QUOTE}",
            MAX_ROW_BYTES >> 20
        );
        ensure!(!row.as_slice().ends_with(END), OPEN_QUOTE);
        let end = self.reader.position().clone();
        let written = self.reader.get_mut().unused.drain(..(end.byte() - start) as usize);
        if memchr3(b'"', b'\n', b'\r', row.as_slice()).is_some() {
            check_quoting(row, &Vec::from_iter(written), self.delimiter)?;
        }
        if let Some(legacy) = self.legacy.filter(|_| !row.as_slice().is_ascii()) {
            let text = |cell| {
                str::from_utf8(cell).map_or_else(|_| legacy.decode_without_bom_handling(cell).0, Into::into)
            };
            *row = row.iter().map(|cell| text(cell).into_owned()).collect();
        }
        row.set_position(Some(end));
        Ok(has_row && *row.as_slice() != END[1..])
    }

    /// Refuses a row of which two lines would each be a row of this `width`, as between two stray quotation marks. The commas of
    /// prose, which have spaces after them, are not taken for delimiters, unless something else speaks for a stray mark.
    /// A line that would have words where `integers` belong is no row.
    pub fn check_is_one(&self, row: &ByteRecord, width: usize, integers: &[usize]) -> Result<()> {
        if memchr2(b'\n', b'\r', row.as_slice()).is_none() {
            return Ok(());
        }
        let text = Vec::from_iter(row).join(&self.delimiter);
        let is_row = |line: &[u8], may_be_spaced: bool| {
            let mut cells = Vec::from_iter(line.split(|it| *it == self.delimiter));
            while cells.len() > width && cells.pop_if(|it| it.trim_ascii().is_empty()).is_some() {}
            if cells.len() == width && integers.iter().any(|at| !may_be_an_integer(cells[*at])) {
                return false;
            }
            let of_prose =
                cells[1..].iter().filter(|cell| self.delimiter != b'\t' && cell.starts_with(b" ")).count();
            // One cell of several may begin with a space.
            cells.len() - of_prose == width || may_be_spaced && (cells.len(), of_prose) == (width, 1)
        };
        let lines = text.split(|it| b"\r\n".contains(it)).filter(|line| !line.is_empty());
        let [tidy, all] =
            [false, width > 2].map(|spaced| lines.clone().filter(|it| is_row(it, spaced)).count());
        // Two lines that are rows only by a comma and a space inside the quotation marks.
        let is_prose = (tidy, all) == (0, 2) && !row.iter().any(|cell| cell.starts_with(b" "));
        ensure!(all < 2 || is_prose, "{OPEN_QUOTE} until a later row");
        Ok(())
    }
}

/// Reads `row` again if it was `written` with backslashes, and refuses it if it has swallowed others.
fn check_quoting(row: &mut ByteRecord, written: &[u8], delimiter: u8) -> Result<()> {
    let is_ill_quoted = |cell: &[u8]| {
        let inside = Vec::from_iter(cell.split(|it| *it == b'"')).join(DOUBLED);
        memmem::find(written, &[b"\"", &inside[..], b"\""].concat()).is_none()
    };
    let has_lines = |cell: &&[u8]| memchr2(b'\n', b'\r', cell).is_some();
    if memmem::find(written, ESCAPED).is_some()
        && row.iter().find(|it| it.contains(&b'"')).is_some_and(is_ill_quoted)
    {
        let mut again = dialect(delimiter).escape(Some(b'\\')).from_reader(written);
        again.read_byte_record(row)?;
        let is_closed = |cell: &[u8]| {
            let last = cell.rsplit(|it| b"\\\"".contains(it)).next().unwrap_or_default();
            let before = if cell[..cell.len() - last.len()].ends_with(b"\"") { ESCAPED } else { b"" };
            memmem::find(written, &[before, last, b"\""].concat()).is_some()
        };
        let is_whole = row.iter().find(has_lines).is_none_or(is_closed);
        ensure!(
            is_whole && !again.read_byte_record(&mut ByteRecord::new())?,
            "{OPEN_QUOTE} until a later row"
        );
    } else {
        ensure!(!row.iter().filter(has_lines).any(is_ill_quoted), "{OPEN_QUOTE} until a later row");
    }
    Ok(())
}

fn dialect(delimiter: u8) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    builder
}
