//! The ledger as it stood at the end, and which checkpoints lie on it.

use std::{
    collections::{BTreeSet, HashMap},
    io,
};

use aws_lc_rs::digest::{SHA256, digest};

use crate::{
    evidence::Evidence,
    history::{Entry, Logged},
};

/// The final ledger.
pub struct Ledger<'a> {
    /// The first entry with each id.
    by_id: HashMap<&'a str, &'a Entry>,
    /// The checkpoints whose root is that of the ledger's first so many entries. Any two of them are consistent.
    prefixes: BTreeSet<u32>,
}

impl<'a> Ledger<'a> {
    pub fn new(evidence: &'a Evidence) -> io::Result<Self> {
        let mut checkpoints: Vec<_> = evidence.checkpoints.values().collect();
        checkpoints.sort_by_key(|checkpoint| checkpoint.size);
        let (mut tree, mut prefixes) = (Subtrees::default(), BTreeSet::new());
        for checkpoint in checkpoints.iter().filter(|it| it.size <= evidence.entries.len() as u64) {
            for entry in &evidence.entries[tree.size..checkpoint.size as usize] {
                let unreadable = |_| format!("the id of entry {} is not hexadecimal", entry.index);
                let leaf = hex::decode(&entry.id).map_err(unreadable);
                tree.push(leaf.map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))?);
            }
            if hex::encode(tree.root()) == checkpoint.root {
                prefixes.insert(checkpoint.checkpoint);
            }
        }
        let by_id = evidence.entries.iter().rev().map(|entry| (entry.id.as_str(), entry)).collect();
        Ok(Self { by_id, prefixes })
    }

    /// Whether the ledger began with the checkpoint of this number.
    pub fn extends(&self, checkpoint: u32) -> bool {
        self.prefixes.contains(&checkpoint)
    }

    /// The entry `id`, if it is among the first `size`.
    pub fn find(&self, id: &str, size: u64) -> Option<&'a Logged> {
        self.by_id.get(id).filter(|entry| entry.index < size).map(|entry| &entry.logged)
    }
}

/// The roots of an RFC 6962 tree's complete subtrees, largest first.
#[derive(Default)]
struct Subtrees {
    size: usize,
    roots: Vec<Vec<u8>>,
}

impl Subtrees {
    fn push(&mut self, leaf: Vec<u8>) {
        let merging = self.roots.split_off(self.roots.len() - self.size.trailing_ones() as usize);
        self.roots.push(merging.iter().rfold(leaf, |right, left| node(left, &right)));
        self.size += 1;
    }

    fn root(&self) -> Vec<u8> {
        let root = self.roots.iter().rev().cloned().reduce(|right, left| node(&left, &right));
        root.unwrap_or_else(|| digest(&SHA256, &[]).as_ref().to_vec())
    }
}

fn node(left: &[u8], right: &[u8]) -> Vec<u8> {
    digest(&SHA256, &[&[1], left, right].concat()).as_ref().to_vec()
}
