//! Catching up, which a keeper does at every start, because it cannot tell whether its disk is the latest.
//!
//! It serves a register once it holds all that a quorum less one of its peers had there. Any quorum that counted this seat
//! includes one of those. A peer who shows a vote and withholds its entries is only a peer who has not answered.

use std::collections::BTreeMap;

use super::Keeper;
use crate::{
    Answer, Call, Change, MAX_SEATS, Machine, Name, Outcome, ProcessId, Request, Signed, Span, Status,
    Summary, Vote,
    call::{Known, Line, stage_entries},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Joining {
    lines: [Line; MAX_SEATS],
    heard: [Option<Heard>; MAX_SEATS],
}

/// A peer's last summary. Its promises and horizons are already ours.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Heard {
    /// Its votes that are above ours, and whose entries we lack.
    ahead: BTreeMap<Name, Signed<Vote>>,
    /// If it may have lost what we have lost: its process, and the others like it that we knew when we asked.
    abstains: Option<(ProcessId, Known)>,
}

impl Keeper {
    /// With no name, this is about registers in which no peer is ahead of us.
    pub(super) fn has_caught_up_on(&self, name: Option<Name>) -> bool {
        let Some(joining) = &self.joining else { return true };
        let is_copied = |peer: &&Heard| name.is_none_or(|name| !peer.ahead.contains_key(&name));
        let copied = || joining.heard.iter().flatten().filter(is_copied);
        copied().filter(|peer| peer.abstains.is_none()).count() >= self.seats.quorum() - 1
            || copied().count() == self.seats.count() - 1 && joining.abstained_together()
    }

    /// Takes in an answer. If that ends the join, it says by seat which peers it has copied whole, of those that do not abstain.
    pub(crate) fn catch_up_with(&mut self, call: Call, answer: Option<Answer>) -> Option<[bool; MAX_SEATS]> {
        self.joining.as_ref()?;
        let is_useful = match (&call.request, answer) {
            (Request::Join(_), Some(Answer { stamp, outcome: Outcome::Summary(summary) })) => {
                self.hear(&call, stamp.process, summary)
            }
            (&Request::Fetch(name, span), Some(answer)) => {
                let is_given = self.take_entries(call.seat, name, span, answer.outcome);
                if let Some(joining) = self.joining.as_mut().filter(|_| !is_given) {
                    joining.heard[call.seat] = None;
                }
                is_given
            }
            _ => false,
        };
        if let Some(joining) = &mut self.joining {
            joining.lines[call.seat].receive(is_useful);
        }
        self.settle()
    }

    /// Returns false for a peer that shows what no owner signed.
    fn hear(&mut self, call: &Call, process: ProcessId, summary: Summary) -> bool {
        if !summary.horizons.into_iter().all(|horizon| self.finish(horizon)) {
            return false;
        }
        let mut ahead = BTreeMap::new();
        for (name, state) in summary.registers {
            if self.stored.finished(name).is_some() {
                continue;
            }
            let vote = state.vote.filter(|vote| Some(vote.value) > self.stored.state(name).voted());
            if !state.promise.is_none_or(|ballot| self.raise_promise(name, ballot))
                || !vote.is_none_or(|vote| self.keys.check_vote(name, &vote))
            {
                return false;
            }
            ahead.extend(vote.map(|vote| (name, vote)));
        }
        let abstains = match summary.status {
            Status::Empty => true,
            Status::Starting => self.seats.share_a_site(self.seat, call.seat),
            Status::Ready => false,
        };
        let heard = Heard { ahead, abstains: abstains.then_some((process, call.known)) };
        self.joining.as_mut().expect("only a starting keeper hears").heard[call.seat] = Some(heard);
        true
    }

    /// Returns false for a peer that no longer has what it showed, or will not give it.
    fn take_entries(&mut self, peer: usize, name: Name, span: Span, outcome: Outcome) -> bool {
        let heard = self.joining.as_mut().and_then(|joining| joining.heard[peer].as_mut());
        let Some(wanted) = heard.and_then(|heard| heard.ahead.get_mut(&name)) else { return true };
        match outcome {
            Outcome::Entries(vote, page) => stage_entries(
                &self.keys,
                name,
                &mut self.stored.register(name).list,
                span,
                wanted,
                vote,
                page,
            ),
            Outcome::Finished(horizon) => horizon.value.covers(name) && self.finish(horizon),
            _ => false,
        }
    }

    /// Takes each vote whose entries have all arrived, whatever we have promised, and ends the join once that is enough.
    fn settle(&mut self) -> Option<[bool; MAX_SEATS]> {
        let mut joining = self.joining.take()?;
        for heard in joining.heard.iter_mut().flatten() {
            heard.ahead.retain(|&name, vote| {
                self.stored.finished(name).is_none()
                    && Some(vote.value) > self.stored.state(name).voted()
                    && self.adopt(name, *vote).is_err()
            });
        }
        let behind =
            Vec::from_iter(joining.heard.iter().flatten().flat_map(|heard| heard.ahead.keys().copied()));
        self.joining = Some(joining);
        let is_done = behind.into_iter().map(Some).chain([None]).all(|name| self.has_caught_up_on(name));
        let heard = self.joining.take_if(|_| is_done)?.heard;
        if !self.stored.has_caught_up {
            self.record(Change::CaughtUp);
        }
        Some(heard.map(|peer| peer.is_some_and(|it| it.ahead.is_empty() && it.abstains.is_none())))
    }
}

impl Joining {
    fn abstainers(&self) -> Known {
        self.heard.each_ref().map(|heard| Some((heard.as_ref()?.abstains?.0, 0)))
    }

    /// Whether there was one moment at which all who abstain did so. Only then is there nobody better to wait for. One peer
    /// could otherwise answer while empty, and catch up, and then the last other holder of a vote could be wiped and answer too.
    fn abstained_together(&self) -> bool {
        let now = self.abstainers();
        self.heard.iter().enumerate().all(|(seat, heard)| {
            let then = heard.as_ref().and_then(|heard| heard.abstains);
            then.is_none_or(|(_, then)| {
                (0..MAX_SEATS).all(|it| it == seat || now[it].is_none() || now[it] == then[it])
            })
        })
    }
}

impl Machine for Keeper {
    fn next_call(&mut self) -> Option<Call> {
        let joining = self.joining.as_mut()?;
        let known = joining.abstainers();
        (0..self.seats.count()).filter(|peer| *peer != self.seat).find_map(|peer| {
            let line = Some(&mut joining.lines[peer]).filter(|line| line.is_idle())?;
            let heard = joining.heard[peer].as_ref();
            let request = match heard.and_then(|heard| heard.ahead.first_key_value()) {
                Some((&name, vote)) => {
                    let span = self.stored.register(name).list.missing(name, vote.value.end);
                    Request::Fetch(name, span.unwrap_or(Span::all(name, vote.value.end)))
                }
                None if heard.is_none_or(|heard| heard.abstains.is_some()) => Request::Join(self.seat as u8),
                None => return None,
            };
            let is_repeat = heard.is_some() && matches!(request, Request::Join(_));
            let call = line.send(peer, request, known, 0);
            Some(Call { is_retry: call.is_retry || is_repeat, ..call })
        })
    }

    fn on_answer(&mut self, call: Call, answer: Option<Answer>) {
        self.catch_up_with(call, answer);
    }
}
