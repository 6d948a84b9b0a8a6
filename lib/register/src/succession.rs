//! Letting a keeper that has restarted count for a caller that counts only named processes, whatever has become of its disk.
//!
//! Its predecessors may have given a promise or a vote that it has forgotten. So the caller reads the register on its behalf, from
//! enough of the processes that count to meet every quorum. If such a quorum had their answer already, they show it. If not, their
//! stamps have now changed, and no later answer of theirs can be counted with a predecessor's.
//!
//! The keeper did the same when it caught up. So where too few of those processes are left, its [`Lineage`] will do.

use crate::{
    Answer, Call, Keys, Lineage, MAX_SEATS, Machine, Name, Outcome, ProcessId, Request, Seats, State,
    call::{Known, Line},
    lineage::MAX_DESCENTS,
};

/// Which process counts in each seat. A seat that had none at first never gets one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Succession {
    seats: Seats,
    keys: Keys,
    name: Name,
    counted: [Option<ProcessId>; MAX_SEATS],
    /// The last that counted before those.
    retired: Vec<(usize, ProcessId)>,
    /// Whether another process than the first has been heard in each seat.
    has_restarted: [bool; MAX_SEATS],
    candidates: [Option<ProcessId>; MAX_SEATS],
    round: Round,
}

/// A process that may count from now on. Give it to the caller before any answer of that process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Successor {
    pub(crate) seat: usize,
    pub(crate) process: ProcessId,
    pub(crate) read: State,
}

/// The reads that clear all present candidates. One that was made before a candidate was heard of says nothing about it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Round {
    number: u64,
    lines: [Line; MAX_SEATS],
    has_answered: [bool; MAX_SEATS],
    read: State,
    asking: [Line; MAX_SEATS],
    lineages: [Option<Lineage>; MAX_SEATS],
}

impl Succession {
    /// Begins with the `named` processes, by seat.
    pub fn new(seats: Seats, keys: Keys, name: Name, named: &[Option<ProcessId>]) -> Self {
        Self {
            seats,
            keys,
            name,
            counted: std::array::from_fn(|seat| named.get(seat).copied().flatten()),
            retired: Vec::new(),
            has_restarted: Default::default(),
            candidates: Default::default(),
            round: Round::default(),
        }
    }

    /// Notes that `process` has answered in `seat`, and says whether it counts.
    pub fn hear(&mut self, seat: usize, process: ProcessId) -> bool {
        if self.candidates[seat] != Some(process) && self.counted[seat].is_some_and(|it| it != process) {
            (self.candidates[seat], self.has_restarted[seat]) = (Some(process), true);
            self.round = Round { number: self.round.number + 1, ..Round::default() };
        }
        self.counted[seat] == Some(process)
    }

    /// One that has been cleared since the last call.
    pub fn next_successor(&mut self) -> Option<Successor> {
        let are_read =
            self.round.has_answered.iter().filter(|it| **it).count() >= self.seats.meeting_every_quorum();
        let counted = (0..MAX_SEATS).filter_map(|seat| Some((seat, self.counted[seat]?)));
        let known = self.retired.iter().copied().chain(counted).collect();
        let descendants = Lineage::descendants(self.round.lineages.iter().flatten(), known, self.seats);
        let mut candidates = (0..MAX_SEATS).filter_map(|seat| Some((seat, self.candidates[seat]?)));
        let (seat, process) = candidates.find(|it| are_read || descendants.contains(it))?;
        self.candidates[seat] = None;
        self.retired.extend(self.counted[seat].replace(process).map(|old| (seat, old)));
        self.retired.drain(..self.retired.len().saturating_sub(MAX_DESCENTS));
        Some(Successor { seat, process, read: self.round.read })
    }

    /// The process that counts in `seat`, unless it was seen to have ended.
    pub fn running(&self, seat: usize) -> Option<ProcessId> {
        self.counted[seat].filter(|_| self.candidates[seat].is_none())
    }

    /// Whether those make a quorum.
    pub fn has_quorum(&self) -> bool {
        self.count_running() >= self.seats.quorum()
    }

    /// Whether they are too few to clear any other, and the keepers' lineages have not made up for that.
    pub fn has_failed(&self) -> bool {
        let Round { asking, lineages, .. } = &self.round;
        self.count_running() < self.seats.meeting_every_quorum()
            && lineages.iter().flatten().count() >= self.seats.quorum()
            && (0..self.seats.count()).all(|seat| lineages[seat].is_some() || asking[seat].has_failed)
    }

    /// Whether too few of the first processes are left for a quorum.
    pub fn needs_successors(&self) -> bool {
        let is_first = |seat: &usize| self.counted[*seat].is_some() && !self.has_restarted[*seat];
        (0..MAX_SEATS).filter(is_first).count() < self.seats.quorum()
    }

    fn on_lineage(&mut self, call: &Call, answer: Option<Answer>) {
        answer.iter().for_each(|answer| _ = self.hear(call.seat, answer.stamp.process));
        if call.generation == self.round.number {
            if let Some(Answer { outcome: Outcome::Lineage(lineage), .. }) = answer {
                self.round.lineages[call.seat] = Some(lineage);
            }
            self.round.asking[call.seat].receive(self.round.lineages[call.seat].is_some());
        }
    }

    fn count_running(&self) -> usize {
        (0..MAX_SEATS).filter_map(|seat| self.running(seat)).count()
    }
}

impl Machine for Succession {
    fn next_call(&mut self) -> Option<Call> {
        self.candidates.iter().flatten().next()?;
        let Round { number, lines, has_answered, asking, ref lineages, .. } = self.round;
        let is_due =
            |seat: &usize| self.running(*seat).is_some() && !has_answered[*seat] && lines[*seat].is_idle();
        if let Some(seat) = (0..MAX_SEATS).find(is_due) {
            return Some(self.round.lines[seat].send(
                seat,
                Request::ReadAnew(self.name),
                Known::default(),
                number,
            ));
        }
        let is_due =
            |seat: &usize| !self.has_quorum() && lineages[*seat].is_none() && asking[*seat].is_idle();
        let seat = (0..self.seats.count()).find(is_due)?;
        Some(self.round.asking[seat].send(seat, Request::Lineage, Known::default(), number))
    }

    fn on_answer(&mut self, call: Call, answer: Option<Answer>) {
        if call.request == Request::Lineage {
            return self.on_lineage(&call, answer);
        }
        let shown = match answer.filter(|answer| self.hear(call.seat, answer.stamp.process)) {
            Some(Answer { outcome: Outcome::Holds(state), .. })
                if self.keys.check_state(self.name, &state) =>
            {
                Some(state)
            }
            _ => None,
        };
        if call.generation == self.round.number {
            self.round.lines[call.seat].receive(shown.is_some());
            self.round.has_answered[call.seat] |= shown.is_some();
            self.round.read = self.round.read.merged(shown.unwrap_or_default());
        }
    }
}
