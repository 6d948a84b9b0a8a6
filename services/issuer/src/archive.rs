//! The older lines: chunks on our own disk and the keepers', and a table of them in memory for each run.
//!
//! A chunk is a byte for its version, and then lines of one run, 14 bytes each. The register names it by its hash. So any copy
//! will do, a keeper can only withhold one, and if all are lost we know it, and sign nothing for that run.

mod supply;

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

use anyhow::{Context, Result, ensure};
use futures_util::{
    StreamExt, TryStreamExt,
    future::{select_all, try_join},
    stream::{self, FuturesUnordered},
};
use id_table::{Fingerprint, IdTable, Use};
use protocol::Day;
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep, timeout_at},
};
use transport::Bytes;
use witness_client::{ChunkFolder, ChunkName, IssuerCertificate, MAX_CHUNK_BYTES, Manifest};

pub use self::supply::Keeper;
use crate::{
    Contents,
    contents::{DISPUTED, Verdict},
    journal::unusable,
};

const VERSION: u8 = 1;
const LINES_PER_CHUNK: usize = (MAX_CHUNK_BYTES - 1) / Fingerprint::BYTES;
const LOADS_AT_ONCE: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A disk that has been lost or has rotted says so in no way.
const CHECK_EVERY: Duration = Duration::from_secs(5);

pub struct Archive {
    data_folder: PathBuf,
    folder: ChunkFolder,
    keepers: Vec<Keeper>,
    quorum: usize,
    certificate: IssuerCertificate,
    /// The last seat that gave a chunk. It is asked first, so that a slow one costs one timeout and not thousands.
    preferred: AtomicUsize,
    manifest: watch::Sender<Arc<Manifest>>,
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    tables: BTreeMap<u32, Arc<Table>>,
    /// Every chunk of which a table may hold a line, and whether it holds them all.
    begun: BTreeMap<ChunkName, bool>,
    /// For each run that has any, the manifest's chunks that are not loaded.
    missing: BTreeMap<u32, BTreeSet<ChunkName>>,
    /// When it last had every chunk, unless it has never had any.
    complete_at: Option<Instant>,
}

/// The lines of one run.
#[derive(Default)]
struct Table {
    lines: IdTable,
    disputed: Mutex<BTreeSet<[u8; 8]>>,
}

impl Archive {
    /// It blocks.
    pub fn open(
        data_folder: &Path,
        keepers: Vec<Keeper>,
        quorum: usize,
        certificate: IssuerCertificate,
    ) -> Result<Self> {
        Ok(Self {
            folder: ChunkFolder::open(data_folder).with_context(|| unusable(data_folder))?,
            data_folder: data_folder.into(),
            keepers,
            quorum,
            certificate,
            preferred: AtomicUsize::new(0),
            manifest: watch::Sender::default(),
            memory: Mutex::default(),
        })
    }

    /// From now on it answers by `manifest`.
    pub fn follow(&self, manifest: &Manifest) {
        let Memory { tables, begun, missing, complete_at } = &mut *self.memory();
        if missing.is_empty() && !tables.is_empty() {
            *complete_at = Some(Instant::now());
        }
        let kept = tables.split_off(&manifest.first_run);
        let forgotten = std::mem::replace(tables, kept);
        if !forgotten.is_empty() {
            spawn_blocking(|| drop(forgotten));
        }
        begun.retain(|chunk, _| chunk.run >= manifest.first_run);
        missing.clear();
        for chunk in manifest.chunks.iter().filter(|chunk| begun.get(chunk) != Some(&true)) {
            missing.entry(chunk.run).or_default().insert(*chunk);
        }
        self.manifest.send_replace(manifest.clone().into());
    }

    pub fn manifests(&self) -> watch::Receiver<Arc<Manifest>> {
        self.manifest.subscribe()
    }

    /// What the chunks say of a request. `None` until all of that run's are loaded.
    pub fn look_up(&self, run: Day, request: Fingerprint) -> Option<Verdict> {
        let memory = self.memory();
        let table = (!memory.missing.contains_key(&run.0)).then(|| memory.tables.get(&run.0).cloned())?;
        drop(memory);
        Some(table.map_or(Verdict::First, |table| table.look_up(request)))
    }

    /// How many chunks are not loaded.
    pub fn missing(&self) -> usize {
        self.memory().missing.values().map(BTreeSet::len).sum()
    }

    /// The same, but none for the moment that a standby takes over each new snapshot's.
    pub fn overdue(&self) -> usize {
        let is_recent = self.memory().complete_at.is_some_and(|then| then.elapsed() < CHECK_EVERY);
        if is_recent { 0 } else { self.missing() }
    }

