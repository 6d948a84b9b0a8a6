//! The host's moves with checkpoints: it takes them in mid-count, splices them, and has the ledger name any that it likes.

use aggregator::{
    Request,
    api::{Ask, PartName, PartialId, ROOT_VERSION, Sealed, SealingKeyId, StateId},
};
use bytes::Bytes;
use protocol::{Close, Closing, Entry, Hash, PublicKey, Slots, encode};

use crate::{
    deployment::{Family, TODAY, hours},
    host::{HostileHost, State},
    judge::{Counted, Event},
    machine::answer,
};

#[derive(Clone)]
pub struct Checkpoint {
    family: Family,
    /// `None` stands for a state that has counted nothing.
    root: Option<Bytes>,
    mutable_parts: Vec<Bytes>,
    counted: Counted,
}

impl HostileHost<'_> {
    /// Closes an hour early, or none.
    pub fn checkpoint_anything(&mut self) -> Option<()> {
        let (state, first) = (self.any_state()?, self.dice.any(&Vec::from_iter(hours().iter()))?);
        let close = Slots::starting(first, self.dice.percent(20).into());
        self.checkpoint(&state, close).map(drop)
    }

    fn checkpoint(&mut self, state: &State, close: Slots) -> Option<Checkpoint> {
        let (family, keys) = (state.machine.family, &self.deployment.upload_keys);
        let secret = match self.dice.mostly(keys, |key| key.0 == family).filter(|_| self.dice.percent(90)) {
            Some((_, key)) => SealingKeyId::of_checkpoints(&key, TODAY),
            None => self.sealing_key_of(family),
        };
        let close = keys.iter().flat_map(|(_, key)| close.iter().map(|slot| (*key, slot))).collect();
        let counted = self.states[state.id as usize].counted.clone();
        let (mut names, mut mutable_parts, mut place) = (Vec::new(), Vec::new(), 0);
        let request = Request::Checkpoint { state: state.id, secret, close };
        let manifest: Sealed = state.machine.converse(request, |ask| {
            match ask {
                Ask::Listed(listed) => names = listed,
                Ask::Store(part) => {
                    match chunk_name(names[place]) {
                        Some(name) => self.chunks.push((name, part)),
                        None => mutable_parts.push(part),
                    }
                    place += 1;
                }
                _ => unreachable!("a checkpoint only gives parts"),
            }
            // The state moves on between one part and the next.
            self.dice.percent(20).then(|| self.count_in(state));
            let is_stored = |name: &&PartName| self.chunks.iter().any(|it| Some(it.0) == chunk_name(**name));
            place += names[place..].iter().take_while(is_stored).count();
            answer(&place)
        })?;
        let root = Some(encode(&(ROOT_VERSION, manifest)).into());
        self.checkpoints.push(Checkpoint { family, root, mutable_parts, counted });
        self.checkpoints.last().cloned()
    }

    /// Closes every hour of `key` on the ledger. Each close may name a checkpoint of another history than the one before.
    pub fn name_checkpoints(&mut self, family: Family, key: PublicKey) {
        let mut chosen =
            Checkpoint { family, root: None, mutable_parts: Vec::new(), counted: Counted::new() };
        for slot in hours().iter() {
            if chosen.root.is_none() || self.dice.percent(50) {
                let other = match self.state_of(family).filter(|_| self.dice.percent(90)) {
                    Some(state) => self.checkpoint(&state, hours()),
                    None => self.dice.any(&self.checkpoints),
                };
                chosen = other.unwrap_or(chosen);
            }
            let mark = chosen.root.as_deref().map(Hash::of).unwrap_or_default();
            let closing = Closing::Frozen { mark, uploads: 0 };
            self.ledger.append(Entry::Close(Close { key, slots: Slots::starting(slot, 1), closing }));
            self.judge.named.insert((key, slot), chosen.counted.clone());
            self.named.insert((key, slot), chosen.clone());
        }
    }

    /// Loads, in the enclave of `state`, the checkpoint from which the partial `id` must come.
    pub fn load_named(&mut self, state: &State, id: PartialId) -> Option<State> {
        let named = self.named.get(&(id.key, id.slots.iter().last()?))?.clone();
        self.load(state.clone(), named)
    }

    /// Loads a checkpoint, which it may have spliced, and then has sections counted again.
    pub fn load_anything(&mut self) -> Option<()> {
        let whole = self.dice.any(&self.checkpoints)?;
        let checkpoint = if self.dice.percent(50) { self.splice(whole.clone())? } else { whole.clone() };
        let is_spliced = checkpoint.mutable_parts != whole.mutable_parts;
        let state = self.state_of(checkpoint.family)?;
        let Some(state) = self.load(state, checkpoint) else {
            return is_spliced.then(|| self.judge.note(Event::SpliceRefused));
        };
        assert!(!is_spliced, "a checkpoint was loaded with parts of another");
        self.judge.note(Event::CheckpointLoaded);
        for _ in 0..self.dice.below(8) {
            self.count_in(&state);
        }
        Some(())
    }

    /// Loads `checkpoint` over `state` or beside it.
    fn load(&mut self, mut state: State, checkpoint: Checkpoint) -> Option<State> {
        if self.dice.percent(30) {
            state.id = self.states.len() as StateId;
        }
        let mut parts = checkpoint.mutable_parts.into_iter();
        let request = Request::Load(state.id, checkpoint.root);
        state.machine.converse::<()>(request, |_| answer(&parts.next().unwrap_or_default()))?;
        state.counted = checkpoint.counted;
        match self.states.get_mut(state.id as usize) {
            Some(replaced) => *replaced = state.clone(),
            None => self.states.push(state.clone()),
        }
        Some(state)
    }

    /// Takes a run of parts from another checkpoint, mostly from the same places in it.
    fn splice(&mut self, mut checkpoint: Checkpoint) -> Option<Checkpoint> {
        let is_relative = |it: &Checkpoint| it.family == checkpoint.family && it.root != checkpoint.root;
        let (other, parts) =
            (self.dice.mostly(&self.checkpoints, is_relative)?, &mut checkpoint.mutable_parts);
        // The ids are in the first few parts, and the counts follow them.
        let start = self.dice.below(parts.len().min(4));
        let from = if self.dice.percent(80) { start } else { self.dice.below(other.mutable_parts.len()) };
        let taken = other.mutable_parts.into_iter().skip(from).take(1 + self.dice.below(3));
        parts[start..].iter_mut().zip(taken).for_each(|(part, taken)| *part = taken);
        Some(checkpoint)
    }

    pub fn free_chunks(&mut self) -> Option<()> {
        let state = self.any_state()?;
        state.machine.call(Request::ChunksStored(state.id, self.chunks.iter().map(|it| it.0).collect()))
    }

    /// Mostly the chunk `name`, from whichever clone wrote one of that name.
    pub fn any_chunk(&mut self, name: Hash) -> Option<Bytes> {
        self.dice.mostly(&self.chunks, |chunk| chunk.0 == name).map(|chunk| chunk.1)
    }
}

fn chunk_name(part: PartName) -> Option<Hash> {
    match part {
        PartName::Mutable => None,
        PartName::Ids(name) | PartName::Cells(name) => Some(name),
    }
}
