//! Beginning a segment: store its empty first batch, see who answers, and have the ledger name them.

use register::{Ballot, ProcessId, Seats, Stamp};

use crate::{
    Batch, Call, Machine, NodeId, Open, Purpose, Record, Reply, Request, SegmentId,
    call::{Attempt, Part, end_attempt, next_due},
    copies::Copies,
};

/// Where one node's segments go.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Placement {
    /// The node itself.
    pub node: NodeId,
    /// The three or five stores that it writes to, with its own. A majority must have each batch.
    pub stores: Vec<NodeId>,
    /// How many keepers there are.
    pub seats: Seats,
}

/// It goes on asking for its `Open` to be logged, so drop it once the witnessed ledger has that, or a higher floor.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Opener {
    placement: Placement,
    first: Copies,
    hellos: Vec<(usize, Attempt)>,
    stamps: Vec<Option<Stamp>>,
    is_patient: bool,
    chosen: Option<(Open, Attempt)>,
}

impl Opener {
    /// `segment` must be new, and `process` this very one.
    pub fn new(mut placement: Placement, segment: SegmentId, process: ProcessId) -> Self {
        placement.stores.sort();
        placement.stores.dedup();
        let batch = Batch::first(segment, Ballot::first(process));
        Self {
            first: Copies::new(&batch, Purpose::Open, placement.stores.iter().copied()),
            hellos: (0..placement.seats.count()).map(|seat| (seat, Attempt::Due)).collect(),
            stamps: vec![None; placement.seats.count()],
            is_patient: true,
            chosen: None,
            placement,
        }
    }

    /// The segment that it opens.
    pub fn segment(&self) -> SegmentId {
        self.first.name.segment
    }

    /// What the keepers have answered, by seat.
    pub fn stamps(&self) -> &[Option<Stamp>] {
        &self.stamps
    }

    /// Whether the ledger may have been asked to log it.
    pub fn has_chosen(&self) -> bool {
        self.chosen.is_some()
    }

    /// From now on a quorum of each will do, though others have neither answered nor failed.
    pub fn stop_waiting(&mut self) {
        self.is_patient = false;
        self.choose();
    }

    fn choose(&mut self) {
        let open = Open {
            segment: self.segment(),
            node: self.placement.node,
            writer: self.first.name.ballot.process,
            stores: self.first.holders().collect(),
            copies: (self.placement.stores.len() / 2 + 1) as u8,
            keepers: self.stamps.iter().map(|stamp| stamp.map(|it| it.process)).collect(),
        };
        let is_awaited = self.first.is_awaited() || self.hellos.iter().any(|it| it.1.is_awaited());
        if open.is_well_formed() && !(is_awaited && self.is_patient) {
            self.chosen.get_or_insert((open, Attempt::Due));
        }
    }
}

impl Machine for Opener {
    fn next_call(&mut self) -> Option<Call> {
        let from = Part::Opener(self.segment());
        if let Some((open, attempt)) = &mut self.chosen {
            return attempt
                .send()
                .map(|is_retry| from.call(Request::Log(Record::Open(open.clone())), is_retry));
        }
        let hello =
            || next_due(&mut self.hellos).map(|(seat, is_retry)| from.call(Request::hello(seat), is_retry));
        self.first.next_call(from, |_| true).or_else(hello)
    }

    fn on_reply(&mut self, call: Call, reply: Option<Reply>) {
        match (call.request, &mut self.chosen) {
            // Only a witnessed checkpoint shows that the ledger will keep it.
            (Request::Log(_), Some((_, attempt))) => attempt.end(false),
            (Request::Put(store, name, ..), None) => self.first.on_put(store, name, reply.is_some()),
            (Request::Ask(seat, _), None) => {
                self.stamps[seat] = reply.and_then(Reply::greeting);
                end_attempt(&mut self.hellos, seat, self.stamps[seat].is_some());
            }
            _ => {}
        }
        self.choose();
    }
}
