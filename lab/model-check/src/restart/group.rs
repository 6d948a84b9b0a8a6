//! Three machines, and what each event does to them.
//!
//! A Raft call and its answer are one step, and a follower takes all of its leader's log at once. A cold start
//! is stepped machine by machine, and any of its requests may come late or never.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use replica::{
    cold_start::{
        Decision, Generation, Lineage, Loss, MachineId, Machines, NodeId, Plan, Position, Report, decide,
        majority, next_generation,
    },
    roster::{Health, Roster},
};

use super::{
    Defence,
    machine::{Disk, Entry, Log, Machine, Member, Seat, Target, Vitality},
};

pub const SIZE: usize = 3;
pub const MACHINES: [MachineId; SIZE] = [0, 1, 2];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Group {
    pub machines: [Machine; SIZE],
    pub cold_starts: Vec<Arc<ColdStart>>,
    /// A copy of one machine's disk.
    pub backup: Option<(MachineId, Arc<Disk>)>,
    /// The machines whose disks were lost or rolled back, and that have not caught up since.
    pub damaged: Machines,
    /// The log of the latest commit.
    pub acknowledged: Log,
    /// Whether a commit left out an acknowledged entry, without saying that it might have.
    pub lost_silently: bool,
    /// Whether a cold start reported nothing, although one of its disks knew of evidence that its winner lacks.
    pub hid_evidence: bool,
    /// Whether a disk has come from a copy of the group. It may then cost entries that are not vital.
    pub has_met_a_copy: bool,
    /// The last generation that was founded without a disk that hangs.
    founded_without_a_disk: Option<Generation>,
    /// How many ids each machine has used. Real ones are random.
    incarnations: [u64; SIZE],
}

/// What a coordinator remembers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ColdStart {
    generation: Generation,
    /// Those invited that have yet to promise, as they were polled.
    polled: BTreeMap<MachineId, Report>,
    promised: BTreeMap<MachineId, Report>,
    /// The evidence that they knew to be committed. Only the checker sees this.
    evidence: BTreeSet<Position>,
    /// The coordinator, if it has copied the winner's log.
    copier: Option<MachineId>,
    begun: Machines,
}

fn decide_without(without: Option<Defence>, reports: &BTreeMap<MachineId, Report>) -> Decision {
    let mut reports = reports.clone();
    if without == Some(Defence::Keepers) {
        reports.values_mut().for_each(|report| report.withdrawn = false);
    }
    for report in reports.values_mut() {
        match without {
            Some(Defence::AlarmsGiveWay) => report.before_alarm = None,
            Some(Defence::EvidenceStands) => report.last_vital = report.history().0.first().copied(),
            _ => {}
        }
    }
    decide(SIZE, &reports)
}

impl Group {
    /// A group that has been through its first start, and that machine 0 leads.
    pub fn settled() -> Self {
        let mut group = Self::default();
        group.poll(MACHINES.into(), 0).unwrap();
        for step in [Self::promise, Self::begin] {
            // The last machine wins the tie, and so begins last.
            MACHINES.into_iter().for_each(|machine| step(&mut group, 0, machine, None).unwrap());
        }
        for (leader, followers) in [(2, [0, 1]), (0, [1, 2])] {
            group.elect(leader, followers[0]).unwrap();
            followers.repeat(2).into_iter().for_each(|follower| group.replicate(leader, follower).unwrap());
        }
        group.machines.iter_mut().for_each(|machine| machine.disk.committed = machine.committed);
        group
    }

    /// Goes through a whole cold start, in which every machine takes part, and returns its winner. With `commits`, the new
    /// generation is also elected, and all its disks learn that it is committed.
    pub fn cold_start(&mut self, tag: u64, commits: bool) -> MachineId {
        self.poll(MACHINES.into(), tag).unwrap();
        let start = self.cold_starts.len() - 1;
        MACHINES.into_iter().for_each(|machine| self.promise(start, machine, None).unwrap());
        let Decision::Start(Plan { winner, .. }) = decide(SIZE, &self.cold_starts[start].promised) else {
            unreachable!("every machine has promised")
        };
        let others: Vec<_> = MACHINES.into_iter().filter(|machine| *machine != winner).collect();
        others.iter().chain([&winner]).for_each(|machine| self.begin(start, *machine, None).unwrap());
        if commits {
            self.elect(winner, others[0]).unwrap();
            others.repeat(2).into_iter().for_each(|other| self.replicate(winner, other).unwrap());
            self.machines.iter_mut().for_each(|machine| machine.disk.committed = machine.committed);
        }
        winner
    }

