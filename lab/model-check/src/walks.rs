//! Long random walks through the restart protocol, for stories that no exhaustive budget can reach.
//!
//! As in `restart`, `replica`'s own `cold_start` and `roster` make the decisions. Unlike there, a group has any size,
//! every request and answer is a message that may come late or never, a follower may take part of a log, a write is durable
//! only after a sync, a poll sees each machine at another moment, and a disk may return from any earlier moment.
//!
//! `WALKS=100000 cargo test -p model-check walks -- --nocapture` walks further. `STORY=1` prints the shortest failure.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use replica::cold_start::{
    Decision, Generation, Lineage, MachineId, Machines, NodeId, Plan, Position, RecoveryState, Report, Roll,
    decide, majority, next_generation,
};
use replica::roster::{Health, Roster};

#[test]
fn walks_of_three_machines_lose_nothing() {
    assert_eq!(walk(Rules::of(3)), BTreeSet::new());
}

#[test]
fn walks_of_five_machines_lose_nothing() {
    assert_eq!(walk(Rules::of(5)), BTreeSet::new());
}

#[test]
fn a_group_that_has_lost_every_disk_loses_nothing_more_to_disks_from_before() {
    for size in [3, 5] {
        assert_eq!(walk(Rules { starts_afresh: true, ..Rules::of(size) }), BTreeSet::new());
    }
}

#[test]
fn a_walk_fails_once_any_defence_is_taken_out() {
    for without in DEFENCES {
        let rules = Rules { without: Some(*without), ..Rules::of(3) };
        let fails = |seed| World::walked(&rules, seed, false).fault.is_some();
        assert!((0..30_000).any(fails), "no walk needs {without:?}");
    }
}

#[test]
fn hung_disks_and_copied_logs_lose_nothing() {
    for size in [3, 5] {
        assert_eq!(walk(Rules { has_sickness: true, ..Rules::of(size) }), BTreeSet::new());
    }
}

#[test]
fn hung_disks_and_copied_logs_lose_nothing_more_to_disks_from_before() {
    for size in [3, 5] {
        assert_eq!(
            walk(Rules { has_sickness: true, starts_afresh: true, ..Rules::of(size) }),
            BTreeSet::new()
        );
    }
}

#[test]
fn a_walk_with_hung_disks_fails_once_either_defence_is_taken_out() {
    for without in [Defence::Keepers, Defence::WithdrawnIdsStop] {
        let rules = Rules { has_sickness: true, without: Some(without), ..Rules::of(3) };
        let seed = (0..30_000).find(|seed| World::walked(&rules, *seed, false).fault.is_some());
        println!("seed {} needs {without:?}", seed.unwrap_or_else(|| panic!("no walk needs {without:?}")));
    }
}

/// After a restore, any log that there ever was can win a cold start, and a disk that has applied any of the commits can turn up.
#[test]
fn every_log_can_tell_which_of_the_commits_it_holds() {
    let (rules, mut outranked) = (Rules::of(3), 0);
    for seed in 0..1000 {
        let World { entries, acknowledged, .. } = World::walked(&rules, seed, false);
        let chain = std::iter::successors(Some(acknowledged), |log| Some(entries[*log].before));
        let commits: BTreeSet<_> = chain.take_while(|log| *log > 0).collect();
        // The last commit in each log.
        let mut shared = vec![0];
        for (log, Entry { before, at: last, lineage, .. }) in entries.iter().enumerate().skip(1) {
            shared.push(if commits.contains(&log) { log } else { shared[*before] });
            let history =
                Report { last: *last, lineage: Lineage::clone(lineage), ..Report::default() }.history();
            for commit in &commits {
                let (at, is_held) = (entries[*commit].at.unwrap(), *commit <= shared[log]);
                assert_eq!(history.holds(at), is_held, "seed {seed}: {at:?} and {last:?}");
                outranked +=
                    u64::from(!is_held && last.is_some_and(|it| it.generation == at.generation && it > at));
            }
        }
    }
    println!("{outranked} times a log lacked a commit, and ended in a later term of its generation");
    assert!(outranked > 0);
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defence {
    /// A cold start awaits those who were invited to an earlier one.
    Invited,
    /// It awaits the machines of memberships that may not be committed.
    Pending,
    /// Only the process that answers at a machine's address may join, or have its promise count.
    OneProcess,
    /// A machine that was declared lost, and returns with its disk, excuses no other.
    WrittenOff,
    /// Only members count towards the majority that goes on without a hung disk.
    Keepers,
    /// A machine whose disk hangs stops its id before it reports.
    WithdrawnIdsStop,
}

const DEFENCES: &[Defence] = &[Defence::Invited, Defence::Pending, Defence::OneProcess, Defence::WrittenOff];

struct Rules {
    size: usize,
    without: Option<Defence>,
    /// Whether every disk is wiped early in the walk. The backups are kept, and the clocks are as wrong as ever.
    starts_afresh: bool,
    /// Whether disks hang, and coordinators copy the logs of winners.
    has_sickness: bool,
}

impl Rules {
    fn of(size: usize) -> Self {
        Self { size, without: None, starts_afresh: false, has_sickness: false }
    }

    fn lacks(&self, defence: Defence) -> bool {
        self.without == Some(defence)
    }

    fn decide(&self, reports: &Reports) -> Decision {
        let mut reports = reports.clone();
        let most_can_write = reports.values().filter(|it| !it.withdrawn).count() >= majority(self.size);
        for report in reports.values_mut() {
            if self.lacks(Defence::Keepers) && most_can_write {
                report.withdrawn = false;
            }
            if self.lacks(Defence::Invited) {
                report.standing.invited.clear();
            }
            if self.lacks(Defence::WrittenOff) {
                report.written_off.clear();
            }
            if self.lacks(Defence::Pending) {
                report.pending.clear();
            }
        }
        decide(self.size, &reports)
    }
}

/// Returns the faults that were found.
fn walk(rules: Rules) -> BTreeSet<&'static str> {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (first, walks) = (number("FIRST", 0), number("WALKS", 3000));
    let (mut counts, mut failures) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for seed in first..first + walks {
        let world = World::walked(&rules, seed, false);
        world.counts.iter().for_each(|(what, count)| *counts.entry(*what).or_insert(0) += count);
        world.fault.into_iter().for_each(|fault| failures.entry(fault).or_default().push((world.step, seed)));
    }
    println!("{walks} walks of {} machines: {counts:?}", rules.size);
    for (fault, found) in &failures {
        let (steps, seed) = found.iter().min().unwrap();
        println!("{} walks: {fault}. The shortest is seed {seed}, with {steps} steps", found.len());
        if std::env::var("STORY").is_ok() {
            World::walked(&rules, *seed, true);
        }
    }
    failures.into_keys().collect()
}

