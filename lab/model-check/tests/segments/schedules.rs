//! Whole nodes under random faults, from seeds: writers with their clocks, keepers that really catch up, a ledger that is
//! witnessed late, and a network that delays, repeats and loses. Then the faults end, and everything must recover.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use protocol::Slot;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use register::{Ancestry, Answer, Keeper, Machine as _, Seats, Status, Stored};
use segment::{
    BatchName, Call, Contents, Fate, Machine, NodeId, ProcessId, Purpose, Record, Reply, Request, Round,
    Seal, SegmentId, Segments, Timing, Vote, Writer,
};

use crate::parts::*;

/// All times are in milliseconds.
type Time = u64;

const TICK: Time = 50;
const PATIENCE: Time = 200;
const SILENCE: Time = 3000;
const TIMEOUT: Time = 500;
const SLOT: Time = 7000;
const FAULTS_LAST: Time = 40_000;

#[test]
fn random_faults_lose_no_acknowledged_batch_and_all_recovers() {
    play(0..120);
}

/// Each leaves a sealer more batches to copy than it can in a silence. `make model-check` prints such seeds, which change with the calls.
#[test]
fn a_sealer_with_many_batches_to_copy_never_pauses_and_finishes() {
    for seed in [2714, 2852] {
        assert!(World::play(seed).counts.contains_key("ticks of long copying"), "seed {seed} is too easy");
    }
}

/// A segment that names three keepers can spare none, so it must be replaced before the operator stops the next.
#[test]
fn keepers_that_restart_in_turn_are_all_named_again_before_the_next_one_stops() {
    for seed in 0..20 {
        let mut world = World::new(seed);
        world.loss = 0.0;
        world.run(SILENCE, false);
        for (round, seat) in (0..4).cycle().take(16).enumerate() {
            world.down.insert(Server::Keeper(seat), Time::MAX);
            let away = world.random.random_range(3 * PATIENCE..5 * PATIENCE);
            world.run(away, false);
            world.down.clear();
            world.restart_keeper(seat);
            world.run(4 * PATIENCE, false);
            let newest = BTreeMap::from_iter(world.ledger.iter().map(|it| (it.open().node, it.open())));
            let lacking = newest.values().find(|open| open.keepers.contains(&None));
            assert_eq!(lacking, None, "seed {seed}, after restart {round}");
        }
    }
}

#[test]
#[ignore = "it takes minutes: run `make model-check`"]
fn larger_numbers_of_schedules() {
    std::thread::scope(|scope| {
        (0..4).for_each(|part| _ = scope.spawn(move || play(120 + part * 2500..120 + (part + 1) * 2500)))
    });
}

fn play(seeds: Range<u64>) {
    let mut totals = BTreeMap::new();
    for seed in seeds.clone() {
        let world = World::play(seed);
        if world.counts.contains_key("ticks of long copying") {
            println!("seed {seed} has long copying");
        }
        world.counts.iter().for_each(|(what, count)| *totals.entry(*what).or_insert(0) += count);
    }
    println!("seeds {seeds:?}: {totals:?}");
    for what in [
        "saved",
        "unknown",
        "taken over",
        "copied",
        "lost",
        "excused",
        "unverified",
        "vouched for by descendants",
        "vouched for by stores",
    ] {
        assert!(totals.contains_key(what), "nothing was {what}");
    }
}

/// Which disks may forget. The promise covers the first two.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Forgetting {
    KeepersAndFewStores,
    StoresAndOneKeeperAtATime,
    All,
}

enum Event {
    /// With whether it is a stray copy, to which nobody waits for a reply.
    Request(ProcessId, Call, bool),
    Reply(ProcessId, Call, Option<Reply>),
    Join(usize, ProcessId, register::Call),
    Joined(usize, ProcessId, Box<register::Call>, Option<Answer>),
}

struct Process {
    node: usize,
    writer: Writer,
    /// How many of the ledger's entries it has seen.
    view: (usize, Segments),
    /// The slot of each batch that has no fate yet.
    appended: BTreeMap<BatchName, Slot>,
    last_saved: Time,
    /// The segments that it has opened, or tried to take over.
    written: BTreeSet<SegmentId>,
}

