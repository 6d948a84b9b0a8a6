//! Carrying partial aggregates: to a group that prepares a release, or to a test that speaks for some build.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, Read, Write},
};

use aggregator::{
    Request,
    api::{Ask, PartialId, Sealed, Source},
};
use attest::{Peers, RaTls};
use bytes::Bytes;
use enclave_host::preparing::Due;
use enclave_host::{Call, Step};
use protocol::{Hash, ReleaseEntry, encode};
use rustls::{ClientConnection, Stream};

use super::{broken_chip::Chunk, group::Group, world::World};
use crate::state::{Command, Piece, role_of_cells};

/// Small, so that every draft has several pieces.
const PIECE_BYTES: usize = 64;
/// Small, so that a few dozen uploads are already sorted through the host.
const SORT_MEMORY_BYTES: usize = 1024;

/// Why a partial aggregate was not given.
#[derive(Debug, PartialEq)]
pub enum Withheld {
    /// The host does not hold it whole. A dishonest host could ask its enclave anyway.
    ByHost,
    /// The enclave refused, in these words.
    ByEnclave(String),
}

/// A connection to an enclave that has been asked to give a partial aggregate.
struct Link {
    call: Call,
    unsent: Vec<u8>,
    unread: VecDeque<u8>,
}

impl Group {
    /// The counts of the partial `id` as they are sent to the build `asker`: a table, or the contents of each chunk.
    pub fn partial(&self, world: &World, id: PartialId, asker: Hash) -> Result<Vec<Bytes>, Withheld> {
        self.state.holder_of_partial(id).ok_or(Withheld::ByHost)?;
        self.partial_from_enclave(world, id, asker)
    }

    /// The same, through a host that withholds nothing.
    pub fn partial_from_enclave(
        &self,
        world: &World,
        id: PartialId,
        asker: Hash,
    ) -> Result<Vec<Bytes>, Withheld> {
        let (trust, endorsements) = (self.context.trust.clone(), encode(&world.chip_endorsements()));
        let tls = RaTls::new(&world.hardware(asker), trust, endorsements, Peers::AnyBuild).unwrap();
        let mut connection = ClientConnection::new(tls.client(), "enclave".try_into().unwrap()).unwrap();
        let mut link = Link::to(self, id);
        let mut stream = Stream::new(&mut connection, &mut link);
        let mut label_and_length = [0; 32 + 8];
        stream.read_exact(&mut label_and_length).map_err(|why| Withheld::ByEnclave(why.to_string()))?;
        let mut partial = vec![0; usize::from_le_bytes(*label_and_length.last_chunk().unwrap())];
        stream.read_exact(&mut partial).unwrap();
        if self.state.catalog().jobs()[&id.job].job.is_small() {
            return Ok(vec![partial.into()]);
        }
        let chunks: Vec<Chunk> = postcard::from_bytes(&partial).unwrap();
        Ok(chunks.iter().map(|chunk| chunk.open(&self.sealed_chunk(chunk.name))).collect())
    }

    /// The commands that store a new draft of `due`. The host routes each key's group to one of `groups`.
    pub fn draft(&self, due: &Due, groups: &[Group]) -> io::Result<Vec<Command>> {
        let holder = |public| {
            let key = due.keys.iter().find(|key| key.public == public).unwrap();
            [self].into_iter().chain(groups).find(|group| group.id == key.group)
        };
        let cell_bytes = self.state.remembered_ids() * due.job.stored_bytes();
        let mut call = self.context.enclave.begin(Request::PrepareRelease {
            state: due.state,
            job: due.job.id(),
            slots: due.slots,
            sort_memory_bytes: SORT_MEMORY_BYTES.max(cell_bytes / 4),
        })?;
        let (mut tried, mut link, mut tiles) = (None, None, BTreeMap::new());
        let mut has_room = false;
        loop {
            match call.next_blocking()? {
                Step::Done(prepared) => return Ok(pieces(prepared)),
                Step::Ask(Ask::Connect(id)) => {
                    let is_first_try = tried.replace(id) != Some(id);
                    let holds = |group: &&Group| is_first_try && group.state.holder_of_partial(id).is_some();
                    call.answer(&match holder(id.key).filter(holds) {
                        None => Source::Nowhere,
                        Some(group) if group.id == self.id => Source::Here,
                        Some(group) => {
                            link = Some(Link::to(group, id));
                            Source::Peer
                        }
                    })
                }
                Step::Ask(Ask::Send(records)) => call.answer(&link.as_mut().unwrap().write_all(&records)?),
                Step::Ask(Ask::Receive) => {
                    let mut records = vec![0; 1 << 16];
                    let length = link.as_mut().unwrap().read(&mut records)?;
                    call.answer(&&records[..length])
                }
                Step::Ask(Ask::Chunk(key, name)) => call.answer(&holder(key).unwrap().sealed_chunk(name)),
                Step::Ask(Ask::Room(bytes)) => {
                    has_room = bytes > 0;
                    call.answer(&())
                }
                Step::Ask(Ask::WriteTile(place, tile)) => {
                    assert!(has_room, "a sort wrote to the disk without asking for room");
                    call.answer(&drop(tiles.insert(place, tile)))
                }
                Step::Ask(Ask::ReadTile(place)) => call.answer(&tiles[&place]),
                Step::Ask(Ask::SealingKey) => call.answer(&self.state.sealing_key().unwrap()),
                Step::Ask(_) => panic!("that is no part of preparing a release"),
            }?;
        }
    }

    fn sealed_chunk(&self, name: Hash) -> Bytes {
        let in_memory = || self.ask(Request::SealChunk(self.state.enclave_state().unwrap(), name));
        self.disk.get(&role_of_cells(name)).cloned().or_else(in_memory).unwrap()
    }
}

fn pieces((entry, Sealed { key: sealing_key, bytes }): (ReleaseEntry, Sealed)) -> Vec<Command> {
    let of = bytes.len().div_ceil(PIECE_BYTES);
    let piece = |(number, piece)| Piece { entry, sealing_key, number, of, bytes: bytes.slice_ref(piece) };
    bytes.chunks(PIECE_BYTES).enumerate().map(piece).map(Command::Draft).collect()
}

impl Link {
    fn to(group: &Group, id: PartialId) -> Self {
        let call =
            group.context.enclave.begin(Request::GivePartial(group.state.enclave_state().unwrap(), id));
        Self { call: call.unwrap(), unsent: Vec::new(), unread: VecDeque::new() }
    }
}

impl Read for Link {
    /// Runs the enclave until it has sent something. Its refusal is the error.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() {
            match self.call.next_blocking()? {
                Step::Ask(Ask::Receive) => self.call.answer(&std::mem::take(&mut self.unsent))?,
                Step::Ask(Ask::Send(records)) => self.call.answer(&self.unread.extend(records))?,
                Step::Ask(_) => panic!("that is no part of giving a partial"),
                Step::Done(()) => break,
            }
        }
        self.unread.read(buffer)
    }
}

impl Write for Link {
    fn write(&mut self, records: &[u8]) -> io::Result<usize> {
        self.unsent.write(records)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
