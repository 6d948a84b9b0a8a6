//! A keeper's rules, with no I/O: a Paxos acceptor for each register. [`join`] is how it catches up after a start.

mod join;

use std::collections::BTreeMap;

use crate::{
    Answer, Ballot, Change, Horizon, Keys, Lineage, Name, Outcome, Page, ProcessId, Request, Seats, Signed,
    Span, Stamp, Status, Stored, Summary, Vote,
};

/// One process in one seat. As a [`Machine`](crate::Machine), it makes the calls by which it catches up.
///
/// **No answer may leave until all the changes made so far are synced**, including those of other requests.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Keeper {
    seats: Seats,
    seat: usize,
    keys: Keys,
    stamp: Stamp,
    /// How often each register has been read anew. That adds to the stamp's joins, in answers about it.
    reads_anew: BTreeMap<Name, u64>,
    stored: Stored,
    unwritten: Vec<Change>,
    /// Until it has caught up.
    joining: Option<Box<join::Joining>>,
}

impl Keeper {
    /// A process that has just started, on a disk that may be of any age.
    pub fn start(seats: Seats, seat: usize, keys: Keys, process: ProcessId, stored: Stored) -> Self {
        assert!(seat < seats.count(), "there is no seat {seat}");
        let stamp = Stamp { process, ..Stamp::default() };
        Self {
            seats,
            seat,
            keys,
            stamp,
            reads_anew: BTreeMap::new(),
            stored,
            unwritten: Vec::new(),
            joining: Some(Box::default()),
        }
    }

    /// Carries out a request. The sender must be the register's owner, or for `Join` and `Fetch` a peer.
    pub fn handle(&mut self, request: Request) -> Answer {
        let register = request.register();
        let outcome = self.outcome(request).unwrap_or_else(|refusal| *refusal);
        let reads = register.and_then(|name| self.reads_anew.get(&name)).unwrap_or(&0);
        let stamp = Stamp { joins: self.stamp.joins.map(|joins| joins + reads), ..self.stamp };
        Answer { stamp, outcome }
    }

