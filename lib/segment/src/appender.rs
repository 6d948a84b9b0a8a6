//! Adding batches to one segment: store, **then** commit, and only then may there be receipts.

use std::collections::{BTreeMap, VecDeque};

use register::{Caller, Keys, Leader, Machine as _, ProcessId, Refusal, Stamp, Succession, TakeOver, Vote};

use crate::{
    Batch, BatchError, BatchName, Call, MAX_BATCH_BYTES, Machine, NodeId, Open, Purpose, Reply, Request,
    Section, Segment, call::Part, copies::Copies,
};

/// How many bytes may wait to be stored.
const MAX_UNSTORED_BYTES: usize = 2 * MAX_BATCH_BYTES;
/// A store with this many puts unanswered is sent no more. Repair gives it what the others have stored meanwhile.
const MAX_PUTS_TO_A_STORE: u8 = 64;

/// One process's writing of one segment.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Appender {
    open: Open,
    stage: Stage,
    succession: Box<Succession>,
    /// See [`Appender::outlive`].
    is_outlived: bool,
    began_at: Option<Vote>,
    /// The tip that the next batch follows.
    last: Vote,
    /// From the first batch that too few stores have.
    unstored: VecDeque<Copies>,
    puts_unanswered: BTreeMap<NodeId, u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Stage {
    TakingOver(Box<TakeOver>),
    Leading(Box<Leader>),
}

/// Nothing was appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum AppendError {
    #[error("this node has no segment to write to yet: try another node, or later")]
    NotReady,
    #[error("too many batches are waiting for stores or keepers: try another node, or later")]
    Busy,
    #[error(transparent)]
    Batch(#[from] BatchError),
}

impl Appender {
    /// Goes on with `segment` if `process` opened it, and otherwise takes it over. A process may do so **only once** for
    /// each segment, or one name could come to have two batches. `stamps` are any that keepers have shown, by seat.
    pub fn new(segment: &Segment, process: ProcessId, keys: Keys, stamps: &[Option<Stamp>]) -> Self {
        let open = segment.open().clone();
        // A keeper that has restarted may have forgotten a fence, so only the named processes count, and those that they clear.
        let succession =
            Succession::new(open.seats(), keys.clone(), open.segment.register(), &open.keepers).into();
        let caller =
            Caller::new(open.seats(), keys, open.segment.register()).named(&open.keepers).knowing(stamps);
        let stage = if open.writer == process {
            Stage::Leading(caller.first_writer(process).into())
        } else {
            Stage::TakingOver(caller.take_over(process).into())
        };
        let puts_unanswered = open.stores.iter().map(|store| (*store, 0)).collect();
        Self {
            last: open.first_tip(),
            began_at: (open.writer == process).then(|| open.first_tip()),
            open,
            stage,
            succession,
            is_outlived: false,
            unstored: VecDeque::new(),
            puts_unanswered,
        }
    }

    /// How its segment began.
    pub fn open(&self) -> &Open {
        &self.open
    }

    /// Whether it takes batches.
    pub fn is_ready(&self) -> bool {
        matches!(self.stage, Stage::Leading(_)) && self.refusal().is_none() && self.succession.has_quorum()
    }

    /// Where this process began to write, once it has opened the segment or taken it over. Nothing earlier was committed beyond that.
    pub fn began_at(&self) -> Option<Vote> {
        self.began_at
    }

    /// Which of the keepers' processes count.
    pub fn succession(&self) -> &Succession {
        &self.succession
    }

    /// Notes a `process` that has answered some other call in `seat`. One that is new must be cleared while enough of the old still run.
    pub fn hear(&mut self, seat: usize, process: ProcessId) {
        self.succession.hear(seat, process);
    }

    /// Notes that the ledger takes this segment to have [ended](Open::is_outlived_by). Only the named processes can gainsay that.
    pub fn outlive(&mut self) {
        self.is_outlived = true;
    }

