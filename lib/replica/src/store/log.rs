//! The log: read from memory, written through to the disk.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Instant;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use tokio::sync::{Semaphore, oneshot};

use super::entries::Entries;
use super::writer::{self, Pace, Task};
use crate::alarm::Alarm;
use crate::cold_start::RecoveryState;
use crate::disk::wal::Wal;
use crate::ids::NodeId;
use crate::locks::{Mutex, MutexGuard};
use crate::raft::{Entry, LogId, Membership, Types, Vote, weight};

/// Raft waits once this much is queued for a slow disk.
const MAX_UNWRITTEN_BYTES: u32 = 256 << 20;

/// One message to a follower takes no more entries once it is this large.
const MESSAGE_BYTES: u64 = 1 << 20;

/// One machine's log. It outlives the Raft ids that use it.
pub(crate) struct Log {
    entries: Arc<Mutex<Entries>>,
    standing: Mutex<RecoveryState>,
    tasks: mpsc::Sender<Task>,
    unwritten: Arc<Semaphore>,
    pub deleted: Arc<AtomicU64>,
    pace: Arc<Pace>,
}

impl Log {
    pub(super) fn start(wal: Wal, entries: Entries, alarm: Alarm) -> io::Result<Self> {
        let (tasks, queue) = mpsc::channel();
        let pace = Arc::new(Pace { synced: entries.last().next_index().into(), ..Pace::default() });
        let entries = Arc::new(Mutex::new(entries));
        let standing = Mutex::new(wal.standing().clone().after_restart());
        let (shared, deleted, its_pace) = (entries.clone(), wal.deleted.clone(), pace.clone());
        std::thread::Builder::new().name("replica-log".into()).spawn(move || {
            if let Err(error) = writer::run(wal, queue, &its_pace, || shared.lock().committed) {
                alarm.raise(format_args!("writing its log failed ({error})"));
            }
        })?;
        Ok(Self {
            entries,
            standing,
            tasks,
            deleted,
            pace,
            unwritten: Arc::new(Semaphore::new(MAX_UNWRITTEN_BYTES as usize)),
        })
    }

    pub fn entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock()
    }

    /// Since when the disk has been busy with one write, if it is.
    pub fn writing_since(&self) -> Option<Instant> {
        self.pace.pulse.waiting_since()
    }

    /// Whether the group has committed an entry that this disk does not have yet.
    pub fn is_left_behind(&self) -> bool {
        self.entries().committed.next_index() > self.pace.synced.load(Ordering::Relaxed)
    }

    pub fn standing(&self) -> RecoveryState {
        self.standing.lock().clone()
    }

    /// Durable after everything appended so far, and before anything acknowledged later.
    pub fn amend_standing(&self, amend: impl FnOnce(&mut RecoveryState)) {
        let mut standing = self.standing.lock();
        let before = standing.clone();
        amend(&mut standing);
        if *standing != before {
            // If the writer has failed, the alarm is raised and the next flush says so.
            _ = self.send(Task::SetStanding(standing.clone()));
        }
    }

    /// Changes nothing, but returns only once the disk has synced a write.
    pub async fn rewrite_standing(&self) -> io::Result<()> {
        // The lock keeps it in order with any amendment.
        self.send(Task::SetStanding(self.standing.lock().clone()))?;
        self.flush().await
    }

    /// A disk that holds its own id's admission holds all that was committed before it.
    pub fn note_membership(&self, me: NodeId, membership: &Membership) {
        if membership.get_node(&me).is_some() {
            self.amend_standing(|standing| standing.whole = true);
        }
    }

    /// Readable on return, and durable later.
    pub async fn append(&self, me: NodeId, entries: Vec<Entry>) -> io::Result<()> {
        let bytes = entries.iter().map(weight).sum::<u64>().min(MAX_UNWRITTEN_BYTES.into()) as u32;
        let permit = self.unwritten.clone().acquire_many_owned(bytes).await.map_err(io::Error::other)?;
        self.send(Task::Append(entries.clone(), permit))?;
        for entry in entries {
            if let EntryPayload::Membership(membership) = &entry.payload {
                self.note_membership(me, membership);
            }
            self.entries().push(entry);
        }
        Ok(())
    }

    /// Ends the newest segment, so that it can be purged, and deletes those that were. Returns how many entries there have been.
    pub(super) fn start_a_new_file(&self) -> io::Result<u64> {
        self.send(Task::StartANewFile)?;
        Ok(self.entries().last().next_index())
    }

    /// Gives up the segments that hold only entries which were purged while they were the newest.
    pub(super) fn purge_again(&self) -> io::Result<()> {
        self.entries().purged.map_or(Ok(()), |purged| self.send(Task::Purge(purged.index)))
    }

    /// Returns once everything so far is durable.
    pub async fn flush(&self) -> io::Result<()> {
        self.ask(Task::Flush).await
    }

    pub(super) async fn close(&self) -> io::Result<()> {
        self.ask(Task::Close).await
    }

    /// Brings the log into line with a durable checkpoint, which a crash may have left ahead of it.
    pub(super) fn rest_on(&self, checkpoint: Option<LogId>) -> io::Result<()> {
        let mut entries = self.entries();
        let first = entries.first();
        let Some(checkpoint) = checkpoint else { return Ok(()) };
        if first.is_some_and(|first| first.index <= checkpoint.index) && !entries.holds(checkpoint) {
            // The checkpoint is committed, so it covers whatever of this log was.
            entries.truncate(0);
            self.send(Task::Truncate(0))?;
        }
        // Entries below the checkpoint are kept for followers that are a little behind.
        let oldest = entries.first().filter(|first| first.index <= checkpoint.index);
        if entries.purged.is_none() || oldest.is_none() {
            entries.purge(oldest.unwrap_or(checkpoint));
        }
        Ok(())
    }

    async fn ask(&self, task: fn(oneshot::Sender<()>) -> Task) -> io::Result<()> {
        let (done, answer) = oneshot::channel();
        self.send(task(done))?;
        answer.await.map_err(|_| stopped())
    }

    fn send(&self, task: Task) -> io::Result<()> {
        self.tasks.send(task).map_err(|_| stopped())
    }
}

