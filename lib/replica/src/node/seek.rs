//! What a process does while it has no leader: join one if there is one, or else cold-start.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::Node;
use crate::StateMachine;
use crate::cold_start::{Decision, Plan, Report, decide, next_generation, quorum_is_gone};
use crate::disk::seal::random;
use crate::ids::{Generation, MachineId, Machines, NodeId, majority};
use crate::net::calls::{Answer, Caller, Request};
use crate::net::wire::{Peers, Target};
use crate::raft::LEASE;
use crate::record::{self, decide_fenced};

const POLL_INTERVAL: Duration = Duration::from_millis(40);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const JOIN_TIMEOUT: Duration = Duration::from_secs(4);

/// Longer than the other machine takes to give up on a dial of its own.
pub(super) const DIAL_BACK_TIMEOUT: Duration = Duration::from_secs(4);

/// The pause after meeting an obstacle that an operator may have to remove.
const OBSTACLE_PAUSE: Duration = Duration::from_millis(300);

/// The pause after failing to copy the winner's log, or to have it checked. It gives every other machine its turn, since one may lack less.
const FAILED_COPY_PAUSE: Duration = Duration::from_secs(2);

/// How often the machine of a slow step is polled.
const STILL_THERE_EVERY: Duration = Duration::from_millis(100);

/// For a poll on a connection that has just been in use, and so needs no handshake.
const STILL_THERE_TIMEOUT: Duration = Duration::from_millis(500);

/// A step of a cold start takes several syncs, and each may last until the watchdog withdraws its machine. With a shorter limit,
/// one slow disk would make every attempt fail. A machine that withdraws, or falls silent, ends the step at once.
const STEP_TIMEOUT: Duration = Duration::from_secs(60);

/// How long Raft may try to elect, with everyone up and enough voters running, before a cold start.
const ELECTION_PATIENCE: Duration = Duration::from_secs(4);

/// How long a member that is absent is given to return, before a fenced start goes on without it. Safety does not rest on this.
const ABSENCE_PATIENCE: Duration = Duration::from_secs(30);

/// Each machine lets those before it in the group coordinate first, by this much apiece.
const STAGGER: Duration = Duration::from_millis(150);

/// A wait shorter than this is not worth a line in the log.
const QUIET: Duration = Duration::from_secs(2);

type Reports = BTreeMap<MachineId, Report>;

