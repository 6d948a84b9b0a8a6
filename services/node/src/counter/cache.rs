//! The few values of a kind that were used last, each loaded once however many want it.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use protocol::Hash;
use tokio::sync::OnceCell;

use super::lock;

pub(super) struct Cache<T, const CAPACITY: usize>(Mutex<VecDeque<(Hash, Arc<OnceCell<T>>)>>);

impl<T, const CAPACITY: usize> Default for Cache<T, CAPACITY> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T, const CAPACITY: usize> Cache<T, CAPACITY> {
    /// Where the value called `name` is, or is to be put.
    pub fn cell(&self, name: Hash) -> Arc<OnceCell<T>> {
        let mut cells = lock(&self.0);
        let held = cells.iter().position(|(it, _)| *it == name).and_then(|place| cells.remove(place));
        let cell = held.map(|(_, cell)| cell).unwrap_or_default();
        cells.push_front((name, cell.clone()));
        cells.truncate(CAPACITY);
        cell
    }

    pub fn retain(&self, is_needed: impl Fn(Hash) -> bool) {
        lock(&self.0).retain(|(name, _)| is_needed(*name));
    }
}
