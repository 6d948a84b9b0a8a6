//! Keeps immutable bytes on a disk: batches by [name](BatchName), and all else by hash. That is a *blob*, or with a label a [*file*](FileName).
//!
//! - A put returns once the bytes would survive a power cut. After an error they may still be stored: send them again.
//! - A get gives what was put, or nothing, or an error. What it finds damaged is absent from then on, until it is put again.
//!   What it cannot read is never absent.
//! - A list names only what would survive a power cut.
//!
//! A store knows nothing of fences, writers or the ledger, and cannot tell that its disk is an old copy. [`routes`]
//! serves one, and a [`Remote`] calls it. `lib/store/README.md` gives the files and the routes.

mod blobs;
mod error;
mod files;
mod log;
mod queue;
pub mod record;
mod remote;
mod routes;

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::Context;
use bytes::Bytes;
use platform::DataFolder;
use protocol::Hash;
use segment::{Ballot, BatchName, Excerpt, Listing, MAX_BATCH_BYTES, Purpose, Reading, SegmentId};
use tokio::{sync::Semaphore, task::spawn_blocking};

use crate::{blobs::Blobs, files::Folder, log::Log, queue::Queue};
pub use crate::{
    blobs::{FileName, MAX_LABEL_BYTES},
    error::Error,
    remote::{Remote, RemoteError},
    routes::routes,
};

/// The largest blob. It has room for the largest release with its attestation.
pub const MAX_BLOB_BYTES: usize = protocol::MAX_RELEASE_BYTES + (1 << 20);
/// How many bytes of batches may wait for the disk.
const MAX_WAITING_BYTES: usize = 4 * MAX_BATCH_BYTES;
/// How many threads a slow disk may hold up with reads, and as many with lists and with changes, besides one for each segment that is being written.
const MAX_THREADS: usize = 16;

/// One machine's store. Clones are the same store. Every call is safe to cancel and to repeat.
#[derive(Clone)]
pub struct Store(Arc<Inner>);

struct Inner {
    batches: Arc<Folder>,
    segments: Mutex<BTreeMap<SegmentId, Arc<Queue>>>,
    blobs: Blobs<Hash>,
    files: Blobs<FileName>,
    reserve_bytes: u64,
    room: Arc<Semaphore>,
    readers: Arc<Semaphore>,
    /// Apart, so that slow reads hold up no seal.
    listers: Arc<Semaphore>,
    /// Apart, so that a disk whose syncs hang can still be copied.
    changers: Arc<Semaphore>,
    is_hung: AtomicBool,
    /// When a writer last gave it a batch that was no probe.
    written: Mutex<Option<Instant>>,
}

impl Store {
    /// Opens the store that fills `folder`. It blocks, but reads only the names of files.
    ///
    /// New batches are refused once they would leave less than `reserve_bytes` free. That must be enough for the
    /// checkpoints of the slots that wait to be counted, since their batches can only be deleted afterwards.
    pub fn open(folder: DataFolder, reserve_bytes: u64) -> anyhow::Result<Self> {
        let folder = Arc::new(folder);
        let open = || {
            let batches = Arc::new(Folder::open(&folder, "batches")?);
            let queue = |(segment, log)| (segment, Arc::new(Queue::new(log, reserve_bytes)));
            anyhow::Ok(Self(Arc::new(Inner {
                segments: Mutex::new(Log::find_all(&batches)?.into_iter().map(queue).collect()),
                batches,
                blobs: Blobs::open(Folder::open(&folder, "blobs")?)?,
                files: Blobs::open(Folder::open(&folder, "files")?)?,
                reserve_bytes,
                room: Arc::new(Semaphore::new(MAX_WAITING_BYTES)),
                readers: Arc::new(Semaphore::new(MAX_THREADS)),
                listers: Arc::new(Semaphore::new(MAX_THREADS)),
                changers: Arc::new(Semaphore::new(MAX_THREADS)),
                is_hung: AtomicBool::new(false),
                written: Mutex::default(),
            })))
        };
        open().with_context(|| format!("cannot open the store in {}", folder.path().display()))
    }

    /// While its disk is known to hang, it refuses writers' probes. Those need no sync, and so would hide that from an idle writer.
    pub fn set_hung(&self, is_hung: bool) {
        self.0.is_hung.store(is_hung, Relaxed);
    }

