//! Which stores and keepers answer, so that a segment comes to name those and no others.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use register::{Ballot, Seats, Stamp};

use crate::{
    Appender, BatchName, Call, NodeId, Open, Placement, Purpose, Reply, Request, SegmentId, Timing,
    call::Part,
};

pub(super) struct Watch {
    /// The one that is being written.
    segment: Option<SegmentId>,
    next_probes: Duration,
    due: Vec<Request>,
    unanswered: Vec<Request>,
    /// By seat, if the last probe since that segment opened was answered.
    stamps: Vec<Option<Stamp>>,
    /// The seats for which a probe has ended since then, well or not.
    probed: BTreeSet<usize>,
    /// The stores that took their last probe since then.
    answering: BTreeSet<NodeId>,
    ignoring_probes_since: BTreeMap<NodeId, Duration>,
    /// A full disk confirms a probe that it already has, and still takes no batches.
    failing_since: BTreeMap<NodeId, Duration>,
}

impl Watch {
    pub fn new(seats: Seats) -> Self {
        Self {
            segment: None,
            next_probes: Duration::ZERO,
            due: Vec::new(),
            unanswered: Vec::new(),
            stamps: vec![None; seats.count()],
            probed: BTreeSet::new(),
            answering: BTreeSet::new(),
            ignoring_probes_since: BTreeMap::new(),
            failing_since: BTreeMap::new(),
        }
    }

    pub fn tick(&mut self, now: Duration, placement: &Placement, open: Option<&Open>, timing: &Timing) {
        if self.segment != open.map(|open| open.segment) {
            self.segment = open.map(|open| open.segment);
            self.stamps.fill(None);
            self.probed.clear();
            self.answering.clear();
            self.failing_since.clear();
            self.ignoring_probes_since.retain(|store, _| open.is_some_and(|it| !it.stores.contains(store)));
        }
        let Some(open) = open else { return };
        if now < self.next_probes {
            // The sooner such a keeper is heard, the sooner another can be spared.
            let unnamed = (0..self.stamps.len()).filter(|seat| open.keepers.get(*seat) == Some(&None));
            let probes = unnamed.filter(|seat| self.stamps[*seat].is_none()).map(Request::hello);
            let probes =
                Vec::from_iter(probes.filter(|it| !self.unanswered.contains(it) && !self.due.contains(it)));
            return self.due.extend(probes);
        }
        self.next_probes = now + timing.patience;
        // Nobody writes under this ballot, so sealers pass over it. To probe with the first batch would refill a store
        // that has forgotten the segment, and hide that.
        let name = BatchName { segment: open.segment, ballot: Ballot::FENCE, index: 0 };
        let puts =
            placement.stores.iter().map(|store| Request::Put(*store, name, Bytes::new(), Purpose::Write));
        let probes = puts.chain((0..self.stamps.len()).map(Request::hello));
        self.due = probes.filter(|probe| !self.unanswered.contains(probe)).collect();
    }

    pub fn next_call(&mut self) -> Option<Call> {
        let probe = self.due.pop()?;
        self.unanswered.push(probe.clone());
        Some(Part::Watch.call(probe, false))
    }

    /// Learns from a probe, or from an appender's call.
    pub fn note(&mut self, now: Duration, call: &Call, reply: &Option<Reply>) {
        let is_probe = call.from == Part::Watch;
        self.unanswered.retain(|probe| !is_probe || *probe != call.request);
        match call.request {
            Request::Ask(seat, _) => {
                self.stamps[seat] = reply.clone().and_then(Reply::greeting);
                self.probed.insert(seat);
            }
            Request::Put(store, name, ..) if Some(name.segment) == self.segment => {
                let since = if is_probe { &mut self.ignoring_probes_since } else { &mut self.failing_since };
                if reply.is_some() {
                    since.remove(&store);
                    self.answering.insert(store);
                } else {
                    since.entry(store).or_insert(now);
                    self.answering.remove(&store);
                }
            }
            _ => {}
        }
    }

    pub fn stamps(&self) -> &[Option<Stamp>] {
        &self.stamps
    }

    /// Those that have not been probed yet answered when the segment opened.
    pub fn has_quorums(&self, appender: &Appender) -> bool {
        let open = appender.open();
        let answers = |seat: &usize| {
            let (named, heard) =
                (appender.succession().running(*seat), self.stamps[*seat].map(|it| it.process));
            named.is_some() && (heard == named || !self.probed.contains(seat))
        };
        let stores = open.stores.iter().filter(|store| !self.ignoring_probes_since.contains_key(store));
        (0..self.stamps.len().min(open.keepers.len())).filter(answers).count() >= open.seats().quorum()
            && stores.count() >= open.copies.into()
    }

    pub fn silent_since(&self, store: NodeId) -> Option<Duration> {
        self.ignoring_probes_since.get(&store).copied()
    }

    fn has_ignored_probes(&self, store: NodeId, now: Duration, period: Duration) -> bool {
        self.ignoring_probes_since.get(&store).is_some_and(|since| now >= *since + period)
    }

    /// Whether a keeper answers in a seat that `open` has left empty. Unlike one that has restarted, it can never count.
    pub fn hears_an_unnamed_seat(&self, open: &Open) -> bool {
        self.stamps.iter().zip(&open.keepers).any(|(stamp, named)| stamp.is_some() && named.is_none())
    }

    /// Whether a process or store answers that `open` does not name, or a named store has not for `period`. A keeper's restart is
    /// no reason while another that is named is silent, since the next segment would leave that one's seat empty.
    pub fn would_name_others(&self, open: &Open, now: Duration, period: Duration) -> bool {
        let is_failing = |store| self.failing_since.get(&store).is_some_and(|since| now >= *since + period);
        let named =
            || self.stamps.iter().zip(&open.keepers).filter_map(|(stamp, named)| Some((stamp, (*named)?)));
        let has_restarted = named().any(|(stamp, named)| stamp.is_some_and(|it| it.process != named));
        has_restarted && named().all(|(stamp, _)| stamp.is_some())
            || self.hears_an_unnamed_seat(open)
            || self.answering.iter().any(|store| !open.stores.contains(store))
            || open
                .stores
                .iter()
                .any(|store| is_failing(*store) || self.has_ignored_probes(*store, now, period))
    }
}
