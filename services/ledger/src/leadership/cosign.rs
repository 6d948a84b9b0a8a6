//! The holder's first duty: signing what is committed, and having it cosigned.
//!
//! Each witness is called at its own pace, always about the newest round. A round ends with the first
//! quorum, so a slow one delays nobody, and skips the rounds that it missed.

use std::{
    collections::{BTreeMap, HashMap},
    convert::Infallible,
    mem::discriminant,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use platform::ClockReading;
use tlog::{Ed25519, Policy, Signed, Signer, Witnessed};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};
use witness_client::Witness;

use super::{
    reconcile::{ASK_AGAIN_AFTER, Claims},
    timekeeping::{Answer, Reckoning, Reference, WrongClocks},
    turns::Turns,
};
use crate::{
    Config,
    clocks::Clocks,
    complaints::{Complaints, MAX_QUOTED},
    election::elector::Elector,
    errors::Unavailable,
    log::{
        head::Published,
        local::LocalLog,
        state::{Command, State},
    },
    replication::{cache::Disk, proposing::Proposals},
};

/// How often an idle log is cosigned, in protocol time. This is what moves witnessed time.
const RENEW_EVERY: Duration = Duration::from_secs(5 * 60);
/// How often instead while witnessed time is further than that behind this machine's clock.
const RENEW_STALE_EVERY: Duration = Duration::from_secs(5);
/// How often, between rounds, the witnesses are asked whether they are there.
const PROBE_EVERY: Duration = Duration::from_secs(10);
/// How much longer a round waits for a better quorum, if there is something wrong with the first one's clocks.
const SECOND_CHANCE: Duration = Duration::from_secs(1);
/// The pause after a failure. For a witness that goes on failing, it doubles up to the longest.
const SHORTEST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// What it takes to get a checkpoint witnessed.
pub(crate) struct Cosigning {
    /// While this proposer leads: what keeps its checkpoints from being witnessed.
    pub stalled: watch::Sender<Option<String>>,
    pub turns: Turns,
    log: Arc<LocalLog>,
    elector: Arc<Elector>,
    proposals: Arc<Proposals>,
    clocks: Arc<Clocks>,
    disk: Arc<Disk>,
    signer: Signer,
    policy: Policy,
    witnesses: Vec<Witness>,
    /// Whether the last round that stalled did so for want of cosignatures.
    lacked_quorum: watch::Sender<bool>,
}

/// One request to all the witnesses, and their verified answers so far.
struct Round {
    signed: Signed,
    answers: watch::Sender<Vec<Answer>>,
    /// Why each of them that has failed in this round did, by name.
    failures: watch::Sender<BTreeMap<String, String>>,
}

type Rounds = watch::Sender<Option<Arc<Round>>>;

/// Why a round published nothing.
#[derive(Debug, thiserror::Error)]
enum Stall {
    #[error("only {have} witnesses cosign, and {need} are needed{silent}")]
    NoQuorum { have: usize, need: usize, silent: String },
    #[error(transparent)]
    Clocks(#[from] WrongClocks),
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
}

impl Cosigning {
    pub fn new(
        config: &Config,
        log: Arc<LocalLog>,
        elector: Arc<Elector>,
        proposals: Arc<Proposals>,
        clocks: Arc<Clocks>,
        disk: Arc<Disk>,
    ) -> anyhow::Result<Self> {
        let witnesses = config.witness_clients()?;
        Ok(Self {
            stalled: watch::Sender::default(),
            turns: Turns {
                elector: elector.clone(),
                has_stock_witnesses: witnesses.iter().any(Witness::is_stock),
            },
            log,
            elector,
            proposals,
            clocks,
            disk,
            signer: config.signer(),
            policy: config.trust.ledger.clone(),
            witnesses,
            lacked_quorum: watch::Sender::default(),
        })
    }

    /// They answer nobody's questions, so the leader says how they are.
    pub fn stock_witnesses(&self) -> impl Iterator<Item = &Witness> {
        self.witnesses.iter().filter(|witness| witness.is_stock())
    }

    /// The last leader may have called the witnesses a moment ago.
    pub async fn miss_a_turn(&self) {
        join_all(self.witnesses.iter().map(Witness::miss_a_turn)).await;
    }

    /// What a quorum says that it has cosigned.
    pub async fn claims(&self) -> Claims<'_> {
        Claims::gather(&self.log, &self.signer, &self.witnesses, self.policy.quorum).await
    }