pub(super) async fn seek<S: StateMachine>(node: &Arc<Node<S>>) -> Infallible {
    let mut search = Search::new(node);
    loop {
        if node.peers.is_withdrawn() || node.member().is_some_and(|member| member.in_touch_within(LEASE)) {
            search = Search::new(node);
            sleep(LEASE / 3).await;
        } else {
            search.round().await;
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// What an attempt has to wait for, and how long it pauses before the next.
struct Obstacle {
    what: String,
    pause: Duration,
}

/// By which a cold start is decided.
#[derive(Clone, Copy, PartialEq)]
enum Rules {
    OfTheDisks,
    /// See [`record`].
    Fenced,
}

impl Rules {
    fn decide(self, size: usize, reports: &Reports) -> Decision {
        match self {
            Self::OfTheDisks => decide(size, reports),
            Self::Fenced => decide_fenced(size, reports),
        }
    }
}

/// One spell without a leader.
struct Search<'a, S: StateMachine> {
    node: &'a Arc<Node<S>>,
    began: Instant,
    /// Since when every poll has allowed a cold start.
    startable_since: Option<Instant>,
    /// What the last attempt to join or to coordinate has to wait for, if it was not merely unlucky.
    obstacle: Option<String>,
    has_tried_its_disk: bool,
    logged: String,
}

impl<'a, S: StateMachine> Search<'a, S> {
    fn new(node: &'a Arc<Node<S>>) -> Self {
        Self {
            node,
            began: Instant::now(),
            startable_since: None,
            obstacle: None,
            has_tried_its_disk: false,
            logged: String::new(),
        }
    }

    async fn round(&mut self) {
        let node = self.node;
        let Poll { reports, failures, under_way } = poll(node).await;
        let is_overdue = self.began.elapsed() > ABSENCE_PATIENCE;
        let (reports, rules) = with_the_withdrawn(node, reports, &failures, is_overdue).await;
        let startable_since = self.startable_since.take();
        match rules.decide(node.peers.machines.len(), &reports) {
            Decision::Join(leader, generation) => {
                self.about_to_try(format!("the leader, {}, to take it in", node.peers.name(leader)));
                // A member is awaited, so one whose disk hangs must not ask to be one. A process that runs no id has only just written.
                if let Some(member) =
                    node.member().filter(|_| !std::mem::replace(&mut self.has_tried_its_disk, true))
                {
                    _ = member.store.log.rewrite_standing().await;
                }
                self.has_tried(join(node, leader, generation).await).await;
            }
            Decision::Wait(machines) => self.wait_for(describe_wait(&node.peers, &machines, &failures)),
            Decision::Start(_) if under_way => self.wait_for("a cold start to finish".into()),
            Decision::Start(plan) => {
                let winner = plan.preferring(node.peers.me, &reports).winner;
                self.about_to_try("an election or a cold start".into());
                let rank = reports.range(..node.peers.me).count() as u32;
                let patience = if quorum_is_gone(&reports) { Duration::ZERO } else { ELECTION_PATIENCE };
                let since = startable_since.unwrap_or_else(Instant::now);
                if since.elapsed() < patience + STAGGER * rank {
                    self.startable_since = Some(since);
                    return;
                }
                node.coordinating.store(true, Ordering::Relaxed);
                let outcome = cold_start(node, reports, winner, rules, &failures).await;
                node.coordinating.store(false, Ordering::Relaxed);
                self.has_tried(outcome).await;
            }
        }
    }

    fn about_to_try(&mut self, what: String) {
        self.wait_for(self.obstacle.clone().unwrap_or(what));
    }

    async fn has_tried(&mut self, outcome: Result<(), Obstacle>) {
        self.obstacle = outcome.as_ref().err().map(|obstacle| obstacle.what.clone());
        if let Err(Obstacle { what, pause }) = outcome {
            self.wait_for(what);
            sleep(pause).await;
        }
    }

    fn wait_for(&mut self, what: String) {
        if self.began.elapsed() > QUIET && self.logged != what {
            tracing::warn!("this replica is waiting for {what}");
            self.logged.clone_from(&what);
        }
        *self.node.waiting_for.lock() = what;
    }
}

/// What one round of asking every machine found.
#[derive(Default)]
struct Poll {
    reports: Reports,
    /// Why each of the others gave no report.
    failures: BTreeMap<MachineId, io::Error>,
    /// Whether any machine is coordinating a cold start.
    under_way: bool,
}

/// Asks every machine for its report. Once a leader has answered, it does not wait for the rest.
async fn poll<S: StateMachine>(node: &Arc<Node<S>>) -> Poll {
    // Spawned, so that a call for which we do not wait still times out. That is what replaces a stuck connection.
    let ask = |(machine, _)| {
        let node = node.clone();
        let call = tokio::spawn(async move { node.call(machine, Request::Poll, POLL_TIMEOUT).await });
        async move { (machine, call.await.map_err(io::Error::other).flatten()) }
    };
    let mut answers: FuturesUnordered<_> = (0..).zip(node.peers.machines.iter().map(drop)).map(ask).collect();
    let mut poll = Poll::default();
    loop {
        match answers.next().await {
            None => return poll,
            Some((machine, Ok(Answer::Report { report, coordinating }))) => {
                node.heard_from(machine);
                poll.under_way |= coordinating;
                if poll.reports.entry(machine).or_insert(*report).leads.is_some() {
                    return poll;
                }
            }
            Some((machine, Ok(_))) => {
                _ = poll.failures.insert(machine, io::Error::other("it is reading its disk"))
            }
            Some((machine, Err(error))) => _ = poll.failures.insert(machine, error),
        }
    }
}

/// Adds the reports of machines whose disks hang, if a cold start is possible with them and not without. It is fenced
/// only if the disks allow none, and no machine is absent that may yet be expected.
async fn with_the_withdrawn<S: StateMachine>(
    node: &Arc<Node<S>>,
    reports: Reports,
    failures: &BTreeMap<MachineId, io::Error>,
    is_overdue: bool,
) -> (Reports, Rules) {
    let size = node.peers.machines.len();
    let is_busy = |(_, error): &(_, &io::Error)| error.kind() == io::ErrorKind::ResourceBusy;
    let mut unasked: Machines = failures.iter().filter(is_busy).map(|(machine, _)| *machine).collect();
    let mut all = reports.clone();
    // One's report may name another that nobody awaited before.
    while let Decision::Wait(missing) = decide(size, &all)
        && let Some(machine) = missing.iter().find_map(|machine| unasked.take(machine))
    {
        if let Ok(Answer::Report { report, .. }) =
            node.call_as(true, machine, Request::Poll, POLL_TIMEOUT).await
        {
            all.insert(machine, Report { withdrawn: true, ..*report });
        }
    }
    let may_fence = S::RECORD.is_some() && (is_overdue || all.len() == size);
    let mut allowed = [Rules::OfTheDisks].into_iter().chain(may_fence.then_some(Rules::Fenced));
    match allowed.find(|rules| matches!(rules.decide(size, &all), Decision::Start(_))) {
        Some(rules) => (all, rules),
        None => (reports, Rules::OfTheDisks),
    }
}

/// Says whom this replica is waiting for, why they have not answered, and what the operator can do.
fn describe_wait(peers: &Peers, machines: &Machines, failures: &BTreeMap<MachineId, io::Error>) -> String {
    let describe = |machine: &MachineId| match failures.get(machine) {
        Some(error) if error.kind() != io::ErrorKind::TimedOut => {
            format!("{}: {error}", peers.name(*machine))
        }
        _ => format!("{}: it is silent", peers.name(*machine)),
    };
    // This is how a refused certificate is reported, and a refused greeting.
    let is_refused = |error: &io::Error| error.kind() == io::ErrorKind::InvalidData;
    let advice = if machines.iter().filter_map(|machine| failures.get(machine)).any(is_refused) {
        "a machine that fails its handshake is up, but its build or its configuration differs from this one's"
    } else {
        "start or replace what is down, or declare it lost"
    };
    format!(
        "a quorum, or for {} to answer ({}); {advice}",
        peers.names(machines.iter().copied()).join(" and "),
        machines.iter().map(describe).collect::<Vec<_>>().join("; ")
    )
}

/// Makes a call that may take as long as `limit`, but gives up as soon as the machine stops answering polls. A machine
/// that has lost power or is cut off never closes its connection, so the call alone would wait out its whole limit.
async fn call_while_it_answers<S: StateMachine>(
    node: &Arc<Node<S>>,
    machine: MachineId,
    request: Request,
    limit: Duration,
) -> Option<Answer> {
    let withdrawn = matches!(&request, Request::Promise { polled, .. } if polled.withdrawn);
    let falls_silent = async {
        sleep(STILL_THERE_EVERY).await;
        while node.call_as(withdrawn, machine, Request::Poll, STILL_THERE_TIMEOUT).await.is_ok() {
            sleep(STILL_THERE_EVERY).await;
        }
    };
    tokio::select! {
        biased;
        answer = node.call_as(withdrawn, machine, request, limit) => answer.ok(),
        () = falls_silent => None,
    }
}

async fn join<S: StateMachine>(
    node: &Arc<Node<S>>,
    leader: MachineId,
    generation: Generation,
) -> Result<(), Obstacle> {
    // An id that is still running has kept its vote, so it may return as itself.
    let running = node.member().map(|member| member.target).filter(|target| target.generation == generation);
    let (asked_from, target) = (node.target(), running.unwrap_or_else(|| node.new_target(generation)));
    let request = Request::Join(target, node.peers.this_process());
    match call_while_it_answers(node, leader, request, JOIN_TIMEOUT).await {
        Some(Answer::Joined(lineage)) if running.is_none() => {
            tracing::info!("joining generation {} as a learner", lineage.ordinal(generation));
            node.join(asked_from, target, &lineage).await;
        }
        Some(Answer::NotAtAddress(why)) => return Err(not_at_address(&why)),
        _ => {}
    }
    Ok(())
}

fn not_at_address(why: &str) -> Obstacle {
    Obstacle { what: format!("its peers to reach it at its machine's address: {why}"), pause: OBSTACLE_PAUSE }
}

/// Succeeds once so many of `machines` have found this process at its address that with it they are a majority.
///
/// One process speaks for each machine, and that is the one which the others dial. A coordinator answers its own poll, so it
/// must prove that it is that one. The others cannot demand the proof, since a machine that can dial nobody may still promise.
async fn confirm_address<S: StateMachine>(
    node: &Arc<Node<S>>,
    machines: &Machines,
) -> Result<(), Option<Obstacle>> {
    let request = || Request::DialBack(node.peers.this_process());
    let others = machines.iter().filter(|machine| **machine != node.peers.me);
    let mut answers: FuturesUnordered<_> =
        others.map(|other| call_while_it_answers(node, *other, request(), DIAL_BACK_TIMEOUT)).collect();
    let (mut needed, mut refusal) = (majority(node.peers.machines.len()) - 1, None);
    while needed > 0 {
        match answers.next().await {
            Some(Some(Answer::Done)) => needed -= 1,
            Some(Some(Answer::NotAtAddress(why))) => refusal = Some(not_at_address(&why)),
            Some(_) => {}
            None => return Err(refusal),
        }
    }
    Ok(())
}

impl<S: StateMachine> Node<S> {
    /// Whether a majority of all machines answer this one's calls, among `machines` and itself.
    pub async fn reaches_a_majority(self: &Arc<Self>, machines: Machines) -> bool {
        let polls = machines.into_iter().map(|machine| self.call(machine, Request::Poll, POLL_TIMEOUT));
        let reports = polls.collect::<FuturesUnordered<_>>();
        let reports =
            reports.filter(|answer| std::future::ready(matches!(answer, Ok(Answer::Report { .. }))));
        let needed = majority(self.peers.machines.len());
        reports.take(needed).count().await == needed
    }
}

/// Stops nobody's id for a cold start that is bound to fail. An error says what it must wait for.
async fn cold_start<S: StateMachine>(
    node: &Arc<Node<S>>,
    polled: Reports,
    winner: MachineId,
    rules: Rules,
    failures: &BTreeMap<MachineId, io::Error>,
) -> Result<(), Obstacle> {
    let needs_record = S::RECORD.is_some()
        && (rules == Rules::Fenced || record::is_needed(node.peers.machines.len(), &polled));
    let invited = polled.keys().copied().collect();
    if let Err(refusal) = confirm_address(node, &invited).await {
        return refusal.map_or(Ok(()), Err);
    }
    // The winner adds to its log before it is elected, and so would win every later attempt too. So one that could not be
    // elected has its log copied. It is never passed over, since nobody can know that its last entries are uncommitted.
    let mut must_copy = polled[&winner].withdrawn;
    if winner != node.peers.me && !must_copy {
        match call_while_it_answers(node, winner, Request::Reach(invited), DIAL_BACK_TIMEOUT).await {
            Some(answer) => must_copy = !matches!(answer, Answer::Done),
            None => return Ok(()),
        }
    }
    // The record checks the coordinator's own log.
    must_copy |= needs_record && winner != node.peers.me;
    if must_copy && !polled.get(&node.peers.me).is_some_and(|mine| mine.may_copy(&polled[&winner])) {
        return Err(copy_failed(node, winner, "this disk holds another history"));
    }
    // Whoever is invited is awaited from then on. So one that is not needed must show that it could promise. If its disk hangs, it
    // soon withdraws, and a later poll is judged without it.
    let is_spare = |machine: &&MachineId| {
        let mut others = polled.clone();
        others.remove(machine);
        !polled[machine].withdrawn && matches!(decide(node.peers.machines.len(), &others), Decision::Start(_))
    };
    let try_disk =
        |machine: &MachineId| call_while_it_answers(node, *machine, Request::TryDisk, STEP_TIMEOUT);
    let answers = join_all(polled.keys().filter(is_spare).map(try_disk)).await;
    if !answers.iter().all(|answer| matches!(answer, Some(Answer::Done))) {
        return Ok(());
    }

    // Giving up at any point is safe: each machine that has promised goes back to polling, and joins or starts whatever it then finds.
    let Some((generation, reports, mut plan)) = gather_promises(node, polled, rules).await else {
        return Ok(());
    };
    let (me, best) = (node.peers.me, &reports[&plan.winner]);
    if plan.winner != me && (must_copy || best.withdrawn) {
        let mine = reports.get(&me).filter(|mine| mine.may_copy(best));
        let Some((id, source)) = mine.and_then(|mine| mine.id).zip(best.id) else { return Ok(()) };
        tracing::info!("this replica copies the log of {}, which cannot lead", node.peers.name(plan.winner));
        let copied = node.copy_log(Target { generation, id }, source).await;
        copied.map_err(|why| copy_failed(node, plan.winner, why))?;
        if node.report().is_none_or(|now| now.last != best.last) {
            return Ok(());
        }
        plan.winner = me;
    }
    if needs_record {
        let Some(store) = node.store().filter(|_| plan.winner == me) else { return Ok(()) };
        store.consult_record((rules == Rules::Fenced).then_some(generation)).await.map_err(|why| {
            let wait = describe_wait(&node.peers, &failures.keys().copied().collect(), failures);
            Obstacle { what: format!("{wait}. It cannot go on alone, since {why}"), pause: FAILED_COPY_PAUSE }
        })?;
    }
    begin(node, generation, &reports, plan).await;
    Ok(())
}

fn copy_failed<S: StateMachine>(node: &Node<S>, winner: MachineId, why: impl Display) -> Obstacle {
    let winner = node.peers.name(winner);
    let what = format!(
        "a copy of the most advanced log from {winner}, which cannot dial or whose disk hangs ({why})"
    );
    Obstacle { what, pause: FAILED_COPY_PAUSE }
}

/// Step 2 of [`crate::cold_start`].
async fn gather_promises<S: StateMachine>(
    node: &Arc<Node<S>>,
    polled: Reports,
    rules: Rules,
) -> Option<(Generation, Reports, Plan)> {
    let unix_ms = std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
    let generation = next_generation(&polled, unix_ms, u64::from_le_bytes(random()));
    let generation = if rules == Rules::Fenced { generation.fenced() } else { generation };
    let invited: Machines = polled.keys().copied().collect();
    let promises = polled.into_iter().map(|(machine, polled)| {
        let request = Request::Promise { generation, invited: invited.clone(), polled: polled.into() };
        async move {
            match call_while_it_answers(node, machine, request, STEP_TIMEOUT).await? {
                Answer::Report { report, .. } => Some((machine, *report)),
                _ => None,
            }
        }
    });
    let reports: Reports = join_all(promises).await.into_iter().collect::<Option<_>>()?;
    let Decision::Start(plan) = rules.decide(node.peers.machines.len(), &reports) else { return None };
    let plan = plan.preferring(node.peers.me, &reports);

    // Each who promised must prove, with every id stopped, to be the process that speaks for its machine. A connection may
    // date from before a replacement. On a new one, only the process that made a promise can report the id that goes with it.
    node.callers.iter().chain(&*node.callers_to_withdrawn).for_each(Caller::hang_up);
    let is_the_same = async |machine: MachineId| {
        let answer = node.call_as(reports[&machine].withdrawn, machine, Request::Poll, POLL_TIMEOUT).await;
        matches!(answer, Ok(Answer::Report { report, .. }) if report.id == reports[&machine].id)
    };
    join_all(invited.iter().copied().map(is_the_same)).await.into_iter().all(|is| is).then_some(())?;
    confirm_address(node, &invited).await.ok()?;
    Some((generation, reports, plan))
}

/// Step 3 of [`crate::cold_start`]. A machine that has withdrawn begins nothing, and has just confirmed its promise.
async fn begin<S: StateMachine>(
    node: &Arc<Node<S>>,
    generation: Generation,
    reports: &Reports,
    plan: Plan,
) -> Option<()> {
    let able = |machine| reports.get(&machine).filter(|report| !report.withdrawn);
    // The seat of any other voter goes to an id that nobody runs.
    let id = |machine| able(machine).and_then(|report| report.id).unwrap_or(NodeId::empty_seat(machine));
    let voters: Vec<_> = plan.voters.iter().copied().map(id).collect();
    let begin = |machine| {
        let target = Target { generation, id: id(machine) };
        let request = Request::Begin { target, plan: plan.clone(), voters: voters.clone() };
        async move {
            matches!(call_while_it_answers(node, machine, request, STEP_TIMEOUT).await?, Answer::Done)
                .then_some(())
        }
    };
    let losers =
        reports.keys().copied().filter(|machine| *machine != plan.winner && able(*machine).is_some());
    join_all(losers.map(begin)).await.into_iter().collect::<Option<()>>()?;
    begin(plan.winner).await?;

    let (number, winner) = (plan.lineage.ordinal(generation), node.peers.name(plan.winner));
    if plan.loss.is_some() && !plan.lineage.0.is_empty() {
        tracing::error!(
            "generation {number} starts from the log of {winner}; acknowledged commands may be lost"
        );
    } else {
        tracing::info!("generation {number} starts from the log of {winner}");
    }
    Some(())
}