const STEPS: u64 = 10_000;

type Reports = BTreeMap<MachineId, Report>;
type Vote = (u64, NodeId);

/// A log is named by its last entry in [`World::entries`], and 0 is the empty one.
type Log = usize;

#[derive(Default)]
struct Entry {
    before: Log,
    length: usize,
    at: Option<Position>,
    roster: Option<Rc<Roster>>,
    /// The last entry, up to this one, that holds a membership.
    last_roster: Log,
    lineage: Rc<Lineage>,
}

#[derive(Clone, Default)]
struct Disk {
    log: Log,
    committed: Log,
    standing: RecoveryState,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Target {
    generation: Generation,
    id: NodeId,
}

#[derive(Default)]
struct Process {
    machine: MachineId,
    /// Tells it from earlier processes in the same place. It is 0 while none runs.
    life: u64,
    now: Disk,
    durable: Disk,
    /// Whether no sync ends. It goes on with all that needs none, which is more than a process that has withdrawn does.
    hangs: bool,
    /// Answers that wait for the next sync.
    unsynced: Vec<Message>,
    target: Option<Target>,
    member: Option<Member>,
    caught_up: bool,
    heard: BTreeSet<u64>,
    /// The id that it has asked for, and its seat at the time.
    joining: Option<(Target, Option<Target>)>,
    search: Option<Search>,
}

#[derive(Default)]
struct Member {
    vote: Vote,
    granted: Option<BTreeSet<NodeId>>,
    /// If it leads, what each member is known to hold.
    matched: Option<BTreeMap<NodeId, Log>>,
    /// Admissions whose commit is awaited.
    admitting: Vec<(Log, Message)>,
}

#[derive(Default)]
struct Search {
    polled: Reports,
    generation: Option<Generation>,
    promised: Reports,
    plan: Option<(Plan, BTreeSet<NodeId>)>,
    begun: Machines,
}

#[derive(Clone)]
struct Message {
    from: (usize, u64),
    /// A place, and for an answer the process that asked.
    to: (usize, Option<u64>),
    due: u64,
    body: Body,
}

#[derive(Clone)]
enum Body {
    Append { to: Target, vote: Vote, log: Log, committed: Log },
    Appended { by: Target, vote: Vote, log: Log },
    Ballot { to: Target, vote: Vote, last: Option<Position> },
    Granted { by: Target, vote: Vote },
    Join(Target),
    Joined(Target, Rc<Lineage>),
    Promise(Generation, Machines, Rc<Report>),
    Promised(Generation, Rc<Report>),
    Copy(Target),
    Copied { generation: Generation, log: Log, committed: Log },
    Begin(Target, Rc<(Plan, BTreeSet<NodeId>)>),
    Begun(Generation),
    DeclareLost(MachineId),
}

struct World<'a> {
    rules: &'a Rules,
    random: u64,
    step: u64,
    tells: bool,
    entries: Vec<Entry>,
    /// One place for each machine, and then one for a process that outlived its machine's replacement.
    places: Vec<Process>,
    messages: Vec<Message>,
    cuts: BTreeSet<(usize, usize)>,
    backups: Vec<Vec<Disk>>,
    /// Machines whose disks were lost or rolled back, and that have not caught up since.
    bad: Machines,
    gone: Machines,
    /// Those among them whose disks were good when they went.
    may_return: Machines,
    /// Declared lost, and not replaced since.
    written_off: Machines,
    acknowledged: Log,
    /// Every log before this one is of a history that the group has lost.
    abandoned: Log,
    /// Whether every disk has been good. Faults begin only then.
    has_settled: bool,
    /// Out of 1000, how many messages come very late.
    lateness: u64,
    /// The step of a fault that is aimed at a change under way.
    aim: u64,
    fault: Option<&'static str>,
    counts: BTreeMap<&'static str, u64>,
}

macro_rules! tell {
    ($world:ident, $($line:tt)*) => { if $world.tells { println!("{:5} {}", $world.step, format!($($line)*)) } };
}

