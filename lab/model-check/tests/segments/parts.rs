//! Stores and keepers in memory, and what all these tests do with them.

use std::{
    collections::{BTreeMap, HashMap},
    iter,
    sync::LazyLock,
};

use bytes::Bytes;
use protocol::{Hash, Header, PublicKey, Slot};
use register::{
    Answer, Keeper, Keys, Machine as _, Outcome, Owner, Scheme, Seats, Signature, Stamp, Status, Stored,
    Summary,
};
use segment::{
    Batch, BatchName, Call, Machine, NodeId, Opener, Placement, ProcessId, Record, Reply, Request, Section,
    SegmentId, Segments, Vote,
};

pub const SEGMENT: SegmentId = SegmentId { first_slot: Slot(0), nonce: [1; 16] };
pub const FIRST_WRITER: ProcessId = ProcessId(1);
pub static KEYS: LazyLock<Keys> = LazyLock::new(|| Keys::with_scheme(Unsigned));

/// Nobody lies here, and real signatures would take most of the time.
struct Unsigned;

impl Scheme for Unsigned {
    fn sign(&self, _: Owner, _: &[u8]) -> Signature {
        Signature::default()
    }

    fn verify(&self, _: Owner, _: &[u8], _: &Signature) -> bool {
        true
    }
}

/// Who serves a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Server {
    Store(usize),
    Keeper(usize),
    Ledger,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store(pub BTreeMap<BatchName, Bytes>);

/// Every batch that was ever made, whether or not a store still has it.
#[derive(Default)]
pub struct Library(HashMap<Vote, Batch>);

/// One segment that has just been opened.
pub struct Opened {
    pub stores: Vec<Store>,
    pub keepers: Vec<Keeper>,
    pub stamps: Vec<Option<Stamp>>,
    pub ledger: Segments,
}

pub fn server_of(request: &Request) -> Server {
    match request {
        Request::Put(store, ..) | Request::Get(store, _) | Request::List(store, _) => {
            Server::Store(store.0 as usize)
        }
        Request::Ask(seat, _) => Server::Keeper(*seat),
        Request::Keeper(call) => Server::Keeper(call.seat),
        Request::Log(_) => Server::Ledger,
    }
}

pub fn calls(machine: &mut impl Machine) -> Vec<Call> {
    iter::from_fn(|| machine.next_call()).collect()
}

/// The same, but a sealer's first call to each unheard keeper that is not `reached` times out at once. Its retry is given in its place.
pub fn calls_or_timeouts(machine: &mut impl Machine, is_reached: impl Fn(Server) -> bool) -> Vec<Call> {
    let mut made = Vec::new();
    while let Some(call) = machine.next_call() {
        match call.request {
            Request::Ask(seat, _) if !call.is_retry && !is_reached(Server::Keeper(seat)) => {
                machine.on_reply(call, None)
            }
            _ => made.push(call),
        }
    }
    made
}

pub fn placement(node: usize, stores: usize) -> Placement {
    Placement {
        node: NodeId(node as u32),
        stores: (0..stores as u32).map(NodeId).collect(),
        seats: Seats::Four,
    }
}

/// One upload, which is known by its `number`.
pub fn upload(slot: Slot, number: u64) -> Vec<Section> {
    let header = Header { offer: Hash::default(), key: PublicKey([0; 32]), slot };
    vec![Section { header, digests: Vec::new(), sealed: number.to_le_bytes().to_vec().into() }]
}

pub fn ask_keeper(keeper: &mut Keeper, request: &Request) -> Reply {
    ask_descendant(keeper, &register::Ancestry::default(), request)
}

pub fn ask_descendant(keeper: &mut Keeper, ancestry: &register::Ancestry, request: &Request) -> Reply {
    let answer = ancestry.handle(
        keeper,
        match request {
            Request::Ask(_, request) => (**request).clone(),
            Request::Keeper(call) => call.request.clone(),
            _ => panic!("{request:?} is not for a keeper"),
        },
    );
    keeper.take_changes();
    Reply::Keeper(answer.into())
}

/// A keeper whose peers had nothing to give it, which is the worst that catching up can do.
pub fn started_keeper(seat: usize, process: ProcessId, disk: Stored) -> Keeper {
    let mut keeper = Keeper::start(Seats::Four, seat, KEYS.clone(), process, disk);
    while let Some(call) = keeper.next_call() {
        let nothing = Summary { status: Status::Ready, horizons: Vec::new(), registers: Vec::new() };
        keeper.on_answer(call, Some(Answer { stamp: Stamp::default(), outcome: Outcome::Summary(nothing) }));
    }
    keeper.take_changes();
    keeper
}

/// Keepers that are made by [`Opened`] and by this do not differ by seat, which only matters to catching up.
pub fn restarted(keeper: &Keeper, disk: Stored) -> Keeper {
    let process = keeper.clone().handle(register::Request::Hello).stamp.process;
    started_keeper(0, ProcessId(process.0 + 1), disk)
}

impl Store {
    pub fn serve(&mut self, request: &Request) -> Reply {
        match request {
            Request::Put(_, name, bytes, _) => {
                assert_eq!(self.0.entry(*name).or_insert(bytes.clone()), bytes, "one name has two batches");
                Reply::Done
            }
            Request::Get(_, name) => Reply::Got(self.0.get(name).cloned()),
            Request::List(_, segment) => {
                let names = self.0.keys().filter(|name| name.segment == *segment);
                Reply::Listed(names.map(|name| (name.ballot, name.index)).collect())
            }
            _ => panic!("{request:?} is not for a store"),
        }
    }

    pub fn has(&self, batch: &Batch) -> bool {
        self.0.get(&batch.name()) == Some(batch.bytes())
    }
}

impl Library {
    pub fn note(&mut self, request: &Request) {
        if let Request::Put(_, _, bytes, _) = request
            && let Ok(batch) = Batch::decode(bytes.clone())
        {
            self.0.insert(batch.tip(), batch);
        }
    }

    /// From `tip` back to the first batch.
    pub fn chain(&self, tip: Option<Vote>) -> impl Iterator<Item = &Batch> {
        let batch = |tip: Option<Vote>| tip.map(|tip| self.0.get(&tip).expect("a tip names a batch"));
        iter::successors(batch(tip), move |later| batch(later.previous()))
    }
}

impl Opened {
    /// Those who are `absent` do not answer the opener, and so are not named.
    pub fn new(stores: usize, absent: &[Server], library: &mut Library) -> Self {
        let mut opener = Opener::new(placement(0, stores), SEGMENT, FIRST_WRITER);
        let mut stores = vec![Store::default(); stores];
        let mut keepers = vec![started_keeper(0, ProcessId(0), Stored::default()); 4];
        let mut ledger = Segments::default();
        for call in calls(&mut opener) {
            library.note(&call.request);
            let reply = match server_of(&call.request) {
                server if absent.contains(&server) => None,
                Server::Store(store) => Some(stores[store].serve(&call.request)),
                Server::Keeper(seat) => Some(ask_keeper(&mut keepers[seat], &call.request)),
                Server::Ledger => panic!("nobody has answered yet"),
            };
            opener.on_reply(call, reply);
        }
        let [Call { request: Request::Log(open @ Record::Open(_)), .. }] = &calls(&mut opener)[..] else {
            panic!("all have answered or failed, so it logs");
        };
        assert!(ledger.apply(open, Slot(0)));
        Self { stores, keepers, stamps: opener.stamps().to_vec(), ledger }
    }
}
