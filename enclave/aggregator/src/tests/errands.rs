//! What a host does for its enclave during a snapshot and a release.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::mpsc::{Receiver, Sender, channel},
    thread,
};

use bytes::Bytes;
use protocol::{CheckedJob, Hash, ReleaseEntry, encode};

use super::{
    machine::{Disk, Machine, STATE},
    world::{World, hour},
};
use crate::{
    Host, Request,
    api::{Ask, PartName, PartialId, Refusal, Sealed, Source, StateSummary},
};

/// Small, so that a few dozen uploads are already sorted through the host.
pub const SORT_MEMORY_BYTES: usize = 1024;

/// The sealed chunks that snapshots have written, by name.
#[derive(Default)]
pub struct Store(BTreeMap<Hash, Bytes>);

/// A host that answers as a function says.
pub struct Answering<F>(pub F);

/// One end of a connection between two enclaves.
struct Link(Sender<Bytes>, Receiver<Bytes>);

impl Store {
    /// Replaces the state of `machine` by its own snapshot. It must not have been given chunks by an earlier one.
    pub fn snapshot_and_restore(&mut self, machine: &Machine, world: &World) {
        let (mut names, mut parts) = (Vec::new(), Vec::new());
        let mut storing = Answering(|ask| {
            match ask {
                Ask::Listed(listed) => names = listed,
                Ask::Store(part) => parts.push(part),
                _ => panic!("that is no part of a snapshot"),
            }
            encode(&parts.len())
        });
        let manifest = machine.ask_with(Request::Snapshot(STATE, machine.sealing_key), &mut storing);

        let (mut mutable, mut ids) = (VecDeque::new(), Vec::new());
        for (name, part) in names.into_iter().zip(parts) {
            match name {
                PartName::Mutable => mutable.push_back(part),
                PartName::Ids(name) => ids.push(Request::IndexChunk(STATE, name, part)),
                PartName::Cells(name) => drop(self.0.insert(name, part)),
            }
        }
        let mut reading = Answering(|ask| match ask {
            Ask::Entries(count) => encode(&&world.catalog.entries()[..count as usize]),
            Ask::Part => encode(&mutable.pop_front().unwrap()),
            _ => panic!("that is no part of a restore"),
        });
        machine.ask_with::<StateSummary>(Request::Restore(STATE, manifest), &mut reading);
        ids.into_iter().for_each(|index| machine.ask::<()>(index));
    }
}

/// Has the first of two machines prepare the first hour's release of `job`. The second gives its partial over RA-TLS.
pub fn prepare_release(
    [ours, theirs]: &[Machine; 2],
    job: &CheckedJob,
    store: &Store,
) -> (ReleaseEntry, Sealed) {
    let ((to_us, from_them), (to_them, from_us)) = (channel(), channel());
    let (our_end, their_end) = (Link(to_them, from_them), Link(to_us, from_us));
    let (job, slots, mut disk) = (job.id(), hour(0), Disk::default());
    let errands = move |ask| match ask {
        Ask::Connect(id) => encode(&if id.key == ours.key { Source::Here } else { Source::Peer }),
        Ask::Send(_) | Ask::Receive => our_end.answer(ask),
        Ask::Chunk(key, name) if key == ours.key => encode(&store.0[&name]),
        Ask::Chunk(_, name) => encode(&theirs.ask::<Option<Bytes>>(Request::SealChunk(STATE, name)).unwrap()),
        Ask::SealingKey => encode(&ours.sealing_key),
        _ => disk.ask_encoded(ask).unwrap().into(),
    };
    thread::scope(|scope| {
        let give = Request::GivePartial(STATE, PartialId { key: theirs.key, job, slots });
        scope.spawn(move || theirs.ask_with::<()>(give, &mut Answering(|ask| their_end.answer(ask))));
        let prepare =
            Request::PrepareRelease { state: STATE, job, slots, sort_memory_bytes: SORT_MEMORY_BYTES };
        ours.ask_with(prepare, &mut Answering(errands))
    })
}

impl<F: FnMut(Ask) -> Vec<u8>> Host for Answering<F> {
    fn ask_encoded(&mut self, ask: Ask) -> Result<Bytes, Refusal> {
        Ok(self.0(ask).into())
    }
}

impl Link {
    fn answer(&self, ask: Ask) -> Vec<u8> {
        match ask {
            Ask::Send(records) => encode(&self.0.send(records).unwrap()),
            _ => encode(&self.1.recv().unwrap()),
        }
    }
}
