//! One machine: its disk, and what its process holds in memory. This mirrors `replica`'s `store` and `node`.

use std::sync::Arc;

use replica::{
    cold_start::{Generation, Lineage, MachineId, NodeId, Position, RecoveryState, Report, Roll},
    roster::Roster,
};

pub type Log = Vec<Arc<Entry>>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub at: Position,
    pub roster: Option<Roster>,
    /// On a generation's first entry: whether it says that entries may have been lost.
    pub cold_start: Option<bool>,
    pub vitality: Vitality,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Vitality {
    None,
    /// See [`Report::before_alarm`].
    Alarm,
    /// An upload, a history's first start, or a cold start that named what was lost.
    Evidence,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub log: Log,
    /// How many entries were known to be committed when the log was last written.
    pub committed: usize,
    pub standing: RecoveryState,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Machine {
    pub disk: Disk,
    pub committed: usize,
    pub seat: Seat,
    /// A new id for which it has asked a leader, and that leader's lineage once the admission is committed.
    pub joining: Option<(Target, Option<Lineage>)>,
    pub dead: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Seat {
    #[default]
    Vacant,
    Promised(Target),
    Running(Member),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Target {
    pub generation: Generation,
    pub id: NodeId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Member {
    pub target: Target,
    /// A term, and whom it voted for or follows in it.
    pub vote: (u64, NodeId),
    pub leads: bool,
}

impl Machine {
    pub fn member(&self) -> Option<Member> {
        if let Seat::Running(member) = self.seat { Some(member) } else { None }
    }

    pub fn target(&self) -> Option<Target> {
        match self.seat {
            Seat::Vacant => None,
            Seat::Promised(target) | Seat::Running(Member { target, .. }) => Some(target),
        }
    }

    pub fn last(&self) -> Option<Position> {
        self.disk.log.last().map(|entry| entry.at)
    }

    /// The membership in force, and whether it is known to be committed.
    pub fn roster(&self) -> Option<(&Roster, bool)> {
        let mut entries = self.disk.log.iter().enumerate().rev();
        entries.find_map(|(index, entry)| Some((entry.roster.as_ref()?, index < self.committed)))
    }

    /// Whether its running id has applied its own admission.
    pub fn is_caught_up(&self) -> bool {
        let settled = self.disk.log[..self.committed].iter().rev().find_map(|entry| entry.roster.as_ref());
        self.member().zip(settled).is_some_and(|(member, roster)| roster.members.contains(&member.target.id))
    }

    pub fn lineage(&self) -> Lineage {
        let mut lineage = Lineage::default();
        self.disk.log.windows(2).for_each(|pair| lineage.note(Some(pair[0].at), pair[1].at));
        lineage
    }

    /// It never says that it leads: a lease can run out at any moment, so safety must not rest on one.
    pub fn report(&self) -> Report {
        let roll = |entry: &Arc<Entry>| {
            let Roster { voters, members } = entry.roster.as_ref()?;
            Some(Roll::new(entry.at, voters.clone(), members))
        };
        let (committed, rest) = self.disk.log.split_at(self.committed);
        let last = |wanted: &[Vitality]| {
            self.disk.log.iter().rfind(|entry| wanted.contains(&entry.vitality)).map(|entry| entry.at)
        };
        let last_vital = last(&[Vitality::Alarm, Vitality::Evidence]);
        Report {
            id: self.target().map(|target| target.id),
            leads: None,
            withdrawn: false,
            written_off: Default::default(),
            last: self.last(),
            committed: committed.last().map(|entry| entry.at),
            last_vital,
            before_alarm: last(&[Vitality::Evidence]).filter(|at| Some(*at) != last_vital),
            lineage: self.lineage(),
            settled: committed.iter().rev().find_map(roll),
            pending: rest.iter().filter_map(roll).collect(),
            standing: self.disk.standing.clone(),
        }
    }

    /// Makes `log` its log, on behalf of the id `me`.
    pub fn write(&mut self, me: NodeId, log: Log) {
        let shared = self.disk.log.iter().zip(&log).take_while(|(ours, theirs)| ours == theirs).count();
        for roster in log[shared..].iter().filter_map(|entry| entry.roster.as_ref()) {
            self.disk.standing.whole |= roster.members.contains(&me);
        }
        if shared < log.len() {
            self.committed = self.committed.min(shared);
            (self.disk.log, self.disk.committed) = (log, self.committed);
        }
    }

    /// Appends an entry of its own.
    pub fn append(
        &mut self,
        by: Member,
        roster: Option<Roster>,
        cold_start: Option<bool>,
        vitality: Vitality,
    ) {
        let (Target { generation, id }, index) = (by.target, self.disk.log.len() as u64);
        let at = Position { generation, term: by.vote.0, leader: id, index };
        let entry = Arc::new(Entry { at, roster, cold_start, vitality });
        self.write(id, self.disk.log.iter().cloned().chain([entry]).collect());
    }

    pub fn learn_committed(&mut self, count: usize) {
        self.committed = self.committed.max(count);
        if self.is_caught_up() {
            self.disk.standing.invited.clear();
        }
    }

    pub fn hear_from(&mut self, machine: MachineId) {
        self.disk.standing.lost.remove(&machine);
    }

    /// Runs `target`, which refuses any leader older than its last entry.
    pub fn take_seat(&mut self, target: Target, lineage: &Lineage) {
        let committed = self.disk.log[..self.committed].last().map(|entry| entry.at);
        if self.last().is_some_and(|last| last.generation > target.generation)
            || committed.is_some_and(|at| at.generation != target.generation && !lineage.holds(at))
        {
            *self = Self::default();
        }
        let last = self.last().filter(|last| last.generation == target.generation).unwrap_or_default();
        self.seat = Seat::Running(Member { target, vote: (last.term, last.leader), leads: false });
        self.joining = None;
    }

    /// A new process on `disk`.
    pub fn started_on(disk: Disk) -> Self {
        let disk = Disk { standing: disk.standing.after_restart(), ..disk };
        Self { committed: disk.committed, disk, ..Self::default() }
    }
}