    /// Somebody starts a copy of the group elsewhere, from the backup and two empty disks, and sends it no upload. Its disk for
    /// `at` then replaces the group's. `is_late` says that its clock numbers it above any generation that the group reaches.
    pub fn put_in_a_copys_disk(&mut self, at: MachineId, commits: bool, is_late: bool) -> Option<()> {
        let (owner, backup) = self.backup.take()?;
        // An upload that the group itself dropped, unacknowledged, cannot be told from one that it has lost.
        let mut vital = backup.log.iter().filter(|entry| entry.vitality != Vitality::None);
        vital.all(|entry| self.acknowledged.contains(entry)).then_some(())?;
        let mut copy = Self { incarnations: [100; SIZE], ..Self::default() };
        *copy.machine_mut(owner) = Machine::started_on(Disk::clone(&backup));
        copy.machine_mut(owner).disk.standing.promised.number += if is_late { 10 } else { 0 };
        copy.cold_start(50, commits);
        self.restart(at, copy.machine(at).disk.clone(), None);
        self.has_met_a_copy = true;
        Some(())
    }

    pub fn machine(&self, machine: MachineId) -> &Machine {
        &self.machines[usize::from(machine)]
    }

    pub fn has_committed_without_a_hung_disk(&self) -> bool {
        self.acknowledged.iter().any(|entry| Some(entry.at.generation) == self.founded_without_a_disk)
    }

    fn machine_mut(&mut self, machine: MachineId) -> &mut Machine {
        &mut self.machines[usize::from(machine)]
    }

    pub fn write(&mut self, leader: MachineId, vitality: Vitality) -> Option<()> {
        let member = self.leader(leader)?;
        self.machine_mut(leader).append(member, None, None, vitality);
        Some(())
    }

    pub fn elect(&mut self, candidate: MachineId, voter: MachineId) -> Option<()> {
        let (mut ours, mut theirs) = self.pair(candidate, voter)?;
        if ours.leads
            || !self.is_quorum(candidate, [ours.target.id, theirs.target.id])
            || self.machine(candidate).last() < self.machine(voter).last()
        {
            return None;
        }
        let next = (ours.vote.0 + 1, ours.target.id);
        let vote = if next > theirs.vote { next } else { (theirs.vote.0 + 1, ours.target.id) };
        (ours.vote, ours.leads, theirs.vote, theirs.leads) = (vote, true, vote, false);
        self.machine_mut(candidate).seat = Seat::Running(ours);
        self.machine_mut(voter).seat = Seat::Running(theirs);
        self.write(candidate, Vitality::None)
    }

    pub fn replicate(&mut self, leader: MachineId, follower: MachineId) -> Option<()> {
        let (ours, theirs) = self.pair(leader, follower)?;
        if !ours.leads || theirs.vote > ours.vote {
            return None;
        }
        let (log, committed) = (self.machine(leader).disk.log.clone(), self.machine(leader).committed);
        let machine = self.machine_mut(follower);
        machine.seat = Seat::Running(Member { vote: ours.vote, leads: false, ..theirs });
        machine.hear_from(leader);
        machine.write(theirs.target.id, log);
        machine.learn_committed(committed);
        if self.is_quorum(leader, [ours.target.id, theirs.target.id]) {
            self.commit(leader);
        }
        for machine in [leader, follower] {
            if self.machine(machine).is_caught_up() {
                self.damaged.remove(&machine);
            }
        }
        Some(())
    }

    /// `machine` asks `leader` to make it a learner: under the id that it is running, or else a new one.
    pub fn ask(&mut self, machine: MachineId, leader: MachineId) -> Option<()> {
        let (member, roster) = (self.leader(leader)?, self.settled_roster(leader)?);
        let generation = member.target.generation;
        let running = self.machine(machine).member().map(|member| member.target);
        let running = running.filter(|target| target.generation == generation);
        if self.machine(machine).dead || running.is_some_and(|target| roster.members.contains(&target.id)) {
            return None;
        }
        let target = running.unwrap_or_else(|| self.new_target(machine, generation));
        self.machine_mut(machine).joining = running.is_none().then_some((target, None));
        self.machine_mut(leader).hear_from(machine);
        self.machine_mut(leader).append(member, Some(roster.admitting(target.id)), None, Vitality::None);
        Some(())
    }

    /// The leader's answer reaches `machine`.
    pub fn join(&mut self, machine: MachineId) -> Option<()> {
        let machine = self.machine_mut(machine);
        let (target, Some(lineage)) = machine.joining.take()? else { return None };
        machine.take_seat(target, &lineage);
        Some(())
    }

    /// The leader makes its next change of membership, believing that `silent` is silent and all others keep up.
    pub fn change_roster(&mut self, leader: MachineId, silent: Option<MachineId>) -> Option<()> {
        let member = self.leader(leader)?;
        let health = |id: &NodeId| {
            // A learner that has caught up at any time holds its own admission, so nothing more is assumed.
            let machine = self.machine(id.machine);
            let admitted = machine.roster().is_some_and(|(roster, _)| roster.members.contains(id));
            match (silent == Some(id.machine), admitted) {
                (true, _) => Health::Failing,
                (false, true) => Health::CaughtUp,
                (false, false) => Health::Behind,
            }
        };
        let next = self.settled_roster(leader)?.next(SIZE, health)?;
        self.machine_mut(leader).append(member, Some(next), None, Vitality::None);
        Some(())
    }

