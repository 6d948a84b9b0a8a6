//! Keepers, callers and the network between them, and every step that they can take.

use rustc_hash::FxHashMap;

use super::{
    node::{KEYS, Letters, Lie, Node, Role, Stage, judge},
    table::{Id, Pending, Table},
};
use crate::{Caller, Keeper, MAX_SEATS, Name, Outcome, ProcessId, Request, Seats, Status, Stored};

/// The nodes after the keepers' are the callers'.
const NODES: usize = MAX_SEATS + 5;

/// What one search or walk plays.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub seats: Seats,
    pub name: Name,
    pub roles: &'static [Role],
    pub restarts: u8,
    /// Whether they wait until all callers have finished, which leaves room for more of them.
    pub restarts_come_last: bool,
    /// The disks that a keeper may restart on.
    pub disks: &'static [OnDisk],
    pub bad: Bad,
    /// What the last seat may say besides the truth. If there is anything, that seat is bad throughout.
    pub lies: &'static [Lie],
    /// How many joins one process serves for one seat.
    pub joins: u64,
    /// With this off, an answer comes back at once, a starting keeper's refusals are left out, a caller is born knowing the
    /// stamps and the highest ballot, and an old disk is as old as can be. A request may still wait for any time, or for ever.
    pub everything: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OnDisk {
    Own,
    Old,
    Empty,
}

/// Which keepers may be bad at once. One is bad from when its disk goes back until it has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bad {
    OneSiteOrTwoEmpty,
    /// More than is promised.
    AnyTwo,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    nodes: [Id; NODES],
    /// Earlier nodes, whose disks are the old ones.
    backups: [Id; MAX_SEATS],
    bad: u8,
    restarts: u8,
    /// Seats are alike, so those that restart are taken to do so first in the order of their numbers.
    restarted: u8,
    /// Answers on their way: the node, its call, and the answer.
    returning: Vec<(usize, Id, Id)>,
    /// Requests whose senders have stopped waiting.
    strays: Vec<Pending>,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Begin(usize),
    Call(usize, Pending, Option<Lie>),
    Restart(usize, OnDisk),
    /// The request arrives, and the answer sets out.
    Arrive(usize, Pending, Option<Lie>),
    Return(usize),
    TimeOut(usize, Pending),
    Stray(usize),
    BackUp(usize),
    /// The liar pretends to have restarted.
    FalseJoin(usize),
}

pub struct Model {
    pub bounds: Bounds,
    table: Table,
    /// Nodes that were made from others: a restarted keeper, or a newborn caller.
    restarted: FxHashMap<(Id, usize, OnDisk, u8), Id>,
    born: FxHashMap<(usize, [Id; MAX_SEATS], Letters), Option<Id>>,
}

impl Model {
    /// And its first world, in which all keepers have caught up from empty disks.
    pub fn new(bounds: Bounds) -> (Self, World) {
        let mut model =
            Self { bounds, table: Table::default(), restarted: Default::default(), born: Default::default() };
        let unborn = model.table.nodes.id(Node::new(bounds.name, 0, Stage::Unborn));
        let mut world = World { nodes: [unborn; NODES], ..World::default() };
        for seat in model.seats() {
            world.nodes[seat] = model.start(seat, 0, Stored::default());
        }
        assert!(model.settle(&mut world, false).is_ok());
        world.backups.copy_from_slice(&world.nodes[..MAX_SEATS]);
        world.bad = model.liar().map_or(0, |liar| 1 << liar);
        (model, world)
    }

