//! One segment's batches, in files that are only appended to.
//!
//! A process never writes to a file of an earlier process, nor to one in which a write has failed. It reads a
//! segment's files when the segment is first used, so a start takes no longer for all that is stored.
//!
//! A block that could not be read may hold any batch. So only a [`Whole`] index can show that one is absent.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    sync::{Arc, Mutex, MutexGuard},
};

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use segment::{Ballot, BatchName, Excerpt, Listing, Outline, Outlines, Reading, SegmentId};

use crate::{
    Error,
    files::{Folder, from_hex, to_hex, unless_missing},
    lock,
    record::{self, BLOCK},
};

/// A sync costs half as much if the file's length and blocks stay as they are. So a small write that lengthens the
/// file adds this many zeros for the next ones to overwrite. See journal/the-store.md.
const ZEROS_AHEAD: usize = 256 << 10;
/// For larger writes the zeros save little, and would halve the disk's bandwidth.
const SMALL_WRITE: usize = ZEROS_AHEAD / 8;

pub(crate) struct Log {
    folder: Arc<Folder>,
    segment: SegmentId,
    /// Held through every change to the files, and taken before `index`.
    tail: Mutex<Option<Tail>>,
    /// Never held while the disk works.
    index: Mutex<Index>,
    /// Held while the unread blocks are tried again, which can take seconds for each.
    rereading: Mutex<()>,
}

#[derive(Default)]
struct Index {
    files: BTreeSet<u32>,
    /// Whether `places` covers the files of earlier processes.
    is_loaded: bool,
    /// See [`Listing::is_firsthand`]. Whatever takes from `places` must clear it.
    is_firsthand: bool,
    /// Only of durable records.
    places: BTreeMap<(Ballot, u64), Place>,
    outlines: Outlines,
    /// The blocks whose last read failed.
    unread: BTreeSet<Place>,
    /// Those of `places` whose last read failed. They may be whole, so they are still listed.
    unreadable: BTreeSet<Place>,
}

/// An index for which every block has been read.
struct Whole<'a>(MutexGuard<'a, Index>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    file: u32,
    offset: u64,
}

/// The file that takes new records.
struct Tail {
    file: File,
    next: Place,
    length: u64,
}

impl Log {
    pub fn new(folder: Arc<Folder>, segment: SegmentId) -> Self {
        Self { folder, segment, tail: Mutex::default(), index: Mutex::default(), rereading: Mutex::default() }
    }

    pub fn find_all(folder: &Arc<Folder>) -> anyhow::Result<BTreeMap<SegmentId, Self>> {
        let parse = |stem: &String| {
            let (segment, number) = stem.split_once('-')?;
            Some((from_hex(segment)?, number.parse().ok()?))
        };
        let mut logs = BTreeMap::new();
        for (segment, number) in folder.stems()?.iter().filter_map(parse) {
            let log = logs.entry(segment).or_insert_with(|| Self::new(folder.clone(), segment));
            lock(&log.index).files.insert(number);
        }
        Ok(logs)
    }

    pub fn has_files(&self) -> bool {
        !lock(&self.index).files.is_empty()
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        self.folder.free_bytes()
    }

    /// Makes `batches` durable with one write and one sync. Their names must differ.
    pub fn append(&self, batches: &[(BatchName, Bytes)]) -> Result<(), Error> {
        let mut held = self.loaded_tail()?;
        let mut tail = held.take().map_or_else(|| self.new_tail(), Ok)?;
        let first = tail.next;
        let places = tail.append(batches).inspect_err(|_| {
            if first.offset == 0 {
                self.discard(first.file);
            }
            // A block whose write has failed may never be readable, and the next process could not tell that it holds nothing.
            _ = tail.file.set_len(first.offset);
        })?;
        *held = Some(tail);
        let outlines = Vec::from_iter(batches.iter().filter_map(|(name, bytes)| Outline::of(*name, bytes)));
        let mut index = lock(&self.index);
        index.places.extend(batches.iter().map(|(name, _)| key(name)).zip(places));
        index.outlines.extend(outlines);
        Ok(())
    }

    pub fn get(&self, name: BatchName) -> Result<Option<Bytes>, Error> {
        match self.get_if_indexed(name)? {
            None if self.whole_index()?.0.places.contains_key(&key(&name)) => self.get_if_indexed(name),
            found => Ok(found),
        }
    }

