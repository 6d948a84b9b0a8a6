//! An enclave that runs on the test's own thread, and the least that a host must do for it.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use bytes::Bytes;
use protocol::{CheckedJob, Entry, GroupId, Hash, Job, Key, PublicKey, Receipt, Verdict, encode};
use serde::de::DeserializeOwned;

use super::world::*;
use crate::{
    Enclave, Host, Request,
    api::{Ask, Counted, Opened, PartialId, Refusal, SealingKeyId, Setup, Started, StateId, StateSummary},
    seal::parse,
    state::Chunk,
};

/// The one state that each of these enclaves holds.
pub const STATE: StateId = 0;

pub struct Machine {
    pub enclave: Enclave,
    pub group: GroupId,
    pub sealing_key: SealingKeyId,
    /// Its upload key for today, and the ledger's entry for that.
    pub key: PublicKey,
    pub key_entry: Hash,
}

/// A host that only stores a sort's tiles.
#[derive(Default)]
pub struct Disk {
    pub tiles: Rc<RefCell<BTreeMap<usize, Bytes>>>,
}

pub fn start(world: &World, group: GroupId) -> (Enclave, Started) {
    Enclave::start(
        world.hardware(GENUINE),
        Setup { group, keyring: None, chip_endorsements: world.chip_endorsements() },
    )
    .unwrap()
}

impl Machine {
    /// Starts an enclave, and logs its nonce and a key for today.
    pub fn new(world: &mut World, group: GroupId) -> Self {
        let (enclave, started) = start(world, group);
        let sealing_key = enclave.keyring().generate_sealing_key(TODAY);
        let key =
            enclave.keyring().generate_upload_key(group, TODAY.slots(), [GENUINE].into()).unwrap().public;
        let mut machine = Self { enclave, group, sealing_key, key, key_entry: Hash::default() };
        machine.ask::<()>(Request::NewState(STATE));
        world.log(Entry::Nonce(started.nonce));
        machine.key_entry = world.log(Entry::Key(machine.ask::<Key>(Request::QuoteKey(key))));
        machine
    }

    /// A world in which `job` is on offer, and the machine that collects it.
    pub fn collecting(job: Job) -> (World, Self, Arc<CheckedJob>) {
        let mut world = World::new();
        let (machine, job) = (Self::new(&mut world, GroupId(0)), world.log_job(job));
        world.log_offer(&[machine.key_entry], &[&job]);
        machine.follow(&world);
        (world, machine, job)
    }

    /// Makes a request that the enclave must answer.
    pub fn ask<T: DeserializeOwned>(&self, request: Request) -> T {
        self.ask_with(request, &mut Disk::default())
    }

    pub fn ask_with<T: DeserializeOwned>(&self, request: Request, host: &mut dyn Host) -> T {
        parse(&self.enclave.answer(request, host).unwrap()).unwrap()
    }

    pub fn follow(&self, world: &World) {
        let known = self.enclave.read(STATE, |state| state.log.catalog().position().size()).unwrap();
        self.ask::<StateSummary>(Request::Follow(STATE, world.update(known, 3)));
    }

    pub fn open(&self, uploads: &[Sealed]) -> Opened {
        let uploads = uploads.iter().map(|upload| upload.bytes.clone()).collect();
        self.ask(Request::Open {
            state: STATE,
            keys: [self.key].into(),
            sealing_key: self.sealing_key,
            uploads,
        })
    }

    /// Counts `uploads`, which must all be saved.
    pub fn save_all(&self, uploads: &[Sealed]) {
        let Opened { commands, receipt_keys, .. } = self.open(uploads);
        let count = |command| Some(self.ask::<Counted>(Request::Count(STATE, command)).verdicts);
        let verdicts = commands.into_iter().map(count).collect();
        let receipts: Vec<(usize, Receipt)> = self.ask(Request::WriteReceipts { receipt_keys, verdicts });
        let is_saved = |(place, receipt): &&(usize, Receipt)| {
            uploads[*place].receipt_key.check(receipt) == Some(Verdict::Saved)
        };
        assert_eq!(receipts.iter().filter(is_saved).count(), uploads.len());
    }

    /// Lets the first slot's grace pass, closes it and logs that.
    pub fn close_first_slot(&self, world: &mut World) {
        world.pass(0);
        let close =
            || Request::Close { state: STATE, slots: vec![(self.key, slot(0))], forget_before: Some(TODAY) };
        while self.ask::<StateSummary>(close()).has_leftovers {}
        let closing = protocol::Closing::Frozen { mark: Hash(random()), uploads: 0 };
        world.log(Entry::Close(protocol::Close { key: self.key, slots: hour(0), closing }));
        self.follow(world);
    }

    /// The counts for the first hour's release of `job`: a table, or the contents of each chunk.
    pub fn partial(&self, job: &CheckedJob) -> Vec<Bytes> {
        let id = PartialId { key: self.key, job: job.id(), slots: hour(0) };
        let partial =
            self.enclave.read(STATE, |state| state.partial(id, GENUINE)).unwrap().unwrap().to_bytes();
        if job.is_small() {
            return vec![Bytes::from_owner(partial)];
        }
        let contents = |chunk: Chunk| {
            let sealed: Option<Bytes> = self.ask(Request::SealChunk(STATE, chunk.name));
            Bytes::from_owner(chunk.open(&sealed.unwrap()).unwrap())
        };
        parse::<Vec<Chunk>>(&partial).unwrap().into_iter().map(contents).collect()
    }
}

impl Host for Disk {
    fn ask_encoded(&mut self, ask: Ask) -> Result<Bytes, Refusal> {
        let answer = match ask {
            Ask::Room(_) => Some(encode(&())),
            Ask::WriteTile(place, tile) => Some(encode(&drop(self.tiles.borrow_mut().insert(place, tile)))),
            Ask::ReadTile(place) => self.tiles.borrow().get(&place).map(encode),
            _ => None,
        };
        answer.map(Bytes::from).ok_or(Refusal::because("the host has no answer"))
    }
}