    /// Step 1 of a cold start, for which only `answering` answer.
    pub fn poll(&mut self, answering: Machines, tag: u64) -> Option<()> {
        self.poll_with(answering, None, tag, None)
    }

    pub fn poll_with(
        &mut self,
        answering: Machines,
        hung: Option<MachineId>,
        tag: u64,
        without: Option<Defence>,
    ) -> Option<()> {
        let report = |at: MachineId| Report { withdrawn: hung == Some(at), ..self.machine(at).report() };
        let report = |at: MachineId| (!self.machine(at).dead).then(|| (at, report(at)));
        let polled = answering.into_iter().map(report).collect::<Option<_>>()?;
        let Decision::Start(_) = decide_without(without, &polled) else { return None };
        let generation = next_generation(&polled, 0, tag);
        let start = ColdStart {
            generation,
            polled,
            promised: BTreeMap::new(),
            evidence: BTreeSet::new(),
            copier: None,
            begun: Machines::new(),
        };
        self.cold_starts.push(Arc::new(start));
        Some(())
    }

    pub fn promise(&mut self, start: usize, at: MachineId, without: Option<Defence>) -> Option<()> {
        let ColdStart { generation, polled, promised, .. } = &*self.cold_starts[start].clone();
        let before = polled.get(&at).filter(|_| !self.machine(at).dead)?;
        if !self.machine(at).report().may_promise(*generation, before) {
            return None;
        }
        let target = self.new_target(at, *generation);
        let machine = self.machine_mut(at);
        // At worst, a disk that hangs never learns of the promise, and its process forgets it at once.
        if !before.withdrawn {
            machine.disk.standing.promised = *generation;
            machine.disk.standing.invited.extend(polled.keys().chain(promised.keys()));
        }
        if without != Some(Defence::IdsStopBeforeReporting) {
            (machine.seat, machine.joining) = (Seat::Promised(target), None);
        }
        let report = Report { id: Some(target.id), withdrawn: before.withdrawn, ..machine.report() };
        let known =
            machine.disk.log[..machine.committed].iter().filter(|it| it.vitality == Vitality::Evidence);
        let evidence: Vec<_> = known.map(|entry| entry.at).collect();
        let start = Arc::make_mut(&mut self.cold_starts[start]);
        start.evidence.extend(evidence);
        start.polled.remove(&at);
        start.promised.insert(at, report);
        Some(())
    }

    /// The coordinator on `at` copies the winner's log, but for its last `lacking` entries.
    pub fn copy(
        &mut self,
        start: usize,
        at: MachineId,
        lacking: usize,
        without: Option<Defence>,
    ) -> Option<()> {
        let ColdStart { generation, polled, promised, copier, begun, .. } = &*self.cold_starts[start].clone();
        let holds_promise = |(machine, report): (&MachineId, &Report)| {
            report.id.is_some_and(|id| {
                self.machine(*machine).seat == Seat::Promised(Target { generation: *generation, id })
            })
        };
        if !polled.is_empty() || copier.is_some() || !begun.is_empty() || !promised.iter().all(holds_promise)
        {
            return None;
        }
        let Decision::Start(Plan { winner, .. }) = decide_without(without, promised) else { return None };
        let mine = promised.get(&at).filter(|mine| !mine.withdrawn && mine.may_copy(&promised[&winner]))?;
        let mut log = self.machine(winner).disk.log.clone();
        log.truncate(log.len().checked_sub(lacking)?);
        self.machine_mut(at).write(mine.id?, log);
        if lacking == 0 {
            Arc::make_mut(&mut self.cold_starts[start]).copier = Some(at);
        } else {
            self.cold_starts.remove(start);
        }
        Some(())
    }