impl<'a> World<'a> {
    fn walked(rules: &'a Rules, seed: u64, tells: bool) -> Self {
        let place = |at| Process { machine: at as u8, ..Process::default() };
        let mut world = Self {
            rules,
            random: seed,
            step: 0,
            tells,
            entries: vec![Entry::default()],
            places: (0..=rules.size).map(place).collect(),
            messages: Vec::new(),
            cuts: BTreeSet::new(),
            backups: vec![Vec::new(); rules.size],
            // A new disk counts as empty until it has caught up.
            bad: (0..rules.size as u8).collect(),
            gone: Machines::new(),
            may_return: Machines::new(),
            written_off: Machines::new(),
            acknowledged: 0,
            abandoned: 0,
            has_settled: false,
            lateness: 0,
            aim: 0,
            fault: None,
            counts: BTreeMap::new(),
        };
        // Each walk has its own mix of events.
        world.lateness = world.pick(&[0, 0, 10, 30, 150]);
        let calm = world.pick(&[10, 20, 40]) * rules.size;
        let mut faults = vec![1, 1, 1, 3, 9];
        (0..10).for_each(|kind| faults.extend(vec![kind; world.pick(&[0, 0, 1, 2])]));
        if rules.has_sickness {
            faults.extend(vec![10; world.pick(&[2, 4, 8])]);
        }
        let mut chores = vec![0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 2, 3, 3, 4, 6, 6];
        (0..7).for_each(|kind| chores.extend(vec![kind; world.pick(&[0, 1, 3])]));
        (0..rules.size).for_each(|at| world.start(at));
        let mut acknowledged_before = 0;
        while world.step < STEPS && world.fault.is_none() {
            world.step += 1;
            if rules.starts_afresh && world.step == STEPS / 5 {
                world.lose_every_disk();
            }
            world.has_settled |= world.bad.is_empty();
            // While the group is stuck, repairs are likelier than further faults.
            let is_stuck = world.acknowledged == acknowledged_before;
            if is_stuck && world.one_in(calm) {
                world.cuts.clear();
            }
            if rules.has_sickness && world.one_in(calm * 2) {
                let at = world.below(rules.size + 1);
                if std::mem::take(&mut world.places[at].hangs) {
                    tell!(world, "the disk of {at} works again");
                }
            }
            if world.has_settled
                && (world.one_in(if is_stuck { calm * 4 } else { calm }) || world.step == world.aim)
            {
                acknowledged_before = world.acknowledged;
                for _ in 0..world.pick(&[1, 1, 2, rules.size]) {
                    let kind = world.pick(&faults);
                    world.strike(kind);
                }
            }
            let places = rules.size + usize::from(world.places[rules.size].life != 0);
            let (at, kind) = (world.below(places), world.pick(&chores));
            if world.places[at].life != 0 {
                world.work(at, kind);
            } else if at < rules.size && !world.gone.contains(&(at as u8)) && world.one_in(calm / 3) {
                world.start(at);
            } else if world.gone.contains(&(at as u8)) && world.one_in(calm * 2) {
                world.bring_back(at);
            }
            while let Some(next) = world.messages.iter().position(|message| message.due <= world.step) {
                let message = world.messages.swap_remove(next);
                world.deliver(message);
            }
        }
        tell!(world, "{:?}", world.fault);
        world
    }

    fn strike(&mut self, kind: u8) -> Option<()> {
        let size = self.rules.size;
        let (at, other) = (self.below(size), self.below(size));
        let machine = at as u8;
        let may_spoil = self.bad.iter().filter(|bad| **bad != machine).count() < size - majority(size);
        match kind {
            0 => self.cuts.clear(),
            1 | 2 => {
                if kind == 1 {
                    self.cuts.clear();
                }
                if kind == 1 || self.one_in(2) {
                    for at in if size > 3 && self.one_in(2) { vec![at, other] } else { vec![at] } {
                        self.cuts.extend((0..=size).flat_map(|other| [(at, other), (other, at)]));
                    }
                } else {
                    self.cuts.insert((at, other));
                }
                tell!(self, "cuts {:?}", self.cuts);
            }
            3 => self.stop(at),
            4 => (0..size).for_each(|at| self.stop(at)),
            5 | 6 if may_spoil => {
                self.stop(at);
                let backups = std::mem::take(&mut self.backups[at]);
                let recent = &backups[backups.len().saturating_sub(self.pick(&[4, 16, usize::MAX]))..];
                let is_empty = kind == 5 || backups.is_empty();
                self.places[at].durable = if is_empty { Disk::default() } else { self.pick(recent) };
                self.backups[at] = backups;
                self.bad.insert(machine);
                self.gone.remove(&machine);
                self.may_return.remove(&machine);
                self.count("bad disks");
                tell!(self, "{at} has an {} disk", if is_empty { "empty" } else { "old" });
                self.start(at);
            }
            7 if may_spoil => {
                tell!(self, "{at} is gone");
                self.stop(at);
                self.gone.insert(machine);
                if self.bad.insert(machine) {
                    self.may_return.insert(machine);
                }
                self.count("lost machines");
            }
            8 if may_spoil && self.places[at].life != 0 => {
                // Its peers now dial the replacement, but it can still dial them.
                tell!(self, "{at} is replaced, and its old process lives on as {size}");
                self.places[size] = std::mem::take(&mut self.places[at]);
                self.places[at].machine = machine;
                self.bad.insert(machine);
                self.start(at);
            }
            // As many disks as may be are spoilt at once, and some machines are slow to return.
            9 => {
                let kinds = [self.pick(&[0, 4]), self.pick(&[5, 6])];
                kinds.into_iter().chain([kinds[1]; 4]).chain([1]).for_each(|kind| _ = self.strike(kind));
            }
            10 => {
                tell!(self, "the disk of {at} hangs");
                self.places[at].hangs = true;
                if other != at && self.one_in(2) {
                    self.stop(other);
                }
            }
            _ => {}
        }
        None
    }

    fn lose_every_disk(&mut self) {
        tell!(self, "every disk is lost");
        let size = self.rules.size;
        self.stop(size);
        for at in 0..size {
            self.places[at].durable = Disk::default();
            self.start(at);
        }
        (self.messages, self.gone, self.may_return, self.written_off) = Default::default();
        (self.bad, self.has_settled) = ((0..size as u8).collect(), false);
        (self.acknowledged, self.abandoned) = (0, self.entries.len());
    }