    pub fn steps(&mut self, world: &World) -> Vec<Step> {
        let (Bounds { everything, lies, .. }, mut steps) = (self.bounds, Vec::new());
        for node in self.seats().chain(self.callers()) {
            if self.node(world, node).stage == Stage::Unborn {
                steps.push(Step::Begin(node));
            }
            for &call in
                self.table.pending(world.nodes[node]).iter().filter(|it| !world.is_answered(node, it))
            {
                let lies = if self.liar() == Some(call.seat) { lies } else { &[] };
                for lie in lies.iter().copied().map(Some).chain([None]) {
                    steps.push(Step::Call(node, call, lie));
                    steps.extend(everything.then_some(Step::Arrive(node, call, lie)));
                }
                steps.extend(everything.then_some(Step::TimeOut(node, call)));
            }
        }
        let in_order = if everything { MAX_SEATS } else { usize::from(world.restarted) + 1 };
        let is_time = !self.bounds.restarts_come_last || self.is_goal(world);
        for seat in self.seats().take(in_order).filter(|_| is_time && world.restarts < self.bounds.restarts) {
            let disks = self.bounds.disks.iter().filter(|disk| self.may_restart(world, seat, **disk));
            steps.extend(disks.map(|disk| Step::Restart(seat, *disk)));
        }
        if everything {
            steps.extend(
                (0..world.returning.len()).map(Step::Return).chain((0..world.strays.len()).map(Step::Stray)),
            );
            steps.extend(self.seats().map(Step::BackUp));
            steps.extend((0..self.liar().unwrap_or(0)).map(Step::FalseJoin));
        }
        steps
    }

    /// `None` if the step is out of bounds.
    pub fn take(&mut self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match step {
            Step::Begin(node) => next.nodes[node] = self.bear(world, node)?,
            Step::Call(node, call, lie) | Step::Arrive(node, call, lie) => {
                let answer = self.deliver(&mut next, call, lie);
                let it = &self.table.answers[answer];
                let is_left_out = it.outcome == Outcome::Starting && !self.bounds.everything;
                if is_left_out
                    || node < MAX_SEATS
                        && it.stamp.joins[node]
                            > self.bounds.joins.saturating_add(self.joins_at_first(world, call.seat, node))
                {
                    return None;
                }
                match step {
                    Step::Call(..) => self.receive(&mut next, node, call.call, Some(answer)),
                    _ => next.returning.push((node, call.call, answer)),
                }
            }
            Step::Return(index) => {
                let (node, call, answer) = next.returning.remove(index);
                self.receive(&mut next, node, call, Some(answer));
            }
            Step::TimeOut(node, call) => {
                next.strays.push(call);
                self.receive(&mut next, node, call.call, None);
            }
            Step::Stray(index) => {
                let call = next.strays.remove(index);
                self.deliver(&mut next, call, None);
            }
            Step::Restart(seat, disk) => {
                next.restarts += 1;
                next.restarted = world.restarted.max(seat as u8 + 1);
                next.bad |= u8::from(disk != OnDisk::Own) << seat;
                next.returning.retain(|(node, ..)| *node != seat);
                next.nodes[seat] = self.restart(world, seat, disk);
                self.absolve(&mut next, seat);
            }
            Step::BackUp(seat) => next.backups[seat] = world.nodes[seat],
            Step::FalseJoin(seat) => self.false_join(&mut next, seat),
        }
        Some(next)
    }