    /// Runs for as long as this proposer holds the registers, unless the witnesses turn out to have what its log lacks.
    pub async fn run(&self, has_published: &Notify) -> String {
        let rounds = Rounds::new(None);
        let calls = join_all(self.witnesses.iter().map(|witness| self.call(witness, rounds.subscribe())));
        let sign = async {
            let (mut reckoning, mut logged) = (None, HashMap::<_, Complaints>::new());
            loop {
                let Err(stall) = self.publish_until_stalled(&rounds, has_published, &mut reckoning).await;
                let words = stall.to_string();
                self.lacked_quorum.send_replace(matches!(stall, Stall::NoQuorum { .. }));
                if self.stalled.send_replace(Some(words.clone())).is_none() {
                    logged.clear();
                }
                if logged.entry(discriminant(&stall)).or_default().is_due(&words, Instant::now()) {
                    tracing::warn!("{words}");
                }
                match stall {
                    Stall::Clocks(_) => sleep(LONGEST_PAUSE).await,
                    Stall::Unavailable(_) => sleep(SHORTEST_PAUSE).await,
                    Stall::NoQuorum { .. } => {
                        sleep(ASK_AGAIN_AFTER).await;
                        self.turns.until_confirmed().await;
                        let claims = self.claims().await;
                        if let Some(Err(objections)) = self.log.read_copy(|state| claims.verdict(state)) {
                            return objections;
                        }
                    }
                }
            }
        };
        tokio::select! {
            objections = sign => objections,
            _ = calls => unreachable!("there are witnesses, and their calls never end"),
        }
    }

    async fn publish_until_stalled(
        &self,
        rounds: &Rounds,
        has_published: &Notify,
        reckoning: &mut Option<Reckoning>,
    ) -> Result<Infallible, Stall> {
        loop {
            // A round that waited for its turn would hold back the entries that came meanwhile for a second turn.
            let ready: FuturesUnordered<_> = self.witnesses.iter().map(Witness::ready).collect();
            ready.take(self.policy.quorum).count().await;
            let witnessed = self.publish(rounds, reckoning).await?;
            if self.log.read(|state| state.catalog.position().time() >= witnessed.time())? {
                has_published.notify_one();
            }
            if self.stalled.send_replace(None).is_some() {
                tracing::info!("checkpoints are being witnessed again");
            }
            // Counted from witnessed time, not from now, in case the clocks jumped during the round.
            let age = || Duration::from_secs(self.clocks.own.read().time.saturating_sub(witnessed.time()));
            let size = witnessed.checkpoint().size;
            tokio::select! {
                grown = self.log.wait_for(|state| (state.tree.size() > size).then_some(())) => grown?,
                () = self.clocks.own.inner().sleep(|| RENEW_EVERY.saturating_sub(age()).max(RENEW_STALE_EVERY)) => {}
                () = self.quorum_goes_missing() => {}
            }
        }
    }

    /// Ends the wait between rounds early, so that the next round reports an outage of the witnesses within seconds.
    async fn quorum_goes_missing(&self) {
        loop {
            sleep(PROBE_EVERY).await;
            if !self.reaches_a_quorum().await {
                return;
            }
        }
    }

    /// Whether a stall may be this proposer's alone. Witnesses that it reaches may still refuse its address.
    pub async fn is_shunned(&self) -> bool {
        let lacked_quorum = *self.lacked_quorum.borrow();
        lacked_quorum || !self.reaches_a_quorum().await
    }

    async fn reaches_a_quorum(&self) -> bool {
        let there = join_all(self.witnesses.iter().map(Witness::is_there)).await;
        there.into_iter().filter(|it| *it).count() >= self.policy.quorum
    }

    /// One round.
    async fn publish(&self, rounds: &Rounds, reckoning: &mut Option<Reckoning>) -> Result<Witnessed, Stall> {
        let (end, last_witnessed) =
            self.log.read(|state| (state.checkpoint(), state.catalog.position().time()))?;
        let inherited = self.log.read(|state| self.inherited_reckoning(state))?;
        let reckoning = reckoning.get_or_insert(inherited);
        self.disk.until_synced(&self.log, end.size).await;
        // A quorum of keepers has voted for these entries, so no others of this size can ever get this far.
        let signed = Signed::verify(&self.signer.sign(&end), &self.policy.log, &Ed25519);
        let signed = signed.expect("the seed was checked against the log's key");
        let (answers, failures) = Default::default();
        let round = Arc::new(Round { signed: signed.clone(), answers, failures });
        rounds.send_replace(Some(round.clone()));
        let note = signed.note().to_owned() + &self.gather(&round, last_witnessed, reckoning).await?;
        let witnessed =
            self.policy.verify(&note, &Ed25519).expect("each cosignature was verified as it came");
        let reckoned = reckoning.correct(witnessed.time(), self.read_clocks().0.time);
        // Commit point. From here every replica serves this checkpoint, or a later one.
        self.proposals.propose(Command::Publish(Published::of(&witnessed, reckoned))).await?;
        Ok(witnessed)
    }

