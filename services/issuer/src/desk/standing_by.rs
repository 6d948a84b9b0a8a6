//! Following the register, and deciding when to take it over.

use std::pin::pin;

use anyhow::Result;
use register::{Caller, End, List, Read};
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{Instant, sleep_until, timeout},
};

use super::{Book, READ_EVERY, wait};
use crate::{
    Contents,
    clerk::{Errand, Standing},
    contents::Verdict,
    continuity::Sighting,
};

/// The holder's verdicts on our phones' requests.
type Judged = UnboundedReceiver<(Errand, Verdict)>;

const LACKS_REGISTER: &str = "its register, which another issuer has taken over: stop one of the two, or name each in the other's `other_issuers`";

impl Book {
    /// Copies what is committed, until `patience` reads have shown nothing new and it is safe to take over. If `is_eager`, it does not
    /// wait for that unless a peer may be the holder. Returns the register's entries.
    pub(super) async fn stand_by(
        &mut self,
        mut caller: Caller,
        mut is_eager: bool,
        patience: u32,
        judged: &mut Judged,
    ) -> Result<List> {
        let (mut highest, mut silent_reads, mut copied, standing) = (None, 0, None, self.standing.clone());
        self.offer.send_replace(Some(self.contents.clone()));
        loop {
            let mut reading = self.keepers.drive(caller.read());
            let found = self.recording(judged, wait(&standing, &mut reading, Read::outcome)).await??;
            // A keeper that the holder cannot reach may be among the first to answer, and prove nothing.
            let (found_at, is_proven) =
                (Instant::now(), |read: &Read| read.committed() == found.vote.map(|it| it.end));
            _ = self
                .recording(judged, timeout(READ_EVERY, reading.until(|read| is_proven(read).then_some(()))))
                .await?;
            let committed = reading.machine.committed();
            caller = reading.machine.into_caller();
            if let Some(end) = committed {
                self.copy(caller.list(), &mut copied, end).await?;
            }
            silent_reads = if found.vote > highest { 0 } else { silent_reads + 1 };
            highest = highest.max(found.vote);

            // A peer that has all its chunks in memory goes first, since loading them can take minutes.
            let is_cold = self.has_peers() && self.archive.missing() > 0;
            let is_silent = silent_reads >= if is_cold { 2 * patience } else { patience };
            // One that cannot read the ledger signs nothing, and may have tokens by which it refuses its peers too.
            let is_fit = !self.has_peers() || *self.first_run.borrow() > 0;
            if is_fit
                && (is_silent && self.has_every_line()
                    || (is_silent || is_eager && !is_cold) && self.hear_peers().await)
            {
                return Ok(caller.list().clone());
            }
            is_eager &= !is_fit;
            self.stand_aside();
            self.recording(judged, sleep_until(found_at + READ_EVERY)).await?;
        }
    }

    /// Answers the phones that have their verdicts, while it awaits `work`.
    async fn recording<T>(&mut self, judged: &mut Judged, work: impl Future<Output = T>) -> Result<T> {
        let (mut work, mut batch) = (pin!(work), Vec::new());
        loop {
            tokio::select! {
                biased;
                done = &mut work => return Ok(done),
                1.. = judged.recv_many(&mut batch, usize::MAX) => self.record(std::mem::take(&mut batch)).await?,
            }
        }
    }

    /// Their lines are committed, so our own disk may have them. It must, before they are signed.
    async fn record(&mut self, batch: Vec<(Errand, Verdict)>) -> Result<()> {
        // A file with no snapshot would pass for one that has the earlier release's lines. These phones will ask again.
        if self.old_copies.is_some() {
            return Ok(());
        }
        let mut new = Contents::default();
        for (Errand { run, request, .. }, verdict) in &batch {
            let is_recorded = || {
                self.contents.look_up(*run, *request) == Verdict::Retry
                    || self.archive.look_up(*run, *request) == Some(Verdict::Retry)
            };
            if matches!(verdict, Verdict::First | Verdict::Retry) && !is_recorded() {
                new.enter(*run, *request);
            }
        }
        self.add_lines(new).await?;
        batch.into_iter().for_each(|(errand, verdict)| _ = errand.reply.send(verdict));
        Ok(())
    }

    async fn add_lines(&mut self, committed: Contents) -> Result<()> {
        self.write_lines(committed.clone()).await?;
        self.offer.send_modify(|offer| offer.iter_mut().for_each(|it| it.add(committed.clone())));
        Ok(())
    }

    pub(super) fn stand_aside(&self) {
        let counted = self.sighting.borrow().descending_from(&self.contents.processes);
        self.standing.send_replace(match (self.has_peers(), counted) {
            (false, _) => Standing::Lacks(LACKS_REGISTER.into()),
            (true, Some(counted)) => Standing::Standby { keepers: counted.iter().flatten().count() },
            (true, None) => Standing::Lacks(format!(
                "every other issuer ({}), since the keepers have restarted and may have forgotten what those signed: start \
                 them, each with this one in its `other_issuers`, and replace the machine of any that is lost for good",
                self.peers.addresses.join(", ")
            )),
        });
    }

    /// Whether whatever our peers have signed is sure to be in our contents, or at the keepers.
    fn has_every_line(&self) -> bool {
        !self.has_peers() || self.sighting.borrow().descending_from(&self.contents.processes).is_some()
    }

    /// Adds every peer's own copy, and returns whether we then have every line. What they sign later goes through the processes
    /// that we saw before we asked.
    async fn hear_peers(&mut self) -> bool {
        if !self.has_peers() {
            return true;
        }
        // Until a snapshot names a process in every seat, the loss of one keeper would leave a standby no quorum to count.
        _ = timeout(READ_EVERY, self.sighting.wait_for(Sighting::is_of_all)).await;
        let seen = Some(self.sighting.borrow().clone()).filter(Sighting::is_of_a_quorum);
        let Some(seen) = seen.as_ref().map(Sighting::processes) else { return false };
        let Ok(theirs) = self.peers.contents().await else { return false };
        self.contents.add(theirs);
        self.contents.processes = seen;
        self.has_every_line()
    }

    /// Takes in `list` up to `end`, of which we already have what is `copied`.
    async fn copy(&mut self, list: &List, copied: &mut Option<End>, end: End) -> Result<()> {
        let is_of_list = |end: &End| list.hash_at(end.length) == Some(end.hash);
        let from = copied.filter(is_of_list).map_or(0, |it| it.length);
        if !is_of_list(&end) || end.length <= from {
            return Ok(());
        }
        let news = Contents::of(list.entries(from).take((end.length - from) as usize))?;
        // A snapshot may have several entries, and the first of them to be committed is its last.
        if from == 0 {
            self.contents.add(news);
            self.archive.shorten(&mut self.contents);
            self.write_snapshot().await?;
            self.offer.send_replace(Some(self.contents.clone()));
        } else {
            self.add_lines(news).await?;
        }
        *copied = Some(end);
        Ok(())
    }
}
