//! The phone, the [`Queue`] in front of it, and the thread that writes the one to the other.
//!
//! **Order.** Changes leave the queue only under the phone's lock. So whoever holds that lock and then
//! [flushes](Store::flush) has a phone that knows everything recorded so far, and whoever erases the queue under it has
//! missed nothing. The phone's lock is always taken before the queue's, and the queue's is never held during I/O.
//!
//! **Timing (P7).** The operator can send the user a link in the middle of a check-in, and time the phone's next request.
//! A write of the resulting warning would hold up that request, so the thread is [paused](Store::pause_writer) for as
//! long as the phone talks to a server, and a flush by another of the app's threads waits too.
//!
//! **Forks.** A child process has a copy of the phone and no writer, and its locks may be held for good. Its parent would overwrite
//! whatever it wrote. So it may not use the store at all.

use std::{
    io, mem, process,
    sync::{
        Arc, Condvar, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread::{self, JoinHandle, ThreadId},
    time::{Duration, Instant},
};

use phone::{Config, Phone, StorageError};

use crate::{
    TallyError,
    folder::Folder,
    queue::Queue,
    schedule::{now, on_since},
};

/// How long the writer waits after a write has failed.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// An app may stay open for days on which it records nothing and has no network.
const NOTE_RUNNING_EVERY: Duration = Duration::from_mins(20);
/// For freeing the changes of a full queue, or putting them back.
const TIDYING_TIME: Duration = Duration::from_millis(25);

/// Dropping it writes what is left in the queue, and closes the phone.
pub(crate) struct Store {
    /// Use [`shared`](Self::shared), which checks the process.
    shared: Arc<Shared>,
    process: u32,
    /// A task asks before each request, and must not wait for the queue to do so.
    is_opted_out: AtomicBool,
    writer: Option<JoinHandle<()>>,
}

/// The writer writes nothing while one of these exists.
pub(crate) struct Pause<'a>(&'a Shared, ThreadId);

struct Shared {
    phone: Mutex<Phone<Folder>>,
    /// Held while waiting for `phone`, so that a thread which takes it again and again cannot keep a check-in waiting.
    turn: Mutex<()>,
    work: Mutex<Work>,
    work_changed: Condvar,
}

/// All that the writer waits on.
struct Work {
    queue: Queue,
    /// The thread of each [`Pause`].
    paused_by: Vec<ThreadId>,
    is_closing: bool,
}

impl Store {
    pub fn open(phone: Phone<Folder>) -> io::Result<Self> {
        let queue = Queue::new(phone.description().clone(), phone.is_opted_out());
        let is_opted_out = phone.is_opted_out().into();
        let work = Mutex::new(Work { queue, paused_by: Vec::new(), is_closing: false });
        let shared = Arc::new(Shared {
            phone: phone.into(),
            turn: Mutex::new(()),
            work,
            work_changed: Condvar::new(),
        });
        let for_writer = shared.clone();
        let writer =
            thread::Builder::new().name("tally-writer".into()).spawn(move || for_writer.keep_writing())?;
        Ok(Self { shared, process: process::id(), is_opted_out, writer: Some(writer) })
    }

    /// Whether this process is a child of the one that opened it. If so, every other call panics, which the bindings throw.
    pub fn is_forked(&self) -> bool {
        process::id() != self.process
    }

    pub fn check_process(&self) {
        assert!(!self.is_forked(), "{}", TallyError::InUse);
    }

    fn shared(&self) -> &Shared {
        self.check_process();
        &self.shared
    }

