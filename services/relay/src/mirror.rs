//! Keeping the relay's copy of the log, and of the blobs that the current offer names. These are all the reads that
//! a front ever gets from a relay, and they follow a timer, whoever is calling.

use std::{
    iter::successors,
    path::PathBuf,
    sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use log_copy::{LogCopy, TileId, TilePath, decode_bundle};
use platform::Clock;
use protocol::{Hash, LogUpdate, Trust, service::RELAY_CHECKPOINT_PATH};
use tlog::Ed25519;
use tokio::{sync::Notify, time::sleep};

use crate::{fronts::Fronts, shown::Shown};

const PARALLEL_FETCHES: usize = 16;
const POLL_EVERY: Duration = Duration::from_millis(250);
/// How long one front may be silent before another is asked too. Views stop after a few seconds with no news.
const LOG_PATIENCE: Duration = Duration::from_millis(400);
const BLOB_PATIENCE: Duration = Duration::from_secs(5);

pub(crate) struct Mirror {
    trust: Arc<Trust>,
    shown: RwLock<Shown>,
    /// Told after each look at the log.
    polled: Notify,
}

impl Mirror {
    /// Starts two tasks on the calling runtime, so that a long download does not hold up the checkpoint.
    pub fn follow(
        fronts: Arc<Fronts>,
        trust: Arc<Trust>,
        simulation: Option<Clock>,
        saved: Option<LogCopy>,
    ) -> Arc<Self> {
        let mut shown = Shown::new(trust.clone(), simulation);
        saved.into_iter().for_each(|log| shown.log = log);
        let mirror = Arc::new(Self { shown: shown.into(), trust, polled: Notify::new() });
        tokio::spawn(mirror.clone().follow_log(fronts.clone()));
        tokio::spawn(mirror.clone().fetch_blobs(fronts));
        mirror
    }

    /// Moves old entries to `folder`. It returns only if some that are there turn out to be damaged.
    pub async fn keep_saving(&self, folder: PathBuf) -> Result<()> {
        let unsaved = || Ok(self.shown().log.to_save()?.map(|log| (log, ())));
        log_copy::keep_saving(folder, unsaved, |saved, ()| _ = self.change().log.shed(&saved)).await
    }

    pub fn shown(&self) -> RwLockReadGuard<'_, Shown> {
        self.shown.read().expect("no writer panics")
    }

    /// The size and witnessed time of the newest checkpoint, once there is one.
    pub fn position(&self) -> Option<(u64, u64)> {
        let log = &self.shown().log;
        (!log.note.is_empty()).then(|| (log.tree.size(), log.catalog.position().time()))
    }

    /// Fronts take turns, since any of them may be behind.
    async fn follow_log(self: Arc<Self>, fronts: Arc<Fronts>) {
        let mut is_failing = false;
        for turn in 0.. {
            let outcome = self.catch_up(&fronts, turn).await;
            if let (Err(why), false) = (&outcome, is_failing) {
                tracing::warn!("cannot follow the log: {why:#}");
            }
            is_failing = outcome.is_err();
            self.polled.notify_one();
            sleep(POLL_EVERY).await;
        }
    }

    async fn catch_up(&self, fronts: &Fronts, turn: usize) -> Result<()> {
        let note = fronts.get(turn, RELAY_CHECKPOINT_PATH, LOG_PATIENCE).await?;
        if note == self.shown().log.note {
            self.change().hear(None, Instant::now());
            return Ok(());
        }
        let checkpoint = String::from_utf8(note.into()).context("a front's checkpoint is not text")?;
        // The witnesses come first, so that a front cannot make us download an endless log.
        let size = self.trust.ledger.verify(&checkpoint, &Ed25519)?.checkpoint().size;
        let position = self.shown().log.catalog.position().clone();
        if size < position.size() {
            return Ok(());
        }
        let mut entries = Vec::new();
        let ids =
            successors(TileId::holding(position.size(), size), |id| TileId::holding(id.range().end, size));
        let fetch = |id| async move {
            (id, fronts.get(turn, &format!("/log/{}", TilePath::Entries(id)), LOG_PATIENCE).await)
        };
        let mut bundles = stream::iter(Vec::from_iter(ids.map(fetch))).buffered(PARALLEL_FETCHES);
        while let Some((id, bundle)) = bundles.next().await {
            let bundle = bundle?;
            let bundle = decode_bundle(&bundle).ok().filter(|bundle| bundle.len() == usize::from(id.width));
            let known = position.size().saturating_sub(id.range().start) as usize;
            let added = &bundle.context("a front's bundle of entries is malformed")?[known..];
            entries.extend(added.iter().copied().map(Bytes::copy_from_slice));
        }
        let news = position.check(LogUpdate { checkpoint, size, entries }, &self.trust.ledger)?;
        self.change().hear(Some(news), Instant::now());
        Ok(())
    }

    async fn fetch_blobs(self: Arc<Self>, fronts: Arc<Fronts>) {
        let mut was_failing = false;
        for turn in 0.. {
            self.polled.notified().await;
            let (wanted, mut is_failing) = (self.shown().wanted(Instant::now()), false);
            for hash in wanted {
                let blob = self.fetch_blob(&fronts, turn, hash).await;
                if let (Err(why), false) = (&blob, was_failing || is_failing) {
                    tracing::warn!("the current offer names blob {}, which we lack: {why:#}", hash.short());
                }
                is_failing |= blob.is_err();
                self.change().fetched(hash, blob.ok(), Instant::now());
            }
            was_failing = is_failing;
        }
    }

    async fn fetch_blob(&self, fronts: &Fronts, turn: usize, hash: Hash) -> Result<Bytes> {
        anyhow::ensure!(self.shown().has_room_for(&hash), "the models on offer are too large; retire some");
        let blob = fronts.get(turn, &format!("/v1/blobs/{hash}"), BLOB_PATIENCE).await?;
        anyhow::ensure!(Hash::of(&blob) == hash, "a front sent other bytes");
        Ok(blob)
    }

    fn change(&self) -> RwLockWriteGuard<'_, Shown> {
        self.shown.write().expect("no writer panics")
    }
}
