//! The seats whose memory a fence has not reached: neither the named process has answered it, nor one that descends from those.
//!
//! A descendant has copied running keepers that counted, so it holds every vote that its seat helped to commit. But it may have
//! answered before it had copied them all. So it is asked again once its lineage is known, and only that answer counts.

use register::{Answer, Ballot, Found, Keys, Lineage, Outcome, ProcessId, Request, Vote};

use crate::{Open, call::Attempt};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Unheard {
    inquiries: Vec<Inquiry>,
    lineages: Vec<Lineage>,
}

/// The dealings with one seat. It has at most one call under way.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Inquiry {
    seat: usize,
    question: Question,
    attempt: Attempt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Question {
    /// For the promise of this process, which counts.
    Promise(ProcessId),
    /// For the lineage of this one, which is not known to.
    Lineage(ProcessId),
}

impl Unheard {
    /// The named seats of `open` whose processes had no part in what the fence `found`.
    pub fn after(found: &Found, open: &Open) -> Self {
        let unheard = named(open).filter(|(seat, process)| found.answered[*seat] != Some(*process));
        let inquiries = unheard.map(|(seat, process)| Inquiry::new(seat, Question::Promise(process)));
        Self { inquiries: inquiries.collect(), lineages: Vec::new() }
    }

    pub fn count(&self) -> usize {
        self.inquiries.len()
    }

    /// Whether some seat may yet be heard by a call that has not failed.
    pub fn is_any_awaited(&self) -> bool {
        self.inquiries.iter().any(|it| it.attempt.is_awaited())
    }

    /// A seat, what to ask it now, and whether that is a retry.
    pub fn next_request(&mut self, open: &Open, keys: &Keys) -> Option<(usize, Request, bool)> {
        let name = open.segment.register();
        self.inquiries.iter_mut().find_map(|inquiry| {
            let is_retry = inquiry.attempt.send()?;
            let request = match inquiry.question {
                Question::Promise(_) => Request::Promise(name, keys.sign_ballot(name, Ballot::FENCE)),
                Question::Lineage(_) => Request::Lineage,
            };
            Some((inquiry.seat, request, is_retry))
        })
    }

    /// Returns the seat's vote, if it has one and is hereby heard.
    pub fn on_answer(
        &mut self,
        open: &Open,
        keys: &Keys,
        seat: usize,
        answer: Option<Answer>,
    ) -> Option<Vote> {
        let inquiry = self.inquiries.iter_mut().find(|it| it.seat == seat)?;
        match (inquiry.question, answer.map(|it| (it.stamp.process, it.outcome))) {
            (Question::Promise(counted), Some((process, _))) if process != counted => {
                *inquiry = Inquiry::new(seat, Question::Lineage(process));
            }
            (Question::Promise(_), Some((_, Outcome::Holds(state))))
                if keys.check_state(open.segment.register(), &state) =>
            {
                self.inquiries.retain(|it| it.seat != seat);
                return state.voted();
            }
            (Question::Lineage(_), Some((process, Outcome::Lineage(lineage)))) => {
                (inquiry.question, inquiry.attempt) = (Question::Lineage(process), Attempt::Done);
                self.lineages.push(lineage);
                self.ask_descendants(open);
            }
            _ => inquiry.attempt.end(false),
        }
        None
    }

    /// One keeper's lineage may be the link that another's lacked.
    fn ask_descendants(&mut self, open: &Open) {
        let descendants = Lineage::descendants(self.lineages.iter(), named(open).collect(), open.seats());
        for inquiry in self.inquiries.iter_mut().filter(|it| it.attempt == Attempt::Done) {
            if let Question::Lineage(process) = inquiry.question
                && descendants.contains(&(inquiry.seat, process))
            {
                *inquiry = Inquiry::new(inquiry.seat, Question::Promise(process));
            }
        }
    }
}

impl Inquiry {
    fn new(seat: usize, question: Question) -> Self {
        Self { seat, question, attempt: Attempt::Due }
    }
}

fn named(open: &Open) -> impl Iterator<Item = (usize, ProcessId)> {
    open.keepers.iter().enumerate().filter_map(|(seat, process)| Some((seat, (*process)?)))
}
