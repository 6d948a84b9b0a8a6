//! How a state machine with no I/O talks to keepers.

use crate::{Answer, Keys, List, MAX_SEATS, Name, Page, ProcessId, Request, Signed, Span, Vote};

/// Something that makes calls until its work is done. It has no clock, so no timeout decides what it concludes.
pub trait Machine {
    /// A call to make now. Ask until there is none, and ask again after anything has changed.
    fn next_call(&mut self) -> Option<Call>;

    /// Gives each call back once: with its answer, or with none if it failed or took too long.
    fn on_answer(&mut self, call: Call, answer: Option<Answer>);
}

/// A request for one keeper.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    /// Whom to ask.
    pub seat: usize,
    /// What to ask.
    pub request: Request,
    /// The last call to this seat led nowhere, so pause before sending this one.
    pub is_retry: bool,
    pub(crate) known: Known,
    /// Which of one caller's successive machines made it.
    pub(crate) generation: u64,
}

/// What was known of the other seats when a call was made: each one's process, and its count of joins by the seat called.
pub(crate) type Known = [Option<(ProcessId, u64)>; MAX_SEATS];

/// The calls to one seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Line {
    pub in_flight: u8,
    pub has_failed: bool,
}

impl Line {
    pub fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    pub fn send(&mut self, seat: usize, request: Request, known: Known, generation: u64) -> Call {
        self.in_flight += 1;
        Call { seat, request, is_retry: self.has_failed, known, generation }
    }

    pub fn receive(&mut self, is_useful: bool) {
        *self = Self { in_flight: self.in_flight.saturating_sub(1), has_failed: !is_useful };
    }
}

/// Takes the answer to a `Fetch` of `span`, which lies under `wanted`, and returns whether it was of use. If the keeper has
/// since replaced those entries, its higher vote is wanted instead.
pub(crate) fn stage_entries(
    keys: &Keys,
    name: Name,
    list: &mut List,
    span: Span,
    wanted: &mut Signed<Vote>,
    held: Option<Signed<Vote>>,
    page: Page,
) -> bool {
    let higher = held.filter(|held| held.value > wanted.value && keys.check_vote(name, held));
    let spans = [span, higher.map_or(span, |higher| Span::all(name, higher.value.end))];
    let is_asked_for = list.stage_if_wanted(page, &spans) == Some(0);
    if let Some(higher) = higher.filter(|_| !is_asked_for) {
        *wanted = higher;
    }
    is_asked_for || higher.is_some()
}
