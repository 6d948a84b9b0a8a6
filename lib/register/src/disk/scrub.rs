//! Reading a keeper's file slowly while it runs, so that rot is mended while memory or the other keepers still have what it took.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tokio::{sync::watch, task::spawn_blocking, time::sleep};

use super::{Disk, FRAME_HEADER_BYTES, Frames, HEADER_BYTES, VERSION, parse_header};

const PAUSE_BETWEEN_PASSES: Duration = Duration::from_secs(600);
/// It reads about this much, and then pauses.
const STEP_BYTES: u64 = 1 << 20;
const PAUSE_BETWEEN_STEPS: Duration = Duration::from_secs(1);

/// The part of one file that has been synced, and so must be whole.
#[derive(Clone)]
pub(crate) struct Synced {
    file: Arc<Frames>,
    length: u64,
}

impl Disk {
    pub(crate) fn synced(&self) -> Synced {
        Synced { file: self.archives.file.clone(), length: self.length }
    }

    /// Whether [`keep_scrubbing`] has found it damaged.
    pub(crate) fn has_rotted(&self) -> bool {
        self.archives.file.has_rotted.load(Relaxed)
    }
}

/// Reads the file that is `in_use` again and again. While that [has rotted](Disk::has_rotted), it keeps calling `remind`.
pub(crate) async fn keep_scrubbing(in_use: &watch::Sender<Option<Synced>>, remind: impl Fn()) -> Infallible {
    loop {
        sleep(PAUSE_BETWEEN_PASSES).await;
        let Some(synced) = in_use.borrow().clone() else { continue };
        let is_in_use = || in_use.borrow().as_ref().is_some_and(|now| Arc::ptr_eq(&now.file, &synced.file));
        let mut next = Some(0);
        while is_in_use() && next != Some(synced.length) {
            match next {
                Some(from) => {
                    let synced = synced.clone();
                    next = spawn_blocking(move || synced.read_on(from)).await.ok().flatten();
                }
                None => {
                    if !synced.file.has_rotted.swap(true, Relaxed) {
                        tracing::warn!("the file of the registers is damaged, and is written anew");
                    }
                    remind();
                }
            }
            sleep(PAUSE_BETWEEN_STEPS).await;
        }
    }
}

impl Synced {
    /// Checks one step's frames, and says where the next begins. `None` if any is damaged, or cannot be read.
    fn read_on(&self, from: u64) -> Option<u64> {
        let header = self.file.source.read(0, HEADER_BYTES as u64).ok()?;
        parse_header(&header).filter(|found| *found == (VERSION, self.file.salt))?;
        let mut at = from.max(HEADER_BYTES as u64);
        while at < self.length.min(from + STEP_BYTES) {
            at += (FRAME_HEADER_BYTES + self.file.read(at).ok()??.len()) as u64;
        }
        Some(at)
    }
}
