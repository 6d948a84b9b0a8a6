//! The leader's first duty: leaving what is committed with the keepers, then signing it, and having it cosigned.
//!
//! Each keeper and witness is called at its own pace, always about the newest round. A round ends with the first
//! quorum, so a slow one delays nobody, and skips the rounds that it missed.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    convert::Infallible,
    mem::discriminant,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use platform::ClockReading;
use tlog::{Checkpoint, Ed25519, Policy, Signed, Signer, VerifierKey, Witnessed};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use witness_client::{Ballot, Error, Keeper, LogKey, Witness};

use crate::{
    Config,
    ballots::{Ballots, Lost},
    clocks::{latest_credible, reached_by_most},
    deposit::Deposit,
    node::{Node, Unavailable},
    reconcile::{ASK_AGAIN_AFTER, reconcile},
    refill::Copies,
    state::{Command, Published, State},
    timekeeping::{Answer, Reckoning, Reference, WrongClocks},
};

/// How often an idle log is cosigned, in protocol time. This is what moves witnessed time.
const RENEW_EVERY: Duration = Duration::from_secs(5 * 60);
/// How often instead while witnessed time is further than that behind this machine's clock.
const RENEW_STALE_EVERY: Duration = Duration::from_secs(5);
/// How often, between rounds, the witnesses are asked whether they are there.
const PROBE_EVERY: Duration = Duration::from_secs(10);
/// How long a round waits for a quorum.
const ROUND_TIMEOUT: Duration = Duration::from_secs(5);
/// How much longer it waits for a better one, if there is something wrong with the first one's clocks.
const SECOND_CHANCE: Duration = Duration::from_secs(1);
/// The pause after a failure. For a witness that goes on failing, it doubles up to the longest.
const SHORTEST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// How many characters of a witness's error are kept. It chooses the words, and must not fill our disk with them.
const MAX_QUOTED: usize = 300;
/// How long after a stall was logged a change in its words may be. It doubles each time, up to the longest.
const FIRST_QUIET: Duration = Duration::from_secs(5);
const LONGEST_QUIET: Duration = Duration::from_secs(600);
const COSIGNERS: &str = "witnesses cosign";
const KEEPS_NOTHING: &str = "it will not keep our entries, because another ledger has asked it since, or it has cosigned others, is full or is not Tally's witness";

/// What it takes to get a checkpoint witnessed.
pub(crate) struct Cosigning {
    signer: Signer,
    key: LogKey,
    policy: Policy,
    witnesses: Vec<Witness>,
    keepers: Vec<Keeper>,
    /// Whether each keeper is in the process of the witness with the same place in its list.
    keepers_are_witnesses: bool,
    copies: Copies,
    /// How many replicas the ledger has.
    machines: usize,
}

/// One request to all the keepers and witnesses, and their verified answers so far.
struct Round {
    head: Checkpoint,
    /// It names the same tree.
    ballot: Ballot,
    /// The keepers that have said that they keep its entries.
    holders: watch::Sender<BTreeSet<String>>,
    /// `None` until those are a quorum.
    signed: watch::Sender<Option<Signed>>,
    answers: watch::Sender<Vec<Answer>>,
    /// Why each of them that has failed in this round did, by name.
    failures: watch::Sender<BTreeMap<String, String>>,
}

type Rounds = watch::Sender<Option<Arc<Round>>>;

