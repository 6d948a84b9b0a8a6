//! The first phase of Paxos.

use crate::{
    Answer, Ballot, Call, Caller, Found, Leader, MAX_SEATS, Machine, Outcome, ProcessId, Refusal, Request,
    Successor, survey::Survey,
};

/// Gets a quorum's promises, and an end that extends all that lower ballots have committed, or ever will.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TakeOver {
    caller: Caller,
    phase: Phase,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(clippy::large_enum_variant, reason = "a process has only a few")]
enum Phase {
    /// Learns the stamps, and which number to outbid. A quorum knows the last ballot that was won, whereas a liar who answers
    /// first could show the old ones one by one.
    Looking(ProcessId, [Option<u64>; MAX_SEATS]),
    Asking(Ballot, Survey),
    Won(Ballot, Found),
}

impl TakeOver {
    pub(crate) fn outbid(caller: Caller, process: ProcessId) -> Self {
        Self { caller, phase: Phase::Looking(process, Default::default()) }
    }

    pub(crate) fn under(caller: Caller, ballot: Ballot) -> Self {
        Self { phase: Phase::asking(&caller, ballot), caller }
    }

    /// Its ballot, once it has chosen one.
    pub fn ballot(&self) -> Option<Ballot> {
        match self.phase {
            Phase::Looking(..) => None,
            Phase::Asking(ballot, _) | Phase::Won(ballot, _) => Some(ballot),
        }
    }

    /// The result, once there is one.
    pub fn won(&self) -> Option<&Found> {
        match &self.phase {
            Phase::Won(_, found) => Some(found),
            _ => None,
        }
    }

    /// Why there will be no result.
    pub fn refusal(&self) -> Option<Refusal> {
        self.caller.refusal.filter(|_| self.won().is_none())
    }

    /// Either of those two, once there is one.
    pub fn outcome(&self) -> Option<Result<Found, Refusal>> {
        self.won().cloned().map(Ok).or(self.refusal().map(Err))
    }

    /// Counts another process in `seat`, which a [`Succession`](crate::Succession) has cleared.
    pub fn rename(&mut self, Successor { seat, process, read }: Successor) {
        self.caller.rename(seat, process, read);
    }

    /// Goes on from the end that was found. It panics unless a ballot was [won](Self::won), and for a fence.
    pub fn into_leader(self) -> Leader {
        match self.phase {
            Phase::Won(ballot, found) if ballot != Ballot::FENCE => {
                Leader::new(self.caller.next(), ballot, found.vote.map(|vote| vote.end).unwrap_or_default())
            }
            _ => panic!("only the winner of a writer's ballot leads"),
        }
    }

    /// Gives up, but keeps the stamps and the entries for another attempt.
    pub fn into_caller(self) -> Caller {
        self.caller
    }
}

impl Phase {
    fn asking(caller: &Caller, ballot: Ballot) -> Self {
        Self::Asking(
            ballot,
            Survey::new(Request::Promise(caller.name, caller.keys.sign_ballot(caller.name, ballot))),
        )
    }
}

impl Machine for TakeOver {
    fn next_call(&mut self) -> Option<Call> {
        let caller = &mut self.caller;
        match &self.phase {
            Phase::Looking(_, numbers) => {
                let seat = caller
                    .open_seats()
                    .find(|seat| numbers[*seat].is_none() && caller.lines[*seat].is_idle())?;
                Some(caller.send(seat, Request::Read(caller.name)))
            }
            Phase::Asking(_, survey) => survey.next_call(caller),
            Phase::Won(..) => None,
        }
    }

    fn on_answer(&mut self, call: Call, answer: Option<Answer>) {
        let caller = &mut self.caller;
        let Some((receipt, outcome)) = caller.receive(&call, answer) else { return };
        match (&mut self.phase, outcome) {
            (Phase::Looking(process, numbers), Outcome::Holds(state))
                if caller.keys.check_state(caller.name, &state) =>
            {
                caller.accept(call.seat);
                numbers[call.seat] = Some(state.ballot().map_or(0, |ballot| ballot.number));
                if numbers.iter().flatten().count() >= caller.seats.quorum() {
                    match numbers.iter().flatten().max().and_then(|highest| highest.checked_add(1)) {
                        Some(number) => {
                            self.phase = Phase::asking(caller, Ballot { number, process: *process })
                        }
                        None => caller.refusal = Some(Refusal::Outbid(Ballot::FENCE)),
                    }
                }
            }
            (Phase::Asking(..), Outcome::Holds(_)) if matches!(call.request, Request::Read(_)) => {
                caller.accept(call.seat)
            }
            (Phase::Asking(ballot, survey), outcome) => {
                survey.hear(caller, &call, receipt, outcome);
                if let Some(found) = survey.conclude(caller) {
                    self.phase = Phase::Won(*ballot, found);
                }
            }
            _ => {}
        }
    }
}
