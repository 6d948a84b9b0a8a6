//! The second phase of Paxos, for a growing list.
//!
//! Keepers order votes by ballot first. So a leader signs no end short of the one that it took over, and a keeper that lags
//! far behind gets its entries page by page, and votes only once it has them all.

use bytes::Bytes;

use crate::{
    Answer, Ballot, Call, Caller, End, List, MAX_ENTRY_BYTES, MAX_SEATS, Machine, Name, Outcome, Refusal,
    Request, Signed, Span, Successor, Vote, caller::Receipt,
};

/// How many of a segment's votes may be on their way to one keeper. Votes with entries go one at a time, and gather meanwhile.
///
/// Each takes a connection, and so a handshake just when the keeper is behind. It has room for 1,024 from all writers together.
const SEGMENT_WINDOW: u8 = 8;

/// Commits ever longer ends under one ballot. It goes on calling until every keeper has the latest.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leader {
    caller: Caller,
    ballot: Ballot,
    end: End,
    /// Whether keepers are to vote for `end`.
    is_proposed: bool,
    /// Signed only when it is sent, so that appends between two calls share a signature.
    signed: Option<Signed<Vote>>,
    committed: Option<End>,
    followers: [Follower; MAX_SEATS],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Follower {
    /// The length in the last vote that was sent.
    sent: Option<u64>,
    /// How many of our entries it is thought to hold.
    holds: u64,
    confirmed: Option<(End, Receipt)>,
    /// We stay with one vote until it has that, or it would chase our end for ever.
    lacks: Option<(Signed<Vote>, Span)>,
    /// The call that is on its way was made before [`Leader::confirm_again`], and confirms nothing.
    is_outdated: bool,
}

/// An entry is longer than [`MAX_ENTRY_BYTES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an entry of {0} bytes is too long for a register, which takes {MAX_ENTRY_BYTES}")]
pub struct TooLong(pub usize);

impl Leader {
    pub(crate) fn new(caller: Caller, ballot: Ballot, end: End) -> Self {
        let followers =
            std::array::from_fn(|_| Follower { holds: caller.list.length(), ..Follower::default() });
        Self { caller, ballot, end, is_proposed: false, signed: None, committed: None, followers }
    }

    /// Its ballot.
    pub fn ballot(&self) -> Ballot {
        self.ballot
    }

    /// The last end that was proposed, or else the one that was taken over.
    pub fn end(&self) -> End {
        self.end
    }

    /// The entries under [`end`](Self::end).
    pub fn list(&self) -> &List {
        &self.caller.list
    }

    /// The longest end that a quorum has confirmed under this ballot. Until then, not even what was taken over is committed.
    pub fn committed(&self) -> Option<End> {
        self.committed
    }

    /// Why nothing more will be sent. Answers that are on their way can still raise [`committed`](Self::committed).
    pub fn refusal(&self) -> Option<Refusal> {
        self.caller.refusal
    }

    /// [`end`](Self::end) once that is committed, or else any refusal.
    pub fn outcome(&self) -> Option<Result<End, Refusal>> {
        self.committed.filter(|end| *end == self.end).map(Ok).or(self.refusal().map(Err))
    }

    /// Whether any named process was seen to have ended.
    pub fn has_named_ended(&self) -> bool {
        self.caller.has_named_ended()
    }

    /// Counts another process in `seat`, which a [`Succession`](crate::Succession) has cleared.
    pub fn rename(&mut self, Successor { seat, process, read }: Successor) {
        self.caller.rename(seat, process, read);
    }

    /// Has keepers vote for [`end`](Self::end) as it is, or for a longer end of a segment, which must extend it.
    pub fn propose(&mut self, end: End) {
        let is_segment = matches!(self.caller.name, Name::Segment { .. });
        assert!(
            end == self.end || is_segment && end.length > self.end.length,
            "under one ballot, an end only grows"
        );
        (self.end, self.is_proposed) = (end, true);
    }

    /// Proposes one more entry, which for [`Name::Head`] replaces the last. It panics for a segment.
    pub fn append(&mut self, entry: Bytes) -> Result<End, TooLong> {
        if entry.len() > MAX_ENTRY_BYTES {
            return Err(TooLong(entry.len()));
        }
        let list = &mut self.caller.list;
        match self.caller.name {
            Name::Log | Name::Issuer { .. } => list.extend([entry]),
            Name::Head => *list = List::from_iter([entry]),
            Name::Segment { .. } => panic!("a segment's register holds no entries"),
        }
        let hash = list.hash_at(list.length()).expect("a list has its own end");
        (self.end, self.is_proposed) = (End { length: self.end.length + 1, hash, slot: 0 }, true);
        Ok(self.end)
    }

