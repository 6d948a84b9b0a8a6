//! Seeded runs of one group's rival histories: leaders that are cut off, cold starts from any old or empty disks under wrong clocks,
//! copies that run at once, messages that come late, and one witness that forgets. Four things must hold:
//!
//! 1. **A watermark names a history.** Any state whose watermark covers a committed one holds all the uploads that it did.
//! 2. **An open slot is whole.** A current state that holds the register has every acknowledged upload of its open slots.
//! 3. **A closed slot is whole.** Any state that closed a slot as the ledger says has its acknowledged uploads, and an unused one has none.
//! 4. **A copy that is shut out is silent.** No witness learns what it commits from then on.
//!
//! The state is the real one, but has no enclave and checks no signature, for speed. So `count` and `follow` are written out in [`Log::apply`]. Raft,
//! the witnesses' registers, the ledger's fence and the loops of `register.rs`, `watermarks.rs` and `following.rs` are written out too,
//! and must be kept like those.
//!
//! `HISTORIES=1000..100000` runs other seeds. The story of the first that fails is printed.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use protocol::{
    Catalog, Close, Closing, Entry, GroupId, Hash, KeyTerms, PublicKey, Slot, Slots, Watermark, decode,
    encode,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use replica::{Generation, Loss, StateMachine};

use super::world::*;
use crate::state::{Command, Context, NewKey, State};

const STEPS: usize = 600;
const QUORUM: usize = 3;
const GROUP: GroupId = GroupId(0);
const HOURS: u32 = 6;

/// What may happen to a copy, and how often. Each run makes some of these far more likely than others.
const ACTS: [(Act, usize); 14] = [
    (Run::follow, 30),
    (Run::log_the_watermark, 30),
    (Run::call_the_witnesses, 50),
    (Run::upload, 25),
    (Run::close, 30),
    (Run::give_a_key, 6),
    (Run::deliver_a_late_message, 4),
    (Run::retry, 6),
    (Run::elect, 4),
    (Run::back_up, 15),
    (|run, _| run.start_from_a_disk(), 3),
    (|run, at| run.cold_start(at, None), 1),
    (Run::forget, 2),
    (Run::pass_an_hour, 2),
];

#[test]
fn f13_no_mix_of_rollbacks_elections_and_copies_leaves_a_slot_short() {
    let mut seen = [0; 3];
    play(1000, |run| {
        (0..STEPS).try_for_each(|_| run.step())?;
        let has_receipt = |place| run.acknowledged.iter().any(|it| run.uploads[*it] == place);
        seen[0] += run.acknowledged.len();
        seen[1] += run.logged.iter().filter(|(place, _)| has_receipt(*place)).count();
        seen[2] += run.logged.iter().filter(|(_, closing)| *closing == Closing::Unused).count();
        run.finish()
    });
    println!("receipts, closes of their slots, and unused slots: {seen:?}");
    assert!(seen.iter().all(|count| *count > 0), "the runs did too little: {seen:?}");
}

/// Every restore empties all four registers, so that the ledger and the disks which a cold start meets are the only evidence.
#[test]
fn f13_an_upload_on_any_disk_that_a_cold_start_met_is_counted_or_its_slot_is_given_up() {
    play(300, |run| {
        run.only_disks_remember = true;
        (0..STEPS).try_for_each(|_| run.step())
    });
}

