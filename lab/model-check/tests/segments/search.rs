//! Every order of steps for one segment: its writer, a successor, sealers, and disks that forget.
//!
//! A step delivers one call and brings its reply back. Any call may wait for ever, and a few may be delivered without a
//! reply, and then again. A server may restart or forget just before any call. Keepers never catch up, and none is
//! cleared, since that changes stamps and so multiplies the states. The stories and the schedules cover that.
//!
//! Each machine's and server's states are numbered, and the real code runs once for each step from each of them, so that
//! the search itself only looks up numbers. It searches once states that differ only in the order of the servers, and
//! remembers them by 64-bit hashes.

use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, BuildHasherDefault, Hash, Hasher},
    mem::discriminant,
    rc::Rc,
};

use protocol::Slot;
use register::{Change, Keeper, Stored};
use segment::{Appender, Call, Machine, ProcessId, Record, Reply, Request, Seal, Sealer, Segments, Vote};

use crate::parts::*;

const MAX_STORES: usize = 5;
const MAX_ACTORS: usize = 4;

#[derive(Clone, Copy, Debug)]
struct Bounds {
    stores: usize,
    absent: &'static [Server],
    /// How many batches the first writer adds, and then each successor.
    batches: &'static [u64],
    sealers: usize,
    keeper_faults: u8,
    store_faults: u8,
    lost_replies: u8,
}

const PLAIN: Bounds = Bounds {
    stores: 3,
    absent: &[],
    batches: &[1],
    sealers: 1,
    keeper_faults: 0,
    store_faults: 0,
    lost_replies: 0,
};

const FEWEST_NAMED: Bounds = Bounds { absent: &[Server::Store(2), Server::Keeper(3)], ..PLAIN };

#[test]
fn two_keepers_and_two_stores_forget() {
    for bounds in [PLAIN, FEWEST_NAMED] {
        let seen = search(Bounds { keeper_faults: 2, store_faults: 2, ..bounds });
        assert!(seen.copies && seen.excused_shortfall, "{seen:?}");
    }
}

#[test]
fn lost_replies_two_sealers_or_five_stores() {
    let faulty = Bounds { keeper_faults: 1, store_faults: 1, ..PLAIN };
    search(Bounds { lost_replies: 2, ..faulty });
    search(Bounds { sealers: 2, ..faulty });
    search(Bounds { stores: 5, store_faults: 3, ..faulty });
}

#[test]
fn two_batches_overlap() {
    search(Bounds { batches: &[2], store_faults: 1, ..PLAIN });
}

#[test]
fn a_successor_takes_over() {
    search(Bounds { batches: &[1, 1], ..PLAIN });
    search(Bounds { batches: &[2, 1], ..FEWEST_NAMED });
}

#[test]
#[ignore = "it takes minutes: run `make model-check`"]
fn larger_bounds() {
    search(Bounds { keeper_faults: 3, store_faults: 2, ..PLAIN });
    search(Bounds { batches: &[2, 1], keeper_faults: 1, ..FEWEST_NAMED });
    search(Bounds { batches: &[2], keeper_faults: 1, store_faults: 1, ..PLAIN });
    search(Bounds { batches: &[1, 1], keeper_faults: 1, ..PLAIN });
    search(Bounds { batches: &[1, 1], keeper_faults: 1, store_faults: 1, ..FEWEST_NAMED });
}

type Id = u32;
type Map<K, V> = HashMap<K, V, BuildHasherDefault<Mixer>>;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    actors: [Id; MAX_ACTORS],
    /// Each with whether it has ever forgotten anything.
    stores: [(Id, bool); MAX_STORES],
    keepers: [(Id, bool); 4],
    keeper_faults: u8,
    store_faults: u8,
    lost_replies: u8,
}

