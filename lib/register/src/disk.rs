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

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use postcard::ser_flavors::Size;
use tlog::Hash;

use crate::{Change, ProcessId, Stored};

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

/// A keeper's file, open for appending. After any error it must be [created](Self::create) anew.
pub struct Disk {
    file: File,
    salt: [u8; 8],
    length: u64,
}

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
    pub fn read(folder: &Path) -> Result<(Stored, Condition), OpenError> {
        platform::create_folder(folder)?;
        let (stored, condition) = match fs::read(folder.join(FILE)) {
            Ok(bytes) => Self::parse(&bytes)?,
            Err(error) if error.kind() == ErrorKind::NotFound => (Stored::default(), Condition::Whole),
            Err(error) if error.raw_os_error() == Some(libc::EIO) => (Stored::default(), Condition::Damaged),
            Err(error) => return Err(error.into()),
        };
        if condition == Condition::Damaged {
            fs::rename(folder.join(FILE), folder.join(DAMAGED))?;
        }
        Ok((stored, condition))
    }

    /// Replaces the file with one that holds `snapshot`, synced.
    pub fn create(folder: &Path, snapshot: &[Change]) -> io::Result<Self> {
        Draft::write(folder, snapshot)?.install(&[])
    }

    /// The state that a file's bytes hold.
    pub fn parse(bytes: &[u8]) -> Result<(Stored, Condition), OpenError> {
        let mut stored = Stored::default();
        let condition = match parse_header(bytes) {
            Some((VERSION, salt)) => replay(bytes, &salt, &mut stored),
            Some((version, _)) if version > VERSION => return Err(OpenError::Newer(version)),
            _ => Condition::Damaged,
        };
        stored.has_caught_up &= condition != Condition::Damaged;
        Ok((stored, condition))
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

    fn write_frame(&mut self, changes: &[Change]) -> io::Result<()> {
        let mut frame =
            postcard::to_extend(changes, vec![0; FRAME_HEADER_BYTES]).expect("changes always encode");
        let (header, payload) = frame.split_at_mut(FRAME_HEADER_BYTES);
        header[..8].copy_from_slice(&self.length.to_le_bytes());
        header[8..16].copy_from_slice(&(payload.len() as u64).to_le_bytes());
        let sum = checksum(&[&self.salt, &header[..16], payload]);
        header[16..].copy_from_slice(&sum);
        self.length += frame.len() as u64;
        self.file.write_all(&frame)
    }
}

impl Draft {
    /// Writes `snapshot` beside the file that is in use, which can be appended to meanwhile.
    pub fn write(folder: &Path, snapshot: &[Change]) -> io::Result<Self> {
        // One that a crash has left takes room.
        _ = fs::remove_file(folder.join(DRAFT));
        let space = rustix::fs::statvfs(folder)?;
        Self::write_within(folder, snapshot, space.f_bavail.saturating_mul(space.f_frsize))
    }

    /// The same on a disk with so many bytes free. It writes nothing unless that would leave room for watermarks.
    pub fn write_within(folder: &Path, snapshot: &[Change], free_bytes: u64) -> io::Result<Self> {
        let changes =
            postcard::serialize_with_flavor(snapshot, Size::default()).expect("changes always encode");
        let needed = (changes + snapshot.len() * (FRAME_HEADER_BYTES + 1)) as u64 + RESERVE_BYTES;
        if free_bytes < needed {
            let why =
                format!("No space left on device: {needed} bytes are needed, and {free_bytes} are free");
            return Err(io::Error::new(ErrorKind::StorageFull, why));
        }
        // What was written may have taken the last of the room, which watermarks need.
        Self::write_whole(folder, snapshot).inspect_err(|_| _ = fs::remove_file(folder.join(DRAFT)))
    }

    fn write_whole(folder: &Path, snapshot: &[Change]) -> io::Result<Self> {
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(folder.join(DRAFT))?;
        let salt = ProcessId::generate().0.to_le_bytes();
        let header = [&MAGIC[..], &VERSION.to_le_bytes(), &salt].concat();
        file.write_all(&[&header[..], &checksum(&[&header])].concat())?;
        let mut disk = Disk { file, salt, length: HEADER_BYTES as u64 };
        snapshot.chunks(1).try_for_each(|change| disk.write_frame(change))?;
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

fn replay(bytes: &[u8], salt: &[u8; 8], stored: &mut Stored) -> Condition {
    let mut at = HEADER_BYTES;
    while let Some(payload) = frame_at(bytes, salt, at) {
        let changes = postcard::from_bytes::<Vec<Change>>(payload);
        if !changes.is_ok_and(|changes| changes.into_iter().all(|change| stored.apply(change))) {
            return Condition::Damaged;
        }
        at += FRAME_HEADER_BYTES + payload.len();
    }
    if at == bytes.len() {
        Condition::Whole
    } else if (at..bytes.len()).any(|later| frame_at(bytes, salt, later).is_some()) {
        Condition::Damaged
    } else {
        Condition::Torn
    }
}

/// The salt keeps an entry's bytes, or a block of an older file, from passing for a frame.
fn frame_at<'a>(bytes: &'a [u8], salt: &[u8; 8], at: usize) -> Option<&'a [u8]> {
    let (length, rest) = bytes[at..].strip_prefix(&(at as u64).to_le_bytes())?.split_first_chunk()?;
    let (sum, rest) = rest.split_first_chunk()?;
    let payload = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    (checksum(&[salt, &bytes[at..at + 16], payload]) == *sum).then_some(payload)
}

fn checksum(parts: &[&[u8]]) -> [u8; 16] {
    *Hash::of_parts(parts).0.first_chunk().expect("a hash is longer")
}
