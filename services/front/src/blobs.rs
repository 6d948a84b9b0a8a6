//! The ledger's blobs, as this front holds them: in memory, which spares the ledger when a fleet fetches a new model,
//! and on disk, so that we can give them back to a ledger that has lost its own.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use bytes::Bytes;
use ledger_client::{Ledger, LedgerError, Visibility};
use protocol::{Domain, Entry, Hash, decode};
use serving::Budget;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    mirror::Mirror,
    spares::{Name, Spares},
};

/// Beyond either of these, all are dropped from memory.
const MAX_KEPT_BYTES: usize = 256 << 20;
const MAX_KEPT_BLOBS: usize = 4096;
/// With those that have been dropped, but are still on their way to slow callers.
const MAX_HELD_BYTES: usize = 2 * MAX_KEPT_BYTES;
const LOOK_FOR_LOSSES_EVERY: Duration = Duration::from_secs(15);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A release's numbers are stored just after it is logged, and some never are. So the pause between two looks for a
/// blob starts short, and grows by half.
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// Both shelves of the ledger. Clones share what is kept.
#[derive(Clone)]
pub struct Blobs {
    ledger: Ledger,
    spares: Spares,
    kept: Arc<Mutex<HashMap<Name, Bytes>>>,
    held: Budget,
    /// The public blobs that a model or a job in the log names.
    for_phones: Arc<Mutex<HashSet<Hash>>>,
}

impl Blobs {
    /// Starts three tasks. One fetches blobs as the log comes to name them. The others store again whatever the ledger lacks:
    /// each time `mirror` regains it, and every so often.
    pub fn start(ledger: Ledger, spares: Spares, mirror: &Mirror) -> Self {
        let held = Budget::new(MAX_HELD_BYTES);
        let blobs = Self { ledger, spares, kept: Arc::default(), held, for_phones: Arc::default() };
        let mut contact = mirror.contact();
        // The mirror may have reached the ledger already.
        contact.mark_changed();
        tokio::spawn(blobs.clone().collect(mirror.clone()));
        let keeper = blobs.clone();
        tokio::spawn(async move {
            while contact.changed().await.is_ok() {
                let regained = contact.borrow_and_update().is_some();
                while regained && keeper.give_back(|_| true).await.is_err() {
                    sleep(RETRY_PAUSE).await;
                }
            }
        });
        tokio::spawn(blobs.clone().look_for_losses());
        blobs
    }

    /// Whether a model or a job in the log names the public blob `hash`.
    pub fn is_for_phones(&self, hash: &Hash) -> bool {
        self.for_phones.lock().expect("no holder panics").contains(hash)
    }

    /// Without asking the ledger or the disk.
    pub fn kept_copy(&self, shelf: Visibility, hash: &Hash) -> Option<Bytes> {
        self.kept().get(&(shelf, *hash)).cloned()
    }

    /// `None` if neither we nor the ledger have it. What is returned is on our disk, unless that is failing.
    pub async fn get(&self, shelf: Visibility, hash: &Hash) -> Result<Option<Bytes>, LedgerError> {
        if let Some(blob) = self.kept_copy(shelf, hash) {
            return Ok(Some(blob));
        }
        let name = (shelf, *hash);
        let blob = match self.spares.load(name).await {
            Some(blob) => blob,
            None => match self.fetch(name).await? {
                Some((blob, _)) => blob,
                None => return Ok(None),
            },
        };
        let mut kept = self.kept();
        if kept.len() == MAX_KEPT_BLOBS
            || kept.values().chain([&blob]).map(Bytes::len).sum::<usize>() > MAX_KEPT_BYTES
        {
            kept.clear();
        }
        // A small body may be a slice of a connection's much larger buffer. A large one is not copied.
        let mut blob = Vec::from(blob);
        blob.shrink_to_fit();
        Ok(Some(match self.held.hold(blob) {
            Ok(copy) => kept.entry(name).or_insert(copy).clone(),
            // Nobody shares this one, so its caller's connection is charged for it.
            Err(copy) => copy.into(),
        }))
    }

    /// Whether our disk has it, if that can be read.
    pub async fn has_spare(&self, shelf: Visibility, hash: &Hash) -> anyhow::Result<bool> {
        Ok(self.spares.read((shelf, *hash)).await?.is_some())
    }

