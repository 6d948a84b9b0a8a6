//! One node's segments over time: when to open the next, when to mark, and which to seal.
//!
//! All the clocks of this crate are here. They decide when a machine starts and whom a segment names, and never what a
//! machine concludes.

mod sealing;
mod watch;

use std::{collections::VecDeque, time::Duration};

use protocol::Slot;
use register::{Ballot, Keys, ProcessId, Refusal};

use self::{
    sealing::{Knowledge, Sealing},
    watch::Watch,
};
use crate::{
    AppendError, Appender, BatchName, Call, Machine, NodeId, Opener, Placement, Record, Reply, Request,
    Section, Segment, SegmentId, Segments, call::Part,
};

/// How many batches may wait for their fates.
const MAX_WAITING: usize = 256;

/// How long a writer waits. No choice here can lose a batch.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// For stragglers: in opening a segment, and before sealing the last. It also probes stores and keepers this often.
    pub patience: Duration,
    /// Before it seals another's segment. It stops naming a silent store in half this time.
    pub silence: Duration,
    /// Between marks.
    pub mark_every: Duration,
}

/// What became of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Its receipts may leave.
    Saved,
    /// It may be counted or not. Append it again, or let the phones retry: either way each upload counts once.
    Unknown,
}

/// All of one process's writing and sealing.
pub struct Writer {
    placement: Placement,
    process: ProcessId,
    keys: Keys,
    timing: Timing,
    now: Duration,
    /// The last takes new batches. The others only wait for theirs.
    lanes: Vec<Lane>,
    opening: Option<Opener>,
    openings: u64,
    has_opened: bool,
    last_opening: Duration,
    /// How long after the last opening one that is only desirable may begin.
    back_off: Duration,
    /// Whether the last opening skipped that pause. The next may not, or a keeper that comes and goes would have the log flooded.
    was_hasty: bool,
    next_mark: Duration,
    marks: VecDeque<Record>,
    fates: VecDeque<(BatchName, Fate)>,
    watch: Watch,
    sealing: Sealing,
    awaits_publishing: bool,
    is_resting: bool,
}

struct Lane {
    appender: Appender,
    /// With the time of each append.
    waiting: VecDeque<(BatchName, Duration)>,
}

impl Default for Timing {
    fn default() -> Self {
        let [patience, silence, mark_every] = [1, 60, 600].map(Duration::from_secs);
        Self { patience, silence, mark_every }
    }
}

impl Writer {
    /// Takes over the node's newest unsealed segment in `ledger`, which may be an old copy. So a restart needs no ledger.
    /// `process` must be drawn anew. `now`, here and later, is the time on a clock that never goes back.
    pub fn start(
        placement: Placement,
        process: ProcessId,
        keys: Keys,
        timing: Timing,
        ledger: &Segments,
        now: Duration,
    ) -> Self {
        let mut ours = ledger.unsealed().filter(|segment| segment.open().node == placement.node);
        let newest = ours.next_back().map(|segment| Appender::new(segment, process, keys.clone(), &[]));
        let mut sealing = Sealing::default();
        ours.for_each(|segment| sealing.owe(segment.id(), Knowledge::default()));
        Self {
            watch: Watch::new(placement.seats),
            lanes: Vec::from_iter(newest.map(Lane::new)),
            opening: None,
            openings: 0,
            has_opened: false,
            last_opening: now,
            back_off: timing.patience,
            was_hasty: false,
            next_mark: now,
            marks: VecDeque::new(),
            fates: VecDeque::new(),
            awaits_publishing: false,
            is_resting: false,
            placement,
            process,
            keys,
            timing,
            now,
            sealing,
        }
    }

    /// Call this whenever the witnessed `ledger` changes, and several times in each [`Timing::patience`].
    ///
    /// `is_publishing` says that the ledger is taking entries. While it is not, no sealing begins, since a writer that
    /// was fenced could open no other segment.
    pub fn tick(&mut self, now: Duration, ledger: &Segments, is_publishing: bool) {
        self.now = now;
        self.follow_opening(ledger);
        self.end_lanes(ledger);
        let open = self.lanes.last().map(|lane| lane.appender.open());
        self.watch.tick(now, &self.placement, open, &self.timing);
        self.consider_opening(ledger.floor());
        self.mark(ledger);
        let silent_since = |store| self.watch.silent_since(store);
        let due = self.sealing.due(now, ledger, self.placement.node, self.timing.silence, silent_since);
        self.awaits_publishing = !is_publishing && !due.is_empty();
        for segment in due.into_iter().filter(|_| is_publishing) {
            self.sealing.begin(segment, self.keys.clone(), self.watch.stamps());
        }
    }

    /// The earliest slot whose uploads it takes, or `None` while it takes none.
    pub fn first_slot(&self) -> Option<Slot> {
        let appender = self.lanes.last().map(|lane| &lane.appender).filter(|it| it.is_ready())?;
        Some(appender.open().segment.first_slot)
    }