struct World {
    seed: u64,
    random: ChaCha8Rng,
    forgetting: Forgetting,
    now: Time,
    serial: u64,
    events: BTreeMap<(Time, u64), Event>,
    loss: f64,
    /// Until when each is down, each node is paused or cut off from one server, and each store is full.
    down: BTreeMap<Server, Time>,
    paused: BTreeMap<usize, Time>,
    cut: BTreeMap<(usize, Server), Time>,
    full: BTreeMap<usize, Time>,
    processes: BTreeMap<ProcessId, Process>,
    /// Each with an old copy of its disk.
    stores: Vec<(Store, Store)>,
    /// The segments that each store's present process has at first hand.
    firsthand: BTreeSet<(usize, SegmentId)>,
    keepers: Vec<(Keeper, Stored)>,
    keeper_processes: Vec<ProcessId>,
    ancestries: [Ancestry; 4],
    bad_keeper: Option<usize>,
    log: Vec<Vec<u8>>,
    ledger: Segments,
    witnessed: usize,
    library: Library,
    saved: BTreeMap<BatchName, Slot>,
    /// Those that reached the ledger before their segment's first slot was finished.
    marks: Vec<Vote>,
    finished: Vec<Contents>,
    /// The seals that were not called unverified, though their sealers had not written the segments. Keepers or stores vouch for those.
    vouched_for: BTreeSet<(SegmentId, Vote)>,
    /// When a sealer last gave a store a batch that it lacked.
    last_copied: Time,
    counts: BTreeMap<&'static str, u64>,
}

impl World {
    fn play(seed: u64) -> Self {
        let mut world = Self::new(seed);
        world.run(FAULTS_LAST, true);
        world.recover();
        world.judge();
        world
    }

    fn new(seed: u64) -> Self {
        let nodes = if seed % 5 == 4 { 5 } else { 3 };
        let kinds = [Forgetting::KeepersAndFewStores, Forgetting::StoresAndOneKeeperAtATime, Forgetting::All];
        let keeper =
            |seat| (started_keeper(seat, ProcessId(seat as u64), Stored::default()), Stored::default());
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut world = Self {
            seed,
            loss: [0.0, 0.02, 0.15][random.random_range(0..3)],
            random,
            forgetting: kinds[seed as usize % 3],
            now: 0,
            serial: 10,
            events: BTreeMap::new(),
            down: BTreeMap::new(),
            paused: BTreeMap::new(),
            cut: BTreeMap::new(),
            full: BTreeMap::new(),
            processes: BTreeMap::new(),
            stores: vec![Default::default(); nodes],
            firsthand: BTreeSet::new(),
            keepers: (0..4).map(keeper).collect(),
            keeper_processes: (0..4).map(ProcessId).collect(),
            ancestries: Default::default(),
            bad_keeper: None,
            log: Vec::new(),
            ledger: Segments::default(),
            witnessed: 0,
            library: Library::default(),
            saved: BTreeMap::new(),
            marks: Vec::new(),
            finished: Vec::new(),
            vouched_for: BTreeSet::new(),
            last_copied: 0,
            counts: BTreeMap::new(),
        };
        (0..nodes).for_each(|node| world.start(node));
        world
    }

