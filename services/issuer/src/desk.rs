//! The one task that reads and writes the register at the keepers.
//!
//! **Invariant.** A request is answered only once its line is committed, and on the holder's own disk. Whoever takes the register
//! over finds every committed line, and gives that account no other. No timeout plays a part in that.
//!
//! Each ballot begins with a snapshot, which replaces the list that was taken over, and says at least as much. So the holder keeps
//! the list short by moving lines to the [`Archive`], and then taking over from itself.
//!
//! The others are standbys. They copy what is committed, forward their requests, and take over when the votes stand still. Every
//! issuer also takes over once after its start, since its own disk may have lines that the keepers have lost.

use std::{convert::Infallible, future::pending, mem::take, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use id_table::{Fingerprint, Use};
use protocol::Hash;
use register::{Caller, Driver, Keepers, Leader, Machine, Name, ProcessId, Read, TakeOver};
use tokio::{
    select,
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout},
};
use transport::Client;

use crate::{
    Contents,
    archive::Archive,
    clerk::{Clerk, Errand, MAX_WAITING, Standing, forward},
    import::OldCopies,
    journal::{Journal, contents_in, unusable},
};

/// The least time from one commit to the next. Each costs a sync on five disks, and phones ask days before they need the answer.
const PACE: Duration = Duration::from_millis(100);
/// An idle holder commits an empty entry this often. That shows standbys that it works, and refills keepers that were wiped.
const HEARTBEAT: Duration = Duration::from_secs(1);
const READ_EVERY: Duration = Duration::from_millis(500);
/// A standby takes over after so many reads that show nothing new, which makes 3 s.
const SILENT_READS: u32 = 6;
const REPORT_AFTER: Duration = Duration::from_secs(5);
/// About what an entry takes of a keeper's memory, besides its bytes.
const ENTRY_OVERHEAD: u64 = 128;
/// While no quorum takes chunks, new accounts are refused once the register itself has so many lines.
const MAX_LINES: usize = 1 << 20;
/// How many characters of a keeper's error are shown.
const MAX_QUOTED: usize = 200;
const LACKS_KEEPERS: &str = "a quorum of the keepers, which hold its register";
const LACKS_REGISTER: &str = "its register, which another issuer has taken over: stop one of the two, or name each in the other's `peers`";

/// Whom a desk deals with.
pub struct Setup {
    pub keepers: Keepers,
    pub key: Hash,
    pub archive: Arc<Archive>,
    pub old_copies: Option<Arc<OldCopies>>,
    /// The other issuers, and how to call them.
    pub peers: Vec<String>,
    pub client: Client,
    pub chunk_every_bytes: u64,
}

pub struct Desk {
    book: Book,
    queue: Queue,
}

/// What we know of the register.
struct Book {
    keepers: Keepers,
    archive: Arc<Archive>,
    /// Until we know of a snapshot. Every one includes their lines.
    old_copies: Option<Arc<OldCopies>>,
    chunk_every_bytes: u64,
    journal: Journal,
    /// As in the journal. Its manifest has been committed, but a former holder's last lines may not have been.
    contents: Contents,
    has_held: bool,
    first_run: watch::Receiver<u32>,
    standing: watch::Sender<Standing>,
}

/// The requests that are not answered yet.
struct Queue {
    arriving: mpsc::Receiver<Errand>,
    waiting: Vec<Errand>,
    peers: Vec<String>,
    client: Client,
}

impl Desk {
    /// It blocks. Nothing is answered until it [runs](Self::run).
    pub fn open(folder: &Path, setup: Setup) -> Result<(Clerk, Self)> {
        let Setup { keepers, key, archive, old_copies, peers, client, chunk_every_bytes } = setup;
        let contents = contents_in(folder).with_context(|| unusable(folder))?;
        let ((errands, arriving), first_run) = (mpsc::channel(MAX_WAITING), watch::Sender::new(0));
        let book = Book {
            keepers,
            archive: archive.clone(),
            old_copies: old_copies.filter(|_| contents.is_none()),
            chunk_every_bytes,
            journal: Journal::new(folder.into()),
            contents: contents.unwrap_or_default(),
            has_held: false,
            first_run: first_run.subscribe(),
            standing: watch::Sender::new(Standing::Lacks(LACKS_KEEPERS.into())),
        };
        let (standing, writing_since) = (book.standing.subscribe(), book.journal.writing_since());
        let clerk = Clerk { errands, first_run, standing, writing_since, archive, key };
        Ok((clerk, Self { book, queue: Queue { arriving, waiting: Vec::new(), peers, client } }))
    }

