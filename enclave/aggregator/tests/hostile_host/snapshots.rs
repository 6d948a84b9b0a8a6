//! The host's moves with snapshots: it takes them in mid-count, splices them, and withholds or swaps their chunks.

use aggregator::{
    Request,
    api::{Ask, PartName, Sealed, StateId, StateSummary},
};
use bytes::Bytes;
use protocol::Hash;

use crate::{
    deployment::Family,
    host::{HostileHost, State},
    judge::Event,
    machine::answer,
};

#[derive(Clone)]
pub struct Snapshot {
    family: Family,
    manifest: Sealed,
    mutable_parts: Vec<Bytes>,
    chunks_of_ids: Vec<Hash>,
}

impl HostileHost<'_> {
    pub fn snapshot(&mut self) -> Option<()> {
        let state = self.any_state()?;
        let family = state.machine.family;
        let request = Request::Snapshot(state.id, self.sealing_key_of(family));
        let (mut names, mut mutable_parts, mut place) = (Vec::new(), Vec::new(), 0);
        let manifest = state.machine.converse(request, |ask| {
            match ask {
                Ask::Listed(listed) => names = listed,
                Ask::Store(part) => {
                    match chunk_name(names[place]) {
                        Some(name) => self.chunks.push((name, part)),
                        None => mutable_parts.push(part),
                    }
                    place += 1;
                }
                _ => unreachable!("a snapshot only gives parts"),
            }
            // The state moves on between one part and the next.
            self.dice.percent(20).then(|| self.count_in(&state));
            let is_stored = |name: &&PartName| chunk_name(**name).and_then(|it| self.stored(it)).is_some();
            place += names[place..].iter().take_while(is_stored).count();
            answer(&place)
        })?;
        let of_ids = names.into_iter().filter(|name| matches!(name, PartName::Ids(_)));
        let chunks_of_ids = of_ids.filter_map(chunk_name).collect();
        self.snapshots.push(Snapshot { family, manifest, mutable_parts, chunks_of_ids });
        Some(())
    }

    /// Restores a snapshot over a state or beside it, and then has commands counted again.
    pub fn restore(&mut self) -> Option<()> {
        let whole = self.dice.any(&self.snapshots)?;
        let snapshot = if self.dice.percent(50) { self.splice(whole.clone())? } else { whole.clone() };
        let is_spliced = snapshot.mutable_parts != whole.mutable_parts;
        let ledger = match self.dice.any(&self.drafts).filter(|_| self.dice.percent(20)) {
            Some(draft) => self.ledger.rewritten_for(draft.entry),
            None => self.ledger.clone(),
        };

        let mut state = self.state_of(snapshot.family)?;
        if self.dice.percent(30) {
            state.id = self.states.len() as StateId;
        }
        let mut parts = snapshot.mutable_parts.into_iter();
        let restored =
            state.machine.converse(Request::Restore(state.id, snapshot.manifest), |ask| match ask {
                Ask::Entries(count) => answer(&&ledger.entries[..count as usize]),
                _ => answer(&parts.next().unwrap_or_default()),
            });
        let Some(StateSummary { log_size, .. }) = restored else {
            return is_spliced.then(|| self.judge.note(Event::SpliceRefused));
        };
        self.judge.note(Event::SnapshotRestored);
        state.log_size = log_size;
        match self.states.get_mut(state.id as usize) {
            Some(replaced) => *replaced = state.clone(),
            None => self.states.push(state.clone()),
        }

        for name in snapshot.chunks_of_ids {
            for _ in 0..self.dice.any(&[0, 1, 1, 1, 2])? {
                self.show_chunk(&state, name);
            }
        }
        for _ in 0..self.dice.below(8) {
            self.count_in(&state);
        }
        Some(())
    }

    /// Takes a run of parts from another snapshot, mostly from the same places in it, and adds that one's chunks.
    fn splice(&mut self, mut snapshot: Snapshot) -> Option<Snapshot> {
        let is_relative =
            |it: &Snapshot| it.family == snapshot.family && it.manifest.bytes != snapshot.manifest.bytes;
        let (other, parts) = (self.dice.mostly(&self.snapshots, is_relative)?, &mut snapshot.mutable_parts);
        // The ids are in the first few parts, and the counts follow them.
        let start = self.dice.below(parts.len().min(4));
        let from = if self.dice.percent(80) { start } else { self.dice.below(other.mutable_parts.len()) };
        let taken = other.mutable_parts.into_iter().skip(from).take(1 + self.dice.below(3));
        parts[start..].iter_mut().zip(taken).for_each(|(part, taken)| *part = taken);
        snapshot.chunks_of_ids.extend(other.chunks_of_ids);
        Some(snapshot)
    }

    pub fn show_any_chunk(&mut self) -> Option<()> {
        let (state, (name, _)) = (self.any_state()?, self.dice.any(&self.chunks)?);
        self.show_chunk(&state, name)
    }

    fn show_chunk(&mut self, state: &State, name: Hash) -> Option<()> {
        let (_, sealed) = self.dice.mostly(&self.chunks, |chunk| chunk.0 == name)?;
        state.machine.call(Request::IndexChunk(state.id, name, sealed))
    }

    pub fn free_chunks(&mut self) -> Option<()> {
        let state = self.any_state()?;
        state.machine.call(Request::ChunksStored(state.id, self.chunks.iter().map(|it| it.0).collect()))
    }

    pub fn stored(&self, name: Hash) -> Option<&Bytes> {
        self.chunks.iter().find(|chunk| chunk.0 == name).map(|chunk| &chunk.1)
    }
}

fn chunk_name(part: PartName) -> Option<Hash> {
    match part {
        PartName::Mutable => None,
        PartName::Ids(name) | PartName::Cells(name) => Some(name),
    }
}