    /// The invariant.
    pub fn fault(&self, world: &World) -> Option<&'static str> {
        let state = |seat: usize| match &self.node(world, seat).stage {
            Stage::Keeper { disk, .. } if world.bad >> seat & 1 == 0 => Some(disk.state(self.bounds.name)),
            _ => None,
        };
        let beliefs = Vec::from_iter(self.callers().map(|node| &self.node(world, node).beliefs));
        judge(&beliefs, &Vec::from_iter(self.seats().map(state)), self.bounds.seats.quorum())
    }

    /// Whether every caller has got what it wanted. Some world must be like that, or the search has shown nothing.
    pub fn is_goal(&self, world: &World) -> bool {
        self.callers().zip(self.bounds.roles).all(|(node, role)| {
            let Node { stage, beliefs, .. } = self.node(world, node);
            let has_result = match role {
                Role::Writer(_) | Role::Successor(1..) => beliefs.committed.is_some(),
                Role::Successor(0) | Role::Sealer => beliefs.won.is_some(),
                Role::Reader => true,
            };
            *stage == Stage::Finished && has_result
        })
    }

    /// Progress: once faults stop and calls get through, every keeper catches up and every caller gets a result or a refusal.
    /// That must hold though the liar never answers again, and joins its peers between any two steps.
    pub fn settle(&mut self, world: &mut World, liar_is_at_work: bool) -> Result<(), &'static str> {
        let liar = self.liar().filter(|_| liar_is_at_work);
        for (node, call, answer) in std::mem::take(&mut world.returning) {
            self.receive(world, node, call, Some(answer));
        }
        let nodes = || self.seats().chain(self.callers()).filter(move |node| Some(*node) != liar);
        let nodes = Vec::from_iter(nodes());
        for _ in 0..40 {
            for &node in &nodes {
                for &call in
                    self.table.pending(world.nodes[node]).iter().filter(|call| Some(call.seat) != liar)
                {
                    let answer = self.deliver(world, call, None);
                    self.receive(world, node, call.call, Some(answer));
                    (0..liar.unwrap_or(0)).for_each(|seat| self.false_join(world, seat));
                    self.fault(world).map_or(Ok(()), Err)?;
                }
            }
            let is_at_rest = |it: &Node| {
                it.status() == Some(Status::Ready) || matches!(it.stage, Stage::Unborn | Stage::Finished)
            };
            if nodes.iter().all(|node| is_at_rest(self.node(world, *node))) {
                return Ok(());
            }
        }
        Err("the faults have stopped, and something never finishes")
    }

    /// For people.
    pub fn describe(&self, step: Step) -> String {
        let who = |node: usize| match node.checked_sub(MAX_SEATS) {
            Some(role) => format!("caller {role}, a {:?},", self.bounds.roles[role]),
            None => format!("keeper {node}"),
        };
        match step {
            Step::Begin(node) => format!("{} begins", who(node)),
            Step::Call(node, call, lie) | Step::Arrive(node, call, lie) => {
                let request = format!("{:?}", self.table.requests[call.request]);
                let lie = lie.map(|lie| format!(", who lies: {lie:?}")).unwrap_or_default();
                let later = if matches!(step, Step::Arrive(..)) { ", and the answer is delayed" } else { "" };
                format!(
                    "{} sends {} to keeper {}{lie}{later}",
                    who(node),
                    request.split('(').next().unwrap(),
                    call.seat
                )
            }
            Step::Restart(seat, disk) => format!("keeper {seat} restarts on a disk that is {disk:?}"),
            _ => format!("{step:?}"),
        }
    }

    fn seats(&self) -> std::ops::Range<usize> {
        0..self.bounds.seats.count()
    }

    fn callers(&self) -> std::ops::Range<usize> {
        MAX_SEATS..MAX_SEATS + self.bounds.roles.len()
    }

    fn liar(&self) -> Option<usize> {
        self.seats().last().filter(|_| !self.bounds.lies.is_empty())
    }

    fn node(&self, world: &World, node: usize) -> &Node {
        &self.table.nodes[world.nodes[node]]
    }

    /// Those that the keeper's process had served in the first world, if it is that old.
    fn joins_at_first(&mut self, world: &World, seat: usize, joiner: usize) -> u64 {
        let hello = self.table.requests.id(Request::Hello);
        let [first, now] =
            [world.backups[seat], world.nodes[seat]].map(|node| self.table.handle(node, hello).1);
        let [first, now] = [first, now].map(|answer| self.table.answers[answer].stamp);
        if first.process == now.process { first.joins[joiner] } else { 0 }
    }

    fn may_restart(&self, world: &World, seat: usize, disk: OnDisk) -> bool {
        let mut others = self.seats().filter(|other| *other != seat && world.bad >> other & 1 == 1);
        let is_empty =
            |other| Some(other) != self.liar() && self.node(world, other).status() == Some(Status::Empty);
        match (others.next(), others.next()) {
            _ if disk == OnDisk::Own => true,
            (None, _) => true,
            (Some(other), None) => {
                self.bounds.bad == Bad::AnyTwo
                    || self.bounds.seats.share_a_site(seat, other) && Some(other) != self.liar()
                    || disk == OnDisk::Empty && is_empty(other)
            }
            _ => false,
        }
    }

    fn start(&mut self, seat: usize, life: u8, disk: Stored) -> Id {
        let process = ProcessId(1000 * (seat as u64 + 1) + u64::from(life));
        let keeper = Keeper::start(self.bounds.seats, seat, KEYS.clone(), process, disk.clone());
        self.table.nodes.id(Node::new(self.bounds.name, 0, Stage::Keeper { keeper, disk }))
    }

    fn restart(&mut self, world: &World, seat: usize, on: OnDisk) -> Id {
        let from = if on == OnDisk::Own { world.nodes[seat] } else { world.backups[seat] };
        let key = (from, seat, on, world.restarts);
        if let Some(known) = self.restarted.get(&key) {
            return *known;
        }
        let Stage::Keeper { disk, .. } = &self.table.nodes[from].stage else { panic!("seats hold keepers") };
        let mut compacted = Stored::default();
        assert!(on == OnDisk::Empty || disk.snapshot().into_iter().all(|change| compacted.apply(change)));
        let started = self.start(seat, world.restarts + 1, compacted);
        *self.restarted.entry(key).or_insert(started)
    }

    fn bear(&mut self, world: &World, node: usize) -> Option<Id> {
        let Bounds { seats, name, roles, everything, .. } = self.bounds;
        let committed =
            self.callers().filter_map(|node| Some(&self.node(world, node).beliefs.committed.as_ref()?.1));
        let committed = committed.max_by_key(|letters| letters.len()).cloned().unwrap_or_default();
        let key = (node, *world.nodes.first_chunk().unwrap(), committed.clone());
        if let Some(known) = self.born.get(&key) {
            return *known;
        }
        let hello = self.table.requests.id(Request::Hello);
        let answers = Vec::from_iter(self.seats().map(|seat| self.table.handle(world.nodes[seat], hello).1));
        let stamps = Vec::from_iter(
            answers.into_iter().map(|it| (!everything).then_some(self.table.answers[it].stamp)),
        );
        let (role, caller) = (node - MAX_SEATS, Caller::new(seats, KEYS.clone(), name).knowing(&stamps));
        let mut born =
            Some(self.table.nodes.id(Node::born(name, role as u8, roles[role], caller, committed)));
        if !everything && matches!(roles[role], Role::Successor(_)) {
            for &call in self.table.pending(born?).iter() {
                let answer = self.table.handle(world.nodes[call.seat], call.request).1;
                born = born.map(|born| self.table.receive(born, call.call, Some(answer)));
            }
            born = born.filter(|born| {
                !self.table.nodes[*born].calls.iter().any(|it| matches!(it.request, Request::Read(_)))
            });
        }
        *self.born.entry(key).or_insert(born)
    }

    fn deliver(&mut self, world: &mut World, call: Pending, lie: Option<Lie>) -> Id {
        let (keeper, truth) = self.table.handle(world.nodes[call.seat], call.request);
        world.nodes[call.seat] = keeper;
        lie.map_or(truth, |lie| self.table.lie(lie, self.bounds.name, call.request, truth))
    }

    fn receive(&mut self, world: &mut World, node: usize, call: Id, answer: Option<Id>) {
        world.nodes[node] = self.table.receive(world.nodes[node], call, answer);
        self.absolve(world, node);
    }

    /// A keeper that says it has caught up is held to that.
    fn absolve(&self, world: &mut World, node: usize) {
        if self.node(world, node).status() == Some(Status::Ready) && Some(node) != self.liar() {
            world.bad &= !(1 << node);
        }
    }

    fn false_join(&mut self, world: &mut World, seat: usize) {
        let join = self.table.requests.id(Request::Join(self.liar().expect("there is a liar") as u8));
        world.nodes[seat] = self.table.handle(world.nodes[seat], join).0;
    }
}

impl World {
    fn is_answered(&self, node: usize, call: &Pending) -> bool {
        self.returning.iter().any(|it| (it.0, it.1) == (node, call.call))
    }
}
