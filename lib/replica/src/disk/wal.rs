//! The write-ahead log: its segments, and the head that names them.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::folder::Folder;
use super::seal::{Chain, Salt, random};
use super::segment::{self, Appender};
use super::{damaged, drop_from_cache, read_past_failed_writes, sync};
use crate::cold_start::RecoveryState;
use crate::raft::{Entry, LogId};

const HEAD: &str = "head";
const SEGMENT: &str = "segment";

/// The log between two checkpoints is cut into about this many segments, within the bounds below.
const SEGMENTS_PER_CHECKPOINT: u64 = 4;
const MIN_SEGMENT_BYTES: u64 = 256 << 10;
const MAX_SEGMENT_BYTES: u64 = 64 << 20;

/// What one fsync makes durable.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Frame {
    pub changes: Vec<Change>,
    pub committed: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    Append(Entry),
    /// Drops the entries from this index on.
    Truncate(u64),
}

/// Replaced atomically. It names every segment, so none can be left out, repeated or reordered.
#[derive(Default, Serialize, Deserialize)]
struct Head {
    segments: VecDeque<Segment>,
    standing: RecoveryState,
}

#[derive(Serialize, Deserialize)]
struct Segment {
    file: u64,
    salt: Salt,
    /// The chain at the end of the segment before.
    start: Chain,
    #[serde(skip)]
    highest_index: u64,
}

impl Segment {
    fn note(&mut self, frame: &Frame) {
        for change in &frame.changes {
            if let Change::Append(entry) = change {
                self.highest_index = self.highest_index.max(entry.log_id.index);
            }
        }
    }
}

/// An open log. After any error it must not be used again.
pub(crate) struct Wal {
    folder: Arc<Folder>,
    head: Head,
    appender: Appender,
    /// Files of purged segments. Writing over one spares each fsync the work of growing a file.
    spares: Vec<u64>,
    segment_bytes: u64,
    /// The length at which the newest segment ends.
    ends_at: u64,
    max_spares: usize,
    /// How many entries, from the log's very first, are known to have left the disk.
    pub deleted: Arc<AtomicU64>,
}

