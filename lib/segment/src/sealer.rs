//! Ending a segment at or beyond every batch that was ever acknowledged.
//!
//! It fences the keepers, and takes their highest vote. A named process that answers remembers its votes whatever has
//! become of its disk, and so does its descendant. So the stores matter only if a whole quorum of the seats is [`unheard`].
//! Then it lists **every** named store, since any one may be the only good one, and follows their chain beyond the vote.

mod unheard;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use register::{Answer, Ballot, Caller, Found, Keys, Machine as _, Stamp, TakeOver, Vote};

use self::unheard::Unheard;
use crate::{
    Batch, BatchError, BatchName, Call, Listing, Machine, NodeId, Open, Purpose, Record, Reply, Request,
    Segment,
    call::{Attempt, Part, end_attempt, next_due},
    copies::Copies,
};

/// Any number may run at once, and the first seal in the log wins. Drop it once the witnessed ledger has one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sealer {
    open: Open,
    keys: Keys,
    committed: Option<Vote>,
    began_at: Option<Vote>,
    stage: Stage,
    /// The best so far, which only rises: a late answer may show more than the batch in hand. Enough stores have synced its chain.
    tip: Option<Vote>,
    /// While the stores are needed.
    unheard: Unheard,
    /// The named stores that are not excused, and what each has listed since the fence.
    stores: BTreeMap<NodeId, Option<Listing>>,
    /// From this ballot up, the stores have no unbroken chain.
    ceiling: Ballot,
    /// See [`Call::is_unverified`].
    is_unverified: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Fencing(Box<TakeOver>),
    Listing(Vec<(NodeId, Attempt)>),
    Fetching(BatchName, Vec<(NodeId, Attempt)>),
    Copying(Copies),
    /// With the stores whose next answers do not count.
    Confirming(Copies, BTreeSet<NodeId>),
    /// The stores have nothing more to show, but a keeper may yet vouch for the seal.
    AwaitingKeepers,
    Logging(Attempt),
}

impl Sealer {
    /// A writer passes what it has `committed` itself. That cannot say where to seal, since a successor may have gone
    /// further, but a seal short of it is a loss. `stamps` are any that keepers have shown, by seat.
    pub fn new(segment: &Segment, committed: Option<Vote>, keys: Keys, stamps: &[Option<Stamp>]) -> Self {
        let open = segment.open().clone();
        let fence = Caller::new(open.seats(), keys.clone(), open.segment.register()).knowing(stamps).fence();
        let stores = open.stores.iter().map(|store| (*store, None)).collect();
        Self {
            open,
            keys,
            unheard: Unheard::default(),
            committed,
            began_at: None,
            stage: Stage::Fencing(fence.into()),
            tip: None,
            stores,
            ceiling: Ballot::FENCE,
            is_unverified: false,
        }
    }

    /// A writer that committed nothing passes where it [began](crate::Appender::began_at), and so vouches for any seal from there on.
    pub fn having_begun_at(self, began_at: Option<Vote>) -> Self {
        Self { began_at, ..self }
    }

    /// Stops waiting for a store, which may have had the only good copy. **Only a person may decide that.**
    pub fn excuse(&mut self, store: NodeId) {
        if self.stores.remove(&store).is_none() {
            return;
        }
        match &mut self.stage {
            Stage::Fencing(_) | Stage::AwaitingKeepers | Stage::Logging(_) => {}
            Stage::Listing(_) | Stage::Fetching(..) => self.plan(),
            Stage::Copying(copies) | Stage::Confirming(copies, _) => {
                copies.excuse(store);
                if self.stores.is_empty() { self.plan() } else { self.confirm_copies() }
            }
        }
    }

    /// The stores whose replies it is waiting for.
    pub fn awaited_stores(&self) -> impl Iterator<Item = NodeId> {
        let is_awaited = |store: &NodeId| match &self.stage {
            Stage::Listing(_) => self.stores[store].is_none(),
            Stage::Fetching(_, attempts) => attempts.iter().any(|it| it.0 == *store),
            Stage::Copying(copies) | Stage::Confirming(copies, _) => copies.holders().all(|it| it != *store),
            Stage::Fencing(_) | Stage::AwaitingKeepers | Stage::Logging(_) => false,
        };
        self.stores.keys().copied().filter(is_awaited)
    }

