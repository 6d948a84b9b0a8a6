//! From whom each keeper's process caught up. It is held in memory alone, so that no old disk can bring it back.
//!
//! A process that has copied running peers holds all that their memory did, whatever had become of its disk. So a caller that
//! counts only named processes can count one whose [`Lineage`] leads back to them, even after all of those have ended.

use serde::{Deserialize, Serialize};

use crate::{Answer, Call, Keeper, MAX_SEATS, Outcome, ProcessId, Request, Seats, Status};

/// How many of the keepers' starts are remembered.
pub(crate) const MAX_DESCENTS: usize = 64;

/// The latest starts that a keeper knows of, its own among them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage(#[serde(deserialize_with = "crate::wire::few::<MAX_DESCENTS, _, _>")] Vec<Descent>);

/// One process's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Descent {
    /// Higher than those that the process knew of. It decides only which are forgotten first.
    number: u64,
    seat: usize,
    process: ProcessId,
    /// By seat, the peers that it copied whole, and that had caught up themselves.
    sources: [Option<ProcessId>; MAX_SEATS],
}

/// Goes between a [`Keeper`] and its calls, to keep its [`Lineage`].
#[derive(Clone, Debug, Default)]
pub struct Ancestry {
    /// By seat, the process that gave the last summary, if that one had caught up.
    ready_peers: [Option<ProcessId>; MAX_SEATS],
    own: Option<Descent>,
    learned: Lineage,
}

impl Lineage {
    /// Each process that descends from those that are `known`, by way of enough sources in other seats to meet every quorum, and
    /// those themselves.
    pub fn descendants<'a>(
        lineages: impl Iterator<Item = &'a Self>,
        mut known: Vec<(usize, ProcessId)>,
        seats: Seats,
    ) -> Vec<(usize, ProcessId)> {
        let mut others = Vec::from_iter(lineages.flat_map(|lineage| &lineage.0));
        loop {
            let is_vouched_for = |it: &&Descent| {
                let sources = (0..MAX_SEATS).filter_map(|seat| Some((seat, it.sources[seat]?)));
                sources.filter(|source| source.0 != it.seat && known.contains(source)).count()
                    >= seats.meeting_every_quorum()
            };
            let Some(place) = others.iter().position(is_vouched_for) else { return known };
            let Descent { seat, process, .. } = *others.swap_remove(place);
            known.push((seat, process));
        }
    }

    fn add(&mut self, descents: impl IntoIterator<Item = Descent>) {
        for descent in descents {
            if !self.0.iter().any(|it| (it.seat, it.process) == (descent.seat, descent.process)) {
                self.0.push(descent);
            }
        }
        self.0.sort_unstable();
        self.0.drain(..self.0.len().saturating_sub(MAX_DESCENTS));
    }
}

impl Ancestry {
    /// Gives `keeper` the answer to one of the calls by which it catches up.
    pub fn on_answer(&mut self, keeper: &mut Keeper, call: Call, answer: Option<Answer>) {
        if let (Request::Join(_), Some(Answer { stamp, outcome: Outcome::Summary(summary) })) =
            (&call.request, &answer)
        {
            self.ready_peers[call.seat] = (summary.status == Status::Ready).then_some(stamp.process);
        }
        if let Some(are_copied) = keeper.catch_up_with(call, answer) {
            let sources = std::array::from_fn(|seat| self.ready_peers[seat].filter(|_| are_copied[seat]));
            let (seat, process) = keeper.identity();
            self.own = Some(Descent { number: 0, seat, process, sources });
        }
    }

    /// Takes in what a peer has answered to [`Request::Lineage`].
    pub fn learn(&mut self, answer: Answer) {
        if let Outcome::Lineage(lineage) = answer.outcome {
            self.learned.add(lineage.0);
        }
    }

    /// Has `keeper` carry out a request, and adds what only this knows.
    pub fn handle(&self, keeper: &mut Keeper, request: Request) -> Answer {
        let mut answer = keeper.handle(request);
        if let Outcome::Lineage(lineage) = &mut answer.outcome {
            let number = self.learned.0.last().map_or(0, |it| it.number.saturating_add(1));
            lineage
                .add(self.own.map(|own| Descent { number, ..own }).into_iter().chain(self.learned.0.clone()));
        }
        answer
    }
}