    /// Whether it takes batches, and enough of the named stores and processes answered their last probes.
    pub fn has_quorums(&self) -> bool {
        let appender = self.lanes.last().map(|lane| &lane.appender);
        appender.is_some_and(|it| it.is_ready() && self.watch.has_quorums(it))
    }

    /// Whether its commits rest on keepers that have restarted since its segment opened. The ledger may then have
    /// [dated the segment's end](crate::Open::is_outlived_by) already, so it must get no slot that had not begun at the last tick's view.
    pub fn needs_successors(&self) -> bool {
        self.lanes.last().is_some_and(|lane| lane.appender.succession().needs_successors())
    }

    /// The segment for which it is gathering stores' confirmations of a first batch.
    pub fn opening(&self) -> Option<SegmentId> {
        self.opening.as_ref().filter(|opener| !opener.has_chosen()).map(Opener::segment)
    }

    /// Whether a sealer would have begun at the last tick, had the ledger been publishing.
    pub fn awaits_publishing(&self) -> bool {
        self.awaits_publishing
    }

    /// Changes [`Placement::stores`] for its next segments, as when a machine has been replaced.
    pub fn use_stores(&mut self, stores: Vec<NodeId>) {
        // Too few of the old ones may be left for an opening ever to end.
        self.opening.take_if(|opener| !opener.has_chosen() && stores != self.placement.stores);
        self.placement.stores = stores;
    }

    /// While it rests it takes no batch, seals its segment and opens no other, so that its stores can be removed.
    pub fn set_resting(&mut self, is_resting: bool) {
        self.is_resting = is_resting;
    }

    /// Makes a mark due without waiting for [`Timing::mark_every`].
    pub fn mark_soon(&mut self) {
        self.next_mark = self.now;
    }

    /// The mark that a process should log if it stops now.
    pub fn last_mark(&self) -> Option<Record> {
        let lane = self.lanes.last()?;
        Some(Record::Mark(lane.segment(), lane.appender.committed()?))
    }

    /// Adds a batch, whose name will come from [`next_fate`](Self::next_fate).
    pub fn append(&mut self, sections: Vec<Section>) -> Result<BatchName, AppendError> {
        let lane = self.lanes.last_mut().filter(|_| !self.is_resting).ok_or(AppendError::NotReady)?;
        if lane.waiting.len() >= MAX_WAITING {
            return Err(AppendError::Busy);
        }
        lane.appender.append(sections).inspect(|name| lane.waiting.push_back((*name, self.now)))
    }

    /// Gives each appended batch once. Ask after each reply and each tick.
    pub fn next_fate(&mut self) -> Option<(BatchName, Fate)> {
        self.fates.pop_front()
    }

    /// Has this process's sealers do without a store from now on, and ends the segments that name it. See
    /// [`Sealer::excuse`](crate::Sealer::excuse).
    pub fn excuse(&mut self, store: NodeId) {
        self.sealing.excuse(store);
    }

    /// For people: each segment whose seal waits for a store, and that store.
    pub fn awaited_stores(&self) -> impl Iterator<Item = (SegmentId, NodeId)> {
        self.sealing.awaited_stores()
    }

    fn follow_opening(&mut self, ledger: &Segments) {
        let Some(opener) = &mut self.opening else { return };
        let is_urgent = self.lanes.last().is_some_and(|lane| lane.is_stalled(self.now, &self.timing));
        let patience = if is_urgent { self.timing.patience / 5 } else { self.timing.patience };
        if let Some(segment) = ledger.get(opener.segment()) {
            // It may have started from a log that lacked them. Only once, or two copies of a node would never stop.
            if !std::mem::replace(&mut self.has_opened, true) {
                let earlier = ledger.unsealed().take_while(|it| it.id() != segment.id());
                let is_left = |it: &&Segment| {
                    it.open().node == self.placement.node
                        && self.lanes.iter().all(|lane| lane.segment() != it.id())
                };
                earlier.filter(is_left).for_each(|it| self.sealing.owe(it.id(), Knowledge::default()));
            }
            self.lanes.push(Lane::new(Appender::new(
                segment,
                self.process,
                self.keys.clone(),
                opener.stamps(),
            )));
            self.opening = None;
        } else if opener.segment().first_slot < ledger.floor() {
            self.opening = None;
        } else if self.now >= self.last_opening + patience {
            opener.stop_waiting();
        }
    }