    /// Adds a batch. Its receipts may leave once [`committed`](Self::committed) is longer than its index.
    pub fn append(&mut self, sections: Vec<Section>) -> Result<BatchName, AppendError> {
        let ballot = match &self.stage {
            Stage::Leading(leader) if self.is_ready() => leader.ballot(),
            _ => return Err(AppendError::NotReady),
        };
        let batch = Batch::new(self.open.segment, ballot, Some(self.last), sections)?;
        if self.unstored.iter().map(|it| it.bytes.len()).sum::<usize>() >= MAX_UNSTORED_BYTES {
            return Err(AppendError::Busy);
        }
        self.last = batch.tip();
        self.unstored.push_back(Copies::new(&batch, Purpose::Write, self.open.stores.iter().copied()));
        Ok(batch.name())
    }

    /// The last of its own batches that is committed, with all before it.
    pub fn committed(&self) -> Option<Vote> {
        let Stage::Leading(leader) = &self.stage else { return None };
        leader.committed().map(|end| Vote { ballot: leader.ballot(), end })
    }

    /// Why it has stopped. Batches that are not committed may lie within the seal or beyond it.
    pub fn refusal(&self) -> Option<Refusal> {
        let refusal = match &self.stage {
            Stage::TakingOver(taking) => taking.refusal(),
            Stage::Leading(leader) => leader.refusal(),
        };
        let has_ended =
            self.succession.has_failed() || self.is_outlived && self.succession.needs_successors();
        refusal.filter(|it| *it != Refusal::NamedEnded).or(has_ended.then_some(Refusal::NamedEnded))
    }

    fn on_keepers_answer(&mut self, call: register::Call, answer: Option<register::Answer>) {
        if matches!(call.request, register::Request::ReadAnew(..) | register::Request::Lineage) {
            self.succession.on_answer(call, answer);
            while let Some(successor) = self.succession.next_successor() {
                match &mut self.stage {
                    Stage::TakingOver(taking) => taking.rename(successor),
                    Stage::Leading(leader) => leader.rename(successor),
                }
            }
            return;
        }
        answer.iter().for_each(|answer| self.hear(call.seat, answer.stamp.process));
        match &mut self.stage {
            Stage::Leading(leader) => leader.on_answer(call, answer),
            Stage::TakingOver(taking) => {
                taking.on_answer(call, answer);
                if let Some(found) = taking.won() {
                    self.last = found.vote.unwrap_or(self.last);
                    self.began_at = Some(self.last);
                    self.stage = Stage::Leading(taking.clone().into_leader().into());
                }
            }
        }
    }

    /// An end covers only stored batches, or a power cut would look like a loss.
    fn propose_what_is_stored(&mut self) {
        let Stage::Leading(leader) = &mut self.stage else { return };
        let is_stored = |batch: &mut Copies| batch.holders().count() >= self.open.copies.into();
        while let Some(batch) = self.unstored.pop_front_if(is_stored) {
            leader.propose(batch.tip.end);
        }
    }
}

impl Machine for Appender {
    fn next_call(&mut self) -> Option<Call> {
        let from = Part::Appender(self.open.segment);
        if self.refusal().is_some() {
            return None;
        }
        if let Some(call) = from.next_to_keeper(&mut *self.succession) {
            return Some(call);
        }
        let leader = match &mut self.stage {
            Stage::TakingOver(taking) => return from.next_to_keeper(&mut **taking),
            Stage::Leading(leader) => leader,
        };
        let has_room = |store| self.puts_unanswered[&store] < MAX_PUTS_TO_A_STORE;
        let put = self.unstored.iter_mut().find_map(|batch| batch.next_call(from, has_room));
        if let Some(Call { request: Request::Put(store, ..), .. }) = put {
            self.puts_unanswered.entry(store).and_modify(|count| *count += 1);
        }
        put.or_else(|| from.next_to_keeper(&mut **leader))
    }

    fn on_reply(&mut self, call: Call, reply: Option<Reply>) {
        match call.request {
            Request::Put(store, name, ..) => {
                self.puts_unanswered.entry(store).and_modify(|count| *count = count.saturating_sub(1));
                self.unstored.iter_mut().for_each(|batch| batch.on_put(store, name, reply.is_some()));
                self.propose_what_is_stored();
            }
            Request::Keeper(call) => self.on_keepers_answer(*call, reply.and_then(Reply::of_keeper)),
            _ => {}
        }
    }
}
