//! What a proposer does from when it is its turn to lead: it takes the registers over, and then does a holder's work.

use std::{
    convert::Infallible,
    time::{Duration, Instant},
};

use anyhow::Result;
use configuration::Unreadable;
use register::{Keepers, List, Name, Owner, ProcessId, Read, TakeOver};
use tokio::{
    sync::Notify,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    Config,
    complaints::Complaints,
    cosign::Cosigning,
    election::Obstacle,
    head::Head,
    holder::{Deposed, Holder, with_keepers},
    node::Node,
    reconcile::{ASK_AGAIN_AFTER, Claims},
    refill::{Source, refill},
    state::State,
};

/// While entries are missing. Whoever has them may come up at any moment.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Far keepers make a takeover last so long. To pass the lead to a peer that is no nearer would only begin it again.
const LONGEST_TAKEOVER: Duration = Duration::from_secs(60);
/// A proposer that has heard no peer for so long cannot tell whether one is nearer. They may well hear it, and be waiting.
const DEAF_AFTER: Duration = Duration::from_millis(2500);

pub(crate) struct Leading {
    pub cosigning: Cosigning,
    pub keepers: Keepers,
}

impl Leading {
    pub fn new(config: &Config) -> Result<Self> {
        let seat = |it: witness_client::Seat| register::Seat { key: (&it.key).into(), address: it.address };
        let seats = Vec::from_iter(config.seats()?.into_iter().map(seat));
        Ok(Self {
            cosigning: Cosigning::new(config)?,
            keepers: Keepers::of_owner(&seats, Owner::Ledger, config.log_seed.bytes())?,
        })
    }

    /// Runs for as long as the proposer does, and runs `duties` whenever it holds the registers.
    pub async fn run<F: Future>(&self, node: &Node, duties: impl Fn() -> F) -> Infallible {
        let (mut standings, me) = (node.standings(), Some(node.config.rank()));
        loop {
            _ = standings.wait_for(|it| it.leader == me).await;
            node.stalled.send_replace(None);
            tokio::select! {
                () = self.lead(node, &duties) => {}
                never = self.give_way_while_cut_off(node) => match never {},
                () = async { _ = standings.wait_for(|it| it.leader != me).await } => {}
            }
        }
    }

    async fn lead<F: Future>(&self, node: &Node, duties: impl Fn() -> F) {
        let resign = |why: &dyn std::fmt::Display| {
            tracing::info!("this proposer no longer leads: {why}");
            node.elect(|election, now| election.resign(ProcessId::generate().0 as u8, now));
        };
        let serving = match self.take_over(node).await {
            Ok(holder) => holder.serve(node),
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
            () = async { resign(&self.cosigning.run(node, &has_published).await) } => {}
            _ = work => unreachable!("a holder's duties never end"),
        }
    }

    /// Waits for as long as it takes, unless another proposer comes between.
    async fn take_over(&self, node: &Node) -> Result<Holder, Deposed> {
        let mut has_its_turn = false;
        loop {
            stop_if_shut_out(node, node.read_copy(|state| state.config.require_readable())).await;
            crate::succession::wait_while_replaced(node).await;
            if !std::mem::replace(&mut has_its_turn, true) {
                crate::turns::wait_for_the_last_holder(node).await?;
                self.cosigning.miss_a_turn().await;
            }
            let waiting = "the ledger has a new leader, which waits to hear what its witnesses hold: see that they are up";
            node.explain(Obstacle::Waiting(waiting.to_owned()));
            // First, so that the keepers have all that the witnesses show, and one who cannot reach those outbids nobody.
            let mut claims = self.cosigning.claims(node).await;
            let chain = node.read_copy(|state| state.chain.clone());
            let mut log = self.keepers.take_over(self.keepers.caller(Name::Log).with_list(chain));
            let mut head = self.keepers.take_over(self.keepers.caller(Name::Head));
            let (found, _) = tokio::try_join!(
                with_keepers(node, &mut log, TakeOver::outcome),
                with_keepers(node, &mut head, TakeOver::outcome)
            )?;
            let (log, head) = (log.into_leader(), head.into_leader());
            if found.vote.is_none() {
                wait_for_every_proposer(node).await;
            }
            let list = log.machine.list().clone();
            let last = head.machine.list().entries(0).next().map(|bytes| Head::from_bytes(bytes)).transpose();
            let last = match last {
                Ok(last) => last.unwrap_or_default(),
                Err(why) => {
                    node.explain(Obstacle::Refusing(why.to_string()));
                    return std::future::pending().await;
                }
            };
            match self.reconcile(node, &list, &mut claims).await {
                Ok((mut draft, replaced)) => {
                    stop_if_shut_out(node, draft.config.require_readable()).await;
                    node.change_copy(|copy| replaced.inspect(|from| _ = copy.splice(*from, Vec::new())));
                    draft.adopt(&last);
                    crate::configuring::log_first_version(node, &mut draft);
                    if let Err(why @ Unreadable::Older(_)) = draft.config.require_readable() {
                        node.explain(Obstacle::Refusing(why.to_string()));
                        return std::future::pending().await;
                    }
                    return Holder::begin(node, log, head, draft).await;
                }
                Err(why) => self.wait_for_entries(node, why).await?,
            }
        }
    }

