//! This proposer's copy of the committed state, which all its tasks share.

use std::sync::{
    RwLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tokio::sync::watch;
use transport::Callers;

use super::state::State;
use crate::errors::Unavailable;

pub(crate) struct LocalLog {
    /// What this proposer knows to be committed.
    copy: RwLock<State>,
    /// They refuse a token from the moment that the copy revokes it.
    callers: Callers,
    has_been_in_touch: AtomicBool,
    /// Counts the changes to `copy`, and the [announcements](Self::announce).
    version: watch::Sender<u64>,
}

impl LocalLog {
    pub fn new(copy: State, callers: Callers) -> Self {
        let log =
            Self { copy: copy.into(), callers, has_been_in_touch: false.into(), version: Default::default() };
        // Its disk may already have revocations.
        log.change_copy(|_| ());
        log
    }

    /// Looks at the committed state, which may be a moment behind.
    pub fn read<T>(&self, look: impl FnOnce(&State) -> T) -> Result<T, Unavailable> {
        self.has_been_in_touch.load(Relaxed).then(|| self.read_copy(look)).ok_or(Unavailable::CatchingUp)
    }

    /// Waits until `look` finds something in the committed state. It looks again after each change.
    pub async fn wait_for<T>(&self, look: impl FnMut(&State) -> Option<T>) -> Result<T, Unavailable> {
        self.read(|_| ())?;
        Ok(self.wait_for_copy(look).await)
    }

    /// As [`read`](Self::read), even if the state is only what an old disk had.
    pub fn read_copy<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        look(&self.copy.read().expect("no writer panics"))
    }

    /// The same for [`wait_for`](Self::wait_for).
    pub async fn wait_for_copy<T>(&self, mut look: impl FnMut(&State) -> Option<T>) -> T {
        let mut versions = self.versions();
        loop {
            if let Some(found) = self.read_copy(&mut look) {
                return found;
            }
            versions.changed().await.expect("we hold the sender");
        }
    }

    /// Only for what is known to be committed.
    pub fn change_copy<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut copy = self.copy.write().expect("no writer panics");
        let result = change(&mut copy);
        self.callers.revoke(|hash| copy.config.current().revoked.contains(&hash));
        drop(copy);
        self.announce();
        result
    }

    pub fn versions(&self) -> watch::Receiver<u64> {
        self.version.subscribe()
    }

    /// Wakes all who wait for the copy, so that they look again.
    pub fn announce(&self) {
        self.version.send_modify(|version| *version += 1);
    }

    /// The copy has been as new as any other, so it may be [read](Self::read) from now on.
    pub fn note_in_touch(&self) {
        self.has_been_in_touch.store(true, Relaxed);
    }
}
