//! Sealed checkpoints: immutable parts, and one manifest that names them all.
//!
//! A part's file is named by its random salt, so neither a name nor a skipped write says anything
//! about contents (A13, A17). Only a frozen part is carried over, and that goes by its role alone.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::thread;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::folder::Folder;
use super::seal::{Chain, FileKey, Salt, TAG_BYTES, extend, random};
use super::{damaged, drop_from_cache, sync};
use crate::Part;
use crate::appendix::Appendix;
use crate::cold_start::Lineage;
use crate::raft::{LogId, SnapshotMeta, StoredMembership};

const MANIFEST: &str = "manifest";
const PART: &str = "part";

/// Parts are sealed, read and sent in chunks of this size.
pub(crate) const CHUNK_BYTES: usize = 1 << 20;

/// Syncing as we go keeps the log's own fsync from queueing behind a whole checkpoint.
const CHUNKS_PER_SYNC: u64 = 8;

/// Each holds one part in memory.
const MAX_READING_THREADS: usize = 8;

/// How far a state machine has come.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub applied: Option<LogId>,
    pub membership: StoredMembership,
    pub lineage: Lineage,
    /// The last vital entry that it has applied. See [`crate::cold_start::Report::last_vital`].
    pub last_vital: Option<LogId>,
    /// See [`crate::cold_start::Report::before_alarm`].
    #[serde(skip)] // It is stored and sent as an appendix.
    pub before_alarm: Option<LogId>,
}

impl Progress {
    /// For people: which generation it has come to, counting from 1.
    pub fn ordinal(&self) -> u64 {
        self.lineage.ordinal(self.applied.map(|id| id.leader_id.term.generation).unwrap_or_default())
    }

    pub fn meta(&self) -> SnapshotMeta {
        SnapshotMeta { last_log_id: self.applied, last_membership: self.membership.clone() }
    }
}

/// A checkpoint. Its files stay for as long as anyone holds it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub progress: Progress,
    pub parts: Vec<StoredPart>,
}

/// What is public about a part.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub role: String,
    pub frozen: bool,
    pub length: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoredPart {
    pub outline: Outline,
    salt: Salt,
    hash: Chain,
}

/// The checkpoint folder, which has one writer at a time.
pub(crate) struct SnapshotStore {
    folder: Arc<Folder>,
    newest: Option<Arc<Manifest>>,
    /// The newest checkpoint, and older ones that may still be being sent or restored.
    held: Vec<Weak<Manifest>>,
    /// Frozen parts of a checkpoint that is not finished. They spare the next attempt their transfer.
    loose: Vec<StoredPart>,
}

impl SnapshotStore {
    pub fn open(folder: Arc<Folder>) -> io::Result<Self> {
        let newest = folder.sealer.read(&folder.checkpoint(), MANIFEST)?;
        let newest = newest.map(|(Manifest { progress, parts }, Appendix(before_alarm))| {
            Arc::new(Manifest { progress: Progress { before_alarm, ..progress }, parts })
        });
        Ok(Self { folder, held: newest.iter().map(Arc::downgrade).collect(), newest, loose: Vec::new() })
    }

    pub fn newest(&self) -> Option<Arc<Manifest>> {
        self.newest.clone()
    }

    /// Finds the part that plays a role, if the role is frozen and the part is here already.
    pub fn finder(&self) -> impl Fn(&str, bool) -> Option<StoredPart> + use<> {
        let held = self.newest.iter().flat_map(|manifest| &manifest.parts).chain(&self.loose);
        let frozen = held.filter(|part| part.outline.frozen);
        let by_role: HashMap<_, _> = frozen.map(|part| (part.outline.role.clone(), part.clone())).collect();
        move |role, is_frozen| by_role.get(role).filter(|_| is_frozen).cloned()
    }

    /// Writes a checkpoint of our own state, and returns the newest.
    ///
    /// If a later one has come from the leader since ours was taken, nothing is written. That one may have dropped frozen
    /// parts whose bytes our state no longer has, and it covers all that ours would.
    pub fn write(&mut self, progress: Progress, parts: Vec<Part>) -> io::Result<Arc<Manifest>> {
        if let Some(later) = self.newest().filter(|newest| newest.progress.applied >= progress.applied) {
            return Ok(later);
        }
        let (mut stored, find) = (Vec::new(), self.finder());
        for Part { role, frozen, bytes } in parts {
            if let Some(held) = find(&role, frozen) {
                stored.push(held);
                continue;
            }
            let mut writer = self.begin_part(role, frozen)?;
            bytes()?.chunks(CHUNK_BYTES).try_for_each(|chunk| writer.write(chunk))?;
            stored.push(self.finish_part(writer)?);
        }
        self.commit(Manifest { progress, parts: stored })
    }

    pub fn begin_part(&self, role: String, frozen: bool) -> io::Result<PartWriter> {
        let part = StoredPart {
            outline: Outline { role, frozen, length: 0 },
            salt: random(),
            hash: Chain::default(),
        };
        let file = File::create_new(part.path(&self.folder))?;
        Ok(PartWriter {
            file,
            key: self.folder.sealer.key(PART, &part.salt),
            chunks: 0,
            buffer: Vec::new(),
            part,
        })
    }

