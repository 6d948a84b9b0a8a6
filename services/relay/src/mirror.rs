//! Keeping the relay's copy of the log, and of the blobs that the current offer names. These are all the reads that
//! a front ever gets from a relay, and they follow a timer, whoever is calling.

use std::{
    sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use log_copy::{TilePath, decode_bundle};
use platform::Clock;
use protocol::{Hash, LogUpdate, Trust, service::RELAY_CHECKPOINT_PATH};
use tlog::{Ed25519, TileId};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    fronts::{Fronts, Patience},
    shown::Shown,
};

const POLL_EVERY: Duration = Duration::from_millis(250);
/// How long one front may be silent before another is asked too. Views stop after a few seconds with no news.
const LOG_PATIENCE: Patience = Patience {
    with_silence: Duration::from_millis(400),
    with_progress: Duration::from_secs(1),
    is_download: false,
};
const BLOB_PATIENCE: Patience = Patience {
    with_silence: Duration::from_secs(5),
    with_progress: Duration::from_secs(60),
    is_download: true,
};
/// The longest that models hold an offer up. Their downloads go on.
const MODELS_AWAITED_FOR: Duration = Duration::from_secs(30);

pub(crate) struct Mirror {
    trust: Arc<Trust>,
    shown: RwLock<Shown>,
    /// Told after each look at the log.
    polled: watch::Sender<()>,
}

impl Mirror {
    /// Starts three tasks on the calling runtime, so that no download holds up the checkpoint, and no model a list.
    pub fn follow(fronts: Arc<Fronts>, trust: Arc<Trust>, simulation: Option<Clock>) -> Arc<Self> {
        let mirror = Arc::new(Self {
            shown: Shown::new(trust.clone(), simulation).into(),
            trust,
            polled: watch::Sender::default(),
        });
        tokio::spawn(mirror.clone().follow_log(fronts.clone()));
        tokio::spawn(mirror.clone().fetch_blobs(fronts.clone(), |shown, _| shown.wanted_lists()));
        tokio::spawn(mirror.clone().fetch_blobs(fronts, Shown::wanted_models));
        mirror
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
            self.polled.send_replace(());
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
        while let Some(id) = TileId::holding(position.size() + entries.len() as u64, size) {
            let bundle = fronts.get(turn, &format!("/log/{}", TilePath::Entries(id)), LOG_PATIENCE).await?;
            let bundle = decode_bundle(&bundle).ok().filter(|bundle| bundle.len() == usize::from(id.width));
            let known = position.size().saturating_sub(id.range().start) as usize;
            let added = &bundle.context("a front's bundle of entries is malformed")?[known..];
            entries.extend(added.iter().copied().map(Bytes::copy_from_slice));
        }
        let news = position.check(LogUpdate { checkpoint, size, entries }, &self.trust.ledger)?;
        self.change().hear(Some(news), Instant::now());
        Ok(())
    }

    async fn fetch_blobs(self: Arc<Self>, fronts: Arc<Fronts>, wanted: fn(&Shown, Instant) -> Vec<Hash>) {
        let (mut polls, mut was_failing) = (self.polled.subscribe(), false);
        for turn in 0.. {
            _ = polls.changed().await;
            let wanted = wanted(&self.shown(), Instant::now());
            let mut fetching = std::pin::pin!(self.fetch_each(&fronts, turn, wanted, was_failing));
            was_failing = loop {
                match timeout(MODELS_AWAITED_FOR, &mut fetching).await {
                    Ok(is_failing) => break is_failing,
                    Err(_) => self.change().stop_awaiting_models(Instant::now()),
                }
            };
        }
    }

    /// Returns whether any could not be had.
    async fn fetch_each(&self, fronts: &Fronts, turn: usize, wanted: Vec<Hash>, was_failing: bool) -> bool {
        let mut is_failing = false;
        for hash in wanted {
            let blob = self.fetch_blob(fronts, turn, hash).await;
            if let (Err(why), false) = (&blob, was_failing || is_failing) {
                tracing::warn!("the current offer names blob {}, which we lack: {why:#}", hash.short());
            }
            is_failing |= blob.is_err();
            self.change().fetched(hash, blob.ok(), Instant::now());
        }
        is_failing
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
