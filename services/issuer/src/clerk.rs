//! The one thread that writes the registers. It does a group commit: one sync for all the requests that came during
//! the last.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use id_table::{Fingerprint, Use};
use platform::{DataFolder, RegisterName, Seed};
use protocol::Day;
use tokio::sync::{mpsc, oneshot, watch};

use crate::{
    copies::{Commit, Copies},
    register::Register,
};

/// Requests that may wait for the disk.
const MAX_WAITING: usize = 4096;
/// The least time from one sync to the next. On a fast disk nearly every request would otherwise have its own.
const PACE: Duration = Duration::from_millis(20);
/// As for a replica. By then every request that waits for the write has been refused.
const HANGS_AFTER: Duration = Duration::from_secs(10);

/// The way to the clerk.
#[derive(Clone)]
pub struct Clerk {
    errands: mpsc::Sender<Errand>,
    copies: Arc<Copies>,
    writing_since: watch::Receiver<Option<Instant>>,
}

/// The clerk's own side.
pub struct Desk {
    folder: DataFolder,
    copies: Arc<Copies>,
    /// Names the files that it writes until its next pause, in which they may be cut.
    writer: u64,
    errands: mpsc::Receiver<Errand>,
    registers: BTreeMap<Day, Register>,
    /// Earlier registers are gone, so nobody can say who has had a token.
    first_day: Day,
    writing_since: watch::Sender<Option<Instant>>,
}

/// What the register knew of a request, and the [check](Register::check_of) that it holds for that account.
pub type Known = (Use, Option<[u8; 5]>);

enum Errand {
    /// The answer comes with the commit that it rests on.
    Enter(Day, Fingerprint, oneshot::Sender<(Known, Commit)>),
    ForgetBefore(Day),
    Pause,
}

impl Clerk {
    /// Nothing happens until the desk is [put to work](Desk::work).
    pub fn new(folder: DataFolder, copies: Arc<Copies>) -> (Self, Desk) {
        let (sender, errands) = mpsc::channel(MAX_WAITING);
        let writing_since = watch::Sender::new(None);
        (
            Self { errands: sender, copies: copies.clone(), writing_since: writing_since.subscribe() },
            Desk {
                folder,
                copies,
                writer: 0,
                errands,
                registers: BTreeMap::new(),
                first_day: Day(0),
                writing_since,
            },
        )
    }

    /// Answers once the account's line is on our disk, and [the copies hold it](Copies::hold). After `None` it may or may not
    /// be: ask again.
    pub async fn enter(&self, run: Day, request: Fingerprint) -> Option<Known> {
        if self.is_shut_out() {
            return None;
        }
        let (known, commit) = self.enter_here(run, request).await?;
        // Commit point. Crash earlier: nothing was signed. Crash later: the same requests are signed again.
        self.copies.hold(commit).await.then_some(known)
    }

    /// See [`Copies::are_kept`].
    pub fn can_record(&self) -> bool {
        self.copies.are_kept() && !self.is_shut_out()
    }

    /// See [`Copies::is_shut_out`].
    pub fn is_shut_out(&self) -> bool {
        self.copies.is_shut_out()
    }

    /// Whether a write has not ended for seconds.
    pub fn disk_hangs(&self) -> bool {
        self.writing_since.borrow().is_some_and(|since| since.elapsed() > HANGS_AFTER)
    }

    async fn enter_here(&self, run: Day, request: Fingerprint) -> Option<(Known, Commit)> {
        let (reply, answer) = oneshot::channel();
        self.errands.try_send(Errand::Enter(run, request, reply)).ok()?;
        answer.await.ok()
    }

    /// Does nothing while the desk is swamped, so it must be called again and again.
    pub fn forget_before(&self, day: Day) {
        _ = self.errands.try_send(Errand::ForgetBefore(day));
    }

    /// Ends the desk's [work](Desk::work). Later requests wait until it is put to work again.
    pub async fn pause(&self) {
        _ = self.errands.send(Errand::Pause).await;
    }
}