    /// As it was last [told](Self::set_hung).
    pub fn is_hung(&self) -> bool {
        self.0.is_hung.load(Relaxed)
    }

    /// Whether it has been given uploads to keep within the last `time`. Someone may then be waiting for a receipt.
    pub fn was_written_within(&self, time: Duration) -> bool {
        lock(&self.0.written).is_some_and(|at| at.elapsed() < time)
    }

    /// Stores a batch. The puts that are waiting for one segment share a sync.
    pub async fn put_batch(&self, name: BatchName, bytes: Bytes, purpose: Purpose) -> Result<(), Error> {
        Error::demand_at_most(MAX_BATCH_BYTES, &bytes)?;
        if name.ballot == Ballot::FENCE && self.0.is_hung.load(Relaxed) {
            return Err(Error::Failed("its syncs hang".into()));
        }
        if name.ballot != Ballot::FENCE && purpose == Purpose::Write {
            *lock(&self.0.written) = Some(Instant::now());
        }
        let size = record::size_on_disk(bytes.len()) as u32;
        let room = self.0.room.clone().try_acquire_many_owned(size).map_err(|_| Error::Busy)?;
        let Inner { batches, segments, reserve_bytes, .. } = &*self.0;
        let new = || Arc::new(Queue::new(Log::new(batches.clone(), name.segment), *reserve_bytes));
        let queue = lock(segments).entry(name.segment).or_insert_with(new).clone();
        queue.clone().put(name, bytes, purpose, room).await?;
        if purpose == Purpose::Open {
            queue.log().note_opening();
        }
        Ok(())
    }

    /// A batch, if it is here.
    pub async fn get_batch(&self, name: BatchName) -> Result<Option<Bytes>, Error> {
        self.with_log(&self.0.readers, name.segment, move |log| log.get(name)).await
    }

    /// The next sections of `reading`, each checked against the chain, if the batch that it needs next is here.
    pub async fn get_excerpt(&self, reading: Reading) -> Result<Option<Excerpt>, Error> {
        self.with_log(&self.0.readers, reading.segment, move |log| log.excerpt(&reading)).await
    }

    /// Which of a segment's batches can be read just now. It does not show that any other is absent.
    pub async fn list_readable_batches(&self, segment: SegmentId) -> Result<Listing, Error> {
        self.with_log(&self.0.listers, segment, Log::list_readable).await
    }

    /// Which of a segment's batches are here. It fails while any block of the segment cannot be read.
    pub async fn list_batches(&self, segment: SegmentId) -> Result<Listing, Error> {
        self.with_log(&self.0.listers, segment, Log::list).await
    }

    /// The segments that take up space here.
    pub fn list_segments(&self) -> Vec<SegmentId> {
        lock(&self.0.segments).iter().filter(|(_, it)| it.log().has_files()).map(|(id, _)| *id).collect()
    }

    /// Deletes all of a segment's batches. It works on a full disk.
    pub async fn delete_segment(&self, segment: SegmentId) -> Result<(), Error> {
        self.with_log(&self.0.readers, segment, Log::delete).await?;
        // One that is in use stays, since a put may be about to give it a file.
        lock(&self.0.segments).retain(|_, it| Arc::strong_count(it) > 1 || it.log().has_files());
        Ok(())
    }

    /// Stores a blob, and returns its name.
    pub async fn put_blob(&self, bytes: Bytes) -> Result<Hash, Error> {
        self.put_blob_as(None, bytes).await
    }

    /// A blob, if it is here.
    pub async fn get_blob(&self, hash: Hash) -> Result<Option<Bytes>, Error> {
        self.on_thread(&self.0.readers, move |store| store.blobs.get(hash)).await
    }

    /// How many bytes a blob's file has, if it is here. They are not checked.
    pub async fn blob_length(&self, hash: Hash) -> Result<Option<u64>, Error> {
        self.on_thread(&self.0.readers, move |store| store.blobs.length(hash)).await
    }

    /// The blobs that are here, in order.
    pub fn list_blobs(&self) -> Vec<Hash> {
        self.0.blobs.list()
    }

    /// Deletes a blob. It works on a full disk.
    pub async fn delete_blob(&self, hash: Hash) -> Result<(), Error> {
        self.on_thread(&self.0.changers, move |store| store.blobs.delete(hash)).await
    }