    /// Forgets all confirmations, so that the next commit shows that nobody had taken over before this call. Keepers write
    /// nothing for that, unless they have lost the entries. It panics for a segment.
    pub fn confirm_again(&mut self) {
        assert!(!matches!(self.caller.name, Name::Segment { .. }), "a segment's calls overlap");
        (self.committed, self.is_proposed) = (None, true);
        for (follower, line) in self.followers.iter_mut().zip(self.caller.lines) {
            (follower.confirmed, follower.is_outdated) = (None, !line.is_idle());
        }
    }

    /// Proposes `list` in place of the one that was taken over. Unless it extends that, it must say as much in fewer entries, or the
    /// caller must have other proof that what it leaves out was never committed. It panics if anything has been proposed.
    pub fn begin_with(&mut self, list: List) {
        let is_list = matches!(self.caller.name, Name::Log | Name::Issuer { .. });
        assert!(is_list && !self.is_proposed, "under one ballot, an end only grows");
        let hash = list.hash_at(list.length()).expect("a list has its own end");
        (self.end, self.is_proposed) = (End { length: list.length(), hash, slot: 0 }, true);
        self.caller.list = list;
    }

    /// See [`List::share_archive_of`].
    pub fn share_archive_of(&mut self, other: &List) {
        self.caller.list.share_archive_of(other);
    }

    /// Stops leading, but keeps the stamps and the entries.
    pub fn into_caller(self) -> Caller {
        self.caller
    }

    fn needs_a_call(&self, seat: usize) -> bool {
        let (line, follower) = (self.caller.lines[seat], &self.followers[seat]);
        if !line.is_idle() {
            let may_overlap = matches!(self.caller.name, Name::Segment { .. }) && !line.has_failed;
            return may_overlap && line.in_flight < SEGMENT_WINDOW && follower.sent != Some(self.end.length);
        }
        follower.confirmed.is_none_or(|(end, receipt)| {
            end != self.end || self.committed != Some(end) && !self.caller.is_fresh(seat, &receipt)
        })
    }

    fn latest(&mut self) -> Signed<Vote> {
        let vote = Vote { ballot: self.ballot, end: self.end };
        self.signed.take_if(|signed| signed.value != vote);
        *self.signed.get_or_insert_with(|| self.caller.keys.sign_vote(self.caller.name, vote))
    }

    fn count(&mut self) {
        let confirmed = self.followers.each_ref().map(|follower| follower.confirmed.as_ref());
        let reach = |end: &End| confirmed.map(|it| it.filter(|it| it.0.length >= end.length).map(|it| &it.1));
        let ends = confirmed.iter().flatten().map(|it| it.0).filter(|end| Some(*end) > self.committed);
        self.committed = ends.filter(|end| self.caller.has_quorum(reach(end))).max().or(self.committed);
    }
}

impl Machine for Leader {
    fn next_call(&mut self) -> Option<Call> {
        let seat = self.caller.open_seats().find(|seat| self.is_proposed && self.needs_a_call(*seat))?;
        let lacks = self.followers[seat].lacks.take();
        let (vote, page) = match lacks.and_then(|(vote, span)| Some((vote, self.list().page(span)?))) {
            Some(asked_for) => asked_for,
            None if self.caller.name == Name::Head => (self.latest(), self.list().last_page(0)),
            None => (self.latest(), self.list().last_page(self.followers[seat].holds)),
        };
        (self.followers[seat].sent, self.followers[seat].is_outdated) = (Some(vote.value.end.length), false);
        Some(self.caller.send(seat, Request::Vote(self.caller.name, vote, page)))
    }

    fn on_answer(&mut self, call: Call, answer: Option<Answer>) {
        let Some((receipt, outcome)) = self.caller.receive(&call, answer) else { return };
        let (Request::Vote(name, vote, page), follower) = (call.request, &mut self.followers[call.seat])
        else {
            return;
        };
        let end = vote.value.end;
        match outcome {
            Outcome::Done if follower.is_outdated => {
                follower.holds = name.entries_kept(end);
                self.caller.accept(call.seat);
            }
            Outcome::Done => {
                if follower.confirmed.is_none_or(|(before, _)| before.length <= end.length) {
                    (follower.confirmed, follower.holds) = (Some((end, receipt)), name.entries_kept(end));
                }
                self.caller.accept(call.seat);
                self.count();
            }
            // Each page must lie before the last, or a liar could keep us busy.
            Outcome::Missing(span) if span.from < span.to && span.to <= page.from => {
                follower.lacks = Some((vote, span));
                self.caller.accept(call.seat);
            }
            _ => {}
        }
    }
}
