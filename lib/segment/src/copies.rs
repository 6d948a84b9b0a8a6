//! Putting one batch on several stores.

use std::collections::BTreeSet;

use bytes::Bytes;
use register::Vote;

use crate::{
    Batch, BatchName, Call, NodeId, Purpose, Request,
    call::{Attempt, Part, end_attempt, next_due},
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Copies {
    pub name: BatchName,
    pub tip: Vote,
    pub bytes: Bytes,
    purpose: Purpose,
    attempts: Vec<(NodeId, Attempt)>,
}

impl Copies {
    pub fn new(batch: &Batch, purpose: Purpose, stores: impl IntoIterator<Item = NodeId>) -> Self {
        let attempts = stores.into_iter().map(|store| (store, Attempt::Due)).collect();
        Self { name: batch.name(), tip: batch.tip(), bytes: batch.bytes().clone(), purpose, attempts }
    }

    pub fn next_call(&mut self, from: Part, has_room: impl Fn(NodeId) -> bool) -> Option<Call> {
        let (store, is_retry) = next_due(self.attempts.iter_mut().filter(|it| has_room(it.0)))?;
        Some(from.call(Request::Put(store, self.name, self.bytes.clone(), self.purpose), is_retry))
    }

    pub fn on_put(&mut self, store: NodeId, name: BatchName, is_synced: bool) {
        if name == self.name {
            end_attempt(&mut self.attempts, store, is_synced);
        }
    }

    /// Has each holder confirm it anew. Returns the other stores, whose next answers may be to earlier puts.
    pub fn put_again(&mut self) -> BTreeSet<NodeId> {
        let others = self.attempts.iter().filter(|it| it.1 != Attempt::Done).map(|it| it.0).collect();
        self.attempts.iter_mut().filter(|it| it.1 == Attempt::Done).for_each(|it| it.1 = Attempt::Due);
        others
    }

    pub fn excuse(&mut self, store: NodeId) {
        self.attempts.retain(|it| it.0 != store);
    }

    /// The stores that have synced it.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.attempts.iter().filter(|it| it.1 == Attempt::Done).map(|it| it.0)
    }

    pub fn is_awaited(&self) -> bool {
        self.attempts.iter().any(|it| it.1.is_awaited())
    }
}