    /// A machine whose disk hangs only confirms its promise.
    pub fn begin(&mut self, start: usize, at: MachineId, without: Option<Defence>) -> Option<()> {
        let ColdStart { generation, polled, promised, evidence, copier, begun } =
            &*self.cold_starts[start].clone();
        let id = |machine| promised.get(&machine).and_then(|report| report.id);
        let target = Target { generation: *generation, id: id(at)? };
        let holds_promise = match without {
            Some(Defence::IdsStopBeforeReporting) => !begun.contains(&at),
            _ => self.machine(at).seat == Seat::Promised(target),
        };
        if !polled.is_empty() || !holds_promise {
            return None;
        }
        let Decision::Start(Plan { winner, voters, lineage, loss }) = decide_without(without, promised)
        else {
            return None;
        };
        let winner = Some(copier.unwrap_or(winner)).filter(|winner| !promised[winner].withdrawn)?;
        if at != winner {
            Arc::make_mut(&mut self.cold_starts[start]).begun.insert(at);
            if promised[&at].withdrawn {
                return Some(());
            }
        } else if begun.len() + 1 == promised.len() {
            self.cold_starts.remove(start);
            if promised.values().any(|report| report.withdrawn) {
                self.founded_without_a_disk = Some(*generation);
            }
            let seat = |machine| {
                id(machine).filter(|_| !promised[&machine].withdrawn).unwrap_or(NodeId::empty_seat(machine))
            };
            let voters: BTreeSet<_> = voters.into_iter().map(seat).collect();
            let roster = Roster { members: voters.clone(), voters: vec![voters] };
            let founder = Member { target, vote: (0, target.id), leads: false };
            let vitality = match loss {
                None => Vitality::None,
                Some(Loss::Anything) if self.machine(at).last().is_some() => Vitality::Alarm,
                Some(_) => Vitality::Evidence,
            };
            self.hid_evidence |= loss.is_none() && evidence.iter().any(|at| !lineage.holds(*at));
            self.machine_mut(at).append(founder, Some(roster), Some(loss.is_some()), vitality);
        } else {
            return None;
        }
        self.machine_mut(at).take_seat(target, &lineage);
        Some(())
    }

    /// Starts a new process on `at`, with `disk`.
    pub fn restart(&mut self, at: MachineId, disk: Disk, without: Option<Defence>) {
        let old = std::mem::replace(self.machine_mut(at), Machine::started_on(disk));
        if let (Some(Defence::NewIds), Some(member)) = (without, old.member()) {
            // Even its vote is given back, so that only what the disk forgot can do harm.
            self.machine_mut(at).seat = Seat::Running(Member { leads: false, ..member });
        }
    }

    /// `at` dies for good, and the operator tells the others.
    pub fn declare_lost(&mut self, at: MachineId) {
        self.machines.iter_mut().for_each(|machine| _ = machine.disk.standing.lost.insert(at));
        *self.machine_mut(at) = Machine { dead: true, ..Machine::default() };
    }

    fn commit(&mut self, leader: MachineId) {
        let machine = self.machine_mut(leader);
        let log = machine.disk.log.clone();
        machine.learn_committed(log.len());
        let (lineage, members): (Lineage, _) = (
            machine.lineage(),
            machine.roster().map(|(roster, _)| roster.members.clone()).unwrap_or_default(),
        );
        for (target, answer) in self.machines.iter_mut().filter_map(|machine| machine.joining.as_mut()) {
            if members.contains(&target.id) {
                *answer = Some(lineage.clone());
            }
        }

        let shared = self.acknowledged.iter().zip(&log).take_while(|(old, new)| old == new).count();
        if shared < log.len() {
            let said_so = log[shared..].iter().any(|entry| entry.cold_start == Some(true));
            let matters = |entry: &Arc<Entry>| entry.vitality != Vitality::None || !self.has_met_a_copy;
            self.lost_silently |= self.acknowledged[shared..].iter().any(matters) && !said_so;
            self.acknowledged = log;
        }
    }

    fn leader(&self, machine: MachineId) -> Option<Member> {
        self.machine(machine).member().filter(|member| member.leads)
    }

    /// A leader changes its membership only once the last change is committed.
    fn settled_roster(&self, leader: MachineId) -> Option<Roster> {
        self.machine(leader).roster().filter(|(_, committed)| *committed).map(|(roster, _)| roster.clone())
    }

    /// The ids at both ends of a Raft call, if the one that is called is the one that the caller names.
    fn pair(&self, from: MachineId, to: MachineId) -> Option<(Member, Member)> {
        let (ours, theirs) = (self.machine(from).member()?, self.machine(to).member()?);
        let named = self.machine(from).roster()?.0.members.contains(&theirs.target.id);
        (named && ours.target.generation == theirs.target.generation).then_some((ours, theirs))
    }

    /// Whether `ids` are a quorum, by the membership in force on `machine`.
    fn is_quorum(&self, machine: MachineId, ids: [NodeId; 2]) -> bool {
        let suffices = |voters: &BTreeSet<NodeId>| {
            ids.iter().filter(|id| voters.contains(id)).count() >= majority(voters.len())
        };
        self.machine(machine).roster().is_some_and(|(roster, _)| roster.voters.iter().all(suffices))
    }

    fn new_target(&mut self, machine: MachineId, generation: Generation) -> Target {
        let incarnation = &mut self.incarnations[usize::from(machine)];
        *incarnation += 1;
        Target { generation, id: NodeId { machine, incarnation: *incarnation } }
    }
}
