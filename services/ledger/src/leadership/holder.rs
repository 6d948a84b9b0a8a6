//! Holding the ledger's two registers: judging commands, and committing what comes of them.
//!
//! **Invariant.** A proposer's copy holds only entries that a quorum of keepers has voted for, or that a signed checkpoint
//! proves. Only that copy is ever signed, so no two checkpoints of one size differ (P4). Commands work on a draft, which nobody
//! else sees.
//!
//! A holder commits under both its ballots before it takes a command. So it knows all that any earlier holder has committed to
//! either register, and what those left half done can never come back.

use std::{convert::Infallible, pin::pin, time::Duration};

use register::{Driver, Leader};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use super::{
    registers::{CONFIRM_EVERY, Deposed, Registers},
    turns::Turns,
};
use crate::{
    election::elector::Elector,
    log::{head::Head, local::LocalLog, state::State},
    replication::proposing::{Outcome, Proposal, Proposals},
};

/// A slow commit lengthens the trust in a confirmation by no more than this.
const MAX_DELAY: Duration = Duration::from_secs(8);
/// Further commands wait to be queued.
const MAX_QUEUED: usize = 256;

/// A proposer that has won both registers.
pub(crate) struct Holder<'a> {
    registers: &'a Registers,
    local: &'a LocalLog,
    log: Driver<Leader>,
    head: Driver<Leader>,
    draft: State,
    /// The last value that was given to `head`.
    proposed: Head,
}

impl<'a> Holder<'a> {
    /// Commits `draft` to two registers that have just been taken over.
    pub async fn begin(
        registers: &'a Registers,
        local: &'a LocalLog,
        mut log: Driver<Leader>,
        head: Driver<Leader>,
        draft: State,
    ) -> Result<Self, Deposed> {
        log.machine.begin_with(draft.chain.clone());
        let mut holder = Self { registers, local, log, head, proposed: Head::default(), draft };
        holder.propose_head();
        holder.charge().await?;
        holder.commit().await.map(|()| holder)
    }

    /// Lets commands be queued, and returns the work of serving them. All that are waiting share a commit.
    pub fn serve(
        mut self,
        proposals: &Proposals,
        elector: &Elector,
        turns: &Turns,
    ) -> impl Future<Output = Result<Infallible, Deposed>> {
        let mut queue = proposals.open_queue(MAX_QUEUED);
        async move {
            loop {
                self.note_confirmation(elector);
                self.registers.note_problems(&self.log);
                let waiting = self.wait(&mut queue).await.into_iter().filter(|it| !it.reply.is_closed());
                let judge = |Proposal { command, basis, reply }| {
                    let is_current = basis.is_none_or(|it| it.holds_in(&self.draft.catalog));
                    (is_current && command.is_none_or(|it| self.draft.accept(it)), reply)
                };
                let verdicts = Vec::from_iter(waiting.map(judge));
                let _timer = (!verdicts.is_empty()).then(|| self.registers.commits.start());
                // Even a refusal holds only if nobody had taken over.
                self.log.machine.confirm_again();
                if turns.must_show_life() {
                    self.propose_head();
                }
                if self.charge().await? {
                    self.note_confirmation(elector);
                }
                self.commit().await?;
                for (is_accepted, reply) in verdicts {
                    _ = reply.send(Outcome::new(is_accepted, &self.draft));
                }
            }
        }
    }

    fn note_confirmation(&self, elector: &Elector) {
        // Far keepers take as long over the next confirmation as over the last.
        let delay =
            (2 * self.registers.last_commit_took.borrow().saturating_sub(CONFIRM_EVERY)).min(MAX_DELAY);
        elector.elect(|election, now| election.confirm(self.log.machine.ballot().number, now + delay));
    }

    /// The next proposals, or none after a while. Keepers that lag catch up meanwhile.
    async fn wait(&mut self, queue: &mut mpsc::Receiver<Proposal>) -> Vec<Proposal> {
        let (mut proposals, mut idle) = (Vec::new(), pin!(sleep(CONFIRM_EVERY)));
        loop {
            tokio::select! {
                _ = queue.recv_many(&mut proposals, MAX_QUEUED) => return proposals,
                () = &mut idle => return proposals,
                () = self.log.step() => {}
                () = self.head.step() => {}
            }
        }
    }

    fn propose_head(&mut self) {
        self.draft.head.serial += 1;
        self.proposed = self.draft.head.clone();
        self.head.machine.append(self.proposed.to_bytes()).expect("a head is short");
    }

    /// Proposes the draft's head, and commits it now if it charges a quota, so that no crash leaves entries that were not charged for.
    async fn charge(&mut self) -> Result<bool, Deposed> {
        let is_charged = self.draft.head.quotas != self.proposed.quotas;
        if self.draft.head != self.proposed {
            self.propose_head();
        }
        if is_charged {
            self.registers.wait(&mut self.head, Leader::outcome).await?;
        }
        Ok(is_charged)
    }

    /// Commits the draft, once it is [charged](Self::charge), and then brings this proposer's copy up to it.
    async fn commit(&mut self) -> Result<(), Deposed> {
        let began = Instant::now();
        for entry in self.draft.chain.entries(self.log.machine.end().length) {
            self.log.machine.append(entry.clone()).expect("the log's entries are shorter than a register's");
        }
        // Commit point. Every later holder finds these entries, and this checkpoint or a later one.
        tokio::try_join!(
            self.registers.wait(&mut self.log, Leader::outcome),
            self.registers.wait(&mut self.head, Leader::outcome)
        )?;
        self.registers.last_commit_took.send_replace(began.elapsed());
        let is_same =
            |copy: &State| copy.checkpoint() == self.draft.checkpoint() && copy.head == self.draft.head;
        let is_shown =
            self.local.read_copy(is_same) || self.local.change_copy(|copy| copy.catch_up_with(&self.draft));
        is_shown.then_some(()).ok_or(Deposed::Overtaken)
    }
}