    /// The faults end, except that in some seeds a node and a keeper stay dead.
    fn recover(&mut self) {
        (self.loss, self.down, self.paused, self.cut, self.full) = Default::default();
        let dead = self.random.random_bool(0.5).then(|| self.random.random_range(0..self.stores.len()));
        if let Some(node) = dead {
            self.down.insert(Server::Store(node), Time::MAX);
            self.processes.retain(|_, process| process.node != node);
        }
        self.run(SILENCE, false);
        if self.random.random_bool(0.3) {
            self.down.insert(Server::Keeper(self.random.random_range(0..4)), Time::MAX);
        }
        self.run(SILENCE, false);
        for _ in 0..4 {
            self.run(SILENCE / 2, false);
            let is_served = |process: &Process| process.last_saved + SILENCE / 2 > self.now;
            assert!(self.processes.values().all(is_served), "seed {}: a node gives no receipts", self.seed);
        }

        let (present, owed) =
            (self.present(), self.processes.values().flat_map(|it| it.appended.keys().copied()));
        let owed = BTreeSet::from_iter(owed);
        self.run(2 * SLOT + 3 * SILENCE, false);
        let awaited =
            Vec::from_iter(self.processes.values().flat_map(|process| process.writer.awaited_stores()));
        if !awaited.is_empty() {
            assert!(
                awaited.iter().all(|it| Some(it.1.0 as usize) == dead),
                "seed {}: a live store is awaited",
                self.seed
            );
            self.count("excused");
            self.processes.values_mut().for_each(|it| it.writer.excuse(NodeId(dead.unwrap() as u32)));
            self.run(SILENCE, false);
            // Copying takes three round trips a batch, and the faults decide how many there are. So it may go on, but never pause.
            while self.ledger.finished_below() <= present && self.now < self.last_copied + PATIENCE {
                self.count("ticks of long copying");
                self.run(TICK, false);
            }
        }
        assert!(self.ledger.finished_below() > present, "seed {}: a slot never finishes", self.seed);
        let has_fates = |process: &Process| process.appended.keys().all(|name| !owed.contains(name));
        assert!(self.processes.values().all(has_fates), "seed {}: a batch has no fate", self.seed);
        let live = |server| !self.down.contains_key(&server);
        for open in
            self.ledger.unsealed().map(|segment| segment.open()).filter(|it| it.segment.first_slot > present)
        {
            let stores =
                (0..self.stores.len()).filter(|it| live(Server::Store(*it))).map(|it| NodeId(it as u32));
            let keepers =
                (0..4).map(|seat| live(Server::Keeper(seat)).then_some(self.keeper_processes[seat]));
            let names_the_living = stores.eq(open.stores.clone()) && keepers.eq(open.keepers.clone());
            assert!(names_the_living, "seed {}: {open:?} does not name those who answer", self.seed);
        }
    }

    fn judge(&mut self) {
        let (seed, stores_are_good) = (self.seed, self.forgetting == Forgetting::KeepersAndFewStores);
        // To do without a store is to count it as one that has forgotten.
        let stores_are_good = stores_are_good && !self.counts.contains_key("excused");
        let is_promised = stores_are_good || self.forgetting == Forgetting::StoresAndOneKeeperAtATime;
        let mut counted = BTreeSet::new();
        for (slot, contents) in (0..).map(Slot).zip(&self.finished) {
            assert_eq!(
                self.ledger.contents(slot).as_ref(),
                Some(contents),
                "seed {seed}: {slot:?} has changed"
            );
            let Contents::Chains(chains) = contents else {
                assert!(!stores_are_good, "seed {seed}: {slot:?} is lost, though most stores are good");
                *self.counts.entry("lost").or_default() += 1;
                continue;
            };
            for batch in chains.iter().flat_map(|(_, tip)| self.library.chain(Some(*tip))) {
                let is_held = self.stores.iter().any(|(store, _)| store.has(batch));
                assert!(is_held || !stores_are_good, "seed {seed}: no store has {:?}", batch.name());
                counted.insert((batch.name(), slot));
            }
        }
        for (segment, tip) in &self.vouched_for {
            let chain = BTreeSet::from_iter(self.library.chain(Some(*tip)).map(|batch| batch.name()));
            let lacking = self.saved.keys().find(|name| name.segment == *segment && !chain.contains(name));
            assert_eq!(lacking, None, "seed {seed}: a short seal was vouched for, whatever was forgotten");
        }
        let marked = self.marks.iter().flat_map(|tip| self.library.chain(Some(*tip)));
        let marked = BTreeSet::from_iter(marked.map(|batch| batch.name()));
        for (name, slot) in &self.saved {
            let Some(contents) = self.finished.get(slot.0 as usize) else { continue };
            let is_lost = matches!(self.ledger.get(name.segment).unwrap().seal(), Some(Seal::Lost(_)));
            assert!(!(is_lost && is_promised), "seed {seed}: the segment of {name:?} is lost");
            assert!(!is_lost || *contents == Contents::Lost, "seed {seed}: {slot:?} outlived its segment");
            if *contents != Contents::Lost && !counted.contains(&(*name, *slot)) {
                assert!(!is_promised && !marked.contains(name), "seed {seed}: {slot:?} lacks {name:?}");
                *self.counts.entry("short, beyond the promise").or_default() += 1;
            }
        }
    }