    /// The log to go on from, given the list that the keepers have, or why a quorum of witnesses would refuse it. With it comes
    /// the number of the first entry that it replaces in this proposer's copy, if any.
    async fn reconcile(
        &self,
        node: &Node,
        found: &List,
        claims: &mut Claims<'_>,
    ) -> Result<(State, Option<u64>), String> {
        // Why too many witnesses refuse the log with our signed entries, once we know that they do.
        let mut refusal = None;
        loop {
            let mut draft = node.read_copy(State::clone);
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
                && refill(node, Source::all(node), &lacking, signed).await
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
    async fn wait_for_entries(&self, node: &Node, mut why: String) -> Result<(), Deposed> {
        let mut caller = self.keepers.caller(Name::Log);
        loop {
            node.explain(Obstacle::Refusing(why));
            sleep(LOOK_AGAIN_AFTER).await;
            let mut claims = self.cosigning.claims(node).await;
            let mut reading = self.keepers.drive(caller.read());
            with_keepers(node, &mut reading, Read::outcome).await?;
            caller = reading.machine.into_caller();
            match self.reconcile(node, caller.list(), &mut claims).await {
                Ok(_) => return Ok(()),
                Err(still) => why = still,
            }
        }
    }

    /// Another proposer may reach the keepers and witnesses. No other stall is a reason to give way: wrong clocks, above all,
    /// would send the lead in search of a proposer that shares their error.
    async fn give_way_while_cut_off(&self, node: &Node) -> Infallible {
        let (mut duty, mut logged) = (node.duty("reach a quorum of witnesses"), Complaints::default());
        let (mut unobstructed_at, mut heard_at) = (Instant::now(), Instant::now());
        loop {
            sleep(LOOK_AGAIN_AFTER).await;
            let (obstacle, stall) = (node.standing().obstacle, node.stalled.borrow().clone());
            if obstacle.is_none() {
                unobstructed_at = Instant::now();
            }
            if !node.heard_peers().is_empty() {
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
                        || crate::distance::is_any_peer_near(node).await
                    {
                        duty.failed("it commits nothing");
                    }
                }
                (None, Some(stall)) if self.cosigning.is_shunned().await => duty.failed(stall),
                _ => duty.done(),
            }
        }
    }
}

/// A proposer with an empty disk cannot tell a new deployment from one whose keepers have forgotten everything. Any peer may have
/// the only copy of the log, so the first holder begins only once it has heard them all.
async fn wait_for_every_proposer(node: &Node) {
    while node.read_copy(|state| state.head.serial == 0) {
        let heard = node.heard_peers();
        let Some(silent) = node.peers.iter().find(|peer| heard.iter().all(|it| it.rank != peer.rank)) else {
            return;
        };
        node.explain(Obstacle::Waiting(format!(
            "the ledger's first start needs all its machines: start {}",
            silent.name
        )));
        sleep(ASK_AGAIN_AFTER).await;
    }
}

/// A proposer with the wrong `peer_seed` hears no sound peer either, so it would outbid their holder for ever.
async fn stop_if_shut_out(node: &Node, configuration: Result<(), Unreadable>) {
    if configuration == Err(Unreadable::WrongKey) || node.shut_out.get().is_some() {
        node.explain(Obstacle::Refusing(node.shut_out.get_or_init(|| Unreadable::WrongKey).to_string()));
        std::future::pending().await
    }
}
