//! The one task that reads and writes the register at the keepers.
//!
//! **Invariant.** A request is answered only once its line is committed, and on the disk of the issuer that signs. Whoever takes the register
//! over finds every such line, and gives that account no other. No timeout plays a part in that. It fails only if the keepers forget
//! a line *and* the disk of the issuer that signed it is lost: see [`continuity`](crate::continuity).
//!
//! Each ballot begins with a snapshot, which replaces the list that was taken over, and says at least as much. So the holder keeps
//! the list short by moving lines to the [`Archive`], and then taking over from itself.
//!
//! The others are standbys. They copy what is committed, forward their requests, and take over when the votes stand still.

#[cfg(test)]
mod freezing;
mod holding;
mod standing_by;

use std::{convert::Infallible, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use register::{Driver, Keepers, Machine, Name, ProcessId};
use tokio::{
    select,
    sync::{mpsc, watch},
    time::{Instant, sleep, timeout},
};

use self::holding::Ending;
use crate::{
    Contents, MAX_QUOTED,
    archive::Archive,
    clerk::{Clerk, Queue, Standing},
    continuity::{Sighting, watch_keepers},
    import::OldCopies,
    journal::{Journal, contents_in, unusable},
    peers::Peers,
};

/// The least time from one commit to the next. Each costs a sync on five disks, and phones ask days before they need the answer.
pub const PACE: Duration = Duration::from_millis(50);
/// An idle holder commits an empty entry this often. That shows standbys that it works, and refills keepers that have forgotten.
pub const HEARTBEAT: Duration = Duration::from_secs(1);
const READ_EVERY: Duration = Duration::from_millis(500);
/// A standby takes over after so many reads that show nothing new, which makes 3 s.
const SILENT_READS: u32 = 6;
const MAX_SILENT_READS: u32 = 8 * SILENT_READS;
const REPORT_AFTER: Duration = Duration::from_secs(5);
const LACKS_KEEPERS: &str = "a quorum of the keepers, which hold its register";

/// Whom a desk deals with.
pub struct Setup {
    pub keepers: Keepers,
    pub archive: Arc<Archive>,
    pub old_copies: Option<Arc<OldCopies>>,
    pub peers: Peers,
    pub chunk_every_bytes: u64,
}

pub struct Desk {
    book: Book,
    queue: Queue,
    sighting: watch::Sender<Sighting>,
    forwarded_at: watch::Sender<Option<Instant>>,
}

/// What we know of the register.
struct Book {
    keepers: Keepers,
    archive: Arc<Archive>,
    /// Until we know of a snapshot. Every one includes their lines.
    old_copies: Option<Arc<OldCopies>>,
    peers: Peers,
    chunk_every_bytes: u64,
    journal: Journal,
    /// All that the journal has.
    contents: Contents,
    sighting: watch::Receiver<Sighting>,
    first_run: watch::Receiver<u32>,
    standing: watch::Sender<Standing>,
    offer: watch::Sender<Option<Contents>>,
    commits: transport::Latency,
}

impl Desk {
    /// It blocks. Nothing is answered until it [runs](Self::run).
    pub fn open(folder: &Path, setup: Setup) -> Result<(Clerk, Self)> {
        let Setup { keepers, archive, old_copies, peers, chunk_every_bytes } = setup;
        let contents = contents_in(folder).with_context(|| unusable(folder))?;
        let ((errands, queue), first_run) = (Queue::new(), watch::Sender::new(0));
        let (sighting, forwarded_at) =
            (watch::Sender::new(Sighting::none(keepers.seats())), watch::Sender::default());
        let book = Book {
            keepers,
            archive: archive.clone(),
            old_copies: old_copies.filter(|_| contents.is_none()),
            peers,
            chunk_every_bytes,
            journal: Journal::new(folder.into()),
            contents: contents.unwrap_or_default(),
            sighting: sighting.subscribe(),
            first_run: first_run.subscribe(),
            standing: watch::Sender::new(Standing::Lacks(LACKS_KEEPERS.into())),
            offer: watch::Sender::new(None),
            commits: Default::default(),
        };
        archive.follow(&book.contents.manifest);
        let clerk = Clerk {
            errands,
            first_run,
            standing: book.standing.subscribe(),
            offer: book.offer.subscribe(),
            commits: book.commits.clone(),
            writing_since: book.journal.writing_since(),
            forwarded_at: forwarded_at.subscribe(),
            archive,
        };
        Ok((clerk, Self { book, queue, sighting, forwarded_at }))
    }

    /// It fails only if our own disk does, or the register has a newer format.
    pub async fn run(self) -> Result<Infallible> {
        let Self { mut book, mut queue, sighting, forwarded_at } = self;
        let (keepers, peers) = (book.keepers.clone(), book.peers.clone());
        let watching = watch_keepers(&keepers, &sighting);
        let working = async {
            let (mut caller, mut is_eager, mut patience) = (keepers.caller(Name::ISSUER), true, SILENT_READS);
            loop {
                let (judged, mut to_record) = mpsc::unbounded_channel();
                let waited = select! {
                    waited = book.stand_by(caller, is_eager, patience, &mut to_record) => waited?,
                    never = peers.forward(&mut queue, judged, &forwarded_at) => match never {},
                };
                let (list, ending) = book.hold(waited, &mut queue).await?;
                // Reads may count any process.
                caller = keepers.caller(Name::ISSUER).with_list(list);
                book.stand_aside();
                // Two that each take longer to take over than the other waits must not outbid each other for ever.
                (is_eager, patience) = match ending {
                    Ending::Forestalled => (false, MAX_SILENT_READS.min(2 * patience)),
                    Ending::Outbid => {
                        tracing::info!("another issuer has taken the register over");
                        (false, SILENT_READS)
                    }
                    Ending::KeepersChanged => (true, SILENT_READS),
                };
                sleep(READ_EVERY * (ProcessId::generate().0 % 100) as u32 / 100).await;
            }
        };
        select! { end = working => end, never = watching => Ok(never) }
    }
}

impl Book {
    fn has_peers(&self) -> bool {
        !self.peers.addresses.is_empty()
    }

    /// Begins the journal anew, with all of `contents`.
    async fn write_snapshot(&mut self) -> Result<()> {
        self.old_copies = None;
        self.archive.follow(&self.contents.manifest);
        self.journal.replace(self.contents.entries()).await
    }

    /// Adds committed lines, on our own disk first.
    async fn write_lines(&mut self, committed: Contents) -> Result<()> {
        if !self.journal.is_begun() {
            self.contents.add(committed);
            return self.write_snapshot().await;
        }
        if committed.lines().len() > 0 {
            self.journal.append(committed.entries()).await?;
            self.contents.add(committed);
        }
        if self.journal.finds_damage().await {
            tracing::warn!("its own copy of the register is damaged, and is written anew");
            self.write_snapshot().await?;
        }
        Ok(())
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

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// It never runs, so its keepers need not exist.
    pub fn idle_desk(folder: &Path) -> (Clerk, Desk) {
        Desk::open(folder, idle_setup(folder)).unwrap()
    }

    pub fn idle_setup(folder: &Path) -> Setup {
        let seat = |byte| register::Seat {
            key: register::PublicKey::of(&[byte; 32]),
            address: register::VACANT.into(),
        };
        Setup {
            keepers: Keepers::of_owner(&[1, 2, 3, 4].map(seat), register::Owner::Issuer, &[0; 32]).unwrap(),
            archive: crate::archive::tests::alone(folder),
            old_copies: None,
            peers: Peers { addresses: Vec::new(), client: transport::Client::plain() },
            chunk_every_bytes: u64::MAX,
        }
    }
}
