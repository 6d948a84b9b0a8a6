//! Putting a log's copy on the disk, and starting from there.
//!
//! The folder is only a cache. It holds nothing but witnessed entries and what follows from them, so an old one is a shorter
//! log, and a damaged one is none.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use merkle_tree::Tree;
use protocol::{Day, Hash, Slots, Trust, decode, encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    Account, Accounts, Entries, LogCopy, NO_SLOTS,
    entries::WIDTH,
    past::offers_among,
    volume::{TileIndex, VOLUME_ENTRIES, Volume, framed, read_framed},
};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(600);
const SNAPSHOT: &str = "snapshot";
/// Phones' proofs are mostly about the last days, and should not need the disk.
const LEAST_TAIL: u64 = 1024;

#[derive(Serialize, Deserialize)]
struct Snapshot {
    trust: Hash,
    root: Hash,
    volumes: usize,
    tail: Vec<Bytes>,
    horizon: Day,
    refused: BTreeSet<u64>,
    accounts: Accounts,
    /// Whatever else the role has worked out from the same entries.
    own: Bytes,
}

/// What is on the disk, and need not stay in memory.
#[derive(Clone)]
pub struct Saved {
    end: (u64, Hash),
    volumes: Vec<Arc<Volume>>,
    horizon: Day,
    accounts: Arc<Accounts>,
}

impl LogCopy {
    /// The copy in `folder`, and what its role saved with it. It has no checkpoint yet, and no time. `None` if there is none,
    /// or it is damaged. It blocks.
    pub fn open<T: Serialize + DeserializeOwned>(
        folder: &Path,
        trust: &Arc<Trust>,
    ) -> Result<Option<(Self, T)>> {
        let snapshot = read_framed::<Snapshot>(&folder.join(SNAPSHOT))?;
        let Some((snapshot, _)) = snapshot.filter(|(it, _)| it.trust == trust.digest()) else {
            return Ok(None);
        };
        let Snapshot { root, volumes, tail, horizon, refused, accounts, own, .. } = snapshot;
        let mut entries = Entries::of(open_volumes(folder, volumes)?);
        tail.into_iter().for_each(|entry| entries.push(Hash::leaf(&entry), entry));
        let mut log =
            Self { tree: Tree(entries), refused, accounts: accounts.into(), ..Self::new(trust.clone()) };
        let is_whole = log.tree.root(log.tree.size()) == Some(root) && log.replay_from(horizon).is_some();
        Ok(is_whole.then_some(log).zip(decode(&own).ok()))
    }

    /// The entries that can still be read in a folder that does not open.
    pub fn salvage(folder: &Path) -> Result<Vec<Bytes>> {
        Ok(Entries::of(open_volumes(folder, usize::MAX)?).range(0..u64::MAX).collect())
    }

    /// Whether it has enough in memory for another volume.
    pub fn is_worth_saving(&self) -> bool {
        self.tree.size() - self.entries().on_disk() >= VOLUME_ENTRIES + LEAST_TAIL
    }

    /// Fails once a volume has turned out to be damaged.
    pub fn require_sound(&self) -> Result<()> {
        let is_sound = !self.entries().volumes.iter().any(|volume| volume.is_damaged());
        ensure!(
            is_sound,
            "its copy of the log is damaged; check its disk, then start it again, and it will fetch another"
        );
        Ok(())
    }

    /// A clone, if it is worth saving, for [`keep_saving`].
    pub fn to_save(&self) -> Result<Option<Self>> {
        self.require_sound().map(|()| self.is_worth_saving().then(|| self.clone()))
    }

    /// Writes it to `folder`, with the role's `own` state. **Every entry must be witnessed.** It blocks, so call it on a clone.
    ///
    /// No release is forgotten until `is_stored` holds for its numbers.
    pub fn save(
        &self,
        folder: &Path,
        own: &impl Serialize,
        is_stored: impl Fn(&Hash) -> bool,
    ) -> Result<Saved> {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let (size, mut volumes, mut tail) =
            (self.tree.size(), self.entries().volumes.clone(), &self.entries().tail[..]);
        while tail.len() as u64 >= VOLUME_ENTRIES + LEAST_TAIL {
            let entries;
            (entries, tail) = tail.split_at(VOLUME_ENTRIES as usize);
            volumes.push(self.write_volume(folder, volumes.len(), entries)?.into());
        }
        let (horizon, mut accounts) = (self.first_day_needed(is_stored), Accounts::clone(&self.accounts));
        for (id, logged) in
            self.catalog.jobs().iter().filter(|(_, it)| it.job.slots.end <= horizon.slots().start)
        {
            accounts.entry(*id).or_insert_with(|| Account::of(logged));
        }
        let snapshot = Snapshot {
            trust: self.catalog.trust().digest(),
            root: self.catalog.position().root(),
            volumes: volumes.len(),
            tail: tail.into(),
            horizon,
            refused: self.refused.clone(),
            accounts,
            own: encode(own).into(),
        };
        platform::replace_file(folder.join(SNAPSHOT), &framed(&snapshot))?;
        Ok(Saved { end: (size, snapshot.root), volumes, horizon, accounts: snapshot.accounts.into() })
    }