    /// Stores a file.
    pub async fn put_file(&self, name: FileName, bytes: Bytes) -> Result<(), Error> {
        Error::demand_at_most(MAX_LABEL_BYTES, &name.label)?;
        Error::demand_at_most(MAX_BLOB_BYTES, &bytes)?;
        self.on_thread(&self.0.changers, move |store| store.files.put(|_| name, &bytes).map(drop)).await
    }

    /// A file, if it is here.
    pub async fn get_file(&self, name: FileName) -> Result<Option<Bytes>, Error> {
        self.on_thread(&self.0.readers, move |store| store.files.get(name)).await
    }

    /// The files that are here, in order.
    pub fn list_files(&self) -> Vec<FileName> {
        self.0.files.list()
    }

    /// The files whose last read failed. They are still listed, since they may be whole. A put replaces one.
    pub fn unreadable_files(&self) -> Vec<FileName> {
        self.0.files.unreadable()
    }

    /// Deletes a file. It works on a full disk.
    pub async fn delete_file(&self, name: FileName) -> Result<(), Error> {
        self.on_thread(&self.0.changers, move |store| store.files.delete(name)).await
    }

    /// How many bytes of its disk are free.
    pub async fn free_bytes(&self) -> Result<u64, Error> {
        self.on_thread(&self.0.readers, |store| Ok(store.batches.free_bytes()?)).await
    }

    async fn put_blob_as(&self, name: Option<Hash>, bytes: Bytes) -> Result<Hash, Error> {
        Error::demand_at_most(MAX_BLOB_BYTES, &bytes)?;
        self.on_thread(&self.0.changers, move |store| store.blobs.put(|hash| name.unwrap_or(hash), &bytes))
            .await
    }

    /// A segment that was never put gives the default.
    async fn with_log<T: Default + Send + 'static>(
        &self,
        threads: &Arc<Semaphore>,
        segment: SegmentId,
        work: impl FnOnce(&Log) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let Some(queue) = lock(&self.0.segments).get(&segment).cloned() else { return Ok(T::default()) };
        self.on_thread(threads, move |_| work(queue.log())).await
    }

    async fn on_thread<T: Send + 'static>(
        &self,
        threads: &Arc<Semaphore>,
        work: impl FnOnce(&Inner) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let turn = threads.clone().acquire_owned().await.map_err(|_| Error::stopped())?;
        let store = self.0.clone();
        let work = move || {
            let _turn = turn;
            work(&store)
        };
        spawn_blocking(work).await.map_err(|_| Error::stopped())?
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use protocol::Slot;

    use super::*;

    const SEGMENT: SegmentId = SegmentId { first_slot: Slot(1), nonce: [1; 16] };

    async fn store_with_a_probe() -> (Store, tempfile::TempDir) {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(DataFolder::claim(folder.path().join("store"), "test").unwrap(), 0).unwrap();
        let name = BatchName { segment: SEGMENT, ballot: Ballot::FENCE, index: 0 };
        store.put_batch(name, "probe".into(), Purpose::Write).await.unwrap();
        (store, folder)
    }

    #[tokio::test]
    async fn a_segment_is_listed_while_slow_reads_hold_every_reader() {
        let (store, _folder) = store_with_a_probe().await;
        let _reads = store.0.readers.acquire_many(MAX_THREADS as u32).await.unwrap();
        let listing = tokio::time::timeout(Duration::from_secs(30), store.list_batches(SEGMENT)).await;
        assert_eq!(listing.expect("it waits for the reads").unwrap().runs().count(), 1);
    }

    #[tokio::test]
    async fn only_a_writers_batch_shows_that_uploads_are_coming() {
        let (store, _folder) = store_with_a_probe().await;
        let ballot = Ballot::default();
        for (index, purpose) in (0..).zip([Purpose::Open, Purpose::Copy, Purpose::Write]) {
            assert!(!store.was_written_within(Duration::MAX));
            store
                .put_batch(BatchName { segment: SEGMENT, ballot, index }, "a".into(), purpose)
                .await
                .unwrap();
        }
        assert!(store.was_written_within(Duration::MAX) && !store.was_written_within(Duration::ZERO));
    }
}