    /// The ledger's copy, and whether our disk took it.
    async fn fetch(&self, name @ (shelf, hash): Name) -> Result<Option<(Bytes, bool)>, LedgerError> {
        let Some(blob) = self.ledger.blob(shelf, &hash).await? else { return Ok(None) };
        let stored = self.spares.store(name, blob.clone()).await;
        let stored = stored.inspect_err(|why| tracing::warn!("a blob has no spare copy here: {why:#}"));
        Ok(Some((blob, stored.is_ok())))
    }

    /// Fetches the blobs that the log names, whether or not anyone has asked for them.
    async fn collect(self, mirror: Mirror) {
        let mut known: HashSet<Name> = self.spares.names().await.unwrap_or_default().into_iter().collect();
        // When to look for each missing blob, and the pause after that.
        let (mut wanted, mut read) = (BTreeSet::new(), 0);
        loop {
            let changed = mirror.changed();
            let entries = mirror.read(|catalog| catalog.entries()[read..].to_vec()).unwrap_or_default();
            read += entries.len();
            let named = entries.iter().filter_map(|entry| decode(entry).ok()).flat_map(blobs_named_by);
            let named = Vec::from_iter(named);
            let public =
                named.iter().filter(|(shelf, _)| *shelf == Visibility::Public).map(|(_, hash)| *hash);
            self.for_phones.lock().expect("no holder panics").extend(public);
            let new = named.into_iter().filter(|name| known.insert(*name));
            wanted.extend(new.map(|name| (Instant::now(), SHORTEST_PAUSE, name)));

            let Some(&(due, pause, name)) = wanted.first() else {
                changed.await;
                continue;
            };
            if due > Instant::now() {
                _ = timeout_at(due, changed).await;
                continue;
            }
            wanted.pop_first();
            let pause = match self.fetch(name).await {
                Ok(Some((_, true))) => continue,
                Ok(_) => LONGEST_PAUSE.min(pause + pause / 2),
                // An outage says nothing of whether the blob will come.
                Err(_) => {
                    sleep(RETRY_PAUSE).await;
                    pause
                }
            };
            wanted.insert((Instant::now() + pause, pause, name));
        }
    }

    /// A front that was frozen while the ledger lost its disks sees no break in contact.
    async fn look_for_losses(self) {
        loop {
            sleep(LOOK_FOR_LOSSES_EVERY).await;
            // Releases are too many to ask about one by one.
            let Ok(unstored) = self.ledger.unstored_releases().await else { continue };
            let unstored: HashSet<_> = unstored.into_iter().collect();
            _ = self.give_back(|(shelf, hash)| *shelf == Visibility::Public || unstored.contains(hash)).await;
        }
    }

    async fn give_back(&self, may_be_lost: impl FnMut(&Name) -> bool) -> Result<(), LedgerError> {
        let mut names: BTreeSet<_> = self.spares.names().await.unwrap_or_default().into_iter().collect();
        names.extend(self.kept().keys());
        // Releases first: they are small, and cannot be published again.
        for name @ (shelf, hash) in names.into_iter().rev().filter(may_be_lost) {
            if !self.ledger.has_blob(shelf, &hash).await?
                && let Some(blob) = self.spares.load(name).await.or_else(|| self.kept_copy(shelf, &hash))
            {
                self.ledger.put_blob(shelf, blob).await?;
                tracing::warn!("the ledger had lost blob {}, and has it back", hash.short());
            }
        }
        Ok(())
    }

    fn kept(&self) -> MutexGuard<'_, HashMap<Name, Bytes>> {
        self.kept.lock().expect("no holder panics")
    }
}

/// A build is left out: it is large, and can be built and published again.
fn blobs_named_by(entry: Entry) -> Vec<Name> {
    let public = |hash| (Visibility::Public, hash);
    match entry {
        Entry::Model(model) => model.files.into_values().map(public).collect(),
        Entry::Job(job) => (job.dimensions.iter())
            .filter_map(
                |it| if let Domain::Listed { blob, .. } = it.domain { Some(public(blob)) } else { None },
            )
            .collect(),
        Entry::Release(release) => vec![(Visibility::Private, release.numbers)],
        Entry::Build(_)
        | Entry::Chip(_)
        | Entry::Key(_)
        | Entry::Offer(_)
        | Entry::Close(_)
        | Entry::Endorsement(_)
        | Entry::Config(_)
        | Entry::Nonce(_)
        | Entry::Withdrawal(_)
        | Entry::Watermark(_) => Vec::new(),
    }
}
