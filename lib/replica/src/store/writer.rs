//! The thread that writes the log. Whatever queues up during one fsync shares the next.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use openraft::storage::IOFlushed;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::cold_start::RecoveryState;
use crate::disk::pulse::Pulse;
use crate::disk::wal::{Change, Frame, Wal};
use crate::raft::{Entry, LogId, Types, weight};

/// A frame takes no more tasks once it is this large.
const FRAME_BYTES: u64 = 4 << 20;

/// After this long without work, the writer adds a frame with no entries. That records how far the
/// log is committed, and keeps later damage to the last real frame from passing for a torn write.
const IDLE: Duration = Duration::from_millis(100);

pub(super) enum Task {
    /// The permit is the entries' share of the queue.
    Append(Vec<Entry>, OwnedSemaphorePermit),
    Truncate(u64),
    Purge(u64),
    StartANewFile,
    SetStanding(RecoveryState),
    /// Tells Raft once all before it is durable.
    Acknowledge(IOFlushed<Types>),
    /// Answers once all before it is durable.
    Flush(oneshot::Sender<()>),
    /// Answers once the thread has let go of the files.
    Close(oneshot::Sender<()>),
}

/// How the writer is getting on.
#[derive(Default)]
pub(crate) struct Pace {
    pub pulse: Arc<Pulse>,
    /// One more than the index of the last entry that it synced.
    pub synced: AtomicU64,
}

/// Runs until the log is closed or dropped, or a write fails. Nothing is acknowledged after a failure.
pub(super) fn run(
    mut wal: Wal,
    tasks: Receiver<Task>,
    pace: &Pace,
    committed: impl Fn() -> Option<LogId>,
) -> io::Result<()> {
    let (mut recorded, mut ends_in_changes) = (None, true);
    pace.pulse.follow_this_thread();
    loop {
        pace.pulse.set_busy(false);
        let first = match tasks.recv_timeout(IDLE) {
            Ok(task) => Some(task),
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        };
        pace.pulse.set_busy(true);
        let idle = first.is_none();
        let mut frame = Frame { changes: Vec::new(), committed: committed() };
        let (mut bytes, mut permits, mut afterwards) = (0, Vec::new(), Vec::new());
        for task in first.into_iter().chain(tasks.try_iter()) {
            match task {
                Task::Append(entries, permit) => {
                    bytes += entries.iter().map(weight).sum::<u64>();
                    frame.changes.extend(entries.into_iter().map(Change::Append));
                    permits.push(permit);
                }
                Task::Truncate(from) => frame.changes.push(Change::Truncate(from)),
                other => afterwards.push(other),
            }
            if bytes >= FRAME_BYTES {
                break;
            }
        }

        if !frame.changes.is_empty() || idle && (ends_in_changes || frame.committed != recorded) {
            wal.append(&frame)?;
            if let Some(Change::Append(last)) = frame.changes.last() {
                pace.synced.store(last.log_id.index + 1, Ordering::Relaxed);
            }
            (recorded, ends_in_changes) = (frame.committed, !frame.changes.is_empty());
        }
        for task in afterwards {
            match task {
                Task::Append(..) | Task::Truncate(_) => {}
                Task::Purge(index) => wal.purge(index)?,
                Task::StartANewFile => wal.start_a_new_file()?,
                Task::SetStanding(standing) => wal.set_standing(standing)?,
                Task::Acknowledge(callback) => callback.io_completed(Ok(())),
                Task::Flush(done) => _ = done.send(()),
                Task::Close(done) => {
                    drop(wal);
                    pace.pulse.set_busy(false);
                    _ = done.send(());
                    return Ok(());
                }
            }
        }
    }
}