/// Why a round published nothing.
#[derive(Debug, thiserror::Error)]
enum Stall {
    #[error("only {have} {who}, and {need} are needed{silent}")]
    NoQuorum { who: &'static str, have: usize, need: usize, silent: String },
    #[error("another ledger with this key has left entries with the keepers: see that only one runs")]
    Overtaken,
    #[error(transparent)]
    Clocks(#[from] WrongClocks),
    #[error(transparent)]
    Raft(#[from] Unavailable),
}

/// What has been logged of one kind of stall. Witnesses choose some of its words, and may change them at every try.
#[derive(Default)]
struct Complaints {
    last: Option<(String, Instant)>,
    quiet: Duration,
}

impl Complaints {
    /// Whether `words` are to be logged at `now`.
    fn is_due(&mut self, words: &str, now: Instant) -> bool {
        let is_due = self.last.as_ref().is_none_or(|(last, at)| last != words && now - *at >= self.quiet);
        if is_due {
            self.last = Some((words.to_owned(), now));
            self.quiet = (2 * self.quiet).clamp(FIRST_QUIET, LONGEST_QUIET);
        }
        is_due
    }
}

impl Round {
    fn fail(&self, name: &str, why: &str) {
        self.failures.send_modify(|all| drop(all.insert(name.to_owned(), why.to_owned())));
    }
}

impl Cosigning {
    pub fn new(config: &Config) -> anyhow::Result<Self> {
        let keepers = config.keeper_clients()?;
        Ok(Self {
            signer: config.signer(),
            key: LogKey::new(&config.log_seed),
            policy: config.trust.ledger.clone(),
            witnesses: config.witness_clients()?,
            keepers_are_witnesses: config.keepers.is_empty(),
            copies: Copies::new(config, &keepers),
            machines: config.machines.len(),
            keepers,
        })
    }

    pub fn stock_witnesses(&self) -> Vec<Witness> {
        self.witnesses.iter().filter(|witness| witness.is_stock()).cloned().collect()
    }

    /// Runs for as long as this replica leads.
    pub async fn run(&self, node: &Node) -> Infallible {
        node.stalled.send_replace(None);
        // The last leader may have called them a moment ago.
        join_all(self.witnesses.iter().map(Witness::miss_a_turn)).await;
        let rounds = Rounds::new(None);
        let calls = join_all(
            self.parties().into_iter().map(|party| call(node, &self.key, party, rounds.subscribe())),
        );
        let sign = async {
            let (mut reckoning, mut logged) = (None, HashMap::<_, Complaints>::new());
            let mut ballots = Ballots::new(&self.key, &self.keepers, self.policy.quorum);
            loop {
                let Err(stall) =
                    self.publish_until_stalled(node, &rounds, &mut ballots, &mut reckoning).await;
                let pause = match stall {
                    Stall::Clocks(_) => LONGEST_PAUSE,
                    Stall::NoQuorum { .. } => ASK_AGAIN_AFTER,
                    _ => SHORTEST_PAUSE,
                };
                let (kind, stall) = (discriminant(&stall), stall.to_string());
                if node.stalled.send_replace(Some(stall.clone())).is_none() {
                    logged.clear();
                }
                if logged.entry(kind).or_default().is_due(&stall, Instant::now()) {
                    tracing::warn!("{stall}");
                }
                sleep(pause).await;
            }
        };
        tokio::join!(sign, calls, self.give_way_while_cut_off(node)).0
    }

    async fn publish_until_stalled(
        &self,
        node: &Node,
        rounds: &Rounds,
        ballots: &mut Ballots<'_>,
        reckoning: &mut Option<Reckoning>,
    ) -> Result<Infallible, Stall> {
        let mut reconciled = Box::pin(reconcile(
            node,
            &self.signer,
            &self.witnesses,
            self.policy.quorum,
            &self.copies,
            ballots,
        ));
        let outcome = match timeout(ROUND_TIMEOUT, &mut reconciled).await {
            Ok(outcome) => outcome,
            Err(_) => {
                let stall = "too few witnesses confirm what the log holds: see that they are up";
                node.stalled.send_replace(Some(stall.to_owned()));
                reconciled.as_mut().await
            }
        };
        drop(reconciled);
        let cosigned = outcome.map_err(|lost| self.stall_of(lost))?;
        loop {
            // A round that waited for its turn would hold back the entries that came meanwhile for a second turn.
            let ready: FuturesUnordered<_> = self.witnesses.iter().map(Witness::ready).collect();
            ready.take(self.policy.quorum).count().await;
            let ballot = ballots.keep_or_win(node, cosigned).await.map_err(|lost| self.stall_of(lost))?;
            let witnessed = self.publish(node, rounds, ballot, cosigned, reckoning).await?;
            if node.stalled.send_replace(None).is_some() {
                tracing::info!("checkpoints are being witnessed again");
            }
            // Counted from witnessed time, not from now, in case the clocks jumped during the round.
            let age = Duration::from_secs(node.clock.read().time.saturating_sub(witnessed.time()));
            let size = witnessed.checkpoint().size;
            tokio::select! {
                grown = node.wait_for(|state| (state.tree.size() > size).then_some(())) => grown?,
                () = node.clock.inner().sleep(RENEW_EVERY.saturating_sub(age).max(RENEW_STALE_EVERY)) => {}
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

    /// Another replica may reach the witnesses. No other stall is a reason to give way: wrong clocks, above all, would send the
    /// lead in search of a replica that shares their error.
    async fn give_way_while_cut_off(&self, node: &Node) {
        let mut duty = node.duty("reach a quorum of witnesses");
        loop {
            sleep(LONGEST_PAUSE).await;
            let stall = node.stalled.borrow().clone();
            match stall {
                Some(stall) if !self.reaches_a_quorum().await => duty.failed(stall),
                _ => duty.done(),
            }
        }
    }

    async fn reaches_a_quorum(&self) -> bool {
        let is_quorum = |there: Vec<bool>| there.into_iter().filter(|it| *it).count() >= self.policy.quorum;
        is_quorum(join_all(self.witnesses.iter().map(Witness::is_there)).await)
            && (self.keepers_are_witnesses
                || is_quorum(join_all(self.keepers.iter().map(Keeper::is_there)).await))
    }

    /// The processes that a round calls, each of which is a keeper, a witness or both.
    fn parties(&self) -> Vec<(Option<&Keeper>, Option<&Witness>)> {
        let (keepers, witnesses) = (self.keepers.iter().map(Some), self.witnesses.iter().map(Some));
        match self.keepers_are_witnesses {
            true => keepers.zip(witnesses).collect(),
            false => keepers.map(|it| (it, None)).chain(witnesses.map(|it| (None, it))).collect(),
        }
    }

    /// One round, for a `ballot` that has been won. A witness has shown a checkpoint of `cosigned` entries, which may never
    /// have been published, or only before a rollback.
    async fn publish(
        &self,
        node: &Node,
        rounds: &Rounds,
        ballot: Ballot,
        cosigned: u64,
        reckoning: &mut Option<Reckoning>,
    ) -> Result<Witnessed, Stall> {
        let (head, settled, last_witnessed) = node.read(|state| {
            let published = state.published.as_ref().map_or(0, |it| it.size);
            let head = Checkpoint { size: ballot.size, root: ballot.root, ..state.head() };
            // If the log has been cut back since, what it has published says nothing of this tree.
            let settled = if state.holds(&head) { published.max(cosigned) } else { 0 };
            (head, settled, state.catalog.position().time())
        })?;
        let inherited = node.read(|state| inherited_reckoning(node, state))?;
        let reckoning = reckoning.get_or_insert(inherited);
        let (holders, signed, answers, failures) = Default::default();
        let round = Arc::new(Round { head, ballot, holders, signed, answers, failures });
        rounds.send_replace(Some(round.clone()));
        if round.head.size > settled {
            let mut holders = round.holders.subscribe();
            if timeout(ROUND_TIMEOUT, holders.wait_for(|all| all.len() >= self.policy.quorum)).await.is_err()
            {
                return Err(
                    self.too_few_keepers(&round.failures.borrow(), round.holders.borrow().iter().collect())
                );
            }
        }
        // Commit point. A quorum has voted for these entries, so no others of this size can ever get this far.
        let signed = Signed::verify(&self.signer.sign(&round.head), &self.policy.log, &Ed25519);
        let signed = signed.expect("the seed was checked against the log's key");
        round.signed.send_replace(Some(signed.clone()));
        let note = signed.note().to_owned() + &self.gather(node, &round, last_witnessed, reckoning).await?;
        let witnessed =
            self.policy.verify(&note, &Ed25519).expect("each cosignature was verified as it came");
        let reckoned = reckoning.correct(witnessed.time(), self.clock(node).time);
        // Commit point. From here every replica serves this checkpoint, or a later one.
        node.propose(Command::Publish(Published::of(&witnessed, reckoned))).await?;
        Ok(witnessed)
    }

    /// The cosignatures of a quorum whose time may be published. If the first three to answer will not do, or disagree, three
    /// of all four may do better.
    async fn gather(
        &self,
        node: &Node,
        round: &Round,
        last_witnessed: u64,
        reckoning: &mut Reckoning,
    ) -> Result<String, Stall> {
        let (mut answers, need) = (round.answers.subscribe(), self.policy.quorum);
        let mut choose = || {
            let answers = round.answers.borrow().clone();
            let credible = node.read(|state| latest_credible(node, state)).unwrap_or(0);
            let reckoned = reckoning.at(Instant::now(), node.clock.inner().speed());
            Reference { last_witnessed, clock: self.clock(node), reckoned, credible }.choose(answers, need)
        };
        if !wait_for_answers(&mut answers, need, ROUND_TIMEOUT).await {
            return Err(self.no_quorum(
                COSIGNERS,
                self.witnesses.iter().map(Witness::key),
                &round.failures.borrow(),
                answers.borrow().iter().map(|answer| &answer.witness).collect(),
            ));
        }
        let mut choice = choose();
        if !choice.as_ref().is_ok_and(|choice| choice.is_best) {
            wait_for_answers(&mut answers, self.witnesses.len(), SECOND_CHANCE).await;
            choice = choose();
        }
        Ok(choice?.lines)
    }

    /// This replica's clock, unless most replicas have said that it is later.
    fn clock(&self, node: &Node) -> ClockReading {
        let own = node.clock.read();
        let most = node.read(|state| reached_by_most(&state.clocks, self.machines)).unwrap_or(0);
        ClockReading { time: own.time.max(most), ..own }
    }

    fn stall_of(&self, lost: Lost) -> Stall {
        match lost {
            Lost::NoQuorum { promised, failures } => {
                self.too_few_keepers(&failures, promised.iter().collect())
            }
            Lost::Overtaken => Stall::Overtaken,
            Lost::Raft(why) => why.into(),
        }
    }

    /// Only the keepers that are `done` have done their part.
    fn too_few_keepers(&self, failures: &BTreeMap<String, String>, done: Vec<&String>) -> Stall {
        let who = if self.keepers_are_witnesses { COSIGNERS } else { "keepers take the log's entries" };
        self.no_quorum(who, self.keepers.iter().map(Keeper::key), failures, done)
    }

    fn no_quorum<'a>(
        &self,
        who: &'static str,
        all: impl Iterator<Item = &'a VerifierKey>,
        failures: &BTreeMap<String, String>,
        done: Vec<&String>,
    ) -> Stall {
        let silent = all.map(VerifierKey::name).filter(|name| done.iter().all(|done| done != name));
        let why =
            |name| format!("; {name}: {:.MAX_QUOTED$}", failures.get(name).map_or("no answer", |why| why));
        Stall::NoQuorum { who, have: done.len(), need: self.policy.quorum, silent: silent.map(why).collect() }
    }
}

/// A new leader carries on the last one's reckoning. If it began with the time last witnessed, witnesses that run fast would
/// be allowed a further lead at every election.
fn inherited_reckoning(node: &Node, state: &State) -> Reckoning {
    let (last_witnessed, now) = (state.catalog.position().time(), Instant::now());
    let reckoned = state.published.as_ref().map_or(last_witnessed, |published| {
        Reckoning::from(published.reckoned, state.published_at).at(now, node.clock.inner().speed())
    });
    Reckoning::from(reckoned.min(last_witnessed), now)
}

/// Whether `count` witnesses answer within `limit`.
async fn wait_for_answers(answers: &mut watch::Receiver<Vec<Answer>>, count: usize, limit: Duration) -> bool {
    timeout(limit, answers.wait_for(|all| all.len() >= count)).await.is_ok()
}

/// Has one process keep the newest round's entries, cosign its checkpoint, or both in that order. It does so again and again,
/// whether or not the round still needs it.
async fn call(
    node: &Node,
    key: &LogKey,
    (keeper, witness): (Option<&Keeper>, Option<&Witness>),
    mut rounds: watch::Receiver<Option<Arc<Round>>>,
) {
    let name = witness.map(Witness::key).or(keeper.map(Keeper::key)).expect("it has a role").name();
    let duty = if witness.is_some() { "cosigning" } else { "keeping entries" };
    // Only by cosigning again can a stock witness show that it is there.
    let idle = if witness.is_some_and(Witness::is_stock) { PROBE_EVERY } else { Duration::MAX };
    // How long until the next try, if the last one failed.
    let mut pause = None;
    let mut deposit = keeper.map(|keeper| Deposit::new(node, key, keeper));
    loop {
        let _ = timeout(pause.unwrap_or(idle), rounds.changed()).await;
        if let Some(witness) = witness {
            // First, so that its next turn goes to the newest round.
            witness.ready().await;
        }
        let Some(round) = rounds.borrow_and_update().clone() else { continue };
        let (size, mut later_rounds) = (round.head.size, rounds.clone());
        let prove = |old| node.read(|state| state.tree.consistency(old, size)).ok()?;
        // False if a later round came before this one was signed.
        let is_done = async {
            if let Some(deposit) = &mut deposit {
                match deposit.fill(round.ballot).await? {
                    true => round.holders.send_modify(|all| _ = all.insert(name.to_owned())),
                    false => round.fail(name, KEEPS_NOTHING),
                }
            }
            let Some(witness) = witness else { return Ok(true) };
            let mut signed = round.signed.subscribe();
            tokio::select! {
                biased;
                _ = signed.wait_for(Option::is_some) => {}
                _ = later_rounds.changed() => {}
            }
            let Some(signed) = round.signed.borrow().clone() else { return Ok(false) };
            let cosignature = witness.cosign(&signed, prove).await?;
            round.answers.send_modify(|all| {
                all.retain(|answer| answer.witness != name);
                all.push(Answer { witness: name.to_owned(), cosignature });
            });
            Ok::<_, Error>(true)
        };
        match is_done.await {
            Ok(false) => {}
            Ok(true) => {
                if pause.take().is_some() {
                    tracing::info!("{name} is {duty}");
                }
            }
            Err(error) => {
                let error: String = error.to_string().chars().take(MAX_QUOTED).collect();
                round.fail(name, &error);
                if pause.is_none() {
                    tracing::warn!("{name} is not {duty}: {error}");
                }
                pause = Some(pause.map_or(SHORTEST_PAUSE, |pause: Duration| LONGEST_PAUSE.min(2 * pause)));
            }
        }
    }
}