    fn end_lanes(&mut self, ledger: &Segments) {
        for Lane { appender, .. } in &mut self.lanes {
            let mut later = ledger.iter().rev().take_while(|it| it.id() != appender.open().segment);
            if later.any(|it| appender.open().is_outlived_by(it.open())) {
                appender.outlive();
            }
        }
        let newest = self.lanes.last().map(Lane::segment).filter(|_| !self.is_resting);
        let has_ended = |lane: &mut Lane| {
            let is_done = lane.waiting.is_empty() || lane.is_stalled(self.now, &self.timing);
            let is_sealed = ledger.get(lane.segment()).is_none_or(|segment| segment.seal().is_some());
            lane.appender.refusal().is_some() || is_sealed || Some(lane.segment()) != newest && is_done
        };
        for lane in Vec::from_iter(self.lanes.extract_if(.., has_ended)) {
            self.fates.extend(lane.waiting.iter().map(|(name, _)| (*name, Fate::Unknown)));
            let committed = lane.appender.committed();
            // Whoever seals it may know less than we do.
            self.marks.extend(committed.map(|tip| Record::Mark(lane.segment(), tip)));
            if !matches!(lane.appender.refusal(), Some(Refusal::Outbid(ballot)) if ballot != Ballot::FENCE) {
                self.sealing.owe(lane.segment(), Knowledge { committed, began_at: lane.appender.began_at() });
            }
        }
    }

    fn consider_opening(&mut self, floor: Slot) {
        let (Timing { patience, silence, .. }, waited) = (self.timing, self.now - self.last_opening);
        let is_due = self.lanes.last().is_none_or(|lane| {
            let pause = if lane.is_stalled(self.now, &self.timing) { patience } else { self.back_off };
            lane.segment().first_slot < floor
                || lane.appender.succession().needs_successors()
                || waited >= patience && self.sealing.excuses_a_store_of(lane.appender.open())
                || waited >= pause
                    && self.watch.would_name_others(lane.appender.open(), self.now, silence / 2)
        });
        // Its segment can spare no keeper, and the operator may be about to stop the next.
        let is_hasty = !is_due
            && !self.was_hasty
            && self.lanes.last().is_some_and(|lane| self.watch.hears_an_unnamed_seat(lane.appender.open()));
        if (is_due || is_hasty) && self.opening.is_none() && !self.is_resting {
            self.was_hasty = is_hasty;
            self.back_off = if waited > 2 * silence { patience } else { silence.min(2 * self.back_off) };
            (self.openings, self.last_opening) = (self.openings + 1, self.now);
            let nonce = (u128::from(self.process.0) << 64 | u128::from(self.openings)).to_be_bytes();
            self.opening = Some(Opener::new(
                self.placement.clone(),
                SegmentId { first_slot: floor, nonce },
                self.process,
            ));
        }
    }

    fn mark(&mut self, ledger: &Segments) {
        let Some(lane) = self.lanes.last().filter(|_| self.now >= self.next_mark) else { return };
        // Never an end that was only found at a keeper, which may not have been committed.
        let committed = lane.appender.committed();
        if let Some(tip) =
            committed.filter(|tip| ledger.get(lane.segment()).is_some_and(|it| it.mark() < *tip))
        {
            self.marks.push_back(Record::Mark(lane.segment(), tip));
            self.next_mark = self.now + self.timing.mark_every;
        }
    }
}

impl Machine for Writer {
    fn next_call(&mut self) -> Option<Call> {
        (self.lanes.iter_mut().find_map(|lane| lane.appender.next_call()))
            .or_else(|| self.opening.as_mut()?.next_call())
            .or_else(|| Some(Part::Marks.call(Request::Log(self.marks.pop_front()?), false)))
            .or_else(|| self.sealing.next_call())
            .or_else(|| self.watch.next_call())
    }

    fn on_reply(&mut self, call: Call, reply: Option<Reply>) {
        match call.from {
            Part::Opener(segment) => {
                if let Some(opener) = self.opening.as_mut().filter(|it| it.segment() == segment) {
                    opener.on_reply(call, reply);
                }
            }
            Part::Appender(segment) => {
                let Some(lane) = self.lanes.iter_mut().find(|lane| lane.segment() == segment) else { return };
                self.watch.note(self.now, &call, &reply);
                lane.appender.on_reply(call, reply);
                let length = lane.appender.committed().map_or(0, |tip| tip.end.length);
                while let Some((name, _)) = lane.waiting.pop_front_if(|(name, _)| name.index < length) {
                    self.fates.push_back((name, Fate::Saved));
                }
            }
            Part::Sealer(segment) => self.sealing.on_reply(segment, call, reply),
            Part::Watch => {
                self.watch.note(self.now, &call, &reply);
                if let (Request::Ask(seat, _), Some(Reply::Keeper(answer))) = (call.request, reply) {
                    self.lanes.iter_mut().for_each(|lane| lane.appender.hear(seat, answer.stamp.process));
                }
            }
            Part::Marks if reply.is_none() => {
                self.next_mark = self.next_mark.min(self.now + self.timing.patience)
            }
            Part::Marks => {}
        }
    }
}

impl Lane {
    fn new(appender: Appender) -> Self {
        Self { appender, waiting: VecDeque::new() }
    }

    fn segment(&self) -> SegmentId {
        self.appender.open().segment
    }

    fn is_stalled(&self, now: Duration, timing: &Timing) -> bool {
        !self.appender.is_ready()
            || self.waiting.front().is_some_and(|(_, since)| now >= *since + timing.patience)
    }
}
