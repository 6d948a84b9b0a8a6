//! The part of a group's state that is inside the enclave, and how it goes into a checkpoint and comes back.

use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use aggregator::{
    Request,
    api::{Ask, PartName, Sealed, SealingKeyId, StateId, StateSummary},
};
use bytes::Bytes;
use enclave_host::{Call, Enclave, Step, out_of_turn};
use protocol::{Hash, decode, encode};
use replica::Part;
use serde::de::DeserializeOwned;

const IDS: &str = "chunk of ids ";
const CELLS: &str = "chunk of cells ";

/// One of the enclave's states, which it forgets when this is dropped.
pub(super) struct EnclaveState {
    pub id: StateId,
    enclave: Enclave,
    /// What the enclave last said of it.
    pub summary: StateSummary,
}

impl EnclaveState {
    pub fn empty(enclave: &Enclave) -> io::Result<Self> {
        let state = Self::unmade(enclave);
        state.call(Request::NewState(state.id)).map(|()| state)
    }

    pub fn call<T: DeserializeOwned>(&self, request: Request) -> io::Result<T> {
        self.enclave.call_blocking(request)
    }

    /// Has the enclave capture the state now. It seals each part when that is asked for, and last its manifest.
    pub fn parts(&self, sealing_key: SealingKeyId) -> io::Result<Vec<Part>> {
        let mut call = self.enclave.begin(Request::Snapshot(self.id, sealing_key))?;
        let Step::<Sealed>::Ask(Ask::Listed(names)) = call.next_blocking()? else {
            return Err(out_of_turn());
        };
        let (call, mut parts) = (Arc::new(Mutex::new(call)), Vec::new());
        for (place, name) in names.into_iter().chain([PartName::Mutable]).enumerate() {
            let (role, frozen) = match name {
                PartName::Mutable => (format!("sealed {place}"), false),
                PartName::Ids(name) => (format!("{IDS}{name}"), true),
                PartName::Cells(name) => (role_of_cells(name), true),
            };
            let call = call.clone();
            let bytes = Box::new(move || sealed_part(&mut call.lock().expect("no holder panics"), place));
            parts.push(Part { role, frozen, bytes });
        }
        Ok(parts)
    }

    /// The inverse of [`Self::parts`]. Chunks are given to [`Self::index`] afterwards.
    pub fn restore(
        enclave: &Enclave,
        entries: &[Bytes],
        mut parts: Vec<(String, Bytes)>,
    ) -> io::Result<Self> {
        let (_, manifest) = parts.pop().ok_or_else(out_of_turn)?;
        let mut parts = parts.into_iter().filter(|(role, _)| !is_chunk(role)).map(|(_, bytes)| bytes);
        let mut state = Self::unmade(enclave);
        let mut call =
            enclave.begin(Request::Restore(state.id, decode(&manifest).map_err(io::Error::other)?))?;
        loop {
            match call.next_blocking()? {
                Step::Ask(Ask::Entries(count)) => {
                    call.answer(&entries.get(..count as usize).unwrap_or_default())?
                }
                Step::Ask(Ask::Part) => call.answer(&parts.next().unwrap_or_default())?,
                Step::Ask(_) => return Err(out_of_turn()),
                Step::Done(summary) => {
                    state.summary = summary;
                    return Ok(state);
                }
            }
        }
    }

    /// Shows a restored state the chunk `role`, if it is one of ids.
    pub fn index(&self, role: &str, sealed: &[u8]) -> io::Result<()> {
        let Some(name) = name_in(role, IDS) else { return Ok(()) };
        self.call(Request::IndexChunk(self.id, name, Bytes::copy_from_slice(sealed)))
    }

    /// Lets the enclave free the memory of the chunks that have these roles on our disk.
    pub fn free_chunks(&self, roles: &[&str]) -> io::Result<()> {
        let names = roles.iter().filter_map(|role| name_in(role, IDS).or(name_in(role, CELLS)));
        self.call(Request::ChunksStored(self.id, names.collect()))
    }

    fn unmade(enclave: &Enclave) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            enclave: enclave.clone(),
            summary: StateSummary::default(),
        }
    }
}

impl Drop for EnclaveState {
    fn drop(&mut self) {
        // Nobody waits for the answer. An enclave that has stopped holds nothing anyway.
        _ = self.enclave.begin(Request::DropState(self.id));
    }
}

pub(super) fn is_chunk(role: &str) -> bool {
    role.starts_with(IDS) || role.starts_with(CELLS)
}

/// What [`replica::Replica::read_part`] knows a chunk of cells by.
pub(crate) fn role_of_cells(name: Hash) -> String {
    format!("{CELLS}{name}")
}

fn name_in(role: &str, prefix: &str) -> Option<Hash> {
    role.strip_prefix(prefix)?.parse().ok()
}

fn sealed_part(snapshot: &mut Call, place: usize) -> io::Result<Bytes> {
    snapshot.answer(&place)?;
    match snapshot.next_blocking::<Sealed>()? {
        Step::Ask(Ask::Store(part)) => Ok(part),
        Step::Done(manifest) => Ok(encode(&manifest).into()),
        Step::Ask(_) => Err(out_of_turn()),
    }
}