    /// What has changed since the last call, in order.
    pub fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.unwritten)
    }

    /// What its disk will hold once all changes are written.
    pub fn stored(&self) -> &Stored {
        &self.stored
    }

    /// See [`Stored::share_archives`].
    pub(crate) fn share_archives(&mut self, lists: impl IntoIterator<Item = (Name, crate::List)>) {
        self.stored.share_archives(lists);
    }

    /// `keys` must check all that its earlier ones did.
    pub(crate) fn learn_keys(&mut self, keys: Keys) {
        self.keys = keys;
    }

    /// What a restart as `process` would make of it, on a file that is damaged.
    pub(crate) fn without_archives(&self, process: ProcessId) -> Self {
        let mut stored = self.stored.clone();
        stored.forget_votes(|_, _, list| list.archived_length() > 0);
        Self::start(self.seats, self.seat, self.keys.clone(), process, stored)
    }

    /// How far it has caught up.
    pub fn status(&self) -> Status {
        match (&self.joining, self.stored.has_caught_up) {
            (None, _) => Status::Ready,
            (Some(_), true) => Status::Starting,
            (Some(_), false) => Status::Empty,
        }
    }

    pub(crate) fn identity(&self) -> (usize, ProcessId) {
        (self.seat, self.stamp.process)
    }

    fn outcome(&mut self, request: Request) -> Result<Outcome, Box<Outcome>> {
        match request {
            Request::Hello if self.has_caught_up_on(None) => Ok(Outcome::Done),
            Request::Lineage if self.joining.is_none() => Ok(Outcome::Lineage(Lineage::default())),
            Request::Hello | Request::Lineage => Ok(Outcome::Starting),
            Request::Read(name) => self.admit(name, None).map(|()| Outcome::Holds(self.stored.state(name))),
            Request::ReadAnew(name) => self.admit(name, None).map(|()| {
                *self.reads_anew.entry(name).or_default() += 1;
                Outcome::Holds(self.stored.state(name))
            }),
            Request::Promise(name, ballot) => {
                self.admit(name, Some(ballot.value)).map(|()| self.promise(name, ballot))
            }
            Request::Vote(name, vote, page) => {
                self.admit(name, Some(vote.value.ballot)).map(|()| self.vote(name, vote, page))
            }
            Request::Fetch(name, span) => Ok(self.fetch(name, span)),
            Request::Join(seat) => Ok(self.serve_join(seat.into())),
            Request::Finish(horizon) if self.finish(horizon) => Ok(Outcome::Done),
            Request::Finish(_) => Ok(Outcome::Invalid),
        }
    }

    /// Even a repeat of the vote that we hold comes through here, since we may have copied that vote after a higher promise.
    fn admit(&self, name: Name, ballot: Option<Ballot>) -> Result<(), Box<Outcome>> {
        let state = self.stored.state(name);
        if let Some(horizon) = self.stored.finished(name) {
            Err(Outcome::Finished(horizon).into())
        } else if !self.has_caught_up_on(Some(name)) {
            Err(Outcome::Starting.into())
        } else if ballot.is_some() && ballot < state.ballot() {
            Err(Outcome::Outbid(state).into())
        } else {
            Ok(())
        }
    }

    fn promise(&mut self, name: Name, ballot: Signed<Ballot>) -> Outcome {
        if self.raise_promise(name, ballot) {
            Outcome::Holds(self.stored.state(name))
        } else {
            Outcome::Invalid
        }
    }

    /// Returns false if the ballot would count, but is not signed.
    fn raise_promise(&mut self, name: Name, ballot: Signed<Ballot>) -> bool {
        if Some(ballot.value) > self.stored.state(name).ballot() {
            if !self.keys.check_ballot(name, &ballot) {
                return false;
            }
            self.record(Change::Promise(name, ballot));
        }
        true
    }

    fn vote(&mut self, name: Name, vote: Signed<Vote>, page: Page) -> Outcome {
        let held = self.stored.state(name).voted();
        if Some(vote.value) <= held {
            return Outcome::Done;
        }
        // One check for each ballot finds a caller with the wrong key, whose votes would make us look like a liar.
        if held.is_none_or(|held| held.ballot != vote.value.ballot) && !self.keys.check_vote(name, &vote) {
            return Outcome::Invalid;
        }
        self.stored.register(name).list.stage(page);
        self.adopt(name, vote).map_or_else(Outcome::Missing, |()| Outcome::Done)
    }

    /// A vote is taken together with all its entries, or not at all.
    fn adopt(&mut self, name: Name, vote: Signed<Vote>) -> Result<(), Span> {
        let page = self.stored.register(name).list.page_to(name, vote.value.end)?;
        self.record(Change::Vote(name, vote, page));
        Ok(())
    }

    fn fetch(&self, name: Name, span: Span) -> Outcome {
        match (self.stored.finished(name), self.stored.registers.get(&name)) {
            (Some(horizon), _) => Outcome::Finished(horizon),
            (None, None) => Outcome::Entries(None, Page::default()),
            (None, Some(it)) => Outcome::Entries(
                it.state.vote,
                it.list.page(span).unwrap_or_else(|| it.list.last_page(span.from)),
            ),
        }
    }

    /// The peer may have forgotten an answer that a caller still holds. If we are asked the same after this, the peer will
    /// not have copied that from us, and our new stamp keeps the two answers out of one quorum.
    fn serve_join(&mut self, peer: usize) -> Outcome {
        if peer == self.seat || peer >= self.seats.count() {
            return Outcome::Invalid;
        }
        self.stamp.joins[peer] += 1;
        Outcome::Summary(Summary {
            status: self.status(),
            horizons: self.stored.horizons.values().copied().collect(),
            registers: self.stored.registers.iter().map(|(name, register)| (*name, register.state)).collect(),
        })
    }

    /// Returns false if the horizon would count, but is not signed.
    fn finish(&mut self, horizon: Signed<Horizon>) -> bool {
        let held = self.stored.horizons.get(&horizon.value.owner());
        if held.is_none_or(|held| held.value.first_kept() < horizon.value.first_kept()) {
            if !self.keys.check_horizon(&horizon) {
                return false;
            }
            self.reads_anew.retain(|name, _| !horizon.value.covers(*name));
            self.record(Change::Finish(horizon));
        }
        true
    }

    fn record(&mut self, change: Change) {
        assert!(self.stored.apply(change.clone()), "a change is made to fit");
        self.unwritten.push(change);
    }
}
