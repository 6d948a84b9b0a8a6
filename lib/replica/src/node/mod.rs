//! One process's part in its group, and the changes of Raft id that it goes through.
//!
//! ```text
//! no id ──join──▶ running ──promise──▶ promised ──begin──▶ running
//! ```
//! From any state it may also join a generation that proves to be alive, or promise a higher one.
//! Each of those takes a new id, and the old one never runs again.

mod aside;
mod failover;
mod member;
pub(crate) mod scrub;
mod seek;
mod upkeep;
mod watchdog;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use openraft::{EntryPayload, LogIdOptionExt};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::watch;

pub(crate) use self::member::Member;
use crate::StateMachine;
use crate::alarm::Alarm;
use crate::cold_start::{Lineage, Plan, Report};
use crate::disk::seal::random;
use crate::ids::{Generation, MachineId, Machines, NodeId};
use crate::locks::Mutex;
use crate::net::calls::{Answer, Caller, Request};
use crate::net::replication::Network;
use crate::net::wire::{Peers, Purpose, Target};
use crate::net::{copy, serve};
use crate::raft::{Action, Entry, LEASE, LeaderId, LogId, Membership, Term, Vote};
use crate::store::{Site, Store};

/// How long a replica may go unheard and still count as in touch.
pub(crate) const IN_TOUCH: Duration = Duration::from_secs(1);

pub(crate) struct Node<S: StateMachine> {
    pub peers: Arc<Peers>,
    pub alarm: Alarm,
    /// `None` until the disk has been read.
    pub store: watch::Sender<Option<Arc<Store<S>>>>,
    pub route: watch::Sender<Option<Arc<Route>>>,
    /// The term in which this process is the caught-up leader.
    pub leading: watch::Sender<Option<LeaderId>>,
    /// What the search for the group is waiting for.
    pub waiting_for: Mutex<String>,
    runtime: Handle,
    callers: Arc<[Caller]>,
    callers_to_withdrawn: Arc<[Caller]>,
    seat: watch::Sender<Seat<S>>,
    /// Held throughout a change of seat, but not while the log waits for a disk that has made this process withdraw.
    changing: tokio::sync::Mutex<()>,
    coordinating: AtomicBool,
    aside: Mutex<aside::Aside>,
    /// The last leader whose process is known to have ended. Held while a leader is being checked on.
    dead_leader: tokio::sync::Mutex<Option<Vote>>,
}

enum Seat<S: StateMachine> {
    Vacant,
    Promised(Target),
    Running(Arc<Member<S>>),
}

/// The way to one leader. A new leader gets a new connection, so nothing waits on a frozen one.
pub(crate) struct Route {
    pub leader: MachineId,
    pub caller: Caller,
}

impl<S: StateMachine> Node<S> {
    pub fn new(peers: Peers, alarm: Alarm, runtime: Handle) -> Self {
        let peers = Arc::new(peers);
        let callers = |purpose| {
            let caller = |(machine, _)| Caller::new(peers.clone(), machine, purpose, runtime.clone());
            (0..).zip(&peers.machines).map(caller).collect()
        };
        Self {
            callers: callers(Purpose::Calls),
            callers_to_withdrawn: callers(Purpose::CallsToWithdrawn),
            peers,
            alarm,
            store: watch::Sender::new(None),
            route: watch::Sender::new(None),
            leading: watch::Sender::new(None),
            waiting_for: Mutex::new("its disk to be read".into()),
            runtime,
            seat: watch::Sender::new(Seat::Vacant),
            changing: tokio::sync::Mutex::new(()),
            coordinating: AtomicBool::new(false),
            aside: Mutex::default(),
            dead_leader: tokio::sync::Mutex::new(None),
        }
    }

    /// Runs until told to stop, or until the alarm is raised.
    pub async fn run(self: &Arc<Self>, site: Site<S>, listener: std::net::TcpListener, stop: impl Future) {
        tokio::select! {
            Err(error) = self.work(site, listener) => {
                self.alarm.raise(format_args!("loading its folder failed ({error})"));
            }
            _ = self.alarm.raised() => {}
            _ = stop => {}
        }
    }

    async fn work(
        self: &Arc<Self>,
        site: Site<S>,
        listener: std::net::TcpListener,
    ) -> io::Result<Infallible> {
        let listener = TcpListener::from_std(listener)?;
        let take_part = async {
            self.store.send_replace(Some(Store::open(Arc::new(site)).await?));
            Ok(tokio::select! {
                never = seek::seek(self) => never,
                never = upkeep::tend(self) => never,
                never = upkeep::keep_roster(self) => never,
                never = scrub::scrub(self) => never,
                never = aside::stay_within_reach(self) => never,
                never = watchdog::watch_the_disk(self) => never,
            })
        };
        // It answers while it reads its disk, which may hang, so that a leader can learn that its old id has ended.
        tokio::select! {
            never = serve::serve(self, listener) => Ok(never),
            failed = take_part => failed,
        }
    }