    fn bring_back(&mut self, at: usize) {
        if self.may_return.remove(&(at as u8)) && self.one_in(2) {
            tell!(self, "{at} returns with its disk");
            self.bad.remove(&(at as u8));
        } else {
            tell!(self, "{at} is replaced");
            self.places[at].durable = Disk::default();
            self.written_off.remove(&(at as u8));
        }
        self.gone.remove(&(at as u8));
        self.start(at);
    }

    fn start(&mut self, at: usize) {
        let life = self.draw() | 1;
        let Process { machine, mut durable, .. } = std::mem::take(&mut self.places[at]);
        durable.standing = durable.standing.after_restart();
        self.places[at] = Process { machine, life, now: durable.clone(), durable, ..Process::default() };
        tell!(self, "{at} starts");
    }

    fn stop(&mut self, at: usize) {
        // The log is written before the standing.
        if self.places[at].life != 0 && self.one_in(3) {
            let Process { now, durable, .. } = &mut self.places[at];
            (durable.log, durable.committed) = (now.log, now.committed);
        }
        self.places[at].life = 0;
        tell!(self, "{at} stops");
    }

    fn sync(&mut self, at: usize) {
        let process = &mut self.places[at];
        if process.hangs {
            return;
        }
        let is_written = process.durable.log != process.now.log;
        let mark = process.durable.committed;
        process.durable = process.now.clone();
        // How far the log is committed is recorded with the next write, or after a pause.
        if !is_written && !self.one_in(4) {
            self.places[at].durable.committed = mark;
        }
        let process = &mut self.places[at];
        self.messages.append(&mut process.unsynced);
        if at < self.rules.size {
            let is_new = |old: &Disk| (old.log, &old.standing) != (process.now.log, &process.now.standing);
            if self.backups[at].last().is_none_or(is_new) {
                self.backups[at].push(process.durable.clone());
            }
            if process.caught_up && self.bad.remove(&process.machine) {
                tell!(self, "{at} has caught up");
            }
        }
        self.commit(at);
    }

    fn work(&mut self, at: usize, kind: u8) -> Option<()> {
        let process = &self.places[at];
        let leads = process.member.as_ref().is_some_and(|member| member.matched.is_some());
        match kind {
            0 if leads => self.replicate(at),
            0 if self.one_in(2) => self.ask_to_join(at),
            0 | 2 => self.search(at),
            1 => {
                self.sync(at);
                Some(())
            }
            3 | 6 if leads => self.change_roster(at),
            3 if self.one_in(3) => self.campaign(at),
            4 if leads && self.one_in(3) => {
                self.append(at, None);
                Some(())
            }
            4 | 6 => self.ask_to_join(at),
            5 => {
                for machine in self.gone.clone() {
                    self.written_off.insert(machine);
                    for to in 0..self.rules.size {
                        self.send(at, (to, Some(self.places[to].life)), Body::DeclareLost(machine));
                    }
                }
                None
            }
            _ => None,
        }
    }

    /// Whether timers would keep it quiet. Now and then they are wrong.
    fn is_in_touch(&mut self, at: usize) -> bool {
        let (process, size) = (&self.places[at], self.rules.size);
        let Some((member, target)) = process.member.as_ref().zip(process.target) else { return false };
        let follows = |other: &Process| {
            let same = other.target.is_some_and(|theirs| theirs.generation == target.generation);
            other.life != 0 && same && other.member.as_ref().is_some_and(|it| it.vote == member.vote)
        };
        let leads = |other: &Process| follows(other) && other.member.as_ref().unwrap().matched.is_some();
        let Some(leader) = self.places.iter().position(leads) else { return false };
        let Some(roster) = self.roster(self.places[leader].now.log) else { return false };
        let hears = |other: &usize| follows(&self.places[*other]) && self.is_open(leader, *other);
        let ids = (0..size).filter(hears).filter_map(|other| Some(self.places[other].target?.id)).collect();
        let is_well = hears(&at) && roster.members.contains(&target.id) && is_quorum(&roster, &ids);
        is_well && !self.one_in(60)
    }

    fn is_open(&self, a: usize, b: usize) -> bool {
        a == b || !self.cuts.contains(&(a, b)) && !self.cuts.contains(&(b, a))
    }

    fn replicate(&mut self, at: usize) -> Option<()> {
        let process = &self.places[at];
        let (Disk { log, committed, .. }, target) = (process.now.clone(), process.target?);
        let vote = process.member.as_ref()?.vote;
        for id in self.roster(log)?.members.iter().filter(|id| **id != target.id) {
            let length = self.entries[log].length;
            let part = if self.one_in(6) { length.saturating_sub(self.below(4)) } else { length };
            let body =
                Body::Append { to: Target { id: *id, ..target }, vote, log: self.cut(log, part), committed };
            if !self.one_in(5) {
                self.send(at, (id.machine.into(), None), body);
            }
        }
        None
    }

    fn campaign(&mut self, at: usize) -> Option<()> {
        let (target, log) = (self.places[at].target?, self.places[at].now.log);
        let voters: BTreeSet<_> = self.roster(log)?.voters.iter().flatten().copied().collect();
        if !voters.contains(&target.id) || self.is_in_touch(at) {
            return None;
        }
        self.stand(at, voters)
    }

    fn stand(&mut self, at: usize, voters: BTreeSet<NodeId>) -> Option<()> {
        let (target, last) = (self.places[at].target?, self.entries[self.places[at].now.log].at);
        let member = self.places[at].member.as_mut()?;
        let vote = (member.vote.0 + 1, target.id);
        *member = Member { vote, granted: Some([target.id].into()), ..Member::default() };
        for id in voters.into_iter().filter(|id| *id != target.id) {
            self.send(
                at,
                (id.machine.into(), None),
                Body::Ballot { to: Target { id, ..target }, vote, last },
            );
        }
        None
    }