    /// It fails only if our own disk does, or the register has a newer format.
    pub async fn run(self) -> Result<Infallible> {
        let Self { mut book, mut queue } = self;
        let mut caller = book.keepers.caller(Name::ISSUER);
        loop {
            let has_peers = !queue.peers.is_empty();
            caller = select! {
                caller = book.stand_by(caller, has_peers) => caller?,
                never = queue.forward() => match never {},
            };
            caller = book.hold(caller, &mut queue).await?;
            book.stand_aside(has_peers);
            // So that two who start together do not outbid each other for ever.
            sleep(READ_EVERY * (ProcessId::generate().0 % 100) as u32 / 100).await;
        }
    }
}

impl Book {
    /// Copies what is committed, until it is time to take over.
    async fn stand_by(&mut self, mut caller: Caller, has_peers: bool) -> Result<Caller> {
        let (mut highest, mut silent_reads, mut copied) = (None, 0, 0);
        loop {
            let mut reading = self.keepers.drive(caller.read());
            let found = wait(&self.standing, &mut reading, Read::outcome).await?;
            let committed = reading.machine.committed();
            caller = reading.machine.into_caller();
            if found.entries_kept < copied {
                copied = 0;
            }
            let list = caller.list();
            if let Some(end) =
                committed.filter(|it| it.length > copied && list.hash_at(it.length) == Some(it.hash))
            {
                let news = Contents::of(list.entries(copied).take((end.length - copied) as usize))?;
                self.copy(news, copied == 0).await?;
                copied = end.length;
            }
            silent_reads = if found.vote > highest { 0 } else { silent_reads + 1 };
            highest = highest.max(found.vote);
            if silent_reads >= SILENT_READS || !self.has_held && self.archive.missing() == 0 {
                return Ok(caller);
            }
            if self.has_held || has_peers {
                self.stand_aside(has_peers);
            }
            sleep(READ_EVERY).await;
        }
    }

    async fn copy(&mut self, committed: Contents, is_from_the_start: bool) -> Result<()> {
        if is_from_the_start {
            let archive = &self.archive;
            self.contents
                .retain_lines(|run, line| archive.look_up(run, line).is_none_or(|it| it == Use::First));
            self.contents.add(committed);
            self.adopt_snapshot().await
        } else if committed.lines().len() > 0 {
            self.journal.append(committed.entries()).await?;
            self.contents.add(committed);
            Ok(())
        } else {
            Ok(())
        }
    }

    /// Takes the register over, and answers requests until it is outbid.
    async fn hold(&mut self, mut caller: Caller, queue: &mut Queue) -> Result<Caller> {
        let mut archived = Contents::default();
        loop {
            let mut taking = self.keepers.take_over(caller);
            let Ok(found) = wait(&self.standing, &mut taking, TakeOver::outcome).await else {
                return Ok(taking.machine.into_caller());
            };
            let mut leader = taking.into_leader();
            let mut snapshot = self.contents.clone();
            snapshot.add(Contents::of(leader.machine.list().entries(0))?);
            snapshot.replace_lines(archived);
            snapshot.forget_before(*self.first_run.borrow());
            if let (None, Some(old_copies)) = (found.vote, &self.old_copies) {
                self.standing.send_replace(Standing::Lacks(OldCopies::NEEDED.into()));
                snapshot.add(old_copies.import(&self.archive).await?.into());
            }
            leader.machine.begin_with(snapshot.entries().into_iter().collect());
            if wait(&self.standing, &mut leader, Leader::outcome).await.is_err() {
                return Ok(leader.machine.into_caller());
            }
            (self.contents, self.has_held) = (snapshot, true);
            self.adopt_snapshot().await?;
            let outcome = self.answer(&mut leader, queue).await?;
            caller = leader.machine.into_caller();
            let Some(chunks) = outcome else {
                tracing::info!("another issuer has taken the register over");
                return Ok(caller);
            };
            archived = chunks;
        }
    }