    /// Has `contents` name our chunks in place of the lines that those hold.
    pub fn shorten(&self, contents: &mut Contents) {
        let tables = self.memory().tables.clone();
        contents.retain_lines(|run, line| {
            let verdict = tables.get(&run.0).map(|table| table.look_up(line));
            !matches!(verdict, Some(Verdict::Retry | Verdict::Disputed))
        });
        // Only now, since a table may have gained lines meanwhile.
        let chunks = self.memory().begun.keys().copied().collect();
        contents.add(Manifest { first_run: 0, chunks }.into());
    }

    /// Makes chunks of the `committed` lines. They are loaded before any snapshot names them, so no request waits for that.
    pub async fn take(self: Arc<Self>, committed: Vec<(Day, Fingerprint)>) -> Result<()> {
        let runs = committed.chunk_by(|a, b| a.0 == b.0);
        for lines in Vec::from_iter(runs.flat_map(|lines| lines.chunks(LINES_PER_CHUNK))) {
            let (name, bytes) = self.write(lines[0].0, &Vec::from_iter(lines.iter().map(|it| it.1))).await?;
            self.load(name, bytes, 0).await?;
        }
        Ok(())
    }

    /// Waits until a chunk of `lines`, which must fit one, is on our own disk and a quorum of the keepers'.
    pub async fn write(&self, run: Day, lines: &[Fingerprint]) -> Result<(ChunkName, Bytes)> {
        assert!(lines.len() <= LINES_PER_CHUNK, "no keeper would take it");
        let bytes = Bytes::from_iter([VERSION].into_iter().chain(lines.iter().flat_map(|it| it.to_bytes())));
        let name = ChunkName::of(run.0, &bytes);
        self.keep(name, &bytes).await?;
        let giving = FuturesUnordered::from_iter(self.keepers.iter().map(|it| it.insist(name, &bytes)));
        giving.take(self.quorum).count().await;
        Ok((name, bytes))
    }

    /// Loads the manifest's chunks, and keeps every keeper supplied with them. It fails only if our own disk does.
    pub async fn run(&self) -> Result<Infallible> {
        let supplying = select_all(self.keepers.iter().map(|keeper| Box::pin(self.supply(keeper))));
        Ok(try_join(self.keep_loading(), async { supplying.await.0 }).await?.0)
    }

    async fn keep_loading(&self) -> Result<Infallible> {
        let (mut manifests, mut scrub_at) = (self.manifests(), Instant::now() + CHECK_EVERY);
        loop {
            let manifest = manifests.borrow_and_update().clone();
            self.folder
                .forget_before(manifest.first_run)
                .await
                .with_context(|| unusable(&self.data_folder))?;
            let missing = self.memory().missing.clone();
            for chunks in missing.into_values() {
                let lines = chunks.iter().map(|chunk| chunk.bytes as usize / Fingerprint::BYTES).sum();
                let load = |name| self.fetch_and_load(name, lines);
                stream::iter(chunks).map(Ok).try_for_each_concurrent(LOADS_AT_ONCE, load).await?;
            }
            if self.missing() > 0 {
                sleep(RETRY_PAUSE).await;
            } else if timeout_at(scrub_at, manifests.changed()).await.is_err() {
                scrub_at = Instant::now() + CHECK_EVERY;
                self.folder.scrub().await;
                for name in manifest.chunks.difference(&self.folder.names()) {
                    self.fetch(*name).await?;
                }
            }
        }
    }

    async fn fetch_and_load(&self, name: ChunkName, room: usize) -> Result<()> {
        let Some(bytes) = self.fetch(name).await? else { return Ok(()) };
        self.load(name, bytes, room).await
    }

    /// The table first gets `room` for so many lines.
    async fn load(&self, name: ChunkName, bytes: Bytes, room: usize) -> Result<()> {
        ensure!(
            bytes.first() == Some(&VERSION),
            "a chunk of the issuer's register has a newer format than {VERSION}: upgrade this program"
        );
        let table = {
            let mut memory = self.memory();
            memory.begun.entry(name).or_insert(false);
            memory.tables.entry(name.run).or_default().clone()
        };
        spawn_blocking(move || table.add(bytes[1..].as_chunks().0.iter().map(Fingerprint::from_bytes), room))
            .await?;
        let mut memory = self.memory();
        memory.begun.insert(name, true);
        memory.missing.retain(|_, chunks| !(chunks.remove(&name) && chunks.is_empty()));
        Ok(())
    }

