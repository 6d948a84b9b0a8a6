//! The hostile host. It keeps all that any enclave has ever given it, and makes random moves with those things.
//!
//! Most of its choices fit together as an honest host's would, or else no schedule would get as far as a release.
//! Its moves with checkpoints are in [`crate::checkpoints`], and those with releases in [`crate::releases`].

use std::{collections::BTreeMap, thread};

use aggregator::{
    Request,
    api::{KeyringSummary, OpenedSection, SealingKeyId, Sections, StateId, Uses},
};
use bytes::Bytes;
use protocol::{
    Day, Entry, GRACE_SECONDS, Hash, Header, LONGEST_GRACE_SECONDS, PublicKey, Receipt, Slot, Verdict,
    decode, service::Outcome,
};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    checkpoints::Checkpoint,
    deployment::{Contents, Deployment, FIRST_BUILD, Family, SECOND_BUILD, STRANGER, TODAY, hours},
    judge::{Counted, Event, Events, Judge},
    ledger::{Cosigned, Ledger, QUORUM},
    machine::{Answers, Link, Machine, View},
    releases::Draft,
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
    heads: Vec<Cosigned>,
    processes: Vec<Process>,
    pub states: Vec<State>,
    keyrings: Vec<(Family, Bytes)>,
    sealing_keys: Vec<(Family, SealingKeyId)>,
    sections: Vec<Section>,
    pub checkpoints: Vec<Checkpoint>,
    /// The one that the ledger names for each key and slot.
    pub named: BTreeMap<(PublicKey, Slot), Checkpoint>,
    pub chunks: Vec<(Hash, Bytes)>,
    pub drafts: Vec<Draft>,
    /// What peers have sent on earlier connections.
    pub recordings: Vec<Vec<Bytes>>,
}

struct Process {
    log_size: u64,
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
    /// What the judge knows it to hold. A clone of this may be out of date.
    pub counted: Counted,
}

#[derive(Clone)]
struct Section {
    family: Family,
    header: Header,
    sealed: Bytes,
    /// The numbers of its uploads.
    uploads: Vec<usize>,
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
    const MOVES: [(Move<'a>, [u32; 3]); 17] = [
        (Self::open, [20, 5, 25]),
        (Self::count_anywhere, [20, 10, 5]),
        (Self::count_in_two_lanes, [2, 1, 0]),
        (Self::count_under_another_header, [4, 1, 0]),
        (Self::erase_released_counts, [1, 2, 1]),
        (Self::follow_any_head, [3, 3, 15]),
        (Self::forge_head, [1, 5, 1]),
        (Self::checkpoint_anything, [16, 6, 1]),
        (Self::load_anything, [12, 10, 10]),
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
            heads: Vec::new(),
            processes: Vec::new(),
            states: Vec::new(),
            keyrings: deployment.keyrings.clone(),
            sealing_keys: deployment.sealing_keys.clone(),
            sections: Vec::new(),
            checkpoints: Vec::new(),
            named: BTreeMap::new(),
            chunks: Vec::new(),
            drafts: Vec::new(),
            recordings: Vec::new(),
        }
    }

    fn start_first_machines(&mut self) {
        for family in [FIRST_BUILD, SECOND_BUILD, STRANGER] {
            let keyring = self.keyrings.iter().find(|it| it.0 == family).map(|it| it.1.clone());
            let state = self.start(family, keyring);
            self.catch_up(&state).unwrap();
        }
    }

    fn close_on_the_ledger(&mut self) {
        for (family, key) in &self.deployment.upload_keys {
            self.name_checkpoints(*family, *key);
        }
        self.move_time_to(hours().end.time() + GRACE_SECONDS);
    }

    fn move_time_to(&mut self, time: u64) {
        self.ledger.time = time;
        self.heads.push(self.ledger.cosigned_by(QUORUM));
    }

    pub fn log(&mut self, entry: Entry) {
        self.ledger.append(entry);
        self.heads.push(self.ledger.cosigned_by(QUORUM));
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
        machine.call::<()>(Request::Load(id, None)).unwrap();
        let came_later = self.ledger.time >= expiry();
        self.processes.push(Process { log_size: 0, came_later, has_seen_expiry: false });
        self.states.push(State { id, machine, process, counted: Counted::new() });
        self.states[id as usize].clone()
    }

    /// A clone, from any keyring that was ever saved. It is shown any head of the ledger, and asked to open uploads.
    fn restart(&mut self) -> Option<()> {
        let family = self.any_state()?.machine.family;
        let (_, keyring) = self.dice.mostly(&self.keyrings, |keyring| keyring.0 == family)?;
        let state = self.start(family, Some(keyring));
        let head = self.dice.any(&self.heads)?;
        self.follow(&state, &head);
        self.open_in(&state)
    }

    fn save_keyring(&mut self) -> Option<()> {
        let machine = self.any_state()?.machine;
        let (keyring, _): (_, KeyringSummary) = machine.call(Request::SaveKeyring(Default::default()))?;
        self.keyrings.push((machine.family, keyring));
        Some(())
    }

    fn rotate_sealing_key(&mut self) -> Option<()> {
        let machine = self.any_state()?.machine;
        self.sealing_keys.push((machine.family, machine.call(Request::GenerateSealingKey(TODAY))?));
        Some(())
    }

