//! Following the witnessed log.

pub(crate) mod file;

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::Context as _;
use protocol::{Advance, Catalog, Closing, Entry, Header, LogPosition, LogUpdate, Trust, decode};
use segment::{Round, RoundError, Segments};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use self::file::LogFile;
use crate::{Node, node::Setback};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
const DISK_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The log as of one witnessed checkpoint.
pub struct Log {
    /// What the entries add up to. Its position has the witnessed time.
    pub catalog: Catalog,
    /// What they say of segments.
    pub segments: Segments,
    /// The signed checkpoint; empty before the first.
    pub note: String,
    /// When a proposer last answered this process. Until one has, this is only the disk's copy.
    pub heard_at: Option<Instant>,
    /// When that last brought new entries.
    pub grew_at: Option<Instant>,
    /// How many entries may have changed the configuration.
    pub(crate) configuration_entries: u64,
}

impl Log {
    pub(crate) fn load(folder: &Path, trust: &Arc<Trust>) -> anyhow::Result<(Self, LogFile)> {
        let mut log = Self {
            catalog: Catalog::new(trust.clone()),
            segments: Segments::default(),
            note: String::new(),
            heard_at: None,
            grew_at: None,
            configuration_entries: 0,
        };
        let path = folder.join("log");
        let cannot_use = || format!("cannot use {}", path.display());
        let (file, stored) = LogFile::open(&path).with_context(cannot_use)?;
        if let Some(stored) = stored {
            let checked = LogPosition::default().check(stored, &trust.ledger);
            let (advance, witnessed) = checked.with_context(cannot_use)?;
            log.advance(advance, witnessed.note())?;
        }
        Ok((log, file))
    }

    /// Takes in all of `advance` or none, and says whether it brought anything new.
    fn advance(&mut self, advance: Advance, note: &str) -> Result<bool, RoundError> {
        if advance.entries().is_empty() && advance.time() <= self.catalog.position().time() {
            return Ok(false);
        }
        advance.entries().iter().try_for_each(|entry| Round::decode(entry).map(drop))?;
        for entry in advance.entries() {
            self.segments.push(entry)?;
            self.configuration_entries +=
                u64::from(matches!(decode(entry), Ok(Entry::Config(_) | Entry::Withdrawal(_))));
        }
        self.catalog.advance(advance);
        note.clone_into(&mut self.note);
        Ok(true)
    }

    /// Whether no upload with this header can be counted any more, though its slot may not have ended.
    pub(crate) fn has_lost(&self, Header { key, slot, .. }: &Header) -> bool {
        self.segments.has_lost(*slot) || self.catalog.closing(key, *slot) == Some(Closing::Lost)
    }

    /// The entries from number `from` on, with the checkpoint.
    pub(crate) fn since(&self, from: u64) -> LogUpdate {
        let entries = self.catalog.entries()[from as usize..].to_vec();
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
    let (advance, witnessed) = node.ledger.follow(position, &node.trust.ledger).await?;
    let (has_entries, mut outcome) = (!advance.entries().is_empty(), Ok(false));
    node.log.send_if_modified(|log| {
        outcome = log.advance(advance, witnessed.note());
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
        let Ok((outcome, used)) = spawn_blocking(move || (file.append(&update), file)).await else { return };
        file = used;
        if let Err(why) = &outcome {
            if !complained {
                tracing::warn!("it will need the ledger to restart, since it cannot write its log: {why}");
            }
            sleep(DISK_RETRY_PAUSE).await;
        }
        complained = outcome.is_err();
    }
}