    /// The membership, if its last change is committed.
    fn settled_roster(&self, at: usize) -> Option<Rc<Roster>> {
        let Disk { log, committed, .. } = self.places[at].now;
        self.roster(log).filter(|_| self.entries[log].last_roster == self.entries[committed].last_roster)
    }

    fn change_roster(&mut self, at: usize) -> Option<()> {
        let roster = self.settled_roster(at)?;
        let silent = if self.one_in(12) { self.below(self.rules.size) } else { usize::MAX };
        let is_stuck = self.one_in(3);
        let process = &self.places[at];
        let (member, me) = (process.member.as_ref()?, process.target?.id);
        let applied = self.entries[process.now.committed].at?;
        if (applied.term, applied.leader) != member.vote {
            return None;
        }
        let health = |id: &NodeId| {
            let (place, held) = (usize::from(id.machine), member.matched.as_ref().unwrap().get(id));
            let runs = self.places[place].life != 0 && self.is_open(at, place);
            let is_admitted = |log: &Log| self.roster(*log).is_some_and(|it| it.members.contains(id));
            match (*id != me && (place == silent || !runs), held.is_some_and(is_admitted)) {
                (true, _) if is_stuck && place == silent => Health::Stuck,
                (true, _) => Health::Failing,
                (false, true) => Health::CaughtUp,
                (false, false) => Health::Behind,
            }
        };
        let next = roster.next(self.rules.size, health)?;
        self.count("changes of membership");
        self.append(at, Some(next));
        None
    }

    fn ask_to_join(&mut self, at: usize) -> Option<()> {
        let (size, first) = (self.rules.size, self.below(self.rules.size));
        let leads = |it: &Process| it.life != 0 && it.member.as_ref().is_some_and(|it| it.matched.is_some());
        let leader =
            (first..first + size).map(|it| it % size).find(|it| *it != at && leads(&self.places[*it]))?;
        let generation = self.places[leader].target?.generation;
        if self.is_in_touch(at) || self.places[at].joining.is_some() && !self.one_in(12) {
            return None;
        }
        let process = &self.places[at];
        let running = process.target.filter(|it| process.member.is_some() && it.generation == generation);
        let target = running.unwrap_or_else(|| self.new_target(at, generation));
        self.places[at].joining = running.is_none().then_some((target, self.places[at].target));
        self.send(at, (leader, None), Body::Join(target));
        None
    }

    /// One step of a poll, and of what follows from it. No lease is reported, since safety must not rest on one.
    fn search(&mut self, at: usize) -> Option<()> {
        let size = self.rules.size;
        let is_busy = self.places[at].search.as_ref().is_some_and(|it| it.generation.is_some());
        if is_busy && !self.one_in(12) || self.is_in_touch(at) {
            return None;
        }
        let mut search = self.places[at].search.take().filter(|_| !is_busy).unwrap_or_default();
        let me = self.places[at].machine;
        for machine in 0..size as u8 {
            let place = if machine == me { at } else { self.end_of_an_old_connection(machine) };
            if self.places[place].life == 0 || !self.is_open(at, place) || self.one_in(8) && place != at {
                continue;
            }
            // Mostly a cold start gives way to a leader, and to one that is under way.
            let is_busy =
                place != at && self.places[place].search.as_ref().is_some_and(|it| it.generation.is_some());
            if (is_busy || self.is_in_touch(place)) && !self.one_in(30) {
                return None;
            }
            self.hear(place, (at, self.places[at].life));
            self.places[at].now.standing.lost.remove(&machine);
            // A machine may have been taken as withdrawn just before its disk returned, or just before it began to hang.
            let withdrawn =
                place != at && self.rules.has_sickness && self.places[place].hangs != self.one_in(12);
            search.polled.entry(machine).or_insert_with(|| Report { withdrawn, ..self.report(place) });
        }
        if self.one_in(4) {
            self.places[at].search = Some(search);
            return None;
        }
        let Decision::Start(_) = self.rules.decide(&search.polled) else { return None };
        let clock = if self.one_in(2) { 0 } else { self.below(STEPS as usize) as u64 };
        let generation = next_generation(&search.polled, clock, self.draw());
        let invited: Machines = search.polled.keys().copied().collect();
        for (machine, report) in &search.polled {
            let body = Body::Promise(generation, invited.clone(), Rc::new(report.clone()));
            let place = if *machine == me { at } else { self.end_of_an_old_connection(*machine) };
            self.send(at, (place, None), body);
        }
        search.generation = Some(generation);
        self.places[at].search = Some(search);
        None
    }

    /// A connection that is already open may still lead to a process that has been replaced.
    fn end_of_an_old_connection(&mut self, machine: MachineId) -> usize {
        let old = &self.places[self.rules.size];
        if old.life != 0 && old.machine == machine && self.one_in(3) {
            self.rules.size
        } else {
            machine.into()
        }
    }

    fn passes_a_dial_back(&self, place: usize) -> bool {
        place < self.rules.size || self.rules.lacks(Defence::OneProcess)
    }

    fn message(&mut self, from: usize, to: (usize, Option<u64>), body: Body) -> Message {
        let is_late = (self.below(1000) as u64) < self.lateness;
        let delay = self.below(if is_late { 300 } else { 3 }) as u64;
        Message { from: (from, self.places[from].life), to, due: self.step + delay, body }
    }

