//! The older lines: chunks on our own disk and the keepers', and a table of them in memory for each run.
//!
//! A chunk is a byte for its version, and then lines of one run, 14 bytes each. The register names it by its hash. So any copy
//! will do, a keeper can only withhold one, and if all are lost we know it, and sign nothing for that run.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail};
use futures_util::{
    StreamExt, TryStreamExt,
    future::{select_all, try_join},
    stream::{self, FuturesUnordered},
};
use id_table::{Fingerprint, IdTable, Use};
use platform::DataFolder;
use protocol::{Day, Hash};
use store::{FileName, Store};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};
use transport::Bytes;
use witness_client::{ChunkName, Error, Keeper, MAX_CHUNK_BYTES, NO_ISSUER, Shelf};

use crate::{Contents, Manifest, journal::unusable};

const VERSION: u8 = 1;
const LINES_PER_CHUNK: usize = (MAX_CHUNK_BYTES - 1) / Fingerprint::BYTES;
const LOADS_AT_ONCE: usize = 16;
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A keeper that has lost its disk says so in no way.
const CHECK_EVERY: Duration = Duration::from_secs(5);

pub struct Archive {
    folder: PathBuf,
    store: Store,
    keepers: Vec<Keeper>,
    quorum: usize,
    /// The last seat that gave a chunk. It is asked first, so that a slow one costs one timeout and not thousands.
    preferred: AtomicUsize,
    manifest: watch::Sender<Arc<Manifest>>,
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    /// They hold only lines that have been committed.
    tables: BTreeMap<u32, Arc<IdTable>>,
    loaded: BTreeSet<ChunkName>,
    /// For each run that has any, the manifest's chunks that are not loaded.
    missing: BTreeMap<u32, BTreeSet<ChunkName>>,
    rooms: BTreeMap<String, Room>,
}

/// What one keeper last said.
#[derive(Clone, Copy, Default)]
pub struct Room {
    /// The key by which it knows the issuer.
    pub key: Option<Hash>,
    /// How much of its limit the chunks take, in percent.
    pub fullness: u64,
}

impl Archive {
    /// It blocks.
    pub fn open(folder: &Path, deployment: &str, keepers: Vec<Keeper>, quorum: usize) -> Result<Self> {
        Ok(Self {
            store: Store::open(DataFolder::claim(folder.join(ChunkName::FOLDER), deployment)?, 0)?,
            folder: folder.into(),
            keepers,
            quorum,
            preferred: AtomicUsize::new(0),
            manifest: watch::Sender::default(),
            memory: Mutex::default(),
        })
    }

    /// From now on it answers by `manifest`, which must have been committed.
    pub fn follow(&self, manifest: &Manifest) {
        let Memory { tables, loaded, missing, .. } = &mut *self.memory();
        let kept = tables.split_off(&manifest.first_run);
        let forgotten = std::mem::replace(tables, kept);
        if !forgotten.is_empty() {
            spawn_blocking(|| drop(forgotten));
        }
        loaded.retain(|chunk| chunk.run >= manifest.first_run);
        missing.clear();
        for chunk in manifest.chunks.difference(loaded) {
            missing.entry(chunk.run).or_default().insert(*chunk);
        }
        self.manifest.send_replace(manifest.clone().into());
    }

    pub fn manifests(&self) -> watch::Receiver<Arc<Manifest>> {
        self.manifest.subscribe()
    }

    /// What the chunks say of a request. `None` until all of that run's are loaded.
    pub fn look_up(&self, run: Day, request: Fingerprint) -> Option<Use> {
        let memory = self.memory();
        let table = (!memory.missing.contains_key(&run.0)).then(|| memory.tables.get(&run.0).cloned())?;
        drop(memory);
        Some(table.map_or(Use::First, |table| table.look_up(request)))
    }

    /// How many chunks are not loaded.
    pub fn missing(&self) -> usize {
        self.memory().missing.values().map(BTreeSet::len).sum()
    }

    /// By the name of each keeper that has answered.
    pub fn rooms(&self) -> BTreeMap<String, Room> {
        self.memory().rooms.clone()
    }

    /// Makes chunks of the `committed` lines, for [`Contents::replace_lines`]. They are loaded at once, so no request waits for that.
    pub async fn take(self: Arc<Self>, mut committed: Contents) -> Result<Contents> {
        committed.retain_lines(|run, line| self.look_up(run, line).is_some());
        // A line that was left on some issuer's disk may have been overtaken, and the tables are loaded in any order.
        let lines = committed.lines().filter(|(run, line)| self.look_up(*run, *line) != Some(Use::Second));
        let lines = Vec::from_iter(lines);
        for lines in lines.chunk_by(|a, b| a.0 == b.0).map(<[_]>::to_vec).collect::<Vec<_>>() {
            for (name, bytes) in self.write(lines[0].0, Vec::from_iter(lines.iter().map(|it| it.1))).await? {
                self.load(name, bytes, 0).await?;
                committed.manifest.chunks.insert(name);
            }
        }
        Ok(committed)
    }

