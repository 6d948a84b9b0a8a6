//! What the app has recorded and the disk does not hold yet. No I/O, so a call here never waits for long.

use std::collections::BTreeMap;

use phone::{Change, Columns};

/// The most changes that wait in memory. A queue gets this long only if the disk fails or a check-in is stalled.
pub(crate) const MAX_QUEUED: usize = 10_000;
/// The most different messages that are counted apart.
const MAX_MESSAGES: usize = 100;

/// Something that went wrong while the app recorded, and how often. It follows from what the user saw, so use it in
/// tests and debug screens, and **never send it anywhere**.
#[derive(uniffi::Record)]
pub struct RecordingError {
    /// What became of the rows.
    pub kind: RecordingErrorKind,
    /// What was wrong. It names tables and columns, and never repeats a value.
    pub message: String,
    /// How many times, since the folder was opened.
    pub count: u64,
}

/// What became of a row that could not be recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, uniffi::Enum)]
pub enum RecordingErrorKind {
    /// The schema does not allow the row, so it was kept without its wrong columns, or dropped if there is no such
    /// table. This is a mistake in the app, or the app is too old for its model.
    Refused,
    /// Too many rows were waiting for the disk, so it was dropped.
    QueueFull,
    /// A write failed. Its rows are still in memory, and will be written again.
    WriteFailed,
    /// The phone held as many different rows as it can, so the oldest was dropped.
    StoreFull,
    /// It was recorded in a child of the process that opened the folder, so it was dropped.
    Forked,
}

/// The changes that wait, and the little that recording must know of the phone. That is copied here because the phone
/// itself is locked while it writes.
#[derive(Default)]
pub(crate) struct Queue {
    /// Oldest first.
    changes: Vec<Change>,
    /// The phone's description, as it will be once every change is written.
    description: Columns,
    is_opted_out: bool,
    /// How many events the phone has dropped.
    pub dropped: u64,
    errors: BTreeMap<(RecordingErrorKind, String), u64>,
}

impl Queue {
    pub fn new(description: Columns, is_opted_out: bool) -> Self {
        Self { description, is_opted_out, ..Self::default() }
    }

    pub fn description(&self) -> &Columns {
        &self.description
    }

    pub fn is_opted_out(&self) -> bool {
        self.is_opted_out
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn push(&mut self, change: Change) {
        if self.is_opted_out {
            return;
        }
        if let Change::Describe(columns) = &change {
            // A description is never dropped, or check-ins would go on giving the old one. It replaces one that
            // nothing has followed, so it takes at most one place beyond the limit.
            self.changes.pop_if(|last| matches!(last, Change::Describe(_)));
            self.description = columns.clone();
        } else if self.changes.len() >= MAX_QUEUED {
            let message = format!("{MAX_QUEUED} rows were waiting for the disk already");
            return self.count_error(RecordingErrorKind::QueueFull, message);
        }
        self.changes.push(change);
    }

    /// Takes every change, for a write.
    pub fn take(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    /// Returns the changes of a write that failed to their place, ahead of any that were recorded meanwhile.
    pub fn put_back(&mut self, changes: Vec<Change>, why: String) {
        let later = std::mem::replace(&mut self.changes, changes);
        later.into_iter().for_each(|change| self.push(change));
        self.count_error(RecordingErrorKind::WriteFailed, why);
    }

    /// Erases everything, the errors too, and takes nothing more until [`opt_in`](Self::opt_in).
    pub fn opt_out(&mut self) {
        *self = Self::new(Columns::default(), true);
    }

    pub fn opt_in(&mut self) {
        self.is_opted_out = false;
    }

    pub fn count_error(&mut self, kind: RecordingErrorKind, message: String) {
        let mut key = (kind, message);
        if self.errors.len() >= MAX_MESSAGES && !self.errors.contains_key(&key) {
            key.1 = "errors with other messages".into();
        }
        *self.errors.entry(key).or_default() += 1;
    }

    pub fn errors(&self) -> Vec<RecordingError> {
        let dropped = (
            RecordingErrorKind::StoreFull,
            "the phone had no room for more rows, and dropped its oldest".into(),
        );
        let errors = self.errors.iter().chain([(&dropped, &self.dropped)]).filter(|(_, count)| **count > 0);
        let error = |((kind, message), count): (&(_, String), &_)| RecordingError {
            kind: *kind,
            message: message.clone(),
            count: *count,
        };
        errors.map(error).collect()
    }
}