    pub fn finish_part(&mut self, writer: PartWriter) -> io::Result<StoredPart> {
        writer.file.sync_all()?;
        if writer.part.outline.frozen {
            self.loose.push(writer.part.clone());
        }
        Ok(writer.part)
    }

    /// Makes `manifest` the checkpoint, unless a later one is already here.
    pub fn commit(&mut self, manifest: Manifest) -> io::Result<Arc<Manifest>> {
        let manifest = Arc::new(manifest);
        self.held.push(Arc::downgrade(&manifest));
        if self.newest.as_ref().is_none_or(|newest| newest.progress.applied < manifest.progress.applied) {
            sync(&self.folder.checkpoint())?;
            // Commit point. A crash before it leaves the old checkpoint and some stray files.
            self.write_manifest(&manifest)?;
            self.newest = Some(manifest.clone());
        }
        self.loose.clear();
        Ok(manifest)
    }

    fn write_manifest(&self, manifest: &Manifest) -> io::Result<()> {
        let stored = (manifest, Appendix(manifest.progress.before_alarm));
        self.folder.sealer.write(&self.folder.checkpoint(), MANIFEST, &stored)
    }

    /// Reads the manifest from the disk itself, and writes it anew if it does not verify.
    pub fn scrub_manifest(&self) -> io::Result<()> {
        let (Some(newest), folder) = (&self.newest, self.folder.checkpoint()) else { return Ok(()) };
        let read = |()| self.folder.sealer.read::<()>(&folder, MANIFEST);
        let Err(error) = drop_from_cache(&folder.join(MANIFEST)).and_then(read) else { return Ok(()) };
        tracing::warn!("this replica's manifest is damaged ({error}), and is written anew; check its disk");
        self.write_manifest(newest)
    }

    /// Writes `bytes` in place of the part `broken`, if the newest checkpoint still has it, and returns that checkpoint.
    pub fn mend(&mut self, broken: &StoredPart, bytes: &[u8]) -> io::Result<Option<Arc<Manifest>>> {
        let Some(newest) = self.newest() else { return Ok(None) };
        let Some(place) = newest.parts.iter().position(|part| part.is(broken)) else { return Ok(None) };
        let mut writer = self.begin_part(broken.outline.role.clone(), broken.outline.frozen)?;
        bytes.chunks(CHUNK_BYTES).try_for_each(|chunk| writer.write(chunk))?;
        let mut manifest = Manifest { progress: newest.progress.clone(), parts: newest.parts.clone() };
        manifest.parts[place] = self.finish_part(writer)?;
        sync(&self.folder.checkpoint())?;
        // Commit point. A crash before it leaves the damaged part and a stray file.
        self.write_manifest(&manifest)?;
        let manifest = Arc::new(manifest);
        self.held.push(Arc::downgrade(&manifest));
        self.newest = Some(manifest);
        Ok(self.newest())
    }