/// After any run, the group is restored and the witnesses show it. An hour later, every disk and watermark from before turns up.
#[test]
fn p6_no_evidence_from_before_a_reported_rollback_costs_another_slot() {
    let mut restores = 0;
    play(300, |run| {
        (0..run.pick(STEPS / 2)).try_for_each(|_| run.step())?;
        (run.lateness, run.late) = (0.0, vec![]);
        run.cold_start(run.busy, None);
        run.settle()?;
        let (old_disks, latest) = (run.disks.len(), run.copies[run.busy].committed.state.watermark());
        // No witness holds a watermark of a generation that the ledger lacks.
        let state = &run.copies[run.busy].committed.state;
        let reached = run.reached.iter().map(|(watermark, ..)| *watermark);
        let old_watermarks: Vec<_> = reached.filter(|it| state.comes_after(*it)).collect();
        run.start_from_a_disk();
        // A backup from before the group's first key has no slot to give up, so it reports nothing.
        let restored = &run.copies[run.busy].committed;
        if restored.state.keys.is_empty() && restored.lineage.len() > 1 {
            return Ok(());
        }
        run.settle()?;
        run.give_a_key(run.busy);
        for restart in 0..2 {
            run.pass_an_hour(0);
            let at = run.busy;
            let before = closings(&run.copies[at].committed.state);
            let loss =
                (0..old_disks).flat_map(|disk| run.copies[at].committed.lacks(&run.disks[disk])).collect();
            run.cold_start(at, Some(Loss::Of(loss)));
            run.settle()?;
            for shown in old_watermarks.iter().chain([&latest]).filter(|_| restart > 0) {
                run.apply(at, true, Proposal::Other(Command::CheckWatermark(*shown)));
            }
            run.settle()?;
            if closings(&run.copies[at].committed.state) != before {
                return Err("old evidence cost another slot".into());
            }
        }
        restores += usize::from(run.now() < slot(HOURS));
        Ok(())
    });
    assert!(restores > 0, "no run had an open slot left to lose");
}