    /// `None` does not show that it is absent.
    pub fn get_if_indexed(&self, name: BatchName) -> Result<Option<Bytes>, Error> {
        let Some(place) = self.loaded_index()?.places.get(&key(&name)).copied() else { return Ok(None) };
        let path = self.folder.path_of(self.stem(place.file));
        let found = self.read_at(place);
        match found {
            Ok(_) => lock(&self.index).unreadable.remove(&place),
            Err(_) => lock(&self.index).unreadable.insert(place),
        };
        match found? {
            Some((found, bytes)) if found == name => Ok(Some(bytes)),
            _ => {
                // It may only have been deleted meanwhile.
                let _tail = lock(&self.tail);
                let Index { places, is_firsthand, .. } = &mut *lock(&self.index);
                if places.get(&key(&name)) == Some(&place) {
                    tracing::warn!("{} is damaged at byte {}", path.display(), place.offset);
                    places.remove(&key(&name));
                    *is_firsthand = false;
                }
                Err(Error::Damaged)
            }
        }
    }

    pub fn excerpt(&self, reading: &Reading) -> Result<Option<Excerpt>, Error> {
        let mut files = BTreeMap::new();
        reading.gather(|reading| {
            let (outline, place) = {
                let index = self.loaded_index()?;
                (index.outlines.next_of(reading), index.places.get(&key(&reading.next_batch())).copied())
            };
            let read = |range| {
                let Place { file, offset } = place?;
                let file =
                    files.entry(file).or_insert_with(|| File::open(self.folder.path_of(self.stem(file))));
                record::read_part(offset, range, |buffer, at| {
                    file.as_ref().is_ok_and(|it| it.read_exact_at(buffer, at).is_ok())
                })
            };
            if let Some(excerpt) = outline.and_then(|it| it.excerpt(reading, read)) {
                return Ok(Some(excerpt));
            }
            // Reading it whole tells what is wrong, and lets repair replace it if it is damaged.
            Ok(self.get(reading.next_batch())?.map(|bytes| reading.excerpt_of(bytes)).transpose()?.flatten())
        })
    }

    pub fn list(&self) -> Result<Listing, Error> {
        let Whole(index) = self.whole_index()?;
        let mut listing = Listing::from_iter(index.places.keys().copied());
        listing.is_firsthand = index.is_firsthand;
        Ok(listing)
    }

    /// There may be more, in blocks that cannot be read.
    pub fn list_readable(&self) -> Result<Listing, Error> {
        let index = self.whole_index().map(|whole| whole.0).or_else(|_| self.loaded_index())?;
        let readable = index.places.iter().filter(|(_, place)| !index.unreadable.contains(place));
        Ok(readable.map(|(key, _)| *key).collect())
    }

    /// Notes that this process has stored the first batch for the segment's opener.
    pub fn note_opening(&self) {
        lock(&self.index).is_firsthand = true;
    }

    pub fn delete(&self) -> Result<(), Error> {
        let mut tail = lock(&self.tail);
        *tail = None;
        lock(&self.index).outlines = Outlines::default();
        let files = lock(&self.index).files.clone();
        for number in files {
            self.folder.remove(self.stem(number))?;
            let mut index = lock(&self.index);
            index.is_firsthand = false;
            index.files.remove(&number);
            index.places.retain(|_, place| place.file != number);
            index.unread.retain(|place| place.file != number);
            index.unreadable.retain(|place| place.file != number);
        }
        Ok(self.folder.sync()?)
    }

    /// Reads the files of earlier processes, if that is still to do.
    pub fn load(&self) -> Result<(), Error> {
        self.loaded_index().map(drop)
    }