    /// Deletes the files that nothing needs.
    pub fn sweep(&mut self) -> io::Result<()> {
        self.held.retain(|manifest| manifest.strong_count() > 0);
        let held: Vec<_> = self.held.iter().filter_map(Weak::upgrade).collect();
        let parts = held.iter().flat_map(|manifest| &manifest.parts).chain(&self.loose);
        let needed: HashSet<_> = parts.map(|part| part.path(&self.folder)).collect();
        for file in fs::read_dir(self.folder.checkpoint())? {
            let path = file?.path();
            if !needed.contains(&path) && !path.ends_with(MANIFEST) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

pub(crate) struct PartWriter {
    file: File,
    key: FileKey,
    chunks: u64,
    buffer: Vec<u8>,
    part: StoredPart,
}

impl PartWriter {
    /// Every chunk but the last must be [`CHUNK_BYTES`] long.
    pub fn write(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.buffer.clear();
        self.buffer.extend_from_slice(chunk);
        let tag = self.key.seal(self.chunks, &[], &mut self.buffer);
        self.buffer.extend_from_slice(&tag);
        self.file.write_all(&self.buffer)?;
        self.part.hash = extend(&self.part.hash, &tag);
        self.part.outline.length += chunk.len() as u64;
        self.chunks += 1;
        if self.chunks.is_multiple_of(CHUNKS_PER_SYNC) { self.file.sync_data() } else { Ok(()) }
    }
}

impl StoredPart {
    /// Gives each chunk to `visit`, for as long as it returns true.
    pub fn read(&self, folder: &Folder, mut visit: impl FnMut(&[u8]) -> bool) -> io::Result<()> {
        let altered = || damaged("a part of its checkpoint is altered");
        let mut file = File::open(self.path(folder))?;
        let key = folder.sealer.key(PART, &self.salt);
        let (mut buffer, mut hash) = (zeroize::Zeroizing::new(Vec::new()), Chain::default());
        for (chunk, length) in (0..).zip(self.outline.chunk_lengths()) {
            buffer.resize(length + TAG_BYTES, 0);
            file.read_exact(&mut buffer)?;
            hash = extend(&hash, &buffer[length..]);
            if !visit(key.open(chunk, &[], &mut buffer).ok_or_else(altered)?) {
                return Ok(());
            }
        }
        if hash == self.hash { Ok(()) } else { Err(altered()) }
    }

    /// Reads it from the disk itself, and not from the kernel's cache.
    pub fn verify_on_disk(&self, folder: &Folder) -> io::Result<()> {
        drop_from_cache(&self.path(folder))?;
        self.read(folder, |_| true)
    }

    /// Whether the two are one file.
    pub fn is(&self, other: &Self) -> bool {
        self.salt == other.salt
    }

    /// All its bytes, verified.
    pub fn load(&self, folder: &Folder) -> io::Result<Bytes> {
        let mut bytes = Vec::with_capacity(self.outline.length as usize);
        self.read(folder, |chunk| {
            bytes.extend_from_slice(chunk);
            true
        })?;
        Ok(bytes.into())
    }

    fn path(&self, folder: &Folder) -> PathBuf {
        folder.checkpoint().join(hex::encode(self.salt))
    }
}

impl Outline {
    pub fn chunk_lengths(&self) -> impl Iterator<Item = usize> + use<> {
        let length = self.length;
        (0..length).step_by(CHUNK_BYTES).map(move |start| (length - start).min(CHUNK_BYTES as u64) as usize)
    }
}

impl Manifest {
    /// Every part's role and bytes, verified. Those that `stay` on disk come empty: see [`Self::visit`].
    pub fn read(&self, folder: &Folder, stay: impl Fn(&str) -> bool) -> io::Result<Vec<(String, Bytes)>> {
        let read = |part: &StoredPart| {
            let role = part.outline.role.clone();
            let bytes = if stay(&role) { Bytes::new() } else { part.load(folder)? };
            Ok((role, bytes))
        };
        self.parts.iter().map(read).collect()
    }

    /// Verifies the parts that `stay` on disk and shows each to `visit`, on several threads.
    pub fn visit(
        &self,
        folder: &Folder,
        stay: impl Fn(&str) -> bool,
        visit: impl Fn(&str, &[u8]) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        let parts: Vec<_> = self.parts.iter().filter(|part| stay(&part.outline.role)).collect();
        let threads =
            thread::available_parallelism().map_or(1, usize::from).min(MAX_READING_THREADS).min(parts.len());
        let read_from = |first: usize| {
            let mut ours = parts.iter().skip(first).step_by(threads);
            ours.try_for_each(|part| part.load(folder).and_then(|bytes| visit(&part.outline.role, &bytes)))
        };
        thread::scope(|scope| {
            let start = |first| thread::Builder::new().spawn_scoped(scope, move || read_from(first));
            let readers = (0..threads).map(start).collect::<io::Result<Vec<_>>>()?;
            readers
                .into_iter()
                .try_for_each(|reader| reader.join().unwrap_or_else(|panic| resume_unwind(panic)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(index: u64) -> Progress {
        let leader = crate::raft::LeaderId { term: Default::default(), node_id: Default::default() };
        Progress { applied: Some(LogId::new(leader, index)), ..Progress::default() }
    }

    #[test]
    fn a_manifest_keeps_what_came_before_an_alarm_and_one_of_format_1_still_opens() {
        let root = tempfile::tempdir().unwrap();
        let folder = Arc::new(Folder::claim(root.path(), "ours", &[0; 32]).unwrap());
        folder.prepare().unwrap();
        let progress = Progress { before_alarm: after(3).applied, ..after(9) };
        let manifest = SnapshotStore::open(folder.clone()).unwrap().write(progress, Vec::new()).unwrap();
        let reopened = || {
            let progress = &SnapshotStore::open(folder.clone()).unwrap().newest().unwrap().progress;
            (progress.applied, progress.before_alarm)
        };
        assert_eq!(reopened(), (after(9).applied, after(3).applied));
        folder.sealer.write(&folder.checkpoint(), MANIFEST, &*manifest).unwrap();
        assert_eq!(reopened(), (after(9).applied, None));
    }

    /// A lagging replica takes a checkpoint, and the leader's reaches its disk before its own is written.
    #[test]
    fn a_checkpoint_that_was_overtaken_is_not_asked_for_a_part_that_only_the_disk_had() {
        let root = tempfile::tempdir().unwrap();
        let folder = Arc::new(Folder::claim(root.path(), "ours", &[0; 32]).unwrap());
        folder.prepare().unwrap();
        let mut shelf = SnapshotStore::open(folder).unwrap();
        let chunk = |bytes: fn() -> io::Result<Bytes>| {
            vec![Part { role: "chunk".into(), frozen: true, bytes: Box::new(bytes) }]
        };
        shelf.write(after(1), chunk(|| Ok("cells".into()))).unwrap();
        shelf.commit(Manifest { progress: after(9), parts: Vec::new() }).unwrap();

        let written = shelf.write(after(2), chunk(|| panic!("its bytes have left memory"))).unwrap();
        assert_eq!(written.progress.applied, after(9).applied);
    }
}