#[derive(Clone, Copy, Debug)]
#[allow(dead_code, reason = "a failure prints the fields")]
struct Step {
    fault: Option<(Server, Fault)>,
    /// The actor, its call, and whether that is answered.
    delivery: Option<(usize, Id, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Fault {
    Restart,
    /// A keeper's promise, or a store's highest batch.
    ForgetLast,
    ForgetAll,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Actor {
    role: Role,
    /// In order, so that the order in which they were made does not tell states apart.
    calls: Vec<(Server, Id)>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Role {
    /// With the numbers of the uploads that it has yet to append.
    Writer(Box<Appender>, Vec<u64>),
    /// With whether it has turned to the stores.
    Sealer(Box<Sealer>, bool),
    /// A sealer has chosen this, and has nothing more to do. Any such seal may be the one that the ledger takes.
    Sealed(Option<Vote>, bool),
}

/// So that a pass is not empty.
#[derive(Debug, Default)]
struct Seen {
    all_committed_and_sealed: bool,
    copies: bool,
    excused_shortfall: bool,
}

struct Search {
    bounds: Bounds,
    ledger: Segments,
    library: Library,
    actors: Numbered<Actor>,
    stores: Numbered<Store>,
    keepers: Numbered<Keeper>,
    calls: Numbered<Call>,
    replies: Numbered<Reply>,
    /// From a server's state and a call, to its next state and the reply.
    served: Map<(Id, Id), (Id, Id)>,
    heard: Map<(Id, Id, Id), Id>,
    /// For each of the actors' states, the state, call and reply that first led to it.
    origins: Vec<Option<(Id, Id, Id)>>,
    swapped: Map<(Id, Server, Server), Id>,
    struck: Map<(bool, Id, Fault), Id>,
    checked: HashSet<u64, BuildHasherDefault<Mixer>>,
    visited: HashSet<u64, BuildHasherDefault<Mixer>>,
    path: Vec<Step>,
    seen: Seen,
}

fn search(bounds: Bounds) -> Seen {
    let mut library = Library::default();
    let Opened { stores, keepers, stamps, ledger } = Opened::new(bounds.stores, bounds.absent, &mut library);
    let segment = ledger.get(SEGMENT).unwrap().clone();
    let mut search = Search {
        bounds,
        ledger,
        library,
        actors: Numbered::new(),
        stores: Numbered::new(),
        keepers: Numbered::new(),
        calls: Numbered::new(),
        replies: Numbered::new(),
        served: Map::default(),
        heard: Map::default(),
        origins: Vec::new(),
        swapped: Map::default(),
        struck: Map::default(),
        checked: HashSet::default(),
        visited: HashSet::default(),
        path: Vec::new(),
        seen: Seen::default(),
    };
    let writers = (FIRST_WRITER.0..).zip(bounds.batches).map(|(process, batches)| {
        let appender = Appender::new(&segment, ProcessId(process), KEYS.clone(), &stamps);
        Role::Writer(appender.into(), (0..*batches).map(|it| 10 * process + it).collect())
    });
    let sealer = Role::Sealer(Sealer::new(&segment, None, KEYS.clone(), &stamps).into(), false);
    let mut start = State::default();
    for (place, role) in writers.chain(vec![sealer; bounds.sealers]).enumerate() {
        start.actors[place] = search.poll(Actor { role, calls: Vec::new() }, None);
    }
    start.stores.iter_mut().zip(stores).for_each(|(id, store)| id.0 = search.stores.number(store));
    start.keepers.iter_mut().zip(keepers).for_each(|(id, keeper)| id.0 = search.keepers.number(keeper));
    search.visit(start);
    println!(
        "{bounds:?}: {} states, of {} machines' states",
        search.visited.len(),
        search.actors.values.len()
    );
    assert!(search.seen.all_committed_and_sealed);
    search.seen
}

impl Search {
    fn visit(&mut self, state: State) {
        let key = fingerprint(self.sorted(state));
        if !self.visited.insert(key) {
            return;
        }
        if let Err(broken) = self.check(&state) {
            for step in &self.path {
                let call = step.delivery.map(|(_, call, _)| &self.calls.get(call).request);
                println!("{step:?}: {:?} {:.120}", call.map(server_of), format!("{call:?}"));
            }
            panic!("{broken}, within {:?}", self.bounds);
        }
        for (step, after) in self.steps(state) {
            self.path.push(step);
            self.visit(after);
            self.path.pop();
        }
    }

    fn check(&mut self, state: &State) -> Result<(), &'static str> {
        let actors = || self.actor_places().map(|place| self.actors.get(state.actors[place]));
        if actors().any(|actor| matches!(actor.role, Role::Sealer(..)) && actor.calls.is_empty()) {
            return Err("a sealer is stuck");
        }
        let few_stores = state.stores.iter().filter(|it| it.1).count() <= self.bounds.stores / 2;
        let few_keepers = state.keepers.iter().filter(|it| it.1).count() <= 1;
        let is_sealed = actors().any(|actor| matches!(actor.role, Role::Sealed(..)));
        if !is_sealed
            || !self.checked.insert(fingerprint((state.actors, state.stores, few_stores, few_keepers)))
        {
            return Ok(());
        }
        let roles =
            Vec::from_iter(self.actor_places().map(|place| &self.actors.get(state.actors[place]).role));
        let committed = Vec::from_iter(roles.iter().filter_map(|role| match role {
            Role::Writer(appender, _) => appender.committed(),
            _ => None,
        }));
        for role in roles {
            let &Role::Sealed(seal, has_asked_stores) = role else { continue };
            let chain = Vec::from_iter(self.library.chain(seal));
            let stores =
                Vec::from_iter(state.stores[..self.bounds.stores].iter().map(|id| self.stores.get(id.0)));
            if few_stores
                && (seal.is_none() || chain.iter().any(|it| !stores.iter().any(|store| store.has(it))))
            {
                return Err("a segment is lost, though most stores are good");
            }
            for tip in committed.iter().filter(|tip| chain.iter().all(|batch| batch.tip() != **tip)) {
                if few_stores || few_keepers || !has_asked_stores {
                    return Err("a seal lacks an acknowledged batch");
                }
                self.seen.excused_shortfall = true;
                let mut ledger = self.ledger.clone();
                ledger.apply(&Record::Mark(SEGMENT, *tip), Slot(0));
                ledger.apply(&Record::Seal(SEGMENT, seal), Slot(0));
                if !matches!(ledger.get(SEGMENT).unwrap().seal(), Some(Seal::Lost(_))) {
                    return Err("a seal lacks a marked batch, and is not called lost");
                }
            }
            self.seen.all_committed_and_sealed |= committed.len() == self.bounds.batches.len();
        }
        Ok(())
    }

    fn actor_places(&self) -> std::ops::Range<usize> {
        0..self.bounds.batches.len() + self.bounds.sealers
    }

    fn steps(&mut self, state: State) -> Vec<(Step, State)> {
        let (mut steps, mut is_sealed) = (Vec::new(), false);
        for place in self.actor_places() {
            let actor = self.actors.get(state.actors[place]).clone();
            is_sealed |= matches!(actor.role, Role::Sealed(..));
            for &(server, call) in &actor.calls {
                for (fault, mut after) in [(None, state)].into_iter().chain(self.faults(state, server)) {
                    let reply;
                    (after.server(server).0, reply) = self.serve(server, after.server(server).0, call);
                    if state.lost_replies < self.bounds.lost_replies && after != state {
                        let after = State { lost_replies: state.lost_replies + 1, ..after };
                        steps.push((Step { fault, delivery: Some((place, call, false)) }, after));
                    }
                    after.actors[place] = self.hear(state.actors[place], call, reply);
                    steps.push((Step { fault, delivery: Some((place, call, true)) }, after));
                }
            }
        }
        for store in (0..self.bounds.stores).filter(|_| is_sealed) {
            let faults = self.faults(state, Server::Store(store));
            steps.extend(faults.into_iter().map(|(fault, after)| (Step { fault, delivery: None }, after)));
        }
        steps
    }

    fn faults(&mut self, mut state: State, server: Server) -> Vec<(Option<(Server, Fault)>, State)> {
        let is_keeper = matches!(server, Server::Keeper(_));
        *if is_keeper { &mut state.keeper_faults } else { &mut state.store_faults } += 1;
        if state.keeper_faults > self.bounds.keeper_faults || state.store_faults > self.bounds.store_faults {
            return Vec::new();
        }
        let (before, had_forgotten) = *state.server(server);
        let whole = self.strike(is_keeper, before, Fault::Restart);
        let struck = |fault| {
            let (id, mut after) = (self.strike(is_keeper, before, fault), state);
            *after.server(server) = (id, had_forgotten || id != whole);
            (id != before).then_some((Some((server, fault)), after))
        };
        [Fault::Restart, Fault::ForgetLast, Fault::ForgetAll].into_iter().filter_map(struck).collect()
    }

    /// The same state with the named servers in a usual order. To miss that order only costs time.
    fn sorted(&mut self, mut state: State) -> State {
        let stores = (1..self.bounds.stores).map(|it| (Server::Store(it - 1), Server::Store(it)));
        let pairs = stores.chain((1..4).map(|it| (Server::Keeper(it - 1), Server::Keeper(it))));
        let (absent, mut before) = (self.bounds.absent, None);
        while before.replace(state) != Some(state) {
            for (a, b) in pairs.clone().filter(|(a, b)| !absent.contains(a) && !absent.contains(b)) {
                let (first, second, mut other) = (*state.server(a), *state.server(b), state);
                if first >= second {
                    (*other.server(a), *other.server(b)) = (second, first);
                    self.actor_places().for_each(|it| other.actors[it] = self.swap(state.actors[it], a, b));
                    state = if first > second || other.actors < state.actors { other } else { state };
                }
            }
        }
        state
    }

    /// The state that an actor would be in if `a` had said all that `b` did, and the reverse.
    fn swap(&mut self, id: Id, a: Server, b: Server) -> Id {
        let Some((parent, call, reply)) = self.origins[id as usize] else { return id };
        if let Some(swapped) = self.swapped.get(&(id, a, b)) {
            return *swapped;
        }
        let (parent, request) = (self.swap(parent, a, b), self.calls.get(call).request.clone());
        let server = [(a, b), (b, a)].into_iter().find(|it| it.0 == server_of(&request));
        let server = server.map_or(server_of(&request), |it| it.1);
        let is_alike = |call: Id| match (&self.calls.get(call).request, &request) {
            (Request::Put(_, ours, ..), Request::Put(_, theirs, ..)) => ours == theirs,
            (Request::Get(_, ours), Request::Get(_, theirs)) => ours == theirs,
            (Request::Keeper(ours), Request::Keeper(theirs)) => ours.request == theirs.request,
            (ours, theirs) => discriminant(ours) == discriminant(theirs),
        };
        let call = self.actors.get(parent).calls.iter().find(|it| it.0 == server && is_alike(it.1));
        let swapped = self.hear(parent, call.expect("the code treats all servers of a kind alike").1, reply);
        *self.swapped.entry((id, a, b)).or_insert(swapped)
    }

    fn strike(&mut self, is_keeper: bool, id: Id, fault: Fault) -> Id {
        *self.struck.entry((is_keeper, id, fault)).or_insert_with(|| {
            if is_keeper {
                let (keeper, mut disk) = (self.keepers.get(id).clone(), Stored::default());
                let survives = |change: &Change| match change {
                    Change::Promise(..) => fault == Fault::Restart,
                    _ => fault != Fault::ForgetAll,
                };
                assert!(
                    keeper.stored().snapshot().into_iter().filter(survives).all(|change| disk.apply(change))
                );
                return self.keepers.number(restarted(&keeper, disk));
            }
            let mut store = Store::clone(self.stores.get(id));
            match fault {
                Fault::Restart => {}
                Fault::ForgetLast => _ = store.0.pop_last(),
                Fault::ForgetAll => store.0.clear(),
            }
            self.stores.number(store)
        })
    }

    fn serve(&mut self, server: Server, id: Id, call: Id) -> (Id, Id) {
        *self.served.entry((id, call)).or_insert_with(|| {
            let request = &self.calls.get(call).request;
            if matches!(server, Server::Keeper(_)) {
                let mut keeper = Keeper::clone(self.keepers.get(id));
                let reply = ask_keeper(&mut keeper, request);
                (self.keepers.number(keeper), self.replies.number(reply))
            } else {
                let mut store = Store::clone(self.stores.get(id));
                let reply = store.serve(request);
                (self.stores.number(store), self.replies.number(reply))
            }
        })
    }

    fn hear(&mut self, id: Id, call: Id, reply: Id) -> Id {
        if let Some(next) = self.heard.get(&(id, call, reply)) {
            return *next;
        }
        let mut actor = Actor::clone(self.actors.get(id));
        actor.calls.remove(actor.calls.iter().position(|it| it.1 == call).unwrap());
        let (made, given) = (Call::clone(self.calls.get(call)), Some(Reply::clone(self.replies.get(reply))));
        match &mut actor.role {
            Role::Writer(appender, _) => appender.on_reply(made, given),
            Role::Sealer(sealer, _) => sealer.on_reply(made, given),
            Role::Sealed(..) => {}
        }
        let next = self.poll(actor, Some((id, call, reply)));
        *self.heard.entry((id, call, reply)).or_insert(next)
    }

    fn poll(&mut self, mut actor: Actor, origin: Option<(Id, Id, Id)>) -> Id {
        let new = match &mut actor.role {
            Role::Writer(appender, uploads) => {
                uploads.retain(|number| appender.append(upload(Slot(0), *number)).is_err());
                calls(&mut **appender)
            }
            // So it may go on without any unheard keeper, whose answer may still come.
            Role::Sealer(sealer, _) => calls_or_timeouts(&mut **sealer, |_| false),
            Role::Sealed(..) => Vec::new(),
        };
        for call in new {
            self.library.note(&call.request);
            match (&call.request, &mut actor.role) {
                (Request::Log(Record::Seal(_, tip)), Role::Sealer(_, has_asked_stores)) => {
                    actor.role = Role::Sealed(*tip, *has_asked_stores);
                    continue;
                }
                (Request::List(..), Role::Sealer(_, has_asked_stores)) => *has_asked_stores = true,
                (Request::Put(..), Role::Sealer(..)) => self.seen.copies = true,
                _ => {}
            }
            actor.calls.push((server_of(&call.request), self.calls.number(call)));
        }
        // A request for a promise that nobody waits for could only make a keeper refuse a vote, which is as if that
        // vote were never delivered.
        actor.calls.retain(|(_, call)| match (&actor.role, &self.calls.get(*call).request) {
            (Role::Sealed(..), _) | (Role::Sealer(_, true), Request::Keeper(_)) => false,
            (_, Request::Keeper(call))
                if matches!(call.request, register::Request::ReadAnew(_) | register::Request::Lineage) =>
            {
                false
            }
            (_, Request::Ask(_, request)) => **request != register::Request::Lineage,
            (Role::Writer(appender, _), Request::Keeper(call)) if appender.is_ready() => {
                matches!(call.request, register::Request::Vote(..))
            }
            _ => true,
        });
        actor.calls.sort();
        actor.calls.dedup();
        let id = self.actors.number(actor);
        self.origins.resize(self.actors.values.len(), origin);
        id
    }
}

impl State {
    fn server(&mut self, server: Server) -> &mut (Id, bool) {
        match server {
            Server::Store(store) => &mut self.stores[store],
            Server::Keeper(seat) => &mut self.keepers[seat],
            Server::Ledger => panic!("the ledger is not searched"),
        }
    }
}

/// Gives equal values one number.
struct Numbered<T> {
    values: Vec<Rc<T>>,
    numbers: Map<Rc<T>, Id>,
}

impl<T: Eq + Hash> Numbered<T> {
    fn new() -> Self {
        Self { values: Vec::new(), numbers: Map::default() }
    }

    fn number(&mut self, value: T) -> Id {
        *self.numbers.entry(Rc::new(value)).or_insert_with_key(|value| {
            self.values.push(value.clone());
            self.values.len() as Id - 1
        })
    }

    fn get(&self, id: Id) -> &Rc<T> {
        &self.values[id as usize]
    }
}

fn fingerprint(value: impl Hash) -> u64 {
    BuildHasherDefault::<Mixer>::new().hash_one(value)
}

/// Several times faster than the standard library's hash, which is made to withstand attackers.
#[derive(Default)]
struct Mixer(u64);

impl Hasher for Mixer {
    fn write(&mut self, bytes: &[u8]) {
        for chunk in bytes.chunks(8) {
            let word = chunk.iter().fold(0, |word, byte| word << 8 | u64::from(*byte));
            let product = u128::from(self.0 ^ word ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
            self.0 = (product >> 64) as u64 ^ product as u64;
        }
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
