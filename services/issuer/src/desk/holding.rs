//! Taking the register over, and answering requests.

use std::{convert::Infallible, time::Duration};

use anyhow::Result;
use id_table::Fingerprint;
use register::{Driver, Leader, List, Machine, Name, Refusal, TakeOver};
use tokio::{
    select,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use super::{Book, HEARTBEAT, PACE, wait};
use crate::{
    Contents,
    clerk::{Errand, Queue, Standing},
    contents::Verdict,
};

/// About what an entry takes of a keeper's memory, besides its bytes.
const ENTRY_OVERHEAD: u64 = 128;
/// While no quorum takes chunks, new accounts are refused once the register itself has so many lines.
const MAX_LINES: usize = 1 << 20;
/// A keeper that claims to be another process each time must not keep us from answering.
const HEED_KEEPERS_AFTER: Duration = Duration::from_secs(2);

/// Why we do not hold the register.
pub(super) enum Ending {
    /// Another issuer outbid us at our first ballot, before we had committed anything.
    Forestalled,
    Outbid,
    /// Other processes answer than the ones that we count.
    KeepersChanged,
}

impl Book {
    /// Takes the register over, again and again, and answers requests meanwhile. `list` is a copy of its entries, as is the result.
    pub(super) async fn hold(&mut self, mut list: List, queue: &mut Queue) -> Result<(List, Ending)> {
        // A peer that has had our copy relies on our taking over afterwards, if at all.
        self.offer.send_replace(None);
        // Once it has won a ballot, it only renews that. To look for the highest again would outbid a successor that works.
        let (mut archiving, mut ballot) = (JoinSet::new(), None);
        loop {
            let sighting = self.sighting.borrow_and_update().clone();
            let (mut caller, mut counts_all) =
                (self.keepers.caller(Name::ISSUER).with_list(list.clone()), true);
            if self.has_peers() {
                let Some(counted) = sighting.descending_from(&self.contents.processes) else {
                    return Ok((list, Ending::KeepersChanged));
                };
                (caller, counts_all) = (caller.named(&counted), counted == sighting.processes());
            }
            if !counts_all {
                // Once a snapshot is complete, the next ballot can count every process that it names.
                self.sighting.mark_changed();
            }
            let (mut taking, outbid) = match ballot {
                None => (self.keepers.take_over(caller), Ending::Forestalled),
                Some(last) => (self.keepers.drive(caller.renew(last)), Ending::Outbid),
            };
            ballot = ballot.and(taking.machine.ballot());
            let found = match self.wait_for(&mut taking, TakeOver::outcome).await {
                Ok(found) => found,
                Err(Ending::KeepersChanged) if counts_all => continue,
                // One that we count may be down for good. With our peers' copies we could count the others.
                Err(Ending::KeepersChanged) => return Ok((list, Ending::KeepersChanged)),
                Err(_) => return Ok((list, outbid)),
            };
            let mut leader = taking.into_leader();
            ballot = Some(leader.machine.ballot());
            let mut snapshot = self.contents.clone();
            snapshot.add(Contents::of(leader.machine.list().entries(0))?);
            if let (None, Some(old_copies)) = (found.vote, &self.old_copies) {
                snapshot.add(old_copies.import(&self.archive, &self.standing).await?.into());
            }
            snapshot.forget_before(*self.first_run.borrow());
            self.archive.shorten(&mut snapshot);
            snapshot.processes = sighting.processes();
            list = snapshot.entries().into_iter().collect();
            leader.machine.begin_with(list.clone());
            match self.wait_for(&mut leader, Leader::outcome).await {
                Ok(_) => self.contents = snapshot,
                Err(Ending::KeepersChanged) => continue,
                Err(_) => return Ok((list, outbid)),
            }
            self.write_snapshot().await?;
            let ending = self.answer(&mut leader, queue, &mut archiving).await?;
            list = leader.machine.list().clone();
            if let Some(Ending::Outbid) = ending {
                return Ok((list, Ending::Outbid));
            }
        }
    }

    /// Returns `None` when a new snapshot is due.
    async fn answer(
        &mut self,
        leader: &mut Driver<Leader>,
        queue: &mut Queue,
        archiving: &mut JoinSet<Result<()>>,
    ) -> Result<Option<Ending>> {
        // The snapshot's lines count, or they would pile up under issuers that each hold the register for a short time.
        let inherited = if self.archive.missing() == 0 { self.contents.lines().len() } else { 0 };
        let (mut bytes, mut last_commit) = ((inherited * Fingerprint::BYTES) as u64, Instant::now());
        let settled_at = Instant::now() + HEED_KEEPERS_AFTER;
        loop {
            self.standing.send_if_modified(|it| std::mem::replace(it, Standing::Holder) != Standing::Holder);
            while_driving(leader, async {
                select! { () = queue.fill() => {}, () = sleep_until(last_commit + HEARTBEAT) => {} }
            })
            .await;
            let began = Instant::now();
            let (verdicts, new) = self.judge(&queue.waiting);
            if new.lines().len() > 0 || began >= last_commit + HEARTBEAT {
                for entry in new.entries() {
                    bytes += entry.len() as u64 + ENTRY_OVERHEAD;
                    leader.machine.append(entry)?;
                }
                let _timer = (new.lines().len() > 0).then(|| self.commits.start());
                if let Err(ending) = self.wait_for(leader, Leader::outcome).await {
                    return Ok(Some(ending));
                }
                self.write_lines(new).await?;
                last_commit = began;
            }
            // Commit point. Crash earlier: nothing was signed. Crash later: the same requests are signed again.
            queue.reply(verdicts);

            if let Some(archived) = archiving.try_join_next() {
                return archived?.map(|()| None);
            } else if archiving.is_empty() && bytes >= self.chunk_every_bytes {
                archiving.spawn(self.archive.clone().take(self.contents.lines().collect()));
            } else if *self.first_run.borrow() > self.contents.manifest.first_run {
                // It does not wait for the chunks, for which only this may make room.
                return Ok(None);
            } else if began >= settled_at && self.sighting.has_changed()?
                || self.sighting.borrow().fills_a_gap_in(&self.contents.processes)
            {
                return Ok(Some(Ending::KeepersChanged));
            }
            while_driving(leader, sleep_until(began + PACE)).await;
        }
    }

    /// The verdicts, and the lines that must be committed before any is given.
    fn judge(&self, errands: &[Errand]) -> (Vec<Option<Verdict>>, Contents) {
        let mut new = Contents::default();
        let judge = |&Errand { run, request, .. }: &Errand| {
            let older =
                self.archive.look_up(run, request).filter(|_| run.0 >= self.contents.manifest.first_run)?;
            match older.and(self.contents.look_up(run, request)).and(new.look_up(run, request)) {
                Verdict::First if self.contents.lines().len() >= MAX_LINES => None,
                Verdict::First => {
                    new.enter(run, request);
                    Some(Verdict::First)
                }
                known => Some(known),
            }
        };
        (errands.iter().map(judge).collect(), new)
    }

    async fn wait_for<M: Machine, T>(
        &mut self,
        driver: &mut Driver<M>,
        result: impl Fn(&M) -> Option<Result<T, Refusal>>,
    ) -> Result<T, Ending> {
        let changed = async {
            sleep(HEED_KEEPERS_AFTER).await;
            self.sighting.changed().await
        };
        let outcome = select! {
            biased;
            outcome = wait(&self.standing, driver, result) => outcome,
            _ = changed => return Err(Ending::KeepersChanged),
        };
        match outcome {
            Ok(done) => Ok(done),
            Err(Refusal::NamedEnded) => {
                // Nothing can be done before the new processes have been seen.
                self.standing.send_replace(Standing::Lacks(super::LACKS_KEEPERS.into()));
                _ = self.sighting.changed().await;
                Err(Ending::KeepersChanged)
            }
            Err(_) => Err(Ending::Outbid),
        }
    }
}

/// Keepers that lag catch up meanwhile.
async fn while_driving(leader: &mut Driver<Leader>, pause: impl Future<Output = ()>) {
    select! { () = pause => {}, never = leader.until(|_| None::<Infallible>) => match never {} }
}

#[cfg(test)]
mod tests {
    use protocol::Day;

    use super::*;
    use crate::desk::tests::idle_desk;

    fn errand(run: u32, which: u8) -> Errand {
        let request = Fingerprint { name: [1; 8], check: [which; 6] };
        Errand { run: Day(run), request, reply: tokio::sync::oneshot::channel().0 }
    }

    #[test]
    fn of_an_accounts_requests_in_one_commit_only_one_is_granted() {
        let folder = tempfile::tempdir().unwrap();
        let errands = Vec::from_iter((1..=200).map(|which| errand(5, which)));
        let (verdicts, new) = idle_desk(folder.path()).1.book.judge(&errands);
        assert_eq!((verdicts[0], new.lines().len()), (Some(Verdict::First), 1));
        assert!(verdicts[1..].iter().all(|verdict| *verdict == Some(Verdict::Second([1; 5]))));
    }

    #[test]
    fn a_forgotten_run_grants_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let (mut book, errands) = (idle_desk(folder.path()).1.book, [errand(4, 1), errand(5, 1)]);
        book.contents = book.judge(&errands).1;
        book.contents.forget_before(5);
        assert_eq!(book.judge(&errands).0, [None, Some(Verdict::Retry)]);
    }
}