    fn run(&mut self, period: Time, has_faults: bool) {
        for _ in 0..period / TICK {
            let end = self.now + TICK;
            while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
                self.now = entry.key().0;
                let event = entry.remove();
                self.happen(event);
            }
            self.now = end;
            if has_faults && self.random.random_bool(0.05) {
                self.strike();
            }
            self.tick_ledger();
            Vec::from_iter(self.processes.keys().copied()).into_iter().for_each(|id| self.tick_process(id));
        }
    }

    fn strike(&mut self) {
        let (node, seat) = (self.random.random_range(0..self.stores.len()), self.random.random_range(0..4));
        let until = self.now + [PATIENCE, 5 * PATIENCE, 2 * SILENCE][self.random.random_range(0..3)];
        let server =
            [Server::Store(node), Server::Keeper(seat), Server::Ledger][self.random.random_range(0..3)];
        match self.random.random_range(0..12) {
            0 | 1 => _ = self.down.insert(server, until),
            2 => _ = self.cut.insert((self.random.random_range(0..self.stores.len()), server), until),
            3 => _ = self.paused.insert(node, until),
            4 => _ = self.full.insert(node, until),
            5 => self.restart(node),
            // A twin, beside the process that runs.
            6 if self.processes.len() < self.stores.len() + 2 => self.start(node),
            7 => self.restart_keeper(seat),
            8 => self.restore_store(node),
            9 => {
                self.stores[node].1 = self.stores[node].0.clone();
                self.keepers[seat].1 = self.keepers[seat].0.stored().clone();
            }
            // Many at once, as in a power cut or a restore.
            _ => {
                for place in 0..self.stores.len().max(4) {
                    let [keeper, store, node] = [0.8, 0.4, 0.4].map(|chance| self.random.random_bool(chance));
                    (keeper && place < 4).then(|| self.restart_keeper(place));
                    (store && place < self.stores.len()).then(|| self.restore_store(place));
                    (node && place < self.stores.len()).then(|| self.restart(place));
                }
            }
        }
    }

    fn restart(&mut self, node: usize) {
        self.processes.retain(|_, process| process.node != node);
        self.start(node);
    }

    fn start(&mut self, node: usize) {
        let seen = self.witnessed.saturating_sub([0, 0, 3][self.random.random_range(0..3)]);
        let (id, mut view) = (ProcessId(self.next_serial()), Segments::default());
        self.log[..seen].iter().for_each(|entry| view.push(entry).unwrap());
        let [patience, silence, mark_every, now] =
            [PATIENCE, SILENCE, 1000, self.now].map(Duration::from_millis);
        let timing = Timing { patience, silence, mark_every };
        let writer = Writer::start(placement(node, self.stores.len()), id, KEYS.clone(), timing, &view, now);
        let process = Process {
            node,
            writer,
            view: (seen, view),
            appended: BTreeMap::new(),
            last_saved: 0,
            written: BTreeSet::new(),
        };
        self.processes.insert(id, process);
    }

    fn restart_keeper(&mut self, seat: usize) {
        self.bad_keeper.take_if(|bad| self.keepers[*bad].0.status() == Status::Ready);
        let is_limited = self.forgetting == Forgetting::StoresAndOneKeeperAtATime;
        let may_forget = !is_limited || self.bad_keeper.is_none_or(|bad| bad == seat);
        let (keeper, old) = &self.keepers[seat];
        let choice = if may_forget { self.random.random_range(0..3) } else { 0 };
        let disk = [keeper.stored(), old, &Stored::default()][choice].clone();
        self.bad_keeper = if choice > 0 { Some(seat) } else { self.bad_keeper };
        self.keeper_processes[seat] = ProcessId(self.next_serial());
        self.keepers[seat].0 =
            Keeper::start(Seats::Four, seat, KEYS.clone(), self.keeper_processes[seat], disk);
        self.ancestries[seat] = Ancestry::default();
        for peer in Vec::from_iter((0..4).filter(|peer| !self.is_down(Server::Keeper(*peer)))) {
            let answer = self.ancestries[peer].handle(&mut self.keepers[peer].0, register::Request::Lineage);
            self.ancestries[seat].learn(answer);
        }
        self.poll_keeper(seat);
    }

    fn restore_store(&mut self, node: usize) {
        if self.forgetting != Forgetting::KeepersAndFewStores || node < self.stores.len() / 2 {
            self.firsthand.retain(|it| it.0 != node);
            let (store, old) = &mut self.stores[node];
            *store = if self.random.random() { old.clone() } else { Store::default() };
        }
    }

    fn present(&self) -> Slot {
        Slot((self.now / SLOT) as u32)
    }

    fn tick_ledger(&mut self) {
        if !self.is_down(Server::Ledger) && self.random.random_bool(0.4) {
            self.witnessed = self.log.len();
            self.append_to_log(Record::Floor(self.present()));
            let finish = KEYS.sign_horizon(self.ledger.horizon());
            let seat = self.random.random_range(0..4);
            ask_keeper(
                &mut self.keepers[seat].0,
                &Request::Ask(seat, register::Request::Finish(finish).into()),
            );
        }
    }

    fn append_to_log(&mut self, record: Record) {
        if let Record::Mark(segment, tip) = record {
            let is_committed = self.saved.contains_key(&segment.last_batch(tip));
            assert!(is_committed, "seed {}: {tip:?} is marked, and was never committed", self.seed);
            self.marks.extend((segment.first_slot >= self.ledger.finished_below()).then_some(tip));
        }
        let present = self.present();
        if self.ledger.apply(&record, present) {
            self.log.extend(Round { present, records: vec![record] }.entries());
        }
        while let Some(contents) = self.ledger.contents(Slot(self.finished.len() as u32)) {
            self.finished.push(contents);
        }
    }

    fn tick_process(&mut self, id: ProcessId) {
        let (is_publishing, present, number) =
            (!self.is_down(Server::Ledger), self.present(), self.next_serial());
        let Process { node, writer, view: (seen, view), appended, .. } = self.processes.get_mut(&id).unwrap();
        if self.paused.get(node).is_some_and(|until| self.now < *until) {
            return;
        }
        if is_publishing && self.cut.get(&(*node, Server::Ledger)).is_none_or(|until| *until <= self.now) {
            self.log[*seen..self.witnessed].iter().for_each(|entry| view.push(entry).unwrap());
            view.forget_below(present);
            *seen = self.witnessed;
        }
        writer.tick(Duration::from_millis(self.now), view, is_publishing);
        for _ in 0..[0, 0, 1, 2][self.random.random_range(0..4)] {
            // Some are late, and some are from phones whose clocks are ahead.
            let slot = Slot((present.0 + [0, 1, 1, 1, 2][self.random.random_range(0..5)]).saturating_sub(1));
            appended.extend(writer.append(upload(slot, number)).map(|name| (name, slot)));
        }
        self.poll(id);
    }

    fn poll(&mut self, id: ProcessId) {
        let process = self.processes.get_mut(&id).unwrap();
        while let Some((name, fate)) = process.writer.next_fate() {
            let slot = process.appended.remove(&name).expect("each batch has one fate");
            if fate == Fate::Saved {
                process.last_saved = self.now;
                self.saved.insert(name, slot);
            }
            let what = if name.ballot.number > 0 { "taken over" } else { "saved" };
            *self.counts.entry(if fate == Fate::Saved { what } else { "unknown" }).or_default() += 1;
        }
        for call in calls(&mut process.writer) {
            self.library.note(&call.request);
            self.note_seals(id, &call);
            if self.random.random_bool(self.loss / 2.0) {
                let delay = self.random.random_range(0..2 * SILENCE);
                self.schedule(delay, Event::Request(id, call.clone(), true));
            }
            let delay = self.delay(call.is_retry);
            self.schedule(delay, Event::Request(id, call, false));
        }
    }

    fn note_seals(&mut self, id: ProcessId, call: &Call) {
        let written = &mut self.processes.get_mut(&id).unwrap().written;
        match &call.request {
            Request::Log(Record::Open(open)) => _ = written.insert(open.segment),
            Request::Keeper(call) if matches!(call.request, register::Request::Read(_)) => {
                let is_read =
                    |segment: &SegmentId| call.request == register::Request::Read(segment.register());
                written.extend(self.ledger.iter().map(|it| it.id()).filter(is_read));
            }
            Request::Log(Record::Seal(..)) if call.is_unverified => self.count("unverified"),
            Request::Log(Record::Seal(segment, Some(tip))) if !written.contains(segment) => {
                let named = self.ledger.get(*segment).unwrap().open().keepers.iter().flatten();
                let have_ended = named.filter(|it| !self.keeper_processes.contains(it)).count() >= 3;
                if self.vouched_for.insert((*segment, *tip)) && have_ended {
                    let descend = self.has_descendants(*segment);
                    self.count(if descend { "vouched for by descendants" } else { "vouched for by stores" });
                }
            }
            _ => {}
        }
    }

    /// Whether enough of the keepers that run now descend from those that `segment` names to meet every quorum.
    fn has_descendants(&mut self, segment: SegmentId) -> bool {
        let lineage = |seat: usize| match self.ancestries[seat]
            .handle(&mut self.keepers[seat].0, register::Request::Lineage)
            .outcome
        {
            register::Outcome::Lineage(lineage) => Some(lineage),
            _ => None,
        };
        let lineages = Vec::from_iter((0..4).filter_map(lineage));
        let named = self.ledger.get(segment).unwrap().open().keepers.iter().enumerate();
        let named = named.filter_map(|(seat, process)| Some((seat, (*process)?))).collect();
        let counted = register::Lineage::descendants(lineages.iter(), named, Seats::Four);
        (0..4).filter(|seat| counted.contains(&(*seat, self.keeper_processes[*seat]))).count() >= 2
    }

    fn poll_keeper(&mut self, seat: usize) {
        while let Some(call) = self.keepers[seat].0.next_call() {
            let delay = self.delay(call.is_retry);
            self.schedule(delay, Event::Join(seat, self.keeper_processes[seat], call));
        }
        self.keepers[seat].0.take_changes();
    }

    fn happen(&mut self, event: Event) {
        let [is_lost, is_reply_lost] = [(); 2].map(|()| self.random.random_bool(self.loss));
        match event {
            Event::Request(id, call, is_stray) => {
                let (server, node) = (server_of(&call.request), self.processes.get(&id).map(|it| it.node));
                let is_cut =
                    node.and_then(|node| self.cut.get(&(node, server))).is_some_and(|it| self.now < *it);
                let reply = if is_lost || is_cut { None } else { self.serve(server, &call.request) };
                let reply = self.note_firsthand(&call.request, reply, is_stray).filter(|_| !is_reply_lost);
                let delay = if reply.is_none() && self.random.random() { TIMEOUT } else { self.delay(false) };
                (!is_stray).then(|| self.schedule(delay, Event::Reply(id, call, reply)));
            }
            Event::Reply(id, call, reply) => {
                let Some(process) = self.processes.get_mut(&id) else { return };
                if let Some(until) = self.paused.get(&process.node).filter(|until| self.now < **until) {
                    return self.schedule(until - self.now, Event::Reply(id, call, reply));
                }
                process.writer.on_reply(call, reply);
                self.poll(id);
            }
            Event::Join(seat, process, call) => {
                let is_heard = !is_lost
                    && !self.is_down(Server::Keeper(seat))
                    && !self.is_down(Server::Keeper(call.seat));
                let answer = is_heard.then(|| self.keepers[call.seat].0.handle(call.request.clone()));
                let delay = self.delay(false);
                self.schedule(
                    delay,
                    Event::Joined(seat, process, call.into(), answer.filter(|_| !is_reply_lost)),
                );
            }
            Event::Joined(seat, process, call, answer) if self.keeper_processes[seat] == process => {
                self.ancestries[seat].on_answer(&mut self.keepers[seat].0, *call, answer);
                self.poll_keeper(seat);
            }
            Event::Joined(..) => {}
        }
    }

    /// A stray copy of an opener's put may come after the segment has opened. On a real connection, it can reach no later process.
    fn note_firsthand(
        &mut self,
        request: &Request,
        mut reply: Option<Reply>,
        is_stray: bool,
    ) -> Option<Reply> {
        match (request, &mut reply) {
            (Request::Put(store, name, _, Purpose::Open), Some(_)) if !is_stray => {
                self.firsthand.insert((store.0 as usize, name.segment));
            }
            (Request::List(store, segment), Some(Reply::Listed(listing))) => {
                listing.is_firsthand = self.firsthand.contains(&(store.0 as usize, *segment));
            }
            _ => {}
        }
        reply
    }

    fn serve(&mut self, server: Server, request: &Request) -> Option<Reply> {
        match (server, request) {
            _ if self.is_down(server) => None,
            (Server::Store(store), Request::Put(_, name, _, Purpose::Open | Purpose::Write))
                if self.full.get(&store).is_some_and(|it| self.now < *it)
                    && !self.stores[store].0.0.contains_key(name) =>
            {
                None
            }
            (Server::Store(store), _) => {
                if let Request::Put(_, name, _, Purpose::Copy) = request {
                    self.count("copied");
                    if !self.stores[store].0.0.contains_key(name) {
                        self.last_copied = self.now;
                    }
                }
                Some(self.stores[store].0.serve(request))
            }
            (Server::Keeper(seat), _) => {
                Some(ask_descendant(&mut self.keepers[seat].0, &self.ancestries[seat], request))
            }
            (Server::Ledger, Request::Log(record)) => {
                self.append_to_log(record.clone());
                Some(Reply::Done)
            }
            (Server::Ledger, _) => panic!("{request:?} is not for the ledger"),
        }
    }

    fn is_down(&self, server: Server) -> bool {
        self.down.get(&server).is_some_and(|until| self.now < *until)
    }

    fn delay(&mut self, is_retry: bool) -> Time {
        let longest = if self.random.random_bool(self.loss) { 2 * TIMEOUT } else { 20 };
        self.random.random_range(1..longest) + if is_retry { TICK } else { 0 }
    }

    fn schedule(&mut self, delay: Time, event: Event) {
        let serial = self.next_serial();
        self.events.insert((self.now + delay, serial), event);
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }
}

#[test]
fn a_writer_that_cannot_open_for_want_of_stores_turns_to_their_replacements() {
    let (ledger, now) = (Segments::default(), Duration::ZERO);
    let mut writer =
        Writer::start(placement(0, 3), FIRST_WRITER, KEYS.clone(), Timing::default(), &ledger, now);
    let stores_called = |writer: &mut Writer| {
        writer.tick(now, &ledger, true);
        Vec::from_iter(calls(writer).into_iter().filter_map(|call| match call.request {
            Request::Put(store, ..) => Some(store.0),
            _ => None,
        }))
    };
    assert_eq!(stores_called(&mut writer), [0, 1, 2]);
    writer.use_stores([0, 7, 8].map(NodeId).into());
    assert_eq!(stores_called(&mut writer), [0, 7, 8]);
}
