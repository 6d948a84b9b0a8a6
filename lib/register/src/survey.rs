//! Finding an end that extends every committed one: the part that taking over, fencing and reading share.
//!
//! Any quorum shares two keepers with the one that committed an end. One of them neither lies nor forgets, and shows a vote
//! for that end or a later one. So any signed vote that is as high as all of some quorum's will do. It need not be the
//! highest that was shown, whose entries a liar could withhold.

use crate::{
    Call, Caller, MAX_SEATS, Outcome, ProcessId, Request, Signed, State, Vote, call::stage_entries,
    caller::Receipt,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Survey {
    /// A `Read` or a `Promise`.
    request: Request,
    shown: [Option<Shown>; MAX_SEATS],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Shown {
    receipt: Receipt,
    state: State,
    /// The vote whose entries we fetch from it: the one that it showed, unless it has moved on since.
    wanted: Option<Signed<Vote>>,
}

/// What a quorum has shown.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Found {
    /// It extends every end that was committed before the keepers answered. It may itself never have been committed.
    pub vote: Option<Vote>,
    /// For each seat, the process that answered and showed no higher vote than that.
    pub answered: Vec<Option<ProcessId>>,
    /// How many entries of the caller's earlier list stayed. Those after them were replaced.
    pub entries_kept: u64,
}

impl Survey {
    pub fn new(request: Request) -> Self {
        Self { request, shown: Default::default() }
    }

    pub fn next_call(&self, caller: &mut Caller) -> Option<Call> {
        let (seat, request) =
            caller.open_seats().filter(|seat| caller.lines[*seat].is_idle()).find_map(|seat| {
                let request = match &self.shown[seat] {
                    None => self.request.clone(),
                    Some(shown) => {
                        match shown.wanted.and_then(|it| caller.list.missing(caller.name, it.value.end)) {
                            Some(span) => Request::Fetch(caller.name, span),
                            None if caller.is_fresh(seat, &shown.receipt) => return None,
                            None => self.request.clone(),
                        }
                    }
                };
                Some((seat, request))
            })?;
        Some(caller.send(seat, request))
    }

    /// Takes what [`Caller::receive`] has passed on.
    pub fn hear(&mut self, caller: &mut Caller, call: &Call, receipt: Receipt, outcome: Outcome) {
        let is_useful = match (&call.request, outcome) {
            (request, Outcome::Holds(state)) if *request == self.request => {
                let is_checked = self.shown.iter().flatten().any(|other| other.state == state);
                let is_signed = is_checked || caller.keys.check_state(caller.name, &state);
                self.shown[call.seat] = is_signed.then_some(Shown { receipt, state, wanted: state.vote });
                is_signed
            }
            (&Request::Fetch(name, span), outcome) => {
                let wanted = self.shown[call.seat].as_mut().and_then(|shown| shown.wanted.as_mut());
                let is_given = match (wanted, outcome) {
                    // After a promise, a higher vote than the one shown may be a higher ballot's, and is no base for ours.
                    (Some(wanted), Outcome::Entries(vote, page)) => {
                        let vote = vote.filter(|_| matches!(self.request, Request::Read(_)));
                        stage_entries(&caller.keys, name, &mut caller.list, span, wanted, vote, page)
                    }
                    _ => false,
                };
                self.shown[call.seat].take_if(|_| !is_given);
                is_given
            }
            _ => false,
        };
        if is_useful {
            caller.accept(call.seat);
        }
    }

    /// If enough is known, this makes the caller's list match what was found.
    pub fn conclude(&self, caller: &mut Caller) -> Option<Found> {
        let (name, votes) =
            (caller.name, self.shown.iter().flatten().map(|shown| shown.wanted.map(|it| it.value)));
        let vote =
            votes.filter(|vote| vote.is_none_or(|it| caller.list.missing(name, it.end).is_none())).max()?;
        let receipts = self.receipts(|state| state.voted() <= vote);
        if !caller.has_quorum(receipts) {
            return None;
        }
        let page = caller
            .list
            .page_to(name, vote.map(|vote| vote.end).unwrap_or_default())
            .expect("none is missing");
        let entries_kept = page.from;
        assert!(caller.list.splice(page), "the page was made to fit");
        let answered =
            receipts[..caller.seats.count()].iter().map(|it| it.map(|it| it.stamp.process)).collect();
        Some(Found { vote, answered, entries_kept })
    }

    /// The highest vote, up to `limit`, that a quorum would have confirmed if it had been asked to vote for it just then.
    /// Holding a vote is not enough, since a keeper copies votes that are below its promise.
    pub fn committed(&self, caller: &Caller, limit: Option<Vote>) -> Option<Vote> {
        let confirms =
            |state: &State, vote: Vote| state.voted() >= Some(vote) && state.ballot() == Some(vote.ballot);
        let votes = self
            .shown
            .iter()
            .flatten()
            .filter_map(|shown| shown.state.voted())
            .filter(|it| Some(*it) <= limit);
        votes.filter(|vote| caller.has_quorum(self.receipts(|state| confirms(state, *vote)))).max()
    }

    fn receipts(&self, counts: impl Fn(&State) -> bool) -> [Option<&Receipt>; MAX_SEATS] {
        self.shown
            .each_ref()
            .map(|shown| shown.as_ref().filter(|shown| counts(&shown.state)).map(|shown| &shown.receipt))
    }
}
