//! Following the register, and deciding when to take it over.

use anyhow::Result;
use register::{Caller, End, List, Read};
use tokio::time::{sleep, timeout};

use super::{Book, READ_EVERY, wait};
use crate::{Contents, clerk::Standing, continuity::Sighting};

const LACKS_REGISTER: &str = "its register, which another issuer has taken over: stop one of the two, or name each in the other's `other_issuers`";

impl Book {
    /// Copies what is committed, until `patience` reads have shown nothing new and it is safe to take over. If `is_eager`, it does not
    /// wait for that unless a peer may be the holder. Returns the register's entries.
    pub(super) async fn stand_by(
        &mut self,
        mut caller: Caller,
        mut is_eager: bool,
        patience: u32,
    ) -> Result<List> {
        let (mut highest, mut silent_reads, mut copied) = (None, 0, None);
        self.offer.send_replace(Some(self.contents.clone()));
        loop {
            let mut reading = self.keepers.drive(caller.read());
            let found = wait(&self.standing, &mut reading, Read::outcome).await?;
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
            if is_silent && self.has_every_line()
                || (is_silent || is_eager && !is_cold) && self.hear_peers().await
            {
                return Ok(caller.list().clone());
            }
            is_eager = false;
            self.stand_aside();
            sleep(READ_EVERY).await;
        }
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
            self.write_lines(news.clone()).await?;
            self.offer.send_modify(|offer| offer.iter_mut().for_each(|it| it.add(news.clone())));
        }
        *copied = Some(end);
        Ok(())
    }
}