    fn on_fenced(&mut self, found: &Found) {
        self.unheard = Unheard::after(found, &self.open);
        self.tip = found.vote;
        if !self.finish_if_keepers_suffice() {
            self.plan();
        }
    }

    /// A process that was only slow, or a descendant, can still spare us the wait for a store that is gone.
    fn on_late_answer(&mut self, seat: usize, answer: Option<Answer>) {
        self.tip = self.tip.max(self.unheard.on_answer(&self.open, &self.keys, seat, answer));
        let is_last = self.stage == Stage::AwaitingKeepers && !self.unheard.is_any_awaited();
        if !self.finish_if_keepers_suffice() && is_last {
            self.finish();
        }
    }

    fn finish_if_keepers_suffice(&mut self) -> bool {
        let suffice = self.unheard.count() < self.open.seats().quorum();
        if suffice {
            self.tip = self.tip.or(Some(self.open.first_tip()));
            self.finish();
        }
        suffice
    }

    fn plan(&mut self) {
        let due = |store: NodeId| (store, Attempt::Due);
        let unlisted = Vec::from_iter(self.stores.iter().filter(|it| it.1.is_none()).map(|it| due(*it.0)));
        if !unlisted.is_empty() {
            self.stage = Stage::Listing(unlisted);
        } else if let Some((ballot, index)) = self.next_to_fetch() {
            let name = BatchName { segment: self.open.segment, ballot, index };
            self.stage = Stage::Fetching(name, self.holders(ballot, index).map(due).collect());
        } else if self.unheard.is_any_awaited() {
            self.stage = Stage::AwaitingKeepers;
        } else {
            self.finish();
        }
    }

    /// Only the highest ballot's batches matter, since the end that its writer took over was stored before it was voted for.
    /// Of those, the first shows where they begin, some may need copying, and the last gives the end.
    fn next_to_fetch(&self) -> Option<(Ballot, u64)> {
        let runs = self.stores.values().flatten().flat_map(Listing::runs).filter(|it| it.0 < self.ceiling);
        let (ballot, lowest) =
            runs.map(|(ballot, run)| (ballot, *run.start())).max_by_key(|it| (it.0, !it.1))?;
        let Some(tip) = self.tip.filter(|tip| tip.ballot >= ballot) else { return Some((ballot, lowest)) };
        let copies = |index: &u64| self.holders(tip.ballot, *index).count();
        let unbroken = (tip.end.length..).take_while(|index| copies(index) > 0);
        let index = unbroken
            .clone()
            .find(|index| copies(index) < self.copies_needed())
            .or_else(|| unbroken.last())?;
        Some((tip.ballot, index))
    }

    fn on_got(&mut self, store: NodeId, name: BatchName, bytes: Option<Bytes>) {
        let batch = match bytes.map(Batch::decode) {
            Some(Ok(batch)) if batch.name() == name => batch,
            // A newer release's sealer has to do this.
            Some(Err(BatchError::Newer(_))) => return,
            _ => {
                self.stores
                    .get_mut(&store)
                    .into_iter()
                    .flatten()
                    .for_each(|it| it.remove(name.ballot, name.index));
                return self.plan();
            }
        };
        let is_under = |tip: Option<Vote>| tip.is_some_and(|tip| tip.ballot == name.ballot);
        if is_under(batch.previous()) && !is_under(self.tip) {
            self.ceiling = name.ballot;
            return self.plan();
        }
        let mut copies = Copies::new(&batch, Purpose::Copy, self.stores.keys().copied());
        self.holders(name.ballot, name.index).for_each(|store| copies.on_put(store, name, true));
        if copies.holders().count() < self.copies_needed() {
            self.stage = Stage::Copying(copies);
        } else {
            self.tip = self.tip.max(Some(copies.tip));
            self.plan();
        }
    }

    /// The first holder may have been wiped, and refilled, before the second had the batch. So once a quorum has confirmed it,
    /// any quorum must do so again.
    fn confirm_copies(&mut self) {
        let needed = self.copies_needed();
        match &mut self.stage {
            Stage::Copying(copies) if copies.holders().count() >= needed => {
                let late = copies.put_again();
                self.stage = Stage::Confirming(copies.clone(), late);
            }
            Stage::Confirming(copies, _) if copies.holders().count() >= needed => {
                self.tip = self.tip.max(Some(copies.tip));
                self.plan();
            }
            _ => {}
        }
    }