impl Wal {
    /// Verifies and replays the log, and then starts a segment of its own: to write on in an old one
    /// could reuse a nonce. A log that is `expected` must be there.
    ///
    /// Starting a segment takes three extra syncs, and all replicas write the same entries. So that they do not all
    /// pause at once, each machine gives its first segment another `first_share` of the usual length.
    pub fn open(
        folder: Arc<Folder>,
        checkpoint_every_bytes: u64,
        first_share: f64,
        expected: bool,
        mut replay: impl FnMut(Frame),
    ) -> io::Result<Self> {
        let mut spares = Vec::new();
        for file in fs::read_dir(folder.log())? {
            spares.extend(file?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
        }
        let mut head: Head = match folder.sealer.read(&folder.log(), HEAD)? {
            Some(head) => head,
            None if expected || !all_empty(&folder, &spares)? => return Err(damaged("its log has no head")),
            None => Head::default(),
        };

        let ends: Vec<_> = head.segments.iter().skip(1).map(|next| Some(next.start)).chain([None]).collect();
        let mut chain = Chain::default();
        for (segment, end) in head.segments.iter_mut().zip(ends) {
            spares.retain(|spare| *spare != segment.file);
            // A killed predecessor may have left a frame that is readable but not yet durable.
            sync(&path(&folder, segment.file))?;
            if end.is_none() {
                drop_from_cache(&path(&folder, segment.file))?;
            }
            let mut file = read_past_failed_writes(&path(&folder, segment.file))?;
            let key = folder.sealer.key(SEGMENT, &segment.salt);
            chain = segment::read(&mut file, &key, segment.start, end, |body| {
                let frame =
                    postcard::from_bytes(body).map_err(|_| damaged("a log record does not decode"))?;
                segment.note(&frame);
                replay(frame);
                Ok(())
            })?;
        }

        let appender = start_segment(&folder, &mut head, &mut spares, chain)?;
        let segment_bytes =
            (checkpoint_every_bytes / SEGMENTS_PER_CHECKPOINT).clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
        let max_spares = (checkpoint_every_bytes / segment_bytes) as usize + 2;
        let ends_at = (segment_bytes as f64 * first_share) as u64;
        Ok(Self {
            folder,
            head,
            appender,
            spares,
            segment_bytes,
            ends_at,
            max_spares,
            deleted: Arc::default(),
        })
    }

    pub fn standing(&self) -> &RecoveryState {
        &self.head.standing
    }

    /// Durable on return.
    pub fn append(&mut self, frame: &Frame) -> io::Result<()> {
        if self.appender.length >= self.ends_at {
            self.ends_at = self.segment_bytes;
            self.appender =
                start_segment(&self.folder, &mut self.head, &mut self.spares, self.appender.chain)?;
        }
        if let Some(newest) = self.head.segments.back_mut() {
            newest.note(frame);
        }
        self.appender.append(frame)
    }

    /// Durable on return.
    pub fn set_standing(&mut self, standing: RecoveryState) -> io::Result<()> {
        self.head.standing = standing;
        self.folder.sealer.write(&self.folder.log(), HEAD, &self.head)
    }

    /// Deletes the spare files, which still hold what was purged, and starts a segment in a file that holds nothing old.
    pub fn start_a_new_file(&mut self) -> io::Result<()> {
        self.spares.drain(..).try_for_each(|file| fs::remove_file(path(&self.folder, file)))?;
        // It ends where the old one would have, so that the machines still take turns at starting segments.
        self.ends_at = self.ends_at.saturating_sub(self.appender.length);
        self.appender = start_segment(&self.folder, &mut self.head, &mut self.spares, self.appender.chain)?;
        Ok(())
    }

    /// Gives up the segments that hold nothing above `index`, which a durable checkpoint must cover.
    pub fn purge(&mut self, index: u64) -> io::Result<()> {
        let older = self.head.segments.iter().take(self.head.segments.len() - 1);
        let count = older.take_while(|segment| segment.highest_index <= index).count();
        if count == 0 {
            return Ok(());
        }
        // A segment may have no entries.
        let highest =
            self.head.segments.range(..count).map(|segment| segment.highest_index).max().unwrap_or_default();
        self.spares.extend(self.head.segments.drain(..count).map(|segment| segment.file));
        self.folder.sealer.write(&self.folder.log(), HEAD, &self.head)?;
        self.deleted.fetch_max(highest + 1, Ordering::Relaxed);
        let surplus = self.spares.len().saturating_sub(self.max_spares);
        self.spares.drain(..surplus).try_for_each(|file| fs::remove_file(path(&self.folder, file)))
    }
}

/// Reads the head, and the segment at `place` in it, from the disk itself while a [`Wal`] may be writing. Returns the segment's
/// length, or `None` if there is no such segment.
pub(crate) fn verify_on_disk(folder: &Folder, place: usize) -> io::Result<Option<usize>> {
    drop_from_cache(&folder.log().join(HEAD))?;
    let head: Head =
        folder.sealer.read(&folder.log(), HEAD)?.ok_or_else(|| damaged("its log has no head"))?;
    let Some(segment) = head.segments.get(place) else { return Ok(None) };
    drop_from_cache(&path(folder, segment.file))?;
    let (mut file, key) = (fs::read(path(folder, segment.file))?, folder.sealer.key(SEGMENT, &segment.salt));
    let end = head.segments.get(place + 1).map(|next| next.start);
    segment::read(&mut file, &key, segment.start, end, |_| Ok(())).map(|_| Some(file.len()))
}

fn start_segment(
    folder: &Folder,
    head: &mut Head,
    spares: &mut Vec<u64>,
    start: Chain,
) -> io::Result<Appender> {
    let unused = || head.segments.iter().map(|segment| segment.file + 1).max().unwrap_or_default();
    let segment =
        Segment { file: spares.pop().unwrap_or_else(unused), salt: random(), start, highest_index: 0 };
    let appender =
        Appender::create(&path(folder, segment.file), folder.sealer.key(SEGMENT, &segment.salt), start)?;
    // The file must outlive a power cut before the head may name it.
    sync(&folder.log())?;
    head.segments.push_back(segment);
    folder.sealer.write(&folder.log(), HEAD, head)?;
    Ok(appender)
}

/// A first start that was cut short leaves an empty segment and no head.
fn all_empty(folder: &Folder, files: &[u64]) -> io::Result<bool> {
    files.iter().try_fold(true, |empty, file| Ok(empty && fs::metadata(path(folder, *file))?.len() == 0))
}

fn path(folder: &Folder, file: u64) -> PathBuf {
    folder.log().join(file.to_string())
}
