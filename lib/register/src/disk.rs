//! A keeper's file: a snapshot of its state, and then one frame of changes for each sync.
//!
//! | Part | Bytes |
//! |---|---|
//! | Header, alike in every version | `tally registers\n`, the version (4), a random salt (8), a checksum of those (16) |
//! | Each frame | Its own offset (8), its length (8), a checksum of the salt, those and the changes (16), the [`Change`]s in `postcard` |
//!
//! Numbers are little-endian, and a checksum is the start of a SHA-256. A frame is written only after the one before is synced,
//! so a power cut can tear only the last. A bad frame with a good one after it is damage. Damage to the last frame cannot be
//! told from a tear, and is no worse than an old disk.
//!
//! A snapshot cuts each long list into frames. A keeper holds only their offsets in memory, and the entries that came after them.

mod archive;
pub(crate) mod scrub;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicBool},
};

use tlog::Hash;

use self::archive::FileArchive;
use crate::{Change, List, Name, ProcessId, Stored};

const FILE: &str = "registers";
const DRAFT: &str = "registers.new";
/// The last file that was found damaged. Nothing reads it.
const DAMAGED: &str = "registers.damaged";

const MAGIC: &[u8; 16] = b"tally registers\n";
const VERSION: u32 = 1;
const HEADER_BYTES: usize = 44;
const FRAME_HEADER_BYTES: usize = 32;
/// What a new file leaves free for the small files beside it, on which receipts depend.
const RESERVE_BYTES: u64 = 64 << 10;
const SEARCH_BYTES: usize = 1 << 20;

/// A keeper's file, open for appending. After any error it must be [created](Self::create) anew.
pub struct Disk {
    file: File,
    length: u64,
    archives: Archives,
}

/// Reads one file's frames, even after another has taken its name.
struct Frames {
    source: Box<dyn Source>,
    salt: [u8; 8],
    has_rotted: AtomicBool,
}

trait Source: Send + Sync {
    fn length(&self) -> io::Result<u64>;
    /// Fewer than `count` bytes only at the end.
    fn read(&self, at: u64, count: u64) -> io::Result<Vec<u8>>;
}

struct Archives {
    file: Arc<Frames>,
    lists: BTreeMap<Name, FileArchive>,
}

/// Why a snapshot cannot be written, however well the disk takes writes.
#[derive(Debug, thiserror::Error)]
#[error("some entries can no longer be read from the old file")]
pub(crate) struct EntriesLost;

/// A whole new file, which is synced but not yet in place.
pub struct Draft {
    disk: Disk,
    folder: PathBuf,
}

/// What a file was like when it was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// All of it was read, or there was none.
    Whole,
    /// Its last frame was never finished, so nobody was told of that.
    Torn,
    /// Something that had been synced is gone. What came before it is kept, but the keeper counts as empty.
    Damaged,
}

/// Why a keeper cannot start.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The file was left as it is.
    #[error("the keeper's registers are in format {0}, and this program knows only {VERSION}: upgrade it")]
    Newer(u32),
    /// The folder cannot be read.
    #[error("cannot use the keeper's registers: {0}")]
    Io(#[from] io::Error),
}

impl Disk {
    /// Reads the file in `folder`, which only this process may be using. An earlier process may have written some of that and
    /// failed to sync it, so nobody may be told of it until it has been [written anew](Self::create).
    ///
    /// A file that cannot be read just now is given up as damaged.
    pub fn read(folder: &Path) -> Result<(Stored, Condition), OpenError> {
        if let Some(found) = Self::read_if_readable(folder)? {
            return Ok(found);
        }
        fs::rename(folder.join(FILE), folder.join(DAMAGED))?;
        Ok((Stored::default(), Condition::Damaged))
    }

    /// The same, but a file that cannot be read just now gives `None`, and is left as it is.
    pub(crate) fn read_if_readable(folder: &Path) -> Result<Option<(Stored, Condition)>, OpenError> {
        platform::create_folder(folder)?;
        let file = File::open(folder.join(FILE)).map_err(OpenError::Io);
        let (stored, condition) = match file.and_then(|file| replay(Box::new(file))) {
            Err(OpenError::Io(error)) if error.kind() == ErrorKind::NotFound => {
                (Stored::default(), Condition::Whole)
            }
            Err(OpenError::Io(error)) if error.raw_os_error() == Some(libc::EIO) => return Ok(None),
            read => read?,
        };
        if condition == Condition::Damaged {
            fs::rename(folder.join(FILE), folder.join(DAMAGED))?;
        }
        Ok(Some((stored, condition)))
    }