impl Desk {
    /// Blocks until it is paused, or every [`Clerk`] is dropped. After a failed write nobody knows what the disk holds, so it stops.
    pub fn work(mut self) -> Result<Self> {
        // The files may have gained other issuers' lines during a pause, even for runs that are over.
        self.registers.clear();
        self.writer = u64::from_le_bytes(*Seed::generate().bytes().first_chunk().expect("a seed is longer"));
        self.copies.files.forget_before(self.first_day.0)?;
        let (mut errands, mut is_paused) = (Vec::new(), false);
        while !is_paused && self.errands.blocking_recv_many(&mut errands, MAX_WAITING) > 0 {
            is_paused = errands.iter().any(|errand| matches!(errand, Errand::Pause));
            let began = Instant::now();
            self.writing_since.send_replace(Some(began));
            self.run(errands.drain(..)).with_context(|| {
                format!(
                    "cannot record tokens in {}; mend or clear its disk, and the ledger will refill it",
                    self.folder.path().display()
                )
            })?;
            self.writing_since.send_replace(None);
            thread::sleep(PACE.saturating_sub(began.elapsed()));
        }
        Ok(self)
    }

    fn run(&mut self, errands: impl Iterator<Item = Errand>) -> io::Result<()> {
        let (mut answers, mut first_day) = (Vec::new(), self.first_day);
        for errand in errands {
            match errand {
                Errand::Enter(run, ..) if run < self.first_day => {}
                Errand::Enter(run, request, reply) => {
                    let register = self.register(run)?;
                    answers.push((run, reply, (register.enter(request), register.check_of(request))))
                }
                Errand::ForgetBefore(day) => first_day = first_day.max(day),
                Errand::Pause => {}
            }
        }
        self.registers.values_mut().try_for_each(|register| register.commit(&self.copies.files))?;
        if first_day > self.first_day {
            self.first_day = first_day;
            self.registers.retain(|day, _| *day >= first_day);
            self.copies.files.forget_before(first_day.0)?;
        }
        // A run that was dropped just now will not be copied, so nothing may be signed for it.
        answers.retain(|(run, ..)| *run >= first_day);
        let commit = self.copies.announce(first_day);
        answers.into_iter().for_each(|(_, reply, before)| _ = reply.send((before, commit)));
        Ok(())
    }

    fn register(&mut self, day: Day) -> io::Result<&mut Register> {
        let own_file = RegisterName { day: day.0, writer: self.writer };
        Ok(match self.registers.entry(day) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(place) => place.insert(Register::open(&self.copies.files, own_file)?),
        })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use futures_util::future::join_all;

    use super::*;

    /// It has no ledger, so only its own disk is waited for.
    pub fn with_idle_desk(folder: &tempfile::TempDir) -> (Clerk, Desk) {
        let nobody = transport::Replicas::new(transport::Client::plain(), Vec::new());
        let copies = Copies::new(
            platform::IssuanceLog::open(folder.path()).unwrap(),
            &nobody,
            Vec::new(),
            &crate::tags::Tags::new(&[], &[], None),
            0,
        );
        Clerk::new(DataFolder::claim(folder, "test").unwrap(), copies.into())
    }

    fn clerk(folder: &tempfile::TempDir) -> Clerk {
        let (clerk, desk) = with_idle_desk(folder);
        std::thread::spawn(|| desk.work());
        clerk
    }

    async fn enter(clerk: &Clerk, day: u32, request: Fingerprint) -> Option<Use> {
        Some(clerk.enter_here(Day(day), request).await?.0.0)
    }

    #[tokio::test]
    async fn of_an_accounts_requests_in_one_sync_only_one_is_granted() {
        let folder = tempfile::tempdir().unwrap();
        let clerk = clerk(&folder);
        let ask = |request| enter(&clerk, 5, Fingerprint { name: [1; 8], check: [request; 6] });
        let answers = join_all((1..=200).map(ask)).await;
        assert_eq!(answers[0], Some(Use::First));
        assert!(answers[1..].iter().all(|answer| *answer == Some(Use::Second)));
    }

    #[tokio::test]
    async fn a_forgotten_day_leaves_no_file_and_grants_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let (clerk, line) = (clerk(&folder), Fingerprint { name: [1; 8], check: [1; 6] });
        for day in [4, 5] {
            assert_eq!(enter(&clerk, day, line).await, Some(Use::First));
        }
        clerk.forget_before(Day(5));
        assert_eq!(enter(&clerk, 5, line).await, Some(Use::Retry));
        assert_eq!(enter(&clerk, 4, line).await, None);
        let on_disk = platform::IssuanceLog::open(folder.path()).unwrap().lengths();
        assert!(on_disk.keys().map(|name| name.day).eq([5]));
    }
}