    /// From our own disk, or else from a keeper. `None` if nobody gives it just now.
    async fn fetch(&self, name: ChunkName) -> Result<Option<Bytes>> {
        if let Some(bytes) = self.folder.get(name).await {
            return Ok(Some(bytes));
        }
        let count = self.keepers.len();
        for seat in (0..count).cycle().skip(self.preferred.load(Relaxed)).take(count) {
            if let Ok(bytes) = self.keepers[seat].shelf.get(name).await {
                self.preferred.store(seat, Relaxed);
                self.keep(name, &bytes).await?;
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }

    async fn keep(&self, name: ChunkName, bytes: &Bytes) -> Result<()> {
        self.folder.put(name, bytes.clone()).await.with_context(|| unusable(&self.data_folder))
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("no holder panics")
    }
}

impl Table {
    fn add(&self, lines: impl Iterator<Item = Fingerprint>, room: usize) {
        let dispute = |line: Fingerprint| _ = self.disputed().insert(line.name);
        let undisputed = lines.filter(|line| {
            line.check != DISPUTED || {
                dispute(*line);
                false
            }
        });
        self.lines.merge(undisputed, room, dispute);
    }

    fn look_up(&self, request: Fingerprint) -> Verdict {
        match self.lines.look_up(request) {
            _ if self.disputed().contains(&request.name) => Verdict::Disputed,
            Use::First => Verdict::First,
            Use::Retry => Verdict::Retry,
            Use::Second => self.lines.check_of(request).map_or(Verdict::Disputed, Verdict::Second),
        }
    }

    fn disputed(&self) -> MutexGuard<'_, BTreeSet<[u8; 8]>> {
        self.disputed.lock().expect("no holder panics")
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// It has no keepers, so only its own disk is waited for.
    pub fn alone(folder: &Path) -> Arc<Archive> {
        let (_, certificate) = IssuerCertificate::derive(&platform::Seed::generate());
        Archive::open(folder, Vec::new(), 0, certificate).unwrap().into()
    }

    fn line(account: u32, which: u8) -> (Day, Fingerprint) {
        (Day(5), Fingerprint::from_hashes(&protocol::Hash::of(&account.to_le_bytes()).0, &[which; 6]))
    }

    async fn reopened(folder: &Path, manifest: &Manifest) -> Arc<Archive> {
        let archive = alone(folder);
        archive.follow(manifest);
        assert_eq!(archive.look_up(Day(5), line(0, 1).1), None, "it answers before it has read its chunks");
        let loaded = async {
            while archive.missing() > 0 {
                sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! { () = loaded => {}, end = archive.keep_loading() => panic!("{end:?}") }
        archive
    }

    #[tokio::test]
    async fn every_account_is_remembered_after_reopening_and_takes_one_line() {
        const ACCOUNTS: u32 = 300_000;
        let (folder, mut contents) = (tempfile::tempdir().unwrap(), Contents::default());
        (0..ACCOUNTS).map(|account| line(account, 1)).for_each(|(run, line)| contents.enter(run, line));
        let archive = alone(folder.path());
        archive.clone().take(contents.lines().collect()).await.unwrap();
        let (run, late) = line(ACCOUNTS, 1);
        contents.enter(run, late);
        archive.shorten(&mut contents);
        assert!(contents.lines().eq([(run, late)]));
        let bytes = contents.manifest.chunks.iter().map(|chunk| chunk.bytes - 1);
        assert_eq!(bytes.sum::<u32>(), 14 * ACCOUNTS);

        let archive = reopened(folder.path(), &contents.manifest).await;
        for (which, expected) in [(1, Verdict::Retry), (2, Verdict::Second([1; 5]))] {
            assert!(
                (0..ACCOUNTS).all(|account| archive.look_up(run, line(account, which).1) == Some(expected))
            );
        }
    }

    #[tokio::test]
    async fn an_account_stays_disputed_once_its_lines_are_in_chunks() {
        let (folder, mut contents) = (tempfile::tempdir().unwrap(), Contents::default());
        let archive = alone(folder.path());
        archive.clone().take(vec![line(0, 1), line(1, 0xff), line(2, 1)]).await.unwrap();
        archive.clone().take(vec![line(0, 2), line(2, 1)]).await.unwrap();
        archive.shorten(&mut contents);
        for archive in [archive, reopened(folder.path(), &contents.manifest).await] {
            let verdicts =
                [line(0, 1), line(0, 2), line(1, 1), line(2, 1)].map(|(run, it)| archive.look_up(run, it));
            assert_eq!(
                verdicts,
                [Verdict::Disputed, Verdict::Disputed, Verdict::Disputed, Verdict::Retry].map(Some)
            );
        }
    }
}
