//! An enclave that runs on the test's own thread, and the least that a host must do for it.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    thread,
};

use bytes::Bytes;
use protocol::{
    CheckedJob, Close, Closing, Entry, GroupId, Hash, Header, Job, KeyTerms, PublicKey, ReleaseEntry, Slot,
    Slots, Verdict, encode,
};
use serde::de::DeserializeOwned;

use super::{
    errands::{Answering, Disk, Link},
    world::*,
};
use crate::{
    Enclave, Host, Request,
    api::{
        self, Ask, LOG, NODES, PartName, PartialId, ROOT_VERSION, Refusal, SealingKeyId, Sections, Setup,
        Source, Started, StateId, Uses,
    },
    seal::parse,
    state::Chunk,
};

/// The first shard.
pub const SHARD: GroupId = GroupId(7);
/// The state in which a node counts, unless a test names another.
pub const STATE: StateId = 1;

pub struct Node {
    pub enclave: Enclave,
    pub shard: GroupId,
    /// The shard's upload key for today, and the ledger's entry for that.
    pub key: PublicKey,
    pub key_entry: Hash,
    /// Small at first, so that a few dozen uploads are already sorted through the host.
    pub sort_memory_bytes: usize,
    /// The sealed chunks that checkpoints have written, by name. Its peers share them.
    chunks: Arc<Mutex<BTreeMap<Hash, Bytes>>>,
}

/// A checkpoint, as its host has it.
#[derive(Clone)]
pub struct Stored {
    pub manifest: api::Sealed,
    pub parts: Vec<(PartName, Bytes)>,
}

/// A release's entry, and its sealed numbers.
pub type Draft = (ReleaseEntry, api::Sealed);

/// Starts an enclave with an empty keyring.
pub fn start(world: &World) -> (Enclave, Started) {
    let setup = Setup { group: NODES, keyring: None, chip_endorsements: world.chip_endorsements() };
    Enclave::start(world.hardware(GENUINE), setup).unwrap()
}

/// A world in which `job` is on offer, and a node for each of the `N` shards that collect it.
pub fn collecting<const N: usize>(job: Job) -> (World, [Node; N], Arc<CheckedJob>) {
    let mut world = World::new();
    let nodes = std::array::from_fn(|place| Node::new(&mut world, GroupId(SHARD.0 + place as u32)));
    let job = world.log_job(job);
    world.log_offer(&nodes.each_ref().map(|node| node.key_entry), &[&job]);
    nodes.iter().for_each(|node| node.follow(&world));
    (world, nodes, job)
}

impl Node {
    /// Starts an enclave with an empty [`STATE`], and logs its nonce and a key for today.
    pub fn new(world: &mut World, shard: GroupId) -> Self {
        let (enclave, started) = start(world);
        world.log(Entry::Nonce(started.nonce));
        let (key, key_entry, chunks) = (PublicKey([0; 32]), Hash::default(), Arc::default());
        let mut node = Self { enclave, shard, key, key_entry, sort_memory_bytes: 1024, chunks };
        (node.key, node.key_entry) = node.log_key(world, &[]);
        node.begin(STATE);
        node
    }

    /// Another enclave that serves the same key, from the same disk.
    pub fn with(&self, enclave: Enclave) -> Self {
        Self { enclave, chunks: self.chunks.clone(), ..*self }
    }

    /// Draws a key for today, which its own build and `readers` may read.
    pub fn draw_key(&self, readers: &[Hash]) -> KeyTerms {
        let readers = readers.iter().copied().collect();
        self.ask(Request::GenerateShardKey { shard: self.shard, slots: TODAY.slots(), readers }).unwrap()
    }

