//! A node's enclave that runs on the test's own thread, and the least that a host must do for it.

use bytes::Bytes;
use protocol::{
    CheckedJob, Close, Closing, Entry, GroupId, Hash, Header, PublicKey, ReleaseEntry, Slot, Slots, encode,
};
use serde::de::DeserializeOwned;

use super::{
    errands::{Answering, SORT_MEMORY_BYTES},
    machine::{Disk, start},
    world::*,
};
use crate::{
    Enclave, Host, Request,
    api::{
        self, Ask, LOG, NODES, PartName, ROOT_VERSION, Refusal, SealingKeyId, Sections, Source, StateId, Uses,
    },
    seal::parse,
};

pub const SHARD: GroupId = GroupId(7);

pub struct Node {
    pub enclave: Enclave,
    /// The shard's upload key for today, and the ledger's entry for that.
    pub key: PublicKey,
    pub key_entry: Hash,
}

/// A checkpoint, as its host has it.
#[derive(Clone)]
pub struct Stored {
    pub manifest: api::Sealed,
    pub parts: Vec<(PartName, Bytes)>,
}

impl Node {
    /// Starts an enclave, and logs its nonce and a key for today.
    pub fn new(world: &mut World) -> Self {
        let (enclave, started) = start(world, NODES);
        let key =
            enclave.keyring().generate_shard_key(SHARD, TODAY.slots(), [GENUINE].into()).unwrap().public;
        let mut node = Self { enclave, key, key_entry: Hash::default() };
        world.log(Entry::Nonce(started.nonce));
        node.key_entry = world.log(Entry::Key(node.ask(Request::QuoteKey(key)).unwrap()));
        node
    }

    pub fn ask<T: DeserializeOwned>(&self, request: Request) -> Result<T, Refusal> {
        parse(&self.enclave.answer(request, &mut Disk::default())?)
    }

    pub fn follow(&self, world: &World) {
        let known = self.enclave.log.catalog().position().size();
        self.ask(Request::FollowLog(world.update(known, 3))).unwrap()
    }

    pub fn secret(&self) -> SealingKeyId {
        SealingKeyId::of_checkpoints(&self.key, TODAY)
    }

    pub fn open(&self, first_slot: Slot, uploads: &[Sealed]) -> Result<Sections, Refusal> {
        let uploads = uploads.iter().map(|upload| upload.bytes.clone()).collect();
        self.ask(Request::OpenSections { keys: [self.key].into(), first_slot, uploads })
    }

    pub fn sections(&self, uploads: &[Sealed]) -> Vec<(Header, Bytes)> {
        let sections = self.open(slot(0), uploads).unwrap().sections;
        sections.into_iter().map(|section| (section.header, section.sealed.unwrap())).collect()
    }

    pub fn count(&self, state: StateId, sections: &[(Header, Bytes)]) -> Result<Uses, Refusal> {
        self.ask(Request::CountSections(state, sections.to_vec()))
    }

    /// Closes the slots with these `numbers`.
    pub fn checkpoint(&self, state: StateId, numbers: &[u32]) -> Result<Stored, Refusal> {
        let (mut names, mut parts) = (Vec::new(), Vec::new());
        let mut storing = Answering(|ask| {
            match ask {
                Ask::Listed(listed) => names = listed,
                Ask::Store(part) => parts.push(part),
                _ => panic!("that is no part of a checkpoint"),
            }
            encode(&parts.len())
        });
        let close = numbers.iter().map(|number| (self.key, slot(*number))).collect();
        let request = Request::Checkpoint { state, secret: self.secret(), close };
        let manifest = parse(&self.enclave.answer(request, &mut storing)?)?;
        Ok(Stored { manifest, parts: names.into_iter().zip(parts).collect() })
    }

    pub fn begin(&self, state: StateId) {
        self.ask(Request::Load(state, None)).unwrap()
    }

    pub fn load(&self, state: StateId, stored: &Stored) -> Result<(), Refusal> {
        let mut parts = stored.parts.iter().filter(|(name, _)| matches!(name, PartName::Mutable));
        let mut reading =
            Answering(|_| encode(&parts.next().map(|(_, part)| part.clone()).unwrap_or_default()));
        self.enclave.answer(Request::Load(state, Some(stored.root())), &mut reading).map(drop)
    }

    /// Drafts a release from `state`, whose chunks are among those that are `stored`.
    pub fn draft(
        &self,
        (state, stored): (StateId, &Stored),
        (job, slots): (&CheckedJob, Slots),
        secret: SealingKeyId,
    ) -> Result<(ReleaseEntry, api::Sealed), Refusal> {
        let (mut source, mut disk) = (Some(Source::In(state)), Disk::default());
        let mut errands = Answering(|ask| match ask {
            Ask::Connect(_) => encode(&source.take().unwrap_or(Source::Nowhere)),
            Ask::Chunk(_, wanted) => {
                let is_it = |(name, _): &&(_, _)| matches!(name, PartName::Cells(name) if *name == wanted);
                encode(&stored.parts.iter().find(is_it).unwrap().1)
            }
            Ask::SealingKey => encode(&secret),
            _ => disk.ask_encoded(ask).unwrap().into(),
        });
        self.enclave.prepare_release(LOG, job.id(), slots, SORT_MEMORY_BYTES, &mut errands)
    }

    /// Has the ledger charge a draft, and reveals it.
    pub fn publish(&self, world: &mut World, (entry, numbers): (ReleaseEntry, api::Sealed)) {
        world.log(Entry::Release(entry));
        self.follow(world);
        world.store(&self.ask::<Bytes>(Request::Reveal(LOG, entry, numbers)).unwrap());
    }

    /// Lets the grace of the slot `number` pass, and logs that `stored` has so many `uploads` for it.
    pub fn log_close(&self, world: &mut World, number: u32, stored: &Stored, uploads: u64) {
        world.pass(number);
        let closing = Closing::Frozen { mark: Hash::of(&stored.root()), uploads };
        world.log(Entry::Close(Close { key: self.key, slots: hour(number), closing }));
        self.follow(world);
    }
}

impl Stored {
    pub fn root(&self) -> Bytes {
        encode(&(ROOT_VERSION, &self.manifest, "the host's own fields")).into()
    }
}
