//! The numbers of recent releases, kept for a ledger that loses its disks before any front has copied them.
//!
//! They have left the enclave already, so they are kept as they were revealed, and need no sealing key.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use protocol::{Day, Hash};
use replica::Part;
use serde::{Deserialize, Serialize};

use super::State;

/// By then every front that runs has had its copy for weeks.
const KEPT_FOR_DAYS: u32 = 30;
const ROLE: &str = "numbers ";

/// By the hash of the numbers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Kept(BTreeMap<Hash, Numbers>);

#[derive(Clone, Serialize, Deserialize)]
struct Numbers {
    since: Day,
    pieces: usize,
    /// Those that no checkpoint has put on the disk yet, by their number.
    #[serde(skip)]
    in_memory: BTreeMap<usize, Bytes>,
}

impl State {
    /// The hashes of the numbers that are kept.
    pub fn kept_numbers(&self) -> impl Iterator<Item = Hash> {
        self.kept.0.keys().copied()
    }

    /// For each piece of `numbers`: its role in a checkpoint, and its bytes if they are still in memory.
    pub fn kept_pieces(&self, numbers: Hash) -> Vec<(String, Option<Bytes>)> {
        self.kept.0.get(&numbers).map_or(Vec::new(), |kept| kept.pieces(numbers).collect())
    }

    /// Pieces come in order, and only while the draft is held.
    pub(super) fn keep(&mut self, numbers: Hash, number: usize, bytes: Bytes) {
        if self.drafts.values().any(|draft| draft.entry.numbers == numbers) {
            let empty = Numbers { since: self.today(), pieces: 0, in_memory: BTreeMap::new() };
            let kept = self.kept.0.entry(numbers).or_insert(empty);
            if kept.pieces == number {
                kept.in_memory.insert(number, bytes);
                kept.pieces += 1;
            }
        }
    }

    pub(super) fn forget_old_numbers(&mut self) {
        let (today, drafts) = (self.today(), &self.drafts);
        self.kept.0.retain(|numbers, kept| {
            kept.since.0 + KEPT_FOR_DAYS >= today.0 || drafts.values().any(|it| it.entry.numbers == *numbers)
        });
    }
}

impl Kept {
    pub fn is_role(role: &str) -> bool {
        role.starts_with(ROLE)
    }

    pub fn parts(&self) -> impl Iterator<Item = Part> {
        self.0.iter().flat_map(|(numbers, kept)| kept.pieces(*numbers)).map(|(role, bytes)| {
            let bytes =
                move || bytes.ok_or_else(|| io::Error::other("a release's numbers have left the disk"));
            Part { role, frozen: true, bytes: Box::new(bytes) }
        })
    }

    /// Frees the memory of the pieces that have these roles on our disk.
    pub fn shelved(&mut self, roles: &[&str]) {
        for (numbers, number) in roles.iter().filter_map(|role| role.strip_prefix(ROLE)?.split_once(' ')) {
            if let (Ok(numbers), Ok(number)) = (numbers.parse(), number.parse()) {
                self.0.entry(numbers).and_modify(|kept| drop(kept.in_memory.remove(&number)));
            }
        }
    }
}

impl Numbers {
    fn pieces(&self, numbers: Hash) -> impl Iterator<Item = (String, Option<Bytes>)> {
        (0..self.pieces)
            .map(move |number| (format!("{ROLE}{numbers} {number}"), self.in_memory.get(&number).cloned()))
    }
}