fn play(runs: u64, mut test: impl FnMut(&mut Run) -> Result<(), String>) {
    let seeds = std::env::var("HISTORIES").map_or(0..runs, |text| {
        let (first, end) = text.split_once("..").expect("HISTORIES is a range");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let mut world = World::new();
    let (group, ledger) = (world.group(GROUP.0), world.catalog.clone());
    let draw = |number: usize| {
        let (slots, readers) = (Slots::starting(slot(0), HOURS), readers(number.is_multiple_of(2)));
        let terms: KeyTerms = group.ask(aggregator::Request::GenerateUploadKey { slots, readers });
        world.log_key(GENUINE, terms.clone());
        (terms, decode(world.catalog.entries().last().unwrap()).unwrap())
    };
    let keys: Vec<_> = (0..24).map(draw).collect();

    for seed in seeds {
        let mut run = Run::new(seed, &group.context, ledger.clone(), keys.clone());
        if let Err(why) = test(&mut run) {
            panic!("{}\nseed {seed}: {why}", run.story.join("\n"));
        }
    }
}

type Act = fn(&mut Run, usize);
type Place = (PublicKey, Slot);
/// By their numbers in [`Run::uploads`].
type Uploads = BTreeSet<usize>;

struct Run {
    rng: StdRng,
    weights: [(Act, usize); ACTS.len()],
    /// How likely it is that a message or a command is late, that a clock is wrong, and that the next act is another copy's.
    lateness: f64,
    wrong_clocks: f64,
    turns: f64,
    /// One copy runs at a time, and every witness forgets whenever it is restored.
    only_disks_remember: bool,
    /// The copy to which things happen for the moment.
    busy: usize,
    context: Context,
    ledger: Catalog,
    /// The keys that can be drawn, with their entries, and those that have been.
    keys: Vec<(KeyTerms, Entry)>,
    drawn: BTreeSet<PublicKey>,
    clock: u64,
    copies: Vec<Running>,
    disks: Vec<Log>,
    /// The first witness can go back to anything that it has held.
    registers: [Option<Watermark>; 4],
    once_held: Vec<Option<Watermark>>,
    late: Vec<Message>,
    uploads: Vec<Place>,
    acknowledged: Uploads,
    /// Each watermark that any state reached, whether that was committed, and what the state held.
    reached: Vec<(Watermark, bool, Uploads)>,
    /// What any state held when it froze a slot.
    frozen: Vec<(Place, Closing, Uploads)>,
    /// Each close under which a release could have been made.
    logged: Vec<(Place, Closing)>,
    /// The watermarks that were committed by a copy which a later one had shut out.
    shut_out: Vec<Watermark>,
    story: Vec<String>,
}

/// What a log adds up to.
struct Log {
    state: State,
    counted: Uploads,
    /// Where each of its earlier generations ended.
    lineage: Vec<Watermark>,
    /// The uploads on the other disks that its cold starts met.
    met: Uploads,
}

struct Running {
    committed: Log,
    /// The log of a leader that was cut off. What it writes is never committed there, but may be proposed again.
    cut_off: Option<Log>,
    retries: Vec<Proposal>,
    heard: [Option<Watermark>; 4],
    receipts: Vec<(Watermark, usize)>,
    /// A watermark to clear, and the witnesses that have held nothing later since it was committed.
    clearing: Option<(Watermark, BTreeSet<usize>)>,
    /// Closes, and the witnesses that have confirmed the watermark since they were chosen.
    closes: Option<(Message, Watermark, BTreeSet<usize>)>,
}

#[derive(Clone)]
enum Proposal {
    Count(usize, Place),
    /// From so many entries, to this view of the ledger.
    Follow(u64, Rc<Catalog>),
    Other(Command),
}

enum Message {
    Append(Entry),
    Closes { closes: Vec<Close>, read: u64 },
    Write { witness: usize, ours: Watermark, replaces: Option<Watermark> },
}

impl Run {
    fn new(seed: u64, context: &Context, ledger: Catalog, keys: Vec<(KeyTerms, Entry)>) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut run = Self {
            weights: ACTS.map(|(act, weight)| (act, weight * [1, 2, 4, 8][rng.random_range(0..4)])),
            lateness: [0.0, 0.05, 0.3][rng.random_range(0..3)],
            wrong_clocks: [0.0, 0.2, 0.8][rng.random_range(0..3)],
            turns: [0.03, 0.15, 0.5][rng.random_range(0..3)],
            rng,
            only_disks_remember: false,
            busy: 0,
            context: context.clone(),
            ledger,
            keys,
            drawn: BTreeSet::new(),
            clock: 100,
            copies: vec![],
            disks: vec![],
            registers: [None; 4],
            once_held: vec![None],
            late: vec![],
            uploads: vec![],
            acknowledged: Uploads::new(),
            reached: vec![],
            frozen: vec![],
            logged: vec![],
            shut_out: vec![],
            story: vec![],
        };
        run.start_from_a_disk();
        run
    }

    fn step(&mut self) -> Result<(), String> {
        if self.rng.random_bool(self.turns) {
            self.busy = self.pick(self.copies.len());
        }
        let mut roll = self.pick(self.weights.iter().map(|(_, weight)| weight).sum());
        let is_rolled =
            |(_, weight): &&(Act, usize)| roll.checked_sub(*weight).map(|rest| roll = rest).is_none();
        let (act, _) = *self.weights.iter().find(is_rolled).unwrap();
        act(self, self.busy);
        if let Some(held) = self.registers.iter().flatten().find(|held| self.shut_out.contains(held)) {
            return Err(format!(
                "a witness holds {}, which was committed after its copy was shut out",
                name(*held)
            ));
        }
        self.copies.iter().try_for_each(|copy| self.check_open_slots(copy))
    }

    fn pick(&mut self, among: usize) -> usize {
        self.rng.random_range(0..among)
    }

    fn now(&self) -> Slot {
        Slot::at(self.ledger.position().time())
    }

    fn pass_an_hour(&mut self, _: usize) {
        if self.now() <= slot(HOURS) {
            self.ledger.witness(self.now().plus(1).time());
            self.story.push(format!("it is hour {}", hour_of(self.now())));
        }
    }

    fn forget(&mut self, _: usize) {
        let old = self.pick(self.once_held.len());
        self.registers[0] = self.once_held[old];
        self.story.push(format!("witness 0 goes back to {:?}", self.registers[0].map(name)));
    }

    fn start_from_a_disk(&mut self) {
        let number =
            self.disks.len().checked_sub([1, 1, 1, 1, 2, 2, 3, 5, 8, 13, 34, usize::MAX][self.pick(12)]);
        let committed = match number {
            Some(number) => self.disks[number].copy(&self.context),
            None => Log::of(State::new(&self.context)),
        };
        let (cut_off, mut retries, heard, receipts, clearing, closes) = Default::default();
        if self.only_disks_remember {
            (self.copies, self.registers) = (vec![], [None; 4]);
        } else if self.copies.len() == 3 {
            // One of its processes may live on, and join the new copy.
            let stopped = self.pick(3);
            retries = self.copies.remove(stopped).retries;
        }
        self.busy = self.copies.len();
        self.copies.push(Running { committed, cut_off, retries, heard, receipts, clearing, closes });
        self.story.push(format!("from disk {number:?}:"));
        self.cold_start(self.busy, number.is_none().then_some(Loss::Anything));
    }

    fn cold_start(&mut self, at: usize, loss: Option<Loss>) {
        self.clock += 10;
        let is_wrong = self.rng.random_bool(self.wrong_clocks);
        let clock = if is_wrong { self.rng.random_range(0..2 * self.clock) } else { self.clock };
        let old_disk = self.rng.random_range(0..self.clock) as usize % self.disks.len().max(1);
        let named = self.disks.get(old_disk).map(|disk| disk.state.watermark().generation);
        let old_disk =
            Loss::Of(named.map(|it| Generation { number: it.number, tag: it.nonce }).into_iter().collect());
        let loss = loss.or_else(|| self.meet_disks(at)).or(self.rng.random_bool(0.1).then_some(old_disk));
        self.copies[at].cut_off = None;
        let state = &mut self.copies[at].committed.state;
        let before = state.watermark();
        let generation = Generation { number: clock.max(before.generation.number + 1), tag: self.clock };
        // The log may end with elections that were never committed.
        (0..self.rng.random_range(1..4)).for_each(|_| state.leader_changed());
        state.cold_started(generation, loss.clone());
        state.leader_changed();
        self.story.push(format!("{} starts from {} with {loss:?}", name(state.watermark()), name(before)));
        self.copies[at].committed.lineage.push(before);
    }

    /// What a cold start makes of one of the newest disks, and of any other.
    fn meet_disks(&mut self, at: usize) -> Option<Loss> {
        let last = self.disks.len().checked_sub(1).filter(|_| self.only_disks_remember)?;
        let disks = [last.saturating_sub(self.pick(3)), self.pick(last + 1)].map(|disk| &self.disks[disk]);
        let log = &mut self.copies[at].committed;
        log.met.extend(disks.iter().flat_map(|disk| &disk.counted));
        Some(Loss::Of(disks.iter().flat_map(|disk| log.lacks(disk)).collect()))
    }

    /// Lets the busy copy become current, while nothing else happens.
    fn settle(&mut self) -> Result<(), String> {
        let at = self.busy;
        for _ in 0..100 {
            self.log_the_watermark(at);
            self.follow(at);
            self.call_the_witnesses(at);
            self.apply(at, true, Proposal::Other(Command::GiveUpDoubtfulSlots));
            if self.copies[at].committed.state.is_current() {
                return Ok(());
            }
        }
        Err("the latest start never becomes current".into())
    }

    fn elect(&mut self, at: usize) {
        let copy = &mut self.copies[at];
        copy.cut_off = Some(copy.committed.copy(&self.context));
        copy.committed.state.leader_changed();
    }

    fn back_up(&mut self, at: usize) {
        // A disk is evidence only of what it knows to be committed.
        let commits = self.only_disks_remember || self.commits(at);
        let disk = self.copies[at].log(commits).copy(&self.context);
        self.story.push(format!("disk {} is {}", self.disks.len(), name(disk.state.watermark())));
        self.disks.push(disk);
    }

    /// Chooses between the leader that can commit and one that was cut off.
    fn commits(&mut self, at: usize) -> bool {
        self.copies[at].cut_off.is_none() || self.rng.random_bool(0.6)
    }

    fn propose(&mut self, at: usize, commits: bool, proposal: Proposal) {
        let is_late = self.rng.random_bool(self.lateness / 2.0);
        // Anything else is proposed afresh often enough.
        let matters = matches!(proposal, Proposal::Other(Command::Close { .. } | Command::AddKey(_)));
        if is_late || !commits && (matters || self.rng.random_bool(0.2)) {
            self.copies[at].retries.push(proposal.clone());
        }
        if !is_late {
            self.apply(at, commits, proposal);
        }
    }

    fn retry(&mut self, at: usize) {
        if !self.copies[at].retries.is_empty() {
            let retry = self.pick(self.copies[at].retries.len());
            let retry = self.copies[at].retries.swap_remove(retry);
            self.apply(at, true, retry);
        }
    }

    fn apply(&mut self, at: usize, commits: bool, proposal: Proposal) {
        let (what, copy) = (proposal.describe(), &mut self.copies[at]);
        let log = if commits { &mut copy.committed } else { copy.cut_off.as_mut().unwrap() };
        let before = log.state.watermark();
        let was = matches!(proposal, Proposal::Other(Command::Close { .. })).then(|| closings(&log.state));
        let saved = log.apply(proposal);
        let watermark = log.state.watermark();
        copy.receipts.extend(saved.filter(|_| commits).map(|upload| (watermark, upload)));
        if watermark != before {
            self.reached.push((watermark, commits, log.counted.clone()));
            let is_later =
                |held: &&Watermark| held.generation != watermark.generation && !log.state.comes_after(**held);
            // Every takeover includes two of the witnesses that never forget.
            let is_shut_out = !log.state.awaits_ledger()
                && self.registers[1..].iter().flatten().filter(is_later).count() >= 2;
            self.shut_out.extend((commits && is_shut_out).then_some(watermark));
        }
        if let Some(was) = was {
            let frozen = closings(&log.state).into_iter().filter(|(place, _)| !was.contains_key(place));
            self.frozen.extend(frozen.map(|(place, closing)| (place, closing, log.counted.clone())));
        }
        self.story.push(format!("{} {what}{}", name(watermark), if commits { "" } else { ", uncommitted" }));
    }

    fn follow(&mut self, at: usize) {
        let commits = self.commits(at);
        let (from, end) = (self.copies[at].log(commits).state.catalog.position(), self.ledger.position());
        if (from.size(), from.time()) != (end.size(), end.time()) {
            self.propose(at, commits, Proposal::Follow(from.size(), self.ledger.clone().into()));
        }
    }

    fn log_the_watermark(&mut self, at: usize) {
        let Running { committed, heard, .. } = &self.copies[at];
        let is_stored = |it| heard.iter().flatten().filter(|held| held.covers(it)).count() >= QUORUM;
        if let Some(entry) = committed.state.watermark_to_log()
            && (entry.watermark.batches == 0 || is_stored(entry.watermark))
        {
            self.send(Message::Append(Entry::Watermark(entry)));
        }
    }

    fn upload(&mut self, at: usize) {
        let (now, commits) = (self.now(), self.commits(at));
        let state = &self.copies[at].log(commits).state;
        // A phone may have any key that was logged, and may be late.
        let keys = state.keys.iter().filter(|(public, _)| state.catalog.key(public).is_some());
        let places = keys.flat_map(|(public, key)| key.open_slots().map(|slot| (*public, slot)));
        let mut places: Vec<_> = places.filter(|(_, slot)| *slot <= now).collect();
        if places.is_empty() {
            return self.give_a_key(at);
        }
        // So that a seed always gives the same run, whatever keys were drawn.
        places.sort_by_key(|(public, slot)| (*slot, self.keys.iter().position(|it| it.0.public == *public)));
        let place = [0, places.len() - 1, self.pick(places.len())][self.pick(3)];
        self.uploads.push(places[place]);
        self.propose(at, commits, Proposal::Count(self.uploads.len() - 1, places[place]));
    }

    /// It does not ask the witnesses first, since that only saves slots.
    fn give_a_key(&mut self, at: usize) {
        let (readers, commits) = (readers(self.rng.random_bool(0.1)), self.commits(at));
        let held =
            |log: &Log| Some(log.state.key_for(GROUP, Slots::starting(slot(0), HOURS), &readers)?.public);
        let mut fresh =
            self.keys.iter().map(|(terms, _)| terms).filter(|it| !self.drawn.contains(&it.public));
        let leader = self.copies[at].log(commits);
        if let Some(terms) = fresh.find(|terms| terms.readers == readers).filter(|_| held(leader).is_none()) {
            self.drawn.insert(terms.public);
            let key = NewKey::Upload(terms.clone().into(), leader.state.watermark().generation);
            self.propose(at, commits, Proposal::Other(Command::AddKey(key)));
        }
        let held = held(&self.copies[at].committed).filter(|public| self.ledger.key(public).is_none());
        if let Some((_, entry)) = self.keys.iter().find(|(terms, _)| Some(terms.public) == held) {
            self.send(Message::Append(entry.clone()));
        }
    }

    fn close(&mut self, at: usize) {
        let commits = self.commits(at);
        let state = &self.copies[at].log(commits).state;
        let (before, mark) =
            (protocol::Slot::first_not_due(state.catalog().position().time()), Hash(self.rng.random()));
        if state.has_taken_over() && state.is_in_doubt() {
            self.propose(at, commits, Proposal::Other(Command::GiveUpDoubtfulSlots));
        } else if state.has_taken_over() && state.has_open_slot_before(before) {
            self.propose(at, commits, Proposal::Other(Command::Close { before, mark }));
        }
        let Running { committed: Log { state, .. }, closes: chosen, .. } = &mut self.copies[at];
        let (closes, read) = (state.unlogged_closes(GROUP), state.catalog.position().size());
        if !closes.is_empty() && chosen.is_none() {
            *chosen = Some((Message::Closes { closes, read }, state.watermark(), BTreeSet::new()));
        }
    }

    fn call_the_witnesses(&mut self, at: usize) {
        let Running { committed: Log { state, .. }, clearing, .. } = &mut self.copies[at];
        clearing.take_if(|(it, _)| it.generation != state.watermark().generation);
        if clearing.is_none() && state.cleared_watermark() != state.watermark() {
            *clearing = Some((state.watermark(), BTreeSet::new()));
        }
        for witness in 0..self.registers.len() {
            if !self.copies[at].committed.state.awaits_ledger() && self.rng.random_bool(0.8) {
                self.exchange(at, witness);
            }
        }
    }

    fn exchange(&mut self, at: usize, witness: usize) {
        let (state, heard) = (&self.copies[at].committed.state, self.copies[at].heard[witness]);
        let ours = state.cleared_watermark();
        let write = Message::Write { witness, ours, replaces: heard.filter(|held| state.may_replace(*held)) };
        if self.rng.random_bool(self.lateness / 20.0) {
            return self.late.push(write);
        }
        self.deliver(write);

        let (held, copy) = (self.registers[witness].unwrap(), &mut self.copies[at]);
        copy.heard[witness] = Some(held);
        let (heard, state) = (copy.heard, &copy.committed.state);
        let is_stored =
            |it: Watermark| heard.iter().flatten().filter(|held| held.covers(it)).count() >= QUORUM;
        for (watermark, upload) in copy.receipts.extract_if(.., |(watermark, _)| is_stored(*watermark)) {
            self.acknowledged.insert(upload);
            self.story.push(format!("{} acknowledges upload {upload}", name(watermark)));
        }
        if let Some((_, watermark, confirmed)) = &mut copy.closes {
            confirmed.extend(held.covers(*watermark).then_some(witness));
        }
        if let Some((watermark, confirmed)) = &mut copy.clearing {
            let is_open = held.generation == ours.generation || state.comes_after(held);
            confirmed.extend((is_open && watermark.generation == ours.generation).then_some(witness));
        }
        let cleared = copy.clearing.take_if(|(_, by)| by.len() >= QUORUM);
        let closes =
            copy.closes.take_if(|(_, it, by)| by.len() >= QUORUM || it.generation != ours.generation);
        let command = if !state.accounts_for(held) && state.comes_after(held) {
            Some(Command::CheckWatermark(held))
        } else {
            let taken =
                state.watermark_to_take_over().filter(|_| is_stored(Watermark { batches: 0, ..ours }));
            taken.map(|it| Command::TookOverRegister(it.generation))
        };
        if let Some((closes, ..)) = closes.filter(|(.., confirmed)| confirmed.len() >= QUORUM) {
            self.send(closes);
        }
        for command in command.into_iter().chain(cleared.map(|(it, _)| Command::ClearWatermark(it))) {
            let commits = self.commits(at);
            self.propose(at, commits, Proposal::Other(command));
        }
    }

    fn send(&mut self, message: Message) {
        if self.rng.random_bool(self.lateness) { self.late.push(message) } else { self.deliver(message) }
    }

    fn deliver_a_late_message(&mut self, _: usize) {
        if !self.late.is_empty() {
            let message = self.pick(self.late.len());
            let message = self.late.swap_remove(message);
            self.deliver(message);
        }
    }

    fn deliver(&mut self, message: Message) {
        match message {
            Message::Append(entry) if self.ledger.index_of(&entry.id()).is_some() => {}
            Message::Append(entry) => {
                self.story.push(match &entry {
                    Entry::Watermark(it) => format!("the ledger logs {}", name(it.watermark)),
                    Entry::Close(it) => format!("the ledger logs {} as {:?}", it.slots, it.closing),
                    _ => "the ledger logs a key".into(),
                });
                self.ledger.push(encode(&entry).into()).unwrap();
            }
            Message::Closes { closes, read } => {
                let mut since = self.ledger.entries()[read as usize..].iter();
                if closes.iter().any(|close| close.closing == Closing::Unused)
                    && since.any(|entry| matches!(decode(entry), Ok(Entry::Watermark(_))))
                {
                    return;
                }
                for close in closes {
                    let (key, closing) = (close.key, close.closing);
                    let is_new = |slot: &Slot| self.ledger.closing(&key, *slot).is_none();
                    let slots = close.slots.iter().filter(is_new).filter(|_| closing != Closing::Lost);
                    self.logged.extend(slots.map(|slot| ((key, slot), closing)));
                    self.deliver(Message::Append(Entry::Close(close)));
                }
            }
            Message::Write { witness, ours, replaces } => {
                let held = self.registers[witness];
                if held.is_none_or(|held| ours.covers(held) || replaces == Some(held)) && held != Some(ours) {
                    self.registers[witness] = Some(ours);
                    self.once_held.extend((witness == 0).then_some(Some(ours)));
                    if held.is_none_or(|held| held.generation != ours.generation) {
                        self.story.push(format!("{} takes witness {witness}", name(ours)));
                    }
                }
            }
        }
    }

    fn check_open_slots(&self, copy: &Running) -> Result<(), String> {
        let Log { state, counted, met, .. } = &copy.committed;
        let is_ours = |held: &&Watermark| held.generation == state.watermark().generation;
        if !state.is_current() || self.registers.iter().flatten().filter(is_ours).count() < QUORUM {
            return Ok(());
        }
        let is_open = |upload: &&usize| {
            let (key, slot) = self.uploads[**upload];
            state.keys.get(&key).is_some_and(|key| !key.closings.contains_key(&slot))
        };
        let known = if self.only_disks_remember { met } else { &self.acknowledged };
        match known.difference(counted).find(is_open) {
            Some(upload) => Err(format!("an open slot of {} lacks upload {upload}", name(state.watermark()))),
            None => Ok(()),
        }
    }

    fn finish(&self) -> Result<(), String> {
        for (shown, _, uploads) in self.reached.iter().filter(|(_, is_committed, _)| *is_committed) {
            if let Some((end, ..)) =
                self.reached.iter().find(|(end, _, held)| end.covers(*shown) && !held.is_superset(uploads))
            {
                return Err(format!("{} covers {}, and lacks its uploads", name(*end), name(*shown)));
            }
        }
        for upload in &self.acknowledged {
            for (place, closing) in self.logged.iter().filter(|(place, _)| *place == self.uploads[*upload]) {
                let mut alike = self.frozen.iter().filter(|(at, ours, _)| (at, ours) == (place, closing));
                if *closing == Closing::Unused || alike.any(|(.., held)| !held.contains(upload)) {
                    return Err(format!("a slot that is logged as {closing:?} lacks upload {upload}"));
                }
            }
        }
        Ok(())
    }
}

impl Running {
    fn log(&self, commits: bool) -> &Log {
        if commits { &self.committed } else { self.cut_off.as_ref().unwrap() }
    }
}

impl Log {
    fn of(state: State) -> Self {
        Self { state, counted: Uploads::new(), lineage: vec![], met: Uploads::new() }
    }

    /// The generations of which `other` holds more than this log does.
    fn lacks(&self, other: &Self) -> Vec<Generation> {
        let ends = |log: &Self| [&log.lineage[..], &[log.state.watermark()]].concat();
        let ours = ends(self);
        let lacking = ends(other).into_iter().filter(|theirs| !ours.iter().any(|end| end.covers(*theirs)));
        lacking.map(|end| Generation { number: end.generation.number, tag: end.generation.nonce }).collect()
    }

    fn copy(&self, context: &Context) -> Self {
        let mut state = State::new(context);
        (state.catalog, state.keys) = (self.state.catalog.clone(), self.state.keys.clone());
        state.history = self.state.history.clone();
        state.doubt = self.state.doubt;
        Self { state, counted: self.counted.clone(), lineage: self.lineage.clone(), met: self.met.clone() }
    }

    /// Returns the upload that is saved, if any.
    fn apply(&mut self, proposal: Proposal) -> Option<usize> {
        let state = &mut self.state;
        match proposal {
            Proposal::Count(upload, (key, slot)) => {
                let is_current = state.is_current();
                let key = state.keys.get_mut(&key).filter(|_| is_current)?;
                if !key.closings.contains_key(&slot) && self.counted.insert(upload) {
                    *key.uploads.entry(slot).or_default() += 1;
                }
                state.history.step();
                return self.counted.get(&upload).copied();
            }
            Proposal::Follow(from, _) if from != state.catalog.position().size() => {}
            Proposal::Follow(from, ledger) => {
                let before = std::mem::replace(&mut state.catalog, Catalog::clone(&ledger)).position().time();
                state.catalog.witness(before);
                let entries = &ledger.entries()[from as usize..];
                if !entries.is_empty() {
                    state.compare_closes_with_ledger();
                }
                entries.iter().for_each(|entry| state.read_entry(entry));
                state.note_fresh_checkpoint();
            }
            Proposal::Other(Command::AddKey(NewKey::Upload(terms, drawn_for))) => {
                state.add_upload_key(*terms, drawn_for)
            }
            Proposal::Other(command) => _ = state.apply(command).unwrap(),
        }
        None
    }
}

impl Proposal {
    fn describe(&self) -> String {
        match self {
            Self::Count(upload, (_, slot)) => format!("is sent upload {upload}, of hour {}", hour_of(*slot)),
            Self::Other(Command::AddKey(_)) => "is sent a key".into(),
            Self::Follow(_, ledger) => {
                format!("follows to hour {}", hour_of(Slot::at(ledger.position().time())))
            }
            Self::Other(Command::Close { before, .. }) => format!("closes before hour {}", hour_of(*before)),
            Self::Other(Command::CheckWatermark(held)) => format!("judges {}", name(*held)),
            Self::Other(Command::TookOverRegister(_)) => "has taken over".into(),
            Self::Other(Command::ClearWatermark(it)) => format!("clears {}", name(*it)),
            Self::Other(_) => "gives up what it doubts".into(),
        }
    }
}

fn readers(is_shared: bool) -> BTreeSet<Hash> {
    [GENUINE].into_iter().chain(is_shared.then_some(ROGUE)).collect()
}

fn closings(state: &State) -> BTreeMap<Place, Closing> {
    let keys = state.keys.iter();
    keys.flat_map(|(public, key)| key.closings.iter().map(|(slot, it)| ((*public, *slot), *it))).collect()
}

fn hour_of(slot: Slot) -> u32 {
    slot.0 % 24
}

/// The generation's number, its leaps and its steps.
fn name(Watermark { generation, batches }: Watermark) -> String {
    format!("{}/{}.{}", generation.number, batches >> u32::BITS, batches as u32)
}
