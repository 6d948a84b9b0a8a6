//! The hostile host. It keeps all that any enclave has ever given it, and makes random moves with those things.
//!
//! Most of its choices fit together as an honest host's would, or else no schedule would get as far as a release.
//! Its moves with snapshots are in [`crate::snapshots`], and those with releases in [`crate::releases`].

use std::{iter::zip, thread};

use aggregator::{
    Request,
    api::{Counted, KeyringSummary, Opened, Sealed, SealingKeyId, StateId, StateSummary},
};
use bytes::Bytes;
use protocol::{
    Close, Closing, Day, Entry, GRACE_SECONDS, Hash, LONGEST_GRACE_SECONDS, Receipt, Slots, service::Outcome,
};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    deployment::{Contents, Deployment, FIRST_GROUP, Family, SECOND_GROUP, STRANGER, TODAY, hours},
    judge::{Event, Events, Judge},
    ledger::{Cosigned, Ledger, QUORUM},
    machine::{Answers, Link, Machine, View},
    releases::Draft,
    snapshots::Snapshot,
};

/// How many moves are made while slots are open, once the ledger has closed them, and once the upload keys have expired.
const MOVES_IN_PHASE: [usize; 3] = [50, 50, 15];

pub struct HostileHost<'a> {
    pub deployment: &'a Deployment,
    contents: Contents,
    pub dice: Dice,
    pub judge: Judge<'a>,
    pub view: View,
    pub ledger: Ledger,
    checkpoints: Vec<Cosigned>,
    processes: Vec<Process>,
    pub states: Vec<State>,
    keyrings: Vec<(Family, Bytes)>,
    sealing_keys: Vec<(Family, SealingKeyId)>,
    batches: Vec<Batch>,
    commands: Vec<(Family, Sealed)>,
    /// Each with the ciphertext of the command that it is about.
    verdicts: Vec<(Bytes, Sealed)>,
    pub snapshots: Vec<Snapshot>,
    pub chunks: Vec<(Hash, Bytes)>,
    pub drafts: Vec<Draft>,
    /// What peers have sent on earlier connections.
    pub recordings: Vec<Vec<Bytes>>,
}

struct Process {
    machine: Machine,
    /// It was started after the keys expired, and has taken no time from a process that was running before.
    came_later: bool,
    has_seen_expiry: bool,
}

/// One state in one enclave. Its place in [`HostileHost::states`] is its id.
#[derive(Clone)]
pub struct State {
    pub id: StateId,
    pub machine: Machine,
    pub process: usize,
    pub log_size: u64,
}

#[derive(Clone)]
struct Batch {
    machine: Machine,
    uploads: Vec<usize>,
    commands: Vec<Sealed>,
    receipt_keys: Bytes,
}

pub struct Dice(ChaCha8Rng);

impl Dice {
    pub fn percent(&mut self, chance: u32) -> bool {
        self.0.random_ratio(chance, 100)
    }

    pub fn below(&mut self, limit: usize) -> usize {
        self.0.random_range(0..limit)
    }

    pub fn any<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        items.choose(&mut self.0).cloned()
    }

    /// One that `fits` nine times in ten, and otherwise any at all.
    pub fn mostly<T: Clone>(&mut self, items: &[T], fits: impl Fn(&T) -> bool) -> Option<T> {
        let is_careless = self.percent(10);
        self.any(&Vec::from_iter(items.iter().filter(|item| is_careless || fits(item)))).cloned()
    }
}

/// A move. It gives up with `None` if it lacks something to work with, or if an enclave refuses.
type Move<'a> = fn(&mut HostileHost<'a>) -> Option<()>;