    /// Waits until the chunks that hold `lines` are on our own disk and a quorum of the keepers'.
    pub async fn write(&self, run: Day, lines: Vec<Fingerprint>) -> Result<Vec<(ChunkName, Bytes)>> {
        let mut chunks = Vec::new();
        for lines in lines.chunks(LINES_PER_CHUNK) {
            let bytes =
                Bytes::from_iter([VERSION].into_iter().chain(lines.iter().flat_map(|it| it.to_bytes())));
            let name = ChunkName::of(run.0, &bytes);
            self.keep(name, &bytes).await?;
            let giving = FuturesUnordered::from_iter(self.keepers.iter().map(|it| insist(it, name, &bytes)));
            giving.take(self.quorum).count().await;
            chunks.push((name, bytes));
        }
        Ok(chunks)
    }

    /// Loads the manifest's chunks, and keeps every keeper supplied with them. It fails only if our own disk does.
    pub async fn run(&self) -> Result<Infallible> {
        let supplying = select_all(self.keepers.iter().map(|keeper| Box::pin(self.supply(keeper))));
        Ok(try_join(self.keep_loading(), async { supplying.await.0 }).await?.0)
    }

    async fn keep_loading(&self) -> Result<Infallible> {
        let mut manifests = self.manifests();
        loop {
            let first_run = manifests.borrow_and_update().first_run;
            for file in self.store.list_files() {
                if ChunkName::labelled(&file.label, file.hash).is_some_and(|name| name.run < first_run) {
                    self.store.delete_file(file).await.with_context(|| unusable(&self.folder))?;
                }
            }
            let missing = self.memory().missing.clone();
            for chunks in missing.into_values() {
                let lines = chunks.iter().map(|chunk| chunk.bytes as usize / Fingerprint::BYTES).sum();
                let load = |name| self.fetch_and_load(name, lines);
                stream::iter(chunks).map(Ok).try_for_each_concurrent(LOADS_AT_ONCE, load).await?;
            }
            match self.missing() {
                0 => _ = manifests.changed().await,
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn fetch_and_load(&self, name: ChunkName, room: usize) -> Result<()> {
        let Some(bytes) = self.fetch(name).await? else { return Ok(()) };
        self.load(name, bytes, room).await
    }

    /// The table first gets `room` for so many lines.
    async fn load(&self, name: ChunkName, bytes: Bytes, room: usize) -> Result<()> {
        if bytes.first() != Some(&VERSION) {
            bail!("a chunk of the issuer's register has a newer format than {VERSION}: upgrade this program");
        }
        let table = self.memory().tables.entry(name.run).or_default().clone();
        let restore =
            move || table.restore(bytes[1..].as_chunks().0.iter().map(Fingerprint::from_bytes), room);
        spawn_blocking(restore).await?;
        let mut memory = self.memory();
        memory.loaded.insert(name);
        memory.missing.retain(|_, chunks| !(chunks.remove(&name) && chunks.is_empty()));
        Ok(())
    }

    /// From our own disk, or else from a keeper. `None` if nobody gives it just now.
    async fn fetch(&self, name: ChunkName) -> Result<Option<Bytes>> {
        if let Ok(Some(bytes)) = self.store.get_file(file_name(name)).await {
            return Ok(Some(bytes));
        }
        let count = self.keepers.len();
        for seat in (0..count).cycle().skip(self.preferred.load(Relaxed)).take(count) {
            if let Ok(bytes) = self.keepers[seat].chunk(name).await {
                self.preferred.store(seat, Relaxed);
                self.keep(name, &bytes).await?;
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }

    async fn keep(&self, name: ChunkName, bytes: &Bytes) -> Result<()> {
        self.store.put_file(file_name(name), bytes.clone()).await.with_context(|| unusable(&self.folder))
    }

    /// Each keeper has its own loop, so a frozen one delays nothing.
    async fn supply(&self, keeper: &Keeper) -> Result<Infallible> {
        let (mut manifests, mut shelf) = (self.manifests(), Shelf::default());
        let note = |room| self.memory().rooms.insert(keeper.key().name().to_owned(), room);
        loop {
            let manifest = manifests.borrow_and_update().clone();
            match keeper.update_shelf(&mut shelf).await {
                Ok(()) => {
                    let bytes = ChunkName::total_bytes(&manifest.chunks);
                    note(Room {
                        key: Some(shelf.terms.key),
                        fullness: 100 * bytes / shelf.terms.max_bytes().max(1),
                    });
                    self.restock(keeper, &shelf, &manifest).await?;
                }
                Err(Error::Refused(problem)) if problem.code == NO_ISSUER => _ = note(Room::default()),
                Err(_) => {}
            }
            _ = timeout(CHECK_EVERY, manifests.changed()).await;
        }
    }

    async fn restock(&self, keeper: &Keeper, shelf: &Shelf, manifest: &Manifest) -> Result<()> {
        if shelf.chunks.first().is_some_and(|oldest| oldest.run < manifest.first_run) {
            _ = keeper.forget_chunks_before(manifest.first_run).await;
        }
        for name in manifest.chunks.difference(&shelf.chunks) {
            if let Some(bytes) = self.fetch(*name).await?
                && keeper.put_chunk(name.run, bytes).await.is_err()
            {
                break;
            }
        }
        Ok(())
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("no holder panics")
    }
}

async fn insist(keeper: &Keeper, name: ChunkName, bytes: &Bytes) {
    while keeper.put_chunk(name.run, bytes.clone()).await.is_err() {
        sleep(RETRY_PAUSE).await;
    }
}

fn file_name(name: ChunkName) -> FileName {
    FileName { label: name.label(), hash: name.hash }
}