    /// Forgets what is `saved`. False, and nothing changes, unless that is of this log, and news to it.
    pub fn shed(&mut self, Saved { end: (size, root), volumes, horizon, accounts }: &Saved) -> bool {
        let is_news = volumes.len() > self.entries().volumes.len() && self.tree.root(*size) == Some(*root);
        if is_news {
            self.tree.0.shed(volumes);
            self.catalog.forget_before(*horizon);
            (self.accounts, self.ignored) = (accounts.clone(), self.ignored.split_off(size));
            self.index_the_tail();
        }
        is_news
    }

    /// The same log as it was at `size`, which is no less than when it was last saved.
    pub fn cut_to(&self, size: u64) -> Option<Self> {
        let mut log =
            Self { tree: Tree(self.entries().without_tail()), past: Default::default(), ..self.clone() };
        self.entries()
            .range(log.tree.size()..size)
            .for_each(|entry| log.tree.0.push(Hash::leaf(&entry), entry));
        log.refused.retain(|index| *index < size);
        log.ignored.retain(|index, _| *index < size);
        log.replay_from(self.catalog.horizon().day()).map(|()| log)
    }

    fn replay_from(&mut self, horizon: Day) -> Option<()> {
        let slots = Slots { start: horizon.slots().start, ..Slots::ALL };
        self.catalog = self.replayed(slots, self.bearing_on(slots)?)?;
        self.index_the_tail();
        Some(())
    }

    fn index_the_tail(&mut self) {
        let ids = (self.entries().on_disk()..).map_while(|index| Some((self.tree.leaf(index)?, index)));
        self.others = ids.filter(|(id, _)| self.catalog.index_of(id).is_none()).collect();
    }

    fn write_volume(&self, folder: &Path, number: usize, entries: &[Bytes]) -> Result<Volume> {
        let (mut tiles, mut lasting) = (Vec::new(), Vec::new());
        for (first, entries) in
            (number as u64 * VOLUME_ENTRIES..).step_by(WIDTH as usize).zip(entries.chunks(WIDTH as usize))
        {
            let mut span = NO_SLOTS;
            for (index, entry) in (first..).zip(entries) {
                match self.span(entry).filter(|it| !it.is_empty()) {
                    Some(Slots::ALL) => lasting.push((index, entry.clone())),
                    Some(its) if span.is_empty() => span = its,
                    Some(its) => {
                        span = Slots { start: span.start.min(its.start), end: span.end.max(its.end) }
                    }
                    None => {}
                }
            }
            let root = self.entries().root_of(first / WIDTH).expect("the tile is full");
            tiles.push((TileIndex { root, span, offers: offers_among(entries), bytes: 0 }, entries));
        }
        Volume::write(folder, number, tiles, &lasting)
    }
}

/// Saves each copy that `unsaved` gives, until that fails, and says what may be `shed`. It is for a role that can do without its disk.
pub async fn keep_saving<T: Serialize + Send + 'static>(
    folder: PathBuf,
    unsaved: impl Fn() -> Result<Option<(LogCopy, T)>>,
    shed: impl Fn(Saved, T),
) -> Result<()> {
    loop {
        sleep(LOOK_EVERY).await;
        let (Some((log, own)), folder) = (unsaved()?, folder.clone()) else { continue };
        match spawn_blocking(move || log.save(&folder, &own, |_| true).map(|saved| (saved, own))).await? {
            Ok((saved, own)) => shed(saved, own),
            Err(why) => {
                tracing::warn!("it keeps the log in memory, since it cannot write it: {why:#}");
                sleep(RETRY_AFTER).await;
            }
        }
    }
}

/// The first `most`, or as many as come before one that is missing.
fn open_volumes(folder: &Path, most: usize) -> Result<Vec<Arc<Volume>>> {
    (0..most)
        .map_while(|number| Volume::open(folder, number).transpose())
        .map(|it| it.map(Arc::new))
        .collect()
}