    fn send(&mut self, from: usize, to: (usize, Option<u64>), body: Body) {
        let message = self.message(from, to, body);
        self.messages.push(message);
    }

    /// Only a process's first call is sure to come on a new connection.
    fn hear(&mut self, at: usize, (from, life): (usize, u64)) {
        let machine = self.places[from].machine;
        if self.places[at].heard.insert(life) {
            self.places[at].now.standing.lost.remove(&machine);
        }
    }

    fn deliver(&mut self, mut message: Message) -> Option<()> {
        let ((from, life), (at, asker)) = (message.from, message.to);
        if from != at && self.cuts.contains(&(from, at)) {
            message.due = self.step + 1 + self.below(100) as u64;
            return self.one_in(3).then(|| self.messages.push(message));
        }
        if self.places[at].life == 0 || asker.is_some_and(|asker| asker != self.places[at].life) {
            return None;
        }
        if asker.is_none() {
            self.hear(at, message.from);
        }
        let (back, seat) = ((from, Some(life)), self.places[at].target);
        match message.body {
            Body::Append { to, vote, log, committed } => {
                let member = self.places[at].member.as_mut().filter(|_| seat == Some(to))?;
                if vote < member.vote {
                    let vote = member.vote;
                    self.send(at, back, Body::Appended { by: to, vote, log: 0 });
                    return None;
                }
                *member = Member { vote, ..Member::default() };
                if !self.extends(self.places[at].now.log, log) {
                    if !self.extends(log, self.places[at].now.committed) {
                        self.fault = Some("a committed entry was truncated");
                    }
                    self.write(at, log);
                }
                self.learn(at, self.cut(committed, self.entries[log].length));
                let answer = self.message(at, back, Body::Appended { by: to, vote, log });
                self.places[at].unsynced.push(answer);
            }
            Body::Appended { by, vote, log } => {
                let member =
                    self.places[at].member.as_mut().filter(|_| seat.unwrap().generation == by.generation)?;
                if vote > member.vote {
                    *member = Member { vote, ..Member::default() };
                } else if vote == member.vote {
                    let held = member.matched.as_mut()?.entry(by.id).or_default();
                    *held = log.max(*held);
                    self.commit(at);
                }
            }
            Body::Ballot { to, vote, last } => {
                let own = self.entries[self.places[at].now.log].at;
                let member = self.places[at].member.as_mut().filter(|_| seat == Some(to))?;
                if vote > member.vote && last >= own {
                    *member = Member { vote, ..Member::default() };
                    self.send(at, back, Body::Granted { by: to, vote });
                }
            }
            Body::Granted { by, vote } => {
                let roster = self.roster(self.places[at].now.log)?;
                let member = self.places[at].member.as_mut().filter(|member| member.vote == vote)?;
                member.granted.as_mut()?.insert(by.id);
                if is_quorum(&roster, member.granted.as_ref()?) {
                    (member.granted, member.matched) = (None, Some(BTreeMap::new()));
                    self.count("elections");
                    tell!(self, "{at} leads in term {}", vote.0);
                    self.append(at, None);
                }
            }
            Body::Join(target) => {
                self.passes_a_dial_back(from).then_some(())?;
                self.places[at].member.as_ref()?.matched.as_ref()?;
                let roster = self.settled_roster(at)?;
                if seat?.generation == target.generation && !roster.members.contains(&target.id) {
                    self.append(at, Some(roster.admitting(target.id)));
                    let log = self.places[at].now.log;
                    let answer =
                        self.message(at, back, Body::Joined(target, self.entries[log].lineage.clone()));
                    self.places[at].member.as_mut()?.admitting.push((log, answer));
                }
            }
            Body::Joined(target, lineage) => {
                // As in the code, a seat that was promised and has since begun counts as unchanged.
                self.places[at].joining.take_if(|asked| *asked == (target, seat))?;
                self.count("joins");
                tell!(self, "{at} joins generation {}", target.generation.number);
                self.take_seat(at, target, &lineage);
            }
            Body::Promise(generation, invited, polled) => {
                self.report(at).may_promise(generation, &polled).then_some(())?;
                tell!(self, "{at} promises generation {} to {from}, for {invited:?}", generation.number);
                let target = self.new_target(at, generation);
                let process = &mut self.places[at];
                if !(polled.withdrawn
                    && process.target.is_some()
                    && self.rules.lacks(Defence::WithdrawnIdsStop))
                {
                    (process.member, process.target) = (None, Some(target));
                }
                process.now.standing.promised = generation;
                process.now.standing.invited.extend(invited);
                if !polled.withdrawn {
                    (!process.hangs).then_some(())?;
                    self.sync(at);
                }
                let report = Report { withdrawn: polled.withdrawn, ..self.report(at) };
                self.send(at, back, Body::Promised(generation, Rc::new(report)));
            }
            Body::Promised(generation, report) => {
                let (machine, me) = (self.places[from].machine, self.places[at].machine);
                let search =
                    self.places[at].search.as_mut().filter(|it| it.generation == Some(generation))?;
                search.promised.insert(machine, Report::clone(&report));
                (search.promised.len() == search.polled.len()).then_some(())?;
                let Decision::Start(plan) = self.rules.decide(&search.promised) else { return None };
                let plan = plan.preferring(me, &search.promised);
                let id = |machine: &MachineId| {
                    let empty = NodeId::empty_seat(*machine);
                    let able = search.promised.get(machine).filter(|report| !report.withdrawn);
                    able.and_then(|report| report.id).unwrap_or(empty)
                };
                let (mine, best) = (search.promised[&me].clone(), search.promised[&plan.winner].clone());
                let voters = plan.voters.iter().map(id).collect();
                search.plan = Some((plan, voters));
                let promised: Vec<_> = search.promised.values().filter_map(|report| report.id).collect();
                let answers_a_new_call =
                    |id: &NodeId| self.places[usize::from(id.machine)].target.is_some_and(|it| it.id == *id);
                (promised.iter().all(answers_a_new_call) || self.rules.lacks(Defence::OneProcess))
                    .then_some(())?;
                self.passes_a_dial_back(at).then_some(())?;
                let winner = best.id?;
                if best.withdrawn || self.rules.has_sickness && winner.machine != me && self.one_in(2) {
                    mine.may_copy(&best).then_some(())?;
                    self.send(
                        at,
                        (winner.machine.into(), None),
                        Body::Copy(Target { generation, id: winner }),
                    );
                } else {
                    self.ask_to_begin(at, false);
                }
            }
            Body::Copy(target) => {
                (seat == Some(target) && self.places[at].member.is_none()).then_some(())?;
                let Disk { log, committed, .. } = self.places[at].now;
                self.send(at, back, Body::Copied { generation: target.generation, log, committed });
            }
            Body::Copied { generation, log, committed } => {
                let me = self.places[at].machine;
                let search =
                    self.places[at].search.as_ref().filter(|it| it.generation == Some(generation))?;
                let promise = Target { generation, id: search.promised[&me].id? };
                (seat == Some(promise) && self.places[at].member.is_none()).then_some(())?;
                // The copy may break off anywhere, and may begin with a checkpoint.
                let lacking = if self.one_in(3) { self.below(6) } else { 0 };
                let part = self.cut(log, self.entries[log].length.saturating_sub(lacking));
                if !self.extends(self.places[at].now.log, part) {
                    if !self.extends(part, self.places[at].now.committed) {
                        self.fault = Some("a committed entry was overwritten by a copy");
                    }
                    self.write(at, part);
                }
                if self.one_in(3) {
                    self.learn(at, self.cut(committed, self.entries[part].length));
                }
                tell!(self, "{at} copies {} entries from {from}", self.entries[part].length);
                (part == log).then_some(())?;
                self.count("copied logs");
                self.places[at].search.as_mut()?.plan.as_mut()?.0.winner = me;
                self.ask_to_begin(at, false);
            }
            Body::Begin(target, plan) => {
                (seat == Some(target) && self.places[at].member.is_none()).then_some(())?;
                let (Plan { winner, lineage, loss, .. }, voters) = &*plan;
                if *winner == target.id.machine {
                    self.count("cold starts");
                    tell!(self, "{at} founds generation {}", target.generation.number);
                    if loss.is_some() && self.has_settled {
                        self.fault = Some("a loss was reported needlessly");
                    }
                    self.places[at].member = Some(Member { vote: (0, target.id), ..Member::default() });
                    self.append(at, None);
                    self.append(at, Some(Roster { voters: vec![voters.clone()], members: voters.clone() }));
                }
                self.take_seat(at, target, lineage)?;
                if *winner == target.id.machine {
                    self.stand(at, voters.clone());
                }
                self.send(at, back, Body::Begun(target.generation));
            }
            Body::Begun(generation) => {
                let machine = self.places[from].machine;
                let search =
                    self.places[at].search.as_mut().filter(|it| it.generation == Some(generation))?;
                search.begun.insert(machine);
                let able = search.promised.values().filter(|report| !report.withdrawn).count();
                if search.begun.len() + 1 == able {
                    if able < search.promised.len() {
                        self.count("cold starts without a hung disk");
                    }
                    self.ask_to_begin(at, true);
                }
            }
            Body::DeclareLost(machine) => {
                if self.places[at].now.standing.lost.insert(machine) {
                    tell!(self, "{at} is told that {machine} is lost");
                }
            }
        }
        None
    }