impl<'a> HostileHost<'a> {
    /// Each move, and its weight in each phase.
    const MOVES: [(Move<'a>, [u32; 3]); 18] = [
        (Self::open, [20, 5, 25]),
        (Self::count_anywhere, [20, 10, 5]),
        (Self::count_in_two_lanes, [2, 1, 0]),
        (Self::write_receipts, [4, 1, 0]),
        (Self::close_anything, [10, 4, 1]),
        (Self::follow_any_checkpoint, [3, 3, 15]),
        (Self::forge_checkpoint, [1, 5, 1]),
        (Self::snapshot, [16, 6, 1]),
        (Self::restore, [12, 10, 10]),
        (Self::show_any_chunk, [2, 1, 0]),
        (Self::free_chunks, [2, 1, 0]),
        (Self::prepare_release, [1, 18, 3]),
        (Self::charge, [0, 14, 3]),
        (Self::reveal_anything, [0, 14, 5]),
        (Self::restart, [1, 1, 15]),
        (Self::pass_keys, [1, 1, 8]),
        (Self::rotate_sealing_key, [1, 0, 0]),
        (Self::save_keyring, [1, 1, 3]),
    ];

    /// Plays one schedule. Returns what it reached, and all that the host saw.
    pub fn run(deployment: &'a Deployment, contents: Contents, seed: u64) -> (Events, Vec<String>) {
        let mut host = Self::new(deployment, contents, seed);
        for (phase, moves) in MOVES_IN_PHASE.into_iter().enumerate() {
            match phase {
                0 => host.start_first_machines(),
                1 => host.close_on_the_ledger(),
                _ => host.move_time_to(expiry()),
            }
            for _ in 0..moves {
                let (chosen, _) =
                    Self::MOVES.choose_weighted(&mut host.dice.0, |it| it.1[phase]).copied().unwrap();
                chosen(&mut host);
            }
        }
        (host.judge.events, host.view.take())
    }

    fn new(deployment: &'a Deployment, contents: Contents, seed: u64) -> Self {
        Self {
            deployment,
            contents,
            dice: Dice(ChaCha8Rng::seed_from_u64(seed)),
            judge: Judge::new(deployment, contents),
            view: View::default(),
            ledger: deployment.ledger.clone(),
            checkpoints: Vec::new(),
            processes: Vec::new(),
            states: Vec::new(),
            keyrings: deployment.keyrings.clone(),
            sealing_keys: deployment.sealing_keys.clone(),
            batches: Vec::new(),
            commands: Vec::new(),
            verdicts: Vec::new(),
            snapshots: Vec::new(),
            chunks: Vec::new(),
            drafts: Vec::new(),
            recordings: Vec::new(),
        }
    }

    fn start_first_machines(&mut self) {
        for family in [FIRST_GROUP, SECOND_GROUP, STRANGER] {
            let keyring = self.keyrings.iter().find(|it| it.0 == family).map(|it| it.1.clone());
            let state = self.start(family, keyring);
            self.catch_up(&state).unwrap();
        }
    }

    fn close_on_the_ledger(&mut self) {
        for (_, key) in &self.deployment.upload_keys {
            let closing = Closing::Frozen { mark: Hash::default(), uploads: 0 };
            self.ledger.append(Entry::Close(Close { key: *key, slots: hours(), closing }));
        }
        self.move_time_to(hours().end.time() + GRACE_SECONDS);
    }

    fn move_time_to(&mut self, time: u64) {
        self.ledger.time = time;
        self.checkpoints.push(self.ledger.cosigned_by(QUORUM));
    }

    pub fn log(&mut self, entry: Entry) {
        self.ledger.append(entry);
        self.checkpoints.push(self.ledger.cosigned_by(QUORUM));
    }

    /// Mostly one that holds counts.
    pub fn any_state(&mut self) -> Option<State> {
        self.dice.mostly(&self.states, |state| state.machine.family != STRANGER)
    }

    pub fn state_of(&mut self, family: Family) -> Option<State> {
        self.dice.mostly(&self.states, |state| state.machine.family == family)
    }

    pub fn sealing_key_of(&mut self, family: Family) -> SealingKeyId {
        self.dice.mostly(&self.sealing_keys, |key| key.0 == family).unwrap().1
    }

    /// Starts an enclave with an empty state, and logs its nonce.
    fn start(&mut self, family: Family, keyring: Option<Bytes>) -> State {
        let (machine, started) = Machine::start(self.deployment, family, keyring, self.view.clone());
        self.log(Entry::Nonce(started.nonce));
        let (id, process) = (self.states.len() as StateId, self.processes.len());
        machine.call::<()>(Request::NewState(id)).unwrap();
        let came_later = self.ledger.time >= expiry();
        self.processes.push(Process { machine: machine.clone(), came_later, has_seen_expiry: false });
        self.states.push(State { id, machine, process, log_size: 0 });
        self.states[id as usize].clone()
    }

    /// A clone, from any keyring that was ever saved. It is shown any checkpoint, and asked to open uploads.
    fn restart(&mut self) -> Option<()> {
        let family = self.any_state()?.machine.family;
        let (_, keyring) = self.dice.mostly(&self.keyrings, |keyring| keyring.0 == family)?;
        let state = self.start(family, Some(keyring));
        let checkpoint = self.dice.any(&self.checkpoints)?;
        self.follow(&state, &checkpoint);
        self.open_in(&state)
    }

    fn save_keyring(&mut self) -> Option<()> {
        let machine = self.any_state()?.machine;
        let (keyring, _): (_, KeyringSummary) = machine.call(Request::SaveKeyring { drop_before: Day(0) })?;
        self.keyrings.push((machine.family, keyring));
        Some(())
    }

    fn rotate_sealing_key(&mut self) -> Option<()> {
        let machine = self.any_state()?.machine;
        self.sealing_keys.push((machine.family, machine.call(Request::GenerateSealingKey(TODAY))?));
        Some(())
    }

    fn pass_keys(&mut self) -> Option<()> {
        let taker = self.dice.any(&self.states)?;
        let giver =
            self.dice.mostly(&self.states, |it| it.machine.family.group == taker.machine.family.group)?;
        let mut link = Link::to(&giver.machine, Request::GiveKeys);
        let taken: Option<()> = taker.machine.converse(Request::TakeKeys, |ask| link.carry(ask));
        self.recordings.push(link.hang_up(&self.view));
        taken?;
        assert!(taker.machine.family == giver.machine.family, "keys passed to another build or group");
        // Freshness does not claim to stop a host who keeps an enclave running, and withholds the time from it.
        let Process { came_later, has_seen_expiry, .. } = self.processes[giver.process];
        self.processes[taker.process].came_later &= came_later;
        self.processes[taker.process].has_seen_expiry |= has_seen_expiry;
        self.open_in(&taker)
    }

    pub fn catch_up(&mut self, state: &State) -> Option<()> {
        self.follow(state, &self.checkpoints.last()?.clone())
    }

    fn follow_any_checkpoint(&mut self) -> Option<()> {
        let (state, checkpoint) = (self.any_state()?, self.dice.any(&self.checkpoints)?);
        self.follow(&state, &checkpoint)
    }

    pub fn follow(&mut self, state: &State, checkpoint: &Cosigned) -> Option<()> {
        let log_size = &mut self.states[state.id as usize].log_size;
        let summary: StateSummary =
            state.machine.call(Request::Follow(state.id, checkpoint.update_after(*log_size)))?;
        *log_size = summary.log_size;
        self.processes[state.process].has_seen_expiry |= checkpoint.ledger.time >= expiry();
        Some(())
    }

    fn open(&mut self) -> Option<()> {
        let state = self.any_state()?;
        self.open_in(&state)
    }

    /// Opens some uploads, which may have been opened before, and mostly has them counted at once.
    fn open_in(&mut self, state: &State) -> Option<()> {
        let (family, all) = (state.machine.family, &self.deployment.uploads);
        let numbers = Vec::from_iter(0..all.len());
        let uploads: Vec<_> = (0..=self.dice.below(6))
            .filter_map(|_| self.dice.mostly(&numbers, |number| all[*number].family == family))
            .collect();
        let opened: Option<Opened> = state.machine.call(Request::Open {
            state: state.id,
            keys: self.deployment.upload_keys.iter().map(|key| key.1).collect(),
            sealing_key: self.sealing_key_of(family),
            uploads: uploads.iter().map(|number| all[*number].with(self.contents)).collect(),
        });
        let process = &self.processes[state.process];
        if process.came_later || process.has_seen_expiry {
            let is_unopened = |outcome: &Outcome| matches!(outcome, Outcome::Unknown | Outcome::Invalid);
            let is_refused = opened.is_none_or(|it| it.outcomes.iter().all(is_unopened));
            assert!(is_refused, "an upload was opened under a key that has expired");
            self.judge.note(Event::ExpiredKeyRefused);
            return None;
        }
        let Opened { commands, receipt_keys, .. } = opened?;
        for command in &commands {
            self.commands.push((family, command.clone()));
            for state in self.states.clone().iter().filter(|it| it.machine.family == family) {
                self.dice.percent(70).then(|| self.count(state, command));
            }
        }
        let machine = self.processes[state.process].machine.clone();
        self.batches.push(Batch { machine, uploads, commands, receipt_keys });
        Some(())
    }

    fn count(&mut self, state: &State, command: &Sealed) -> Option<()> {
        let counted: Counted = state.machine.call(Request::Count(state.id, command.clone()))?;
        self.view.borrow_mut().push(format!("{:?} {:?}", counted.new_uploads, counted.summary));
        self.verdicts.push((command.bytes.clone(), counted.verdicts));
        let looked_up = state.machine.call(Request::LookUp(state.id, command.clone()));
        self.verdicts.extend(looked_up.map(|verdicts| (command.bytes.clone(), verdicts)));
        Some(())
    }

    pub fn count_in(&mut self, state: &State) -> Option<()> {
        let (_, command) = self.dice.mostly(&self.commands, |it| it.0 == state.machine.family)?;
        self.count(state, &command)
    }

    fn count_anywhere(&mut self) -> Option<()> {
        let state = self.any_state()?;
        self.count_in(&state)
    }

    fn count_in_two_lanes(&mut self) -> Option<()> {
        let (family, command) = self.dice.any(&self.commands)?;
        let State { id, machine: Machine { enclave, .. }, .. } = self.state_of(family)?;
        let count = || enclave.answer(Request::Count(id, command.clone()), &mut Answers(|_| Bytes::new()));
        thread::scope(|scope| drop([scope.spawn(count), scope.spawn(count)]));
        Some(())
    }

    fn write_receipts(&mut self) -> Option<()> {
        let Batch { machine, uploads, commands, receipt_keys } = self.dice.any(&self.batches)?;
        let is_careless = self.dice.percent(40);
        let choose =
            |command: &Sealed| self.dice.mostly(&self.verdicts, |it| is_careless || it.0 == command.bytes);
        let chosen: Vec<_> = commands.iter().map(choose).collect();
        let is_mismatched =
            zip(&commands, &chosen).any(|(command, it)| it.as_ref().is_some_and(|it| it.0 != command.bytes));
        let verdicts = chosen.into_iter().map(|it| Some(it?.1)).collect();
        let receipts: Option<Vec<(usize, Receipt)>> =
            machine.call(Request::WriteReceipts { receipt_keys, verdicts });
        if is_mismatched {
            assert!(receipts.is_none(), "receipts were written from another command's verdicts");
            self.judge.note(Event::MismatchedVerdictsRefused);
        }
        for (place, receipt) in receipts? {
            let verdict = self.deployment.uploads[uploads[place]].receipt_key.check(&receipt);
            assert!(verdict.is_some(), "a receipt is for another upload");
            self.judge.note(Event::ReceiptWritten);
        }
        Some(())
    }

    /// Closes an hour early, or none. Forgetting the days before today ends a chunk of ids, and sometimes today goes too.
    fn close_anything(&mut self) -> Option<()> {
        let state = self.any_state()?;
        let slots =
            Slots::starting(self.dice.any(&Vec::from_iter(hours().iter()))?, self.dice.percent(30).into());
        let day = if self.dice.percent(10) { Day(TODAY.0 + 1) } else { TODAY };
        let forget_before = self.dice.percent(80).then_some(day);
        self.close(&state, slots, forget_before)
    }

    pub fn close(&mut self, state: &State, slots: Slots, forget_before: Option<Day>) -> Option<()> {
        let keys = self.deployment.upload_keys.iter();
        let slots = keys.flat_map(|(_, key)| slots.iter().map(|slot| (*key, slot))).collect();
        state.machine.call(Request::Close { state: state.id, slots, forget_before }).map(|_: StateSummary| ())
    }
}

/// The first second at which today's upload keys have expired.
fn expiry() -> u64 {
    TODAY.slots().end.time() + LONGEST_GRACE_SECONDS
}
