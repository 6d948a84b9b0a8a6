//! What a proposer does from when it is its turn to lead: it takes the registers over, and then does a holder's work.

use std::{
    convert::Infallible,
    time::{Duration, Instant},
};

use anyhow::Result;
use configuration::Unreadable;
use register::{List, Name, ProcessId, Read, TakeOver};
use tokio::{
    sync::Notify,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{
    cosign::Cosigning,
    distance::is_any_peer_near,
    holder::Holder,
    reconcile::{ASK_AGAIN_AFTER, Claims},
    registers::{Deposed, Registers},
};
use crate::{
    Config,
    complaints::Complaints,
    election::{elector::Elector, fitness::Fitness, succession::Succession},
    errors::Obstacle,
    log::{head::Head, local::LocalLog, state::State},
    replication::{
        proposing::Proposals,
        refill::{Source, refill},
    },
};

/// While entries are missing. Whoever has them may come up at any moment.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Far keepers make a takeover last so long. To pass the lead to a peer that is no nearer would only begin it again.
const LONGEST_TAKEOVER: Duration = Duration::from_secs(60);
/// A proposer that has heard no peer for so long cannot tell whether one is nearer. They may well hear it, and be waiting.
const DEAF_AFTER: Duration = Duration::from_millis(2500);

pub(crate) struct Leading<'a> {
    pub config: &'a Config,
    pub local: &'a LocalLog,
    pub elector: &'a Elector,
    pub fitness: &'a Fitness,
    pub succession: &'a Succession,
    pub proposals: &'a Proposals,
    pub registers: &'a Registers,
    pub cosigning: &'a Cosigning,
}

impl<'a> Leading<'a> {
    /// Runs for as long as the proposer does, and runs `duties` whenever it holds the registers.
    pub async fn run<F: Future>(&self, duties: impl Fn() -> F) -> Infallible {
        let (mut standings, me) = (self.elector.standings(), Some(self.elector.rank));
        loop {
            _ = standings.wait_for(|it| it.leader == me).await;
            self.cosigning.stalled.send_replace(None);
            tokio::select! {
                () = self.lead(&duties) => {}
                never = self.give_way_while_cut_off() => match never {},
                () = async { _ = standings.wait_for(|it| it.leader != me).await } => {}
            }
        }
    }

    async fn lead<F: Future>(&self, duties: impl Fn() -> F) {
        let resign = |why: &dyn std::fmt::Display| {
            tracing::info!("this proposer no longer leads: {why}");
            self.elector.elect(|election, now| election.resign(ProcessId::generate().0 as u8, now));
        };
        let serving = match self.take_over().await {
            Ok(holder) => holder.serve(self.proposals, self.elector, &self.cosigning.turns),
            Err(why) => return resign(&why),
        };
        tracing::info!("this proposer now leads");
        let has_published = Notify::new();
        let work = async {
            // If the keepers have forgotten, the time last published is an old one, and nothing may be planned by it.
            has_published.notified().await;
            duties().await
        };
        // It resigns before its duties are dropped, so that the election still knows of any that were failing.
        tokio::select! {
            () = async { resign(&serving.await.unwrap_err()) } => {}
            () = async { resign(&self.cosigning.run(&has_published).await) } => {}
            _ = work => unreachable!("a holder's duties never end"),
        }
    }