    /// Whether the file in `folder` can be read to its end. Nothing may be writing to it.
    pub fn is_whole(folder: &Path) -> bool {
        File::open(folder.join(FILE))
            .is_ok_and(|file| matches!(replay(Box::new(file)), Ok((_, Condition::Whole))))
    }

    /// Replaces the file with one that holds `snapshot`, synced.
    pub fn create(folder: &Path, snapshot: &Stored) -> io::Result<Self> {
        Draft::write(folder, snapshot)?.install(&[])
    }

    /// The state that a file's bytes hold.
    pub fn parse(bytes: &[u8]) -> Result<(Stored, Condition), OpenError> {
        replay(Box::new(bytes.to_vec()))
    }

    /// Once this returns, the changes outlive a power cut.
    pub fn append(&mut self, changes: &[Change]) -> io::Result<()> {
        self.write_frame(changes)?;
        self.file.sync_data()
    }

    /// The file's length in bytes.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// The starts of the snapshot's lists, which are read from this file.
    pub(crate) fn archives(&self) -> impl Iterator<Item = (Name, List)> {
        self.archives.lists.iter().map(|(name, archive)| (*name, archive.list()))
    }

    fn write_frame(&mut self, changes: &[Change]) -> io::Result<()> {
        let mut frame =
            postcard::to_extend(changes, vec![0; FRAME_HEADER_BYTES]).expect("changes always encode");
        let (header, payload) = frame.split_at_mut(FRAME_HEADER_BYTES);
        header[..8].copy_from_slice(&self.length.to_le_bytes());
        header[8..16].copy_from_slice(&(payload.len() as u64).to_le_bytes());
        let sum = checksum(&[&self.archives.file.salt, &header[..16], payload]);
        header[16..].copy_from_slice(&sum);
        self.length += frame.len() as u64;
        self.file.write_all(&frame)
    }
}

impl Draft {
    /// Writes `snapshot` beside the file that is in use, which can be appended to meanwhile.
    pub fn write(folder: &Path, snapshot: &Stored) -> io::Result<Self> {
        // One that a crash has left takes room.
        _ = fs::remove_file(folder.join(DRAFT));
        let space = rustix::fs::statvfs(folder)?;
        Self::write_within(folder, snapshot, space.f_bavail.saturating_mul(space.f_frsize))
    }

    /// The same on a disk with so many bytes free. It writes nothing unless that would leave room for watermarks.
    pub fn write_within(folder: &Path, snapshot: &Stored, free_bytes: u64) -> io::Result<Self> {
        let needed = snapshot.most_bytes(FRAME_HEADER_BYTES as u64 + 1) + RESERVE_BYTES;
        if free_bytes < needed {
            let why =
                format!("No space left on device: {needed} bytes are needed, and {free_bytes} are free");
            return Err(io::Error::new(ErrorKind::StorageFull, why));
        }
        // What was written may have taken the last of the room, which watermarks need.
        Self::write_whole(folder, snapshot).inspect_err(|_| _ = fs::remove_file(folder.join(DRAFT)))
    }

    fn write_whole(folder: &Path, snapshot: &Stored) -> io::Result<Self> {
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(folder.join(DRAFT))?;
        let salt = ProcessId::generate().0.to_le_bytes();
        let header = [&MAGIC[..], &VERSION.to_le_bytes(), &salt].concat();
        file.write_all(&[&header[..], &checksum(&[&header])].concat())?;
        let archives = Archives::of(Frames::new(Box::new(File::open(folder.join(DRAFT))?), salt));
        let mut disk = Disk { file, length: HEADER_BYTES as u64, archives };
        for change in snapshot.changes() {
            let frame = [change.ok_or_else(|| io::Error::other(EntriesLost))?];
            disk.archives.note(disk.length, &frame);
            disk.write_frame(&frame)?;
        }
        // An empty frame, so that damage to the snapshot is never in the last one.
        disk.append(&[])?;
        Ok(Self { disk, folder: folder.to_owned() })
    }

    /// Adds the changes that were made `since` the snapshot, and replaces the old file.
    pub fn install(mut self, since: &[Change]) -> io::Result<Disk> {
        if !since.is_empty() {
            self.disk.append(since)?;
        }
        fs::rename(self.folder.join(DRAFT), self.folder.join(FILE))?;
        File::open(&self.folder)?.sync_all()?;
        Ok(self.disk)
    }
}