    /// The cosignatures of a quorum whose time may be published. If the first three to answer will not do, or disagree, three
    /// of all four may do better.
    async fn gather(
        &self,
        round: &Round,
        last_witnessed: u64,
        reckoning: &mut Reckoning,
    ) -> Result<String, Stall> {
        let (mut answers, need) = (round.answers.subscribe(), self.policy.quorum);
        let mut choose = || {
            let answers = round.answers.borrow().clone();
            let credible = self.log.read(|state| self.clocks.latest_credible(state)).unwrap_or(0);
            let reckoned = reckoning.at(Instant::now(), self.clocks.own.inner().speed());
            let (clock, agreed) = self.read_clocks();
            Reference { last_witnessed, clock, agreed, reckoned, credible }.choose(answers, need)
        };
        let patience = self.witnesses.iter().map(Witness::timeout).max().unwrap_or_default();
        if !wait_for_answers(&mut answers, need, patience).await {
            return Err(self.no_quorum(round));
        }
        let mut choice = choose();
        if !choice.as_ref().is_ok_and(|choice| choice.is_best) {
            wait_for_answers(&mut answers, self.witnesses.len(), SECOND_CHANCE).await;
            choice = choose();
        }
        Ok(choice?.lines)
    }

    fn no_quorum(&self, round: &Round) -> Stall {
        let (answers, failures) = (round.answers.borrow(), round.failures.borrow());
        let names = self.witnesses.iter().map(|witness| witness.key().name());
        let silent = names.filter(|name| answers.iter().all(|answer| answer.witness != *name));
        let why =
            |name| format!("; {name}: {:.MAX_QUOTED$}", failures.get(name).map_or("no answer", |why| why));
        Stall::NoQuorum { have: answers.len(), need: self.policy.quorum, silent: silent.map(why).collect() }
    }

    /// [`Reference::clock`], which is ours unless half of the running proposers say that it is later, and [`Reference::agreed`].
    fn read_clocks(&self) -> (ClockReading, u64) {
        let own = self.clocks.own.read();
        let (agreed, of_half) =
            self.clocks.medians(own.time, self.elector.heard_peers().into_iter().map(|peer| peer.rank));
        (ClockReading { time: own.time.max(of_half), ..own }, agreed)
    }

    /// A new leader carries on the last one's reckoning. If it began with the time last witnessed, witnesses that run fast would
    /// be allowed a further lead at every election.
    fn inherited_reckoning(&self, state: &State) -> Reckoning {
        let (last_witnessed, now) = (state.catalog.position().time(), Instant::now());
        let reckoned = state.head.published.as_ref().map_or(last_witnessed, |published| {
            Reckoning::from(published.reckoned, state.published_at).at(now, self.clocks.own.inner().speed())
        });
        Reckoning::from(reckoned.min(last_witnessed), now)
    }

    /// Has one witness cosign the newest round's checkpoint. It does so again and again, whether or not the round still needs it.
    async fn call(&self, witness: &Witness, mut rounds: watch::Receiver<Option<Arc<Round>>>) {
        let name = witness.key().name();
        // Only by cosigning again can a stock witness show that it is there.
        let idle = if witness.is_stock() { PROBE_EVERY } else { Duration::MAX };
        // How long until the next try, if the last one failed.
        let mut pause = None;
        loop {
            let _ = timeout(pause.unwrap_or(idle), rounds.changed()).await;
            // First, so that its next turn goes to the newest round.
            witness.ready().await;
            self.turns.until_confirmed().await;
            let Some(round) = rounds.borrow_and_update().clone() else { continue };
            let prove =
                |old| self.log.read_copy(|state| state.tree.consistency(old, round.signed.checkpoint().size));
            match witness.cosign(&round.signed, prove).await {
                Ok(cosignature) => {
                    round.answers.send_modify(|all| {
                        all.retain(|answer| answer.witness != name);
                        all.push(Answer { witness: name.to_owned(), cosignature });
                    });
                    if pause.take().is_some() {
                        tracing::info!("{name} is cosigning");
                    }
                }
                Err(error) => {
                    let error: String = error.to_string().chars().take(MAX_QUOTED).collect();
                    if pause.is_none() {
                        tracing::warn!("{name} is not cosigning: {error}");
                    }
                    round.failures.send_modify(|all| drop(all.insert(name.to_owned(), error)));
                    pause =
                        Some(pause.map_or(SHORTEST_PAUSE, |pause: Duration| LONGEST_PAUSE.min(2 * pause)));
                }
            }
        }
    }
}

/// Whether `count` witnesses answer within `limit`.
async fn wait_for_answers(answers: &mut watch::Receiver<Vec<Answer>>, count: usize, limit: Duration) -> bool {
    timeout(limit, answers.wait_for(|all| all.len() >= count)).await.is_ok()
}
