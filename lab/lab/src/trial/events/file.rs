//! From a file to a table of text. It may be a pipe, so it is opened only once.

use std::{
    fs::File,
    io::{self, Cursor, Read, stdin},
    os::fd::AsFd,
    path::PathBuf,
};

use anyhow::{Context, Result, bail};
use csv::ByteRecord;
use indicatif::ProgressBar;
use liblzma::read::XzDecoder;
use niffler::Format;

use super::{Options, columnar::Columnar, delimited::Delimited, layout::KnownNames};

pub const BATCH_ROWS: usize = 8192;
/// How much of a file its format, encoding and delimiter are told from.
const HEAD_BYTES: u64 = 1 << 16;

/// One file.
pub struct Shard {
    pub path: PathBuf,
    /// Where it is in the folder. Empty if there is no folder.
    pub name: PathBuf,
    /// 0 for a pipe.
    pub bytes: u64,
    /// The name of an earlier file that has the same bytes, or seems to be this one in another form.
    pub twin: Option<PathBuf>,
}

/// Some rows of the columns that were asked for. An empty cell is NULL.
pub struct Batch {
    /// Of each row, from 1 for the one below the heading.
    pub numbers: Vec<u64>,
    pub columns: Vec<ByteRecord>,
}

pub trait Table: Send {
    /// The name of each column, as [`plain_name`] gives it.
    fn heading(&self) -> &[String];

    /// The first row, which shows what each column holds. A cell that cannot be shown is empty.
    fn first_row(&self) -> Vec<String>;

    /// What separates its cells, if anything does.
    fn delimiter(&self) -> Option<u8> {
        None
    }

    /// Hands over the columns at `places`, and returns how many rows were passed over for holding no event.
    /// One of them may be that of the `phone`.
    fn read(
        self: Box<Self>,
        places: &[usize],
        phone: Option<usize>,
        take: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<u64>;
}

impl Batch {
    pub fn new(columns: usize) -> Self {
        Self { numbers: Vec::with_capacity(BATCH_ROWS), columns: vec![ByteRecord::new(); columns] }
    }
}

impl Shard {
    pub fn new(path: PathBuf, name: PathBuf, bytes: u64) -> Self {
        Self { path, name, bytes, twin: None }
    }

    /// The columns that a partitioned export keeps in the names of folders, such as `region=BR`, with their values.
    pub fn partitions(&self) -> Vec<(String, String)> {
        let folders = self.name.parent().into_iter().flatten();
        let pairs = folders.filter_map(|folder| folder.to_str()?.split_once('='));
        let value = |text| percent_encoding::percent_decode_str(text).decode_utf8_lossy().into();
        pairs.map(|(name, text)| (plain_name(name), value(text))).collect()
    }

    /// `None` if it is empty. A heading is told from a title by the `known` names of columns.
    pub fn open(
        &self,
        options: &Options,
        known: &KnownNames,
        bar: &ProgressBar,
    ) -> Result<Option<Box<dyn Table>>> {
        let file = match self.path.to_str() {
            Some("-") => stdin().as_fd().try_clone_to_owned()?.into(),
            _ => File::open(&self.path)?,
        };
        let (head, bytes) = peek(Box::new(bar.wrap_read(file.try_clone()?)))?;
        if head.starts_with(b"PAR1") && file.metadata()?.is_file() {
            return Ok(Some(Box::new(Columnar::open(file, bar.clone())?)));
        }
        let (head, mut bytes) = peek(decompress(&head, bytes)?).context("it is damaged or cut short")?;
        match &head[..] {
            [] => Ok(None),
            [b'P', b'A', b'R', b'1', ..] => {
                // Parquet is read from its end.
                let mut copy = tempfile::tempfile()?;
                io::copy(&mut bytes, &mut copy).context("cannot copy it to a temporary file")?;
                Ok(Some(Box::new(Columnar::open(copy, ProgressBar::hidden())?)))
            }
            [b'P', b'K', 3, 4, ..] => {
                bail!("it is a zip archive or a workbook; unpack it, or save it as CSV")
            }
            _ => Ok(Delimited::open(&head, bytes, options, known)?.map(|it| Box::new(it) as _)),
        }
    }
}

pub type Bytes = Box<dyn Read + Send>;

/// The first bytes, and then all of them.
fn peek(mut bytes: Bytes) -> io::Result<(Vec<u8>, Bytes)> {
    let mut head = Vec::new();
    bytes.by_ref().take(HEAD_BYTES).read_to_end(&mut head)?;
    Ok((head.clone(), Box::new(Cursor::new(head).chain(bytes))))
}

fn decompress(head: &[u8], bytes: Bytes) -> Result<Bytes> {
    Ok(match niffler::sniff(Box::new(head)).map(|(_, format)| format) {
        // A skippable frame of Zstandard, which niffler does not know.
        _ if matches!(head, [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..]) => Box::new(zstd::Decoder::new(bytes)?),
        Ok(Format::No) | Err(_) => bytes,
        // niffler would stop after the first of several streams.
        Ok(Format::Lzma) => Box::new(XzDecoder::new_multi_decoder(bytes)),
        Ok(_) => niffler::send::get_reader(bytes)?.0,
    })
}

/// `Link Domain` is the column `link_domain`.
pub fn plain_name(name: &str) -> String {
    bare(name).to_lowercase().replace([' ', '-'], "_")
}

/// A cell without its padding, or the quotation marks that a space after the delimiter leaves on it.
pub fn bare(cell: &str) -> &str {
    let cell = cell.trim_matches(|it: char| it.is_whitespace() || matches!(it, '\0' | '\u{feff}'));
    cell.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(cell)
}