    /// Lets go of everything, the folder's lock included, once nothing runs any more.
    pub fn clear(&self) {
        self.vacate();
        self.store.send_replace(None);
    }

    pub fn store(&self) -> Option<Arc<Store<S>>> {
        self.store.borrow().clone()
    }

    pub fn member(&self) -> Option<Arc<Member<S>>> {
        match &*self.seat.borrow() {
            Seat::Running(member) => Some(member.clone()),
            _ => None,
        }
    }

    /// The running id, if it is the one that a message is for.
    pub fn member_named(&self, target: Target) -> Option<Arc<Member<S>>> {
        self.member().filter(|member| member.target == target)
    }

    pub fn holds_promise(&self, target: Target) -> bool {
        matches!(*self.seat.borrow(), Seat::Promised(promised) if promised == target)
    }

    pub async fn retirement_of(&self, target: Target) {
        _ = self.seat.subscribe().wait_for(|seat| seat.target() != Some(target)).await;
    }

    /// Calls any machine, this one included.
    pub async fn call(
        self: &Arc<Self>,
        machine: MachineId,
        request: Request,
        timeout: Duration,
    ) -> io::Result<Answer> {
        self.call_as(false, machine, request, timeout).await
    }

    /// A machine that has withdrawn refuses every call, except from a caller that allows for its being `withdrawn`.
    pub async fn call_as(
        self: &Arc<Self>,
        withdrawn: bool,
        machine: MachineId,
        request: Request,
        timeout: Duration,
    ) -> io::Result<Answer> {
        let callers = if withdrawn { &self.callers_to_withdrawn } else { &self.callers };
        match callers.get(usize::from(machine)) {
            Some(_) if machine == self.peers.me => Ok(serve::answer(self, request).await),
            Some(caller) => caller.call(request, timeout).await,
            None => Ok(Answer::Refused),
        }
    }

    pub fn report(&self) -> Option<Report> {
        let leads = self
            .member()
            .filter(|member| member.leads_within(LEASE) && !member.is_stuck())
            .map(|member| member.target.generation);
        let (moves, machines) = (transport::Whereabouts::read(), (0..).zip(&self.peers.machines));
        let written_off =
            machines.filter(|(_, it)| moves.is_written_off(&it.address)).map(|(id, _)| id).collect();
        Some(Report {
            id: self.target().map(|target| target.id),
            leads,
            written_off,
            ..self.store()?.report()
        })
    }

    pub fn is_coordinating(&self) -> bool {
        self.coordinating.load(Ordering::Relaxed)
    }

    /// It does not wait for the disk, which may hang, since no later process would believe the declaration.
    pub fn note_lost(&self, machine: MachineId) -> Option<()> {
        self.store()?.log.amend_standing(|standing| _ = standing.lost.insert(machine));
        Some(())
    }

    /// A machine that speaks, or its replacement, is worth dialling and no longer lost.
    pub fn heard_from(&self, machine: MachineId) {
        if let Some(caller) = self.callers.get(usize::from(machine)) {
            caller.redial.reset();
        }
        if let Some(store) = self.store() {
            store.log.amend_standing(|standing| _ = standing.lost.remove(&machine));
        }
    }

    /// Step 2 of a cold start: stops the running id for good, and reports the log that it leaves.
    pub async fn promise(
        &self,
        generation: Generation,
        invited: Machines,
        polled: &Report,
    ) -> Option<Report> {
        let _changing = self.changing.lock().await;
        if !self.report()?.may_promise(generation, polled) {
            return None;
        }
        let promised = async {
            let store = self.retire().await?;
            store.log.amend_standing(|standing| {
                standing.promised = generation;
                standing.invited.extend(invited);
            });
            Ok(polled.withdrawn || self.sync(&store, generation).await?)
        };
        self.or_fail(promised.await)?.then_some(())?;
        tracing::info!("this replica has promised a new generation");
        self.seat.send_replace(Seat::Promised(self.new_target(generation)));
        Some(Report { withdrawn: polled.withdrawn, ..self.report()? })
    }

    /// Between steps 2 and 3: makes the winner's log this machine's, if its own promise still stands.
    async fn copy_log(&self, me: Target, winner: NodeId) -> io::Result<()> {
        let _changing = self.changing.lock().await;
        let store = self.store().filter(|_| self.holds_promise(me));
        let store = store.ok_or_else(|| io::Error::other("another cold start has begun"))?;
        copy::fetch(&self.peers, Target { id: winner, ..me }, &store, me.id).await
    }