    /// Waits for as long as it takes, unless another proposer comes between.
    async fn take_over(&self) -> Result<Holder<'a>, Deposed> {
        let mut has_its_turn = false;
        loop {
            self.stop_if_shut_out(self.local.read_copy(|state| state.config.require_readable())).await;
            self.succession.wait_while_replaced().await;
            if !std::mem::replace(&mut has_its_turn, true) {
                self.cosigning.turns.wait_for_the_last_holder(self.registers, self.local).await?;
                self.cosigning.miss_a_turn().await;
            }
            let waiting = "the ledger has a new leader, which waits to hear what its witnesses hold: see that they are up";
            self.elector.explain(Obstacle::Waiting(waiting.to_owned()));
            // First, so that the keepers have all that the witnesses show, and one who cannot reach those outbids nobody.
            let mut claims = self.cosigning.claims().await;
            let chain = self.local.read_copy(|state| state.chain.clone());
            let mut log =
                self.registers.keepers.take_over(self.registers.keepers.caller(Name::Log).with_list(chain));
            let mut head = self.registers.keepers.take_over(self.registers.keepers.caller(Name::Head));
            let (found, _) = tokio::try_join!(
                self.registers.wait(&mut log, TakeOver::outcome),
                self.registers.wait(&mut head, TakeOver::outcome)
            )?;
            let (log, head) = (log.into_leader(), head.into_leader());
            if found.vote.is_none() {
                self.wait_for_every_proposer().await;
            }
            let list = log.machine.list().clone();
            let last = head.machine.list().entries(0).next().map(|bytes| Head::from_bytes(bytes)).transpose();
            let last = match last {
                Ok(last) => last.unwrap_or_default(),
                Err(why) => {
                    self.elector.explain(Obstacle::Refusing(why.to_string()));
                    return std::future::pending().await;
                }
            };
            match self.reconcile(&list, &mut claims).await {
                Ok((mut draft, replaced)) => {
                    self.stop_if_shut_out(draft.config.require_readable()).await;
                    self.local
                        .change_copy(|copy| replaced.inspect(|from| _ = copy.splice(*from, Vec::new())));
                    draft.adopt(&last);
                    if let Some(document) = &self.config.first_config {
                        draft.begin_configuration(document.clone());
                    }
                    if let Err(why @ Unreadable::Older(_)) = draft.config.require_readable() {
                        self.elector.explain(Obstacle::Refusing(why.to_string()));
                        return std::future::pending().await;
                    }
                    return Holder::begin(self.registers, self.local, log, head, draft).await;
                }
                Err(why) => self.wait_for_entries(why).await?,
            }
        }
    }

    /// The log to go on from, given the list that the keepers have, or why a quorum of witnesses would refuse it. With it comes
    /// the number of the first entry that it replaces in this proposer's copy, if any.
    async fn reconcile(&self, found: &List, claims: &mut Claims<'_>) -> Result<(State, Option<u64>), String> {
        // Why too many witnesses refuse the log with our signed entries, once we know that they do.
        let mut refusal = None;
        loop {
            let mut draft = self.local.read_copy(State::clone);
            let (signed, shared) = (claims.signed(&draft), draft.chain.shared_with(found));
            let mut replaced = None;
            // Only keepers that have forgotten can lack any of our entries, and then we keep those that are signed.
            // But if the witnesses have gone on with the keepers' entries, ours can never be witnessed.
            let kept = if refusal.is_some() { 0 } else { signed };
            if shared < found.length() && shared >= kept.max(draft.published_size()) {
                replaced = Some(shared).filter(|from| *from < draft.tree.size());
                let entries = found.entries(shared).cloned().collect();
                let extend = move || {
                    draft.splice(shared, entries);
                    draft
                };
                draft = spawn_blocking(extend).await.map_err(|error| error.to_string())?;
            }
            let lacking = claims.lacking(&draft);
            if !lacking.is_empty()
                && refusal.is_none()
                && refill(
                    self.local,
                    Source::all(&self.elector.peers, self.local, self.config),
                    &lacking,
                    signed,
                )
                .await
            {
                continue;
            }
            match claims.verdict(&draft) {
                Some(Ok(())) => return Ok((draft, replaced)),
                Some(Err(why)) if shared < kept => refusal = Some(why),
                Some(Err(why)) => return Err(refusal.unwrap_or(why)),
                None => _ = timeout(LOOK_AGAIN_AFTER, claims.hear_another()).await,
            }
        }
    }

    /// It only reads the register, so that a proposer with another history does not keep outbidding a sound one.
    async fn wait_for_entries(&self, mut why: String) -> Result<(), Deposed> {
        let mut caller = self.registers.keepers.caller(Name::Log);
        loop {
            self.elector.explain(Obstacle::Refusing(why));
            sleep(LOOK_AGAIN_AFTER).await;
            let mut claims = self.cosigning.claims().await;
            let mut reading = self.registers.keepers.drive(caller.read());
            self.registers.wait(&mut reading, Read::outcome).await?;
            caller = reading.machine.into_caller();
            match self.reconcile(caller.list(), &mut claims).await {
                Ok(_) => return Ok(()),
                Err(still) => why = still,
            }
        }
    }

    /// Another proposer may reach the keepers and witnesses. No other stall is a reason to give way: wrong clocks, above all,
    /// would send the lead in search of a proposer that shares their error.
    async fn give_way_while_cut_off(&self) -> Infallible {
        let (mut duty, mut logged) =
            (self.elector.duty("reach a quorum of witnesses"), Complaints::default());
        let (mut unobstructed_at, mut heard_at) = (Instant::now(), Instant::now());
        loop {
            sleep(LOOK_AGAIN_AFTER).await;
            let (obstacle, stall) =
                (self.elector.standing().obstacle, self.cosigning.stalled.borrow().clone());
            if obstacle.is_none() {
                unobstructed_at = Instant::now();
            }
            if !self.elector.heard_peers().is_empty() {
                heard_at = Instant::now();
            }
            match (obstacle, stall) {
                (Some(obstacle), _) => {
                    if logged.is_due(&obstacle.to_string(), Instant::now()) {
                        tracing::warn!("{obstacle}");
                    }
                    if matches!(obstacle, Obstacle::Refusing(_))
                        || unobstructed_at.elapsed() >= LONGEST_TAKEOVER
                        || heard_at.elapsed() >= DEAF_AFTER
                        || is_any_peer_near(self.elector).await
                    {
                        duty.failed("it commits nothing");
                    }
                }
                (None, Some(stall)) if self.cosigning.is_shunned().await => duty.failed(stall),
                _ => duty.done(),
            }
        }
    }

    /// A proposer with an empty disk cannot tell a new deployment from one whose keepers have forgotten everything. Any peer may have
    /// the only copy of the log, so the first holder begins only once it has heard them all.
    async fn wait_for_every_proposer(&self) {
        while self.local.read_copy(|state| state.head.serial == 0) {
            let heard = self.elector.heard_peers();
            let Some(silent) =
                self.elector.peers.iter().find(|peer| heard.iter().all(|it| it.rank != peer.rank))
            else {
                return;
            };
            self.elector.explain(Obstacle::Waiting(format!(
                "the ledger's first start needs all its machines: start {}",
                silent.name
            )));
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// A proposer with the wrong `peer_seed` hears no sound peer either, so it would outbid their holder for ever.
    async fn stop_if_shut_out(&self, configuration: Result<(), Unreadable>) {
        if configuration == Err(Unreadable::WrongKey) || self.fitness.shut_out.get().is_some() {
            self.elector.explain(Obstacle::Refusing(
                self.fitness.shut_out.get_or_init(|| Unreadable::WrongKey).to_string(),
            ));
            std::future::pending().await
        }
    }
}
