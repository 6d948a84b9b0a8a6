//! Following a register without writing to it.

use crate::{Answer, Call, Caller, End, Found, Machine, Refusal, Request, Vote, survey::Survey};

/// Brings a caller's list up to all that was committed before the read began. To follow a register, read it again and again.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Read {
    caller: Caller,
    survey: Survey,
    found: Option<Found>,
}

impl Read {
    pub(crate) fn new(caller: Caller) -> Self {
        Self { survey: Survey::new(Request::Read(caller.name)), caller, found: None }
    }

    /// The result, once there is one. Entries beyond [`committed`](Self::committed) may yet be replaced.
    pub fn found(&self) -> Option<&Found> {
        self.found.as_ref()
    }

    /// An end within what was found that these answers prove to be committed. A late answer may prove more, and a later read less.
    pub fn committed(&self) -> Option<End> {
        self.committed_vote().map(|vote| vote.end)
    }

    pub(crate) fn committed_vote(&self) -> Option<Vote> {
        self.survey.committed(&self.caller, self.found.as_ref()?.vote)
    }

    /// Why there will be no result.
    pub fn refusal(&self) -> Option<Refusal> {
        self.caller.refusal
    }

    /// The result or the refusal, once there is one.
    pub fn outcome(&self) -> Option<Result<Found, Refusal>> {
        self.found.clone().map(Ok).or(self.refusal().map(Err))
    }

    /// With the entries that were found, for the next read or for taking over.
    pub fn into_caller(self) -> Caller {
        self.caller
    }
}

impl Machine for Read {
    fn next_call(&mut self) -> Option<Call> {
        if self.found.is_some() { None } else { self.survey.next_call(&mut self.caller) }
    }

    fn on_answer(&mut self, call: Call, answer: Option<Answer>) {
        if (self.found.is_none() || matches!(call.request, Request::Read(_)))
            && let Some((receipt, outcome)) = self.caller.receive(&call, answer)
        {
            self.survey.hear(&mut self.caller, &call, receipt, outcome);
            self.found = self.found.take().or_else(|| self.survey.conclude(&mut self.caller));
        }
    }
}