    fn ask_to_begin(&mut self, at: usize, of_the_winner: bool) -> Option<()> {
        let (search, me) = (self.places[at].search.as_ref()?, self.places[at].machine);
        let (plan, generation) = (Rc::new(search.plan.clone()?), search.generation?);
        let able = search.promised.values().filter(|report| !report.withdrawn);
        for id in able.filter_map(|report| report.id).collect::<Vec<_>>() {
            if (id.machine == plan.0.winner) == of_the_winner {
                let to = if id.machine == me { at } else { id.machine.into() };
                self.send(at, (to, None), Body::Begin(Target { generation, id }, plan.clone()));
            }
        }
        None
    }

    fn take_seat(&mut self, at: usize, target: Target, lineage: &Lineage) -> Option<()> {
        if self.places[at].hangs {
            let unknown = self.new_target(at, target.generation);
            (self.places[at].member, self.places[at].target) = (None, Some(unknown));
            return None;
        }
        let Report { mut last, committed, .. } = self.report(at);
        if last.is_some_and(|last| last.generation > target.generation)
            || committed.is_some_and(|it| it.generation != target.generation && !lineage.holds(it))
        {
            if self.places[at].now.log >= self.abandoned {
                self.fault = Some("a disk was set aside");
            }
            (self.places[at].now, self.places[at].caught_up, last) = Default::default();
        }
        let last = last.filter(|last| last.generation == target.generation).unwrap_or_default();
        self.places[at].member = None;
        self.sync(at);
        self.places[at].target = Some(target);
        self.places[at].member = Some(Member { vote: (last.term, last.leader), ..Member::default() });
        Some(())
    }