    /// The same, and logs it. Returns the key and its entry.
    pub fn log_key(&self, world: &mut World, readers: &[Hash]) -> (PublicKey, Hash) {
        let key = self.draw_key(readers).public;
        (key, world.log(Entry::Key(self.ask(Request::QuoteKey(key)).unwrap())))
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

    /// Opens with every key that it holds.
    pub fn open(&self, first_slot: Slot, uploads: &[Sealed]) -> Result<Sections, Refusal> {
        let uploads = uploads.iter().map(|upload| upload.bytes.clone()).collect();
        let keys = self.enclave.keyring().summary().upload_keys;
        self.ask(Request::OpenSections { keys, first_slot, uploads })
    }

    pub fn sections(&self, uploads: &[Sealed]) -> Vec<(Header, Bytes)> {
        let sections = self.open(slot(0), uploads).unwrap().sections;
        sections.into_iter().map(|section| (section.header, section.sealed.unwrap())).collect()
    }

    pub fn count(&self, state: StateId, sections: &[(Header, Bytes)]) -> Result<Uses, Refusal> {
        self.ask(Request::CountSections(state, sections.to_vec()))
    }

    /// Counts `uploads` in [`STATE`]. Each must open, and get a receipt that says so.
    pub fn save_all(&self, uploads: &[Sealed]) -> Uses {
        let sections = self.open(slot(0), uploads).unwrap().sections;
        let receipts = sections.iter().flat_map(|section| &section.uploads);
        let verdicts = receipts.map(|(place, receipts)| uploads[*place].receipt_key.check(&receipts.saved));
        assert_eq!(Vec::from_iter(verdicts), vec![Some(Verdict::Saved); uploads.len()]);
        let sections = sections.into_iter().map(|section| (section.header, section.sealed.unwrap()));
        self.count(STATE, &Vec::from_iter(sections)).unwrap()
    }

    /// Closes the slots with these `numbers`. A chunk whose name is on the disk is not written again.
    pub fn checkpoint(&self, state: StateId, numbers: &[u32]) -> Result<Stored, Refusal> {
        let (mut names, mut parts) = (Vec::new(), Vec::new());
        let mut storing = Answering(|ask| {
            let mut chunks = self.chunks.lock().unwrap();
            match ask {
                Ask::Listed(listed) => names = listed,
                Ask::Store(part) => {
                    chunks.extend(chunk_name(names[parts.len()]).map(|name| (name, part.clone())));
                    parts.push(part);
                }
                _ => panic!("that is no part of a checkpoint"),
            }
            let on_disk = |name: &PartName| chunks.get(&chunk_name(*name)?).cloned();
            parts.extend(names[parts.len()..].iter().map_while(on_disk));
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

    /// Loads a checkpoint, and shows the state the chunks of ids that are among its parts.
    pub fn load(&self, state: StateId, stored: &Stored) -> Result<(), Refusal> {
        let mut parts = stored.parts.iter().filter(|(name, _)| matches!(name, PartName::Mutable));
        let mut reading =
            Answering(|_| encode(&parts.next().map(|(_, part)| part.clone()).unwrap_or_default()));
        self.enclave.answer(Request::Load(state, Some(stored.root())), &mut reading)?;
        stored.parts.iter().try_for_each(|(name, part)| match name {
            PartName::Ids(name) => self.ask(Request::IndexChunk(state, *name, part.clone())),
            _ => Ok(()),
        })
    }

    /// Closes the slots with these `numbers`, and replaces [`STATE`] by its own checkpoint.
    pub fn reload(&self, numbers: &[u32]) -> Stored {
        let stored = self.checkpoint(STATE, numbers).unwrap();
        self.load(STATE, &stored).unwrap();
        stored
    }

    /// Lets the grace of the slot `number` pass, and logs that `stored` has so many `uploads` for it.
    pub fn log_close(&self, world: &mut World, number: u32, stored: &Stored, uploads: u64) {
        world.pass(number);
        let closing = Closing::Frozen { mark: Hash::of(&stored.root()), uploads };
        world.log(Entry::Close(Close { key: self.key, slots: hour(number), closing }));
        self.follow(world);
    }

    /// Closes the slots with these `numbers` in [`STATE`] and in the ledger, so that it can give their partials.
    pub fn close(&self, world: &mut World, numbers: &[u32]) -> Stored {
        let stored = self.reload(numbers);
        numbers.iter().for_each(|number| self.log_close(world, *number, &stored, 0));
        stored
    }

    /// The counts in [`STATE`] for the first hour's release of `job`: a table, or the contents of each chunk.
    pub fn partial(&self, job: &CheckedJob) -> Vec<Bytes> {
        let id = PartialId { key: self.key, job: job.id(), slots: hour(0) };
        let partial =
            self.enclave.read(STATE, |state| state.partial(id, GENUINE)).unwrap().unwrap().to_bytes();
        if job.is_small() {
            return vec![Bytes::from_owner(partial)];
        }
        let contents = |chunk: Chunk| Bytes::from_owner(chunk.open(&self.chunk(chunk.name)).unwrap());
        parse::<Vec<Chunk>>(&partial).unwrap().into_iter().map(contents).collect()
    }

    /// Drafts a release from its own `state`, and from the partials that `peers` give over RA-TLS.
    pub fn draft_with(
        &self,
        (state, peers): (StateId, &[Node]),
        (job, slots): (&CheckedJob, Slots),
        secret: SealingKeyId,
    ) -> Result<Draft, Refusal> {
        let peer_with = |key| peers.iter().find(|peer| peer.key == key);
        let (mut last_wanted, mut disk) = (None, Disk::default());
        thread::scope(|scope| {
            let mut link = None;
            let mut errands = Answering(|ask| match ask {
                Ask::Connect(id) if last_wanted.replace(id) == Some(id) => encode(&Source::Nowhere),
                Ask::Connect(id) => {
                    let give = Request::GivePartial(STATE, id);
                    link = peer_with(id.key).map(|peer| Link::to(scope, &peer.enclave, give));
                    encode(&if link.is_some() { Source::Peer } else { Source::In(state) })
                }
                Ask::Send(_) | Ask::Receive => link.as_ref().unwrap().carry(ask),
                Ask::Chunk(key, name) => encode(&peer_with(key).unwrap_or(self).chunk(name)),
                Ask::SealingKey => encode(&secret),
                _ => disk.ask_encoded(ask).unwrap().into(),
            });
            let (job, sort_memory_bytes) = (job.id(), self.sort_memory_bytes);
            let prepare = Request::PrepareRelease { state: LOG, job, slots, sort_memory_bytes };
            parse(&self.enclave.answer(prepare, &mut errands)?)
        })
    }

    /// Drafts a release from `state` alone.
    pub fn draft(&self, state: StateId, job: &CheckedJob, slots: Slots) -> Result<Draft, Refusal> {
        self.draft_with((state, &[]), (job, slots), self.secret())
    }

    /// Has the ledger charge a draft. Returns the blob that is then revealed.
    pub fn publish(&self, world: &mut World, (entry, numbers): Draft) -> Bytes {
        world.log(Entry::Release(entry));
        self.follow(world);
        let blob: Bytes = self.ask(Request::Reveal(LOG, entry, numbers)).unwrap();
        world.store(&blob);
        blob
    }

    fn chunk(&self, name: Hash) -> Bytes {
        self.chunks.lock().unwrap()[&name].clone()
    }
}

/// Has the first of `nodes` draft a release from the [`STATE`] of each.
pub fn draft_together(
    nodes: &[Node],
    world: &World,
    job: &CheckedJob,
    slots: Slots,
) -> Result<Draft, Refusal> {
    nodes.iter().for_each(|node| node.follow(world));
    nodes[0].draft_with((STATE, &nodes[1..]), (job, slots), nodes[0].secret())
}

/// The same, and publishes it. Returns what an engineer would be shown.
pub fn release(nodes: &[Node], world: &mut World, job: &CheckedJob, slots: Slots) -> Table {
    let draft = draft_together(nodes, world, job, slots).unwrap();
    nodes[0].publish(world, draft);
    world.released(job, slots).unwrap()
}

impl Stored {
    pub fn root(&self) -> Bytes {
        encode(&(ROOT_VERSION, &self.manifest, "the host's own fields")).into()
    }
}

pub fn chunk_name(part: PartName) -> Option<Hash> {
    match part {
        PartName::Mutable => None,
        PartName::Ids(name) | PartName::Cells(name) => Some(name),
    }
}
