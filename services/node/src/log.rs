//! Following the witnessed log.

pub(crate) mod file;

use std::{ops::Deref, path::Path, sync::Arc, time::Duration};

use anyhow::Context as _;
use log_copy::LogCopy;
use protocol::{Advance, Entry, LogUpdate, Trust, decode};
use segment::{Round, RoundError, Segments};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use self::file::LogFile;
use crate::{Node, node::Setback};

const VOLUMES: &str = "volumes";
/// So many entries at once are taken only from the ledger, which can say what may be forgotten. They are three busy months.
const LONG: usize = 32_768;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const DISK_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The log as of one witnessed checkpoint.
pub struct Log {
    /// The entries. Its catalog's position has the witnessed time.
    copy: LogCopy,
    /// What they say of segments.
    pub segments: Segments,
    /// When a proposer last answered this process. Until one has, this is only the disk's copy.
    pub heard_at: Option<Instant>,
    /// When that last brought new entries.
    pub grew_at: Option<Instant>,
    /// How many entries may have changed the configuration.
    pub(crate) configuration_entries: u64,
}

impl Deref for Log {
    type Target = LogCopy;

    fn deref(&self) -> &LogCopy {
        &self.copy
    }
}

impl Log {
    pub(crate) fn load(folder: &Path, trust: &Arc<Trust>) -> anyhow::Result<(Self, LogFile)> {
        let saved = LogCopy::open(&folder.join(VOLUMES), trust)?;
        let (copy, segments) = saved.unwrap_or_else(|| (LogCopy::new(trust.clone()), Segments::default()));
        let mut log = Self { copy, segments, heard_at: None, grew_at: None, configuration_entries: 0 };
        let path = folder.join("log");
        let cannot_use = || format!("cannot use {}", path.display());
        let (mut file, stored) = LogFile::open(&path).with_context(cannot_use)?;
        let after_the_volumes = |mut stored: LogUpdate| {
            let known =
                stored.entries.len().checked_sub(stored.size.checked_sub(log.tree.size())? as usize)?;
            Some(LogUpdate { entries: stored.entries.split_off(known), ..stored })
        };
        if let Some(stored) = stored.and_then(after_the_volumes).filter(|it| it.entries.len() <= LONG) {
            let checked = log.catalog.position().clone().check(stored, &trust.ledger);
            let (advance, witnessed) = checked.with_context(cannot_use)?;
            log.advance(advance, &witnessed, None)?;
        } else {
            file.begin_again(log.entries().on_disk());
        }
        Ok((log, file))
    }

    /// Takes in all of `advance` or none, and says whether it brought anything new. Given the releases that are `unstored`,
    /// it forgets the finished days at once, since searches of segments and keys would take hours over years of them.
    fn advance(
        &mut self,
        advance: Advance,
        witnessed: &tlog::Witnessed,
        unstored: Option<Vec<protocol::Hash>>,
    ) -> Result<bool, RoundError> {
        if advance.entries().is_empty() && advance.time() <= self.catalog.position().time() {
            return Ok(false);
        }
        advance.entries().iter().try_for_each(|entry| Round::decode(entry).map(drop))?;
        self.copy.advance(advance.clone(), witnessed);
        if let Some(unstored) = unstored {
            self.copy.catalog.forget_before(self.copy.first_day_needed(|it| !unstored.contains(it)));
        }
        for entry in advance.entries() {
            self.segments.push(entry)?;
            self.segments.forget_below(self.copy.catalog.horizon());
            self.configuration_entries +=
                u64::from(matches!(decode(entry), Ok(Entry::Config(_) | Entry::Withdrawal(_))));
        }
        Ok(true)
    }

    /// The entries from number `from` on, with the checkpoint.
    pub(crate) fn since(&self, from: u64) -> LogUpdate {
        let entries = self.entries().range(from..u64::MAX).collect();
        LogUpdate { checkpoint: self.note.clone(), size: self.catalog.position().size(), entries }
    }
}

/// Wakes the log's watchers at each new entry, and when witnessed time moves.
pub(crate) async fn follow(node: Arc<Node>) {
    let mut complained = false;
    loop {
        match step(&node).await {
            Ok(()) => complained = false,
            Err(why) => {
                if !std::mem::replace(&mut complained, true) {
                    tracing::warn!("it counts nothing until it can follow the ledger: {why}");
                }
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

async fn step(node: &Node) -> Result<(), Setback> {
    let position = node.log.borrow().catalog.position().clone();
    let known = position.size();
    let (advance, witnessed) = node.ledger.follow(position, &node.trust.ledger).await?;
    let (is_long, size) = (advance.entries().len() > LONG, known + advance.entries().len() as u64);
    let unstored = if is_long { Some(node.ledger.unstored_releases_among(size).await?) } else { None };
    let (has_entries, mut outcome) = (!advance.entries().is_empty(), Ok(false));
    node.log.send_if_modified(|log| {
        outcome = log.advance(advance, &witnessed, unstored);
        if outcome.is_ok() {
            log.heard_at = Some(Instant::now());
            log.grew_at = if has_entries { log.heard_at } else { log.grew_at };
        }
        outcome == Ok(true)
    });
    Ok(outcome.map(drop)?)
}

/// Nothing waits for this. An old copy is safe to start from, and a node with a bad disk can still write to its peers' stores.
pub(crate) async fn keep_on_disk(node: Arc<Node>, mut file: LogFile) {
    let (mut log, mut complained) = (node.log.subscribe(), false);
    loop {
        let stored = file.entries();
        let grown = log.wait_for(|log| log.catalog.position().size() > stored);
        let Ok(update) = grown.await.map(|log| log.since(stored)) else { return };
        let Ok((appended, used)) = spawn_blocking(move || (file.append(&update), file)).await else { return };
        file = used;
        let outcome = async { appended.map(|()| save(&node, &mut file))?.await }.await;
        if let Err(why) = &outcome {
            if !complained {
                tracing::warn!("it will need the ledger to restart, since it cannot write its log: {why}");
            }
            sleep(DISK_RETRY_PAUSE).await;
        }
        complained = outcome.is_err();
    }
}

/// Moves old entries into volumes, if there are enough, and forgets the days that are finished.
async fn save(node: &Node, file: &mut LogFile) -> anyhow::Result<()> {
    if !node.log.borrow().is_worth_saving() {
        return Ok(());
    }
    let (copy, segments) = {
        let log = node.log.borrow();
        (log.copy.clone(), log.segments.clone())
    };
    // Their drafts are kept only for as long as their charges are known.
    let Ok(unstored) = unstored_releases(node).await else { return Ok(()) };
    let folder = node.folder.path().join(VOLUMES);
    let saved = spawn_blocking(move || copy.save(&folder, &segments, |it| !unstored.contains(it))).await??;
    node.log.send_modify(|log| _ = log.copy.shed(&saved));
    file.begin_again(node.log.borrow().entries().on_disk());
    Ok(())
}

/// The charged releases whose numbers the ledger lacks. All others that this node knew of when it asked are stored.
pub(crate) async fn unstored_releases(node: &Node) -> Result<Vec<protocol::Hash>, Setback> {
    let size = node.log.borrow().tree.size();
    Ok(node.ledger.unstored_releases_among(size).await?)
}

/// Resolves if a volume turns out to be damaged.
pub(crate) async fn damage(node: &Node) -> anyhow::Result<()> {
    node.log.subscribe().wait_for(|log| log.require_sound().is_err()).await?.require_sound()
}