fn parse_header(bytes: &[u8]) -> Option<(u32, [u8; 8])> {
    let (header, sum) = bytes.get(..HEADER_BYTES)?.split_last_chunk()?;
    let (version, salt) = header.strip_prefix(MAGIC)?.split_first_chunk()?;
    (checksum(&[header]) == *sum).then_some((u32::from_le_bytes(*version), salt.try_into().ok()?))
}

fn replay(source: Box<dyn Source>) -> Result<(Stored, Condition), OpenError> {
    let (mut stored, length) = (Stored::default(), source.length()?);
    let frames = match parse_header(&source.read(0, HEADER_BYTES as u64)?) {
        Some((VERSION, salt)) => Frames::new(source, salt),
        Some((version, _)) if version > VERSION => return Err(OpenError::Newer(version)),
        _ => return Ok((stored, Condition::Damaged)),
    };
    let (mut at, mut archives) = (HEADER_BYTES as u64, Archives::of(frames.clone()));
    let condition = loop {
        let Some(payload) = frames.read(at)? else {
            break match at == length {
                true => Condition::Whole,
                false if frames.has_any_in(at..length)? => Condition::Damaged,
                false => Condition::Torn,
            };
        };
        let Ok(changes) = postcard::from_bytes::<Vec<Change>>(&payload) else { break Condition::Damaged };
        let archived = archives.note(at, &changes).map(|(name, archive)| (name, archive.list()));
        if !changes.into_iter().all(|change| stored.apply(change)) {
            break Condition::Damaged;
        }
        stored.share_archives(archived);
        at += (FRAME_HEADER_BYTES + payload.len()) as u64;
    };
    stored.forget_votes(|name, vote, list| list.length() < name.entries_kept(vote.end));
    stored.has_caught_up &= condition != Condition::Damaged;
    Ok((stored, condition))
}

impl Frames {
    fn new(source: Box<dyn Source>, salt: [u8; 8]) -> Arc<Self> {
        Arc::new(Self { source, salt, has_rotted: false.into() })
    }

    /// The salt keeps an entry's bytes, or a block of an older file, from passing for a frame.
    fn read(&self, at: u64) -> io::Result<Option<Vec<u8>>> {
        let header = self.source.read(at, FRAME_HEADER_BYTES as u64)?;
        let Some((length, sum)) =
            header.strip_prefix(&at.to_le_bytes()).and_then(|it| it.split_first_chunk())
        else {
            return Ok(None);
        };
        let payload = self.source.read(at + FRAME_HEADER_BYTES as u64, u64::from_le_bytes(*length))?;
        Ok((checksum(&[&self.salt, &header[..16], &payload]) == sum).then_some(payload))
    }

    fn has_any_in(&self, offsets: Range<u64>) -> io::Result<bool> {
        for start in offsets.step_by(SEARCH_BYTES) {
            let bytes = self.source.read(start, SEARCH_BYTES as u64 + 7)?;
            for (at, _) in (start..).zip(bytes.windows(8)).filter(|(at, field)| at.to_le_bytes() == *field) {
                if self.read(at)?.is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

impl Archives {
    fn of(file: Arc<Frames>) -> Self {
        Self { file, lists: BTreeMap::new() }
    }

    /// The archive that has grown by the frame at `offset`, if any has.
    fn note(&mut self, offset: u64, frame: &[Change]) -> Option<(Name, &FileArchive)> {
        let [Change::Vote(name, _, page)] = frame else { return None };
        page.entries.first()?;
        let archive = self.lists.entry(*name).or_insert_with(|| FileArchive::new(self.file.clone()));
        archive.add(offset, page).then_some((*name, archive))
    }
}

impl Source for File {
    fn length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(&self, at: u64, count: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; count.min(Source::length(self)?.saturating_sub(at)) as usize];
        self.read_exact_at(&mut bytes, at).map(|()| bytes)
    }
}

impl Source for Vec<u8> {
    fn length(&self) -> io::Result<u64> {
        Ok(self.len() as u64)
    }

    fn read(&self, at: u64, count: u64) -> io::Result<Vec<u8>> {
        let rest = self.get(at as usize..).unwrap_or_default();
        Ok(rest[..count.min(rest.len() as u64) as usize].to_vec())
    }
}

fn checksum(parts: &[&[u8]]) -> [u8; 16] {
    *Hash::of_parts(parts).0.first_chunk().expect("a hash is longer")
}