    /// Returns what has been archived when a new snapshot is due, or `None` if we are outbid.
    async fn answer(&mut self, leader: &mut Driver<Leader>, queue: &mut Queue) -> Result<Option<Contents>> {
        let (mut archiving, mut last_commit) = (JoinSet::<Result<Contents>>::new(), Instant::now());
        // The snapshot's lines count, or they would pile up under issuers that each hold the register for a short time.
        let inherited = if self.archive.missing() == 0 { self.contents.lines().len() } else { 0 };
        let mut bytes = (inherited * Fingerprint::BYTES) as u64;
        loop {
            self.standing.send_replace(Standing::Holder);
            while_driving(leader, async {
                select! { () = queue.fill() => {}, () = sleep_until(last_commit + HEARTBEAT) => {} }
            })
            .await;
            let began = Instant::now();
            let (uses, new) = self.judge(&queue.waiting);
            if new.lines().len() > 0 || began >= last_commit + HEARTBEAT {
                let entries = new.entries();
                for entry in &entries {
                    bytes += entry.len() as u64 + ENTRY_OVERHEAD;
                    leader.machine.append(entry.clone())?;
                }
                let writing =
                    async { if new.lines().len() > 0 { self.journal.append(entries).await } else { Ok(()) } };
                let (written, committed) =
                    tokio::join!(writing, wait(&self.standing, leader, Leader::outcome));
                written?;
                if committed.is_err() {
                    return Ok(None);
                }
                last_commit = began;
            }
            // Commit point. Crash earlier: nothing was signed. Crash later: the same requests are signed again.
            queue.reply(uses);

            if let Some(archived) = archiving.try_join_next() {
                return archived?.map(Some);
            } else if archiving.is_empty() && bytes >= self.chunk_every_bytes {
                archiving.spawn(self.archive.clone().take(self.contents.clone()));
            } else if *self.first_run.borrow() > self.contents.manifest.first_run {
                // It does not wait for the chunks, for which only this may make room.
                return Ok(Some(Contents::default()));
            }
            while_driving(leader, sleep_until(began + PACE)).await;
        }
    }

    /// The answers, and the lines that must be committed before any is given.
    fn judge(&mut self, errands: &[Errand]) -> (Vec<Option<Use>>, Contents) {
        let mut new = Contents::default();
        let judge = |&Errand { run, request, .. }: &Errand| match self.archive.look_up(run, request)? {
            _ if run.0 < self.contents.manifest.first_run => None,
            Use::First if self.contents.lines().len() >= MAX_LINES => None,
            Use::First => Some(match self.contents.enter(run, request) {
                Use::First => new.enter(run, request),
                known => known,
            }),
            known => Some(known),
        };
        (errands.iter().map(judge).collect(), new)
    }

    async fn adopt_snapshot(&mut self) -> Result<()> {
        self.old_copies = None;
        self.archive.follow(&self.contents.manifest);
        self.journal.replace(self.contents.entries()).await
    }

    fn stand_aside(&self, has_peers: bool) {
        self.standing.send_replace(if has_peers {
            Standing::Standby
        } else {
            Standing::Lacks(LACKS_REGISTER.into())
        });
    }
}

impl Queue {
    /// Resolves once a request is waiting, with all that have come. It is safe to cancel.
    async fn fill(&mut self) {
        loop {
            let room = MAX_WAITING - self.waiting.len();
            self.waiting.extend(std::iter::from_fn(|| self.arriving.try_recv().ok()).take(room));
            self.waiting.retain(|errand| !errand.reply.is_closed());
            if !self.waiting.is_empty() {
                return;
            }
            match self.arriving.recv().await {
                Some(errand) => self.waiting.push(errand),
                None => pending().await,
            }
        }
    }

    /// Those that have no answer go on waiting.
    fn reply(&mut self, uses: Vec<Option<Use>>) {
        for (errand, known) in take(&mut self.waiting).into_iter().zip(uses) {
            match known {
                Some(known) => _ = errand.reply.send(known),
                None => self.waiting.push(errand),
            }
        }
    }

    /// Has the holder answer, whichever of the peers that is. It is safe to cancel.
    async fn forward(&mut self) -> Infallible {
        for peer in self.peers.clone().iter().cycle() {
            let mut is_holder = true;
            while is_holder {
                self.fill().await;
                let began = Instant::now();
                match forward(&self.client, peer, &self.waiting).await {
                    Ok(uses) => self.reply(uses),
                    Err(_) => is_holder = false,
                }
                sleep_until(began + PACE).await;
            }
        }
        pending().await
    }
}

/// Waits for the keepers for as long as it takes, and says so if that is long.
async fn wait<M: Machine, T>(
    standing: &watch::Sender<Standing>,
    driver: &mut Driver<M>,
    result: impl Fn(&M) -> Option<T>,
) -> T {
    loop {
        if let Ok(result) = timeout(REPORT_AFTER, driver.until(&result)).await {
            return result;
        }
        let problems =
            driver.problems().map(|(seat, why)| format!("; keeper {}: {why:.MAX_QUOTED$}", seat + 1));
        standing.send_replace(Standing::Lacks(LACKS_KEEPERS.to_owned() + &String::from_iter(problems)));
    }
}

/// Keepers that lag catch up meanwhile.
async fn while_driving(leader: &mut Driver<Leader>, pause: impl Future<Output = ()>) {
    select! { () = pause => {}, never = leader.until(|_| None::<Infallible>) => match never {} }
}