fn stopped() -> io::Error {
    io::Error::other("the log can no longer be written")
}

/// The log as one Raft id sees it.
#[derive(Clone)]
pub(crate) struct RaftLog {
    log: Arc<Log>,
    me: NodeId,
    /// Never written to disk: the id dies with the process, so nobody can resume its vote.
    vote: Arc<Mutex<Vote>>,
    on_vote: Arc<dyn Fn(&Vote) + Send + Sync>,
}

impl RaftLog {
    pub fn new(
        log: Arc<Log>,
        me: NodeId,
        vote: Vote,
        on_vote: impl Fn(&Vote) + Send + Sync + 'static,
    ) -> Self {
        Self { log, me, vote: Arc::new(Mutex::new(vote)), on_vote: Arc::new(on_vote) }
    }
}

impl RaftLogReader<Types> for RaftLog {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(start) => *start,
            Bound::Excluded(before) => before + 1,
            Bound::Unbounded => 0,
        };
        Ok(self
            .log
            .entries()
            .since(start)
            .take_while(|entry| range.contains(&entry.log_id.index))
            .cloned()
            .collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let room = bytes < MESSAGE_BYTES;
            bytes += weight(entry);
            room && entry.log_id.index < end
        };
        Ok(self.log.entries().since(start).take_while(fits).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(Some(*self.vote.lock()))
    }
}

impl RaftLogStorage<Types> for RaftLog {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let entries = self.log.entries();
        Ok(LogState { last_purged_log_id: entries.purged, last_log_id: entries.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        *self.vote.lock() = *vote;
        (self.on_vote)(vote);
        Ok(())
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.log.entries().committed = committed;
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.log.append(self.me, entries.into_iter().collect()).await?;
        self.log.send(Task::Acknowledge(callback))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.log.entries().truncate(last.next_index());
        self.log.send(Task::Truncate(last.next_index()))
    }

    /// A checkpoint from the leader is durable before Raft hears of it, so this never drops more
    /// than the disk can do without (F3).
    async fn purge(&mut self, upto: LogId) -> io::Result<()> {
        self.log.entries().purge(upto);
        self.log.send(Task::Purge(upto.index))
    }
}