    fn finish(&mut self) {
        self.tip = self.tip.filter(|tip| Some(*tip) >= self.committed);
        self.is_unverified = self.tip.is_some()
            && self.committed.is_none()
            && self.began_at.is_none_or(|began_at| self.tip < Some(began_at))
            && self.unheard.count() >= self.open.seats().quorum()
            && !self.stores_vouch();
        self.stores.clear();
        self.unheard = Unheard::default();
        self.stage = Stage::Logging(Attempt::Due);
    }

    /// Whether every saved batch must be in a list that no restore can have shortened.
    fn stores_vouch(&self) -> bool {
        let firsthand = self.stores.values().flatten().filter(|listing| listing.is_firsthand).count();
        self.open.stores.len() - firsthand < self.open.copies.into()
    }

    fn holders(&self, ballot: Ballot, index: u64) -> impl Iterator<Item = NodeId> {
        let holds =
            move |listing: &Option<Listing>| listing.as_ref().is_some_and(|it| it.contains(ballot, index));
        self.stores.iter().filter(move |it| holds(it.1)).map(|it| *it.0)
    }

    fn copies_needed(&self) -> usize {
        self.stores.len().min(self.open.copies.into())
    }
}

impl Machine for Sealer {
    fn next_call(&mut self) -> Option<Call> {
        let (segment, from) = (self.open.segment, Part::Sealer(self.open.segment));
        let call =
            match &mut self.stage {
                Stage::Fencing(fence) => from.next_to_keeper(&mut **fence),
                Stage::Listing(attempts) => next_due(attempts)
                    .map(|(store, is_retry)| from.call(Request::List(store, segment), is_retry)),
                Stage::Fetching(name, attempts) => next_due(attempts)
                    .map(|(store, is_retry)| from.call(Request::Get(store, *name), is_retry)),
                Stage::Copying(copies) | Stage::Confirming(copies, _) => copies.next_call(from, |_| true),
                Stage::AwaitingKeepers => None,
                Stage::Logging(attempt) => attempt
                    .send()
                    .map(|is_retry| from.call(Request::Log(Record::Seal(segment, self.tip)), is_retry))
                    .map(|call| Call { is_unverified: self.is_unverified, ..call }),
            };
        call.or_else(|| {
            let (seat, request, is_retry) = self.unheard.next_request(&self.open, &self.keys)?;
            Some(from.call(Request::Ask(seat, request.into()), is_retry))
        })
    }

    fn on_reply(&mut self, call: Call, reply: Option<Reply>) {
        match (call.request, &mut self.stage, reply) {
            (Request::Keeper(call), Stage::Fencing(fence), reply) => {
                fence.on_answer(*call, reply.and_then(Reply::of_keeper));
                if let Some(found) = fence.won().cloned() {
                    self.on_fenced(&found);
                }
            }
            (Request::Ask(seat, _), _, reply) if self.unheard.count() > 0 => {
                self.on_late_answer(seat, reply.and_then(Reply::of_keeper));
            }
            (Request::List(store, _), Stage::Listing(_), Some(Reply::Listed(listing))) => {
                self.stores.entry(store).and_modify(|listed| *listed = Some(listing));
                if self.stores.values().all(Option::is_some) {
                    self.plan();
                }
            }
            (Request::List(store, _), Stage::Listing(attempts), _) => end_attempt(attempts, store, false),
            (Request::Get(store, name), Stage::Fetching(wanted, attempts), reply) if name == *wanted => {
                end_attempt(attempts, store, false);
                if let Some(Reply::Got(bytes)) = reply {
                    self.on_got(store, name, bytes);
                }
            }
            (Request::Put(store, name, ..), Stage::Copying(copies), reply) => {
                copies.on_put(store, name, reply.is_some());
                self.confirm_copies();
            }
            (Request::Put(store, name, ..), Stage::Confirming(copies, late), reply)
                if name == copies.name =>
            {
                copies.on_put(store, name, !late.remove(&store) && reply.is_some());
                self.confirm_copies();
            }
            // Only a witnessed checkpoint shows that the ledger will keep it.
            (Request::Log(_), Stage::Logging(attempt), _) => attempt.end(false),
            _ => {}
        }
    }
}
