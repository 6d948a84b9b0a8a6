//! The log in memory. Checkpoints keep it short, so the disk is read only at a start.

use std::collections::VecDeque;
use std::io;

use openraft::LogIdOptionExt;

use crate::disk::damaged;
use crate::disk::wal::{Change, Frame};
use crate::raft::{Entry, LogId, weight};

#[derive(Default)]
pub(crate) struct Entries {
    /// Consecutive entries, each with a running total of the weights up to and including its own.
    held: VecDeque<(Entry, u64)>,
    pub purged: Option<LogId>,
    pub committed: Option<LogId>,
}

impl Entries {
    pub fn last(&self) -> Option<LogId> {
        self.held.back().map(|(entry, _)| entry.log_id).or(self.purged)
    }

    /// The entries whose index is `index` or more.
    pub fn since(&self, index: u64) -> impl DoubleEndedIterator<Item = &Entry> {
        self.held.range(self.offset(index)..).map(|(entry, _)| entry)
    }

    /// The weight of the entries whose index is `index` or more.
    pub fn weight_since(&self, index: u64) -> u64 {
        self.held.get(self.offset(index)).map_or(0, |(first, total)| self.total() - total + weight(first))
    }

    /// The last index that can be purged while keeping the newest `keep` bytes.
    pub fn purgeable(&self, keep: u64) -> Option<u64> {
        let count = self.held.partition_point(|(_, total)| self.total() - total >= keep);
        Some(self.held[count.checked_sub(1)?].0.log_id.index)
    }

    pub fn push(&mut self, entry: Entry) {
        self.truncate(entry.log_id.index);
        // Only the installing of a checkpoint leaves a gap, and the checkpoint covers all before it.
        if self.last().next_index() != entry.log_id.index {
            self.held.clear();
        }
        let total = self.total() + weight(&entry);
        self.held.push_back((entry, total));
    }

    pub fn truncate(&mut self, from: u64) {
        self.held.truncate(self.offset(from));
    }

    pub fn purge(&mut self, upto: LogId) {
        self.held.drain(..self.offset(upto.index + 1));
        self.purged = self.purged.max(Some(upto));
    }

    pub fn replay(&mut self, frame: Frame) {
        for change in frame.changes {
            match change {
                Change::Append(entry) => self.push(entry),
                Change::Truncate(from) => self.truncate(from),
            }
        }
        // The mark may have run ahead of the frame's entries.
        self.committed = frame.committed.filter(|id| self.holds(*id)).or(self.committed);
    }

    /// Fails if entries are missing between a checkpoint and the start of the log.
    pub fn check_follows(&self, checkpoint: Option<LogId>) -> io::Result<()> {
        if self.first().is_some_and(|first| first.index > checkpoint.next_index()) {
            return Err(damaged("its log starts after its checkpoint ends"));
        }
        Ok(())
    }

    pub fn holds(&self, id: LogId) -> bool {
        self.since(id.index).next().is_some_and(|entry| entry.log_id == id)
    }

    pub fn first(&self) -> Option<LogId> {
        self.held.front().map(|(entry, _)| entry.log_id)
    }

    fn total(&self) -> u64 {
        self.held.back().map_or(0, |(_, total)| *total)
    }

    fn offset(&self, index: u64) -> usize {
        index.saturating_sub(self.first().map_or(0, |id| id.index)).min(self.held.len() as u64) as usize
    }
}