    fn erase_released_counts(&mut self) -> Option<()> {
        self.any_state()?.machine.call(Request::EraseReleasedCounts).map(|_: BTreeMap<SealingKeyId, Day>| ())
    }

    fn pass_keys(&mut self) -> Option<()> {
        let taker = self.dice.any(&self.states)?;
        let is_careless = self.dice.percent(30);
        let giver =
            self.dice.mostly(&self.states, |it| is_careless || it.machine.family == taker.machine.family)?;
        let mut link = Link::to(&giver.machine, Request::GiveKeys);
        let taken: Option<()> = taker.machine.converse(Request::TakeKeys, |ask| link.carry(ask));
        self.recordings.push(link.hang_up(&self.view));
        taken?;
        assert!(taker.machine.family == giver.machine.family, "keys passed to another build");
        // Freshness does not claim to stop a host who keeps an enclave running, and withholds the time from it.
        let Process { came_later, has_seen_expiry, .. } = self.processes[giver.process];
        self.processes[taker.process].came_later &= came_later;
        self.processes[taker.process].has_seen_expiry |= has_seen_expiry;
        self.open_in(&taker)
    }

    pub fn catch_up(&mut self, state: &State) -> Option<()> {
        self.follow(state, &self.heads.last()?.clone())
    }

    fn follow_any_head(&mut self) -> Option<()> {
        let (state, head) = (self.any_state()?, self.dice.any(&self.heads)?);
        self.follow(&state, &head)
    }

    pub fn follow(&mut self, state: &State, head: &Cosigned) -> Option<()> {
        let process = &mut self.processes[state.process];
        state.machine.call::<()>(Request::FollowLog(head.update_after(process.log_size)))?;
        process.log_size = process.log_size.max(head.ledger.entries.len() as u64);
        process.has_seen_expiry |= head.ledger.time >= expiry();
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
        let opened: Option<Sections> = state.machine.call(Request::OpenSections {
            keys: self.deployment.upload_keys.iter().map(|key| key.1).collect(),
            first_slot: hours().start.plus(self.dice.percent(10).into()),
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
        let Sections { outcomes, sections, late_uploads, .. } = opened?;
        self.view.borrow_mut().push(format!("{outcomes:?} {late_uploads}"));
        for OpenedSection { header, uploads: receipts, sealed } in sections {
            for (place, it) in &receipts {
                let check = |receipt: Receipt| all[uploads[*place]].receipt_key.check(&receipt);
                let expected = [Verdict::Saved, Verdict::Refused, Verdict::Closed].map(Some);
                assert_eq!([it.saved, it.not_counted, it.closed].map(check), expected, "a receipt is false");
                self.judge.note(Event::ReceiptWritten);
            }
            let Some(sealed) = sealed else { continue };
            let uploads = receipts.iter().map(|(place, _)| uploads[*place]).collect();
            let section = Section { family, header, sealed, uploads };
            for state in self.states.clone().iter().filter(|it| it.machine.family == family) {
                self.dice.percent(70).then(|| self.count(state, &section));
            }
            self.sections.push(section);
        }
        Some(())
    }

    fn count(&mut self, state: &State, section: &Section) -> Option<()> {
        let uses: Uses = state.machine.call(section.request(state.id))?;
        self.judge.check_uses(&mut self.states[state.id as usize].counted, &section.uploads, uses);
        Some(())
    }

    pub fn count_in(&mut self, state: &State) -> Option<()> {
        let section = self.dice.mostly(&self.sections, |it| it.family == state.machine.family)?;
        self.count(state, &section)
    }

    fn count_anywhere(&mut self) -> Option<()> {
        let state = self.any_state()?;
        self.count_in(&state)
    }

    fn count_in_two_lanes(&mut self) -> Option<()> {
        let section = self.dice.any(&self.sections)?;
        let State { id, machine: Machine { enclave, .. }, .. } = self.state_of(section.family)?;
        let count = || enclave.answer(section.request(id), &mut Answers(|_| Bytes::new()));
        let answers =
            thread::scope(|scope| [(); 2].map(|()| scope.spawn(count)).map(|lane| lane.join().unwrap()));
        let mut both = Vec::from_iter(answers.into_iter().flatten().map(|it| decode::<Uses>(&it).unwrap()));
        both.sort_by_key(|uses| uses.repeats);
        for uses in both {
            self.judge.check_uses(&mut self.states[id as usize].counted, &section.uploads, uses);
        }
        Some(())
    }

    /// Gives one section the slot, key or offer of another.
    fn count_under_another_header(&mut self) -> Option<()> {
        let section = self.dice.any(&self.sections)?;
        let header = self.dice.mostly(&self.sections, |it| it.family == section.family)?.header;
        let state = self.state_of(section.family).filter(|_| header != section.header)?;
        let uses: Option<Uses> = state.machine.call(Section { header, ..section }.request(state.id));
        assert!(uses.is_none(), "a section was counted under another's header");
        self.judge.note(Event::RelabelledSectionRefused);
        Some(())
    }
}

impl Section {
    fn request(&self, state: StateId) -> Request {
        Request::CountSections(state, vec![(self.header, self.sealed.clone())])
    }
}

/// The first second at which today's upload keys have expired.
fn expiry() -> u64 {
    TODAY.slots().end.time() + LONGEST_GRACE_SECONDS
}