    /// Step 3 of a cold start: runs the promised id, if the promise still stands.
    pub async fn begin(&self, target: Target, plan: Plan, voters: Vec<NodeId>) -> Option<()> {
        let _changing = self.changing.lock().await;
        if !self.holds_promise(target) {
            return None;
        }
        let Plan { winner, lineage, loss, .. } = plan;
        if winner != self.peers.me {
            return self.or_fail(self.take_seat(target, &lineage).await)?.map(drop);
        }

        let store = self.store()?;
        let leader = LeaderId { term: Term { generation: target.generation, number: 0 }, node_id: target.id };
        let first = store.log.entries().last().next_index();
        let payloads = [
            EntryPayload::Normal(Action::ColdStart { loss }),
            EntryPayload::Membership(Membership::new_with_defaults(vec![voters.into_iter().collect()], [])),
        ];
        let entries = (first..)
            .zip(payloads)
            .map(|(index, payload)| Entry { log_id: LogId::new(leader, index), payload });
        // Only this log names the new voters, so only this id can campaign until others have it all.
        let founded = async {
            store.log.append(target.id, entries.collect()).await?;
            let Some(member) = self.take_seat(target, &lineage).await? else { return Ok(None) };
            member.raft.trigger().elect(false).await.map(Some).map_err(io::Error::other)
        };
        self.or_fail(founded.await)?
    }

    /// Runs an id that a leader has just admitted, unless the seat has changed since it was asked.
    async fn join(&self, asked_from: Option<Target>, target: Target, lineage: &Lineage) {
        let _changing = self.changing.lock().await;
        if self.target() == asked_from {
            self.or_fail(self.take_seat(target, lineage).await);
        }
    }

    /// Returns `None` if the disk hangs. The id then never runs.
    async fn take_seat(&self, target: Target, lineage: &Lineage) -> io::Result<Option<Arc<Member<S>>>> {
        let mut store = self.retire().await?;
        let report @ Report { last, committed, .. } = store.report();
        if last.is_some_and(|last| last.generation > target.generation)
            || committed.is_some_and(|at| at.generation != target.generation && !lineage.holds(at))
        {
            // Meanwhile it gives no report, and so is invited to no cold start that it could not join.
            self.store.send_replace(None);
            store = store.abandon("the group lost entries that it holds, and went on without them").await?;
            self.store.send_replace(Some(store.clone()));
        } else if committed.is_some_and(|at| lineage.has_outlived(at, &report.history())) {
            self.store.send_replace(None);
            store =
                store.abandon("it is too many cold starts behind to be compared with the group's").await?;
            // It may be a good disk, and what it has promised is still needed.
            store.log.amend_standing(|standing| *standing = report.standing);
            self.store.send_replace(Some(store.clone()));
        }
        store.hand_to(Some(target.id)).await?;
        if !self.sync(&store, target.generation).await? {
            return Ok(None);
        }

        let (peers, route, runtime) = (self.peers.clone(), self.route.clone(), self.runtime.clone());
        let on_vote = move |vote: &Vote| {
            let leader = vote.leader_id.node_id.machine;
            let caller = || Caller::new(peers.clone(), leader, Purpose::Calls, runtime.clone());
            route.send_replace(vote.committed.then(|| Arc::new(Route { leader, caller: caller() })));
        };
        let network = Network {
            peers: self.peers.clone(),
            callers: self.callers.clone(),
            store,
            generation: target.generation,
            silences: self.callers.iter().map(|_| Arc::default()).collect(),
        };
        let member = Arc::new(Member::start(target, network, on_vote).await?);
        self.seat.send_replace(Seat::Running(member.clone()));
        Ok(Some(member))
    }

    /// Makes the log and the standing durable during a change of seat. If this process withdraws first, it gives the change up
    /// and returns `false`, so that a cold start can still have its report.
    async fn sync(&self, store: &Store<S>, generation: Generation) -> io::Result<bool> {
        let Ok(flushed) = self.peers.while_present(async { Ok(store.log.flush().await) }).await else {
            // No coordinator will begin this id. Unlike a vacant seat, it tells a late answer to a join that the seat has changed.
            self.seat.send_replace(Seat::Promised(self.new_target(generation)));
            return Ok(false);
        };
        flushed.map(|()| true)
    }

    /// Stops the running id, if any. On return it can neither vote nor acknowledge again.
    async fn retire(&self) -> io::Result<Arc<Store<S>>> {
        if let Seat::Running(member) = self.vacate() {
            member.raft.shutdown().await.map_err(io::Error::other)?;
            self.route.send_replace(None);
        }
        let store = self.store().ok_or_else(|| io::Error::other("the disk has not been read"))?;
        store.hand_to(None).await?;
        Ok(store)
    }

    fn vacate(&self) -> Seat<S> {
        self.leading.send_replace(None);
        self.route.send_replace(None);
        self.seat.send_replace(Seat::Vacant)
    }

    fn target(&self) -> Option<Target> {
        self.seat.borrow().target()
    }

    fn new_target(&self, generation: Generation) -> Target {
        Target {
            generation,
            id: NodeId { machine: self.peers.me, incarnation: u64::from_le_bytes(random()).max(1) },
        }
    }

    fn or_fail<T>(&self, outcome: io::Result<T>) -> Option<T> {
        outcome.map_err(|error| self.alarm.raise(error)).ok()
    }
}

impl<S: StateMachine> Seat<S> {
    fn target(&self) -> Option<Target> {
        match self {
            Self::Vacant => None,
            Self::Promised(target) => Some(*target),
            Self::Running(member) => Some(member.target),
        }
    }
}