    /// Tries the unread blocks again, and fails unless all can now be read. Appends go on meanwhile.
    fn whole_index(&self) -> Result<Whole<'_>, Error> {
        let mut failure = "it is being tried again".to_owned();
        if !self.loaded_index()?.unread.is_empty()
            && let Ok(_turn) = self.rereading.try_lock()
        {
            let unread = lock(&self.index).unread.clone();
            for place in unread {
                _ = self.reread(place).inspect_err(|error| failure = error.to_string());
            }
        }
        let index = lock(&self.index);
        let Some(Place { file, offset }) = index.unread.first().copied() else { return Ok(Whole(index)) };
        let (path, count) = (self.folder.path_of(self.stem(file)), index.unread.len());
        Err(Error::Failed(format!(
            "it cannot read {count} blocks of a segment, the first at byte {offset} of {} ({failure})",
            path.display()
        )))
    }

    fn read_at(&self, place: Place) -> io::Result<Option<(BatchName, Bytes)>> {
        let file = unless_missing(File::open(self.folder.path_of(self.stem(place.file))))?;
        Ok(file.map(|file| read_record(&file, place.offset)).transpose()?.flatten())
    }

    fn reread(&self, place: Place) -> io::Result<()> {
        let found = self.read_at(place)?.filter(|(name, _)| name.segment == self.segment);
        let outline = found.as_ref().and_then(|(name, bytes)| Outline::of(*name, bytes));
        let mut index = lock(&self.index);
        // The segment may have been deleted meanwhile.
        if index.unread.remove(&place)
            && let Some((name, _)) = found
        {
            index.places.entry(key(&name)).or_insert(place);
            index.outlines.extend(outline);
        }
        Ok(())
    }

    fn loaded_index(&self) -> Result<MutexGuard<'_, Index>, Error> {
        if !lock(&self.index).is_loaded {
            drop(self.loaded_tail()?);
        }
        Ok(lock(&self.index))
    }

    fn loaded_tail(&self) -> Result<MutexGuard<'_, Option<Tail>>, Error> {
        let tail = lock(&self.tail);
        if !lock(&self.index).is_loaded {
            let files = lock(&self.index).files.clone();
            let mut index = Index { files: files.clone(), is_loaded: true, ..Index::default() };
            // Oldest first, since a later record of one name was written to mend the earlier.
            files.iter().try_for_each(|number| self.scan(*number, &mut index))?;
            *lock(&self.index) = index;
        }
        Ok(tail)
    }

    fn scan(&self, number: u32, index: &mut Index) -> io::Result<()> {
        let path = self.folder.path_of(self.stem(number));
        let Some(file) = unless_missing(File::open(&path))? else { return Ok(()) };
        // The cache may hold writes that were never synced, or whose sync failed. Only what the disk has may be listed.
        file.sync_data()?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
        let (length, mut offset) = (file.metadata()?.len(), 0);
        while offset < length {
            let found = read_record(&file, offset).unwrap_or_else(|error| {
                if index.unread.last().is_none_or(|last| last.file != number) {
                    tracing::warn!("cannot read {} at byte {offset}: {error}", path.display());
                }
                index.unread.insert(Place { file: number, offset });
                None
            });
            let Some((name, bytes)) = found.filter(|(name, _)| name.segment == self.segment) else {
                offset += BLOCK as u64;
                continue;
            };
            index.places.insert(key(&name), Place { file: number, offset });
            index.outlines.extend(Outline::of(name, &bytes));
            offset += record::size_on_disk(bytes.len()) as u64;
        }
        Ok(())
    }

    fn new_tail(&self) -> io::Result<Tail> {
        let number = lock(&self.index).files.last().map_or(0, |last| last + 1);
        let file = File::create_new(self.folder.path_of(self.stem(number)))?;
        lock(&self.index).files.insert(number);
        self.folder.sync().inspect_err(|_| self.discard(number))?;
        Ok(Tail { file, next: Place { file: number, offset: 0 }, length: 0 })
    }

    /// Removes a file in which nothing was acknowledged, or a failing disk would gain one at every put.
    fn discard(&self, number: u32) {
        if self.folder.remove(self.stem(number)).is_ok() {
            lock(&self.index).files.remove(&number);
        }
    }

    fn stem(&self, number: u32) -> String {
        format!("{}-{number}", to_hex(&self.segment))
    }
}

impl Tail {
    fn append(&mut self, batches: &[(BatchName, Bytes)]) -> io::Result<Vec<Place>> {
        let size: usize = batches.iter().map(|(_, bytes)| record::size_on_disk(bytes.len())).sum();
        let (mut buffer, mut places) = (Vec::with_capacity(size), Vec::new());
        for (name, bytes) in batches {
            let offset = self.next.offset + buffer.len() as u64;
            record::write(&mut buffer, offset, *name, bytes);
            places.push(Place { offset, ..self.next });
        }
        let end = self.next.offset + size as u64;
        if end > self.length && size <= SMALL_WRITE {
            buffer.resize(size + ZEROS_AHEAD, 0);
        }
        self.file.write_all_at(&buffer, self.next.offset)?;
        self.file.sync_data()?;
        self.length = self.length.max(self.next.offset + buffer.len() as u64);
        self.next.offset = end;
        Ok(places)
    }
}

fn read_record(file: &File, offset: u64) -> io::Result<Option<(BatchName, Bytes)>> {
    record::read(offset, |buffer, at| match file.read_exact_at(buffer, at) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
        outcome => outcome.map(|()| true),
    })
}

fn key(name: &BatchName) -> (Ballot, u64) {
    (name.ballot, name.index)
}