    fn append(&mut self, at: usize, roster: Option<Roster>) {
        let process = &self.places[at];
        let (Target { generation, id }, before) = (process.target.unwrap(), process.now.log);
        let (log, last) = (self.entries.len(), &self.entries[before]);
        let term = process.member.as_ref().unwrap().vote.0;
        if let Some(Roster { voters, members }) = &roster {
            let machines = |ids: &BTreeSet<NodeId>| ids.iter().map(|id| id.machine).collect::<Vec<_>>();
            let voters: Vec<_> = voters.iter().map(machines).collect();
            tell!(self, "{at} appends entry {}: voters {voters:?} of {:?}", last.length, machines(members));
        }
        let position = Position { generation, term, leader: id, index: last.length as u64 };
        let mut lineage = Lineage::clone(&last.lineage);
        lineage.note(last.at, position);
        self.entries.push(Entry {
            before,
            length: last.length + 1,
            at: Some(position),
            last_roster: if roster.is_some() { log } else { last.last_roster },
            roster: roster.map(Rc::new),
            lineage: Rc::new(lineage),
        });
        self.write(at, log);
    }

    fn write(&mut self, at: usize, log: Log) {
        let (me, mut entry) = (self.places[at].target.unwrap().id, self.entries[log].last_roster);
        while !self.places[at].now.standing.whole && !self.extends(self.places[at].now.log, entry) {
            self.places[at].now.standing.whole = self.roster(entry).unwrap().members.contains(&me);
            entry = self.entries[self.entries[entry].before].last_roster;
        }
        self.places[at].now.log = log;
    }

    fn learn(&mut self, at: usize, committed: Log) {
        if self.entries[committed].length > self.entries[self.places[at].now.committed].length
            && self.extends(self.places[at].now.log, committed)
        {
            let me = self.places[at].target.unwrap().id;
            let is_admitted = self.roster(committed).is_some_and(|roster| roster.members.contains(&me));
            let members = |log| self.roster(log).map(|roster| roster.members.clone()).unwrap_or_default();
            let (before, after) = (members(self.places[at].now.committed), members(committed));
            let process = &mut self.places[at];
            process.now.committed = committed;
            process.now.standing.note_admissions(&before, &after);
            if is_admitted {
                process.caught_up = true;
                process.now.standing.invited.clear();
            }
        }
    }

    fn commit(&mut self, at: usize) -> Option<()> {
        let process = &self.places[at];
        let (member, me) = (process.member.as_ref()?, process.target?.id);
        let (matched, roster) = (member.matched.as_ref()?, self.roster(process.now.log)?);
        let held = || matched.iter().map(|(id, log)| (*id, *log)).chain([(me, process.durable.log)]);
        let is_committed = |log: &Log| {
            let holders = held().filter(|(_, held)| self.extends(*held, *log)).map(|(id, _)| id).collect();
            self.entries[*log].at.is_some_and(|it| (it.term, it.leader) == member.vote)
                && is_quorum(&roster, &holders)
        };
        let log = held()
            .map(|(_, log)| log)
            .filter(|log| *log > process.now.committed)
            .filter(is_committed)
            .max()?;
        tell!(self, "{at} commits entry {}", self.entries[log].length - 1);
        self.learn(at, log);
        if self.extends(log, self.acknowledged) {
            self.acknowledged = log;
            self.count("commits");
        } else if !self.extends(self.acknowledged, log) {
            self.fault = Some("an acknowledged entry was lost");
        }
        let admitting = &mut self.places[at].member.as_mut()?.admitting;
        self.messages.extend(admitting.extract_if(.., |(entry, _)| *entry <= log).map(|(_, answer)| answer));
        None
    }

    fn report(&self, at: usize) -> Report {
        let process = &self.places[at];
        let Disk { log, committed, standing } = process.now.clone();
        let roll = |entry: Log| {
            let Entry { at, roster, .. } = &self.entries[entry];
            let Roster { voters, members } = &**roster.as_ref()?;
            Some(Roll::new((*at)?, voters.clone(), members))
        };
        let settled = self.entries[committed].last_roster;
        let earlier = |entry: &Log| Some(self.entries[self.entries[*entry].before].last_roster);
        let rosters = std::iter::successors(Some(self.entries[log].last_roster), earlier);
        let mut pending: Vec<_> = rosters.take_while(|entry| *entry > settled).filter_map(roll).collect();
        pending.reverse();
        Report {
            id: process.target.map(|target| target.id),
            written_off: self.written_off.clone(),
            last: self.entries[log].at,
            committed: self.entries[committed].at,
            lineage: Lineage::clone(&self.entries[log].lineage),
            settled: roll(settled),
            pending,
            standing,
            ..Report::default()
        }
    }

    fn roster(&self, log: Log) -> Option<Rc<Roster>> {
        self.entries[self.entries[log].last_roster].roster.clone()
    }

    /// The first `length` entries of `log`.
    fn cut(&self, mut log: Log, length: usize) -> Log {
        while self.entries[log].length > length {
            log = self.entries[log].before;
        }
        log
    }

    fn extends(&self, log: Log, start: Log) -> bool {
        log >= start && self.cut(log, self.entries[start].length) == start
    }

    fn new_target(&mut self, at: usize, generation: Generation) -> Target {
        Target { generation, id: NodeId { machine: self.places[at].machine, incarnation: self.draw() | 1 } }
    }

    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
        if matches!(what, "changes of membership" | "cold starts" | "joins") && self.one_in(4) {
            self.aim = self.step + 1 + self.below(12 * self.rules.size) as u64;
        }
    }

    /// SplitMix64.
    fn draw(&mut self) -> u64 {
        self.random = self.random.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.random ^ self.random >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }

    fn below(&mut self, limit: usize) -> usize {
        (self.draw() % limit as u64) as usize
    }

    fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == 0
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }
}

fn is_quorum(roster: &Roster, ids: &BTreeSet<NodeId>) -> bool {
    roster.voters.iter().all(|voters| voters.intersection(ids).count() >= majority(voters.len()))
}