    /// May wait for a write, or for a step of a check-in.
    pub fn phone(&self) -> MutexGuard<'_, Phone<Folder>> {
        self.shared().phone()
    }

    pub fn is_opted_out(&self) -> bool {
        self.check_process();
        self.is_opted_out.load(SeqCst)
    }

    /// Erases the queue. The caller holds the phone.
    pub fn opt_out(&self) {
        self.is_opted_out.store(true, SeqCst);
        self.with_queue(Queue::opt_out);
    }

    /// The caller holds the phone.
    pub fn opt_in(&self) {
        self.with_queue(Queue::opt_in);
        self.is_opted_out.store(false, SeqCst);
    }

    /// Reads or changes the queue, and wakes the writer. It never waits for the disk. Tasks take this lock too, so the time
    /// that `visit` takes must not depend on anything that the app gave (P7).
    pub fn with_queue<T>(&self, visit: impl FnOnce(&mut Queue) -> T) -> T {
        let result = visit(&mut lock(&self.shared().work).queue);
        self.shared().work_changed.notify_all();
        result
    }

    /// Writes everything that is in the queue now.
    pub fn flush(&self, phone: &mut Phone<Folder>) -> Result<(), StorageError> {
        self.shared().flush(phone)
    }

    #[cfg(test)]
    pub fn flush_some(&self, phone: &mut Phone<Folder>) -> Result<bool, StorageError> {
        self.shared().flush_some(phone)
    }

    /// The same, with writes and a time that do not depend on what is in the queue.
    pub fn flush_in_fixed_time(
        &self,
        phone: &mut Phone<Folder>,
        config: &Config,
    ) -> Result<(), StorageError> {
        let changes = lock(&self.shared().work).queue.take();
        let written = phone.apply_in_fixed_time(&changes);
        lock(&self.shared().work).queue.dropped = phone.dropped_events();
        config.in_fixed_time(TIDYING_TIME, |_| match &written {
            Err(why) if !changes.is_empty() => {
                lock(&self.shared().work).queue.put_back(changes, why.to_string())
            }
            _ => drop(changes),
        });
        written
    }

    /// Returns once everything that is in the queue now has been written, but begins no write while the writer is paused.
    /// Whoever paused it may be waiting for this thread, so after `patience` this gives up, and returns `None`.
    pub fn flush_after_pauses(&self, patience: Duration) -> Option<Result<(), StorageError>> {
        let deadline = Instant::now() + patience;
        let must_wait = |work: &mut Work| work.is_paused() && !work.queue.is_empty();
        loop {
            let left = deadline.checked_duration_since(Instant::now())?;
            drop(self.shared().work_changed.wait_timeout_while(lock(&self.shared().work), left, must_wait));
            if must_wait(&mut lock(&self.shared().work)) {
                continue;
            }
            // Whoever has taken changes from the queue holds this until they are written, or put back.
            let mut phone = self.phone();
            let work = lock(&self.shared().work);
            if work.queue.is_empty() {
                return Some(Ok(()));
            }
            if !work.is_paused() {
                drop(work);
                match self.shared().flush_some(&mut phone) {
                    Ok(false) => {}
                    flushed => return Some(flushed.map(drop)),
                }
            }
        }
    }

    /// A write that has begun is finished, and holds the phone's lock until then.
    pub fn pause_writer(&self) -> Pause<'_> {
        let thread = thread::current().id();
        lock(&self.shared().work).paused_by.push(thread);
        Pause(self.shared(), thread)
    }

    /// Whether the calling thread has paused the writer.
    pub fn is_paused_by_caller(&self) -> bool {
        lock(&self.shared().work).paused_by.contains(&thread::current().id())
    }
}

impl Work {
    fn is_paused(&self) -> bool {
        !self.paused_by.is_empty()
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        if self.is_forked() {
            return mem::forget(self.writer.take());
        }
        lock(&self.shared.work).is_closing = true;
        self.shared.work_changed.notify_all();
        // Waiting for the thread also means that the folder is free when this returns.
        self.writer.take().map(JoinHandle::join);
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        let mut work = lock(&self.0.work);
        if let Some(place) = work.paused_by.iter().position(|thread| *thread == self.1) {
            work.paused_by.swap_remove(place);
        }
        self.0.work_changed.notify_all();
    }
}

impl Shared {
    fn phone(&self) -> MutexGuard<'_, Phone<Folder>> {
        let _turn = lock(&self.turn);
        lock(&self.phone)
    }

    fn flush(&self, phone: &mut Phone<Folder>) -> Result<(), StorageError> {
        while !self.flush_some(phone)? {}
        Ok(())
    }

    /// Returns whether it wrote the whole queue. On a full disk it writes only one block of the change log, since a task
    /// that begins meanwhile waits for it in a fixed time.
    fn flush_some(&self, phone: &mut Phone<Folder>) -> Result<bool, StorageError> {
        let mut changes = lock(&self.work).queue.take();
        if changes.is_empty() {
            return Ok(true);
        }
        let failure = phone.apply(changes.clone()).err();
        let is_full = failure.as_ref().is_some_and(StorageError::is_for_lack_of_room);
        let written = if is_full { phone.apply_first(&changes).unwrap_or(0) } else { 0 };
        lock(&self.work).queue.dropped = phone.dropped_events();
        let Some(why) = failure else { return Ok(true) };
        lock(&self.work).queue.put_back(changes.split_off(written), why.to_string());
        if written > 0 { Ok(false) } else { Err(why) }
    }

    /// Group commit: whatever is recorded during one write goes into the next.
    fn keep_writing(&self) {
        while self.wait_for_work() {
            if self.flush_unless_paused().is_err() {
                drop(
                    self.work_changed
                        .wait_timeout_while(lock(&self.work), RETRY_AFTER, |work| !work.is_closing),
                );
            }
        }
        // Nobody is left to hear of an error. An app that needs to know flushes before it closes.
        self.flush(&mut self.phone()).ok();
    }

    /// Returns false when the store is closing.
    fn wait_for_work(&self) -> bool {
        let is_idle = |work: &mut Work| !work.is_closing && (work.queue.is_empty() || work.is_paused());
        let waited = self.work_changed.wait_timeout_while(lock(&self.work), NOTE_RUNNING_EVERY, is_idle);
        let (work, waited) = waited.unwrap_or_else(PoisonError::into_inner);
        let is_closing = work.is_closing;
        drop(work);
        if waited.timed_out() {
            let mut phone = self.phone();
            if !lock(&self.work).is_paused() {
                phone.note_on(on_since(), now()).ok();
            }
        }
        !is_closing
    }

    fn flush_unless_paused(&self) -> Result<(), StorageError> {
        let mut phone = self.phone();
        // A check-in may have begun while this thread waited for the phone.
        let is_paused = lock(&self.work).is_paused();
        if is_paused { Ok(()) } else { self.flush_some(&mut phone).map(drop) }
    }
}

/// A phone believes only what it has written, so one that panicked is as good as one that crashed.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
